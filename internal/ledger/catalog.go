package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"sort"
	"time"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

// segmentTable is the catalog of a shard's archived segments, and reads them.
//
// A segment is the next range of each history log but the catalog. Three commands move it: one seals it, one adds its verified
// upload to the catalog, and one raises the horizon past it. From then on the state machine does not read it, so each replica
// deletes it at its own pace.
type segmentTable struct {
	// cache is nil without an archive.
	cache       *archive.Cache
	regionCount int
	// catalog stores one record of getRecordSize per segment.
	catalog historyLog
	// recent has the records from the segment recentStart on. older caches some of the others.
	recent      []*wire.Segment
	recentStart int
	older       map[int]*wire.Segment
	// deletedCount is the number of segments that this replica no longer has. It is at most the horizon.
	deletedCount int
}

const maxCachedRecords = 4096

// getRecordSize exceeds the size of any encoded wire.Segment and its length.
func (t *segmentTable) getRecordSize() int { return 96 + 10*countLogs(t.regionCount) + 8*t.regionCount }

func (t *segmentTable) countUploaded() int { return t.recentStart + len(t.recent) }

func (t *segmentTable) appendRecord(record *wire.Segment) error {
	encoded := codec.AppendBytes(nil, wire.Marshal(record))
	if len(encoded) > t.getRecordSize() {
		return fmt.Errorf("%w: a catalog record has %d bytes, the limit is %d", ErrInvariant, len(encoded), t.getRecordSize())
	}
	t.catalog.append(append(encoded, make([]byte, t.getRecordSize()-len(encoded))...))
	t.recent = append(t.recent, record)
	return nil
}

func (t *segmentTable) loadRecord(number int) (*wire.Segment, error) {
	encoded, err := t.catalog.file.Read(uint64(number*t.getRecordSize()), t.getRecordSize())
	if err != nil {
		return nil, err
	}
	return decodeCatalogRecord(encoded)
}

func decodeCatalogRecord(encoded []byte) (*wire.Segment, error) {
	reader, record := codec.NewReader(encoded), new(wire.Segment)
	return record, cmp.Or(record.UnmarshalVT(reader.ReadBytes()), reader.Err())
}

// loadRecentRecords is called after catalog has got another length.
func (t *segmentTable) loadRecentRecords() error {
	for number := t.countUploaded(); number < int(t.catalog.length)/t.getRecordSize(); number++ {
		record, err := t.loadRecord(number)
		if err != nil {
			return err
		}
		t.recent = append(t.recent, record)
	}
	return nil
}

// dropRecords removes all but the last two of the first segmentCount records from memory.
func (t *segmentTable) dropRecords(segmentCount int) {
	if count := segmentCount - 2 - t.recentStart; count > 0 {
		t.recent, t.recentStart = t.recent[min(count, len(t.recent)):], t.recentStart+count
	}
}

// getEnd returns the record of the last of the first segmentCount segments, which is nil for none. segmentCount must be at
// least deletedCount - 1.
func (t *segmentTable) getEnd(segmentCount int) *wire.Segment {
	if segmentCount <= 0 {
		return nil
	}
	return t.recent[segmentCount-1-t.recentStart]
}

// readEnd is getEnd for any segmentCount.
func (t *segmentTable) readEnd(segmentCount int) (record *wire.Segment, err error) {
	if segmentCount <= 0 || segmentCount > t.recentStart {
		return t.getEnd(segmentCount), nil
	}
	if record = t.older[segmentCount]; record != nil {
		return record, nil
	}
	if record, err = t.loadRecord(segmentCount - 1); err != nil {
		return nil, err
	}
	if t.older == nil || len(t.older) >= maxCachedRecords {
		t.older = map[int]*wire.Segment{}
	}
	t.older[segmentCount] = record
	return record, nil
}

// findSegmentNumber returns the first deleted segment that satisfies isReached, which must be monotonic, or deletedCount.
func (t *segmentTable) findSegmentNumber(isReached func(record *wire.Segment) bool) (number int, err error) {
	number = sort.Search(t.deletedCount, func(number int) bool {
		record, readErr := t.readEnd(number + 1)
		err = cmp.Or(err, readErr)
		return err != nil || isReached(record)
	})
	return number, err
}

// getLogEnd returns the length of a log up to the end of a segment, which may be nil.
func getLogEnd(record *wire.Segment, log int) uint64 {
	if record == nil {
		return 0
	}
	return record.LogEnds[log]
}

// getTimeOrder returns the order of a time-ordered ID that was minted at timestamp.
func getTimeOrder(timestamp cut.Timestamp) uint64 { return timestamp/uint64(time.Millisecond) + 1 }

// segment is an uploaded segment, between the records start, which is nil for the first, and end.
type segment struct {
	table      *segmentTable
	start, end *wire.Segment
}

func (t *segmentTable) readSegment(number int) (segment, error) {
	start, startErr := t.readEnd(number)
	end, err := t.readEnd(number + 1)
	return segment{t, start, end}, cmp.Or(startErr, err)
}

// getSection returns the section that stores a log.
func (t *segmentTable) getSection(log int) archive.Section {
	if extra := log - t.regionCount - 1; log < t.regionCount || (extra >= 0 && extra < 2*t.regionCount && extra%2 == 0) {
		return archive.SectionStreams
	}
	return archive.SectionLocal
}

func (s *segment) getLogSize(log int) uint64 { return getLogEnd(s.end, log) - getLogEnd(s.start, log) }

// sumLogSizes returns the size that the first logCount logs have in a section.
func (s *segment) sumLogSizes(section archive.Section, logCount int) (size uint64) {
	for log := range logCount {
		if s.table.getSection(log) == section {
			size += s.getLogSize(log)
		}
	}
	return size
}

// getIndexStart returns the offset of the index, which follows the logs in archive.SectionLocal.
func (s *segment) getIndexStart() uint64 {
	return s.sumLogSizes(archive.SectionLocal, len(s.end.LogEnds))
}

func (s *segment) getLocation() archive.Location {
	objects := s.end.Objects
	return archive.Location{Shard: int(objects.Shard), Number: objects.Number, UploadID: objects.UploadId}
}

var errNoArchive = errors.New("history has been deleted, but the node has no archive")

func (s *segment) readSection(section archive.Section, offset uint64, length int) ([]byte, error) {
	if s.table.cache == nil {
		return nil, errNoArchive
	}
	return s.table.cache.ReadSection(s.getLocation().SelectSection(section), offset, length, s.describeObjects)
}

// readLog returns the part of a range of a deleted log that lies in the segment of its first byte.
func (t *segmentTable) readLog(log int, offset uint64, length int) ([]byte, error) {
	number, err := t.findSegmentNumber(func(record *wire.Segment) bool { return record.LogEnds[log] > offset })
	if err != nil {
		return nil, err
	}
	found, err := t.readSegment(number)
	if err != nil {
		return nil, err
	}
	data, err := found.readSection(t.getSection(log), found.getSectionOffset(log, offset), int(min(uint64(length), found.end.LogEnds[log]-offset)))
	if length > typicalRecordSize && archive.FindMiss(err) != nil {
		size := min(uint64(length)*scanPrefetchFactor, maxScanPrefetchSize)
		if offset == getLogEnd(found.start, log) { // A scan has crossed into the segment, and length is only the rest of its read.
			size = maxScanPrefetchSize
		}
		err = archive.SelectError(err, t.prefetchLog(number, log, offset, size))
	}
	return data, err
}

// getSectionOffset returns where the segment stores the byte at offset of a log.
func (s *segment) getSectionOffset(log int, offset uint64) uint64 {
	return s.sumLogSizes(s.table.getSection(log), log) + offset - getLogEnd(s.start, log)
}

const (
	// After a miss, a read of several records fetches scanPrefetchFactor times its length, of at most scanPrefetchCount segments.
	scanPrefetchFactor  = 32
	maxScanPrefetchSize = 1 << 20
	scanPrefetchCount   = 64
)

func (t *segmentTable) prefetchLog(first, log int, offset, length uint64) error {
	for number, end := first, offset+length; number < min(first+scanPrefetchCount, t.deletedCount) && offset < end; number++ {
		next, err := t.readSegment(number)
		if err != nil {
			return err
		}
		size := min(end, next.end.LogEnds[log]) - offset
		t.cache.Prefetch(next.getLocation().SelectSection(t.getSection(log)), next.getSectionOffset(log, offset), size)
		offset += size
	}
	return nil
}

// DescribeSegment returns the objects of an uploaded segment.
func (s *Store) DescribeSegment(number int) (archive.Segment, error) {
	found, err := s.archive.readSegment(number)
	if err != nil {
		return archive.Segment{}, err
	}
	return found.describeObjects(), nil
}

func (s *segment) describeObjects() archive.Segment {
	return archive.Segment{Location: s.getLocation(), Sizes: [...]uint64{
		s.sumLogSizes(archive.SectionStreams, len(s.end.LogEnds)),
		s.getIndexStart() + s.end.Objects.IndexEntryCount*segmentEntrySize,
		s.end.Objects.FilterKeyCount * filterKeySize,
	}}
}

// StreamRange is a part of the stream of an origin, by the offsets that all regions share.
type StreamRange struct {
	Origin       int
	Offset, Size uint64
}

// LocateInStreams returns the longest StreamRange that archive.SectionStreams of an uploaded segment stores from offset on.
func (s *Store) LocateInStreams(number int, offset uint64) (StreamRange, error) {
	found, err := s.archive.readSegment(number)
	for log := 0; log < s.countLogs() && err == nil; log++ {
		if s.archive.getSection(log) != archive.SectionStreams {
			continue
		}
		if offset < found.getLogSize(log) {
			located := s.locateLogOffset(log, getLogEnd(found.start, log)+offset)
			located.Size = min(located.Size, found.getLogSize(log)-offset)
			return located, nil
		}
		offset -= found.getLogSize(log)
	}
	return StreamRange{}, cmp.Or(err, fmt.Errorf("%w: an offset is %d bytes past the streams of segment %d", ErrInvariant, offset, number))
}

// locateLogOffset is the inverse of the mapping in Span.Read, for a stream log or a backfill log.
func (s *Store) locateLogOffset(log int, offset uint64) StreamRange {
	if log > len(s.origins) {
		origin := (log - len(s.origins) - 1) / 2
		ranges := s.origins[origin].ranges
		netted := &ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].getBackfillEnd() > offset })]
		return StreamRange{origin, netted.start.Offset + offset - netted.backfillOffset, netted.getBackfillEnd() - offset}
	}
	source := &s.origins[log]
	ranges, end := source.ranges, source.end.Offset
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].start.Offset-ranges[index].backfillOffset > offset })
	if offset += source.getNettedSize(index); index < len(ranges) {
		end = ranges[index].start.Offset
	}
	return StreamRange{log, offset, end - offset}
}

const (
	// An index entry of a segment is 48 hash bits and then a link, or the index of a subtotal. A filter key is 48 hash bits and 48 of
	// the time. Both are big-endian.
	segmentEntrySize = 11
	filterKeySize    = 12
)
