package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestCatchUpWaitsForSilentLeadersAndIgnoresLaterFailovers(t *testing.T) {
	monitor := newStatusMonitor(nil, clock{})
	addSample := func(second int, name string, shard int, link string, lagSeconds float64) {
		status := &pb.NodeStatus{Name: name, ShardLeaders: make([]string, 2), Peers: []*pb.PeerRegionStatus{{Link: link, LagSeconds: lagSeconds}}}
		status.ShardLeaders[shard] = name
		monitor.addSample(name, status, second, time.Duration(second)*time.Second)
	}
	addSample(1, "us-1", 0, "unreachable", 1)
	addSample(1, "us-2", 1, "unreachable", 1)
	addSample(20, "us-1", 0, "direct", 20)
	addSample(21, "us-2", 1, "direct", 21)
	monitor.addSample("us-2", nil, 22, 22*time.Second)
	addSample(22, "us-1", 0, "direct", 0)
	require.Equal(t, Recovery{HealSeconds: new(20.0)}, monitor.buildRecovery(0))

	addSample(25, "us-3", 1, "direct", 0)
	addSample(30, "us-1", 0, "unreachable", 0)
	addSample(31, "us-1", 0, "direct", 0)
	require.Equal(t, Recovery{HealSeconds: new(20.0), CatchUpSeconds: new(5.0), HistoryCatchUpSeconds: new(5.0)}, monitor.buildRecovery(0))
	require.Equal(t, 21.0, monitor.maxLagBySecond[21])
}

func TestRecreationEndsWhenNoReplicaIsMissing(t *testing.T) {
	monitor := newStatusMonitor(nil, clock{})
	for second, counters := range []map[string]uint64{{}, {deadReplicaGauge: 2}, {recreationGauge: 1}, {}} {
		require.Nil(t, monitor.buildRecovery(0).RecreationEndSeconds)
		monitor.addSample("us-1", &pb.NodeStatus{Counters: counters}, second, time.Duration(second)*time.Second)
	}
	require.Equal(t, new(2.0), monitor.buildRecovery(0).RecreationEndSeconds)
}
