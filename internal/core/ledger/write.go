package ledger

import (
	"cmp"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// applyWrite decides a write: it loads, checks every refusal, and only then changes state.
func (l *Ledger) applyWrite(write *Write) error {
	if l.rejectsWrite(write) {
		return l.addResult(Result{Outcome: Paused})
	}
	key, exists := l.findWriteAccount(write)
	if write.Account = key; write.Kind == postings.KindHint {
		return l.postHint(write, exists)
	}
	if exists && !l.Reservations.IsEmpty() && l.answerReservedID(write) {
		return nil
	}
	if exists || write.Kind != postings.KindOpening {
		var first postings.Record
		found, err := l.findEarlierAttempt(write, &first)
		if err != nil {
			return err
		}
		if found && first.IsMatch() {
			if isAnswered, err := l.answerFromMatch(write, &first); isAnswered || err != nil {
				return err
			}
			found = false
		}
		if write.IsMatch() {
			return l.applyMatch(write, found && !first.IsTombstone())
		}
		if found && (first.IsTombstone() || first.IsPartial()) && l.isRetiring(write) {
			return l.addResult(Result{Outcome: Retiring})
		}
		if found && first.IsPartial() && first.Origin != l.options.Region && first.IsPartOf(&write.Posting) {
			return l.addResult(Result{Outcome: Summarized}) // Only a retired region could have completed it.
		}
		if found && first.IsTombstone() && write.Kind == postings.KindHold {
			if isAnswered, err := l.answerRepeat(write); isAnswered || err != nil {
				return err
			}
			return l.postWrite(write, Result{Refusal: pb.Reason_hold_closed})
		}
		if found && first.IsPartial() && first.IsPartOf(&write.Posting) {
			return l.completeWrite(*write, first)
		}
		if found && first.HasSameBody(&write.Posting) {
			result := getRetryResult(&first.Posting)
			result.Timestamp, result.TokenTimestamp = cmp.Or(first.AnswerTimestamp, result.Timestamp), first.TokenTimestamp
			return l.addResult(result)
		}
		if found || write.Kind == postings.KindOpening {
			return l.addResult(Result{Outcome: Conflict})
		}
		if l.Restores.MayBeSummarized(l.options.Region, &write.PaymentName) {
			return l.addResult(Result{Outcome: Summarized})
		}
		if write.MatchAnyRegion {
			if isAnswered, err := l.answerRepeat(write); isAnswered || err != nil {
				return err
			}
		}
	}

	if l.isRetiring(write) {
		return l.addResult(Result{Outcome: Retiring})
	}
	result, err := l.prepareWrite(write, exists)
	if err != nil {
		return err
	}
	if result.Refusal != pb.Reason_none && !write.IsTransactionPart() {
		write.Derived = l.encodeAmountLimit(write, &result)
	}
	return l.postWrite(write, result)
}

// getResult returns the answer to a retry of the write p.
func getRetryResult(p *postings.Posting) Result {
	result := Result{Refusal: p.Refusal, Timestamp: p.Timestamp, HoldDeadline: p.GetAgreedDeadline(), Author: p.Author, CrossRegion: p.CrossRegion}
	if p.Kind == postings.KindCapture && !p.IsRefused() {
		result.PayeeID = p.GetProgress().PayeeID
	}
	return result
}

// prepareWrite is checkWrite for any kind of write. It also sets what the ledger derives for it.
func (l *Ledger) prepareWrite(write *Write, exists bool) (result Result, err error) {
	switch {
	case write.IsTransactionPart():
		result = l.prepareTransaction(write, exists)
	case write.Kind == postings.KindHold:
		result = l.prepareHold(write, exists)
	case write.Kind.FollowsHold():
		result, err = l.prepareSettlement(write, exists)
	case write.Kind.ChangesFreezes():
		result, err = l.prepareFreezeChange(write, exists)
	case write.Kind == postings.KindClosure:
		result = l.prepareClosure(write, exists)
	case write.Kind == postings.KindRefund:
		result, err = l.prepareRefund(write, exists)
	case write.Kind == postings.KindOpening && write.OpensFrozen:
		result, err = l.checkFrozenOpening(write)
	default:
		result = l.checkWrite(write, write.Account, exists)
	}
	return result, err
}

// postWrite adds result, the outcome of prepareWrite, and posts write if that is Decided.
func (l *Ledger) postWrite(write *Write, result Result) error {
	if result.Outcome.IsDeferred() {
		result.IDHash = HashWriteID(string(write.AccountID), write.PaymentName.String())
	}
	if result.Outcome != Decided {
		return l.addResult(result)
	}
	if result.Reservation != nil {
		return l.addReservation(write, result)
	}
	l.clock++
	posting := write.Posting
	posting.Timestamp, posting.Refusal, result.Timestamp = l.clock, result.Refusal, l.clock
	switch {
	case posting.IsRefused():
		posting.Account, result.Remaining = 0, 0
	case posting.Kind == postings.KindOpening:
		posting.Account, posting.Derived = l.Accounts.GetNextKey(l.options.Region), nil
	default:
		posting.AccountID = nil
	}
	result.HoldDeadline, result.Author = posting.GetAgreedDeadline(), posting.Author
	if err := l.AppendPosting(&posting); err != nil {
		return err
	}
	if posting.Kind == postings.KindOpening && posting.OpensFrozen {
		if err := l.appendOpeningFreeze(&posting, l.getOpeningFreezeName(write)); err != nil {
			return err
		}
	}
	if !posting.IsRefused() && posting.Kind != postings.KindHold {
		if err := l.issueCredits(write); err != nil {
			return err
		}
	}
	return l.addResult(result)
}

func (l *Ledger) addResult(result Result) error {
	l.results = append(l.results, result)
	return nil
}

// checkWrite returns the result of a write whose ID is new, without its timestamp.
func (l *Ledger) checkWrite(write *Write, key postings.AccountKey, exists bool) Result {
	switch {
	case write.Kind == postings.KindOpening && l.Accounts.IsFull():
		return Result{Outcome: ShardFull}
	case write.Kind == postings.KindOpening:
		return Result{}
	case write.Kind.NamesPayees() && len(write.Payees) == 0:
		return Result{Refusal: pb.Reason_account_not_found}
	case !exists && write.Refusal == pb.Reason_account_not_found:
		return Result{Refusal: write.Refusal}
	case !exists:
		return Result{Outcome: AccountUnknown}
	}

	account := l.Accounts.GetRow(key)
	if !write.paysCurrency(account.GetCurrency()) {
		return Result{Refusal: pb.Reason_currency_mismatch}
	}
	if write.Kind == postings.KindDeposit || write.Kind == postings.KindRightsChange || write.Kind.ChangesFreezes() || write.Kind == postings.KindClosure {
		return Result{}
	}
	if account.IsClosed() && !write.ignoresRestrictions {
		return Result{Refusal: pb.Reason_account_closed}
	}
	if account.IsFrozen() && !write.ignoresRestrictions {
		return Result{Refusal: pb.Reason_account_frozen}
	}
	if share := l.Accounts.GetLocalShare(key, account).AddAmount(-write.Reserve); share.Clamp() >= write.Amount {
		if !l.Reservations.IsEmpty() && l.Reservations.SubtractReserved(key, share).Clamp() < write.Amount {
			return l.newBlockedResult(key)
		}
		return Result{}
	}
	// From version.V4 a credit may be pending, so the leader decides when to refuse a local_only debit.
	if (write.LocalOnly && l.version < version.V4) || write.Refusal == pb.Reason_rights_unavailable {
		return Result{Refusal: pb.Reason_rights_unavailable}
	}
	if write.Refusal == pb.Reason_insufficient_funds {
		// A credit may have arrived since the leader looked.
		if live := l.Accounts.GetAccount(key); live.GetAvailable().Clamp() < write.Amount ||
			write.UncoveredAmount > 0 && write.UncoveredAmount <= write.Amount {
			return Result{Refusal: write.Refusal}
		}
	}
	return Result{Outcome: ShareTooSmall, Account: key}
}

// issueCredits posts or enqueues the credits of the debit that was just posted. They keep its timestamp.
func (l *Ledger) issueCredits(write *Write) error {
	if write.IsTransactionPart() {
		return l.issueTransaction(write)
	}
	credit := write.NewCredit(write.AccountID, l.clock)
	var err error
	payees := write.Payees
	write.VisitPayees(func(_ []byte, amount int64) {
		if err == nil && len(payees) == 0 {
			err = fmt.Errorf("%w: debit %q has more payees than keys", postings.ErrInvariant, write.PaymentName)
		}
		if err != nil {
			return
		}
		credit.Account, credit.Amount = payees[0].Key, amount
		err, payees = l.issueRecord(&credit, payees[0].Shard), payees[1:]
	})
	return err
}

// issueRecord posts a record for an account of this shard, and enqueues one for any other.
func (l *Ledger) issueRecord(posting *postings.Posting, shard int) error {
	if shard == l.getActingShard() {
		return l.AppendPosting(posting)
	}
	l.payloadBuffer = posting.AppendTo(l.payloadBuffer[:0])
	l.credits[shard].backlog.Append(l.payloadBuffer)
	return nil
}

// applyGrant moves rights to other regions, as far as the local share exceeds reserve.
func (l *Ledger) applyGrant(key postings.AccountKey, requested []byte, reserve int64) error {
	grant := postings.Posting{Kind: postings.KindGrant, Account: key}
	var amounts [config.MaxRegions]int64
	if l.Accounts.HasAccount(key) && !l.Accounts.IsForeign(key) {
		spare := max(0, l.getSpendableShare(key).AddAmount(-reserve).Clamp())
		postings.VisitShareList(requested, func(region int, amount int64) {
			if region != l.options.Region && l.acceptsGrants(region) {
				amount = min(amount, spare-grant.Amount)
				amounts[region] += amount
				grant.Amount += amount
			}
		})
	}
	if grant.Amount == 0 {
		l.grants = append(l.grants, GrantResult{})
		return nil
	}
	l.clock++
	var list [64]byte
	grant.Timestamp, grant.Detail = l.clock, postings.AppendShareList(list[:0], amounts[:l.History.CountRegions()])
	l.grants = append(l.grants, GrantResult{Amount: grant.Amount, Timestamp: grant.Timestamp})
	return l.AppendPosting(&grant)
}

// postHint executes a write of KindHint, which has no ID.
func (l *Ledger) postHint(write *Write, exists bool) error {
	if !exists {
		return l.addResult(Result{Outcome: AccountUnknown})
	}
	if l.isRetiring(write) {
		return l.addResult(Result{Outcome: Retiring})
	}
	return l.postWrite(write, Result{})
}

// prepareRefund is checkWrite for a refund. It also sets the refund's Progress.
func (l *Ledger) prepareRefund(write *Write, exists bool) (Result, error) {
	if !exists || write.OriginalAmount == 0 {
		return Result{Refusal: pb.Reason_payment_not_found}, nil
	}
	var last postings.Record
	found, err := l.Index.FindLastFollowUp(&write.Posting, l.options.Region, 0, &last)
	progress := postings.Progress{Remaining: write.OriginalAmount}
	if found {
		progress = last.GetProgress()
	}
	if err == nil && l.Restores.IsEnabled() && last.IsPartial() {
		progress, err = l.sumRefunds(write)
	}
	return l.checkRefund(write, &progress), err
}

// checkRefund is prepareRefund for an existing account, and the Progress of the earlier refunds.
func (l *Ledger) checkRefund(write *Write, progress *postings.Progress) Result {
	if write.Amount > progress.Remaining {
		return Result{Refusal: pb.Reason_amount_exceeds_payment, Remaining: progress.Remaining}
	}
	l.setProgress(&write.Posting, &postings.Progress{Sequence: progress.Sequence + 1, Remaining: progress.Remaining - write.Amount})
	return l.checkWrite(write, write.Account, true)
}
