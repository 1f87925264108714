package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/wire"
)

// segmentTable is the catalog of a shard's archived segments, and reads them.
//
// A segment is the next range of each stream, backfill and arrival log. Three commands move it: one seals it, one adds its
// verified upload to the catalog, and one raises the horizon past it. From then on the state machine does not read it, so each
// replica deletes it at its own pace. In the store, its log ranges are followed by its filter keys and then its index.
type segmentTable struct {
	// cache is nil without an archive.
	cache    *archive.Cache
	segments []*wire.Segment
	// deletedCount is the number of segments that this replica no longer has. It is at most the horizon.
	deletedCount int
}

// archiveState is the part of a Ledger that exists for the archive.
type archiveState struct {
	segmentTable
	// catalog stores segments, each after its length.
	catalog historyLog
	// loadedLength is the length of catalog that segments includes.
	loadedLength uint64
	sealed       []*wire.Segment
	horizon      int
	// freedCount is the number of deleted segments whose disk space has been freed since the ledger was opened.
	freedCount int
	// freezeChanges replaces the history for listTimeOrderedFreezes once a segment is sealed.
	freezeChanges map[AccountKey][]*wire.FreezeChange
}

func (a *archiveState) countSegments() int { return len(a.segments) + len(a.sealed) }

// getLogEnd returns the length of a log in the first segmentCount segments.
func (t *segmentTable) getLogEnd(segmentCount, log int) uint64 {
	if segmentCount == 0 {
		return 0
	}
	return t.segments[segmentCount-1].LogEnds[log]
}

// getOrder returns the highest order of a time-ordered ID in the indexes of the first segmentCount segments.
func (t *segmentTable) getOrder(segmentCount int) uint64 {
	if segmentCount <= 0 {
		return 0
	}
	return t.segments[segmentCount-1].Order
}

// getSectionStart returns where a segment stores its range of a log. With the number of logs, it returns where they end.
func (t *segmentTable) getSectionStart(number, log int) (offset uint64) {
	for earlier := range log {
		offset += t.getLogEnd(number+1, earlier) - t.getLogEnd(number, earlier)
	}
	return offset
}

var errNoArchive = errors.New("history has been deleted, but the node has no archive")

func (t *segmentTable) readSegment(number int, offset uint64, length int) ([]byte, error) {
	if t.cache == nil {
		return nil, errNoArchive
	}
	objects := t.segments[number].Objects
	return t.cache.Read(archive.Location{Shard: int(objects.Shard), Number: objects.Number, UploadID: objects.UploadId}, offset, length)
}

// readLog returns the part of a range of a log that lies in the segment of its first byte.
func (t *segmentTable) readLog(log int, offset uint64, length int) ([]byte, error) {
	number := sort.Search(len(t.segments), func(number int) bool { return t.segments[number].LogEnds[log] > offset })
	return t.readSegment(number, t.getSectionStart(number, log)+offset-t.getLogEnd(number, log),
		int(min(uint64(length), t.getLogEnd(number+1, log)-offset)))
}

// countArchivedArrivals returns the number of arrivals in the first segmentCount segments.
func (l *Ledger) countArchivedArrivals(segmentCount int) uint64 {
	return l.archive.getLogEnd(segmentCount, len(l.origins)) / arrivalSize
}

// getSealableEnd returns the length of a log that precedes the records of all future arrivals, or 0 for a log that stays local.
func (l *Ledger) getSealableEnd(index int) uint64 {
	switch extra := index - len(l.origins) - 1; {
	case index < len(l.origins) && index != l.options.Region:
		log := &l.origins[index]
		return log.stagedOffset - log.getNettedSize(len(log.ranges))
	case extra < 0 || (extra%2 == 0 && index != l.countLogs()-1):
		return l.getLog(index).length
	default:
		return 0
	}
}

// GetSizeAfter returns the size of the history after the first segmentCount segments, which may include sealed ones.
func (l *Ledger) GetSizeAfter(segmentCount int) (size uint64) {
	for index := range l.countLogs() {
		if sealedCount := segmentCount - len(l.archive.segments); sealedCount > 0 {
			size += l.getSealableEnd(index) - l.archive.sealed[sealedCount-1].LogEnds[index]
		} else {
			size += l.getSealableEnd(index) - l.archive.getLogEnd(segmentCount, index)
		}
	}
	return size
}

// GetArchive returns Options.Archive.
func (l *Ledger) GetArchive() *archive.Cache { return l.archive.cache }

// ArchiveProgress counts the segments that have reached each stage. No count exceeds the one before it.
type ArchiveProgress struct{ SealedCount, UploadedCount, Horizon, DeletedCount int }

// GetArchiveProgress returns the progress of the shard, and in DeletedCount that of this replica.
func (l *Ledger) GetArchiveProgress() ArchiveProgress {
	return ArchiveProgress{l.archive.countSegments(), len(l.archive.segments), l.archive.horizon, l.archive.deletedCount}
}

// GetOwnStreamEnd returns the offset of this region's stream at which the first segmentCount uploaded segments end.
func (l *Ledger) GetOwnStreamEnd(segmentCount int) uint64 {
	return l.archive.getLogEnd(segmentCount, l.options.Region)
}

// AppendSeal appends the command that ends the segment number. It has no effect unless that is the next one.
func AppendSeal(entry []byte, number int) []byte {
	return binary.AppendUvarint(append(entry, commandSeal), uint64(number))
}

// AppendCatalog appends the command that records a verified upload. It has no effect unless that is of the oldest sealed segment.
func AppendCatalog(entry []byte, objects *wire.SegmentObjects) []byte {
	return codec.AppendBytes(append(entry, commandCatalog), wire.Marshal(objects))
}

// AppendHorizon appends the command after which the state machine does not read the first segmentCount segments, which must
// be in the catalog. Every later write and expiry needs CollectEvidence or AppendDueExpiries with that horizon.
func AppendHorizon(entry []byte, segmentCount int) []byte {
	return binary.AppendUvarint(append(entry, commandHorizon), uint64(segmentCount))
}

func (l *Ledger) applySeal(number uint64) error {
	if number != uint64(l.archive.countSegments()) {
		return nil
	}
	if number == 0 {
		if err := l.retainFreezeChanges(); err != nil {
			return err
		}
	}
	segment := &wire.Segment{Order: l.clock/uint64(time.Millisecond) + 1}
	for index := range l.countLogs() {
		segment.LogEnds = append(segment.LogEnds, l.getSealableEnd(index))
	}
	l.archive.sealed = append(l.archive.sealed, segment)
	return nil
}

func (a *archiveState) applyCatalog(encoded []byte) error {
	objects := new(wire.SegmentObjects)
	if err := objects.UnmarshalVT(encoded); err != nil || objects.Number != uint64(len(a.segments)) || len(a.sealed) == 0 {
		return err
	}
	segment := &wire.Segment{LogEnds: a.sealed[0].LogEnds, Order: a.sealed[0].Order, Objects: objects}
	a.catalog.append(codec.AppendBytes(nil, wire.Marshal(segment)))
	a.segments, a.sealed, a.loadedLength = append(a.segments, segment), a.sealed[1:], a.catalog.length
	return nil
}

func (a *archiveState) encodeState() *wire.ArchiveState {
	if a.countSegments() == 0 {
		return nil
	}
	state := &wire.ArchiveState{Sealed: a.sealed, CatalogLength: a.catalog.length, Horizon: uint64(a.horizon)}
	for _, key := range slices.Sorted(maps.Keys(a.freezeChanges)) {
		state.FreezeChanges = append(state.FreezeChanges, a.freezeChanges[key]...)
	}
	return state
}

// restoreState requires that catalog already has its length.
func (a *archiveState) restoreState(state *wire.ArchiveState) error {
	a.sealed, a.horizon, a.freezeChanges = state.GetSealed(), int(state.GetHorizon()), map[AccountKey][]*wire.FreezeChange{}
	for _, change := range state.GetFreezeChanges() {
		a.freezeChanges[AccountKey(change.Account)] = append(a.freezeChanges[AccountKey(change.Account)], change)
	}
	records, err := a.catalog.Read(a.loadedLength, int(a.catalog.length-a.loadedLength))
	for reader := codec.NewReader(records); err == nil && reader.HasMore(); {
		segment := new(wire.Segment)
		err = cmp.Or(segment.UnmarshalVT(reader.ReadBytes()), reader.Err())
		a.segments = append(a.segments, segment)
	}
	a.loadedLength = a.catalog.length
	return err
}
