package replica

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxExpiriesPerEntry bounds how long the expiries of one entry delay the payments in it.
const maxExpiriesPerEntry = 512

// holdExpiry proposes the expiry of this region's holds, one bounded batch at a time.
type holdExpiry struct {
	*shardLeader
	// pendingEntries is the number of entries still to be applied, up to the one with the last batch.
	pendingEntries int
}

func (e *holdExpiry) handleTick() {
	if e.pendingEntries > 0 || e.ledger.CountOpenHolds() == 0 {
		return
	}
	if now := e.ledger.PredictExpiryTime(e.replica.readClock(false)); e.ledger.HasDueHold(now) {
		open := e.proposer.getOpenProposal()
		open.entry = e.ledger.AppendDueExpiries(open.entry, now, maxExpiriesPerEntry)
		e.pendingEntries = len(e.proposer.queued) + len(e.proposer.inFlight)
	}
}

func (e *holdExpiry) handleApplied() { e.pendingEntries = max(0, e.pendingEntries-1) }

// getRelatedName returns the name in the ID of the hold or original payment that the operation refers to.
func (o *operation) getRelatedName() string {
	_, name := ids.Split(o.Terms.GetRelatedId())
	return name
}

func (l *shardLeader) findHold(operation *operation, hold *ledger.Hold) bool {
	origin := l.host.getOwner(operation.Terms.GetRelatedId())
	found, err := l.ledger.FindHold([]byte(operation.Account), origin, []byte(operation.getRelatedName()), hold)
	l.host.recordFailure(err)
	return found && err == nil
}

// replyWithHold answers from this region's copy, and says "not found" only on the owner's word.
func (l *shardLeader) replyWithHold(operation *operation) {
	var hold ledger.Hold
	holdID := operation.Terms.GetRelatedId()
	tryReply := func() bool {
		if l.host.getOwner(holdID) != l.host.region && !l.requireHistory(operation) {
			return true
		}
		found := l.findHold(operation, &hold)
		if found {
			l.replyToCaller(operation, &wire.Response{Hold: l.describeHold(&hold)})
		}
		return found
	}
	if tryReply() {
		return
	}
	l.barrier.awaitOwner(operation, holdID, func() {
		if !tryReply() {
			l.replyToCaller(operation, newNotFoundFailure(l.ledger, l.host.getOwner(holdID), holdID,
				fmt.Sprintf("account %q has no confirmed hold %q", operation.Account, holdID)))
		}
	})
}

// proposeCapture proposes a capture. The ledger finds the payee, so the hold is read here only if a credit stream
// is backlogged and the capture may have to be turned away.
func (l *shardLeader) proposeCapture(operation *operation) {
	var hold ledger.Hold
	if slices.ContainsFunc(l.credits.sending, l.credits.isBacklogged) && l.findHold(operation, &hold) {
		l.setPayeeShards(operation, hold.GetPayees())
	}
	l.proposeFirstAttempt(operation)
}

// setCapturePayee records the payee of a confirmed capture, whose credit this region and a forwarding one wait for.
func (l *shardLeader) setCapturePayee(operation *operation, payeeID []byte, response *wire.Response) {
	payees := []*pb.Payee{{To: string(payeeID)}}
	l.setPayeeShards(operation, payees)
	if operation.caller.isRegion {
		response.Payment = &pb.Payment{Payees: payees}
	}
}
