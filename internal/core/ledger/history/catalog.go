package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"
	"time"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// SegmentTable is the catalog of a shard's archived segments, and reads them.
//
// A segment is the next range of each history log but the catalog. Three commands move it: one seals it, one adds its verified
// upload to the catalog, and one raises the horizon past it. From then on the state machine does not read it, so each replica
// deletes it at its own pace.
type SegmentTable struct {
	// Cache is nil without an archive.
	Cache *archive.Cache
	Logs  LogTable
	// catalog stores one record per segment. Its size depends on the number of regions that it covers.
	catalog Log
	// regionStarts has, for each region after the initial ones, the number of the first segment whose record covers it.
	regionStarts []uint64
	// Recent has the records from the segment recentStart on. older caches some of the others.
	Recent      []*wire.Segment
	recentStart int
	older       map[int]*wire.Segment
	// DeletedCount is the number of segments that this replica no longer has. It is at most the horizon.
	DeletedCount int
}

const maxCachedRecords = 4096

// The size of a record exceeds that of any encoded wire.Segment and its length.
const (
	recordBaseSize      = 96 + sharedLogCount*binary.MaxVarintLen64
	recordSizePerRegion = logsPerOrigin*binary.MaxVarintLen64 + 8
)

// getRecordOffset returns where the catalog has the record of a segment.
func (t *SegmentTable) getRecordOffset(number int) uint64 {
	offset := uint64(number * (recordBaseSize + t.Logs.InitialRegionCount*recordSizePerRegion))
	for _, start := range t.regionStarts {
		offset += uint64(max(number-int(start), 0) * recordSizePerRegion)
	}
	return offset
}

func (t *SegmentTable) getRecordSize(number int) int {
	return int(t.getRecordOffset(number+1) - t.getRecordOffset(number))
}

// NewUploadedTable returns the table of a shard that has deleted all segments in catalog, the content of that log in state.
func NewUploadedTable(cache *archive.Cache, logs LogTable, state *wire.ArchiveState, catalog []byte) (SegmentTable, error) {
	t := SegmentTable{Cache: cache, Logs: logs, regionStarts: state.GetRegionStartSegments()}
	for ; t.getRecordOffset(t.DeletedCount) < uint64(len(catalog)); t.DeletedCount++ {
		record, err := decodeCatalogRecord(catalog[t.getRecordOffset(t.DeletedCount):])
		if err != nil {
			return t, err
		}
		t.Recent = append(t.Recent, record)
	}
	return t, nil
}

// CountUploaded returns the number of segments in the catalog.
func (t *SegmentTable) CountUploaded() int { return t.recentStart + len(t.Recent) }

func (t *SegmentTable) appendRecord(record *wire.Segment) error {
	for t.Logs.InitialRegionCount+len(t.regionStarts) < len(record.Floors) {
		t.regionStarts = append(t.regionStarts, uint64(t.CountUploaded()))
	}
	encoded, size := codec.AppendBytes(nil, wire.Marshal(record)), t.getRecordSize(t.CountUploaded())
	if len(encoded) > size {
		return fmt.Errorf("%w: a catalog record has %d bytes, the limit is %d", postings.ErrInvariant, len(encoded), size)
	}
	t.catalog.append(append(encoded, make([]byte, size-len(encoded))...))
	t.Recent = append(t.Recent, record)
	return nil
}

func (t *SegmentTable) loadRecord(number int) (*wire.Segment, error) {
	encoded, err := t.catalog.File.Read(t.getRecordOffset(number), t.getRecordSize(number))
	if err != nil {
		return nil, err
	}
	return decodeCatalogRecord(encoded)
}

func decodeCatalogRecord(encoded []byte) (*wire.Segment, error) {
	reader, record := codec.NewReader(encoded), new(wire.Segment)
	return record, cmp.Or(record.UnmarshalVT(reader.ReadBytes()), reader.Err())
}

// loadRecentRecords is called after the length of catalog has changed.
func (t *SegmentTable) loadRecentRecords() error {
	for number := t.CountUploaded(); t.getRecordOffset(number) < t.catalog.Length; number++ {
		record, err := t.loadRecord(number)
		if err != nil {
			return err
		}
		t.Recent = append(t.Recent, record)
	}
	return nil
}

// DropRecords removes all but the last two of the first segmentCount records from memory.
func (t *SegmentTable) DropRecords(segmentCount int) {
	if count := segmentCount - 2 - t.recentStart; count > 0 {
		t.Recent, t.recentStart = t.Recent[min(count, len(t.Recent)):], t.recentStart+count
	}
}

// GetEnd returns the record of the last of the first segmentCount segments, which is nil for none. segmentCount must be at
// least DeletedCount - 1.
func (t *SegmentTable) GetEnd(segmentCount int) *wire.Segment {
	if segmentCount <= 0 {
		return nil
	}
	return t.Recent[segmentCount-1-t.recentStart]
}

// readEnd is GetEnd for any segmentCount.
func (t *SegmentTable) readEnd(segmentCount int) (record *wire.Segment, err error) {
	if segmentCount <= 0 || segmentCount > t.recentStart {
		return t.GetEnd(segmentCount), nil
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

// FindSegmentNumber returns the first deleted segment that satisfies isReached, which must be monotonic, or DeletedCount.
func (t *SegmentTable) FindSegmentNumber(isReached func(record *wire.Segment) bool) (number int, err error) {
	number = sort.Search(t.DeletedCount, func(number int) bool {
		record, readErr := t.readEnd(number + 1)
		err = cmp.Or(err, readErr)
		return err != nil || isReached(record)
	})
	return number, err
}

// GetElement returns an element of a stored vector by region or by log. It is 0 for a region that was added later.
func GetElement(vector []uint64, index int) uint64 {
	if index >= len(vector) {
		return 0
	}
	return vector[index]
}

// GetLogEnd returns the length of a log up to the end of a segment, which may be nil.
func GetLogEnd(record *wire.Segment, log int) uint64 { return GetElement(record.GetLogEnds(), log) }

// GetTimeOrder returns the order of a time-ordered ID that was minted at timestamp.
func GetTimeOrder(timestamp cut.Timestamp) uint64 { return timestamp/uint64(time.Millisecond) + 1 }

// Segment is an uploaded segment, between the records start, which is nil for the first, and end.
type Segment struct {
	Table      *SegmentTable
	Start, End *wire.Segment
}

// ReadSegment returns the uploaded segment with the given number.
func (t *SegmentTable) ReadSegment(number int) (Segment, error) {
	start, startErr := t.readEnd(number)
	end, err := t.readEnd(number + 1)
	return Segment{t, start, end}, cmp.Or(startErr, err)
}

// GetSection returns the section that stores a log.
func (t *SegmentTable) GetSection(log int) archive.Section {
	if kind, _ := t.Logs.DescribeIndex(log); kind == LogStream || kind == LogBackfill {
		return archive.SectionStreams
	}
	return archive.SectionLocal
}

func (s *Segment) getLogSize(log int) uint64 { return GetLogEnd(s.End, log) - GetLogEnd(s.Start, log) }

// sumLogSizes returns the size that the first logCount logs have in a section.
func (s *Segment) sumLogSizes(section archive.Section, logCount int) (size uint64) {
	for log := range logCount {
		if s.Table.GetSection(log) == section {
			size += s.getLogSize(log)
		}
	}
	return size
}

// GetIndexStart returns the offset of the index, which follows the logs in archive.SectionLocal.
func (s *Segment) GetIndexStart() uint64 {
	return s.sumLogSizes(archive.SectionLocal, len(s.End.LogEnds))
}

// GetLocation returns where the archive stores the segment.
func (s *Segment) GetLocation() archive.Location {
	objects := s.End.Objects
	return archive.Location{Shard: int(objects.Shard), Number: objects.Number, UploadID: objects.UploadId}
}

// ErrNoArchive is the error of a read of deleted history on a node without an archive.
var ErrNoArchive = errors.New("history has been deleted, but the node has no archive")

// ReadSection returns length bytes of section from offset. The error may be an archive.Miss.
func (s *Segment) ReadSection(section archive.Section, offset uint64, length int) ([]byte, error) {
	if s.Table.Cache == nil {
		return nil, ErrNoArchive
	}
	return s.Table.Cache.ReadSection(s.GetLocation().SelectSection(section), offset, length, s.describeObjects)
}

// ReadLog returns the part of a range of a deleted log that lies in the segment of its first byte.
func (t *SegmentTable) ReadLog(log int, offset uint64, length int) ([]byte, error) {
	number, err := t.FindSegmentNumber(func(record *wire.Segment) bool { return GetLogEnd(record, log) > offset })
	if err != nil {
		return nil, err
	}
	found, err := t.ReadSegment(number)
	if err != nil {
		return nil, err
	}
	data, err := found.ReadSection(t.GetSection(log), found.getSectionOffset(log, offset), int(min(uint64(length), GetLogEnd(found.End, log)-offset)))
	if length > typicalRecordSize && archive.FindMiss(err) != nil {
		size := min(uint64(length)*scanPrefetchFactor, t.Cache.GetPrefetchLimit())
		if offset == GetLogEnd(found.Start, log) { // A scan has crossed into the segment, and length is only the rest of its read.
			size = t.Cache.GetPrefetchLimit()
		}
		err = archive.SelectError(err, t.prefetchLog(number, log, offset, size))
	}
	return data, err
}

// getSectionOffset returns where the segment stores the byte at offset of a log.
func (s *Segment) getSectionOffset(log int, offset uint64) uint64 {
	return s.sumLogSizes(s.Table.GetSection(log), log) + offset - GetLogEnd(s.Start, log)
}

const (
	// After a miss, a read of several records fetches scanPrefetchFactor times its length, of at most scanPrefetchCount segments.
	scanPrefetchFactor = 32
	scanPrefetchCount  = 64
)

func (t *SegmentTable) prefetchLog(first, log int, offset, length uint64) error {
	for number, end := first, offset+length; number < min(first+scanPrefetchCount, t.DeletedCount) && offset < end; number++ {
		next, err := t.ReadSegment(number)
		if err != nil {
			return err
		}
		size := min(end, GetLogEnd(next.End, log)) - offset
		t.Cache.Prefetch(next.GetLocation().SelectSection(t.GetSection(log)), next.getSectionOffset(log, offset), size)
		offset += size
	}
	return nil
}

// DescribeSegment returns the objects of an uploaded segment.
func (s *Store) DescribeSegment(number int) (archive.Segment, error) {
	found, err := s.Archive.ReadSegment(number)
	if err != nil {
		return archive.Segment{}, err
	}
	return found.describeObjects(), nil
}

// DescribeUpload returns the objects of an upload of the oldest sealed segment. It returns false for an upload of any other.
func (s *Store) DescribeUpload(objects *wire.SegmentObjects) (archive.Segment, bool) {
	table := &s.Archive.SegmentTable
	if objects.Number != uint64(table.CountUploaded()) || len(s.Archive.Sealed) == 0 {
		return archive.Segment{}, false
	}
	uploaded := Segment{table, table.GetEnd(table.CountUploaded()), &wire.Segment{LogEnds: s.Archive.Sealed[0].LogEnds, Objects: objects}}
	return uploaded.describeObjects(), true
}

func (s *Segment) describeObjects() archive.Segment {
	return archive.Segment{Location: s.GetLocation(), Sizes: [...]uint64{
		s.sumLogSizes(archive.SectionStreams, len(s.End.LogEnds)),
		s.GetIndexStart() + s.End.Objects.IndexEntryCount*SegmentEntrySize,
		s.End.Objects.FilterKeyCount * FilterKeySize,
	}}
}

// StreamRange is a part of the stream of an origin, by the offsets that all regions share.
type StreamRange struct {
	Origin       int
	Offset, Size uint64
}

// LocateInStreams returns the longest StreamRange that archive.SectionStreams of an uploaded segment stores from offset on.
func (s *Store) LocateInStreams(number int, offset uint64) (StreamRange, error) {
	found, err := s.Archive.ReadSegment(number)
	for log := 0; log < s.CountLogs() && err == nil; log++ {
		if s.Archive.GetSection(log) != archive.SectionStreams {
			continue
		}
		if offset < found.getLogSize(log) {
			located := s.locateLogOffset(log, GetLogEnd(found.Start, log)+offset)
			located.Size = min(located.Size, found.getLogSize(log)-offset)
			return located, nil
		}
		offset -= found.getLogSize(log)
	}
	return StreamRange{}, cmp.Or(err, fmt.Errorf("%w: an offset is %d bytes past the streams of segment %d", postings.ErrInvariant, offset, number))
}

// locateLogOffset is the inverse of the mapping in Span.Read, for a stream log or a backfill log.
func (s *Store) locateLogOffset(log int, offset uint64) StreamRange {
	kind, origin := s.GetLogTable().DescribeIndex(log)
	if kind == LogBackfill {
		ranges := s.origins[origin].ranges
		netted := &ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].getBackfillEnd() > offset })]
		return StreamRange{origin, netted.Start.Offset + offset - netted.backfillOffset, netted.getBackfillEnd() - offset}
	}
	source := &s.origins[origin]
	ranges, end := source.ranges, source.end.Offset
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Start.Offset-ranges[index].backfillOffset > offset })
	if offset += source.getNettedSize(index); index < len(ranges) {
		end = ranges[index].Start.Offset
	}
	return StreamRange{origin, offset, end - offset}
}

const (
	// SegmentEntrySize is the size of an index entry of a segment: 48 hash bits and then the low 40 bits of a link, or of the index
	// of a subtotal, big-endian.
	SegmentEntrySize = 11
	// FilterKeySize is the size of a filter key: 48 hash bits and 48 of the time, big-endian.
	FilterKeySize = 12
)
