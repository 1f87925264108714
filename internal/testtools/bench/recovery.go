package bench

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// caughtUpLagSeconds is the replication lag of a region that has caught up. An idle region cuts once a second.
const caughtUpLagSeconds = 2

// recoveryTracker times the recovery from partitions.
//
// Its state is by shard, not by node. A shard keeps its leader's last report until a leader reports again, so an
// overloaded leader that misses a poll has not caught up, and a destroyed one is superseded by its successor.
type recoveryTracker struct {
	shards map[shardKey]shardHealth
	// total is the sum over shards.
	total shardHealth
	// heals holds the times at which a shard stopped reporting an unreachable region, in ascending order.
	heals []time.Duration
	// Every failover is a short outage too, so the longest one is reported. current is nil between outages.
	current, longest *outage
}

type shardKey struct {
	region string
	shard  int
}

// shardHealth describes a set of shards.
type shardHealth struct{ partitionedCount, laggingCount, historyBacklogBytes int64 }

// outage lasts from a report of an unreachable region until no shard is partitioned or lags. A time is 0 until its event.
type outage struct {
	startedAt time.Duration
	// healedAt is when at most half of maxPartitionedCount shards were left. The others' reconnection counts as catch-up.
	healedAt, caughtUpAt, backfilledAt time.Duration
	maxPartitionedCount                int64
}

// addSample takes samples in the order of now.
func (t *recoveryTracker) addSample(status *pb.NodeStatus, now time.Duration) {
	ledShards := listLedShards(status)
	if len(ledShards) == 0 || len(status.GetPeers()) == 0 {
		return
	}
	var health shardHealth
	for _, peer := range status.GetPeers() {
		if peer.GetLink() == "unreachable" {
			health.partitionedCount = 1
		}
		if peer.GetLagSeconds() > caughtUpLagSeconds {
			health.laggingCount = 1
		}
		health.historyBacklogBytes += int64(peer.GetHistoryBacklogBytes())
	}
	// A node reports the sum of its shards' backlogs.
	health.historyBacklogBytes = (health.historyBacklogBytes + int64(len(ledShards)-1)) / int64(len(ledShards))
	for _, shard := range ledShards {
		key := shardKey{status.GetRegion(), shard}
		previous := t.shards[key]
		t.shards[key] = health
		t.total.partitionedCount += health.partitionedCount - previous.partitionedCount
		t.total.laggingCount += health.laggingCount - previous.laggingCount
		t.total.historyBacklogBytes += health.historyBacklogBytes - previous.historyBacklogBytes
		if health.partitionedCount < previous.partitionedCount {
			t.heals = append(t.heals, now)
		}
	}
	t.updateOutages(now)
}

func (t *recoveryTracker) updateOutages(now time.Duration) {
	if t.current == nil && t.total.partitionedCount > 0 {
		t.current = &outage{startedAt: now}
	}
	if current := t.current; current != nil {
		if t.longest == nil || now-current.startedAt > t.longest.caughtUpAt-t.longest.startedAt {
			t.longest = current
		}
		current.maxPartitionedCount = max(current.maxPartitionedCount, t.total.partitionedCount)
		if t.total.partitionedCount > current.maxPartitionedCount/2 {
			current.healedAt = 0
		} else if current.healedAt == 0 {
			current.healedAt = now
		}
		if t.total.partitionedCount == 0 && t.total.laggingCount == 0 {
			current.caughtUpAt, t.current = now, nil
		}
	}
	if longest := t.longest; longest != nil && longest.caughtUpAt != 0 && longest.backfilledAt == 0 && t.total.historyBacklogBytes == 0 {
		longest.backfilledAt = now
	}
}

// getLastHeal returns the last heal that was observed up to the given time, or 0.
func (t *recoveryTracker) getLastHeal(until time.Duration) (last time.Duration) {
	for _, heal := range t.heals {
		if heal <= until {
			last = heal
		}
	}
	return last
}

func listLedShards(status *pb.NodeStatus) (shards []int) {
	for shard, leader := range status.GetShardLeaders() {
		if leader == status.GetName() {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Recovery times the cluster's recovery from faults. A field is nil unless its event was observed.
type Recovery struct {
	// HealSeconds runs from the start of the load to the heal of the longest outage.
	HealSeconds *float64 `json:"heal_seconds"`
	// CatchUpSeconds runs from that heal until no shard lags.
	CatchUpSeconds *float64 `json:"catch_up_seconds"`
	// HistoryCatchUpSeconds is CatchUpSeconds for the history, which follows the balances.
	HistoryCatchUpSeconds *float64 `json:"history_catch_up_seconds"`
	// RecreationEndSeconds runs from the start of the load until the last replica of a dead node was re-created.
	RecreationEndSeconds *float64 `json:"recreation_end_seconds"`
}

// buildRecovery requires that polling has stopped.
func (m *statusMonitor) buildRecovery(loadStart time.Duration) (recovery Recovery) {
	getSeconds := func(start, end time.Duration) *float64 {
		if end == 0 {
			return nil
		}
		return new((end - start).Seconds())
	}
	if longest := m.recovery.longest; longest != nil {
		recovery.HealSeconds = getSeconds(loadStart, longest.healedAt)
		recovery.CatchUpSeconds = getSeconds(longest.healedAt, longest.caughtUpAt)
		recovery.HistoryCatchUpSeconds = getSeconds(longest.healedAt, longest.backfilledAt)
	}
	for _, node := range m.nodes {
		if node.reportsMissingReplica {
			return recovery
		}
	}
	recovery.RecreationEndSeconds = getSeconds(loadStart, m.lastMissingReplicaAt)
	return recovery
}
