package archiving

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// uploadChecker tells the leader which uploads of other followers this node finds in its store.
type uploadChecker struct {
	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger
	checks []*requestedCheck
}

type requestedCheck struct {
	leader   config.NodeID
	objects  *wire.SegmentObjects
	deadline time.Duration
	check    *archive.Check
}

func (c *uploadChecker) receiveRequest(leader config.NodeID, objects *wire.SegmentObjects) {
	segment, isNext := c.ledger.History.DescribeUpload(objects)
	if !isNext || c.ledger.History.GetArchive() == nil {
		return
	}
	index := slices.IndexFunc(c.checks, func(requested *requestedCheck) bool { return requested.objects.UploadId == objects.UploadId })
	if index < 0 {
		index = len(c.checks)
		c.checks = append(c.checks, &requestedCheck{objects: objects, check: archive.StartCheck(c.ledger.History.GetArchive().GetStore(), nil, segment)})
	}
	c.checks[index].leader, c.checks[index].deadline = leader, c.turn.Now+timing.ReplyTimeout
}

func (c *uploadChecker) handleTick() {
	c.checks = slices.DeleteFunc(c.checks, func(requested *requestedCheck) bool {
		if requested.check.Tick(c.turn.Now); !requested.check.IsComplete() {
			return c.turn.Now >= requested.deadline
		}
		sendMessage(c.outbox, requested.leader,
			&wire.SegmentUpload{Shard: uint32(c.ledger.GetShard()), Number: requested.objects.Number, IsReply: true, Checked: requested.objects})
		return true
	})
}
