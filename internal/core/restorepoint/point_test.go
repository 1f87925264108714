package restorepoint_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/archive/archivetest"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

type blockingStore struct{ *archivetest.Store }

func (s blockingStore) WaitForRequests() { s.RunRound() }

func TestRestorePointOpensAfterARegionIsAdded(t *testing.T) {
	c := ledgertest.NewArchivingCluster(t)
	ledgertest.AddDeposits(c, 100)
	c.ArchiveHistory(ledgertest.US)
	source, store := c.GetShard(ledgertest.US), c.Stores[ledgertest.US]
	c.UploadRestorePoint(ledgertest.US)

	options, scheduler := source.Options, new(storage.InlineScheduler)
	options.InitialRegionCount, options.RegionCount = ledgertest.RegionCount, ledgertest.RegionCount+1
	options.FS, options.Scheduler, options.Archive = memfs.New(), scheduler, archive.NewBlockingCache(blockingStore{store})
	point, err := restorepoint.Open(options, 0, new(config.Restore))
	require.NoError(t, err)
	require.Equal(t, source.History.GetStreamEnd(ledgertest.US), point.GetStreamSummary(ledgertest.US).End)
	records, err := point.ReadStream(ledgertest.RegionCount, 0)
	require.NoError(t, err)
	require.Empty(t, records)

	restored, err := ledger.Open(options, nil, nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(point.CopyTo(restored, scheduler), restored.RaiseLayout(options.GetLayout()), restored.Files.FinishCatchUp(scheduler)))
	require.Equal(t, c.GetAccount(ledgertest.US, ledgertest.Alice), restored.Accounts.GetAccount(c.GetKey(ledgertest.US, ledgertest.Alice)))
}
