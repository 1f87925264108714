package shard

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

func (l *Leader) findHold(operation *call.Operation, hold *lookup.Hold) (bool, error) {
	origin := l.turn.GetOwner(operation.Terms.GetRelatedId())
	return l.ledger.Index.FindHold([]byte(operation.Account), origin, []byte(l.getRelatedName(operation)), hold)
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
	if payee, found := l.directory.FindPayee(payees[0].To); found {
		operation.ResolvedPayees[0] = payee
	}
	l.attachCapturePayees(operation, payees, response)
}

// attachCapturePayees adds to response the payees of a confirmed capture whose request names none.
func (l *Leader) attachCapturePayees(operation *call.Operation, payees []*pb.Payee, response *wire.Response) {
	// From version.V6, the consistency token names the payee's shard.
	if operation.Caller.IsRegion || l.turn.ClusterVersion >= version.V6 {
		response.Payment = &pb.Payment{Payees: payees}
	}
}
