package payeetable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// The file of a Table has the buckets of each partition as they are in memory, a manifest, and a footer with the manifest's size and checksum.
const (
	footerSize      = 4 + 8
	maxManifestSize = 1 << 20
	// formatNumber is stored in the machine's byte order, like the buckets.
	formatNumber = 2
)

// errOtherIdentity means that the file's entries may name other accounts now.
var errOtherIdentity = errors.New("it has another format, or belongs to another cluster, region, layout or restore")

// manifest describes the file of a Table.
type manifest struct {
	identity string
	hashKey  [2]uint64
	// startKeys is that of the cursors, shard after shard, before the first partition was copied. classes and clock were taken after the last.
	startKeys []uint32
	classes   []valueClass
	clock     uint64
	// The cursors are valid for the slice of sliceDepth, which the node chose at the size limit narrowingLimit.
	sliceDepth, narrowingLimit int
	partitions                 []storedPartition
}

// storedPartition describes a partition that has entries.
type storedPartition struct {
	index, bucketCount, growthCount int
	checksum                        uint64
}

func getBucketBytes(buckets []bucket) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(buckets))), len(buckets)*bucketSize)
}

func encodeIdentity(identity string) []byte {
	return append(binary.NativeEndian.AppendUint32(nil, formatNumber), identity...)
}

// appendTo appends m and the footer.
func (m *manifest) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = codec.AppendBytes(buffer, encodeIdentity(m.identity))
	numbers := []uint64{m.hashKey[0], m.hashKey[1], m.clock, uint64(m.sliceDepth), uint64(m.narrowingLimit), uint64(len(m.startKeys))}
	for _, key := range m.startKeys {
		numbers = append(numbers, uint64(key))
	}
	numbers = append(numbers, uint64(len(m.classes)))
	for _, class := range m.classes {
		numbers = append(numbers, uint64(class.keyPrefix), uint64(class.currency))
	}
	for _, stored := range m.partitions {
		numbers = append(numbers, uint64(stored.index), uint64(stored.bucketCount), uint64(stored.growthCount), stored.checksum)
	}
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	checksum := xxhash.Sum64(buffer[start:])
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, uint32(len(buffer)-start)), checksum)
}

// readManifest returns the manifest of file, if that has the given identity and at most sizeLimit bytes of buckets.
func readManifest(file storage.File, identity string, sizeLimit int) (*manifest, error) {
	fileSize, err := file.Size()
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(fileSize, maxManifestSize+footerSize))
	if _, err := file.ReadAt(tail, fileSize-int64(len(tail))); err != nil {
		return nil, err
	}
	end := max(0, len(tail)-footerSize)
	footer := codec.NewReader(tail[end:])
	start, checksum := end-int(footer.ReadUint32()), footer.ReadUint64()
	if footer.Err() != nil || start < 0 || xxhash.Sum64(tail[start:end]) != checksum {
		return nil, fmt.Errorf("%w: the manifest has a wrong checksum", storage.ErrCorrupt)
	}
	reader := codec.NewReader(tail[start:end])
	if !bytes.Equal(reader.ReadBytes(), encodeIdentity(identity)) {
		return nil, errOtherIdentity
	}
	m, size := decodeManifest(&reader), 0
	for _, stored := range m.partitions {
		size += stored.bucketCount * bucketSize
	}
	if size > sizeLimit {
		return nil, fmt.Errorf("it has %d bytes, and the node's memory allows %d", size, sizeLimit)
	}
	return m, reader.Err()
}

func decodeManifest(reader *codec.Reader) *manifest {
	m := &manifest{hashKey: [2]uint64{reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64)}, clock: reader.ReadUvarint(math.MaxUint64)}
	m.sliceDepth, m.narrowingLimit = int(reader.ReadUvarint(segmentBits)), int(reader.ReadUvarint(math.MaxInt))
	for range reader.ReadUvarint(maxManifestSize) {
		m.startKeys = append(m.startKeys, uint32(reader.ReadUvarint(math.MaxUint32)))
	}
	for range reader.ReadUvarint(maxClassCount) {
		m.classes = append(m.classes, valueClass{postings.AccountKey(reader.ReadUvarint(math.MaxUint32)), money.Currency(reader.ReadUvarint(math.MaxUint16))})
	}
	for reader.HasMore() && reader.Err() == nil {
		m.partitions = append(m.partitions, storedPartition{
			index: int(reader.ReadUvarint(1<<partitionBits - 1)), bucketCount: int(reader.ReadUvarint(math.MaxInt32 / slotsPerBucket)),
			growthCount: int(reader.ReadUvarint(math.MaxUint8)), checksum: reader.ReadUvarint(math.MaxUint64),
		})
	}
	return m
}

// newStoredTable returns the Table of m, without its partitions.
func newStoredTable(m *manifest) *Table {
	t := &Table{hashKey: m.hashKey, classes: m.classes, classIndexes: map[valueClass]uint32{}, partitions: make([]partition, 1<<partitionBits)}
	for index, class := range m.classes {
		t.classIndexes[class] = uint32(index)
	}
	return t
}

// loadPartition reads a partition from offset. Its slot counts are checked too, since memory may have damaged them before the checksum was made.
func (t *Table) loadPartition(file storage.File, offset int64, stored storedPartition) error {
	loaded := partition{buckets: make([]bucket, stored.bucketCount), growthCount: int32(stored.growthCount)}
	if _, err := file.ReadAt(getBucketBytes(loaded.buckets), offset); err != nil {
		return err
	}
	for index := range loaded.buckets {
		loaded.entryCount += int32(loaded.buckets[index].slotCount)
	}
	if xxhash.Sum64(getBucketBytes(loaded.buckets)) != stored.checksum || int(loaded.entryCount) >= slotsPerBucket*stored.bucketCount ||
		slices.ContainsFunc(loaded.buckets, func(b bucket) bool { return b.slotCount > slotsPerBucket }) {
		return fmt.Errorf("%w: partition %d at offset %d has a wrong checksum or slot count", storage.ErrCorrupt, stored.index, offset)
	}
	t.partitions[stored.index] = loaded
	return nil
}
