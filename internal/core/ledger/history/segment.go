package history

import (
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// archiveState is the part of a Store that exists for the archive.
type archiveState struct {
	SegmentTable
	Sealed    []*wire.Segment
	Horizon   int
	Subtotals recordLog
	// FirstOrder is the order of the shard's first posting. No segment indexes an ID by an earlier time.
	FirstOrder uint64
	// FreedCount is the number of deleted segments whose disk space has been released since the ledger was opened.
	FreedCount int
	// FreezeChanges replaces the history for listTimeOrderedFreezes once a segment is sealed.
	FreezeChanges map[postings.AccountKey][]*wire.FreezeChange
}

func (a *archiveState) CountSegments() int { return a.CountUploaded() + len(a.Sealed) }

// CountArchivedArrivals returns the number of arrivals in the first segmentCount segments. See SegmentTable.GetEnd.
func (s *Store) CountArchivedArrivals(segmentCount int) uint64 {
	return s.CountArrivalsUntil(s.Archive.GetEnd(segmentCount))
}

// CountArrivalsUntil returns the number of arrivals up to the end of a segment, which may be nil.
func (s *Store) CountArrivalsUntil(end *wire.Segment) uint64 {
	return s.arrivals.countRecords(GetLogEnd(end, s.GetLogTable().GetIndex(LogArrivals, 0)))
}

// CountSubtotalsUntil is like CountArrivalsUntil.
func (s *Store) CountSubtotalsUntil(end *wire.Segment) uint64 {
	return s.Archive.Subtotals.countRecords(GetLogEnd(end, s.GetLogTable().GetIndex(LogSubtotals, 0)))
}

// getSealableEnd returns the length of a log that the state machine will not read again, or 0 for the catalog.
func (s *Store) getSealableEnd(index int) uint64 {
	kind, origin := s.GetLogTable().DescribeIndex(index)
	switch source := &s.origins[origin]; {
	case kind == LogStream && origin != s.region:
		return source.stagedOffset - source.getNettedSize(len(source.ranges))
	case kind == LogCatalog:
		return 0
	case kind == LogNetChanges && source.filledCount < len(source.ranges):
		return source.ranges[source.filledCount].netChangeOffset
	case kind == LogNetChanges && source.staged != nil:
		return source.staged.netChangeOffset
	default:
		return s.GetLog(index).Length
	}
}

// GetSizeAfter returns the size of the history after the first segmentCount segments, which may include sealed ones.
func (s *Store) GetSizeAfter(segmentCount int) (size uint64) {
	var end *wire.Segment
	if sealedCount := segmentCount - s.Archive.CountUploaded(); sealedCount > 0 {
		end = s.Archive.Sealed[sealedCount-1]
	} else {
		end = s.Archive.GetEnd(segmentCount)
	}
	for index := range s.CountLogs() {
		size += s.getSealableEnd(index) - GetLogEnd(end, index)
	}
	return size
}

// GetArchive returns Options.Archive.
func (s *Store) GetArchive() *archive.Cache { return s.Archive.Cache }

// ArchiveProgress counts the segments that have reached each stage. No count exceeds the one before it.
type ArchiveProgress struct{ SealedCount, UploadedCount, Horizon, DeletedCount int }

// GetArchiveProgress returns the progress of the shard, and in DeletedCount that of this replica.
func (s *Store) GetArchiveProgress() ArchiveProgress {
	return ArchiveProgress{s.Archive.CountSegments(), s.Archive.CountUploaded(), s.Archive.Horizon, s.Archive.DeletedCount}
}

// GetOwnStreamEnd returns the offset of this region's stream at which the first segmentCount uploaded segments end.
func (s *Store) GetOwnStreamEnd(segmentCount int) uint64 {
	return GetLogEnd(s.Archive.GetEnd(segmentCount), s.GetLogTable().GetIndex(LogStream, s.region))
}

// SealSegment ends the next segment at the shard's clock.
func (s *Store) SealSegment(clock cut.Timestamp) {
	sealed := &wire.Segment{Clock: clock}
	for index := range s.CountReplicatedLogs() {
		sealed.LogEnds = append(sealed.LogEnds, s.getSealableEnd(index))
	}
	for origin := range s.regionCount {
		sealed.Floors = append(sealed.Floors, s.GetHistoryFloor(origin))
	}
	s.Archive.Sealed = append(s.Archive.Sealed, sealed)
}

// StartArchive precedes the first SealSegment.
func (s *Store) StartArchive(clock cut.Timestamp) (err error) {
	first := postings.Record{Posting: postings.Posting{Timestamp: clock}}
	if s.GetArrivalCount() > 0 {
		err = s.ReadRecord(1, &first)
	}
	s.Archive.FirstOrder = GetTimeOrder(first.Timestamp)
	return err
}

func (a *archiveState) ApplyCatalog(encoded []byte) error {
	objects := new(wire.SegmentObjects)
	if err := objects.UnmarshalVT(encoded); err != nil || objects.Number != uint64(a.CountUploaded()) || len(a.Sealed) == 0 {
		return err
	}
	sealed := a.Sealed[0]
	a.Sealed = a.Sealed[1:]
	return a.appendRecord(&wire.Segment{LogEnds: sealed.LogEnds, Clock: sealed.Clock, Floors: sealed.Floors, Objects: objects})
}

func (a *archiveState) encodeState() *wire.ArchiveState {
	if a.CountSegments() == 0 && len(a.FreezeChanges) == 0 {
		return nil
	}
	state := &wire.ArchiveState{
		Sealed: a.Sealed, CatalogLength: a.catalog.Length, Horizon: uint64(a.Horizon), SubtotalsLength: a.Subtotals.Length, FirstOrder: a.FirstOrder,
		RegionStartSegments: a.regionStarts, WideSubtotalCount: a.Subtotals.countWideRecords(),
	}
	for _, key := range slices.Sorted(maps.Keys(a.FreezeChanges)) {
		state.FreezeChanges = append(state.FreezeChanges, a.FreezeChanges[key]...)
	}
	return state
}

// restoreState requires that catalog already has its length.
func (a *archiveState) restoreState(state *wire.ArchiveState) error {
	a.Sealed, a.Horizon, a.FreezeChanges = state.GetSealed(), int(state.GetHorizon()), map[postings.AccountKey][]*wire.FreezeChange{}
	for _, change := range state.GetFreezeChanges() {
		a.FreezeChanges[postings.AccountKey(change.Account)] = append(a.FreezeChanges[postings.AccountKey(change.Account)], change)
	}
	a.FirstOrder, a.regionStarts = state.GetFirstOrder(), state.GetRegionStartSegments()
	a.Subtotals.setWideCount(state.GetWideSubtotalCount())
	return a.loadRecentRecords()
}

// HasArchivedNetChange reports whether the net change of origin with the given index starts in the first segmentCount segments.
func (s *Store) HasArchivedNetChange(origin int, index uint64, segmentCount int) bool {
	ranges := s.origins[origin].ranges
	return index < uint64(len(ranges)) && ranges[index].netChangeOffset < GetLogEnd(s.Archive.GetEnd(segmentCount), s.GetLogTable().GetIndex(LogNetChanges, origin))
}

// RaiseHorizon makes the state machine stop reading the first segmentCount segments, which must be uploaded.
func (a *archiveState) RaiseHorizon(segmentCount int) { a.Horizon = max(a.Horizon, segmentCount) }

// DeletePrefixes makes the logs read their parts in the first count segments from the archive.
func (s *Store) DeletePrefixes(count int) {
	s.Archive.DeletedCount = count
	s.Archive.DropRecords(count)
	for index := range s.CountLogs() {
		log := s.GetLog(index)
		log.DeletedLength = GetLogEnd(s.Archive.GetEnd(count), index)
		log.File.DeletePrefix(log.DeletedLength)
	}
}

// FreeDeletedHistory is called once a checkpoint with files is durable. Each log then frees its space in steps.
func (s *Store) FreeDeletedHistory(files *wire.LedgerFiles) {
	if int(files.DeletedSegmentCount) > s.Archive.FreedCount {
		s.Archive.FreedCount = int(files.DeletedSegmentCount)
		for index, file := range files.Logs {
			s.GetLog(index).File.ReleasePrefix(file.Start)
		}
	}
}

// NewFreezeChange returns the stored form of record, a freeze or unfreeze with the link self.
func NewFreezeChange(record *postings.Record, self postings.Link) *wire.FreezeChange {
	return &wire.FreezeChange{Account: uint32(record.Account), Link: uint64(self), Origin: uint32(record.Origin), Posting: record.AppendTo(nil)}
}

// RetainsFreezeChanges reports whether Archive.FreezeChanges is maintained, since an account's chain may lack them or need the archive.
func (s *Store) RetainsFreezeChanges() bool { return s.Archive.CountSegments() > 0 || s.seed != nil }

// RetainFreezeChange is called with each later posting that may be a freeze or unfreeze.
func (a *archiveState) RetainFreezeChange(record *postings.Record, self postings.Link) {
	if changes := a.FreezeChanges[record.Account]; record.IsTimeOrderedFreeze() || (record.Kind.ChangesFreezes() && changes != nil) {
		a.FreezeChanges[record.Account] = append(changes, NewFreezeChange(record, self))
	}
}
