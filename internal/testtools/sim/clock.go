package sim

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxTimeError is the promised limit on a date that is ahead and on an early expiry. It also bounds the lag of the
	// dates of a region with right clocks, once its processes have had an agreed time.
	maxTimeError = time.Second
	// restartServiceTime lets a region that restarts in a partition take payments before the heal.
	restartServiceTime = 3 * time.Second
	// noAgreedTimeText is part of the retryable error for a hold that is overdue by its region's clock.
	noAgreedTimeText = "the regions agree on no time"
)

func (i *injector) stepClocks(nodes []*node) {
	offset := drawLogUniform(i.s.random, 10*time.Millisecond, 1000*time.Hour) * drawElement[time.Duration](i.s.random, -1, 1)
	for _, target := range nodes {
		i.s.logger.Info("clock step", "node", target.name, "offset", offset)
		i.s.clockMonitor.steppedNodes = append(i.s.clockMonitor.steppedNodes, target)
		if target.clockOffset += offset; i.s.random.drawChance(0.7) {
			i.undoAfter(i.drawDuration(), func() { target.clockOffset -= offset })
		}
	}
}

// isolateWithWrongClocks cuts a region off and steps its clocks. Once per run, minutes may pass first, so that no
// earlier message counts, and the region may be down during those.
func (i *injector) isolateWithWrongClocks() {
	s, home, duration := i.s, i.drawRegion(), 2*i.drawDuration()
	if !i.hadClockSuspension && s.random.drawChance(0.5) {
		i.hadClockSuspension = true
		i.suspendCluster()
		if s.random.drawChance(0.5) {
			for _, target := range home.nodes {
				target.cutPower()
				target.startProcess()
			}
			duration, i.loadEnd = duration+restartServiceTime, max(i.loadEnd, s.now+restartServiceTime)
		}
	}
	for _, peer := range s.regions {
		if peer != home {
			i.raiseCounts(s.listLinksBetween(home, peer), duration, getBlockedCount)
		}
	}
	// A wrong majority ends the checks of checkTimes, so only every second seed may reach one here.
	wrongRegions := s.listWrongRegions()
	keepsRightMajority := slices.Contains(wrongRegions, home) || len(wrongRegions) < len(s.regions)/2
	if s.random.drawChance(0.75) && (keepsRightMajority || s.options.Seed%2 == 0) {
		i.stepClocks(home.nodes)
	}
}

// clockMonitor checks the dates and expiries in the feeds against the true time, while fewer than a majority of the
// regions have had a wrong clock.
type clockMonitor struct {
	steppedNodes []*node
	writes       map[string]timedWrite
	// repairTime is 0, or when repairClocks last made a majority of the clocks right.
	repairTime time.Duration
}

type timedWrite struct {
	sentAt, timeout time.Duration
	// processes lists the servers of the write's region if each had learned the agreed time.
	processes []*process
	// extensionIDs lists the adjustments of a hold that have a timeout. date is set in each once a feed has listed it.
	extensionIDs []string
	date         time.Time
	// deadline is the hold_deadline of the answer, or 0.
	deadline time.Duration
}

// getEarliestDeadline returns the earliest true time at which hold may expire. A feed may list an adjustment after the expiry.
func (m *clockMonitor) getEarliestDeadline(hold timedWrite) time.Duration {
	last, unlisted := hold, time.Duration(math.MaxInt64)
	for _, id := range hold.extensionIDs {
		if extension := m.writes[id]; extension.date.IsZero() {
			unlisted = min(unlisted, extension.sentAt+extension.timeout)
		} else if extension.date.After(last.date) {
			last = extension
		}
	}
	return min(unlisted, last.sentAt+last.timeout)
}

// forgetListedExtensions precedes a restore, which may lose an adjustment that a feed has listed.
func (m *clockMonitor) forgetListedExtensions() {
	for id, write := range m.writes {
		write.date = time.Time{}
		m.writes[id] = write
	}
}

func (m *clockMonitor) countSteppedServers(home *region) int {
	return countClockVoters(home, func(target *node) bool { return slices.Contains(m.steppedNodes, target) })
}

// countClockVoters counts the nodes of home, except witnesses, that satisfy predicate.
func countClockVoters(home *region, predicate func(*node) bool) (count int) {
	for _, target := range home.nodes {
		settings := target.s.cluster.GetNode(target.id)
		if predicate(target) && (settings == nil || !settings.Witness && !settings.Gateway) {
			count++
		}
	}
	return count
}

// listWrongRegions returns the regions in which more than one server has had a wrong clock.
func (s *simulation) listWrongRegions() []*region {
	return slices.DeleteFunc(slices.Clone(s.regions), func(home *region) bool { return s.clockMonitor.countSteppedServers(home) <= 1 })
}

// hasRightClockMajority reports whether a majority of the regions now have at most one server with a wrong clock.
func (s *simulation) hasRightClockMajority() bool {
	rightRegions := slices.DeleteFunc(s.listMemberRegions(), func(region int) bool {
		return countClockVoters(s.regions[region], func(target *node) bool { return target.clockOffset != 0 }) > 1
	})
	return len(rightRegions) > len(s.listMemberRegions())/2
}

// resolveOverdueHold takes every response after the load. Clock steps outlast the heal, and without a majority of right clocks, a capture or
// adjustment of a hold that is overdue by its region's clock cannot be decided. It fails the run if the hold is not overdue. Otherwise the client
// voids the hold, which decides that write, so all other promises are verified while the clocks stay wrong.
func (s *simulation) resolveOverdueHold(response *wire.Response) {
	if s.client.isLoading || !strings.Contains(response.GetMessage(), noAgreedTimeText) || s.hasRightClockMajority() {
		return
	}
	holdID := strings.Split(response.GetMessage(), `"`)[1]
	owner, hold := s.getOwner(holdID), s.clockMonitor.writes[holdID]
	if len(hold.extensionIDs) == 0 && hold.deadline > 0 {
		s.checkOverdue(hold.deadline, s.getMaxClockOffset(owner), response.GetMessage())
	}
	index := slices.IndexFunc(s.client.payments, func(sent *payment) bool { return sent.ID == holdID })
	if index < 0 {
		s.repairClocks(owner)
		return
	}
	s.counters["sim_overdue_holds_voided"]++
	recorded := s.client.payments[index]
	void := s.client.recordPayment(recorded.NewFollowUp(recorded.index, pb.PaymentKind_hold_void, s.mintOrderedID(s.getPrefixRegion(holdID)), 0))
	s.client.sendPayment(void, owner, server.DefaultTimeout, func(checker.Outcome) {})
}

func (s *simulation) getMaxClockOffset(region int) time.Duration {
	return slices.MaxFunc(s.regions[region].nodes, func(a, b *node) int { return cmp.Compare(a.clockOffset, b.clockOffset) }).clockOffset
}

// checkOverdue fails the run with message unless a clock with clockOffset has reached deadline.
func (s *simulation) checkOverdue(deadline, clockOffset time.Duration, message string) {
	if remaining := deadline - s.now - clockOffset; remaining > maxTimeError {
		failRun("%s, although no clock of its region is within %v of its deadline", message, remaining)
	}
}

// repairClocks acts as the operator of a restore, which follows the verification, and whose workload needs the outcome of each capture. It leaves
// as many regions wrong as the promise allows, owner first.
func (s *simulation) repairClocks(owner int) {
	s.counters["sim_clock_repairs"]++
	s.clockMonitor.repairTime = s.now
	for distance := 1; !s.hasRightClockMajority(); distance++ {
		for _, target := range s.regions[(owner+distance)%len(s.regions)].nodes {
			target.clockOffset = 0
		}
	}
}

// listInformedProcesses returns the processes of the servers of home, or nil if one has never had an agreed time.
func listInformedProcesses(home *region) (processes []*process) {
	for _, target := range home.servers {
		if target.process == nil || target.process.host.GetCounters()["clock_agreements"] == 0 {
			return nil
		}
		processes = append(processes, target.process)
	}
	return processes
}

// recordTimedWrite takes a write with a unique ID that is being sent.
func (s *simulation) recordTimedWrite(write checker.Write) {
	timed := timedWrite{sentAt: s.now, processes: listInformedProcesses(s.regions[s.getOwner(write.ID)])}
	if write.Kind == pb.PaymentKind_hold {
		timed.timeout = write.Terms.Timeout
	} else if write.Kind == pb.PaymentKind_hold_adjustment && write.Terms.Timeout > 0 {
		hold := s.clockMonitor.writes[write.Terms.RelatedID]
		timed.timeout, hold.extensionIDs = write.Terms.Timeout, append(hold.extensionIDs, write.ID)
		s.clockMonitor.writes[write.Terms.RelatedID] = hold
	}
	s.clockMonitor.writes[write.ID] = timed
}

// checkDeadline takes a confirmation. While all clocks are right, no capture or adjustment may be sent after its hold's
// hold_deadline, whatever other faults occur. A hold that was made without an agreed time has none.
func (s *simulation) checkDeadline(confirmed *payment, answer *pb.WriteResponse) {
	m := &s.clockMonitor
	if timed := m.writes[confirmed.ID]; timed.timeout > 0 && answer.GetHoldDeadline() != 0 {
		timed.deadline = time.Unix(0, int64(answer.GetHoldDeadline())).Sub(epoch)
		m.writes[confirmed.ID] = timed
	}
	needsOpenHold := confirmed.Kind == pb.PaymentKind_hold_adjustment || confirmed.Kind == pb.PaymentKind_capture && !confirmed.Terms.AllowExcess
	if !needsOpenHold || len(m.steppedNodes) > 0 {
		return
	}
	var deadline time.Duration
	for _, id := range append([]string{confirmed.Terms.RelatedID}, m.writes[confirmed.Terms.RelatedID].extensionIDs...) {
		if id != confirmed.ID && m.writes[id].deadline == 0 {
			return
		} else if id != confirmed.ID {
			deadline = max(deadline, m.writes[id].deadline)
		}
	}
	if s.counters["sim_deadlines_checked"]++; confirmed.startTime > deadline+maxTimeError {
		failRun("%s is confirmed, although it was sent %v after the deadline of hold %s", confirmed.ID, confirmed.startTime-deadline, confirmed.Terms.RelatedID)
	}
}

// checkTimes takes changes that a feed has just returned.
func (s *simulation) checkTimes(changes []*pb.Payment) {
	m, wrongRegions := &s.clockMonitor, s.listWrongRegions()
	if s.hasWrongClockMajority(wrongRegions) {
		return
	}
	for _, change := range changes {
		if len(wrongRegions) > 0 {
			s.counters["sim_times_checked_with_wrong_region"]++
		}
		date := change.GetTime().AsTime().Sub(epoch)
		if date > s.now+maxTimeError {
			failRun("{%v} is dated %v ahead", change, date-s.now)
		}
		if adjustment := m.writes[change.GetId()]; change.GetKind() == pb.PaymentKind_hold_adjustment && adjustment.timeout > 0 {
			adjustment.date = change.GetTime().AsTime()
			m.writes[change.GetId()] = adjustment
		}
		if remaining := m.getEarliestDeadline(m.writes[change.GetRelatedId()]) - s.now; change.GetKind() == pb.PaymentKind_hold_expiry && remaining > maxTimeError {
			failRun("hold %s expired at least %v early", change.GetRelatedId(), remaining)
		}
		if write := m.writes[change.GetId()]; write.processes != nil && date < write.sentAt-maxTimeError {
			home := s.regions[s.getOwner(change.GetId())]
			if m.countSteppedServers(home) == 0 && slices.Equal(write.processes, listInformedProcesses(home)) {
				failRun("{%v} is dated %v before it was sent", change, write.sentAt-date)
			}
		}
	}
}

// findLastLateExpiry returns the latest due time, up to limit, of an expired hold that was dated ahead, or 0.
func (s *simulation) findLastLateExpiry(limit time.Duration) (lastDueTime time.Duration) {
	for _, feed := range s.client.feedReaders {
		feed.readToEnd()
		// deadlineChanges has, by hold ID, the change that has set its deadline.
		deadlineChanges := map[string]*pb.Payment{}
		for _, change := range feed.changes {
			holdID := cmp.Or(change.GetRelatedId(), change.GetId())
			if s.clockMonitor.writes[change.GetId()].timeout > 0 {
				deadlineChanges[holdID] = change
			} else if dated := deadlineChanges[holdID]; dated != nil && change.GetKind() == pb.PaymentKind_hold_expiry {
				date, write := dated.GetTime().AsTime().Sub(epoch), s.clockMonitor.writes[dated.GetId()]
				if dueTime := date + write.timeout; date > write.sentAt+maxTimeError && dueTime <= limit {
					lastDueTime = max(lastDueTime, dueTime)
				}
			}
		}
	}
	return lastDueTime
}
