// Package archiving moves a shard's old history to the archive. The leader decides when, a follower uploads, and every replica
// deletes its own copy.
package archiving

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// segmentsPerLocalHistory and maxSegmentSize determine the size of a segment.
	segmentsPerLocalHistory = 8
	maxSegmentSize          = 64 << 20
	// maxWaitingSegments bounds the replicated state during an outage of the store. The next segment grows instead.
	maxWaitingSegments = 256
)

// Planner proposes the commands of the archive during one term of a shard's leader.
type Planner struct {
	turn     Environment
	outbox   *outbox.Outbox
	ledger   *ledger.Ledger
	proposer *proposal.Proposer
	peers    *Peers

	// proposed includes the commands that are not applied yet.
	proposed history.ArchiveProgress
	// followerIndex selects the uploader from the shard's placement.
	followerIndex int
	requestTimer  timing.Timer
	// replyDeadline is when another follower is asked. A follower pauses after twice that silence.
	replyDeadline time.Duration
}

// NewPlanner returns the Planner of a leader that has applied all entries of earlier terms.
func NewPlanner(environment Environment, messages *outbox.Outbox, state *ledger.Ledger, proposer *proposal.Proposer, links *link.Table) *Planner {
	peers := &Peers{turn: environment, links: links}
	if environment.RegionCount > 1 {
		state.Index.SetPeerFinder(peers.FindPostings)
	}
	return &Planner{
		turn: environment, outbox: messages, ledger: state, proposer: proposer, proposed: state.History.GetArchiveProgress(),
		peers: peers,
	}
}

// ReceivePeerReply takes any reply of another region.
func (p *Planner) ReceivePeerReply(reply *wire.Reply) { p.peers.ReceiveReply(reply) }

// GetHorizon returns the horizon at which the next proposed command applies.
func (p *Planner) GetHorizon() int { return p.proposed.Horizon }

// Tick proposes what is due. replicatedOffset is the offset before which another region has all of this region's records.
func (p *Planner) Tick(replicatedOffset uint64) {
	if p.turn.ClusterVersion < version.V4 || p.ledger.History.GetArchive() == nil {
		return
	}
	if p.peers.Tick(); p.turn.Tuning.LocalHistory == 0 {
		return
	}
	localSize := p.turn.getLocalSize()
	segmentSize := min(localSize/segmentsPerLocalHistory+1, maxSegmentSize)
	applied, proposed := p.ledger.History.GetArchiveProgress(), &p.proposed
	// The first seal starts the subtotals and the retention of open holds.
	if proposed.SealedCount == applied.SealedCount && applied.SealedCount-applied.UploadedCount < maxWaitingSegments &&
		(applied.SealedCount == 0 || p.ledger.History.GetSizeAfter(applied.SealedCount) >= segmentSize) {
		open := p.proposer.OpenCommand()
		open.Entry, proposed.SealedCount = ledger.AppendSeal(open.Entry, proposed.SealedCount), proposed.SealedCount+1
	}
	if next := proposed.Horizon + 1; next <= applied.UploadedCount && p.ledger.History.GetSizeAfter(next)+segmentSize >= localSize &&
		p.ledger.History.GetOwnStreamEnd(next) <= replicatedOffset {
		open := p.proposer.OpenCommand()
		open.Entry, proposed.Horizon = ledger.AppendHorizon(open.Entry, next), next
	}
	if proposed.UploadedCount == applied.SealedCount {
		p.replyDeadline = p.turn.Now + timing.ReplyTimeout
	} else if p.requestTimer.TryFire(p.turn.Now, timing.LocalResendInterval) {
		p.requestUpload()
	}
}

func (p *Planner) requestUpload() {
	placement := p.turn.Placement[p.turn.Region][p.ledger.GetShard()]
	for p.turn.Now >= p.replyDeadline || placement[p.followerIndex%len(placement)] == p.turn.Node {
		p.followerIndex, p.replyDeadline = p.followerIndex+1, p.turn.Now+timing.ReplyTimeout
	}
	sendMessage(p.outbox, placement[p.followerIndex%len(placement)],
		&wire.SegmentUpload{Shard: uint32(p.ledger.GetShard()), Number: uint64(p.proposed.UploadedCount)})
}

// ReceiveReply takes a follower's reply, and proposes its upload once that is verified.
func (p *Planner) ReceiveReply(reply *wire.SegmentUpload) {
	if reply.Number != uint64(p.proposed.UploadedCount) {
		return
	}
	if p.replyDeadline = p.turn.Now + timing.ReplyTimeout; reply.Objects != nil {
		open := p.proposer.OpenCommand()
		open.Entry, p.requestTimer = ledger.AppendCatalog(open.Entry, reply.Objects), timing.Timer{}
		p.proposed.UploadedCount++
		p.turn.Counters["archive_segments_uploaded"]++
	}
}

func sendMessage(messages *outbox.Outbox, to config.NodeID, message *wire.SegmentUpload) {
	envelope := messages.GetEnvelope(to, false)
	envelope.SegmentUploads = append(envelope.SegmentUploads, message)
}
