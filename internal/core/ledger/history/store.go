// Package history stores a shard's append-only logs: the stream of each origin, the arrival log and the archive's catalog.
package history

import (
	"cmp"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// Store holds the history of a shard: the stream of each origin, the order in which their postings arrived, and the archive's catalog.
//
// After a long partition a range of a stream arrives as a net change first, and as history later. See OriginLog and stagedNetChange.
type Store struct {
	region, shard int
	accounts      *accounts.Table
	// onFold is called when a net change is queued in accounts.
	onFold func()

	// regionCount is that of the shard's layout. The origins from it on are empty.
	regionCount        int
	lifecycles         config.Lifecycles
	cut                cut.Cut
	origins            []OriginLog
	arrivals           recordLog
	arrivalCount       uint64
	splitVector        cut.Vector
	Archive            archiveState
	timeMarks          timeMarks
	ArchivedNetChanges []archivedNetChange
	// seed is nil unless the shard has started from one.
	seed       *seed
	loadedSeed loadedSeed

	// covered is the result of CollectCut, in which the postings of an origin end at coveredEnds[origin].
	covered      []stagedPosting
	coveredEnds  [config.MaxRegions]int
	stagedChunks [][]byte
	// stagedBlocks is indexed by origin. It is a cache, and is not replicated.
	stagedBlocks [config.MaxRegions][]stagedBlock

	// Buffers that are reused between calls.
	span                       Span
	recordBatch                [ApplyBatchSize]postings.Record
	recordBuffer, markerBuffer []byte
	arrivalBuffer              [wideArrivalSize]byte
}

// NewStore returns a store that needs OpenLogs. cache is nil without an archive.
func NewStore(region, shard int, logs LogTable, cache *archive.Cache, table *accounts.Table, onFold func()) Store {
	return Store{
		region: region, shard: shard, accounts: table, onFold: onFold, regionCount: logs.InitialRegionCount,
		lifecycles: config.NewLifecycles(logs.InitialRegionCount),
		origins:    make([]OriginLog, logs.MaxRegionCount), arrivals: newRecordLog(narrowArrivalSize, wideArrivalSize),
		Archive: archiveState{SegmentTable: SegmentTable{Cache: cache, Logs: logs}, Subtotals: newRecordLog(narrowSubtotalSize, wideSubtotalSize)},
	}
}

// CountRegions returns the number of regions in the shard's layout, which is the length of the vectors that it stores.
func (s *Store) CountRegions() int { return s.regionCount }

// SetRegionCount raises CountRegions to regionCount, which is at most CountOrigins.
func (s *Store) SetRegionCount(regionCount int) { s.regionCount = regionCount }

// GetCut returns the last applied cut, which the caller must not modify.
func (s *Store) GetCut() *cut.Cut { return &s.cut }

// OverrideCut replaces the applied cut without applying anything, for a rebuild whose stream lacks the cuts in between.
func (s *Store) OverrideCut(number uint64, vector *cut.Vector) {
	s.cut.Number, s.cut.Vector = number, *vector
}

// GetLatest returns the highest timestamp of a posting in the stream of origin.
func (s *Store) GetLatest(origin int) cut.Timestamp { return s.origins[origin].latest }

// GetMarker returns the last marker in the stream of origin.
func (s *Store) GetMarker(origin int) cut.Cut { return s.origins[origin].marker }

// GetCutFloor returns the lowest component of the applied cut among this region and the members.
func (s *Store) GetCutFloor() cut.Timestamp { return s.GetFloorOf(&s.cut.Vector) }

// GetFloorOf is GetCutFloor for an applied cut that may be an earlier one.
func (s *Store) GetFloorOf(vector *cut.Vector) cut.Timestamp {
	floor := vector[s.region]
	for region, timestamp := range vector[:s.regionCount] {
		// After a restore, the cut may precede the end of a retired region's stream.
		if s.lifecycles.IsMember(region) || timestamp < s.lifecycles[region].FinalTimestamp {
			floor = min(floor, timestamp)
		}
	}
	return floor
}

// GetHistoryFloor returns a timestamp below those of all postings of origin that the history lacks.
func (s *Store) GetHistoryFloor(origin int) cut.Timestamp {
	if missing := s.GetMissingHistory(origin); missing.Size > 0 {
		return min(s.cut.Vector[origin], missing.Timestamp)
	}
	return s.cut.Vector[origin]
}

// AppendOwnPosting appends payload, the encoded posting of record, to this region's stream, and sets the position of record.
func (s *Store) AppendOwnPosting(record *postings.Record, payload []byte) {
	own := &s.origins[s.region]
	record.Origin, record.Offset = s.region, own.Length
	s.appendOwnRecord(payload)
	record.StreamHash = own.end.Hash
	own.latest = max(own.latest, record.Timestamp)
}

func (s *Store) appendOwnRecord(payload []byte) {
	own := &s.origins[s.region]
	s.recordBuffer = own.end.AppendRecord(s.recordBuffer[:0], payload)
	own.appendRecords(s.recordBuffer)
}

// DecodeState also returns the length that each history log has in the state, in the order of logs.
func DecodeState(encoded []byte, shard int, logs LogTable) (*wire.LedgerState, []uint64, error) {
	state := new(wire.LedgerState)
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode state of shard %d: %w", shard, err)
	}
	regionCount := cmp.Or(int(state.Layout.GetRegionCount()), logs.InitialRegionCount)
	if regionCount > logs.MaxRegionCount {
		return nil, nil, fmt.Errorf("state has %d regions, and the replica has room for %d: %w", regionCount, logs.MaxRegionCount, ErrRegionAdded)
	}
	if regionCount < logs.InitialRegionCount || (len(state.Origins) > 0 && len(state.Origins) != regionCount) {
		return nil, nil, fmt.Errorf("state has %d origins, the configuration has %d initial regions and %d in all",
			len(state.Origins), logs.InitialRegionCount, logs.MaxRegionCount)
	}
	lengths := make([]uint64, countLogs(regionCount))
	for origin, stored := range state.Origins {
		lengths[logs.GetIndex(LogStream, origin)] = getStreamLogLength(stored)
		lengths[logs.GetIndex(LogBackfill, origin)], lengths[logs.GetIndex(LogNetChanges, origin)] = stored.BackfillLength, stored.NetChangeLogLength
	}
	lengths[logs.GetIndex(LogArrivals, 0)] = state.ArrivalCount*narrowArrivalSize + state.WideArrivalCount*(wideArrivalSize-narrowArrivalSize)
	lengths[logs.GetIndex(LogCatalog, 0)], lengths[logs.GetIndex(LogSubtotals, 0)] = state.Archive.GetCatalogLength(), state.Archive.GetSubtotalsLength()
	return state, lengths, nil
}

// EncodeState returns a state in which only the fields of the history are set.
func (s *Store) EncodeState() *wire.LedgerState {
	regionCount := s.regionCount
	state := &wire.LedgerState{
		Cut: s.cut.Encode(regionCount), ArrivalCount: s.arrivalCount, WideArrivalCount: s.arrivals.countWideRecords(),
		Archive: s.Archive.encodeState(), Seed: s.seed.encodeState(regionCount),
	}
	s.timeMarks.encodeState(state)
	for index := range regionCount {
		state.Origins = append(state.Origins, s.origins[index].encodeState(regionCount))
	}
	return state
}

// RestoreState advances to the results of DecodeState. The log files must already hold that history.
func (s *Store) RestoreState(state *wire.LedgerState, lengths []uint64) error {
	for index, length := range lengths {
		log := s.GetLog(index)
		if length < log.Length || length > log.File.GetLength() {
			return fmt.Errorf("%w: state needs %d bytes of log %d of shard %d, which has %d applied and %d stored",
				postings.ErrInvariant, length, index, s.shard, log.Length, log.File.GetLength())
		}
		log.Length = length
	}
	s.arrivals.setWideCount(state.WideArrivalCount)
	s.seed = decodeSeed(state.Seed)
	s.arrivalCount, s.cut, s.timeMarks = state.ArrivalCount, cut.Decode(state.Cut), decodeTimeMarks(state)
	for index, stored := range state.Origins {
		if err := s.restoreOrigin(&s.origins[index], stored); err != nil {
			return fmt.Errorf("restore origin %d of shard %d: %w", index, s.shard, err)
		}
	}
	return s.Archive.restoreState(state.Archive)
}
