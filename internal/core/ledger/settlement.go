package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Settlement is what the clients' record knows of a hold's captures and void, all of which are in effect.
type Settlement struct {
	// Captured includes CapturedAfterExpiry.
	Captured, CapturedAfterExpiry int64
	// Closure is ClosureVoided or ClosureCaptured if a write has ended the hold, ClosureExpired if an expiry is known, or ClosureNone.
	Closure postings.Closure
	// AmountTime and DeadlineTime are as in postings.HoldTotals.
	AmountTime, DeadlineTime cut.Timestamp
	// FollowUpNames are distinct, and those of the record's last confirmed captures and adjustments.
	FollowUpNames []string
	// HasAllAnswers means that no write which the record knows of can have left the hold's name in a summary's NameDigest.
	HasAllAnswers bool
	// UnlistedCount follow-ups precede those of FollowUpNames. UnlistedCaptured sums their captures that were posted after UnlistedAfter.
	UnlistedCount    int
	UnlistedAfter    cut.Timestamp
	UnlistedCaptured int64
}

// NewSettlement converts the validated fields of an AnsweredWrite. It returns nil if settlement is nil.
func NewSettlement(settlement *pb.HoldSettlement, adjusted *pb.AdjustedHold, getStoredName func(id string) string) *Settlement {
	if settlement == nil {
		return nil
	}
	converted := &Settlement{
		Captured: settlement.Captured, CapturedAfterExpiry: settlement.CapturedAfterExpiry, HasAllAnswers: settlement.HasAllAnswers,
		AmountTime: max(adjusted.GetAmountTimestamp(), adjusted.GetTimestamp()), DeadlineTime: adjusted.GetTimestamp(),
		UnlistedCount: int(settlement.UnlistedCount), UnlistedAfter: settlement.UnlistedAfter, UnlistedCaptured: settlement.UnlistedCaptured,
	}
	for _, id := range settlement.FollowUpIds {
		converted.FollowUpNames = append(converted.FollowUpNames, getStoredName(id))
	}
	slices.Sort(converted.FollowUpNames)
	converted.FollowUpNames = slices.Compact(converted.FollowUpNames)
	switch settlement.State {
	case pb.HoldState_voided:
		converted.Closure = postings.ClosureVoided
	case pb.HoldState_captured:
		converted.Closure = postings.ClosureCaptured
	case pb.HoldState_expired:
		converted.Closure = postings.ClosureExpired
	default:
	}
	return converted
}

func (s *Settlement) appendTo(entry []byte) []byte {
	for _, value := range [...]uint64{
		uint64(s.Captured), uint64(s.CapturedAfterExpiry), uint64(s.Closure), s.AmountTime, s.DeadlineTime,
		uint64(s.UnlistedCount), s.UnlistedAfter, uint64(s.UnlistedCaptured),
	} {
		entry = binary.AppendUvarint(entry, value)
	}
	entry = binary.AppendUvarint(entry, uint64(len(s.FollowUpNames)))
	for _, name := range s.FollowUpNames {
		entry = codec.AppendBytes(entry, name)
	}
	if s.HasAllAnswers {
		return append(entry, 1)
	}
	return append(entry, 0)
}

func readSettlement(reader *codec.Reader) *Settlement {
	settlement := &Settlement{
		int64(reader.ReadUvarint(math.MaxInt64)), int64(reader.ReadUvarint(math.MaxInt64)),
		postings.Closure(reader.ReadUvarint(uint64(postings.ClosureVoided))), reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64), nil, false,
		int(reader.ReadUvarint(math.MaxInt32)), reader.ReadUvarint(math.MaxUint64), int64(reader.ReadUvarint(math.MaxInt64)),
	}
	for count := reader.ReadUvarint(math.MaxUint32); count > 0 && reader.Err() == nil; count-- {
		settlement.FollowUpNames = append(settlement.FollowUpNames, string(reader.ReadBytes()))
	}
	settlement.HasAllAnswers = reader.ReadUint8() != 0
	return settlement
}

// computeProgress returns the state in which s leaves the hold of write, without its OpenHold.
func (s *Settlement) computeProgress(write *Write) postings.Progress {
	amount := write.Answer.HoldAmount
	covered := min(amount, s.Captured-s.CapturedAfterExpiry)
	progress := postings.Progress{IsRestatement: true, Closure: s.Closure, Totals: postings.HoldTotals{
		Excess: s.Captured - covered, EarlierReleased: amount - covered, AmountTime: s.AmountTime, DeadlineTime: s.DeadlineTime,
	}}
	if s.AmountTime != 0 || amount != write.Amount {
		progress.Totals.Amount = amount
	}
	switch {
	case s.Closure.IsEnded():
	case covered == amount || s.CapturedAfterExpiry > 0:
		progress.Closure = postings.ClosureExhausted
	case s.Closure == postings.ClosureNone:
		progress.Remaining, progress.Totals.EarlierReleased = amount-covered, 0
	}
	return progress
}

// settleHold is reconcileHold for an Answer with a Settlement. It gives the hold the state that it would have without the restore.
//
// The order of a hold's follow-ups and its expiry decides its totals, and a replay cannot keep that order, since no record has the
// expiry. A summary also hides follow-ups. So the state is computed from the record. If the ledger's differs, a restatement
// replaces it: a further part of the hold, which reserves only what remains. The ledger's state overrules the record if no restore
// has affected it, or if it has a follow-up that the record lacks.
func (l *Ledger) settleHold(write *Write) (pb.ReplayOutcome, error) {
	var hold lookup.Hold
	if _, err := l.Index.FindHold(write.AccountID, l.options.Region, []byte(write.PaymentName.String()), &hold); err != nil {
		return 0, err
	}
	isReleased, err := l.isReleasedOrOutdated(&hold, write.Answer.Settlement)
	if err != nil {
		return 0, err
	}
	answer, last, outcome := write.Answer, hold.Last.GetProgress(), pb.ReplayOutcome_skipped
	isOutdated := answer.Settlement.exceedsRestatement(&hold) || (hold.Base.IsRestatement() && answer.Settlement.AmountTime > last.Totals.AmountTime)
	if isReleased {
		return l.restateReleasedHold(write, &hold)
	}
	// A void of an expired or exhausted hold rules out a capture with AllowExcess.
	if !l.Index.IsEnded(&hold) && l.lacksSummarizedWrite(answer.Settlement, &hold) {
		return pb.ReplayOutcome_ambiguous, cmp.Or(l.releaseHold(&hold), l.addResult(Result{Outcome: NotReplayed}))
	}
	if last.Remaining > 0 && last.Totals.DeadlineTime <= answer.HoldStart && l.isOverdue(&hold, answer) {
		if err := cmp.Or(l.expireHold(&hold), l.Index.LoadLastChange(&hold)); err != nil {
			return 0, err
		}
		last, outcome = hold.Last.GetProgress(), pb.ReplayOutcome_applied
	}
	settlement, closure := *answer.Settlement, hold.GetClosure()
	settlement.Closure = max(settlement.Closure, postings.ClosureExpired)
	progress := settlement.computeProgress(write)
	progress.Hold = postings.OpenHold{Deadline: cmp.Or(answer.HoldDeadline, last.Hold.Deadline), Offset: l.History.GetOwnLength()}
	switch {
	case last.Remaining > 0 || (last.Totals.Accuracy == postings.AccuracyExact && !isOutdated):
	case l.Restores.MayHideName(&hold.PaymentName, hold.Last.Timestamp):
		// The replay of an unreplayed capture releases only a hold that has not changed since.
	case hold.GetCaptured() > settlement.Captured || last.Totals.AmountTime > settlement.AmountTime || (closure.IsEnded() && !progress.Closure.IsEnded()):
		// The record lacks a follow-up.
	case answer.HoldDeadline == 0 && closure.IsEnded() == progress.Closure.IsEnded() && hold.GetCaptured() == settlement.Captured:
		// The record does not tell when the hold expired.
	case closure != progress.Closure || hold.GetAmount() != answer.HoldAmount || hold.GetCaptured() != settlement.Captured ||
		last.Totals.Excess != progress.Totals.Excess || last.Hold.Deadline != progress.Hold.Deadline:
		return l.postHoldPart(write, &progress)
	}
	return outcome, l.addResult(getRetryResult(&hold.Posting))
}

// exceedsRestatement reports whether an earlier replay has restated hold from a record that lacked a capture of s.
func (s *Settlement) exceedsRestatement(hold *lookup.Hold) bool {
	return hold.Base.IsRestatement() && s.Captured > hold.GetCaptured()
}

// isReleasedOrOutdated reports whether hold needs restateReleasedHold.
func (l *Ledger) isReleasedOrOutdated(hold *lookup.Hold, settlement *Settlement) (bool, error) {
	last := hold.Last.GetProgress()
	hasRestoreVoid, err := l.Index.HasRestoreVoid(hold)
	return hasRestoreVoid || (settlement.exceedsRestatement(hold) && last.Remaining > 0) || last.Totals.Accuracy == postings.AccuracyReleased ||
		l.Index.IsHoldStateUnknown(hold), err
}

// lacksSummarizedWrite reports whether a summary provably has a later void or adjustment of the closed hold, of which settlement
// knows nothing. While that is in doubt, or may be a capture, MayHideName restricts the hold instead.
func (l *Ledger) lacksSummarizedWrite(settlement *Settlement, hold *lookup.Hold) bool {
	return settlement.HasAllAnswers && !settlement.Closure.IsEnded() && hold.Last.GetProgress().Remaining == 0 &&
		l.Restores.HidesName(&hold.PaymentName, hold.Last.Timestamp)
}

// restateReleasedHold is settleHold for a hold that a restore has closed.
func (l *Ledger) restateReleasedHold(write *Write, hold *lookup.Hold) (pb.ReplayOutcome, error) {
	answer, last := write.Answer, hold.Last.GetProgress()
	settlement := answer.Settlement
	if l.Restores.MayHideName(&hold.PaymentName, answer.Timestamp) {
		// An unreplayed write may be a follow-up of the hold.
		if settlement.Closure.IsEnded() {
			return pb.ReplayOutcome_skipped, l.addResult(getRetryResult(&hold.Posting))
		}
		return pb.ReplayOutcome_ambiguous, l.addResult(Result{Outcome: NotReplayed})
	}
	// The released hold's totals and the record's may each lack captures that the other has.
	surviving, captured, err := l.Index.FindSurvivingState(write.AccountID, hold, settlement.FollowUpNames, settlement.UnlistedCount)
	if err != nil {
		return 0, err
	}
	if settlement.UnlistedCount > 0 {
		if settlement.UnlistedAfter != surviving.Last.Timestamp {
			// The command repeats the settlement with the sum of the captures after this Timestamp.
			return pb.ReplayOutcome_ambiguous, l.addResult(Result{Outcome: NotReplayed, Timestamp: surviving.Last.Timestamp})
		}
		captured = money.AddSaturating(captured, settlement.UnlistedCaptured)
	}
	if settlement.Captured = max(settlement.Captured, captured); surviving.HasTotals() {
		addUnrecordedFollowUps(answer, &surviving)
		if surviving.GetClosure() == postings.ClosureVoided {
			settlement.Closure = postings.ClosureVoided
		}
	}
	// Below version.V5, the void after a summary has no totals. It comes second, since it can pair the time of a summarized adjustment
	// with the deadline from before that.
	if hold.Base.Role != postings.RoleRecorded && (last.Totals.Accuracy == postings.AccuracyReleased || !l.Index.IsHoldStateUnknown(hold)) {
		addUnrecordedFollowUps(answer, hold)
	}
	// A replayed adjustment may have followed an expiry, and a repeated hold that of its summarized predecessor.
	hasExpiry, err := l.Index.HasExpiry(hold, func(expiry *postings.Record) bool {
		return expiry.Timestamp > hold.Base.Timestamp && expiry.GetProgress().Totals.DeadlineTime >= settlement.DeadlineTime
	})
	if hasExpiry || l.isOverdue(hold, answer) {
		settlement.Closure = max(settlement.Closure, postings.ClosureExpired)
	}
	if err == nil && last.Remaining > 0 {
		err = l.releaseHold(hold)
	}
	if err != nil {
		return 0, err
	}
	progress := settlement.computeProgress(write)
	if progress.Hold = l.newOpenHold(write); progress.Remaining == 0 {
		progress.Hold.Deadline = cmp.Or(answer.HoldDeadline, answer.HoldStart+answer.HoldTimeout)
	}
	return l.postHoldPart(write, &progress)
}

// addUnrecordedFollowUps adds to answer what the totals of the released hold prove, and the record lacks.
func addUnrecordedFollowUps(answer *Answer, hold *lookup.Hold) {
	settlement, last := answer.Settlement, hold.Last.GetProgress()
	settlement.Captured = max(settlement.Captured, hold.GetCaptured())
	if last.Totals.AmountTime > settlement.AmountTime {
		answer.HoldAmount, settlement.AmountTime = hold.GetAmount(), last.Totals.AmountTime
	}
	if start := last.Totals.DeadlineTime; start > answer.HoldStart && last.Hold.Deadline > start {
		answer.HoldStart, answer.HoldDeadline, answer.HoldTimeout = start, last.Hold.Deadline, last.Hold.Deadline-start
		if settlement.DeadlineTime, settlement.CapturedAfterExpiry = start, 0; !settlement.Closure.IsEnded() {
			settlement.Closure = postings.ClosureNone
		}
	}
	if hold.GetClosure() == postings.ClosureCaptured {
		settlement.Closure = max(settlement.Closure, postings.ClosureCaptured)
	}
}
