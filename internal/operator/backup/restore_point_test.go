package backup

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// findUploadedPoint uploads a restore point of a shard of us with the layout of uploader, and reports whether a restore with cluster uses it.
func findUploadedPoint(t *testing.T, uploader, cluster *config.Cluster, source *Archive) (bool, error) {
	c := ledgertest.NewArchivingCluster(t)
	ledgertest.AddDeposits(c, 100)
	c.ArchiveHistory(ledgertest.US)
	shard := c.GetShard(ledgertest.US)
	require.NoError(t, shard.RaiseLayout(new(ledger.NewOptions(uploader, ledgertest.US, shard.GetShard())).GetLayout()))
	c.UploadRestorePoint(ledgertest.US)
	read := ObjectReader(func(region int, name string, offset, length int) ([]byte, error) {
		object, found := c.Stores[region].Objects[name]
		if !found {
			return nil, os.ErrNotExist
		}
		return object[min(offset, len(object)):min(offset+length, len(object))], nil
	})
	point, err := read.findRestorePoint(cluster, ledgertest.US, shard.GetShard(), source)
	return point != nil, err
}

// The restore point would hide the IDs of eu that us has decided since.
func TestRestoreSkipsARestorePointFromAfterAnUnknownRetirement(t *testing.T) {
	copied := history.StreamSummary{}
	copied.End.Offset = math.MaxUint64
	source := new(Archive)
	source.Cut = &cut.Cut{Vector: cut.Vector{math.MaxUint64, math.MaxUint64}}
	for range ledgertest.ShardCount {
		source.Shards = append(source.Shards, ShardManifest{Streams: []history.StreamSummary{copied, copied}})
	}
	newCluster := func(state config.RegionState, generation uint32) *config.Cluster {
		cluster := configtest.NewCluster(ledgertest.ShardCount, 3, 3, "us", "eu")
		cluster.Regions[ledgertest.EU].Lifecycle = config.Lifecycle{State: state, Generation: generation}
		return cluster
	}
	retired := newCluster(config.RegionRetired, 0)
	for cluster, expected := range map[*config.Cluster]bool{retired: true, newCluster(config.RegionSealed, 0): false, newCluster(config.RegionDraining, 1): true} {
		isUsed, err := findUploadedPoint(t, retired, cluster, source)
		require.NoError(t, err)
		require.Equal(t, expected, isUsed, "%+v", cluster.Regions[ledgertest.EU].Lifecycle)
	}
}

func TestRestoreSkipsARestorePointWithMoreRegionsOnlyIfAnEarlierRestoreHasDiscardedIt(t *testing.T) {
	uploader, cluster := configtest.NewCluster(ledgertest.ShardCount, 3, 3, "us", "eu"), configtest.NewCluster(ledgertest.ShardCount, 3, 3, "us")
	_, err := findUploadedPoint(t, uploader, cluster, nil)
	require.ErrorIs(t, err, history.ErrRegionAdded)

	cluster.Regions[ledgertest.US].Restore = config.Restore{Count: 1, LostPeriods: []config.LostPeriod{{After: 1, Until: 2, RestorePointLimit: 1}}}
	isUsed, err := findUploadedPoint(t, uploader, cluster, nil)
	require.NoError(t, err)
	require.False(t, isUsed)
}
