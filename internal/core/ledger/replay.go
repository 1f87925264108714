package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Answer is what a client was told about a write before a restore. A write with an Answer is a replay: it is not decided
// again, but gets that outcome, or leaves no record.
type Answer struct {
	Refusal   pb.Reason
	Timestamp cut.Timestamp
	Bound     TimestampBound
	// LiftedFreezes, without timestamps, are those of an unfreeze.
	LiftedFreezes []postings.Freeze
	// HoldDeadline is the Result.HoldDeadline of a hold or adjustment.
	HoldDeadline cut.Timestamp
	// ReconcilesHold means that a hold and all later writes have been replayed, and that they have left HoldRemaining.
	ReconcilesHold bool
	HoldRemaining  int64
	// HoldAmount, HoldTimeout and HoldStart are then its total, its timeout and the start of that, after any adjustments.
	HoldAmount  int64
	HoldTimeout uint64
	HoldStart   cut.Timestamp
	// Settlement may be set with ReconcilesHold. It needs version.V5.
	Settlement *Settlement
	// ReturningAmount is what later replays will give back to the account of a debit, and OpenMask has one bit for each region that is not closed.
	// Both need version.V5, and have no effect with ReconcilesHold.
	ReturningAmount int64
	OpenMask        uint32
}

// TimestampBound relates Answer.Timestamp to that of the write's posting. The values are stored.
type TimestampBound uint8

const (
	// BoundExact means that they are equal.
	BoundExact TimestampBound = 0
	// BoundUpper is for a timestamp from a consistency token, which may include later writes.
	BoundUpper TimestampBound = 1
	// BoundLower is for a write that an earlier restore may have lost, and a replay then have posted again.
	BoundLower TimestampBound = 2
)

// appendTo appends the start of a replay command. The fields of a write command follow.
func (a *Answer) appendTo(entry []byte) []byte {
	switch {
	case a.Settlement != nil:
		entry = a.Settlement.appendTo(append(entry, commandSettlement))
	case a.ReturningAmount > 0 || a.OpenMask != 0:
		entry = binary.AppendUvarint(binary.AppendUvarint(append(entry, commandAdvance), uint64(a.ReturningAmount)), uint64(a.OpenMask))
	default:
		entry = append(entry, commandReplay)
	}
	entry = binary.LittleEndian.AppendUint64(append(entry, byte(a.Bound)), a.Timestamp)
	entry = codec.AppendBytes(entry, postings.EncodeFreezeList(a.LiftedFreezes))
	if entry = binary.AppendUvarint(entry, a.HoldDeadline); a.ReconcilesHold {
		entry = binary.AppendUvarint(binary.AppendUvarint(append(entry, 1), uint64(a.HoldRemaining)), uint64(a.HoldAmount))
		entry = binary.AppendUvarint(binary.AppendUvarint(entry, a.HoldTimeout), a.HoldStart)
	} else {
		entry = append(entry, 0)
	}
	if a.Refusal == pb.Reason_none {
		return append(entry, 0)
	}
	return append(entry, 1, byte(postings.ToStoredReason(a.Refusal)))
}

func (l *Ledger) applyReplay(reader *codec.Reader, settlement *Settlement, returningAmount int64, openMask uint32) error {
	write := Write{ignoresRestrictions: true, Answer: &Answer{
		Bound: TimestampBound(reader.ReadUvarint(uint64(BoundLower))), Timestamp: reader.ReadUint64(),
		LiftedFreezes: postings.DecodeFreezeList(reader.ReadBytes()), HoldDeadline: reader.ReadUvarint(math.MaxUint64), Settlement: settlement,
		ReturningAmount: returningAmount, OpenMask: openMask,
	}}
	if write.Answer.ReconcilesHold = reader.ReadUint8() != 0; write.Answer.ReconcilesHold {
		write.Answer.HoldRemaining, write.Answer.HoldAmount = int64(reader.ReadUvarint(math.MaxInt64)), int64(reader.ReadUvarint(math.MaxInt64))
		write.Answer.HoldTimeout, write.Answer.HoldStart = reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64)
	}
	if reader.ReadUint8() != 0 {
		write.Answer.Refusal = postings.ReadReason(reader)
	}
	if l.readWrite(reader, &write); reader.Err() != nil {
		return reader.Err()
	}
	if l.rejectsWrite(&write) {
		return l.addResult(Result{Outcome: Paused})
	}
	if l.HasStoppedWrites() {
		return l.addResult(Result{Outcome: Retiring})
	}
	if write.IsMatch() {
		return l.replayMatch(&write)
	}
	outcome, err := l.replayWithAdvance(write)
	if err != nil {
		return err
	}
	switch result := &l.results[len(l.results)-1]; result.Outcome {
	case RemainderRefused:
		result.Replay = pb.ReplayOutcome_unfunded
	case Summarized:
		result.Replay = pb.ReplayOutcome_ambiguous
	case Decided, NotReplayed:
		result.Replay = outcome
	default:
	}
	return nil
}

// replayWithAdvance is replayWrite, and repeats it if advanceReplay can fund the write. That also precedes a refusal for lack of
// funds or rights, since a credit that was pending at the first proposal may have left only the reconstructed debits unfunded.
func (l *Ledger) replayWithAdvance(write Write) (pb.ReplayOutcome, error) {
	attempt := write
	isRefusing := write.Refusal == pb.Reason_insufficient_funds || write.Refusal == pb.Reason_rights_unavailable
	if isRefusing && !write.Answer.ReconcilesHold {
		attempt.Refusal = pb.Reason_none
	}
	outcome, err := l.replayWrite(&attempt)
	last := len(l.results) - 1
	if err != nil || l.results[last].Outcome != ShareTooSmall || write.Answer.ReconcilesHold {
		return outcome, err
	}
	isAdvanced, err := l.advanceReplay(l.results[last].Account, write.Amount-l.results[last].PaidAmount, &write, isRefusing)
	if err != nil || (!isAdvanced && !isRefusing) {
		return outcome, err
	}
	if l.results = l.results[:last]; isAdvanced {
		write.Reserve = 0
	}
	return l.replayWrite(&write)
}

// replayWrite adds one Result, and returns the outcome that applies if that is Decided or NotReplayed.
func (l *Ledger) replayWrite(write *Write) (pb.ReplayOutcome, error) {
	answer, exists := write.Answer, false
	if write.Account, exists = l.Accounts.FindAccount(write.AccountID); exists && l.answerReservedID(write) {
		return pb.ReplayOutcome_applied, nil
	}
	var first postings.Record
	found, err := l.Index.FindNamedPayment(write.AccountID, l.options.Region, &write.PaymentName, &first)
	found = found && !first.IsMatch() // The answer proves that the write was decided under this ID.
	isPartial := found && first.IsPartial() && first.IsPartOf(&write.Posting)
	isSummarized, isAmbiguous := l.LocateAnswer(&write.Posting, answer)
	if isSummarized && !found && err == nil {
		var isMissed bool
		isMissed, err = l.isMissedByReopenedHold(write)
		isSummarized = !isMissed
	}
	if write.Reservation != nil && write.Reservation.IsInEffect {
		isSummarized, isAmbiguous = true, false
	}
	if found && first.IsTombstone() && write.Kind == postings.KindHold && l.Restores.IsEnabled() {
		// The replay of its void has overtaken the hold, which is therefore only recorded.
		found, isSummarized, isAmbiguous = false, true, false
	}
	switch {
	case err != nil:
		return 0, err
	case found && (first.IsRefused() != (answer.Refusal != pb.Reason_none) || (!isPartial && !first.HasSameBody(&write.Posting))):
		return pb.ReplayOutcome_conflict, l.addResult(Result{Outcome: Conflict})
	case found && !isPartial && answer.ReconcilesHold && first.Kind == postings.KindHold && !first.IsRefused() && l.Restores.IsEnabled():
		if answer.Settlement != nil {
			return l.settleHold(write)
		}
		return l.reconcileHold(write)
	case found && !isPartial:
		return pb.ReplayOutcome_skipped, l.addResult(getRetryResult(&first.Posting))
	case !l.Restores.IsEnabled():
		return pb.ReplayOutcome_invalid, l.addResult(Result{Outcome: NotReplayed})
	case answer.ReconcilesHold && l.version >= version.V5:
		return pb.ReplayOutcome_unfunded, l.addResult(Result{Outcome: NotReplayed, Refusal: pb.Reason_hold_not_found})
	case answer.Refusal == pb.Reason_hold_expired && write.Kind.FollowsHold():
		return l.replayExpiry(write)
	case answer.Refusal != pb.Reason_none:
		return l.replayRefusal(write)
	case isAmbiguous, isPartial && first.Origin != l.options.Region:
		return pb.ReplayOutcome_ambiguous, l.addResult(Result{Outcome: NotReplayed})
	case isPartial && !isSummarized:
		return pb.ReplayOutcome_applied, l.completeWrite(*write, first)
	}

	var result Result
	switch {
	case !exists && write.Kind != postings.KindOpening && (!write.Kind.FollowsHold() || write.HasHoldOption(postings.AllowMissing)):
		result = l.checkWrite(write, write.Account, exists)
	case isSummarized:
		if err = l.endOutdatedHold(write); err == nil {
			result, err = l.prepareRecord(write, isPartial)
		}
	case write.Kind.FollowsHold():
		result, isSummarized, err = l.prepareReplayedSettlement(write)
	case write.Kind.ChangesFreezes():
		result, err = l.prepareReplayedFreezeChange(write)
	case write.Kind == postings.KindRefund && write.OriginalAmount > 0:
		var progress postings.Progress
		progress, err = l.sumRefunds(write)
		result = l.checkRefund(write, &progress)
	case write.Kind == postings.KindRightsChange || write.Kind == postings.KindClosure:
		write.Derived = binary.LittleEndian.AppendUint64(nil, min(answer.Timestamp, l.clock))
		result = l.checkWrite(write, write.Account, exists)
	default:
		result, err = l.prepareWrite(write, exists)
	}
	switch {
	case err != nil:
		return 0, err
	case result.Refusal != pb.Reason_none:
		return pb.ReplayOutcome_unfunded, l.addResult(Result{Outcome: NotReplayed, Refusal: result.Refusal, PaidAmount: result.PaidAmount})
	case isSummarized && result.Outcome == Decided:
		result.Timestamp = answer.Timestamp
		return pb.ReplayOutcome_recorded, l.recordWrite(&write.Posting, result)
	default:
		return pb.ReplayOutcome_applied, l.postWrite(write, result)
	}
}

// replayExpiry is replayWrite for a refusal with hold_expired, which proves an expiry that the restore may have lost.
func (l *Ledger) replayExpiry(write *Write) (pb.ReplayOutcome, error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	if err == nil && (!found || hold.IsPartial()) {
		return pb.ReplayOutcome_unfunded, l.addResult(Result{Outcome: NotReplayed, Refusal: pb.Reason_hold_not_found})
	}
	// The refusal says nothing about a deadline that a later adjustment has set.
	last := hold.Last.GetProgress()
	isExtended := l.version >= version.V5 && write.Answer.Timestamp != 0 && last.Totals.DeadlineTime > write.Answer.Timestamp
	if err == nil && last.Remaining > 0 && !isExtended {
		err = l.expireHold(&hold)
	}
	if err != nil {
		return 0, err
	}
	return l.replayRefusal(write)
}

// replayRefusal is replayWrite for a refusal whose ID the history lacks. It has no amount limit, since the state at the refusal is lost.
func (l *Ledger) replayRefusal(write *Write) (pb.ReplayOutcome, error) {
	if write.Derived = nil; write.Kind.HasRefusalsInDigest() && len(l.Restores.FindSummarizedPeriod(write.Answer.Timestamp).GetNameDigest()) > 0 {
		write.Derived = postings.EncodeSummarizedTimestamp(write.Answer.Timestamp)
	}
	return pb.ReplayOutcome_recorded, l.postWrite(write, Result{Refusal: write.Answer.Refusal})
}

// LocateAnswer reports whether a summary has the effect of a confirmed write without a record, or whether that is unknown.
// Openings, freezes, closures and rights changes keep their records in a summarized period.
func (l *Ledger) LocateAnswer(write *postings.Posting, answer *Answer) (isSummarized, isAmbiguous bool) {
	mayBeHidden := func(after cut.Timestamp) bool {
		return l.Restores.MayHidePaymentsAfter(after) && l.Restores.MayHideName(&write.PaymentName, after)
	}
	switch {
	case !write.Kind.IsSummable():
		// An answer without a timestamp does not list the lifted freezes either.
		return false, write.Kind.IsUnfreeze() && answer.Bound == BoundUpper
	case answer.Bound == BoundLower && l.version >= version.V5:
		// A repair of the earlier restore has kept the write's timestamp, which can therefore be the end of a period.
		return false, mayBeHidden(answer.Timestamp - 1)
	case answer.Bound == BoundLower:
		return false, mayBeHidden(answer.Timestamp)
	case l.Restores.FindSummarizedPeriod(answer.Timestamp) != nil:
		return true, false
	default:
		// A write from before a summarized period has no record only if an earlier restore lost it.
		return false, mayBeHidden(answer.Timestamp) || (answer.Bound == BoundUpper && mayBeHidden(0))
	}
}

// ComputePaymentChecksum returns what the payment write adds to the checksum of a postings.NameDigest. It returns nil if no summary can have it.
func (l *Ledger) ComputePaymentChecksum(write *postings.Posting) *uint64 {
	key, exists := l.Accounts.FindAccount(write.AccountID)
	if !exists || l.Restores.CountUnreplayedPayments() == 0 {
		return nil
	}
	return new(postings.ComputePaymentChecksum(&write.PaymentName, key, write.Amount))
}

// FindDigestAccountKey returns the key of an account for postings.NewKeyScopedName. It returns nil if no digest can need it.
func (l *Ledger) FindDigestAccountKey(accountID []byte) *uint32 {
	key, exists := l.Accounts.FindAccount(accountID)
	if !exists || l.version < version.V5 || !l.Restores.HasUnreplayedWrites() {
		return nil
	}
	return new(uint32(key))
}

// recordWrite posts write, with the timestamp of result, inside a KindRecorded posting, and adds result.
func (l *Ledger) recordWrite(write *postings.Posting, result Result) error {
	inner := *write
	inner.Timestamp, inner.Refusal, inner.AccountID = result.Timestamp, pb.Reason_none, nil
	l.clock++
	err := l.AppendPosting(&postings.Posting{
		Kind: postings.KindRecorded, Timestamp: l.clock, Account: write.Account, PaymentName: write.PaymentName, Detail: inner.AppendTo(nil),
	})
	return cmp.Or(err, l.addResult(result))
}

// prepareRecord sets the Progress of a write from a summarized period. A recorded hold is closed, since the restore has
// released it. A partial refund is in its payment's sequence already.
func (l *Ledger) prepareRecord(write *Write, isPartial bool) (result Result, err error) {
	var progress postings.Progress
	switch {
	case write.Kind == postings.KindHold && len(write.Payees) == 0:
		result.Refusal = pb.Reason_account_not_found
	case write.Kind == postings.KindHold:
		progress.PayeeKey, progress.Hold.Deadline = write.Payees[0].Key, write.Answer.Timestamp+write.GetHoldTimeout()
	case write.HasHoldOption(postings.AllowMissing):
		return l.prepareMissingVoid(write, true)
	case write.Kind == postings.KindCapture && !write.IsSplitCapture():
		var hold lookup.Hold
		found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
		if !found {
			return Result{Refusal: pb.Reason_hold_not_found}, err
		}
		progress.PayeeID, result.PayeeID = hold.GetPayeeID(), hold.GetPayeeID()
	case write.Kind == postings.KindRefund && write.OriginalAmount == 0:
		result.Refusal = pb.Reason_payment_not_found
	case write.Kind == postings.KindRefund && !isPartial:
		progress, err = l.sumRefunds(write)
		progress.Sequence, progress.Remaining = progress.Sequence+1, max(0, progress.Remaining-write.Amount)
	case write.Kind != postings.KindRefund && !write.Kind.FollowsHold():
		return result, nil
	}
	if write.Kind == postings.KindRefund {
		l.setProgress(&write.Posting, &progress)
	} else {
		l.setWriteProgress(write, &progress)
	}
	return result, err
}

// sumRefunds returns the Progress of the payment that refund follows, up to the first missing sequence number. Unlike the
// stored Progress, it is right if a summary has hidden the payment or one of its refunds.
func (l *Ledger) sumRefunds(refund *Write) (postings.Progress, error) {
	for progress := (postings.Progress{Remaining: refund.OriginalAmount}); ; progress.Sequence++ {
		var record postings.Record
		if found, err := l.Index.FindFollowUp(&refund.Posting, l.options.Region, progress.Sequence+1, &record); !found {
			return progress, err
		}
		progress.Remaining = max(0, progress.Remaining-record.Amount)
	}
}

// prepareReplayedSettlement is prepareSettlement for a lost write, whose hold may have been released since. A capture then takes
// its amount from the share. A void or an adjustment has no effect, unless the hold has merely expired. The leader
// resolves the capture's payee, whose key differs from that in the hold if its opening was lost.
func (l *Ledger) prepareReplayedSettlement(write *Write) (result Result, isRecorded bool, err error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	if err == nil && !found && write.HasHoldOption(postings.AllowMissing) {
		result, err = l.prepareMissingVoid(write, true)
		return result, false, err
	}
	if err != nil || !found || hold.IsPartial() {
		return Result{Refusal: pb.Reason_hold_not_found}, false, err
	}
	isEnded, err := l.Index.IsEndedForReplay(&hold)
	last := hold.Last.GetProgress()
	next := last.GetNextAfterCapture(&write.Posting)
	switch {
	case err != nil:
		return result, false, err
	case write.Kind != postings.KindCapture && isEnded && l.version < version.V5:
		return result, true, nil
	case write.Kind != postings.KindCapture && isEnded:
		// No summary stands for the write, so the feed must list it.
		next = postings.Progress{}
	case write.Kind == postings.KindAdjustment:
		confirmedTime := write.Answer.Timestamp
		return l.prepareAdjustment(write, &hold, confirmedTime, confirmedTime > last.Totals.AmountTime, confirmedTime > last.Totals.DeadlineTime), false, nil
	case write.Kind == postings.KindVoid:
	case len(write.Payees) == 0:
		return Result{Refusal: pb.Reason_account_not_found}, false, nil
	case l.overflowsReplayedCapture(write.Amount, &hold):
		return Result{Refusal: pb.Reason_amount_exceeds_hold}, false, nil
	case write.HasHoldOption(postings.AllowExcess) && !isEnded:
		result = l.checkDrawnAmount(write, next.Drawn)
	case last.Remaining == 0:
		result = l.checkWrite(write, write.Account, true)
		if write.Role, next.Drawn = postings.RoleUnreserved, 0; l.Index.IsHoldStateUnknown(&hold) {
			// The next sequence number may be that of a summarized follow-up, and lead a lookup to a later one that is still open.
			next.Sequence = 0
		}
	case last.Remaining < write.Amount:
		result.Refusal = pb.Reason_amount_exceeds_hold
	}
	if write.Kind == postings.KindCapture && !write.IsSplitCapture() {
		next.PayeeID, next.PayeeKey, result.PayeeID = hold.GetPayeeID(), write.Payees[0].Key, hold.GetPayeeID()
	}
	l.setWriteProgress(write, &next)
	return result, false, nil
}

// overflowsReplayedCapture reports whether captures since the opening have left no room for amount in the total of hold.
func (l *Ledger) overflowsReplayedCapture(amount int64, hold *lookup.Hold) bool {
	return l.version >= version.V5 && !l.Index.IsHoldStateUnknown(hold) && overflowsCaptured(amount, hold)
}

// prepareReplayedFreezeChange makes write lift its answer's freezes, and no other. Below version.V5, it omits those that are lifted already.
func (l *Ledger) prepareReplayedFreezeChange(write *Write) (Result, error) {
	var recorded []postings.Freeze
	for _, lifted := range write.Answer.LiftedFreezes {
		var freeze postings.Record
		if found, err := l.findRecordedFreeze(write.AccountID, lifted, &freeze); !found {
			return Result{Refusal: pb.Reason_freeze_not_found}, err
		}
		recorded = append(recorded, freeze.GetFreeze())
	}
	if l.version >= version.V5 {
		write.Derived = postings.EncodeFreezeList(recorded)
		return Result{}, nil
	}
	freezes, err := l.Freezes.ListFreezes(write.Account)
	write.Derived = postings.EncodeFreezeList(slices.DeleteFunc(freezes, func(freeze postings.Freeze) bool {
		return !slices.Contains(write.Answer.LiftedFreezes, postings.Freeze{Origin: freeze.Origin, Name: freeze.Name})
	}))
	return Result{}, err
}
