package stream

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzAcceptBatch requires that a receiver accepts only a suffix of a batch, at its own cursor.
func FuzzAcceptBatch(f *testing.F) {
	var backlog Backlog
	backlog.Append([]byte("first"))
	middle := backlog.GetEnd()
	backlog.Append([]byte("second"))
	f.Add(middle.Offset, middle.Hash, uint64(0), uint32(0), backlog.Records)
	f.Add(uint64(2), uint32(0), uint64(0), uint32(0), backlog.Records)
	f.Add(uint64(0), uint32(0), middle.Offset, middle.Hash, backlog.Records)
	f.Fuzz(func(t *testing.T, offset uint64, hash uint32, startOffset uint64, startHash uint32, records []byte) {
		accepted, err := Cursor{offset, hash}.Accept(Batch{Cursor{startOffset, startHash}, records})
		if len(accepted) > 0 {
			require.NoError(t, err)
			require.True(t, bytes.HasSuffix(records, accepted))
			require.Equal(t, offset, startOffset+uint64(len(records)-len(accepted)))
		}
	})
}

// FuzzReadRecords requires that what a sender reads from well-formed records is well-formed too.
func FuzzReadRecords(f *testing.F) {
	f.Add(Cursor{}.AppendRecord(nil, []byte("payload")), uint8(3))
	f.Add(bytes.Repeat([]byte{0xff}, 20), uint8(0))
	f.Fuzz(func(t *testing.T, records []byte, extraSize uint8) {
		if len(records) < HashSize {
			return
		}
		visit := func([]byte) error { return nil }
		read, err := ReadRecords(&Backlog{Batch{Records: records}}, 0, 16+int(extraSize))
		if VisitRecords(records, visit) == nil {
			require.NoError(t, err)
			require.NotEmpty(t, read)
			require.NoError(t, VisitRecords(read, visit))
		}
	})
}
