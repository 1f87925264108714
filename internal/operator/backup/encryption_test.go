package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
)

var testKey = credentials.ArchiveKey(bytes.Repeat([]byte{1}, 32))

const testPaymentName = "confidential-payment-name"

// encodeLongStream returns a stream of more than size bytes.
func encodeLongStream(size int) (records []byte) {
	deposit := postings.Posting{Kind: postings.KindDeposit, Amount: 1, PaymentName: postings.NewName([]byte(testPaymentName))}
	for end := (stream.Cursor{}); len(records) <= size; end = end.Advance(records[end.Offset:]) {
		records = end.AppendRecord(records, deposit.AppendTo(nil))
	}
	return records
}

func extendArchive(archive *Archive, records []byte) error {
	return archive.Extend(0, 0, func(offset uint64) ([]byte, error) { return records[offset:], nil })
}

func TestEncryptionKeepsStreamsAndFragments(t *testing.T) {
	records, archive := encodeLongStream(chunkSize), newArchive(t, 0, nil)
	require.NoError(t, extendArchive(archive, records))
	// As if all after the first record were fragments.
	fragment := Fragment{Start: 1000, End: uint64(len(records))}
	archive.Shards[0].Streams[0], archive.Shards[0].Fragments = history.StreamSummary{}, []Fragment{fragment}
	require.NoError(t, extendArchive(archive, encodeLongStream(0)))
	require.NoError(t, archive.Encrypt(testKey))
	require.NoError(t, archive.Close())

	paths, err := filepath.Glob(filepath.Join(archive.Directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 3)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(content, []byte(testPaymentName)), path)
	}

	reopened, err := Open(archive.Directory, testCluster, false)
	require.NoError(t, err)
	defer reopened.Close()
	require.ErrorContains(t, reopened.Verify(), "needs its key")
	require.ErrorContains(t, reopened.Encrypt(make([]byte, 32)), "another key")
	require.NoError(t, reopened.SetKey(testKey))
	merged := newArchive(t, 0, encodeLongStream(int(fragment.Start)))
	_, err = (&Gatherer{Archive: merged, Sources: []*Archive{reopened}}).GatherStreams()
	require.NoError(t, err)
	require.True(t, bytes.Equal(records, readAll(t, merged)))
}

func TestIncrementalBackupReadsOnlyTheLastFile(t *testing.T) {
	archive := newArchive(t, 0, nil)
	require.NoError(t, archive.Encrypt(testKey))
	require.NoError(t, extendArchive(archive, encodeLongStream(chunkSize)))
	verified := archive.CopySummaries()
	require.NoError(t, os.Truncate(archive.getPath(0, 0)+".00000000", chunkSize/2))

	require.NoError(t, extendArchive(archive, encodeLongStream(2*chunkSize)))
	require.NoError(t, archive.VerifyAfter(verified))
	require.ErrorIs(t, archive.Verify(), storage.ErrCorrupt)

	require.NoError(t, os.Remove(archive.getPath(0, 0)+".00000002"))
	require.ErrorContains(t, extendArchive(archive, encodeLongStream(3*chunkSize)), "is shorter than")
}
