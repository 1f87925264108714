package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	maxProxyCount = config.ReplicaCount - 1
	// A proxy lags once lagRoundCount rounds have followed one that it has not acknowledged. Rounds need the other
	// follower's answers, so a stall of the leader itself does not count.
	lagRoundCount = 3
	// A proxy loses the routes within the region after a lag of localLagFactor times Tuning.BusyRoundInterval, and the others
	// after remoteLagFactor. Those cost a round trip of duplicates to move, and no local request waits for them. With many
	// shards the first limit grows to Tuning.CreditRoundInterval, which a read waits anyway.
	localLagFactor, remoteLagFactor = 3, 16
	// recoveryDelay is how long a proxy must be without such a lag to get its routes back.
	recoveryDelay = 500 * time.Millisecond
	// busyFanOut is the number of shard leaders with which a leader cannot exchange messages itself in one spacingPeriod.
	busyFanOut = 16
)

// proxyState is what a node knows about a peer of its region when it chooses proxies.
type proxyState struct {
	isSelected bool
	// canLead is the peer's last claim that it is healthy.
	canLead, leadsShard bool
	// roundCount is the number of envelopes with a shard's Raft messages that the peer was sent in this period.
	roundCount int
	// sample is the round whose acknowledgement is being timed. Its sequence is 0 if there is none.
	sample struct {
		sequence        uint64
		sendTime        time.Duration
		laterRoundCount int
	}
	// localTime and remoteTime are the times from which the peer may carry routes within and between regions.
	localTime, remoteTime time.Duration
}

func (s *proxyState) observeRound(sequence uint64, now time.Duration) {
	s.roundCount++
	if s.sample.laterRoundCount++; s.sample.sequence == 0 {
		s.sample.sequence, s.sample.sendTime, s.sample.laterRoundCount = sequence, now, 0
	}
}

// getAckWait returns how long the sampled round has been unacknowledged.
func (s *proxyState) getAckWait(now time.Duration) time.Duration {
	if s.sample.sequence == 0 {
		return 0
	}
	return now - s.sample.sendTime
}

// ObserveNewLeader adapts the proxies at once to an election in a shard of the region. A node that was a proxy of the last
// leader takes over its load, so it does not wait for a period of its own rounds.
func (o *Outbox) ObserveNewLeader(shard int, previous config.NodeID) {
	elapsed := o.turn.Now - o.periodStart
	if o.turn.Leaders[shard].Node == o.turn.Node && previous != o.turn.Node && o.isProxyOf(o.getPeer(previous)) {
		for _, node := range o.turn.Placement[o.turn.Region][shard] {
			state := &o.getPeer(node).proxy
			state.isSelected, state.roundCount = true, int(elapsed/o.turn.Tuning.BusyRoundInterval)+1
		}
		// A last leader that has been silent may be dead, and no probe would show that.
		if last := o.getPeer(previous); o.isMeshRoute(last) && o.turn.Now-last.route.receiveTime >= minAckDelay {
			last.proxy.localTime = o.turn.Now + recoveryDelay
		}
	}
	o.selectProxies(func(follower *peer) bool { return follower.proxy.isSelected })
	o.reviewTime = 0
}

// updateProxies selects the followers that had continuous rounds in the last period. A leader that its fan-out saturates has
// few rounds, so it selects them regardless.
func (o *Outbox) updateProxies(period time.Duration) {
	o.selectProxies(func(follower *peer) bool {
		interval := o.turn.Tuning.BusyRoundInterval
		if follower.proxy.isSelected {
			interval += interval / 2
		}
		return time.Duration(follower.proxy.roundCount)*interval >= period || follower.proxy.roundCount > 0 && o.HasBusyFanOut()
	})
	for _, other := range o.peers {
		other.proxy.roundCount = 0
	}
}

// HasBusyFanOut reports whether the node sent envelopes to at least busyFanOut shard leaders in the last period.
func (o *Outbox) HasBusyFanOut() bool { return o.fanOut >= busyFanOut }

// selectProxies selects among the followers that lead no shard themselves.
func (o *Outbox) selectProxies(isEligible func(follower *peer) bool) {
	placement := o.turn.Placement[o.turn.Region]
	var followers []config.NodeID
	for _, other := range o.peers {
		other.proxy.leadsShard = false
	}
	for shard, leader := range o.turn.Leaders[:o.turn.ShardCount] {
		if leader.Term == 0 {
			continue
		}
		if o.getPeer(leader.Node).proxy.leadsShard = true; leader.Node == o.turn.Node && o.turn.Tuning.UsesProxies {
			// The preferred leader comes last: if it is a follower, it may be slow, or about to lead.
			followers = append(append(followers, placement[shard][1:]...), placement[shard][0])
		}
	}
	o.proxies = o.proxies[:0]
	for _, node := range followers {
		if follower := o.getPeer(node); !follower.proxy.leadsShard && isEligible(follower) &&
			len(o.proxies) < maxProxyCount && !slices.Contains(o.proxies, follower) {
			o.proxies = append(o.proxies, follower)
		}
	}
	// The first proxy has more packets, so it is not the coordinator's leader.
	if len(o.proxies) > 0 && o.proxies[0].node == o.turn.Leaders[o.turn.GetCoordinatorGroup()].Node {
		slices.Reverse(o.proxies)
	}
	for _, other := range o.peers {
		other.proxy.isSelected = slices.Contains(o.proxies, other)
	}
}

// checkProxies takes the routes from a proxy that lags or is unhealthy.
func (o *Outbox) checkProxies() {
	now, interval := o.turn.Now, o.turn.Tuning.BusyRoundInterval
	localLagLimit := min(max(localLagFactor*interval, o.turn.Tuning.CreditRoundInterval), remoteLagFactor*interval)
	// A wait for both followers may be the leader's own queue, which the direct paths to many shards would lengthen.
	var commonWait time.Duration
	if o.turn.HasManyShards() && len(o.proxies) == maxProxyCount {
		commonWait = min(o.proxies[0].proxy.getAckWait(now), o.proxies[1].proxy.getAckWait(now))
	}
	for _, follower := range o.proxies {
		state := &follower.proxy
		var lag time.Duration
		if state.sample.laterRoundCount >= lagRoundCount {
			lag = state.getAckWait(now) - commonWait
		}
		if state.canLead && lag < localLagLimit {
			continue
		}
		if now >= state.localTime {
			o.reviewTime = 0
			o.turn.Counters["proxy_suspensions"]++
		}
		if state.localTime = now + recoveryDelay; !state.canLead || lag >= remoteLagFactor*interval {
			state.remoteTime = state.localTime
		}
	}
}

// chooseProxy returns the proxy for the envelopes to and from target. It returns this node if there is none, and target if
// that is a proxy itself.
//
// The first proxy serves the shard leaders of the region, and the second the other regions, so that large batches never
// delay both followers' acknowledgements. They share the remaining nodes, and the leaders of many shards.
func (o *Outbox) chooseProxy(target *peer) config.NodeID {
	if target.proxy.isSelected {
		return target.node
	}
	if o.turn.Now < target.route.directUntil {
		return o.turn.Node
	}
	isRemote, preferredIndex := o.isRemote(target.node), target.node.Index()
	if isRemote {
		preferredIndex = 1
	} else if target.proxy.leadsShard && !o.canShareLeaders() {
		preferredIndex = 0
	}
	for offset := range o.proxies {
		follower := o.proxies[(preferredIndex+offset)%len(o.proxies)]
		if o.turn.Now >= follower.proxy.localTime || isRemote && o.turn.Now >= follower.proxy.remoteTime {
			return follower.node
		}
	}
	return o.turn.Node
}

// canShareLeaders reports whether the second proxy serves half of the region's shard leaders.
func (o *Outbox) canShareLeaders() bool {
	return o.turn.HasManyShards() && len(o.proxies) > 1 && o.proxies[1].node != o.turn.Leaders[o.turn.GetCoordinatorGroup()].Node
}

// isProxyLane reports whether lane connects a leader and its proxy, in either direction. It then has a Raft message per round.
func (o *Outbox) isProxyLane(lane *outboxLane) bool {
	return !lane.isBulk && (lane.peer.proxy.isSelected || lane.peer.proxy.leadsShard && o.isProxyOf(lane.peer))
}

func (o *Outbox) isProxyOf(leader *peer) bool {
	return leader.route.getTargetProxy(o.turn.Now) == o.turn.Node
}

// getHoldDeadline returns when a message stops waiting for the next Raft message on a proxy lane.
func (o *Outbox) getHoldDeadline(lane *outboxLane, isUrgent bool) time.Duration {
	if isUrgent {
		return lane.lastSendTime + o.turn.Tuning.BusyRoundInterval
	}
	return lane.lastSendTime + 2*o.turn.Tuning.BusyRoundInterval
}
