package lookup

import (
	"cmp"
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	storedHashMask = 1<<64 - anchorBit
	// A segment's index consists of sorted parts of indexPartEntries, which bounds a builder's memory.
	indexPartEntries = 2 << 20
	// entryBucketBits makes a bucket small enough to sort in one step.
	entryBucketBits = 9

	// SegmentBytesPerStep and each of the next two take about 0.2 ms.
	SegmentBytesPerStep    = 128 << 10
	scannedEntriesPerStep  = 16 << 10
	segmentPostingsPerStep = 2048
)

func appendFilterKey(buffer []byte, hash, time uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, hash&storedHashMask|time>>32), uint32(time))
}

func decodeFilterKey(encoded []byte) storage.IndexKey {
	return storage.IndexKey{Hash: binary.BigEndian.Uint64(encoded) & storedHashMask, Order: binary.BigEndian.Uint64(encoded[4:]) << 16 >> 16}
}

type segmentEntry struct{ hash, link uint64 }

func (e segmentEntry) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, e.hash&storedHashMask|e.link%storage.MaxIndexSpan>>24)
	return append(buffer, byte(e.link>>16), byte(e.link>>8), byte(e.link))
}

func decodeSegmentEntry(encoded []byte) segmentEntry {
	return segmentEntry{binary.BigEndian.Uint64(encoded) & storedHashMask, binary.BigEndian.Uint64(encoded[3:]) % storage.MaxIndexSpan}
}

// timedPeriod has the keys that their time finds in a segment, and that stay out of its filter keys. It excludes after, and includes until.
type timedPeriod struct{ after, until uint64 }

// newTimedPeriod takes the start of the previous segment, which may be nil, and the end of the segment itself.
func (x *Index) newTimedPeriod(previousStart, end *wire.Segment) timedPeriod {
	return timedPeriod{max(x.history.Archive.FirstOrder, history.GetTimeOrder(previousStart.GetClock())), history.GetTimeOrder(end.Clock)}
}

// readTimedPeriod returns that of the uploaded segment with the given number.
func (x *Index) readTimedPeriod(number int, segment history.Segment) (_ timedPeriod, err error) {
	var previous history.Segment
	if number > 0 {
		previous, err = x.history.Archive.ReadSegment(number - 1)
	}
	return x.newTimedPeriod(previous.Start, segment.End), err
}

func (p timedPeriod) contains(key Key) bool { return key.time > p.after && key.time <= p.until }

// SegmentBuilder produces the bytes of a segment, which are the same on every replica. It runs in steps, between which the ledger may
// change. At each, the ledger must be current and must not have deleted that segment.
type SegmentBuilder struct {
	// Objects has its counts after the last step. The caller may set HasWideFilterKeys before the first.
	Objects *wire.SegmentObjects
	// OmitsForeignPayments leaves other regions' payments out of the filter, as the releases up to cluster version 4 did.
	OmitsForeignPayments bool

	index *Index
	history.Segment
	period timedPeriod
	// log and offset are the position of the next byte to copy.
	log    int
	offset uint64
	// anchorScan finds the anchors of the first segment, which has no subtotals. It may find one twice.
	anchorScan  *storage.IndexScan
	anchorLinks map[uint64]bool
	// anchors has those that are not added yet, by their high hash bits. The order of the scan differs between replicas.
	anchors                   [][]segmentEntry
	nextArrival, nextSubtotal uint64
	// buckets holds the entries of the current part of the index, by their high hash bits, and overflow those of the next.
	buckets  [1 << entryBucketBits][]segmentEntry
	overflow []segmentEntry
	// The first writtenBucketCount buckets are written. partEntryCount includes their entries.
	writtenBucketCount, partEntryCount int
	output                             []byte
}

// NewSegmentBuilder returns a builder of the oldest sealed segment, which must exist.
func (x *Index) NewSegmentBuilder(uploadID uint64) *SegmentBuilder {
	return x.newSegmentBuilder(x.history.Archive.CountUploaded(), x.history.Archive.Sealed[0], uploadID)
}

// NewUploadedSegmentBuilder returns a builder of a segment that is in the catalog and not deleted. End has its record.
func (x *Index) NewUploadedSegmentBuilder(number int) *SegmentBuilder {
	end := x.history.Archive.GetEnd(number + 1)
	builder := x.newSegmentBuilder(number, end, end.Objects.UploadId)
	builder.Objects.HasWideFilterKeys = end.Objects.HasWideFilterKeys
	return builder
}

func (x *Index) newSegmentBuilder(number int, end *wire.Segment, uploadID uint64) *SegmentBuilder {
	table := &x.history.Archive.SegmentTable
	b := &SegmentBuilder{
		Objects: &wire.SegmentObjects{Shard: uint32(x.shard), Number: uint64(number), UploadId: uploadID},
		index:   x, Segment: history.Segment{Table: table, Start: table.GetEnd(number), End: end},
		period:      x.newTimedPeriod(table.GetEnd(number-1), end),
		nextArrival: x.history.CountArchivedArrivals(number), nextSubtotal: x.history.CountSubtotalsUntil(table.GetEnd(number)),
	}
	if number == 0 {
		b.anchorScan, b.anchorLinks = &storage.IndexScan{MinValue: 1, MaxValue: x.history.CountArrivalsUntil(b.End)}, map[uint64]bool{}
		b.anchors = make([][]segmentEntry, len(b.buckets))
	}
	return b
}

// IsFinished reports whether RunStep has returned all bytes.
func (b *SegmentBuilder) IsFinished() bool { return b.writtenBucketCount == len(b.buckets) }

// RunStep returns the next bytes of a section, if any. They are valid until the next call.
func (b *SegmentBuilder) RunStep() (section archive.Section, data []byte, err error) {
	b.output, section = b.output[:0], archive.SectionFilterKeys
	arrivalCount := b.index.history.CountArrivalsUntil(b.End) - b.nextArrival
	subtotalCount := b.index.history.CountSubtotalsUntil(b.End) - b.nextSubtotal
	for b.log < len(b.End.LogEnds) && max(b.offset, history.GetLogEnd(b.Start, b.log)) == b.End.LogEnds[b.log] {
		b.log, b.offset = b.log+1, 0
	}
	switch isScanned := len(b.anchors) == 0 && arrivalCount+subtotalCount == 0; {
	case b.log < len(b.End.LogEnds):
		b.offset = max(b.offset, history.GetLogEnd(b.Start, b.log))
		data, err = b.index.history.GetLog(b.log).Read(b.offset, int(min(SegmentBytesPerStep, b.End.LogEnds[b.log]-b.offset)))
		b.offset += uint64(len(data))
		return b.Table.GetSection(b.log), data, err
	case isScanned || b.partEntryCount == indexPartEntries:
		section = archive.SectionLocal
		b.writeBuckets(isScanned)
	case b.anchorScan != nil:
		err = b.addAnchors()
	case len(b.anchors) > 0:
		b.addSortedAnchors()
	case arrivalCount > 0:
		err = b.index.history.ScanArrivals(b.nextArrival, min(arrivalCount, segmentPostingsPerStep), b.addKeys)
	default:
		err = b.addSubtotals(min(subtotalCount, segmentPostingsPerStep))
	}
	return section, b.output, err
}

func (b *SegmentBuilder) addEntry(entry segmentEntry) {
	if b.partEntryCount == indexPartEntries {
		b.overflow = append(b.overflow, entry)
		return
	}
	bucket := &b.buckets[entry.hash>>(64-entryBucketBits)]
	*bucket, b.partEntryCount = append(*bucket, entry), b.partEntryCount+1
	b.Objects.IndexEntryCount++
}

func (b *SegmentBuilder) addFilterKey(hash, time uint64) {
	b.output = appendFilterKey(b.output, hash, time)
	b.Objects.FilterKeyCount++
}

func (b *SegmentBuilder) addAnchors() error {
	isFinished, err := b.anchorScan.RunStep(b.index.Keys, scannedEntriesPerStep, func(hash, value uint64) {
		if hash&anchorBit != 0 && !b.anchorLinks[value] {
			b.anchorLinks[value] = true
			bucket := &b.anchors[hash>>(64-entryBucketBits)]
			*bucket = append(*bucket, segmentEntry{hash, value})
		}
	})
	if isFinished {
		b.anchorScan, b.anchorLinks = nil, nil
	}
	return err
}

func (b *SegmentBuilder) addSortedAnchors() {
	for ; len(b.anchors) > 0 && len(b.output) < segmentPostingsPerStep*history.FilterKeySize; b.anchors = b.anchors[1:] {
		slices.SortFunc(b.anchors[0], func(x, y segmentEntry) int { return cmp.Compare(x.link, y.link) })
		for _, entry := range b.anchors[0] {
			b.addEntry(entry)
			b.addFilterKey(entry.hash, 0)
		}
	}
}

func (b *SegmentBuilder) addSubtotals(count uint64) error {
	return b.index.history.VisitSubtotals(b.nextSubtotal, count, func(decoded history.Subtotal) {
		hash := newSubtotalKey(decoded.Account, decoded.Ordinal).Hash
		b.addEntry(segmentEntry{hash, b.nextSubtotal})
		b.addFilterKey(hash, 0)
		b.nextSubtotal++
	})
}

// appendSegmentKeys appends the keys that the index of a segment has for record, other than an anchor's.
func (x *Index) appendSegmentKeys(keys []Key, record *postings.Record) []Key {
	if record.Kind == postings.KindCredit {
		return keys
	}
	var account accounts.Row
	if !record.IsRefused() {
		account = x.accounts.GetRow(record.Account)
	}
	return x.appendIndexKeys(keys, record, account)
}

func (b *SegmentBuilder) addKeys(record *postings.Record) error {
	b.nextArrival++
	var buffer [maxKeysPerRecord]Key
	for index, key := range b.index.appendSegmentKeys(buffer[:0], record) {
		b.addEntry(segmentEntry{key.Hash, b.nextArrival})
		if b.period.contains(key) || b.OmitsForeignPayments && record.Origin != b.index.region && record.IsFoundByOwnerOnly() {
			continue
		}
		hash := key.Hash
		if index == 0 && b.Objects.HasWideFilterKeys && hasPaymentKey(record) {
			hash = key.getWideKey(record).Hash
		}
		b.addFilterKey(hash, key.time)
	}
	return nil
}

// writeBuckets writes the next entries of the current part. After its last, it starts another unless all keys are written.
func (b *SegmentBuilder) writeBuckets(isScanned bool) {
	for ; !b.IsFinished() && len(b.output) < segmentPostingsPerStep*history.SegmentEntrySize; b.writtenBucketCount++ {
		bucket := b.buckets[b.writtenBucketCount]
		slices.SortFunc(bucket, func(x, y segmentEntry) int { return cmp.Compare(x.hash, y.hash) })
		for _, entry := range bucket {
			b.output = entry.appendTo(b.output)
		}
		b.buckets[b.writtenBucketCount] = nil
	}
	if overflow := b.overflow; b.IsFinished() && (!isScanned || len(overflow) > 0) {
		b.writtenBucketCount, b.partEntryCount, b.overflow = 0, 0, nil
		for _, entry := range overflow {
			b.addEntry(entry)
		}
	}
}
