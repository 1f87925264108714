package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// An index entry of a segment is 48 hash bits and then a link, big-endian. A filter key adds the order.
	segmentEntrySize = 11
	filterKeySize    = segmentEntrySize + 8
	storedHashMask   = 1<<64 - anchorBit

	// maxSegmentEntries bounds a builder's memory. Further keys of a segment enter the filter.
	maxSegmentEntries = 2 << 20
	// entryBucketBits makes a bucket small enough to sort in one step.
	entryBucketBits = 9

	// Each of these takes about 0.2 ms.
	segmentBytesPerStep    = 128 << 10
	scannedEntriesPerStep  = 16 << 10
	segmentPostingsPerStep = 2048
)

type segmentEntry struct{ hash, link uint64 }

func (e segmentEntry) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, e.hash&storedHashMask|e.link>>24)
	return append(buffer, byte(e.link>>16), byte(e.link>>8), byte(e.link))
}

func decodeSegmentEntry(encoded []byte) segmentEntry {
	return segmentEntry{binary.BigEndian.Uint64(encoded) & storedHashMask, binary.BigEndian.Uint64(encoded[3:]) & storage.MaxIndexValue}
}

// SegmentBuilder produces the bytes of the oldest sealed segment. It runs in steps, between which the ledger may change, but
// must be current and must not add that segment to its catalog.
type SegmentBuilder struct {
	// Objects has its counts after the last step.
	Objects *wire.SegmentObjects

	ledger  *Ledger
	segment *wire.Segment
	// log and offset are the position of the next byte to copy.
	log    int
	offset uint64
	// anchors maps a link to the hash of its anchor key. Only the index knows which postings are anchors.
	anchors     map[uint64]uint64
	anchorScan  *storage.IndexScan
	nextArrival uint64
	// buckets holds the index entries that are not written yet, by their high hash bits.
	buckets [][]segmentEntry
	output  []byte
}

// NewSegmentBuilder returns a builder of the oldest sealed segment, which must exist.
func (l *Ledger) NewSegmentBuilder(uploadID uint64) *SegmentBuilder {
	number := len(l.archive.segments)
	return &SegmentBuilder{
		Objects: &wire.SegmentObjects{Shard: uint32(l.options.Shard), Number: uint64(number), UploadId: uploadID},
		ledger:  l, segment: l.archive.sealed[0],
		anchors:     map[uint64]uint64{},
		anchorScan:  &storage.IndexScan{MinValue: l.countArchivedArrivals(number) + 1, MaxValue: l.archive.sealed[0].LogEnds[len(l.origins)] / arrivalSize},
		nextArrival: l.countArchivedArrivals(number), buckets: make([][]segmentEntry, 1<<entryBucketBits),
	}
}

// IsFinished reports whether RunStep has returned all bytes.
func (b *SegmentBuilder) IsFinished() bool { return len(b.buckets) == 0 }

// RunStep returns the next bytes of the segment, if any. They are valid until the next call.
func (b *SegmentBuilder) RunStep() (data []byte, err error) {
	b.output = b.output[:0]
	switch remainingCount := b.segment.LogEnds[len(b.ledger.origins)]/arrivalSize - b.nextArrival; {
	case b.log < len(b.segment.LogEnds):
		err = b.copyLogs()
	case b.anchorScan != nil:
		err = b.collectAnchors()
	case remainingCount > 0:
		err = b.ledger.scanArrivals(b.nextArrival, min(remainingCount, segmentPostingsPerStep), b.addKeys)
	default:
		b.writeBuckets()
	}
	return b.output, err
}

func (b *SegmentBuilder) copyLogs() error {
	for b.log < len(b.segment.LogEnds) && len(b.output) < segmentBytesPerStep {
		b.offset = max(b.offset, b.ledger.archive.getLogEnd(int(b.Objects.Number), b.log))
		data, err := b.ledger.getLog(b.log).Read(b.offset, int(min(segmentBytesPerStep, b.segment.LogEnds[b.log]-b.offset)))
		if err != nil {
			return err
		}
		if b.output, b.offset = append(b.output, data...), b.offset+uint64(len(data)); b.offset == b.segment.LogEnds[b.log] {
			b.log, b.offset = b.log+1, 0
		}
	}
	return nil
}

func (b *SegmentBuilder) collectAnchors() error {
	isFinished, err := b.anchorScan.RunStep(b.ledger.index, scannedEntriesPerStep, func(hash, value uint64) {
		if hash&anchorBit != 0 {
			b.anchors[value] = hash
		}
	})
	if isFinished {
		b.anchorScan = nil
	}
	return err
}

// isFoundByOwnerOnly reports whether a region that does not find r under its ID loses nothing by asking the origin.
func (r *Record) isFoundByOwnerOnly() bool {
	return r.Role == 0 && r.Kind < KindHold && (r.Kind != KindOpening || len(r.Annotation) == 0)
}

func (b *SegmentBuilder) addKeys(record *Record) error {
	l := b.ledger
	b.nextArrival++
	var buffer [maxKeysPerRecord + 1]storage.IndexKey
	keys := buffer[:0]
	if record.origin == l.options.Region || !record.isFoundByOwnerOnly() {
		var account row
		if !record.IsRefused() {
			account = l.accounts.getRow(record.Account)
		}
		keys = l.appendIndexKeys(keys, record, account)
	}
	if hash, isAnchor := b.anchors[b.nextArrival]; isAnchor {
		keys = append(keys, storage.IndexKey{Hash: hash})
	}
	for _, key := range keys {
		entry := segmentEntry{key.Hash, b.nextArrival}
		if key.Order > l.archive.getOrder(int(b.Objects.Number)-1) && key.Order <= b.segment.Order && b.Objects.IndexEntryCount < maxSegmentEntries {
			bucket := &b.buckets[key.Hash>>(64-entryBucketBits)]
			*bucket = append(*bucket, entry)
			b.Objects.IndexEntryCount++
		} else {
			b.output = binary.BigEndian.AppendUint64(entry.appendTo(b.output), key.Order)
			b.Objects.FilterKeyCount++
		}
	}
	return nil
}

func (b *SegmentBuilder) writeBuckets() {
	for ; len(b.buckets) > 0 && len(b.output) < segmentPostingsPerStep*segmentEntrySize; b.buckets = b.buckets[1:] {
		slices.SortFunc(b.buckets[0], func(x, y segmentEntry) int { return cmp.Compare(x.hash, y.hash) })
		for _, entry := range b.buckets[0] {
			b.output = entry.appendTo(b.output)
		}
	}
}
