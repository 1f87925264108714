package sim

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// salvageRun has a stopped server of us, and the archive of its intact disk.
type salvageRun struct {
	*repairRun
	intact *backup.Archive
}

func startSalvageRun(t *testing.T) salvageRun {
	r := salvageRun{repairRun: startRepairRun(t)}
	// These stay in the Raft log, and applying them reads the index.
	r.writes = r.writes[repairAccountCount:][:depositAccountCount]
	for _, write := range r.writes {
		write.GetDeposit().Id += "-last"
	}
	r.sendWrites()
	r.servers[0].killProcess()
	var err error
	r.intact, err = r.salvageDisk(r.servers[0].disk.Clone())
	require.NoError(t, err)
	return r
}

func (r salvageRun) openArchive() *backup.Archive {
	archive, err := backup.Open(filepath.Join(r.t.TempDir(), "archive"), r.cluster, true)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, archive.Close()) })
	return archive
}

func (r salvageRun) salvageDisk(disk *memfs.FS) (*backup.Archive, error) {
	archive := r.openArchive()
	err := archive.Salvage(disk, r.cluster, r.servers[0].name, r.getObjectReader(), false)
	require.NoError(r.t, archive.Verify())
	require.Equal(r.t, err != nil, len(backup.ListPartialSalvages([]*backup.Archive{archive})) > 0, "warning after the error %v", err)
	return archive, err
}

// salvageDamaged salvages a copy of the disk in which damage has changed each file that matches pattern.
func (r salvageRun) salvageDamaged(pattern string, damage func(disk *memfs.FS, name string)) (*backup.Archive, error) {
	disk := r.servers[0].disk.Clone()
	for _, name := range r.listFiles(0, pattern) {
		damage(disk, name)
	}
	damaged := disk.Clone()
	archive, err := r.salvageDisk(disk)
	for _, name := range slices.DeleteFunc(r.listFiles(0, "shard-*"), func(name string) bool { return !isHistoryFile(name) }) {
		require.True(r.t, bytes.Equal(damaged.GetContent(name), disk.GetContent(name)), "salvage has changed %s", name)
	}
	return archive, err
}

func flipBitInEveryBlock(disk *memfs.FS, name string) {
	for block := range slices.Chunk(disk.GetContent(name), diskBlockSize) {
		block[10] ^= 4
	}
}

func clearBlock(index int) func(disk *memfs.FS, name string) {
	return func(disk *memfs.FS, name string) { clear(disk.GetContent(name)[index*diskBlockSize:][:diskBlockSize]) }
}

func (r salvageRun) removeFile(disk *memfs.FS, name string) { require.NoError(r.t, disk.Remove(name)) }

func TestSalvageLosesNothingToFlippedBitsOrDerivedFiles(t *testing.T) {
	r := startSalvageRun(t)
	for _, test := range []struct {
		pattern string
		damage  func(disk *memfs.FS, name string)
	}{
		{"shard-0.index*", flipBitInEveryBlock},
		{"shard-0.image*", flipBitInEveryBlock},
		{"shard-0.stream-0", flipBitInEveryBlock},
		{"shard-0.arrivals", flipBitInEveryBlock},
		{"*", flipBitInEveryBlock},
		{"shard-*.i*", r.removeFile},
	} {
		archive, err := r.salvageDamaged(test.pattern, test.damage)
		require.NoError(t, err, test.pattern)
		require.Equal(t, r.intact.Shards, archive.Shards, test.pattern)
	}
}

func TestSalvageReportsLostFilesAndCopiesTheRest(t *testing.T) {
	r := startSalvageRun(t)
	getLength := func(archive *backup.Archive, shard int) uint64 {
		return archive.Shards[shard].Streams[regionUS].End.Offset
	}
	const maxLostLength = 2 * diskBlockSize // The partial last block, and CheckpointBytes.

	archive, err := r.salvageDamaged("shard-0.[ai]*", r.removeFile)
	require.ErrorContains(t, err, "shard-0.arrivals")
	require.Equal(t, r.intact.Shards[1], archive.Shards[1])
	require.InDelta(t, getLength(r.intact, 0), getLength(archive, 0), maxLostLength)

	archive, err = r.salvageDamaged("wal.*", r.removeFile)
	require.ErrorContains(t, err, "write-ahead log")
	for shard := range archive.Shards {
		require.InDelta(t, getLength(r.intact, shard), getLength(archive, shard), maxLostLength)
	}

	archive, err = r.salvageDamaged("wal.manifest", r.removeFile)
	require.ErrorContains(t, err, "wal.manifest is missing")
	require.Equal(t, r.intact.Shards, archive.Shards)
}

func TestRestoreJoinsSalvagedDisksWithDifferentLostBlocks(t *testing.T) {
	r := startSalvageRun(t)
	gatherer := backup.Gatherer{Archive: r.openArchive()}
	for block := range 2 {
		archive, err := r.salvageDamaged("shard-0.stream-0", clearBlock(block))
		require.ErrorContains(t, err, "shard 0: 4088 bytes of the stream of us")
		gatherer.Sources = append(gatherer.Sources, archive)
	}
	gathered, err := gatherer.GatherStreams()
	require.NoError(t, err)
	for shard, expected := range r.intact.Shards {
		require.Empty(t, gathered[shard].Warnings)
		require.Equal(t, expected.Streams, gatherer.Archive.Shards[shard].Streams)
	}
}
