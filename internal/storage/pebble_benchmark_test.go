package storage_test

import (
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"
)

// BenchmarkPebbleHistory is BenchmarkHistory on Pebble. Run it with -benchtime 1x.
func BenchmarkPebbleHistory(b *testing.B) {
	b.Run("random", func(b *testing.B) { benchmarkHistory(b, openPebbleHistory, false) })
	b.Run("ordered", func(b *testing.B) { benchmarkHistory(b, openPebbleHistory, true) })
}

// pebbleHistory maps (name, account) to an ordinal, and (account, ordinal) to a posting. They are separate databases,
// so that time-ordered names are never compacted together with postings. The Raft log replaces Pebble's own.
type pebbleHistory struct {
	b               *testing.B
	names, postings pebbleTable
	key             []byte
}

type pebbleTable struct {
	database *pebble.DB
	batch    *pebble.Batch
	// iterator is reused, which is several times faster than Get for absent keys.
	iterator *pebble.Iterator
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebbleHistory(b *testing.B, directory string) historyStore {
	h := &pebbleHistory{b: b}
	for name, table := range map[string]*pebbleTable{"names": &h.names, "postings": &h.postings} {
		options := &pebble.Options{
			DisableWAL: true, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4, CacheSize: 256 << 20, LBaseMaxBytes: 256 << 20,
			L0StopWritesThreshold: 100, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger},
		}
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		var err error
		table.database, err = pebble.Open(filepath.Join(directory, name), options)
		require.NoError(b, err)
		table.batch = table.database.NewBatch()
		b.Cleanup(func() {
			require.NoError(b, table.iterator.Close())
			require.NoError(b, table.database.Close())
		})
	}
	return h
}

func (h *pebbleHistory) getNameKey(account uint64, name []byte) []byte {
	h.key = binary.BigEndian.AppendUint32(append(h.key[:0], name...), uint32(account))
	return h.key
}

func (h *pebbleHistory) getPostingKey(account, ordinal uint64) []byte {
	h.key = binary.BigEndian.AppendUint64(h.key[:0], account<<32|ordinal)
	return h.key
}

func (h *pebbleHistory) appendPosting(account, ordinal uint64, name, posting []byte, isDebit bool) {
	err := h.postings.batch.Set(h.getPostingKey(account, ordinal), posting, nil)
	if isDebit && err == nil {
		var value [4]byte
		binary.BigEndian.PutUint32(value[:], uint32(ordinal))
		err = h.names.batch.Set(h.getNameKey(account, name), value[:], nil)
	}
	if err != nil {
		h.b.Fatal(err)
	}
}

func (h *pebbleHistory) finishBatch() {
	for _, table := range []*pebbleTable{&h.names, &h.postings} {
		require.NoError(h.b, table.batch.Commit(pebble.NoSync))
		table.batch.Reset()
	}
}

func (h *pebbleHistory) waitUntilIdle() {
	for _, table := range []*pebbleTable{&h.names, &h.postings} {
		require.NoError(h.b, table.database.Flush())
		for idleCount := 0; idleCount < 5; idleCount++ {
			if time.Sleep(100 * time.Millisecond); table.database.Metrics().Compact.NumInProgress > 0 {
				idleCount = 0
			}
		}
		var err error
		table.iterator, err = table.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
		require.NoError(h.b, err)
	}
}

func (h *pebbleHistory) findPayment(account uint64, name []byte) []byte {
	if !h.names.iterator.SeekPrefixGE(h.getNameKey(account, name)) {
		return nil
	}
	if !h.postings.iterator.SeekPrefixGE(h.getPostingKey(account, uint64(binary.BigEndian.Uint32(h.names.iterator.Value())))) {
		return nil
	}
	return h.postings.iterator.Value()
}

func (h *pebbleHistory) listPostings(account, firstOrdinal uint64, visit func(uint64, []byte)) {
	iterator := h.postings.iterator
	for count, valid := 0, iterator.SeekGE(h.getPostingKey(account, firstOrdinal)); valid && count < historyPageSize; count, valid = count+1, iterator.Next() {
		visit(uint64(binary.BigEndian.Uint32(iterator.Key()[4:])), iterator.Value())
	}
}
