package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

// coverageTracker answers which regions cover a posting of this shard: they have applied a cut that includes it, and store its record.
// Every status to a peer has the shard's coverage of that peer. While queries wait, the peers send one after each cut that raises it.
type coverageTracker struct {
	turn    *turn.Context
	ledger  *ledger.Ledger
	links   *link.Table
	reply   call.ReplyFunc
	queries waitqueue.Queue[*call.Operation]
	// known is current while queries wait.
	known knownCoverage
	// By peer, the last status had sentCuts as its coverage's cut, and awaitingMask as AwaitsCoverage.
	sentCuts     cut.Vector
	awaitingMask uint32
	// regionHasSeededHistory is set once the coordinator of an added region has sent that.
	regionHasSeededHistory bool
}

// knownCoverage has, by peer, its coverage of this region, and this region's coverage of it.
type knownCoverage struct {
	remote, local [config.MaxRegions]history.Coverage
}

func newCoverageTracker(context *turn.Context, state *ledger.Ledger, links *link.Table, reply call.ReplyFunc) *coverageTracker {
	t := &coverageTracker{turn: context, ledger: state, links: links, reply: reply}
	t.queries.OnExpiry = func(operation *call.Operation) {
		reply(operation, &wire.Response{ReplicatedRegionMask: t.findRegions(operation.Terms.CoverageQuery)})
	}
	return t
}

func (t *coverageTracker) serveQuery(operation *call.Operation) {
	query := operation.Terms.GetCoverageQuery()
	if query == nil || int(query.Origin) >= t.turn.RegionCount {
		t.reply.SendFailure(operation, wire.Code_INVALID, "coverage_query is {%v}, expected an origin below %d", query, t.turn.RegionCount)
		return
	}
	if t.updateCoverage(); t.tryAnswer(operation) {
		return
	}
	t.queries.AddItem(operation, t.turn.Now+time.Duration(query.WaitMs)*time.Millisecond)
	for peer := range t.turn.RegionCount {
		if !link.HasRegion(t.awaitingMask, peer) {
			t.links.RequestStatus(peer)
		}
	}
}

// ObserveRegionSeededHistory is called when every shard of this added region is known to have the history before its seed.
func (l *Leader) ObserveRegionSeededHistory() { l.coverage.regionHasSeededHistory = true }

// getLocalCoverage returns none while any shard of this region may lack history from before its seed, since that may have funded a posting here.
func (t *coverageTracker) getLocalCoverage(origin int) history.Coverage {
	if t.turn.ReportsSeededHistory() && !t.regionHasSeededHistory {
		return history.Coverage{}
	}
	return t.ledger.History.GetCoverage(origin)
}

// findRegions returns the mask of the regions that are known to cover the posting. For another region's, only this one is.
func (t *coverageTracker) findRegions(query *wire.CoverageQuery) (mask uint32) {
	for peer := range t.turn.RegionCount {
		switch origin := int(query.Origin); {
		case origin == t.turn.Region && t.known.remote[peer].HasPosting(query.Timestamp):
			mask |= 1 << peer
		case origin == peer && t.known.local[peer].HasPosting(query.Timestamp):
			mask |= 1 << t.turn.Region
		}
	}
	return mask &^ (1 << query.Origin)
}

func (t *coverageTracker) tryAnswer(operation *call.Operation) bool {
	query := operation.Terms.CoverageQuery
	mask := t.findRegions(query)
	if mask&query.CandidateMask == 0 {
		return false
	}
	t.reply(operation, &wire.Response{ReplicatedRegionMask: mask})
	return true
}

// updateCoverage polls the queries if the coverage has changed, which it does not in a partition.
func (t *coverageTracker) updateCoverage() {
	hasChanged := false
	for peer := range t.turn.RegionCount {
		if peer == t.turn.Region || !t.links.IsMember(peer) {
			continue
		}
		received, local := t.links.GetStatus(peer).GetCoverage(), t.getLocalCoverage(peer)
		remote := history.Coverage{Cut: received.GetCut(), MissingAfter: received.GetMissingAfter(), MissingUntil: received.GetMissingUntil()}
		hasChanged = hasChanged || remote != t.known.remote[peer] || local != t.known.local[peer]
		t.known.remote[peer], t.known.local[peer] = remote, local
	}
	if hasChanged {
		t.queries.Poll(t.turn.Now, t.tryAnswer)
	}
}

func (t *coverageTracker) flush() {
	if t.queries.CountItems() > 0 {
		t.updateCoverage()
		t.queries.ExpireItems(t.turn.Now)
	}
}

// reportToAwaitingPeers is called after each cut and each status.
func (t *coverageTracker) reportToAwaitingPeers() {
	for peer := range t.turn.RegionCount {
		if t.links.GetStatus(peer).GetAwaitsCoverage() && t.ledger.History.GetCut().Vector[peer] > t.sentCuts[peer] {
			t.links.RequestStatus(peer)
		}
	}
}

func (t *coverageTracker) fillStatus(peer int, status *wire.LinkStatus) {
	coverage := t.getLocalCoverage(peer)
	t.sentCuts[peer], t.awaitingMask = coverage.Cut, t.awaitingMask&^(1<<peer)
	if t.turn.ClusterVersion < version.V6 {
		return
	}
	status.Coverage = &wire.Coverage{Cut: coverage.Cut, MissingAfter: coverage.MissingAfter, MissingUntil: coverage.MissingUntil}
	if status.AwaitsCoverage = t.queries.CountItems() > 0; status.AwaitsCoverage {
		t.awaitingMask |= 1 << peer
	}
}
