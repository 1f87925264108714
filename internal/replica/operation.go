package replica

import (
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// caller is a node of this region, or the shard's leader in another region.
type caller struct {
	isRegion bool
	node     config.NodeID
	region   int
}

// operation is a call that a shard's leader is serving. Once its deadline has passed it is dropped without a reply,
// since the caller's router has reported the timeout.
type operation struct {
	*wire.Request
	caller   caller
	callID   uint64
	deadline time.Duration
	// crossRegion means that the operation has waited for another region.
	crossRegion bool

	// payees is set for a transfer whose payees all exist. It uses payeeStorage if it fits.
	payees       []ledger.Payee
	payeeStorage [1]ledger.Payee
	// originalAmount is what the payment that a refund follows gave the account.
	originalAmount int64
	// response is withheld while uncommittedCredits is positive.
	response           *wire.Response
	uncommittedCredits int
	// waiter is set while the operation is a debit in an account's queue.
	waiter *waitingDebit
}

func (l *shardLeader) isExpired(operation *operation) bool { return l.host.now >= operation.deadline }

func (l *shardLeader) serveCall(from caller, call *wire.Call) {
	if call.Request == nil {
		return
	}
	operation := &operation{
		Request: call.Request, caller: from, callID: call.Id,
		deadline: l.host.now + time.Duration(call.TimeoutMs)*time.Millisecond,
	}
	switch operation.Operation {
	case wire.Operation_OPEN, wire.Operation_DEPOSIT, wire.Operation_WITHDRAW, wire.Operation_TRANSFER,
		wire.Operation_HOLD, wire.Operation_CAPTURE, wire.Operation_VOID, wire.Operation_REFUND,
		wire.Operation_FREEZE, wire.Operation_UNFREEZE:
		l.serveWrite(operation)
	case wire.Operation_GET_PAYMENT:
		l.servePaymentLookup(operation)
	case wire.Operation_GET_ACCOUNT:
		l.serveAccountRead(operation, (*shardLeader).replyWithAccount)
	case wire.Operation_LIST_ENTRIES:
		l.serveAccountRead(operation, (*shardLeader).replyWithEntries)
	case wire.Operation_GET_HOLD:
		l.serveAccountRead(operation, (*shardLeader).replyWithHold)
	case wire.Operation_GET_STATEMENT:
		l.serveAccountRead(operation, (*shardLeader).startStatement)
	case wire.Operation_READ_ARRIVALS:
		l.serveAccountRead(operation, (*shardLeader).replyWithArrivals)
	case wire.Operation_GET_POSITION:
		l.serveAccountRead(operation, (*shardLeader).replyWithPosition)
	case wire.Operation_SET_HINT:
		l.serveAccountRead(operation, (*shardLeader).serveHint)
	case wire.Operation_READ_STREAM:
		l.serveStreamRead(operation)
	case wire.Operation_RESOLVE_PAYEE:
		l.servePayeeLookup(operation)
	case wire.Operation_WAIT_FOR_CUT:
		l.serveAfterCut(operation, operation.Token, (*shardLeader).replyWithPosition)
	case wire.Operation_READ_AT_CUT:
		l.serveAfterCut(operation, nil, (*shardLeader).replyWithSnapshot)
	case wire.Operation_AUDIT_AT_CUT:
		l.serveAfterCut(operation, nil, (*shardLeader).startAudit)
	default:
		l.replyFailure(operation, wire.Code_INVALID, "operation %v is not served by a shard", operation.Operation)
	}
}

func (l *shardLeader) replyToCaller(operation *operation, response *wire.Response) {
	if l.freezes.withholdReply(operation, response) {
		return
	}
	response.CrossRegion = response.CrossRegion || operation.crossRegion
	if operation.caller.isRegion {
		message := l.links.getMessage(operation.caller.region)
		message.Replies = append(message.Replies, &wire.Reply{Id: operation.callID, Response: response})
	} else {
		// A write that survived a restore must not return a token that counts as lost.
		response.Timestamp = l.host.Cluster.Regions[response.Origin].Restore.SkipLostPeriods(response.Timestamp)
		l.host.sendReply(operation.caller.node, operation.callID, response)
	}
}

func (l *shardLeader) replyFailure(operation *operation, code wire.Code, format string, arguments ...any) {
	l.replyToCaller(operation, wire.NewFailure(code, fmt.Sprintf(format, arguments...)))
}

func (l *shardLeader) replyUnreachable(operation *operation, id string) {
	l.replyFailure(operation, wire.Code_UNAVAILABLE, "region %s, which owns %q, is unreachable",
		l.host.Cluster.Regions[l.host.getOwner(id)].Name, id)
}
