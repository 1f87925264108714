package history

import (
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

func (o *OriginLog) encodeState(regionCount int) *wire.OriginState {
	state := &wire.OriginState{
		End: o.end.Encode(), StagedOffset: o.stagedOffset, Latest: o.latest, Marker: o.marker.Encode(regionCount),
		BackfillLength: o.backfill.Length, BackfillHash: o.backfillHash, HistoryTimestamp: o.historyTimestamp,
		NetChangeLogLength: o.netChanges.Length, PeerOffset: o.peerOffset,
	}
	o.summaries.encodeState(state)
	for _, bound := range o.offsetBounds[:regionCount] {
		state.OffsetBounds = append(state.OffsetBounds, &wire.OffsetBound{
			Offset: bound.offset, NextOffset: bound.nextOffset, NextTimestamp: bound.nextTimestamp,
		})
	}
	for _, netted := range o.ranges {
		state.NettedRanges = append(state.NettedRanges, &wire.NettedRange{
			Start: netted.Start.Encode(), End: netted.End.Encode(), Floor: netted.floor, MarkerTimestamp: netted.markerTimestamp,
			NetChangeOffset: netted.netChangeOffset, NetChangeSize: netted.netChangeSize,
		})
	}
	if staged := o.staged; staged != nil {
		state.StagedNetChange = &wire.StagedNetChange{
			Source: uint32(staged.source), NetChangeOffset: staged.netChangeOffset, NetChangeSize: staged.GetEnd().Offset,
			TailEnd: staged.tail.end.Encode(), Latest: staged.tail.latest, Marker: staged.tail.marker.Encode(regionCount),
		}
	}
	return state
}

// getStreamLogLength returns the length of the log that holds the records outside the netted ranges.
func getStreamLogLength(state *wire.OriginState) uint64 {
	length := state.End.GetOffset()
	for _, netted := range state.NettedRanges {
		length -= netted.End.GetOffset() - netted.Start.GetOffset()
	}
	return length
}

// restoreOrigin is RestoreState for one origin, whose logs already have their lengths. It queues the net changes that
// the account table lacks.
func (s *Store) restoreOrigin(log *OriginLog, state *wire.OriginState) error {
	log.streamEnd = streamEnd{end: stream.DecodeCursor(state.End), latest: state.Latest, marker: cut.Decode(state.Marker)}
	log.stagedOffset, log.peerOffset, log.summaries = state.StagedOffset, state.PeerOffset, decodeSummaryLog(state)
	log.backfillHash, log.historyTimestamp = state.BackfillHash, state.HistoryTimestamp
	clear(log.offsetBounds[:])
	for origin, stored := range state.OffsetBounds[:min(len(state.OffsetBounds), len(s.origins))] {
		log.offsetBounds[origin] = offsetBound{stored.Offset, stored.NextOffset, stored.NextTimestamp}
	}
	log.ranges, log.filledCount, log.staged = nil, 0, nil
	for index, stored := range state.NettedRanges {
		log.AddRange(NettedRange{
			Start: stream.DecodeCursor(stored.Start), End: stream.DecodeCursor(stored.End), floor: stored.Floor, markerTimestamp: stored.MarkerTimestamp,
			netChangeOffset: stored.NetChangeOffset, netChangeSize: stored.NetChangeSize,
		})
		if log.ranges[index].getBackfillEnd() <= log.backfill.Length {
			log.filledCount++
		}
		switch {
		case log.ranges[index].isSeeded():
			log.queuedCount = max(log.queuedCount, index+1)
		case index >= log.queuedCount && stored.NetChangeOffset < log.netChanges.File.GetStart():
			s.ArchivedNetChanges = append(s.ArchivedNetChanges,
				archivedNetChange{new(netchange.NetChange), &log.netChanges, stored.NetChangeOffset, stored.NetChangeSize})
			s.queueFold(log, s.ArchivedNetChanges[len(s.ArchivedNetChanges)-1].netChange)
		case index >= log.queuedCount:
			netChange := new(netchange.NetChange)
			if err := log.loadNetChange(netChange, stored.NetChangeOffset, stored.NetChangeSize); err != nil {
				return err
			}
			s.queueFold(log, netChange)
		}
	}
	stored := state.StagedNetChange
	if stored == nil {
		return nil
	}
	log.staged = &stagedNetChange{
		source: int(stored.Source), netChangeOffset: stored.NetChangeOffset,
		tail: streamEnd{end: stream.DecodeCursor(stored.TailEnd), latest: stored.Latest, marker: cut.Decode(stored.Marker)},
	}
	return log.loadNetChange(&log.staged.NetChange, stored.NetChangeOffset, stored.NetChangeSize)
}

func (o *OriginLog) loadNetChange(netChange *netchange.NetChange, offset, size uint64) error {
	records, err := o.netChanges.Read(offset, int(size))
	if err != nil {
		return err
	}
	return netChange.Extend(records)
}

// archivedNetChange is a queued net change that is still being read from the archive. Only a replica without an image has one.
type archivedNetChange struct {
	netChange    *netchange.NetChange
	log          *netChangeLog
	offset, size uint64
}

// netChangeBytesPerLoadStep takes a few milliseconds, on a replica that cannot serve yet.
const netChangeBytesPerLoadStep = 512 << 10

// LoadArchivedNetChange does one step of reading the first archivedNetChange. The error may be an archive.Miss.
func (s *Store) LoadArchivedNetChange() error {
	next := s.ArchivedNetChanges[0]
	loadedSize := uint64(len(next.netChange.Records))
	records, err := stream.ReadRecords(next.log, next.offset+loadedSize, int(min(netChangeBytesPerLoadStep, next.size-loadedSize)))
	if err == nil {
		err = next.netChange.Extend(records)
	}
	if err == nil && uint64(len(next.netChange.Records)) >= next.size {
		s.accounts.ResizeFold(next.netChange)
		s.ArchivedNetChanges = s.ArchivedNetChanges[1:]
	}
	return err
}
