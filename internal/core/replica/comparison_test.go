package replica_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// lockstepRegion runs three hosts, and delivers every message in the next tick.
type lockstepRegion struct {
	t         *testing.T
	hosts     []*replica.Host
	scheduler memfs.Scheduler
	now       time.Duration
	inFlight  []func()
	// corrupt, if set, rewrites the messages to a node.
	corrupt func(to config.NodeID, payload []byte) []byte
	// afterDelivery, if set, observes the hosts before their tick reacts to the messages.
	afterDelivery func()
}

type lockstepPort struct {
	region *lockstepRegion
	node   config.NodeID
}

func (p lockstepPort) Send(to config.NodeID, _ bool, payload []byte) {
	r := p.region
	if r.corrupt != nil {
		payload = r.corrupt(to, payload)
	}
	r.inFlight = append(r.inFlight, func() { r.hosts[to].Receive(p.node, payload) })
}

func (r *lockstepRegion) Elapsed() time.Duration { return r.now }
func (r *lockstepRegion) WallTime() int64        { return int64(500_000*time.Hour + r.now) }

func startLockstepRegion(t *testing.T) *lockstepRegion {
	r, cluster := &lockstepRegion{t: t}, configtest.NewCluster(1, 3, 3, "us")
	for node := range cluster.IterateNodes() {
		fs := memfs.New()
		require.NoError(t, replica.Format(fs, cluster, node))
		host, err := replica.NewHost(replica.Options{
			Cluster: cluster, Node: node, FS: fs, Scheduler: &r.scheduler, Network: lockstepPort{r, node}, Clock: r,
			Random: rand.New(rand.NewPCG(1, uint64(node))), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		r.hosts = append(r.hosts, host)
	}
	r.runFor(3 * time.Second)
	return r
}

func (r *lockstepRegion) runFor(duration time.Duration) {
	for end := r.now + duration; r.now < end; r.now += timing.TickInterval {
		deliveries := r.inFlight
		r.inFlight = nil
		for _, deliver := range deliveries {
			deliver()
		}
		if r.afterDelivery != nil {
			r.afterDelivery()
		}
		require.NoError(r.t, r.scheduler.RunAll())
		for _, host := range r.hosts {
			host.Tick()
			require.NoError(r.t, host.Flush())
		}
	}
}

func (r *lockstepRegion) getStatus(node config.NodeID) (status *pb.NodeStatus) {
	r.hosts[node].Submit(&wire.Request{Operation: wire.Operation_STATUS}, 0,
		func(_ int, response *wire.Response) { status = response.Status })
	return status
}

func (r *lockstepRegion) openAccount(accountID string) {
	var response *wire.Response
	r.hosts[0].Submit(&wire.Request{Operation: wire.Operation_OPEN, Account: accountID, Currency: "USD", Amount: 5, TimeoutMs: 1000},
		0, func(_ int, received *wire.Response) { response = received })
	r.runFor(time.Second)
	require.NotNil(r.t, response)
	require.Equal(r.t, wire.Code_OK, response.Code)
}

func TestDifferingReplicaRaisesAnAlarm(t *testing.T) {
	region := startLockstepRegion(t)
	region.openAccount("us.first")
	region.runFor(3 * time.Second)
	for node := range config.NodeID(3) {
		require.Empty(t, region.getStatus(node).Alarms)
		require.Positive(t, region.getStatus(node).Counters["replica_comparisons"])
	}

	const damaged config.NodeID = 2
	require.Equal(t, "follower", region.getStatus(damaged).Replicas[0].Role)
	region.corrupt = func(to config.NodeID, payload []byte) []byte {
		if to != damaged {
			return payload
		}
		return bytes.ReplaceAll(payload, []byte("us.alice"), []byte("us.alicf"))
	}
	var maxMismatchCounts [3]uint64
	region.afterDelivery = func() {
		for node := range config.NodeID(3) {
			maxMismatchCounts[node] = max(maxMismatchCounts[node], region.getStatus(node).Counters["replica_mismatches"])
		}
		if maxMismatchCounts[damaged] > 0 {
			region.corrupt = nil // The rebuilt replica must get an intact copy.
		}
	}
	region.openAccount("us.alice")
	region.runFor(5 * time.Second)
	region.afterDelivery = nil
	require.Equal(t, [3]uint64{1, 1, 2}, maxMismatchCounts)
	require.EqualValues(t, 1, region.getStatus(damaged).Counters["replicas_rebuilt"])
	for node := range damaged {
		require.Equal(t, []string{"shard 0: this replica differs from the one on node us-3"}, region.getStatus(node).Alarms)
		require.Zero(t, region.getStatus(node).Counters["replicas_rebuilt"])
	}
	require.Len(t, region.getStatus(damaged).Alarms, 3)
	require.Contains(t, region.getStatus(damaged).Alarms,
		"shard 0: this replica is quarantined and rebuilt, since both other replicas have outvoted it")

	region.runFor(time.Minute)
	for node := range config.NodeID(3) {
		require.Empty(t, region.getStatus(node).Alarms)
		require.Zero(t, region.getStatus(node).Counters["replica_mismatches"])
		require.True(t, region.getStatus(node).Replicas[0].Placed)
	}
}
