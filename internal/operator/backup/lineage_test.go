package backup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// newRestoredCluster returns testCluster after a restore that has kept the records up to each of timestamps.
func newRestoredCluster(timestamps ...uint64) *config.Cluster {
	cluster := testCluster
	for _, timestamp := range timestamps {
		cluster = cluster.NewSuccessor()
		cluster.MarkRestored(0)
		cluster.AddLostPeriod(0, config.LostPeriod{After: timestamp, Until: timestamp + 5, HistoryID: cluster.Version}, time.Unix(0, 0))
	}
	return cluster
}

// newSourceOfHistory returns a salvaged disk, or a backup if term is 0.
func newSourceOfHistory(t *testing.T, cluster *config.Cluster, term uint64, amounts ...int64) *Archive {
	source := newArchive(t, term, encodeDeposits(amounts...))
	if source.RecordRestores(cluster); term == 0 {
		source.Cut = new(cut.Cut)
	}
	return source
}

func gatherSources(t *testing.T, cluster *config.Cluster, sources ...*Archive) (records []byte, warnings []string, _ error) {
	builder := &LocalBuilder{Gatherer: Gatherer{Archive: newArchive(t, 0, nil), Sources: sources}, Cluster: cluster}
	shards, err := builder.GatherStreams(cut.Vector{})
	if err != nil {
		return nil, nil, err
	}
	return readAll(t, builder.Archive), shards[0].Warnings, nil
}

func TestSourceFromBeforeARestoreAddsOnlyWhatThatKept(t *testing.T) {
	restored := newRestoredCluster(2)
	for name, testCase := range map[string]struct{ disk, expected []int64 }{
		"the disk continues after the fork": {[]int64{1, 2, 20, 21}, []int64{1, 2, 20, 21}},
		"the disk ends at the fork":         {[]int64{1, 2}, []int64{1, 2}},
		"the disk ends before the fork":     {[]int64{1}, []int64{1, 2}},
	} {
		records, warnings, err := gatherSources(t, restored, newSourceOfHistory(t, testCluster, 0, 1, 2, 3, 4, 5), newSourceOfHistory(t, restored, 7, testCase.disk...))
		require.NoError(t, err, name)
		require.Equal(t, encodeDeposits(testCase.expected...), records, name)
		require.Len(t, warnings, 1, name)
	}
}

func TestRepeatedRestoreKeepsAllOfTheOldDisks(t *testing.T) {
	records, warnings, err := gatherSources(t, newRestoredCluster(2, 2), newSourceOfHistory(t, testCluster, 7, 1, 2, 3, 4))
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2, 3, 4), records)
	require.Empty(t, warnings)
}

func TestSourceFromAfterTheConfigurationIsAnError(t *testing.T) {
	// A single backup returns all regions to its cut.
	for _, term := range []uint64{7, 0} {
		_, _, err := gatherSources(t, testCluster, newSourceOfHistory(t, newRestoredCluster(2), term, 1, 2))
		require.ErrorContains(t, err, "pass the newest cluster.json")
	}
}

func TestBackupThatContradictsItsHistoryIsAnError(t *testing.T) {
	_, _, err := gatherSources(t, testCluster, newSourceOfHistory(t, testCluster, 0, 1, 2), newSourceOfHistory(t, testCluster, 0, 1, 3, 4))
	require.ErrorIs(t, err, stream.ErrFork)
}

func TestReplicaWithALaterEntryEndsTheStreamOfADeposedLeader(t *testing.T) {
	deposed, successor := newSourceOfHistory(t, testCluster, 1, 1, 2, 3), newSourceOfHistory(t, testCluster, 2, 1, 2)
	deposed.CompleteShards, successor.CompleteShards, deposed.Shards[0].Committed = []int{0}, []int{0}, &successor.Shards[0].Streams[0]
	records, _, err := gatherSources(t, testCluster, deposed, successor)
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2), records)

	successor.CompleteShards = nil
	records, _, err = gatherSources(t, testCluster, deposed, successor)
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2, 3), records, "a damaged disk may lack committed entries")
}

func TestCompareStreamFindsADifferenceUnderEqualHashes(t *testing.T) {
	records := encodeDeposits(1, 2, 3)
	archive, offset := newArchive(t, 0, records), uint64(0)
	require.NoError(t, archive.CompareStream(0, 0, &offset, newSource(encodeDeposits(1, 2, 3, 4))))
	require.EqualValues(t, len(records), offset)

	records[len(encodeDeposits(1))+2]++
	require.ErrorIs(t, archive.CompareStream(0, 0, new(uint64), newSource(records)), stream.ErrFork)
}

func TestReportReachesBackToEarlierLostPeriods(t *testing.T) {
	cluster := newRestoredCluster(100)
	builder := &LocalBuilder{
		Gatherer: Gatherer{Archive: newArchive(t, 0, nil)}, Cluster: cluster, OpenScratch: func() (storage.FS, error) { return memfs.New(), nil },
		OpenDisk: func(config.NodeID) (storage.FS, error) { return memfs.New(), nil },
	}
	_, err := builder.GatherStreams(cut.Vector{})
	require.NoError(t, err)
	streams := []history.StreamSummary{{Marker: cut.Cut{Vector: cut.Vector{300}}}}
	planner := &Planner{Builder: builder, Regions: []int{0}}
	planner.storeGatheredShards([]GatheredShard{{Streams: streams, Committed: streams}})
	fence, err := planner.NewFence(cluster, time.Now())
	require.NoError(t, err)
	report, err := planner.Rebuild(fence, 0, time.Now())
	require.NoError(t, err)
	require.Equal(t, convertTimestamp(100), report.CompleteUntil)
	require.Equal(t, convertTimestamp(300), report.HistoryUntil)
	require.Equal(t, []LostPeriod{{convertTimestamp(100), convertTimestamp(105)}}, report.EarlierLostPeriods)
}

func TestUncommittedTailHidesNoCommittedRecords(t *testing.T) {
	deposed, withoutLog := newSourceOfHistory(t, testCluster, 2, 1, 9), newSourceOfHistory(t, testCluster, 1, 1, 2, 3)
	deposed.CompleteShards, deposed.Shards[0].Committed = []int{0}, &newArchive(t, 0, encodeDeposits(1)).Shards[0].Streams[0]
	records, _, err := gatherSources(t, testCluster, deposed, withoutLog)
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2, 3), records)
}

func TestSourceFromBeforeAFenceDoesNotExtendTheFencedStream(t *testing.T) {
	fenced := testCluster.NewSuccessor()
	fenced.MarkRestored(0)
	fenced.AddLostPeriod(0, config.LostPeriod{After: 2, Until: 9}, time.Unix(0, 0))
	fenced.Regions[0].Restore.DownVersion = fenced.Version
	kept := encodeDeposits(1, 3)
	kept = stream.Cursor{}.Advance(kept).AppendRecord(kept, postings.AppendMarker(nil, &cut.Cut{Number: 1, Vector: cut.Vector{2}}, 0, 1))
	later := postings.Posting{Kind: postings.KindDeposit, Timestamp: 4, Amount: 4}
	source := newArchive(t, 0, stream.Cursor{}.Advance(kept).AppendRecord(slices.Clone(kept), later.AppendTo(nil)))
	source.RecordRestores(testCluster)
	records, warnings, err := gatherSources(t, fenced, source)
	require.NoError(t, err)
	require.Equal(t, kept, records)
	require.Len(t, warnings, 1)
}

// newPlannerWithSurplus returns a planner whose history has a credit without a debit, and its fence. Each opened disk increments *diskCount.
func newPlannerWithSurplus(t *testing.T, diskCount *int) (*Planner, *config.Cluster) {
	var records []byte
	for _, posting := range []postings.Posting{
		{Kind: postings.KindOpening, Timestamp: 1, AccountID: []byte("us.a"), Detail: postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), nil)},
		{Kind: postings.KindCredit, Timestamp: 2, Amount: 7, Detail: []byte("us.b")},
	} {
		records = stream.Cursor{}.Advance(records).AppendRecord(records, posting.AppendTo(nil))
	}
	records = stream.Cursor{}.Advance(records).AppendRecord(records, postings.AppendMarker(nil, &cut.Cut{Number: 1, Vector: cut.Vector{2}}, 0, 1))
	planner := &Planner{Regions: []int{0}, Builder: &LocalBuilder{
		Gatherer: Gatherer{Archive: newArchive(t, 0, records)}, Cluster: testCluster, OpenScratch: func() (storage.FS, error) { return memfs.New(), nil },
		OpenDisk: func(config.NodeID) (storage.FS, error) { *diskCount++; return memfs.New(), nil },
	}}
	_, err := planner.GatherStreams()
	require.NoError(t, err)
	fence, err := planner.NewFence(testCluster, time.Now())
	require.NoError(t, err)
	return planner, fence
}

func TestFailedCheckWritesNoDisk(t *testing.T) {
	diskCount := 0
	planner, fence := newPlannerWithSurplus(t, &diskCount)
	_, err := planner.Rebuild(fence, 0, time.Now())
	require.ErrorIs(t, err, ErrCheckFailed)
	require.Zero(t, diskCount)

	planner.AcceptsFailedChecks = true
	report, err := planner.Rebuild(fence, 0, time.Now())
	require.NoError(t, err)
	require.Len(t, report.FailedChecks, 1)
	require.Positive(t, diskCount)
}

func TestLaterRecordOfAnotherShardLimitsAnEarlierSource(t *testing.T) {
	builder := &LocalBuilder{
		Gatherer: Gatherer{Archive: newArchive(t, 0, nil), Sources: []*Archive{newSourceOfHistory(t, testCluster, 7, 1, 2, 3, 4)}}, Cluster: newRestoredCluster(2),
	}
	shards, err := builder.GatherStreams(cut.Vector{6})
	require.NoError(t, err)
	require.True(t, shards[0].UsesEarlierHistory)
	require.Equal(t, encodeDeposits(1, 2, 3, 4), readAll(t, builder.Archive))

	_, err = builder.GatherStreams(cut.Vector{7})
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2), readAll(t, builder.Archive))
}

// newFenceFromSources returns the configuration of a restore of us that has gathered sources.
func newFenceFromSources(t *testing.T, sources ...*Archive) *config.Cluster {
	return newLaterFence(t, testCluster, sources...)
}

func newLaterFence(t *testing.T, cluster *config.Cluster, sources ...*Archive) *config.Cluster {
	cluster = cluster.Clone()
	cluster.ClusterVersion = version.V5
	planner := &Planner{Regions: []int{0}, Builder: &LocalBuilder{Gatherer: Gatherer{Archive: newArchive(t, 0, nil), Sources: sources}, Cluster: cluster}}
	_, err := planner.GatherStreams()
	require.NoError(t, err)
	fence, err := planner.NewFence(cluster, time.Now())
	require.NoError(t, err)
	return fence
}

// No marker covers any of the deposits, so all of them are above the floor of the first attempt.
func TestLaterRestoreKeepsWhatTheFirstKeptAboveItsFloor(t *testing.T) {
	fence := newFenceFromSources(t, newSourceOfHistory(t, testCluster, 7, 1, 2, 3))
	longerDisk := newSourceOfHistory(t, testCluster, 7, 1, 2, 3, 4)
	records, _, err := gatherSources(t, fence, longerDisk, newSourceOfHistory(t, fence, 9))
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2, 3), records, "beside an installed disk without this shard")

	records, _, err = gatherSources(t, fence, longerDisk, newSourceOfHistory(t, fence, 0, 1))
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2, 3, 4), records, "beside a backup from after the fence")
}

func TestConfigurationOfASalvageDatesItsCopiesOfOtherOrigins(t *testing.T) {
	fence := newFenceFromSources(t, newSourceOfHistory(t, testCluster, 7, 1))
	fence.Regions[0].Restore.DownVersion = fence.Version
	salvaged := newArchive(t, 7, encodeDeposits(1, 2))
	require.NoError(t, errors.Join(salvaged.Save(), testCluster.Save(salvaged.GetConfigPath()), salvaged.Close()))
	reopened, err := Open(salvaged.Directory, fence, false)
	require.NoError(t, err)
	defer reopened.Close()
	records, _, err := gatherSources(t, fence, reopened)
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1), records)
}

func TestAbandonedRestoreLimitsNoLaterOne(t *testing.T) {
	disk := newSourceOfHistory(t, testCluster, 7, 1, 2, 3)
	first := newFenceFromSources(t, newSourceOfHistory(t, testCluster, 7, 1))
	second := newLaterFence(t, first, disk)
	records, _, err := gatherSources(t, second, disk, newSourceOfHistory(t, second, 9))
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1, 2, 3), records)

	second = newLaterFence(t, first, disk, newSourceOfHistory(t, first, 8, 1, 20, 21))
	records, _, err = gatherSources(t, second, disk, newSourceOfHistory(t, second, 9))
	require.NoError(t, err)
	require.Equal(t, encodeDeposits(1), records, "the region has continued after the first restore")
}
