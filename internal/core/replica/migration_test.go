package replica

import (
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

const nextVersion = version.Latest + 1

func readAllFiles(t *testing.T, fs storage.FS) map[string][]byte {
	names, err := fs.List()
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		file, err := fs.Open(name)
		require.NoError(t, err)
		contents[name], err = io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		require.NoError(t, err)
	}
	return contents
}

// formatAtVersion returns a disk of the first node with the given format version.
func formatAtVersion(t *testing.T, cluster *fuzzCluster, formatVersion version.Number) storage.FS {
	fs, record := memfs.New(), new(wire.NodeRecord)
	require.NoError(t, Format(fs, cluster.configuration, 0))
	wal, records, err := storage.OpenWAL(fs, &cluster.scheduler, storage.WALOptions{SegmentSize: 64 << 10})
	require.NoError(t, err)
	require.NoError(t, record.UnmarshalVT(records[nodeRecordKey][0]))
	record.FormatVersion = formatVersion
	wal.Append(nodeRecordKey, true, wire.Marshal(record))
	wal.Flush()
	require.NoError(t, cluster.scheduler.RunAll())
	return fs
}

// checkStoredFormat returns the error of a release that supports up to latest, for a copy of the host's disk.
func checkStoredFormat(host *Host, latest version.Number) error {
	options := storage.WALOptions{CheckRecords: newFormatCheck(latest)}
	_, _, err := storage.OpenWAL(host.options.FS.(*memfs.FS).Clone(), new(memfs.Scheduler), options)
	return err
}

func TestNewerDiskIsLeftUnchanged(t *testing.T) {
	cluster := newFuzzCluster()
	fs := formatAtVersion(t, cluster, nextVersion)
	require.NoError(t, storage.WriteFile(fs, "wal.added-by-next-release", []byte("data")))
	expected := readAllFiles(t, fs)
	_, openError := cluster.openHost(0, fs)
	salvageError := SalvageShards(fs, cluster.configuration, "", func(int) *archive.Cache { return nil }, func(SalvagedShard) error { return nil })
	formatError := Format(fs, cluster.configuration, 0)
	require.NoError(t, cluster.scheduler.RunAll())
	require.Equal(t, expected, readAllFiles(t, fs))
	for _, err := range []error{openError, salvageError, formatError} {
		require.ErrorIs(t, err, version.ErrUnsupported)
	}
}

func TestInitialDiskIsMigratedAtStart(t *testing.T) {
	cluster := newFuzzCluster()
	host, err := cluster.openHost(0, formatAtVersion(t, cluster, version.Initial))
	require.NoError(t, err)
	require.NoError(t, host.Flush())
	require.NoError(t, cluster.scheduler.RunAll())
	require.ErrorIs(t, checkStoredFormat(host, version.Initial), version.ErrUnsupported)
	require.NoError(t, checkStoredFormat(host, version.Latest))
}

func TestClusterVersionSpreadsAndMigratesDisks(t *testing.T) {
	cluster := newFuzzCluster()
	cluster.startHosts(t)
	upgraded, outdated := cluster.hosts[:len(cluster.hosts)-1], cluster.hosts[len(cluster.hosts)-1]
	for _, host := range upgraded {
		host.supportedVersions.Max = nextVersion
	}
	cluster.runTurns(t, 20, nil)
	for _, host := range upgraded {
		require.NoError(t, checkStoredFormat(host, version.Latest), "a downgrade must be possible until the cluster version is raised")
	}

	// Only the first host learns the version from its configuration.
	upgraded[0].Cluster = upgraded[0].Cluster.Clone()
	upgraded[0].Cluster.ClusterVersion = nextVersion
	cluster.runTurns(t, 40, nil)
	for _, host := range upgraded {
		require.Equal(t, nextVersion, host.getStatus().GetVersion().GetClusterVersion())
		require.ErrorIs(t, checkStoredFormat(host, version.Latest), version.ErrUnsupported)
	}
	require.NoError(t, outdated.Flush())
	require.NoError(t, checkStoredFormat(outdated, version.Latest))
	require.Regexp(t, "cluster version is .* not supported", outdated.getStatus().GetAlarms())
}

func TestUnknownCommandStopsReplicasWithItsCause(t *testing.T) {
	for expected, command := range map[string][]byte{
		"command type 255": {math.MaxUint8},
		"posting kind 255": ledger.AppendWrite(nil, &ledger.Write{Posting: postings.Posting{Kind: math.MaxUint8}}),
	} {
		cluster := newFuzzCluster()
		cluster.startHosts(t)
		require.True(t, cluster.hosts[0].findGroup(0).Propose(command))
		cluster.runTurns(t, 10, nil)
		err := cluster.hosts[0].Flush()
		require.ErrorIs(t, err, version.ErrUnsupported)
		require.ErrorContains(t, err, expected)
	}
}

func TestFailedTurnStoresAndSendsNothing(t *testing.T) {
	cluster := newFuzzCluster()
	cluster.startHosts(t)
	require.NoError(t, cluster.scheduler.RunAll())
	host := cluster.hosts[0]
	expected := readAllFiles(t, host.options.FS)
	host.replicas, cluster.messages = []groupReplica{&failingReplica{groupReplica: host.replicas[0], host: host}}, nil
	host.disk.storeNodeRecord()
	host.outbox.GetEnvelope(1, true)
	require.ErrorIs(t, host.Flush(), postings.ErrInvariant)
	require.NoError(t, cluster.scheduler.RunAll())
	require.Empty(t, cluster.messages)
	require.Equal(t, expected, readAllFiles(t, host.options.FS))
	require.False(t, host.shards[0].CanApply())
}

// failingReplica fails in the second pass of Host.Flush, which is the last one of an idle turn.
type failingReplica struct {
	groupReplica
	host       *Host
	flushCount int
}

func (r *failingReplica) Flush() {
	if r.flushCount++; r.flushCount == 2 {
		r.host.RecordFailure(postings.ErrInvariant)
	}
}
