package archiving

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// filterCopier copies the filter of another replica, if this one lacks a part of it and the store cannot supply that. Without a complete
// filter, a replica cannot lead.
type filterCopier struct {
	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger
	// ownSession is 0 until another replica asks for this one's filter.
	ownSession uint64

	// isNeeded means that a read of filter keys has failed or is slow.
	isNeeded bool
	// running is nil until a replica has answered. That is source, and is replaced unless it sends blocks until deadline.
	running      *storage.IndexCopy
	source       config.NodeID
	session      uint64
	deadline     time.Duration
	requestTimer timing.Timer
}

func (c *filterCopier) sendChunk(to config.NodeID, chunk *wire.FilterChunk) {
	envelope := c.outbox.GetEnvelope(to, true)
	envelope.SegmentUploads = append(envelope.SegmentUploads, &wire.SegmentUpload{Shard: uint32(c.ledger.GetShard()), FilterChunk: chunk})
}

func (c *filterCopier) cancelCopy() {
	c.ledger.Index.Filter.Index.CancelCopy()
	c.running = nil
}

func (c *filterCopier) handleTick() {
	if c.isNeeded = c.isNeeded && !c.ledger.Index.HasCompleteFilter(); !c.isNeeded {
		c.cancelCopy()
		return
	}
	if c.running != nil {
		c.continueCopy()
	} else if c.requestTimer.TryFire(c.turn.Now, timing.LocalResendInterval) {
		for _, node := range c.turn.Placement[c.turn.Region][c.ledger.GetShard()] {
			if node != c.turn.Node {
				c.sendChunk(node, new(wire.FilterChunk))
			}
		}
	}
}

func (c *filterCopier) continueCopy() {
	switch runID, block, isMissing := c.running.FindMissingBlock(); {
	case !isMissing:
		if c.deadline = c.turn.Now + timing.ReplyTimeout; c.ledger.Index.TryAdoptFilter(c.running) {
			c.running = nil
			c.turn.Counters["archive_filters_copied"]++
		}
	case c.turn.Now >= c.deadline:
		c.cancelCopy()
	case c.requestTimer.TryFire(c.turn.Now, timing.LocalResendInterval):
		c.sendChunk(c.source, &wire.FilterChunk{Session: c.session, RunId: runID, FirstBlock: block})
	}
}

func (c *filterCopier) receiveChunk(from config.NodeID, chunk *wire.FilterChunk) {
	switch {
	case !chunk.IsReply:
		c.serveChunk(from, chunk)
	case c.running == nil && c.isNeeded && len(chunk.Runs) > 0:
		started, err := c.ledger.Index.Filter.Index.StartCopy(chunk.Runs)
		if err != nil || started.GetCoveredLimit() < uint64(c.ledger.History.GetArchiveProgress().DeletedCount) {
			c.cancelCopy()
			return
		}
		c.running, c.source, c.session, c.deadline, c.requestTimer = started, from, chunk.Session, c.turn.Now+timing.ReplyTimeout, timing.Timer{}
	case c.running != nil && chunk.Session == c.session && c.running.AddBlocks(chunk.RunId, chunk.FirstBlock, slices.Clone(chunk.Blocks)):
		c.deadline, c.requestTimer = c.turn.Now+timing.ReplyTimeout, timing.Timer{}
	}
}

func (c *filterCopier) serveChunk(to config.NodeID, request *wire.FilterChunk) {
	if c.ownSession == 0 {
		c.ownSession = c.turn.Random.Uint64() | 1
	}
	filter, reply := c.ledger.Index.Filter.Index, &wire.FilterChunk{IsReply: true, Session: c.ownSession}
	if request.Session == c.ownSession {
		blocks, err := filter.ReadRunBlocks(request.RunId, request.FirstBlock)
		if c.turn.RecordFailure(err); err != nil {
			return
		}
		reply.RunId, reply.FirstBlock, reply.Blocks = request.RunId, request.FirstBlock, blocks
	}
	if len(reply.Blocks) == 0 {
		reply.Runs, _ = filter.Checkpoint()
	}
	c.sendChunk(to, reply)
}
