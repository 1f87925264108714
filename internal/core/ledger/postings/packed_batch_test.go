package postings

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/stream"
)

func unpackRecords(packed []byte) (string, error) {
	reader := codec.NewReader(packed)
	// The buffer has stale content, and a long batch outgrows it.
	state := &BatchUnpacker{buffer: bytes.Repeat([]byte{0xa5}, 1<<10)}
	_, batch := state.ReadBatch(&reader, 1)
	return string(batch.Records), reader.Err()
}

func TestPackedBatchRestoresItsRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		backlog := stream.Backlog{Batch: stream.Batch{Start: stream.Cursor{Offset: 7, Hash: rapid.Uint32().Draw(t, "hash")}}}
		payloads := rapid.SliceOfN(rapid.SampledFrom([]byte("aaaaaaa.\xff")), 0, 140)
		for _, payload := range rapid.SliceOfN(payloads, 1, 20).Draw(t, "payloads") {
			backlog.Append(append(rapid.SliceOfN(rapid.Byte(), HeaderSize, matchBase).Draw(t, "header"), payload...))
		}
		// A declared hash cannot contradict its record, so the last one is computed.
		backlog.Append(make([]byte, HeaderSize))
		packed := AppendPackedBatch(nil, 0, backlog.Batch)
		records, err := unpackRecords(packed)
		require.NoError(t, err)
		require.Equal(t, string(backlog.Records), records)

		_, err = unpackRecords(packed[:rapid.IntRange(0, len(packed)-1).Draw(t, "length")])
		require.ErrorIs(t, err, codec.ErrMalformed)

		backlog.Records[len(backlog.Records)-stream.HashSize-1]++
		records, err = unpackRecords(AppendPackedBatch(nil, 0, backlog.Batch))
		require.NoError(t, err)
		require.Empty(t, records, "records that contradict their running hash")

		backlog.Append([]byte("short"))
		_, err = unpackRecords(append(AppendPackedBatch(nil, 0, backlog.Batch), packed...))
		require.ErrorIs(t, err, codec.ErrMalformed)
	})
}

func TestPackedTransferOmitsHashTimestampAndAccountPrefix(t *testing.T) {
	const recordCount, timestamp = 1000, uint64(500_000 * time.Hour)
	var backlog stream.Backlog
	for index := range uint64(recordCount) {
		payeeID := fmt.Sprintf("%s.customer-%d", []string{"us", "asia"}[index%2], index%10)
		posting := Posting{Kind: KindDebit, PaymentName: NewName([]byte(mintNameAt(timestamp, index))), Amount: 1000}
		posting.Timestamp, posting.Detail = timestamp+index, AppendPayeeList(nil, []*pb.Payee{{To: payeeID}})
		backlog.Append(posting.AppendTo(nil))
	}
	require.Equal(t, 45, len(backlog.Records)/recordCount)
	require.Equal(t, 25, len(AppendPackedBatch(nil, 0, backlog.Batch))/recordCount)
}

func TestPackedBatchRestoresShortRecordsWithCloseTimestamps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var backlog stream.Backlog
		names := rapid.SliceOfN(rapid.SampledFrom([]byte("aaaaaaaaaaaab.")), 70, 70)
		for range 40 {
			payload := binary.LittleEndian.AppendUint64([]byte{plainFirstByte}, rapid.Uint64Max(1<<57).Draw(t, "timestamp"))
			payload = append(payload, rapid.SliceOfN(rapid.Byte(), matchBase-HeaderSize, matchBase-HeaderSize).Draw(t, "fields")...)
			backlog.Append(append(payload, names.Draw(t, "name")[:rapid.IntRange(0, 70).Draw(t, "length")]...))
		}
		packed := AppendPackedBatch(nil, 0, backlog.Batch)
		records, err := unpackRecords(packed)
		require.NoError(t, err)
		require.Equal(t, string(backlog.Records), records)

		packed[rapid.IntRange(0, len(packed)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "value")
		require.NotPanics(t, func() { _, _ = unpackRecords(packed) })
	})
}
