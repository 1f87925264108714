package ledger

import (
	"encoding/binary"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/wire"
)

// AppendWatchList appends the command that stores keys, in ascending order, as the accounts that shard may be watching. It decides no
// write, and needs cluster version 5.
func AppendWatchList(entry []byte, shard int, keys []uint32) []byte {
	return appendKeys(append(entry, commandWatchList), shard, keys)
}

// AppendWatchedKeys is like AppendWatchList, but adds keys to the stored list, which lacks them.
func AppendWatchedKeys(entry []byte, shard int, keys []uint32) []byte {
	return appendKeys(append(entry, commandWatchedKeys), shard, keys)
}

// MergeWatchedKeys returns a new list with the keys of stored, which may be nil, and added. Both are in ascending order.
func MergeWatchedKeys(stored *wire.WatchedKeys, added []uint32) *wire.WatchedKeys {
	remaining := stored.GetKeys()
	merged := make([]uint32, 0, len(remaining)+len(added))
	for _, key := range added {
		index, _ := slices.BinarySearch(remaining, key)
		merged, remaining = append(append(merged, remaining[:index]...), key), remaining[index:]
	}
	return &wire.WatchedKeys{Keys: append(merged, remaining...)}
}

func appendKeys(entry []byte, shard int, keys []uint32) []byte {
	entry = binary.AppendUvarint(binary.AppendUvarint(entry, uint64(shard)), uint64(len(keys)))
	for _, key := range keys {
		entry = binary.AppendUvarint(entry, uint64(key))
	}
	return entry
}

func (l *Ledger) applyWatchList(reader *codec.Reader, isAddition bool) {
	shard := reader.ReadUvarint(uint64(l.CountShards() - 1))
	keys := make([]uint32, reader.ReadUvarint(uint64(len(reader.GetUnread()))))
	for index := range keys {
		keys[index] = uint32(reader.ReadUvarint(math.MaxUint32))
	}
	if watched := &l.credits[shard].watched; isAddition {
		*watched = MergeWatchedKeys(*watched, keys)
	} else {
		*watched = &wire.WatchedKeys{Keys: keys}
	}
}

// GetWatchList returns the stored list for shard, or nil. The caller must not modify it.
func (l *Ledger) GetWatchList(shard int) *wire.WatchedKeys { return l.credits[shard].watched }
