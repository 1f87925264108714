package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/hub"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/replication"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/credit"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

// promptReportCount is the number of reports per cut at the full rate. Further ones slow down, because they would only
// add to the queue of a coordinator that is behind (journal/overload.md).
const promptReportCount = 4

// cutTracker is a shard's side of the cut protocol: it reports to the coordinator, proposes the coordinator's cuts,
// and holds the operations that wait for one.
type cutTracker struct {
	clock       *turn.Clock
	topology    *turn.Topology
	tuning      *turn.Tuning
	ledger      *ledger.Ledger
	proposer    *proposal.Proposer
	credits     *credit.Exchange
	replication *replication.Replicator
	children    childLister

	proposedNumber, appliedNumber uint64
	// isDirty means that the next report may differ from the last.
	isDirty bool
	// isReportAwaited means that a hub waits for the answer to the proposed cut.
	isReportAwaited bool
	// reportTime is 0 if the next report is due at once.
	reportTime time.Duration
	// dirtyReportCount is the number of reports sent for isDirty since the last cut was applied.
	dirtyReportCount int
	waiters          waitqueue.Queue[cutWaiter]
}

type cutWaiter struct {
	required cut.Vector
	number   uint64
	resume   func()
}

func (t *cutTracker) receiveCuts(cuts []*wire.Cut) {
	for _, encoded := range cuts {
		if encoded.Number == t.proposedNumber+1 {
			next, open, appendCut := cut.Decode(encoded), t.proposer.OpenCommand(), ledger.AppendSizedCut
			if t.topology.ClusterVersion < version.V6 {
				appendCut = ledger.AppendCut
			}
			regionCount := t.topology.RegionCount
			for regionCount > t.ledger.History.CountRegions() && next.Vector[regionCount-1] == 0 {
				regionCount-- // The layout may lack an added region.
			}
			open.Entry, t.proposedNumber = appendCut(open.Entry, &next, regionCount), next.Number
			t.proposePause(encoded)
			t.credits.ProposeTrims()
		}
	}
	// A batch without a new cut means that the coordinator lacks a report.
	if t.proposedNumber == t.appliedNumber {
		t.requestReport()
	}
}

// observeApplied reports whether the entry held a new cut.
func (t *cutTracker) observeApplied() bool {
	t.isDirty = true
	if t.ledger.History.GetCut().Number == t.appliedNumber {
		return false
	}
	t.appliedNumber, t.dirtyReportCount = t.ledger.History.GetCut().Number, 0
	if t.isReportAwaited {
		t.requestReport()
	}
	t.isReportAwaited = false
	t.waiters.Poll(t.clock.Now, t.tryResume)
	return true
}

// waitForCut calls resume once the applied cut covers required and has at least the given number.
func (t *cutTracker) waitForCut(operation *call.Operation, required cut.Vector, number uint64, resume func()) {
	if waiter := (cutWaiter{required, number, resume}); !t.tryResume(waiter) {
		t.waiters.AddItem(waiter, operation.Deadline)
	}
}

func (t *cutTracker) tryResume(waiter cutWaiter) bool {
	applied := t.ledger.History.GetCut()
	isCovered := applied.Number >= waiter.number && applied.Vector.Covers(&waiter.required)
	if isCovered {
		waiter.resume()
	}
	return isCovered
}

func (t *cutTracker) requestReport() { t.reportTime = 0 }

// isReportDue reports whether a report is due within lead.
func (t *cutTracker) isReportDue(lead time.Duration) bool {
	elapsed := t.clock.Now + lead - t.reportTime
	if t.reportTime == 0 || t.isDirty && elapsed >= t.tuning.CutInterval/3*time.Duration(max(1, 2+t.dirtyReportCount-promptReportCount)) {
		return true
	}
	// The coordinator pauses the region for a split only with a recent report of each shard, and then waits for its credits to drain.
	if t.topology.Cluster.ShardCount > t.topology.ShardCount &&
		(elapsed >= cut.ReportRepeatInterval || t.ledger.GetPendingSplit() != nil && elapsed >= t.tuning.CutInterval/3) {
		return true
	}
	// From cluster version 6, the coordinator asks for the reports that it lacks, once it knows that a posting waits for a cut.
	return elapsed >= max(cut.ReportRepeatInterval, t.tuning.CutInterval) &&
		(elapsed >= 2*timing.ReplyTimeout || t.topology.ClusterVersion < version.V6 || t.isAwaitingCut())
}

func (t *cutTracker) isAwaitingCut() bool {
	for origin := range t.topology.RegionCount {
		if t.ledger.History.GetLatest(origin) > t.ledger.History.GetCut().Vector[origin] {
			return true
		}
	}
	return t.waiters.CountItems() > 0 || t.replication.IsCatchingUp()
}

func (t *cutTracker) sendReport(getEnvelope hub.EnvelopeGetter) {
	if t.isDirty {
		t.dirtyReportCount++
	}
	t.isDirty, t.reportTime = false, t.clock.Now
	envelope := getEnvelope(t.topology.GetCoordinatorGroup())
	if envelope == nil {
		return
	}
	report := &wire.ShardReport{
		Shard: uint32(t.ledger.GetShard()), Closed: t.credits.GetClosedTimestamp(), Clock: t.ledger.GetClock(),
		AppliedCutNumber: t.ledger.History.GetCut().Number,
	}
	for origin := range t.topology.RegionCount {
		report.Latest = append(report.Latest, t.ledger.History.GetLatest(origin))
		report.SummaryTimestamps = append(report.SummaryTimestamps, t.ledger.History.GetSummaryTimestamp(origin))
		// Reports are a large part of what a saturated coordinator receives, and it does not use this region's own marker.
		if origin == t.topology.Region {
			report.Markers = append(report.Markers, new(wire.Cut))
		} else {
			report.Markers = append(report.Markers, t.ledger.History.GetMarker(origin).Encode(t.topology.RegionCount))
		}
		if limit := t.ledger.History.GetApplyLimit(origin, t.tuning.CutSize); limit > 0 {
			report.ApplyLimits = append(append(report.ApplyLimits, make([]uint64, origin-len(report.ApplyLimits))...), limit)
		}
	}
	t.replication.FillReport(report)
	report.SplitReadiness = t.getSplitReadiness()
	report.HasSeededHistory = t.topology.ReportsSeededHistory() && !t.ledger.History.LacksAnySeededHistory()
	envelope.ShardReports = append(envelope.ShardReports, report)
}
