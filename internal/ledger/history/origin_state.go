package history

import (
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/netchange"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

func (o *OriginLog) encodeState(regionCount int) *wire.OriginState {
	state := &wire.OriginState{
		End: o.end.Encode(), StagedOffset: o.stagedOffset, Latest: o.latest, Marker: o.marker.Encode(regionCount),
		BackfillLength: o.backfill.Length, BackfillHash: o.backfillHash, HistoryTimestamp: o.historyTimestamp,
		NetLogLength: o.nets.Length, PeerOffset: o.peerOffset, SummaryTimestamp: o.summaryTimestamp,
	}
	for _, bound := range o.offsetBounds[:regionCount] {
		state.OffsetBounds = append(state.OffsetBounds, &wire.OffsetBound{
			Offset: bound.offset, NextOffset: bound.nextOffset, NextTimestamp: bound.nextTimestamp,
		})
	}
	for _, netted := range o.ranges {
		state.NettedRanges = append(state.NettedRanges, &wire.NettedRange{
			Start: netted.Start.Encode(), End: netted.End.Encode(), Floor: netted.floor, NetOffset: netted.netOffset, NetSize: netted.netSize,
		})
	}
	if staged := o.staged; staged != nil {
		state.StagedNet = &wire.StagedNet{
			Source: uint32(staged.source), NetOffset: staged.netOffset, NetSize: staged.GetEnd().Offset,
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
	log.stagedOffset, log.peerOffset, log.summaryTimestamp = state.StagedOffset, state.PeerOffset, state.SummaryTimestamp
	log.backfillHash, log.historyTimestamp = state.BackfillHash, state.HistoryTimestamp
	clear(log.offsetBounds[:])
	for origin, stored := range state.OffsetBounds[:min(len(state.OffsetBounds), len(s.origins))] {
		log.offsetBounds[origin] = offsetBound{stored.Offset, stored.NextOffset, stored.NextTimestamp}
	}
	log.ranges, log.filledCount, log.staged = nil, 0, nil
	for index, stored := range state.NettedRanges {
		log.AddRange(NettedRange{
			Start: stream.DecodeCursor(stored.Start), End: stream.DecodeCursor(stored.End), floor: stored.Floor,
			netOffset: stored.NetOffset, netSize: stored.NetSize,
		})
		if log.ranges[index].getBackfillEnd() <= log.backfill.Length {
			log.filledCount++
		}
		if index >= log.queuedCount && stored.NetOffset < log.nets.File.GetStart() {
			s.ArchivedNets = append(s.ArchivedNets, archivedNet{new(netchange.Net), &log.nets, stored.NetOffset, stored.NetSize})
			s.queueFold(log, s.ArchivedNets[len(s.ArchivedNets)-1].net)
		} else if index >= log.queuedCount {
			net := new(netchange.Net)
			if err := log.loadNet(net, stored.NetOffset, stored.NetSize); err != nil {
				return err
			}
			s.queueFold(log, net)
		}
	}
	stored := state.StagedNet
	if stored == nil {
		return nil
	}
	log.staged = &stagedNet{
		source: int(stored.Source), netOffset: stored.NetOffset,
		tail: streamEnd{end: stream.DecodeCursor(stored.TailEnd), latest: stored.Latest, marker: cut.Decode(stored.Marker)},
	}
	return log.loadNet(&log.staged.Net, stored.NetOffset, stored.NetSize)
}

func (o *OriginLog) loadNet(net *netchange.Net, offset, size uint64) error {
	records, err := o.nets.Read(offset, int(size))
	if err != nil {
		return err
	}
	return net.Extend(records)
}

// archivedNet is a queued net change that is still being read from the archive. Only a replica without an image has one.
type archivedNet struct {
	net          *netchange.Net
	log          *netLog
	offset, size uint64
}

// netBytesPerLoadStep takes a few milliseconds, on a replica that cannot serve yet.
const netBytesPerLoadStep = 512 << 10

// LoadArchivedNet does one step of reading the first archivedNet. The error may be an archive.Miss.
func (s *Store) LoadArchivedNet() error {
	next := s.ArchivedNets[0]
	loadedSize := uint64(len(next.net.Records))
	records, err := stream.ReadRecords(next.log, next.offset+loadedSize, int(min(netBytesPerLoadStep, next.size-loadedSize)))
	if err == nil {
		err = next.net.Extend(records)
	}
	if err == nil && uint64(len(next.net.Records)) >= next.size {
		s.accounts.ResizeFold(next.net)
		s.ArchivedNets = s.ArchivedNets[1:]
	}
	return err
}
