// Package closure forwards a region's shares of the closed accounts to their successors.
//
// Only a region may reduce its own share, so each one forwards its own, and none waits for another. Closures that are concurrent can form
// a cycle, in which money would move forever. The account with the cycle's latest closure therefore keeps it. Every region finds the
// same one once it has applied the same closures. journal/closures.md has the alternatives.
package closure

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxAttempts bounds the accounts that are being forwarded, and so their part of a Raft entry.
	maxAttempts = 128
	// maxVisitsPerTick bounds the search among the accounts that cannot be forwarded now.
	maxVisitsPerTick = 4 * maxAttempts
	// retryInterval is the timeout of a lookup, and the longest delay after a failed attempt.
	retryInterval = time.Second
)

// Options connects a Forwarder to the other parts of a shard's leader.
type Options struct {
	*turn.Clock
	*turn.Topology
	*turn.Diagnostics
	Counters turn.Counters
	Ledger   *ledger.Ledger
	Proposer *proposal.Proposer
	// CallShard sends request to the shard of its account. It calls done by the deadline, unless the leader's term has ended.
	CallShard func(request *wire.Request, deadline time.Duration, done func(response *wire.Response))
	// IsBacklogged reports whether a shard takes no further credits.
	IsBacklogged func(shard int) bool
	// SendCredits is called once the credit stream to shard has grown.
	SendCredits func(shard int)
}

// Forwarder is the volatile state of one term. An account has one attempt at a time, which takes all credits that have arrived meanwhile.
type Forwarder struct {
	Options
	// attempts has the accounts whose successor is being resolved, or whose command is proposed.
	attempts map[postings.AccountKey]bool
	// failed has the accounts that wait for retryTimer.
	failed     map[postings.AccountKey]bool
	retryTimer timing.Timer
	// hasRaisedAlarm is reset with failed.
	hasRaisedAlarm bool
	// nextKey is where the search continues.
	nextKey postings.AccountKey
}

// attempt forwards one account under closure.
type attempt struct {
	key       postings.AccountKey
	accountID string
	closure   accounts.Closure
	// successor is nil until it is resolved. chain has its ID, and then those of its successors that have been asked for.
	successor *wire.ResolvedPayee
	chain     []string
}

// NewForwarder returns the Forwarder of one term.
func NewForwarder(options Options) *Forwarder {
	return &Forwarder{Options: options, attempts: map[postings.AccountKey]bool{}, failed: map[postings.AccountKey]bool{}}
}

// Tick starts the attempts that are due. A closed region forwards nothing, since a lost debit that precedes the closure may still need the
// share. Its replay makes the transfers instead.
func (f *Forwarder) Tick() {
	if len(f.failed) > 0 && f.retryTimer.TryFire(f.Now, retryInterval) {
		clear(f.failed)
		f.hasRaisedAlarm = false
	}
	if f.ClusterVersion >= version.V6 && !f.Cluster.IsClosed(f.Region) {
		f.continueSearch()
	}
}

func (f *Forwarder) continueSearch() {
	for visitCount := 0; visitCount < maxVisitsPerTick && len(f.attempts) < maxAttempts; visitCount++ {
		key, found := f.Ledger.Accounts.FindForwardable(f.nextKey)
		if !found {
			f.nextKey = 0
			return
		}
		if f.nextKey = key + 1; f.attempts[key] || f.failed[key] || f.Ledger.GetForwardableAmount(key) == 0 {
			continue
		}
		closure, _ := f.Ledger.Accounts.FindClosure(key)
		f.attempts[key] = true
		f.resolveSuccessor(&attempt{key: key, accountID: string(f.Ledger.Accounts.GetAccountID(key)), closure: closure}, closure.SuccessorID)
	}
}

// resolveSuccessor follows the chain of successors from accountID, until that shows whether the closure of a is the latest of a cycle.
// A closure's successor is open when it is decided, so only concurrent closures take more than one step.
func (f *Forwarder) resolveSuccessor(a *attempt, accountID string) {
	a.chain = append(a.chain, accountID)
	request := &wire.Request{Operation: wire.Operation_RESOLVE_SUCCESSOR, Account: accountID}
	f.CallShard(request, f.Now+retryInterval, func(response *wire.Response) {
		resolved := response.Payee
		a.successor = cmp.Or(a.successor, resolved)
		isLater := cmp.Or(cmp.Compare(resolved.GetClosureTimestamp(), a.closure.DecisionTime), cmp.Compare(accountID, a.accountID)) > 0
		switch next := resolved.GetSuccessor(); {
		case a.successor == nil && response.Code == wire.Code_NOT_FOUND:
			f.failWithAlarm(a, "does not exist after a restore")
		case response.Code != wire.Code_OK && response.Code != wire.Code_NOT_FOUND:
			f.failAttempt(a)
		case next == "" || isLater || slices.Contains(a.chain, next):
			f.proposeTransfer(a)
		case next == a.accountID:
			f.Counters["closure_cycles"]++
			f.failWithAlarm(a, "is closed in turn, and leads back to it")
		default:
			f.resolveSuccessor(a, next)
		}
	})
}

func (f *Forwarder) proposeTransfer(a *attempt) {
	shard := f.GetShard(a.closure.SuccessorID)
	switch {
	case money.Currency(a.successor.Currency) != f.Ledger.Accounts.GetCurrency(a.key):
		f.failWithAlarm(a, "has been opened with another currency after a restore")
	case f.IsBacklogged(shard):
		f.failAttempt(a)
	default:
		f.ObservedClock = max(f.ObservedClock, a.successor.Clock)
		open := f.Proposer.OpenCommand()
		open.Entry = ledger.AppendForwarding(open.Entry, &ledger.Forwarding{
			Account: a.key, ClosureOrigin: a.closure.Origin, ClosureTimestamp: a.closure.Timestamp,
			SuccessorShard: shard, SuccessorKey: postings.AccountKey(a.successor.Key),
			Annotation: annotation.Encode(postings.FormatID(f.Cluster, a.closure.Origin, a.closure.Name), nil),
		})
	}
}

// failWithAlarm raises one alarm per retryInterval at most.
func (f *Forwarder) failWithAlarm(a *attempt, successorDefect string) {
	if !f.hasRaisedAlarm {
		f.hasRaisedAlarm = true
		f.RaiseAlarm(fmt.Sprintf("the closed account %q keeps its balance, since its successor %q %s; close it again with another successor",
			a.accountID, a.closure.SuccessorID, successorDefect))
	}
	f.failAttempt(a)
}

func (f *Forwarder) failAttempt(a *attempt) {
	delete(f.attempts, a.key)
	f.failed[a.key] = true
}

// ObserveApplied must follow each entry, before the shard reports its closed timestamp.
func (f *Forwarder) ObserveApplied() {
	for _, result := range f.Ledger.GetForwardingResults() {
		if delete(f.attempts, result.Account); result.Amount == 0 {
			continue
		}
		f.SendCredits(result.SuccessorShard)
		f.Counters["shares_forwarded"]++
	}
}
