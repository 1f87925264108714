package replay

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
)

// forwardingSchedule has the transfers that follow from the timestamps alone: each credit of a closed account goes to the successor that
// the account had then, or stays while it was frozen. The debits of an account precede its forwarding, and so take its earliest money.
type forwardingSchedule struct {
	transfers []scheduledTransfer
	// supplies are what each account gets apart from transfers. A negative one is money that its debits take.
	supplies []supply
}

type scheduledTransfer struct {
	accountID string
	closure   *restriction
	timestamp uint64
	amount    int64
	// isUncertain means that its region may not have applied an earlier restriction of the account.
	isUncertain bool
}

type supply struct {
	accountID string
	timestamp uint64
	amount    int64
}

// shareState is one closed region's share of an account, as the schedule advances.
type shareState struct {
	account *accountHistory
	history *lostHistory
	start   uint64
	// states is indexed like history.periods.
	states [][]forwardingState
	// balance is negative while the credits so far do not cover the debits.
	balance int64
}

type shareKey struct {
	accountID string
	region    int
}

// shareEvent is a credit, a surviving forwarding transfer, or without an amount a change of the share's forwardingState.
type shareEvent struct {
	share     *shareState
	timestamp uint64
	amount    int64
}

type scheduleBuilder struct {
	forwardingSchedule
	snapshot *closureSnapshot
	shares   map[shareKey]*shareState
	// cycleShares have kept money since their closure is the latest of a cycle, which a closure of another account can end.
	cycleShares []*shareState
}

// buildSchedule takes, by account, the credits that the replay has yet to make.
func buildSchedule(snapshot *closureSnapshot, pendingCredits map[string][]accountCredit) forwardingSchedule {
	b := &scheduleBuilder{snapshot: snapshot, shares: map[shareKey]*shareState{}}
	shares, events := b.createShares(pendingCredits)
	for _, share := range shares {
		b.addSupply(share, 0, max(0, share.balance))
	}
	slices.SortStableFunc(events, func(x, y shareEvent) int {
		return cmp.Or(cmp.Compare(x.timestamp, y.timestamp), cmp.Compare(x.amount, y.amount))
	})
	for _, event := range events {
		if event.amount < 0 {
			b.addSupply(event.share, event.timestamp, max(event.amount, -max(0, event.share.balance)))
			event.share.addBalance(event.amount)
			continue
		}
		b.addSupply(event.share, event.timestamp, event.amount)
		b.creditShare(event.share, event.timestamp, event.amount)
		affected := []*shareState{event.share}
		if event.amount == 0 {
			affected, b.cycleShares = append(affected, b.cycleShares...), nil
		}
		for _, share := range affected {
			for share != nil {
				share = b.forwardShare(share, event.timestamp)
			}
		}
	}
	for _, share := range shares {
		b.addSupply(share, endOfTime, min(0, share.balance))
	}
	return b.forwardingSchedule
}

// createShares gives each share the balance that it would have without events, and without the transfers of earlier runs.
func (b *scheduleBuilder) createShares(pendingCredits map[string][]accountCredit) (shares []*shareState, events []shareEvent) {
	for _, accountID := range b.snapshot.accountIDs {
		account := b.snapshot.accounts[accountID]
		for _, history := range b.snapshot.histories {
			share := &shareState{account, history, history.findStart(account), history.listPeriodStates(account), account.funds[history.region]}
			b.shares[shareKey{accountID, history.region}], shares = share, append(shares, share)
			events = append(events, shareEvent{share, share.start, 0})
			for _, period := range history.periods[1:] {
				events = append(events, shareEvent{share, period.After, 0})
			}
			for _, state := range share.states[0][1:] {
				events = append(events, shareEvent{share, state.timestamp, 0})
			}
		}
		for _, credit := range slices.Concat(account.credits, account.survivingDebits) {
			share := b.shares[shareKey{accountID, credit.region}]
			share.addBalance(-credit.amount)
			events = append(events, shareEvent{share, credit.timestamp, credit.amount})
		}
		for _, credit := range pendingCredits[accountID] {
			events = append(events, shareEvent{b.shares[shareKey{accountID, credit.region}], credit.timestamp, credit.amount})
		}
	}
	for _, transfer := range b.snapshot.transfers {
		b.shares[shareKey{transfer.payerID, transfer.region}].addBalance(transfer.amount)
		b.shares[shareKey{transfer.payeeID, transfer.region}].addBalance(-transfer.amount)
	}
	return shares, events
}

func (s *shareState) findState(timestamp uint64) forwardingState {
	return findState(s.states[s.history.findPeriodIndex(timestamp)], timestamp)
}

func (s *shareState) addBalance(amount int64) { s.balance = addAmounts(s.balance, amount) }

// addAmounts saturates at bounds that can be negated.
func addAmounts(a, b int64) int64 {
	return max(-unlimitedCapacity, money.NewSum(a).AddAmount(b).Clamp())
}

func (b *scheduleBuilder) addSupply(share *shareState, timestamp uint64, amount int64) {
	if amount != 0 {
		b.supplies = append(b.supplies, supply{share.account.id, timestamp, amount})
	}
}

func (b *scheduleBuilder) creditShare(share *shareState, timestamp uint64, amount int64) {
	b.addSupply(share, timestamp, -min(amount, max(0, -share.balance)))
	share.addBalance(amount)
}

// forwardShare returns the successor's share if it has credited that.
func (b *scheduleBuilder) forwardShare(share *shareState, timestamp uint64) *shareState {
	history, state := share.history, share.findState(timestamp)
	if share.balance <= 0 || state.closure == nil || state.isFrozen || !b.snapshot.hasSuccessor(share.account, state.closure) ||
		timestamp < share.start || timestamp > max(share.start, history.endTimestamp) || !history.isLost(timestamp) {
		return nil
	}
	if b.isLatestOfCycle(share, state.closure, timestamp) {
		if !slices.Contains(b.cycleShares, share) {
			b.cycleShares = append(b.cycleShares, share)
		}
		return nil
	}
	// A lost grant has funded the debits that another region still lacks money for, since those precede the closure.
	for _, other := range b.snapshot.histories {
		if debtor := b.shares[shareKey{share.account.id, other.region}]; debtor.balance < 0 && other.hasApplied(state.closure, other.findPeriodIndex(timestamp)) {
			amount := min(share.balance, -debtor.balance)
			b.creditShare(debtor, timestamp, amount)
			share.balance -= amount
		}
	}
	successor := b.shares[shareKey{state.closure.successorID, history.region}]
	b.transfers = append(b.transfers, scheduledTransfer{share.account.id, state.closure, timestamp, share.balance, state.isUncertain})
	b.creditShare(successor, timestamp, share.balance)
	share.balance = 0
	return successor
}

// isLatestOfCycle follows the successors while their closures are earlier, like the Forwarder of a shard.
func (b *scheduleBuilder) isLatestOfCycle(share *shareState, closure *restriction, timestamp uint64) bool {
	isVisited := map[*shareState]bool{}
	for next := closure; ; {
		successor := b.shares[shareKey{next.successorID, share.history.region}]
		if successor == nil || successor == share || isVisited[successor] {
			return successor == share
		}
		isVisited[successor], next = true, successor.findState(timestamp).closure
		if next == nil || cmp.Or(cmp.Compare(next.timestamp, closure.timestamp), cmp.Compare(successor.account.id, share.account.id)) > 0 {
			return false
		}
	}
}

// hasSuccessor is false if a restore has lost the successor's opening, or the ID has been opened again with another currency.
func (s *closureSnapshot) hasSuccessor(account *accountHistory, closure *restriction) bool {
	successor := s.accounts[closure.successorID]
	return successor != nil && successor.currency == account.currency
}
