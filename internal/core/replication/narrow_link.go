package replication

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	// lagCheckInterval is the time between two checks of a stream, and the lag from which its link may count as narrow.
	lagCheckInterval = 500 * time.Millisecond
	// confirmationDelay lets the batches arrive that a status has overtaken after a stall of either leader.
	confirmationDelay = 200 * time.Millisecond
	// A narrow link is avoided for minAvoidance. That doubles, up to maxAvoidance, while each trial finds it narrow again.
	minAvoidance, maxAvoidance = time.Minute, 8 * time.Minute
)

// lagMonitor finds that the link from a stream's source carries less than the origin writes. The origin's statuses name the end of its
// stream, and do not queue behind the batches.
//
// The receiver then subscribes at a relay that has the records. Without one it unsubscribes, until the link has drained and the backlog is
// old enough for its sender to choose a net change (journal/narrow-links.md).
type lagMonitor struct {
	// At checkTime, the origin's stream ended at originEnd, and had arrived up to received. originEnd is 0 before the first check.
	checkTime           time.Duration
	originEnd, received uint64
	// suspicionTime is when the current check first found a lag, or 0.
	suspicionTime time.Duration
	// By source, the link is avoided until avoidanceEnds, for a period of avoidances.
	avoidanceEnds, avoidances [config.MaxRegions]time.Duration
	// While isDraining, the stream has no subscription. That began at drainTime.
	isDraining bool
	drainTime  time.Duration
}

func (m *lagMonitor) avoidSource(source int, now time.Duration) {
	period := minAvoidance
	if now < m.avoidanceEnds[source]+m.avoidances[source] {
		period = min(2*m.avoidances[source], maxAvoidance)
	}
	m.avoidances[source], m.avoidanceEnds[source] = period, now+period
}

// isBypassed reports whether the stream of origin stays with its relay, although the link to origin works.
func (r *Replicator) isBypassed(origin int) bool {
	incoming := &r.incoming[origin]
	return incoming.source != origin && r.turn.Now < incoming.lag.avoidanceEnds[origin] && r.canSendStream(incoming.source, origin)
}

// isDraining is false once the statuses that would end the drain have stopped.
func (r *Replicator) isDraining(origin int) bool {
	return r.incoming[origin].lag.isDraining && r.links.IsDirect(origin)
}

// checkLag is called with each status of origin.
func (r *Replicator) checkLag(origin int, isNewLink bool) {
	incoming, now := &r.incoming[origin], r.turn.Now
	monitor := &incoming.lag
	_, isStaged := r.ledger.History.GetStagedNetChange(origin)
	if isNewLink || isStaged || incoming.netChange != nil || r.isStagingPaused(origin) {
		monitor.originEnd, monitor.suspicionTime, monitor.isDraining = 0, 0, false
		return
	}
	if monitor.isDraining {
		r.continueDrain(incoming)
		return
	}
	if now < max(monitor.checkTime+lagCheckInterval, monitor.suspicionTime+confirmationDelay) {
		return
	}
	previous, originEnd, received := *monitor, r.getPeerEnd(origin, origin).Offset, incoming.proposed.Offset
	if received < previous.originEnd && monitor.suspicionTime == 0 {
		monitor.suspicionTime = now
		return
	}
	monitor.checkTime, monitor.originEnd, monitor.received, monitor.suspicionTime = now, originEnd, received, 0
	isArriving := received > previous.received
	isFallingBehind := received < previous.originEnd && originEnd+previous.received > previous.originEnd+received
	// A sender whose window is full waits for this shard's commits, and an origin that sends nothing has suspended its stream.
	isLimitedByLink := received < incoming.committed+uint64(replicationLimits.WindowSize)/2 && (isArriving || r.isBypassed(origin))
	if !isFallingBehind || !isLimitedByLink {
		return
	}
	r.links.RequestStatus(incoming.source)
	if source, found := r.findFasterSource(origin, previous.originEnd); found {
		r.turn.Counters["narrow_link_bypasses"]++
		r.logSourceChange(origin, source)
		monitor.avoidSource(incoming.source, now)
		incoming.source, monitor.originEnd = source, 0
		// The link from origin is known to be narrow, and would get the whole lag on top of its queue.
		if r.links.RequestStatus(source); source != origin {
			return
		}
	}
	// This much will be written during the drain, which takes NetChangeAge or more.
	growth := float64(originEnd-min(originEnd, previous.originEnd)) * r.turn.Tuning.NetChangeAge.Seconds() / (now - previous.checkTime).Seconds()
	if max(uint64(growth), originEnd-min(originEnd, received)) >= r.turn.Tuning.NetChangeThreshold {
		r.turn.Counters["narrow_link_drains"]++
		monitor.isDraining, monitor.drainTime = true, now
	}
}

// continueDrain subscribes again once nothing has arrived for lagCheckInterval, and the backlog is old enough.
func (r *Replicator) continueDrain(incoming *incomingStream) {
	monitor, now := &incoming.lag, r.turn.Now
	if incoming.proposed.Offset > monitor.received {
		monitor.checkTime, monitor.received = now, incoming.proposed.Offset
	} else if now >= max(monitor.checkTime+lagCheckInterval, monitor.drainTime+r.turn.Tuning.NetChangeAge) {
		monitor.originEnd, monitor.isDraining = 0, false
		r.links.RequestStatus(incoming.source)
	}
}

// findFasterSource returns the relay that has most of the stream of origin, if that reaches offset. Otherwise a relayed stream returns to origin.
func (r *Replicator) findFasterSource(origin int, offset uint64) (source int, found bool) {
	incoming := &r.incoming[origin]
	for peer := range r.incoming {
		end := r.getPeerEnd(peer, origin).Offset
		if peer != origin && peer != incoming.source && end >= offset && r.canSendStream(peer, origin) && r.turn.Now >= incoming.lag.avoidanceEnds[peer] {
			source, offset, found = peer, end, true
		}
	}
	if !found && r.isBypassed(origin) {
		return origin, true
	}
	return source, found
}

func (r *Replicator) logSourceChange(origin, source int) {
	regions := r.turn.Cluster.Regions
	r.turn.Logger.Warn("a link carries less than the replication rate", "shard", r.shard, "origin", regions[origin].Name,
		"link_from", regions[r.incoming[origin].source].Name, "new_source", regions[source].Name)
}
