package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// fuzzCluster runs two regions without delay or faults. It implements Clock.
type fuzzCluster struct {
	configuration *config.Cluster
	scheduler     memfs.Scheduler
	now           time.Duration
	hosts         []*Host
	messages      []fuzzMessage
}

type fuzzMessage struct {
	from, to config.NodeID
	payload  []byte
}

type fuzzNetwork struct {
	cluster *fuzzCluster
	self    config.NodeID
}

func (n fuzzNetwork) Send(to config.NodeID, _ bool, payload []byte) {
	n.cluster.messages = append(n.cluster.messages, fuzzMessage{n.self, to, payload})
}

func (c *fuzzCluster) Elapsed() time.Duration { return c.now }
func (c *fuzzCluster) WallTime() int64        { return int64(time.Hour + c.now) }

func newFuzzCluster() *fuzzCluster {
	return &fuzzCluster{configuration: configtest.NewCluster(1, config.ReplicaCount, config.ReplicaCount, "us", "eu")}
}

func (c *fuzzCluster) openHost(node config.NodeID, fs storage.FS) (*Host, error) {
	return NewHost(Options{
		Cluster: c.configuration, Node: node, FS: fs, Scheduler: &c.scheduler, Network: fuzzNetwork{c, node}, Clock: c,
		Random: rand.New(rand.NewPCG(1, uint64(node))), Logger: slog.New(slog.DiscardHandler), Tuning: turn.Tuning{SegmentSize: 64 << 10},
	})
}

// startHosts returns once the first host leads the shard of us.
func (c *fuzzCluster) startHosts(t testing.TB) {
	for node := range c.configuration.IterateNodes() {
		fs := memfs.New()
		require.NoError(t, Format(fs, c.configuration, node))
		host, err := c.openHost(node, fs)
		require.NoError(t, err)
		c.hosts = append(c.hosts, host)
	}
	c.runTurns(t, 40, nil)
	require.NotNil(t, c.hosts[0].findShardLeader(0))
}

func (c *fuzzCluster) runTurns(t testing.TB, count int, observe func(fuzzMessage)) {
	for range count {
		c.now += 4 * timing.TickInterval
		require.NoError(t, c.scheduler.RunAll())
		messages := c.messages
		c.messages = nil
		for _, host := range c.hosts {
			for _, message := range messages {
				if message.to == host.Node {
					if observe != nil {
						observe(message)
					}
					host.Receive(message.from, message.payload)
				}
			}
			host.Tick()
			// A host may stop on a message that contradicts its state. It must not panic.
			_ = host.Flush()
		}
	}
}

// FuzzReceiveEnvelope delivers an envelope to a leader. Raft messages are left out, since Raft panics by design on a
// well-formed message that contradicts its log, and only a peer that lies can send one.
func FuzzReceiveEnvelope(f *testing.F) {
	source := newFuzzCluster()
	source.startHosts(f)
	for index, request := range []*wire.Request{
		{Operation: wire.Operation_OPEN, Account: "us.a", Currency: "USD", Amount: 100},
		{Operation: wire.Operation_TRANSFER, Account: "us.a", PaymentId: "eu.p", Amount: 90, Payees: []*pb.Payee{{To: "us.a", Amount: 90}}},
		{Operation: wire.Operation_LIST_ENTRIES, Account: "us.a", PageSize: 10},
		{Operation: wire.Operation_AUDIT},
	} {
		request.TimeoutMs = 2000
		source.hosts[1].Submit(request, index, func(int, *wire.Response) {})
		source.runTurns(f, 20, func(message fuzzMessage) {
			if envelope := new(wire.Envelope); envelope.UnmarshalVT(message.payload) == nil && message.to == source.hosts[0].Node {
				if len(envelope.Calls)+len(envelope.RegionMessages) > 0 {
					f.Add(message.from.Region() != 0, message.payload)
				}
			}
		})
	}
	f.Fuzz(func(t *testing.T, isRemote bool, payload []byte) {
		if envelope := new(wire.Envelope); envelope.UnmarshalVT(payload) == nil {
			envelope.RaftMessages = nil
			payload = wire.Marshal(envelope)
		}
		cluster, from := newFuzzCluster(), config.NewNodeID(0, 1)
		if isRemote {
			from = config.NewNodeID(1, 0)
		}
		cluster.startHosts(t)
		cluster.hosts[0].Submit(&wire.Request{Operation: wire.Operation_OPEN, Account: "us.a", Currency: "USD", Amount: 100, TimeoutMs: 2000},
			0, func(int, *wire.Response) {})
		cluster.runTurns(t, 5, nil)
		cluster.hosts[0].Receive(from, payload)
		cluster.runTurns(t, 15, nil)
	})
}

// FuzzOpenNodeRecord requires that a node opens only a disk whose record names it.
func FuzzOpenNodeRecord(f *testing.F) {
	record := newNodeRecord(newFuzzCluster().configuration, 0)
	f.Add(wire.Marshal(record))
	record.Starts = []*wire.DiskPosition{{Incarnation: 1}}
	f.Add(wire.Marshal(record))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		cluster, fs := newFuzzCluster(), memfs.New()
		require.NoError(t, Format(fs, cluster.configuration, 0))
		wal, _, err := storage.OpenWAL(fs, &cluster.scheduler, storage.WALOptions{SegmentSize: 64 << 10})
		require.NoError(t, err)
		wal.Append(nodeRecordKey, true, encoded)
		wal.Flush()
		require.NoError(t, cluster.scheduler.RunAll())
		if host, err := cluster.openHost(0, fs); err == nil {
			require.Equal(t, record.NodeName, host.disk.record.NodeName)
			cluster.hosts = []*Host{host}
			cluster.runTurns(t, 3, nil)
		}
	})
}
