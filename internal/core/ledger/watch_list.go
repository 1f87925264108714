package ledger

import (
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/wire"
)

// AppendWatchList appends the command that stores keys, in ascending order, as the accounts that shard may be watching. It decides no
// write, and needs cluster version 5.
func AppendWatchList(entry []byte, shard int, keys []uint32) []byte {
	entry = binary.AppendUvarint(binary.AppendUvarint(append(entry, commandWatchList), uint64(shard)), uint64(len(keys)))
	for _, key := range keys {
		entry = binary.AppendUvarint(entry, uint64(key))
	}
	return entry
}

func (l *Ledger) applyWatchList(reader *codec.Reader) {
	shard := reader.ReadUvarint(uint64(l.options.ShardCount - 1))
	keys := make([]uint32, reader.ReadUvarint(uint64(len(reader.GetUnread()))))
	for index := range keys {
		keys[index] = uint32(reader.ReadUvarint(math.MaxUint32))
	}
	l.credits[shard].watched = &wire.WatchedKeys{Keys: keys}
}

// GetWatchList returns the last list of AppendWatchList for shard, or nil. The caller must not modify it.
func (l *Ledger) GetWatchList(shard int) *wire.WatchedKeys { return l.credits[shard].watched }
