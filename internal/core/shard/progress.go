package shard

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/query"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

// progressTracker withholds the confirmation of a freeze, unfreeze or closure until every reachable region has applied it, and lists those
// that have.
type progressTracker struct {
	clock    *turn.Clock
	topology *turn.Topology
	ledger   *ledger.Ledger
	links    *link.Table
	reply    call.ReplyFunc
	waiters  waitqueue.Queue[progressWaiter]
}

type progressWaiter struct {
	operation *call.Operation
	response  *wire.Response
	posting   ledger.PostingID
}

// withholdReply takes over response if it confirms such a write to a client and lists no regions yet.
func (t *progressTracker) withholdReply(operation *call.Operation, response *wire.Response) bool {
	if !operation.ListsRegions() || response.Code != wire.Code_OK || response.Reason != pb.Reason_none || response.Regions != nil || operation.Caller.IsRegion {
		return false
	}
	key, _ := t.ledger.Accounts.FindAccount([]byte(operation.Account))
	waiter := progressWaiter{operation, response, ledger.PostingID{Account: key, Origin: int(response.Origin), Timestamp: response.Timestamp}}
	t.waiters.AddItem(waiter, min(t.clock.Now+link.UnreachableTimeout, operation.Deadline-replyMargin))
	return true
}

func (t *progressTracker) handleTick() {
	t.waiters.Poll(t.clock.Now, func(waiter progressWaiter) bool {
		for region := range t.topology.RegionCount {
			if t.links.IsMember(region) && !t.ledger.IsAppliedIn(region, waiter.posting) &&
				(region == t.topology.Region || t.links.GetState(region) != link.Unreachable) {
				return false
			}
		}
		t.sendReply(waiter)
		return true
	})
}

func (t *progressTracker) sendReply(waiter progressWaiter) {
	waiter.response.Regions, waiter.operation.CrossRegion = query.DescribeProgress(t.topology, t.ledger, waiter.posting), t.links.HasOtherMembers()
	t.reply(waiter.operation, waiter.response)
}
