package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

var testCluster = configtest.NewCluster(1, 3, 3, "us")

func encodeDeposits(amounts ...int64) (records []byte) {
	for _, amount := range amounts {
		deposit := postings.Posting{Kind: postings.KindDeposit, Timestamp: uint64(amount), Amount: amount}
		records = stream.Cursor{}.Advance(records).AppendRecord(records, deposit.AppendTo(nil))
	}
	return records
}

// newSource returns 7 bytes at a time, which splits every record.
func newSource(data []byte) Source {
	return func(offset uint64) ([]byte, error) {
		return data[min(int(offset), len(data)):min(int(offset)+7, len(data))], nil
	}
}

func newArchive(t *testing.T, term uint64, records []byte) *Archive {
	archive, err := Open(t.TempDir(), testCluster, true)
	require.NoError(t, err)
	t.Cleanup(func() { _ = archive.Close() })
	archive.Shards[0].Term = term
	require.NoError(t, archive.Extend(0, 0, newSource(records)))
	return archive
}

func readAll(t *testing.T, archive *Archive) (all []byte) {
	require.NoError(t, archive.VisitRecords(0, 0, func(records []byte) error {
		all = append(all, records...)
		return nil
	}))
	return all
}

func TestInterruptedExtensionIsOverwritten(t *testing.T) {
	archive := newArchive(t, 0, encodeDeposits(1))
	require.NoError(t, archive.Save())
	require.NoError(t, archive.Extend(0, 0, newSource(encodeDeposits(1, 8, 9))))
	_, err := Open(archive.Directory, testCluster, false)
	require.ErrorContains(t, err, "in use")
	require.NoError(t, archive.Close())

	reopened, err := Open(archive.Directory, testCluster, true)
	require.NoError(t, err)
	defer reopened.Close()
	require.NoError(t, reopened.Extend(0, 0, newSource(encodeDeposits(1, 2))))
	require.Equal(t, encodeDeposits(1, 2), readAll(t, reopened))
}

func TestVerifyFindsEveryDamagedByte(t *testing.T) {
	records := encodeDeposits(1, 2, 3)
	archive := newArchive(t, 0, records)
	for index := range records {
		damaged := bytes.Clone(records)
		damaged[index] ^= 0x10
		for _, content := range [][]byte{damaged, records[:index]} {
			require.NoError(t, os.WriteFile(archive.getPath(0, 0), content, 0o600))
			require.Error(t, archive.Verify(), "byte %d", index)
		}
	}
}

func TestMergePrefersTheReplicaWithTheHigherTerm(t *testing.T) {
	merged := newArchive(t, 0, nil)
	shards, err := (&Gatherer{Archive: merged, Sources: []*Archive{
		newArchive(t, 1, encodeDeposits(1, 7, 8, 9)), newArchive(t, 2, encodeDeposits(1, 2, 3)), newArchive(t, 0, encodeDeposits(1)),
	}}).GatherStreams()
	require.NoError(t, err)
	require.Len(t, shards[0].Warnings, 1)
	require.Equal(t, encodeDeposits(1, 2, 3), readAll(t, merged))
}

func TestOpenRejectsOtherDirectories(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600))
	_, err := Open(directory, testCluster, true)
	require.ErrorContains(t, err, "notes.txt")

	archive, other := newArchive(t, 0, nil), testCluster.Clone()
	require.NoError(t, archive.Close())
	other.ID = "other"
	_, err = Open(archive.Directory, other, false)
	require.ErrorContains(t, err, "cluster_id")
}

func FuzzReadRecords(f *testing.F) {
	f.Add(encodeDeposits(1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		var summary history.StreamSummary
		if readRecords(newSource(data), &summary, 2, func([]byte) error { return nil }) == nil {
			require.EqualValues(t, len(data), summary.End.Offset)
		}
	})
}

func TestArchiveOpensAfterARegionIsAdded(t *testing.T) {
	directory, grown := t.TempDir(), configtest.NewCluster(2, 3, 3, "us", "eu", "sa")
	original, err := Open(directory, configtest.NewCluster(2, 3, 3, "us", "eu"), true)
	require.NoError(t, err)
	require.NoError(t, original.Close())
	_, err = Open(directory, grown, false)
	require.ErrorContains(t, err, "expected 2 shards of 3 streams")

	grown.InitialRegionCount = 2
	reopened, err := Open(directory, grown, false)
	require.NoError(t, err)
	defer reopened.Close()
	for _, shard := range reopened.Shards {
		require.Len(t, shard.Streams, 3)
	}
}
