package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// idleReportInterval is how often a shard repeats an unchanged report.
const idleReportInterval = 150 * time.Millisecond

// promptReportCount is the number of reports per cut at the full rate. Further ones slow down, because they would only
// add to the queue of a coordinator that is behind (journal/overload.md).
const promptReportCount = 4

// cutTracker is a shard's side of the cut protocol: it reports to the coordinator, proposes the coordinator's cuts,
// and holds the operations that wait for one.
type cutTracker struct {
	*shardLeader
	proposedNumber, appliedNumber uint64
	// hasNews means that the next report may differ from the last.
	hasNews    bool
	reportTime time.Duration
	// newsCount is the number of reports with news since the last cut was applied.
	newsCount  int
	waiters    []cutWaiter
	expiryTime time.Duration
}

type cutWaiter struct {
	operation *operation
	required  cut.Vector
	number    uint64
	resume    func()
}

func newCutTracker(leader *shardLeader) cutTracker {
	applied := leader.ledger.GetCut().Number
	return cutTracker{shardLeader: leader, proposedNumber: applied, appliedNumber: applied, hasNews: true}
}

func (t *cutTracker) receiveCuts(cuts []*wire.Cut) {
	for _, encoded := range cuts {
		if encoded.Number == t.proposedNumber+1 {
			next, open := cut.Decode(encoded), t.proposer.getOpenProposal()
			open.entry, t.proposedNumber = ledger.AppendCut(open.entry, &next, t.host.regionCount), next.Number
			t.credits.proposeTrims()
		}
	}
}

// handleApplied reports whether the entry held a new cut.
func (t *cutTracker) handleApplied() bool {
	t.hasNews = true
	if t.ledger.GetCut().Number == t.appliedNumber {
		return false
	}
	t.appliedNumber, t.newsCount = t.ledger.GetCut().Number, 0
	t.pollWaiters()
	return true
}

// waitForCut calls resume once the applied cut covers required and has at least the given number.
func (t *cutTracker) waitForCut(operation *operation, required cut.Vector, number uint64, resume func()) {
	waiter := cutWaiter{operation, required, number, resume}
	if applied := t.ledger.GetCut(); applied.Number >= number && applied.Vector.Covers(&required) {
		resume()
	} else if !t.isExpired(operation) {
		t.waiters = append(t.waiters, waiter)
	}
}

func (t *cutTracker) pollWaiters() {
	waiters := t.waiters
	t.waiters = nil
	for _, waiter := range waiters {
		t.waitForCut(waiter.operation, waiter.required, waiter.number, waiter.resume)
	}
}

// handleTick drops expired waiters even while no cut arrives.
func (t *cutTracker) handleTick() {
	if t.host.now >= t.expiryTime {
		t.expiryTime = t.host.now + time.Second
		t.pollWaiters()
	}
}

func (t *cutTracker) flush() {
	if elapsed := t.host.now - t.reportTime; elapsed >= max(idleReportInterval, t.host.Tuning.CutInterval) ||
		(t.hasNews && elapsed >= t.host.Tuning.CutInterval/3*time.Duration(max(1, 2+t.newsCount-promptReportCount))) {
		if t.hasNews {
			t.newsCount++
		}
		t.sendReport()
	}
}

func (t *cutTracker) sendReport() {
	t.hasNews, t.reportTime = false, t.host.now
	envelope := t.host.getLeaderEnvelope(t.host.getCoordinatorGroup())
	if envelope == nil {
		return
	}
	report := &wire.ShardReport{
		Shard: uint32(t.shard), Closed: t.credits.getClosedTimestamp(), Clock: t.ledger.GetClock(),
		AppliedCutNumber: t.ledger.GetCut().Number,
	}
	for origin := range t.host.regionCount {
		report.Latest = append(report.Latest, t.ledger.GetLatest(origin))
		report.SummaryTimestamps = append(report.SummaryTimestamps, t.ledger.GetSummaryTimestamp(origin))
		report.Markers = append(report.Markers, t.ledger.GetMarker(origin).Encode(t.host.regionCount))
	}
	t.replication.fillReport(report)
	envelope.ShardReports = append(envelope.ShardReports, report)
}
