package ledger

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// archiveState is the part of a Store that exists for the archive.
type archiveState struct {
	segmentTable
	sealed    []*wire.Segment
	horizon   int
	subtotals historyLog
	// firstOrder is the order of the shard's first posting. No segment indexes an ID by an earlier time.
	firstOrder uint64
	// freedCount is the number of deleted segments whose disk space has been freed since the ledger was opened.
	freedCount int
	// freezeChanges replaces the history for listTimeOrderedFreezes once a segment is sealed.
	freezeChanges map[postings.AccountKey][]*wire.FreezeChange
}

func (a *archiveState) countSegments() int { return a.countUploaded() + len(a.sealed) }

// countArchivedArrivals returns the number of arrivals in the first segmentCount segments. See segmentTable.getEnd.
func (s *Store) countArchivedArrivals(segmentCount int) uint64 {
	return getLogEnd(s.archive.getEnd(segmentCount), len(s.origins)) / postings.ArrivalSize
}

// getSealableEnd returns the length of a log that the state machine will not read again, or 0 for the catalog.
func (s *Store) getSealableEnd(index int) uint64 {
	log := s.getLog(index)
	switch extra := index - len(s.origins) - 1; {
	case index < len(s.origins) && index != s.region:
		source := &s.origins[index]
		return source.stagedOffset - source.getNettedSize(len(source.ranges))
	case log == &s.archive.catalog:
		return 0
	case extra < 0 || extra%2 == 0 || log == &s.archive.subtotals:
		return log.length
	case s.origins[extra/2].filledCount < len(s.origins[extra/2].ranges):
		return s.origins[extra/2].ranges[s.origins[extra/2].filledCount].netOffset
	case s.origins[extra/2].staged != nil:
		return s.origins[extra/2].staged.netOffset
	default:
		return log.length
	}
}

// GetSizeAfter returns the size of the history after the first segmentCount segments, which may include sealed ones.
func (s *Store) GetSizeAfter(segmentCount int) (size uint64) {
	var end *wire.Segment
	if sealedCount := segmentCount - s.archive.countUploaded(); sealedCount > 0 {
		end = s.archive.sealed[sealedCount-1]
	} else {
		end = s.archive.getEnd(segmentCount)
	}
	for index := range s.countLogs() {
		size += s.getSealableEnd(index) - getLogEnd(end, index)
	}
	return size
}

// GetArchive returns Options.Archive.
func (s *Store) GetArchive() *archive.Cache { return s.archive.cache }

// ArchiveProgress counts the segments that have reached each stage. No count exceeds the one before it.
type ArchiveProgress struct{ SealedCount, UploadedCount, Horizon, DeletedCount int }

// GetArchiveProgress returns the progress of the shard, and in DeletedCount that of this replica.
func (s *Store) GetArchiveProgress() ArchiveProgress {
	return ArchiveProgress{s.archive.countSegments(), s.archive.countUploaded(), s.archive.horizon, s.archive.deletedCount}
}

// GetOwnStreamEnd returns the offset of this region's stream at which the first segmentCount uploaded segments end.
func (s *Store) GetOwnStreamEnd(segmentCount int) uint64 {
	return getLogEnd(s.archive.getEnd(segmentCount), s.region)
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
	if number != uint64(l.History.archive.countSegments()) {
		return nil
	}
	if number == 0 {
		if err := errors.Join(l.History.startArchive(l.clock), l.Freezes.retainFreezeChanges()); err != nil {
			return err
		}
	}
	l.History.sealSegment(l.clock)
	return nil
}

// sealSegment ends the next segment at the shard's clock.
func (s *Store) sealSegment(clock cut.Timestamp) {
	sealed := &wire.Segment{Clock: clock}
	for index := range s.countLogs() {
		sealed.LogEnds = append(sealed.LogEnds, s.getSealableEnd(index))
	}
	for origin := range s.origins {
		sealed.Floors = append(sealed.Floors, s.getHistoryFloor(origin))
	}
	s.archive.sealed = append(s.archive.sealed, sealed)
}

// startArchive precedes the first sealSegment.
func (s *Store) startArchive(clock cut.Timestamp) (err error) {
	first := postings.Record{Posting: postings.Posting{Timestamp: clock}}
	if s.GetArrivalCount() > 0 {
		err = s.readRecord(1, &first)
	}
	s.archive.firstOrder = getTimeOrder(first.Timestamp)
	return err
}

func (a *archiveState) applyCatalog(encoded []byte) error {
	objects := new(wire.SegmentObjects)
	if err := objects.UnmarshalVT(encoded); err != nil || objects.Number != uint64(a.countUploaded()) || len(a.sealed) == 0 {
		return err
	}
	sealed := a.sealed[0]
	a.sealed = a.sealed[1:]
	return a.appendRecord(&wire.Segment{LogEnds: sealed.LogEnds, Clock: sealed.Clock, Floors: sealed.Floors, Objects: objects})
}

func (a *archiveState) encodeState() *wire.ArchiveState {
	if a.countSegments() == 0 {
		return nil
	}
	state := &wire.ArchiveState{
		Sealed: a.sealed, CatalogLength: a.catalog.length, Horizon: uint64(a.horizon), SubtotalsLength: a.subtotals.length, FirstOrder: a.firstOrder,
	}
	for _, key := range slices.Sorted(maps.Keys(a.freezeChanges)) {
		state.FreezeChanges = append(state.FreezeChanges, a.freezeChanges[key]...)
	}
	return state
}

// restoreState requires that catalog already has its length.
func (a *archiveState) restoreState(state *wire.ArchiveState) error {
	a.sealed, a.horizon, a.freezeChanges = state.GetSealed(), int(state.GetHorizon()), map[postings.AccountKey][]*wire.FreezeChange{}
	for _, change := range state.GetFreezeChanges() {
		a.freezeChanges[postings.AccountKey(change.Account)] = append(a.freezeChanges[postings.AccountKey(change.Account)], change)
	}
	a.firstOrder = state.GetFirstOrder()
	return a.loadRecentRecords()
}

// hasArchivedNet reports whether the net change of origin with the given index starts in the first segmentCount segments.
func (s *Store) hasArchivedNet(origin int, index uint64, segmentCount int) bool {
	ranges := s.origins[origin].ranges
	return index < uint64(len(ranges)) && ranges[index].netOffset < getLogEnd(s.archive.getEnd(segmentCount), len(s.origins)+2+2*origin)
}
