package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// RuleClosure covers the refusals of a closed account, the closure that its reads show, and the transfers that forward its shares.
const RuleClosure Rule = "closure"

func isForwarding(change *pb.Payment) bool { return strings.Contains(change.GetId(), ".forward~") }

// findClosure returns the closure of account with closureID and successorID, or 0.
func (c *Checker) findClosure(account AccountIndex, closureID, successorID string) WriteIndex {
	for _, index := range c.closures[account] {
		if write := c.getWrite(index); write.idHash == xxhash.Sum64String(closureID) && c.options.GetAccountID(AccountIndex(write.argument)) == successorID {
			return index
		}
	}
	return 0
}

func (c *Checker) isClosed(account AccountIndex) bool {
	return slices.ContainsFunc(c.closures[account], func(index WriteIndex) bool { return c.GetOutcome(index) == Confirmed })
}

// recordClosureState returns what is wrong with the closure, which may be nil, that a read of account has shown, or "".
func (c *Checker) recordClosureState(kind ReadKind, account AccountIndex, attempt Attempt, closure *pb.Closure) string {
	if closure != nil {
		index := c.findClosure(account, closure.GetId(), closure.GetSuccessor())
		if index == 0 {
			return "no client has sent its closure"
		}
		attempt.Timeout = 0
		c.RecordAppliedRegions(index, attempt, closure.GetRegions())
		return ""
	}
	for _, index := range c.closures[account] {
		if at, found := c.appliedTimes[appliedKey{index, attempt.Region}]; found && at < attempt.SentAt && kind != SessionRead {
			return "it lacks " + c.describeWrite(index)
		}
	}
	return ""
}

// isCertainlyClosed reports whether the region that decides write had applied a closure of account when write was sent.
func (p *checkPass) isCertainlyClosed(account AccountIndex, write *writeRecord) bool {
	return slices.ContainsFunc(p.closures[account], func(closure WriteIndex) bool { return p.isAppliedBefore(closure, write) })
}

func (p *checkPass) isPossiblyClosed(account AccountIndex, write *writeRecord) bool {
	return slices.ContainsFunc(p.closures[account], func(index WriteIndex) bool {
		closure := p.getWrite(index)
		return !closure.outcome.isRefusal() && closure.sentAt <= write.answeredAt
	})
}

// checkClosures checks an account's writes against the closures that must have decided them.
func (p *checkPass) checkClosures(account AccountIndex) {
	p.addRestrictedDebits(p.closures[account], func(_, index WriteIndex) bool { return p.getWrite(index).flags&flagForwarding != 0 })
	for _, rawIndex := range p.writesByAccount.get(account) {
		index := WriteIndex(rawIndex)
		write := p.getWrite(index)
		switch isClosure := write.getKind() == pb.PaymentKind_closure; {
		case write.account != account || write.flags&(flagOtherLegRefused|flagForwarding) != 0:
		case write.outcome == Confirmed && p.isCertainlyClosed(account, write) && p.mustNeedFunds(index):
			p.found.addViolation(RuleClosure, "%s: the account was closed", p.describeWrite(index))
		case write.outcome == Confirmed && isClosure && p.isCertainlyClosed(AccountIndex(write.argument), write):
			p.found.addViolation(RuleClosure, "%s: its successor was closed", p.describeWrite(index))
		case write.outcome == AccountClosed && (!p.mayNeedFunds(index) || !p.isPossiblyClosed(account, write)):
			p.reportFalseRefusal(index, "no closure applied to it")
		case write.outcome == SuccessorClosed && (!isClosure || !p.isPossiblyClosed(AccountIndex(write.argument), write)):
			p.reportFalseRefusal(index, "it names no successor that was closed")
		}
	}
}

// RecordForwardings adds the forwarding transfers of a region's whole feed to the record, as writes that took effect between the sending of
// their closure and now. Every other rule then applies to them. It must precede RecordFeed, Verify and Check if the record has a closure,
// and follow the time at which FindUnforwardedAccount finds none.
//
// The feed has each account's changes in their order of arrival, and so shows the state in which its own region has forwarded.
func (c *Checker) RecordForwardings(region int, changes []*pb.Payment, now time.Duration) {
	accounts, consumer := map[string]AccountIndex{}, NewFeedConsumer(c.options.Regions)
	for account := range c.closures {
		accounts[c.options.GetAccountID(account)] = account
	}
	for _, change := range changes {
		account, mayBeClosed := accounts[change.GetAccountId()]
		if mayBeClosed {
			consumer.applyChange(change)
		}
		if !isForwarding(change) {
			continue
		}
		var closure WriteIndex
		if payees := change.GetPayees(); mayBeClosed && len(payees) == 1 {
			closure = c.findClosure(account, change.GetRelatedId(), payees[0].GetTo())
		}
		if closure == 0 || c.GetOutcome(closure) != Confirmed {
			c.violations.addViolation(RuleClosure, "{%v} does not pay the successor of a confirmed closure", change)
			continue
		}
		state, cause := consumer.getAccount(change.GetAccountId()), *c.getWrite(closure)
		index := c.RecordWrite(Write{
			Kind: pb.PaymentKind_transfer, ID: change.GetId(), Account: account, Payee: AccountIndex(cause.argument), Amount: change.GetAmount(),
		}, cause.sentAt)
		write := c.getWrite(index)
		// RecordWrite takes an ID of a retired region for one that its successor decides.
		regionName, _, _ := strings.Cut(change.GetId(), ".")
		write.owner, write.flags = uint8(slices.Index(c.options.Regions, regionName)), write.flags|flagForwarding
		c.RecordAnswer(index, Attempt{Region: int(write.owner), SentAt: now, AnsweredAt: now}, Confirmed)
		if freezeIDs := consumer.listFreezeIDs(state.freezeChanges); int(write.owner) == region && (len(freezeIDs) > 0 || state.closure.GetId() != change.GetRelatedId()) {
			c.violations.addViolation(RuleClosure, "{%v} was made under the closure %q and the freezes %q", change, state.closure.GetId(), freezeIDs)
		}
	}
}

// FindUnforwardedAccount returns an error if the changes so far leave an available balance on a closed account, unless that is frozen, or
// has the latest closure of a cycle.
func (c *FeedConsumer) FindUnforwardedAccount() error {
	for _, accountID := range slices.Sorted(maps.Keys(c.accounts)) {
		account := c.accounts[accountID]
		if account.closure != nil && account.balance.Cmp(&account.held) != 0 && len(c.listFreezeIDs(account.freezeChanges)) == 0 && !c.isLatestOfCycle(account) {
			return fmt.Errorf("account %s has a balance of %s with %s held after {%v}", accountID, &account.balance, &account.held, account.closure)
		}
	}
	return nil
}

func (c *FeedConsumer) isLatestOfCycle(account *rebuiltAccount) bool {
	own, closure := account.closure, account.closure
	for range c.accounts {
		successor := c.accounts[closure.GetSuccessor()]
		if successor == account || successor == nil || successor.closure == nil {
			return successor == account
		}
		closure = successor.closure
		if cmp.Or(closure.GetTime().AsTime().Compare(own.GetTime().AsTime()), cmp.Compare(closure.GetAccountId(), own.GetAccountId())) > 0 {
			return false
		}
	}
	return false
}

// verifyClosedAccounts requires that every region refuses a debit of each closed account. It reports whether all got a final answer.
func (v *verifier) verifyClosedAccounts() bool {
	accounts := slices.DeleteFunc(slices.Sorted(maps.Keys(v.closures)), func(account AccountIndex) bool { return !v.isClosed(account) })
	for region := range v.options.Regions {
		var writes []Write
		for _, account := range accounts {
			writes = append(writes, v.newWithdrawal(region, "closed", account, 1))
		}
		if len(writes) > 0 && !v.requireOutcome(region, writes, AccountClosed) {
			return false
		}
	}
	return true
}
