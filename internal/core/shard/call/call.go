// Package call holds the state of one request at a shard's leader.
package call

import (
	"cmp"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// Caller is a node of this region, or the shard's leader in another region.
type Caller struct {
	IsRegion bool
	Node     config.NodeID
	Region   int
}

// MatchPosition identifies a match record in the shard's stream of Origin.
type MatchPosition struct {
	Origin    int
	Timestamp uint64
}

// Operation is a call that a shard's leader is serving. Once its deadline has passed it is dropped without a reply,
// since the caller's router has reported the timeout.
type Operation struct {
	*wire.Request
	Caller   Caller
	CallID   uint64
	Deadline time.Duration
	// Times is nil unless the caller has sampled the call.
	Times *wire.CallTimes
	// WorkingSet is nil until an attempt has needed one.
	WorkingSet *archive.WorkingSet
	// CrossRegion means that the operation has waited for another region.
	CrossRegion bool
	// IsRedirected means that Request is a copy of the caller's, with another prefix.
	IsRedirected bool
	// ProposesMatch means that the write is proposed as a match record, which leads to the prefix of MatchedRegion.
	ProposesMatch bool
	// ReplacedRegion is that of ledger.Write.
	MatchedRegion, ReplacedRegion uint8
	// UncoveredMatches has the match records that a write with durability two_regions has followed, until a second region covers them.
	UncoveredMatches []MatchPosition
	// WaitedMs is that of the wire.Call.
	WaitedMs uint32

	// ResolvedPayees is set for a transfer whose payees all exist. It uses PayeeStorage if it fits.
	ResolvedPayees []ledger.Payee
	PayeeStorage   [1]ledger.Payee
	// OriginalAmount is what the payment that a refund follows gave the account.
	OriginalAmount int64
	// IsSuccessorClosed is set for a closure that must be refused for that reason.
	IsSuccessorClosed bool
	// Response is withheld while UncommittedCredits is positive.
	Response           *wire.Response
	UncommittedCredits int
	// ArrivalPosition is the shard's arrival count at the first proposal of a write, or at the last review that kept it waiting. For a page
	// of the feed, it is that before the wait for late parts. It is 0 if that is unknown.
	ArrivalPosition uint64
	// UncoveredAmount is the ledger.Write.UncoveredAmount for a refusal with insufficient_funds.
	UncoveredAmount int64
	// BacklogTime is how long a write waited in the admission.Queue.
	BacklogTime time.Duration
	// IsQueued means that the operation is a debit in an account's queue for rights.
	IsQueued bool
	// ReleaseWatch is set while the refusal of a local_only debit is proposed.
	ReleaseWatch func()
	// Shortfall is set once a reservation has been proved to lack the funds for its whole amount.
	Shortfall  *ledger.Shortfall
	BlockState BlockState
	// HoldsSlot means that a transaction counts toward the window of its admission.TransactionQueue.
	HoldsSlot bool
}

// BlockState is the progress of a write whose result was ledger.Blocked.
type BlockState uint8

// The values of BlockState.
const (
	Unblocked BlockState = iota
	Blocked
	ProposedAgain
)

// GetRequest is the same as that of a wire.Call.
func (o *Operation) GetRequest() *wire.Request { return o.Request }

// GetWriteID returns the ID whose owner decides the operation: the payment's, or for an opening the account's.
func (o *Operation) GetWriteID() string { return cmp.Or(o.PaymentId, o.Account) }

// GetRelatedName returns the name in the ID of the hold or original payment that the operation refers to.
func (o *Operation) GetRelatedName() string {
	_, name := ids.Split(o.Terms.GetRelatedId())
	return name
}

// IsExpired reports whether the caller has stopped waiting.
func (o *Operation) IsExpired(now time.Duration) bool { return now >= o.Deadline }

// ReplyFunc sends the response to an operation's caller.
type ReplyFunc func(operation *Operation, response *wire.Response)

// SendFailure replies with an error.
func (reply ReplyFunc) SendFailure(operation *Operation, code wire.Code, format string, arguments ...any) {
	reply(operation, wire.NewFailure(code, fmt.Sprintf(format, arguments...)))
}

// NewUnreachableFailure returns the response to an operation that needs the unreachable owner of id.
func NewUnreachableFailure(id string) *wire.Response {
	owner, _ := ids.Split(id)
	return wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("region %s, which owns %q, is unreachable", owner, id))
}

// NewClosedFailure returns the failure of a request that the closed region regionName must decide.
func NewClosedFailure(regionName string) *wire.Response {
	return wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("region %s is closed after a restore; retry once an operator has run "+
		"`escrowdb replay` and `escrowdb open %[1]s`", regionName))
}

// NewStoppedFailure returns the failure of a request that the region regionName would decide, if its retirement were not committed.
func NewStoppedFailure(regionName, successorName string) *wire.Response {
	return wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("region %s is being retired, and decides no ID any more; retry with the same ID in "+
		"another region, once %s has taken over", regionName, successorName))
}

// NewRetiredHistoryFailure returns the failure of a request while history.Store.LacksRetiredHistory holds.
func NewRetiredHistoryFailure() *wire.Response {
	return wire.NewFailure(wire.Code_UNAVAILABLE, "the shard has not applied all postings of a retired region yet")
}
