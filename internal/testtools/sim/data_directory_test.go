package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

var update = flag.Bool("update", false, "rewrite "+storedDirectory+" with this version of the program")

const (
	storedDirectory   = "testdata/data_directory"
	storedDisksPath   = storedDirectory + "/disks.tar.gz"
	storedHistoryPath = storedDirectory + "/history.json"
	// paddingTransferCount transfers of 1 go each way between us.filler and eu.filler, before and again during a partition.
	paddingTransferCount = 40
)

// storedWrite is an operation in protobuf JSON. refusal is the expected reason, if any.
type storedWrite struct {
	region    int
	operation string
	refusal   pb.Reason
}

var (
	writesBeforePartition = []storedWrite{
		{operation: `{"create_account": {"id": "us.alice", "currency": "USD", "opening_balance": 10000, "metadata": {"tier": "gold"}}}`},
		{operation: `{"create_account": {"id": "us.fees", "currency": "USD"}}`},
		{operation: `{"create_account": {"id": "us.filler", "currency": "USD", "opening_balance": 1000}}`},
		{region: regionEU, operation: `{"create_account": {"id": "eu.filler", "currency": "USD", "opening_balance": 1000}}`},
		{region: regionEU, operation: `{"create_account": {"id": "eu.shop", "currency": "USD", "reference": "contract 7"}}`},
		{region: regionEU, operation: `{"create_account": {"id": "eu.frozen", "currency": "EUR", "opening_balance": 500}}`},
		{operation: `{"deposit": {"account_id": "us.alice", "id": "us.salary", "amount": 2000, "reference": "January"}}`},
		{region: regionEU, operation: `{"withdraw": {"account_id": "us.alice", "id": "eu.borrowed", "amount": 7000}}`},
		{operation: `{"withdraw": {"account_id": "us.alice", "id": "us.refused", "amount": 99999}}`, refusal: pb.Reason_insufficient_funds},
		{operation: `{"transfer": {"account_id": "us.alice", "id": "us.split", "metadata": {"order": "17"},
			"payees": [{"to": "eu.shop", "amount": 950}, {"to": "us.fees", "amount": 50}]}}`},
		{operation: `{"create_hold": {"account_id": "us.alice", "id": "us.open", "to": "eu.shop", "amount": 600, "timeout": "604800s"}}`},
		{operation: `{"capture_hold": {"account_id": "us.alice", "hold_id": "us.open", "id": "us.capture", "amount": 200, "keep_open": true}}`},
		{operation: `{"create_hold": {"account_id": "us.alice", "id": "us.voided", "to": "eu.shop", "amount": 70, "timeout": "600s"}}`},
		{operation: `{"void_hold": {"account_id": "us.alice", "hold_id": "us.voided", "id": "us.void"}}`},
		{operation: `{"create_hold": {"account_id": "us.alice", "id": "us.expired", "to": "eu.shop", "amount": 80, "timeout": "1s"}}`},
		{operation: `{"refund": {"account_id": "eu.shop", "id": "us.refund", "payer": "us.alice", "payment_id": "us.capture", "amount": 30}}`},
		{region: regionEU, operation: `{"freeze_account": {"account_id": "eu.frozen", "id": "eu.freeze", "reference": "court order"}}`},
	}
	// lastWrites follow the last checkpoint, so they are recovered from the write-ahead log.
	lastWrites = []storedWrite{
		{operation: `{"transfer": {"account_id": "us.alice", "id": "us.last", "to": "us.fees", "amount": 5}}`},
	}
	// storedAccounts holds the balance, the held amount and the frozen flag that follow from the writes.
	storedAccounts = map[string]string{
		"us.alice": "3825 400 false", "us.fees": "55 0 false", "eu.shop": "1120 0 false", "eu.frozen": "500 0 true",
		"us.filler": "1000 0 false", "eu.filler": "1000 0 false",
	}
)

// TestStoredDataDirectory starts a cluster on the committed disks of an earlier run. A failure means that this version
// cannot read the data of an existing deployment. docs/testing.md says when to use -update.
func TestStoredDataDirectory(t *testing.T) {
	t.Parallel()
	if *update {
		writeStoredDirectory(t)
	}
	cluster, disks := readArchive(t, storedDisksPath)
	r := newStoredRun(t, cluster)
	r.tokenNames.hasUnnamedWrites = true
	for _, target := range r.nodes {
		target.disk, target.clockOffset = disks[target.name], time.Hour
		require.NotNil(t, target.disk, target.name)
	}
	r.waitUntilRecovered()

	expectedHistory, err := os.ReadFile(storedHistoryPath)
	require.NoError(t, err)
	requireStoredState := func() {
		r.waitForConvergence()
		for region := range r.regions {
			for id, expected := range storedAccounts {
				account := r.executeOperation(region, fmt.Sprintf(`{"get_account": {"id": %q}}`, id)).GetAccount()
				require.Equal(t, expected, fmt.Sprint(account.GetBalance(), " ", account.GetHeld(), " ", account.GetFrozen()), id)
			}
		}
		require.JSONEq(t, string(expectedHistory), string(r.readHistory()))
	}
	requireStoredState()

	// Every stored ID must get its stored answer, and change nothing.
	r.executeWrites(slices.Concat(writesBeforePartition, listPaddingWrites("before"), listPaddingWrites("during"), lastWrites))
	requireStoredState()

	r.executeWrites([]storedWrite{
		{operation: `{"withdraw": {"account_id": "eu.frozen", "id": "us.new", "amount": 1}}`, refusal: pb.Reason_account_frozen},
		{operation: `{"capture_hold": {"account_id": "us.alice", "hold_id": "us.open", "id": "us.rest", "amount": 400}}`},
	})
	r.compareAuditsAfterHandover(r.waitForConvergence())
	require.Zero(t, r.sumCounter("snapshots_installed"), "a replica was rebuilt from a peer")
}

// storedRun is a run without generated traffic.
type storedRun struct{ scriptedRun }

// newStoredRun formats the disks. The nodes start with the first event.
func newStoredRun(t *testing.T, cluster *config.Cluster) *storedRun {
	s := newSimulation(Options{Seed: 1})
	regions := []string{cluster.Regions[regionUS].Name, cluster.Regions[regionEU].Name}
	s.scenario = scenario{
		cluster:  cluster,
		topology: &topology.Topology{Regions: regions, Links: []topology.Link{{Between: regions, RoundTripMillis: 80}}},
		tuning: turn.Tuning{
			SegmentSize: 64 << 10, CheckpointBytes: 4 << 10, ImageArrivals: 50, MemtableEntries: 50, NetChangeThreshold: 64,
			NetChangeAge: time.Nanosecond,
		},
		tickInterval: timing.TickInterval, batchDelay: time.Millisecond, localDelay: time.Millisecond, diskDelay: time.Millisecond,
	}
	s.startCluster()
	s.checker = checker.New(checker.Options{Regions: regions})
	return &storedRun{scriptedRun{simulation: s, t: t}}
}

func writeStoredDirectory(t *testing.T) {
	r := newStoredRun(t, newCluster([]string{"us", "eu"}, 2, func() int { return config.ReplicaCount }))
	r.waitUntilRecovered()
	r.executeWrites(slices.Concat(writesBeforePartition, listPaddingWrites("before")))
	r.runFor(time.Second)
	r.isolateRegion(regionEU)
	r.executeWrites(listPaddingWrites("during"))
	r.runFor(testPartitionDuration)
	r.unblockLinks()
	r.waitForConvergence()
	r.executeWrites(lastWrites)
	r.waitForConvergence()
	for _, counter := range []string{"checkpoints", "grants", "nets_applied", "backfill_bytes_proposed"} {
		require.Positive(t, r.sumCounter(counter), counter)
	}
	require.NoError(t, os.MkdirAll(storedDirectory, 0o755))
	require.NoError(t, os.WriteFile(storedHistoryPath, r.readHistory(), 0o644))
	for _, target := range r.nodes {
		target.process.closeHost()
	}
	names, err := r.nodes[0].disk.List()
	require.NoError(t, err)
	for _, pattern := range []string{"shard-*.image-*", "shard-*.index*", "shard-*.nets-*"} {
		require.True(t, slices.ContainsFunc(names, func(name string) bool {
			matched, _ := filepath.Match(pattern, name)
			return matched
		}), "no file matches %s: %v", pattern, names)
	}
	writeArchive(t, storedDisksPath, r.simulation)
}

func listPaddingWrites(phase string) (writes []storedWrite) {
	const format = `{"transfer": {"account_id": "%[1]s.filler", "id": "%[1]s.%[3]s-%[4]d", "to": "%[2]s.filler", "amount": 1}}`
	for index := range paddingTransferCount {
		writes = append(writes, storedWrite{region: regionUS, operation: fmt.Sprintf(format, "us", "eu", phase, index)},
			storedWrite{region: regionEU, operation: fmt.Sprintf(format, "eu", "us", phase, index)})
	}
	return writes
}

func (r *storedRun) executeOperation(region int, text string) *pb.Result {
	operation := new(pb.Operation)
	require.NoError(r.t, protojson.Unmarshal([]byte(text), operation))
	result := blockingCluster{r.simulation}.Execute(region, []*pb.Operation{operation})[0]
	require.Nil(r.t, result.GetError(), text)
	return result
}

func (r *storedRun) executeWrites(writes []storedWrite) {
	for _, write := range writes {
		require.Equal(r.t, write.refusal, r.executeOperation(write.region, write.operation).GetWrite().GetReason(), write.operation)
	}
}

// readHistory returns a JSON object with each region's audit, entries and holds, one per line.
func (r *storedRun) readHistory() []byte {
	var lines []string
	addLine := func(key string, message proto.Message) {
		// encoding/json removes the random white space that protojson adds.
		encoded, err := json.Marshal(json.RawMessage(protojson.MarshalOptions{UseProtoNames: true}.Format(message)))
		require.NoError(r.t, err)
		lines = append(lines, fmt.Sprintf("%q: %s", key, encoded))
	}
	cluster := blockingCluster{r.simulation}
	for region, name := range r.scenario.topology.Regions {
		audit, err := cluster.GetAudit(region)
		require.NoError(r.t, err)
		addLine(name+" audit", audit)
		for id := range storedAccounts {
			page, err := cluster.ListEntries(region, &pb.ListEntriesRequest{AccountId: id, PageSize: 1000})
			require.NoError(r.t, err)
			require.Empty(r.t, page.GetNextPageToken())
			for index, entry := range page.GetEntries() {
				addLine(fmt.Sprintf("%s entry %s %03d", name, id, index), entry)
			}
			account := r.executeOperation(region, fmt.Sprintf(`{"get_account": {"id": %q}}`, id)).GetAccount()
			// The placement policy may move rights at any time.
			account.Rights = nil
			addLine(name+" account "+id, account)
		}
		for _, id := range []string{"us.open", "us.voided", "us.expired"} {
			request := new(wire.Request)
			require.NoError(r.t, r.regions[region].converter.ConvertGetHold(&pb.GetHoldRequest{AccountId: "us.alice", HoldId: id}, request))
			response := r.callNode(r.drawServer(region), request)
			require.NoError(r.t, server.ConvertError(response))
			addLine(name+" hold "+id, response.GetHold())
		}
	}
	slices.Sort(lines)
	return []byte("{\n" + strings.Join(lines, ",\n") + "\n}\n")
}
