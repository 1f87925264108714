package backup

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

// FundsKey names the region's share of an account. With RelatedID, it names the remainder of that hold, or what can be refunded of that payment.
type FundsKey struct{ AccountID, RelatedID string }

// FundsChange is what a write adds to one FundsKey.
type FundsChange struct {
	FundsKey
	Amount int64
}

// visitFundsChanges calls visit with the effects of an uncommitted write on the shares of its region.
func visitFundsChanges(write *rebuild.TailPosting, region int, visit func(accountID string, amount int64)) {
	if write.IsRefused() {
		return
	}
	if transaction := write.DecodeTransaction(); transaction != nil {
		for _, leg := range transaction.Legs {
			if leg.Amount > 0 {
				visit(leg.From, -leg.Amount)
				visit(leg.To, leg.Amount)
			}
		}
		return
	}
	write.VisitChanges(region, func(holder int, share, _ int64) {
		if holder == region {
			visit(write.PayerID, share)
		}
	})
	if write.Kind != postings.KindHold {
		write.VisitPayees(func(payeeID []byte, amount int64) { visit(string(payeeID), amount) })
	}
}

// readTailShares returns BuiltShard.Shares.
func readTailShares(replay *rebuild.Rebuilder) map[string]int64 {
	l, shares := replay.Ledger, map[string]int64{}
	addAccount := func(accountID string, _ int64) {
		if key, found := l.Accounts.FindAccount([]byte(accountID)); found && l.GetShardMap().GetShard(accountID) == l.GetShard() {
			shares[accountID] = l.Accounts.GetShare(key, l.GetRegion())
		}
	}
	for _, write := range replay.UncommittedWrites {
		visitFundsChanges(&write, l.GetRegion(), addAccount)
	}
	for _, repair := range replay.Repairs {
		addAccount(repair.AccountID, repair.Amount)
	}
	return shares
}

// lostDemand is what the replay of the lost writes needs from the rebuilt region.
type lostDemand struct {
	// amounts has the highest running total of the debits less the credits.
	amounts     map[FundsKey]int64
	requiredIDs map[string]bool
}

func newLostDemand(lost []*RecordedWrite) lostDemand {
	demand, totals := lostDemand{map[FundsKey]int64{}, map[string]bool{}}, map[FundsKey]money.Sum{}
	for _, write := range lost {
		for _, change := range write.Changes {
			totals[change.FundsKey] = totals[change.FundsKey].AddAmount(-change.Amount)
			demand.amounts[change.FundsKey] = max(demand.amounts[change.FundsKey], totals[change.FundsKey].Clamp())
		}
		for _, id := range write.RequiredIDs {
			demand.requiredIDs[id] = true
		}
	}
	return demand
}

// findUnfundedWrites returns a conflict for at most one shard, whose last uncommitted writes have taken funds that the lost ones need. If they
// were committed, they preceded the lost writes, which then had to borrow. No client has an answer of them, so dropping them is right either way.
func (c *tailCheck) findUnfundedWrites(lost []*RecordedWrite, shards []BuiltShard) []rebuild.ConflictError {
	demand, funds := newLostDemand(lost), map[FundsKey]int64{}
	for _, shard := range shards {
		for accountID, share := range shard.Shares {
			funds[FundsKey{AccountID: accountID}] = share
		}
		for _, write := range shard.UncommittedWrites {
			if change, isFollowUp := c.getRemainderChange(&write); isFollowUp {
				funds[change.FundsKey] = write.GetProgress().Remaining
			}
		}
	}
	for _, shard := range shards {
		if write := c.findFirstDroppedWrite(shard.UncommittedWrites, demand, funds); write != nil {
			description := fmt.Sprintf("they have no answer, and take funds of account %q that confirmed writes in the clients' record need", write.PayerID)
			return []rebuild.ConflictError{{DebitShard: shard.Shard, Timestamp: write.Timestamp, Description: description}}
		}
	}
	return nil
}

// getRemainderChange returns the effect of a follow-up on its hold or payment.
func (c *tailCheck) getRemainderChange(write *rebuild.TailPosting) (change FundsChange, isFollowUp bool) {
	if write.IsRefused() || write.Kind != postings.KindRefund && !write.Kind.FollowsHold() {
		return change, false
	}
	change.FundsKey = FundsKey{write.PayerID, postings.FormatID(c.cluster, c.region, string(write.GetRelatedName()))}
	if write.Kind == postings.KindRefund {
		change.Amount = -write.Amount
	}
	write.VisitChanges(c.region, func(_ int, _, held int64) { change.Amount += held })
	return change, true
}

// findFirstDroppedWrite returns the start of the shortest suffix of tail without which the lost writes lack the least, or nil. Dropping it must
// leave them no larger shortfall of any FundsKey, since the suffix may be committed, and may have funded them.
func (c *tailCheck) findFirstDroppedWrite(tail []rebuild.TailPosting, demand lostDemand, funds map[FundsKey]int64) (first *rebuild.TailPosting) {
	// dropped has the sum of the suffix's changes, and improvements what their absence takes from each shortfall.
	dropped, improvements := map[FundsKey]money.Sum{}, map[FundsKey]int64{}
	getShortfall := func(key FundsKey, available int64) int64 { return max(0, demand.amounts[key]-max(0, available)) }
	var total, bestTotal money.Sum
	harmedCount := 0
	for index := range slices.Backward(tail) {
		changes, mayDrop := c.listDroppableChanges(&tail[index], demand, funds)
		if !mayDrop {
			break
		}
		for _, change := range changes {
			key := change.FundsKey
			dropped[key] = dropped[key].AddAmount(-change.Amount)
			previous, next := improvements[key], getShortfall(key, funds[key])-getShortfall(key, dropped[key].AddAmount(funds[key]).Clamp())
			if improvements[key], total = next, total.AddAmount(next).AddAmount(-previous); previous < 0 {
				harmedCount--
			}
			if next < 0 {
				harmedCount++
			}
		}
		if harmedCount == 0 && total.Clamp() > bestTotal.Clamp() {
			first, bestTotal = &tail[index], total
		}
	}
	return first
}

// listDroppableChanges returns false if write is known to be committed, or if a client without a record may have its answer.
func (c *tailCheck) listDroppableChanges(write *rebuild.TailPosting, demand lostDemand, funds map[FundsKey]int64) (changes []FundsChange, mayDrop bool) {
	key := c.getKey(write)
	if lines, hasID := c.lines[key]; hasID && !write.IsTombstone() { // The void that follows a tombstone stands for both.
		if isAnswered, _ := c.compareAnswers(write); isAnswered || len(lines) == 0 || demand.requiredIDs[key.id] && !write.IsRefused() {
			return nil, false
		}
	}
	mayDrop = true
	visitFundsChanges(write, c.region, func(accountID string, amount int64) {
		// The shard of an account that needed no repair has received the credit, which is sent only after the commit.
		_, isKnown := funds[FundsKey{AccountID: accountID}]
		changes, mayDrop = append(changes, FundsChange{FundsKey{AccountID: accountID}, amount}), mayDrop && isKnown
	})
	if change, isFollowUp := c.getRemainderChange(write); isFollowUp {
		changes = append(changes, change)
	}
	return changes, mayDrop
}
