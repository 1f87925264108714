// Package archiving moves a shard's old history to the archive. The leader decides when, a follower uploads, and every replica
// deletes its own copy.
package archiving

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/storage/archive"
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
	// PostponesSeal is set for a few seconds of a catch-up, whose net changes would otherwise fill a segment and start its upload.
	PostponesSeal bool

	turn     Environment
	outbox   *outbox.Outbox
	ledger   *ledger.Ledger
	proposer *proposal.Proposer
	peers    *Peers

	// proposed includes the commands that are not applied yet.
	proposed history.ArchiveProgress
	// followerIndex selects the uploader from the shard's placement. isUploaderFixed keeps it for the current segment, and hasUploaderFailed for the term.
	followerIndex                      int
	isUploaderFixed, hasUploaderFailed bool
	requestTimer                       timing.Timer
	// replyDeadline is when another follower is asked. A follower pauses after twice that silence.
	replyDeadline time.Duration
	// uploads has each follower's last upload of the next segment. One enters the catalog once another node has read it.
	uploads []reportedUpload
	// reportTime is when the first of uploads was reported.
	reportTime     time.Duration
	hasPeerLookups bool
}

type reportedUpload struct {
	uploader config.NodeID
	objects  *wire.SegmentObjects
	// check is the leader's own.
	check *archive.Check
}

// NewPlanner returns the Planner of a leader that has applied all entries of earlier terms.
func NewPlanner(environment Environment, messages *outbox.Outbox, state *ledger.Ledger, proposer *proposal.Proposer, links *link.Table) *Planner {
	p := &Planner{
		turn: environment, outbox: messages, ledger: state, proposer: proposer, proposed: state.History.GetArchiveProgress(),
		peers: &Peers{turn: environment, links: links},
	}
	p.enablePeerLookups()
	return p
}

// enablePeerLookups takes effect once the cluster has a second region, which may be added during the term.
func (p *Planner) enablePeerLookups() {
	if !p.hasPeerLookups && len(p.turn.OtherMembers) > 0 {
		p.hasPeerLookups = true
		p.ledger.Index.SetPeerFinder(p.peers.FindPostings)
	}
}

// ReceivePeerReply takes any reply of another region.
func (p *Planner) ReceivePeerReply(reply *wire.Reply) { p.peers.ReceiveReply(reply) }

// GetHorizon returns the horizon at which the next proposed command applies.
func (p *Planner) GetHorizon() int { return p.proposed.Horizon }

// Tick proposes what is due. replicatedOffset is the offset before which another region has all of this region's records.
func (p *Planner) Tick(replicatedOffset uint64) {
	if p.enablePeerLookups(); p.ledger.History.GetArchive() == nil {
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
		(applied.SealedCount == 0 || !p.PostponesSeal && p.ledger.History.GetSizeAfter(applied.SealedCount) >= segmentSize) {
		open := p.proposer.OpenCommand()
		open.Entry, proposed.SealedCount = ledger.AppendSeal(open.Entry, proposed.SealedCount), proposed.SealedCount+1
	}
	if next := proposed.Horizon + 1; next <= applied.UploadedCount && p.ledger.History.GetSizeAfter(next)+segmentSize >= localSize &&
		p.ledger.History.GetOwnStreamEnd(next) <= replicatedOffset {
		open := p.proposer.OpenCommand()
		open.Entry, proposed.Horizon = ledger.AppendHorizon(open.Entry, next), next
	}
	if p.continueChecks(); proposed.UploadedCount == applied.SealedCount {
		p.replyDeadline = p.turn.Now + timing.ReplyTimeout
	} else if p.requestTimer.TryFire(p.turn.Now, timing.LocalResendInterval) {
		p.requestUpload()
		p.requestChecks()
	}
}

func (p *Planner) requestUpload() {
	placement := p.turn.Placement[p.turn.Region][p.ledger.GetShard()]
	if !p.isUploaderFixed && !p.hasUploaderFailed {
		p.followerIndex = selectUploader(placement, p.turn.Leaders[:p.turn.ShardCount], p.turn.Node, p.ledger.GetShard())
		p.isUploaderFixed, p.replyDeadline = true, p.turn.Now+timing.ReplyTimeout
	}
	for p.turn.Now >= p.replyDeadline || placement[p.followerIndex%len(placement)] == p.turn.Node {
		p.followerIndex, p.replyDeadline, p.hasUploaderFailed = p.followerIndex+1, p.turn.Now+timing.ReplyTimeout, true
	}
	sendMessage(p.outbox, placement[p.followerIndex%len(placement)],
		&wire.SegmentUpload{Shard: uint32(p.ledger.GetShard()), Number: uint64(p.proposed.UploadedCount)})
}

func (p *Planner) continueChecks() {
	for _, upload := range p.uploads {
		if upload.check.Tick(p.turn.Now); upload.check.IsComplete() {
			p.proposeCatalog(upload.objects)
			return
		}
		if upload.check.Err == nil {
			p.replyDeadline = p.turn.Now + timing.ReplyTimeout
		} else if archive.IsDamage(upload.check.Err) && p.turn.Now >= p.reportTime+timing.AlarmDelay {
			p.turn.RaiseAlarm("no node finds another's uploads in the archive's store, so history stays on the disk")
		}
	}
}

// requestChecks asks the followers too, since the store may be unusable on the leader alone.
func (p *Planner) requestChecks() {
	for _, upload := range p.uploads {
		for _, node := range p.turn.Placement[p.turn.Region][p.ledger.GetShard()] {
			if node != p.turn.Node && node != upload.uploader {
				sendMessage(p.outbox, node, &wire.SegmentUpload{Shard: uint32(p.ledger.GetShard()), Number: upload.objects.Number, Checked: upload.objects})
			}
		}
	}
}

// ReceiveReply takes a follower's reply. The leader asks the next follower if no other node finds the upload of this one.
func (p *Planner) ReceiveReply(from config.NodeID, reply *wire.SegmentUpload) {
	switch {
	case reply.Number != uint64(p.proposed.UploadedCount):
	case reply.Checked != nil:
		if slices.ContainsFunc(p.uploads, func(upload reportedUpload) bool {
			return upload.objects.UploadId == reply.Checked.UploadId && upload.uploader != from
		}) {
			p.proposeCatalog(reply.Checked)
		}
	case reply.Objects == nil:
		p.replyDeadline = p.turn.Now + timing.ReplyTimeout
	case !slices.ContainsFunc(p.uploads, func(upload reportedUpload) bool { return upload.objects.UploadId == reply.Objects.UploadId }):
		p.startCheck(from, reply.Objects)
	}
}

func (p *Planner) startCheck(uploader config.NodeID, objects *wire.SegmentObjects) {
	segment, isNext := p.ledger.History.DescribeUpload(objects)
	if !isNext || p.ledger.History.GetArchive() == nil {
		return
	}
	if len(p.uploads) == 0 {
		p.reportTime = p.turn.Now
	}
	p.uploads = append(slices.DeleteFunc(p.uploads, func(upload reportedUpload) bool { return upload.uploader == uploader }),
		reportedUpload{uploader, objects, archive.StartCheck(p.ledger.History.GetArchive().GetStore(), nil, segment)})
	p.replyDeadline = p.turn.Now + timing.ReplyTimeout
	p.requestChecks()
}

func (p *Planner) proposeCatalog(objects *wire.SegmentObjects) {
	objects.HasCompleteFilter = p.turn.ClusterVersion >= version.V6
	open := p.proposer.OpenCommand()
	open.Entry, p.requestTimer, p.uploads = ledger.AppendCatalog(open.Entry, objects), timing.Timer{}, nil
	p.replyDeadline, p.isUploaderFixed = p.turn.Now+timing.ReplyTimeout, false
	p.proposed.UploadedCount++
	p.turn.Counters["archive_segments_uploaded"]++
}

func sendMessage(messages *outbox.Outbox, to config.NodeID, message *wire.SegmentUpload) {
	envelope := messages.GetEnvelope(to, false)
	envelope.SegmentUploads = append(envelope.SegmentUploads, message)
}
