package shard

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxExpiriesPerEntry bounds how long the expiries of one entry delay the payments in it.
const maxExpiriesPerEntry = 512

// holdExpiry proposes the expiry of this region's holds, one bounded batch at a time.
type holdExpiry struct {
	diagnostics *turn.Diagnostics
	ledger      *ledger.Ledger
	proposer    *proposal.Proposer
	// pendingEntries is the number of entries still to be applied, up to the one with the last batch.
	pendingEntries int
	// isBlocked means that a due hold waits for the archive. The leader's next sweep clears it.
	isBlocked bool
	// missTime is the expiry time of the last batch that lacked archived history, until the holds that were due then have expired. Otherwise
	// it is 0. isFailing means that the store has failed that batch.
	missTime  cut.Timestamp
	isFailing bool
	// checkpoint is the expiry time at the last Barrier.AdvanceExpiryCheckpoint.
	checkpoint cut.Timestamp
}

func (e *holdExpiry) handleTick(horizon int) {
	if e.pendingEntries > 0 || e.isBlocked {
		return
	}
	if e.ledger.Holds.CountOpenHolds() == 0 {
		e.missTime = 0
		return
	}
	now := e.ledger.PredictExpiryTime(e.proposer.ReadClock(false))
	if e.missTime != 0 && !e.ledger.HasDueHold(min(e.missTime, now)) {
		e.missTime = 0
	}
	if e.missTime = min(e.missTime, now); !e.ledger.HasDueHold(now) {
		return
	}
	commands, err := e.ledger.AppendDueExpiries(nil, now, maxExpiriesPerEntry, horizon)
	e.diagnostics.RecordFailure(archive.IgnoreMiss(err))
	miss := archive.FindMiss(err)
	if e.isBlocked, e.isFailing = err != nil, miss != nil && miss.IsFailing; e.isBlocked {
		e.missTime = now
	}
	if len(commands) > 0 {
		open := e.proposer.OpenCommand()
		open.Entry, e.pendingEntries = append(open.Entry, commands...), e.proposer.CountEntries()
	}
}

func (e *holdExpiry) observeApplied() { e.pendingEntries = max(0, e.pendingEntries-1) }

func (l *Leader) findHold(operation *call.Operation, hold *lookup.Hold) (bool, error) {
	origin := l.turn.GetOwner(operation.Terms.GetRelatedId())
	return l.ledger.Index.FindHold([]byte(operation.Account), origin, []byte(operation.GetRelatedName()), hold)
}

// replyWithHold answers from this region's copy, and says "not found" only on the owner's word.
func (l *Leader) replyWithHold(operation *call.Operation) {
	var hold lookup.Hold
	holdID := operation.Terms.GetRelatedId()
	tryReply := func() bool {
		if l.turn.GetOwner(holdID) != l.turn.Region && !l.reader.RequireHistory(operation) {
			return true
		}
		found, err := l.findHold(operation, &hold)
		if l.handleReadError(operation, err) {
			return true
		}
		if found {
			l.reply(operation, &wire.Response{Hold: l.reader.DescribeHold(&hold)})
		}
		return found
	}
	if tryReply() {
		return
	}
	l.barrier.AwaitOwner(operation, holdID, func() {
		owner, message := l.turn.GetOwner(holdID), fmt.Sprintf("account %q has no confirmed hold %q", operation.Account, holdID)
		denyHold := func() { l.reply(operation, wire.NewFailure(wire.Code_NOT_FOUND, message)) }
		switch {
		case tryReply():
		case owner == l.turn.Region:
			l.reply(operation, l.newNotFoundFailure(holdID, message))
		case l.ledger.History.GetSummaryTimestamp(owner) == 0:
			denyHold()
		default:
			// Only the owner knows whether its summaries still hide writes.
			request := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: operation.Account, PaymentId: holdID}
			l.callAll(operation, []int{l.shard}, []*wire.Request{request}, func([]*wire.Response) {
				if !tryReply() {
					denyHold()
				}
			}, func(failure *wire.Response) {
				if failure.Code == wire.Code_NOT_FOUND {
					denyHold()
				} else {
					l.reply(operation, failure)
				}
			})
		}
	})
}

func getHoldOptions(terms *wire.Terms) (options postings.HoldOptions) {
	if terms.GetKeepOpen() {
		options |= postings.KeepOpen
	}
	if terms.GetAllowExcess() {
		options |= postings.AllowExcess
	}
	if terms.GetAllowMissing() {
		options |= postings.AllowMissing
	}
	return options
}

// proposeCapture proposes a capture without payees. The ledger finds the payee, so the hold is read here only if a credit stream
// is backlogged and the capture may have to be turned away.
func (l *Leader) proposeCapture(operation *call.Operation) {
	var hold lookup.Hold
	if l.credits.HasBackloggedPeer() {
		found, err := l.findHold(operation, &hold)
		if l.handleReadError(operation, err) {
			return
		}
		if found {
			l.setPayeeShards(operation, hold.GetPayees())
		}
	}
	l.proposeFirstAttempt(operation)
}

// setCapturePayee records the payee of a confirmed capture, whose credit this region and a forwarding one wait for.
func (l *Leader) setCapturePayee(operation *call.Operation, payeeID []byte, response *wire.Response) {
	payees := []*pb.Payee{{To: string(payeeID)}}
	l.setPayeeShards(operation, payees)
	if payee, found := l.directory.findPayee(payees[0].To); found {
		operation.ResolvedPayees[0] = payee
	}
	if operation.Caller.IsRegion {
		response.Payment = &pb.Payment{Payees: payees}
	}
}
