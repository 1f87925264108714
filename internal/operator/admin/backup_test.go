package admin

import (
	"context"
	"log"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

const backupTimestamp = 1_700_000_000_000_000_000

func encodeStream(payloads ...[]byte) (records []byte) {
	for _, payload := range payloads {
		records = new(stream.Cursor).Advance(records).AppendRecord(records, payload)
	}
	return records
}

func TestBackupStoresARetirementThatEndsWhileItRuns(t *testing.T) {
	initial := configtest.NewCluster(1, 3, 3, "us", "eu")
	retired := initial.NewSuccessor()
	require.NoError(t, retired.StartRetirement(1, 0))
	retired.FinishRetirement(1, backupTimestamp)
	var current atomic.Pointer[config.Cluster]
	current.Store(initial)
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	for _, node := range nodes {
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			read, isRead := request.(*pb.ReadStreamRequest)
			if !isRead {
				return &pb.Configuration{Content: string(current.Load().Encode())}, nil
			}
			current.Store(retired)
			records := encodeStream(postings.AppendMarker(nil, &cut.Cut{Number: 1, Vector: cut.Vector{backupTimestamp, backupTimestamp}}, int(read.Origin), 2))
			return &pb.ReadStreamResponse{Data: records[read.Offset:], EndOffset: uint64(len(records))}, nil
		}
	}
	operator, err := ConnectToPeers(t.Context(), clienttest.StartNodes(t, "us", nodes...), []string{"eu"}, log.New(t.Output(), "", 0))
	require.NoError(t, err)
	archive, err := backup.Open(t.TempDir(), initial, true)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, operator.Backup(t.Context(), archive, 0, func() error { return operator.Cluster.Save(archive.GetConfigPath()) }))
	stored, err := config.Load(archive.GetConfigPath())
	require.NoError(t, err)
	require.True(t, stored.IsRetired(1))

	_, _, err = restoreBackup(t, initial, archive, 0, 1)
	require.ErrorIs(t, err, rebuild.ErrRetirementUnknown, "an older --config")
}

// writeBackup returns a backup without a configuration. Each origin that vector counts has one marker, which usPayloads precede in us.
func writeBackup(t *testing.T, cluster *config.Cluster, vector cut.Vector, usPayloads ...[]byte) *backup.Archive {
	archive, err := backup.Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	marker := cut.Cut{Number: 1, Vector: vector}
	for origin := 0; vector[origin] > 0; origin, usPayloads = origin+1, nil {
		records := encodeStream(append(usPayloads, postings.AppendMarker(nil, &marker, origin, cluster.GetInitialRegionCount()))...)
		require.NoError(t, archive.Extend(0, origin, func(offset uint64) ([]byte, error) { return records[offset:], nil }))
	}
	archive.AdvanceCut(marker)
	return archive
}

func restoreBackup(t *testing.T, cluster *config.Cluster, source *backup.Archive, regions ...int) (*Restore, *RestoreReport, error) {
	restore := &Restore{
		Cluster: cluster, Regions: regions, Sources: []*backup.Archive{source},
		OutputDirectory: filepath.Join(t.TempDir(), "restored"), Logger: log.New(t.Output(), "", 0),
	}
	report, err := restore.Run(t.Context())
	return restore, report, err
}

// addRegion returns a cluster of us, to which eu has been added up to state.
func addRegion(t *testing.T, state config.RegionState) *config.Cluster {
	cluster := configtest.NewCluster(1, 3, 3, "us").NewSuccessor()
	region, err := cluster.AppendRegion(configtest.NewCluster(1, 3, 3, "us", "eu").Regions[1], "")
	require.NoError(t, err)
	cluster.SetRegionState(region, state)
	return cluster
}

func TestRestoreRejectsAConfigurationFromBeforeTheBackupsRegions(t *testing.T) {
	cluster, vector := configtest.NewCluster(1, 3, 3, "us", "eu"), cut.Vector{backupTimestamp, backupTimestamp}
	inherited := postings.Posting{
		Kind: postings.KindDeposit, Timestamp: backupTimestamp, Amount: 1, Refusal: pb.Reason_account_not_found, AccountID: []byte("us.missing"),
		PaymentName: postings.NewName([]byte(postings.NewInheritedName(1, "order"))),
	}
	_, _, err := restoreBackup(t, cluster, writeBackup(t, cluster, vector, inherited.AppendTo(nil)), 0, 1)
	require.ErrorIs(t, err, rebuild.ErrRetirementUnknown)
	require.ErrorContains(t, err, `"eu.order"`)

	cluster = addRegion(t, config.RegionJoining)
	_, _, err = restoreBackup(t, cluster, writeBackup(t, cluster, vector), 0)
	require.ErrorContains(t, err, "from after its addition")
}

// The next added region takes that index, and starts its own stream at offset 0.
func TestRestoreLeavesTheStreamOfAnAbortedRegionEmpty(t *testing.T) {
	cluster := addRegion(t, config.RegionAborted)
	restore, _, err := restoreBackup(t, cluster, writeBackup(t, cluster, cut.Vector{backupTimestamp}), 0)
	require.NoError(t, err)
	require.Zero(t, restore.Planner.Gathered.Shards[0].Streams[1].End.Offset)
}

func TestRegionThatWasAddedAfterTheBackupLosesNothingBeforeIt(t *testing.T) {
	cluster := addRegion(t, config.RegionOpen)
	restore, report, err := restoreBackup(t, cluster, writeBackup(t, cluster, cut.Vector{backupTimestamp}), 0, 1)
	require.NoError(t, err)
	require.EqualValues(t, backupTimestamp, restore.Cluster.FindUnchangedTimestamp(cluster.GetRestoreLineage()))
	require.EqualValues(t, backupTimestamp, report.Regions[1].CompleteUntil.UnixNano())
}

// slowLink serves a stream of streamSize bytes. The responses in flight share its bandwidth equally.
type slowLink struct {
	pb.LedgerClient
	bytesPerSecond, streamSize int
	mutex                      sync.Mutex
	callCount, sentSize        int
}

func (l *slowLink) ReadStream(ctx context.Context, request *pb.ReadStreamRequest, _ ...grpc.CallOption) (*pb.ReadStreamResponse, error) {
	const stepsPerSecond = 100
	changeCallCount := func(change int) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.callCount += change
	}
	changeCallCount(1)
	defer changeCallCount(-1)
	size := min(128<<10, l.streamSize-int(request.Offset))
	for remaining := size; remaining > 0; {
		if !timing.WaitFor(ctx, time.Second/stepsPerSecond) {
			return nil, ctx.Err()
		}
		l.mutex.Lock()
		stepSize := min(remaining, l.bytesPerSecond/stepsPerSecond/l.callCount)
		remaining, l.sentSize = remaining-stepSize, l.sentSize+stepSize
		l.mutex.Unlock()
	}
	return &pb.ReadStreamResponse{Data: make([]byte, size), EndOffset: uint64(l.streamSize)}, nil
}

func TestStreamFetchWastesLittleOfASlowLink(t *testing.T) {
	for _, bitsPerSecond := range []int{300_000, 1_000_000, 10_000_000, 1_000_000_000} {
		synctest.Test(t, func(t *testing.T) {
			link := &slowLink{bytesPerSecond: bitsPerSecond / 8, streamSize: 16 << 20}
			fetch := (&Operator{Cluster: configtest.NewCluster(1, 3, 3, "us")}).newStreamFetch(backup.StreamCopy{}, false)
			for offset := 0; offset < link.streamSize; {
				data, _ := fetch.readChunk(t.Context(), link, uint64(offset))
				offset += len(data)
				require.Less(t, link.sentSize, link.streamSize*11/10, "%d bit/s", bitsPerSecond)
			}
			require.Equal(t, bitsPerSecond == 1_000_000_000, fetch.callCount == windowCallCount)
		})
	}
}
