package raftgroup

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// All counts are in periods of Options.SpeedPeriod. journal/leader-choice.md has the reasons for the values.
const (
	// A replica's cost is the median of windowPeriodCount periods. A leader may move if latePeriodCount of them were late.
	windowPeriodCount, latePeriodCount = 5, 4
	// A period is busy if applying entries took at least minApplyShare of it, and late if minLateShare of its commits were too.
	minApplyShare, minLateShare = 0.01, 0.03
	// minCostRatio is the least ratio of a leader's cost to its successor's. On equal machines it is up to 1.3.
	minCostRatio = 1.5
	// A replica's backoff doubles if it moves again within backoffResetPeriodCount of the end of the last one.
	minBackoffPeriodCount, maxBackoffPeriodCount, backoffResetPeriodCount = 20, 640, 120
	// A replica that has moved declines the handback until idlePeriodCount consecutive periods were not busy.
	idlePeriodCount = 30
	// reportPeriodCount is how long a follower's report is valid.
	reportPeriodCount = 3
)

// speedTracker decides whether a leader should move to a faster replica.
//
// A leader has more work than a follower, so their loads and latencies cannot be compared. But all replicas apply the same
// entries, so their time per byte can. An entry is too short to show the time in which a node waits for its CPU, but the node's ticks
// wait too. So a replica's cost is its time per byte, multiplied by the factor by which that wait lengthens the tick interval. The
// delay by the node's own turns is excluded, since a leader's are longer. Followers report their cost. A difference alone causes no
// move: the leader must also be busy, and its commits late.
type speedTracker struct {
	period      time.Duration
	periodStart time.Duration
	current     speedSample
	// window holds the last complete periods, the oldest first.
	window [windowPeriodCount]speedSample
	// cost is in nanoseconds per KiB. It is 0 unless most periods of window had entries.
	cost      uint32
	idleCount int
	reports   []followerReport
	// isReportDue means that the next message to the leader carries a report.
	isReportDue bool
	isWarmingUp bool

	declinesHandback    bool
	backoff, backoffEnd time.Duration
}

type speedSample struct {
	tickWait, applyTime                          time.Duration
	tickCount, byteCount, commitCount, lateCount int
}

// getCost returns nanoseconds per KiB. byteCount must not be 0.
func (s speedSample) getCost() float64 {
	tickFactor := 1 + float64(s.tickWait)/float64(time.Duration(s.tickCount)*timing.TickInterval)
	return tickFactor * float64(s.applyTime) * 1024 / float64(s.byteCount)
}

type followerReport struct {
	node             config.NodeID
	cost             uint32
	declinesHandback bool
	isWarmingUp      bool
	expiryTime       time.Duration
}

func (s *speedTracker) observeApply(byteCount int, duration time.Duration) {
	s.current.byteCount += byteCount
	s.current.applyTime += duration
}

func (s *speedTracker) observeCommit(isLate bool) {
	if s.current.commitCount++; isLate {
		s.current.lateCount++
	}
}

// discardCommits makes the leader wait for latePeriodCount more late periods.
func (s *speedTracker) discardCommits() {
	s.current.commitCount, s.current.lateCount = 0, 0
	for index := range s.window {
		s.window[index].commitCount, s.window[index].lateCount = 0, 0
	}
}

func (s *speedTracker) isBusy(sample speedSample) bool {
	return float64(sample.applyTime) >= minApplyShare*float64(s.period)
}

// observeTick ends the current period if it is over.
func (s *speedTracker) observeTick(now time.Duration) {
	s.current.tickCount++
	if s.period == 0 || now-s.periodStart < s.period {
		return
	}
	if s.idleCount++; s.isBusy(s.current) {
		s.idleCount = 0
	}
	s.declinesHandback = s.declinesHandback && s.idleCount < idlePeriodCount
	copy(s.window[:], s.window[1:])
	s.window[windowPeriodCount-1], s.current, s.periodStart, s.isReportDue = s.current, speedSample{}, now, true

	costs := make([]float64, 0, windowPeriodCount)
	for _, sample := range s.window {
		if sample.byteCount > 0 {
			costs = append(costs, sample.getCost())
		}
	}
	if s.cost = 0; len(costs) >= latePeriodCount {
		slices.Sort(costs)
		s.cost = uint32(min(costs[len(costs)/2], 1<<31))
	}
}

// takeReport returns the report for the leader, or nil if none is due.
func (s *speedTracker) takeReport() *wire.SpeedReport {
	if !s.isReportDue {
		return nil
	}
	s.isReportDue = false
	return &wire.SpeedReport{ApplyCost: s.cost, DeclinesHandback: s.declinesHandback, IsWarmingUp: s.isWarmingUp}
}

func (s *speedTracker) receiveReport(from config.NodeID, report *wire.SpeedReport, now time.Duration) {
	s.reports = slices.DeleteFunc(s.reports, func(old followerReport) bool { return old.node == from || now >= old.expiryTime })
	// The lifetime of a declined handback does not shrink with the period.
	lifetime := max(reportPeriodCount*s.period, preferredLeaderDelay)
	s.reports = append(s.reports, followerReport{from, report.ApplyCost, report.DeclinesHandback, report.IsWarmingUp, now + lifetime})
}

// getReport returns the zero value for a node without a valid report, such as one of an earlier release.
func (s *speedTracker) getReport(node config.NodeID, now time.Duration) followerReport {
	for _, report := range s.reports {
		if report.node == node && now < report.expiryTime {
			return report
		}
	}
	return followerReport{}
}

// chooseSuccessor returns the report of the fastest of candidates, and whether the leader should move there now.
func (s *speedTracker) chooseSuccessor(candidates []config.NodeID, now time.Duration) (best followerReport, shouldMove bool) {
	lateCount := 0
	for _, sample := range s.window {
		if s.isBusy(sample) && sample.lateCount > 0 && float64(sample.lateCount) >= minLateShare*float64(sample.commitCount) {
			lateCount++
		}
	}
	for _, node := range candidates {
		if report := s.getReport(node, now); report.cost > 0 && (best.cost == 0 || report.cost < best.cost) {
			best = report
		}
	}
	return best, lateCount >= latePeriodCount && now >= s.backoffEnd && best.cost > 0 && float64(s.cost) >= minCostRatio*float64(best.cost)
}

// recordMove starts the backoff. It only has an effect if leadership returns, which means that the move did not help.
func (s *speedTracker) recordMove(now time.Duration) {
	if now-s.backoffEnd > backoffResetPeriodCount*s.period {
		s.backoff = 0
	}
	s.backoff = min(max(2*s.backoff, minBackoffPeriodCount*s.period), maxBackoffPeriodCount*s.period)
	s.backoffEnd, s.declinesHandback = now+s.backoff, true
}

// ObserveApply takes the time that the state machine needed for an entry of byteCount, without the work that only a leader does.
func (g *Group) ObserveApply(byteCount int, duration time.Duration) {
	g.speed.observeApply(byteCount, duration)
}

// ObserveTickWait takes the time for which a due tick waited for the CPU.
func (g *Group) ObserveTickWait(wait time.Duration) { g.speed.current.tickWait += wait }

// ObserveCommit is called by a leader for each entry. isLate means that its commands waited too long for it.
func (g *Group) ObserveCommit(isLate bool) {
	if g.speed.observeCommit(isLate); isLate {
		g.Node.IncrementCounter("late_commits")
	}
}

// moveToFasterReplica hands over if this leader is slow. No node then leads more groups than this one did.
func (g *Group) moveToFasterReplica(successors []config.NodeID) {
	ledCount := g.Node.CountLedGroups(g.Self)
	candidates := slices.DeleteFunc(successors, func(node config.NodeID) bool { return g.Node.CountLedGroups(node) >= ledCount })
	if best, shouldMove := g.speed.chooseSuccessor(candidates, g.now); shouldMove {
		g.speed.recordMove(g.now)
		g.Logger.Info("handing over leadership to a faster replica",
			"cost", g.speed.cost, "successor_cost", best.cost, "backoff", g.speed.backoff.String())
		g.Node.IncrementCounter("speed_handovers")
		g.startHandover(best.node)
	}
}

// isHandbackDeclined reports whether the preferred leader is too slow to lead, and the leaders are balanced without it. It is
// too slow if it has moved away for speed, or if under load its cost exceeds this leader's.
func (g *Group) isHandbackDeclined() bool {
	preferred := g.Placement[0]
	report := g.speed.getReport(preferred, g.now)
	isSlower := g.speed.idleCount == 0 && g.speed.cost > 0 && report.cost > g.speed.cost
	return (report.declinesHandback || isSlower) && g.Node.CountLedGroups(g.Self) <= g.Node.CountLedGroups(preferred)+1
}
