package ledger

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// EncodeState returns the replicated state, less what is derived from the history logs, and where this replica's history starts.
func (l *Ledger) EncodeState() []byte {
	state := l.buildState()
	state.Base = l.Files.getLocalBase()
	return wire.Marshal(state)
}

func (l *Ledger) buildState() *wire.LedgerState {
	state := l.History.encodeHistory()
	state.Clock, state.Version, state.ExpiryClock = l.clock, l.version, l.Holds.expiry.encodeState()
	state.Replay, state.Debts = l.Restores.replay, l.Restores.advances.encodeDebts()
	l.Audits.totals.encodeState(state)
	for shard, credits := range l.credits {
		if credits.received.Offset > 0 || credits.backlog.GetEnd().Offset > 0 {
			state.CreditStreams = append(state.CreditStreams, &wire.CreditStreamState{
				Shard: uint32(shard), Received: credits.received.Encode(),
				BacklogStart: credits.backlog.GetStart().Encode(), Backlog: credits.backlog.Records,
			})
		}
	}
	return state
}

// decodeState also returns the length that each history log has in the state, in the order of getLog.
func decodeState(encoded []byte, shard, regionCount int) (*wire.LedgerState, []uint64, error) {
	state := new(wire.LedgerState)
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode state of shard %d: %w", shard, err)
	}
	if len(state.Origins) > regionCount {
		return nil, nil, fmt.Errorf("state has %d origins, the cluster has %d regions", len(state.Origins), regionCount)
	}
	lengths := make([]uint64, countLogs(regionCount))
	for index, origin := range state.Origins {
		lengths[index] = getStreamLogLength(origin)
		lengths[regionCount+1+2*index], lengths[regionCount+2+2*index] = origin.BackfillLength, origin.NetLogLength
	}
	lengths[regionCount] = state.ArrivalCount * postings.ArrivalSize
	lengths[len(lengths)-2], lengths[len(lengths)-1] = state.Archive.GetCatalogLength(), state.Archive.GetSubtotalsLength()
	return state, lengths, nil
}

// RestoreState advances to a later state, whose history the log files must already hold. Until RunBackgroundWork has
// replayed that history, IsCurrent is false.
func (l *Ledger) RestoreState(encoded []byte) error {
	state, lengths, err := decodeState(encoded, l.options.Shard, l.options.RegionCount)
	if err != nil {
		return err
	}
	return l.Files.adoptTransfer(state.Base, func() error { return l.restoreState(state, lengths) })
}

func (l *Ledger) restoreState(state *wire.LedgerState, lengths []uint64) error {
	if err := l.History.restoreHistory(state, lengths); err != nil {
		return err
	}
	l.clock, l.Holds.expiry = state.Clock, decodeExpiryClock(state.ExpiryClock)
	l.Restores.advances.decodeDebts(state.Debts)
	l.Restores.replay, l.version = state.Replay, state.Version
	clear(l.credits)
	for _, stored := range state.CreditStreams {
		if int(stored.Shard) >= len(l.credits) {
			return fmt.Errorf("state has a credit stream of shard %d, the cluster has %d shards", stored.Shard, len(l.credits))
		}
		l.credits[stored.Shard] = creditStream{
			received: stream.DecodeCursor(stored.Received),
			backlog:  stream.Backlog{Batch: stream.Batch{Start: stream.DecodeCursor(stored.BacklogStart), Records: stored.Backlog}},
		}
	}
	l.Audits.totals.restoreState(state)
	return nil
}

func (s *Store) countLogs() int { return countLogs(len(s.origins)) }

func countLogs(regionCount int) int { return 3*regionCount + 3 }

// getLog returns a history log. The order is one stream log per origin, the arrival log, a backfill log and a net log
// per origin, the catalog and the subtotals.
func (s *Store) getLog(index int) *historyLog {
	switch extra := index - len(s.origins) - 1; {
	case index < len(s.origins):
		return &s.origins[index].historyLog
	case extra < 0:
		return &s.arrivals
	case index == s.countLogs()-2:
		return &s.archive.catalog
	case index == s.countLogs()-1:
		return &s.archive.subtotals
	case extra%2 == 0:
		return &s.origins[extra/2].backfill
	default:
		return &s.origins[extra/2].nets.historyLog
	}
}

// getLogFileName returns the name of the file of a history log; see getLog.
func getLogFileName(shard, regionCount, index int) string {
	return getFileName(shard, getLogName(regionCount, index))
}

func getLogName(regionCount, index int) string {
	switch extra := index - regionCount - 1; {
	case index < regionCount:
		return fmt.Sprintf("stream-%d", index)
	case extra < 0:
		return "arrivals"
	case index == countLogs(regionCount)-2:
		return "catalog"
	case index == countLogs(regionCount)-1:
		return "subtotals"
	default:
		return fmt.Sprintf("%s-%d", [...]string{"backfill", "nets"}[extra%2], extra/2)
	}
}

// encodeHistory returns a state in which only the fields of the history are set.
func (s *Store) encodeHistory() *wire.LedgerState {
	regionCount := len(s.origins)
	state := &wire.LedgerState{
		Cut: s.cut.Encode(regionCount), ArrivalCount: s.GetArrivalCount(), Archive: s.archive.encodeState(), TimeMarks: s.timeMarks.encodeState(),
	}
	for index := range s.origins {
		state.Origins = append(state.Origins, s.origins[index].encodeState(regionCount))
	}
	return state
}

// restoreHistory advances to the results of decodeState. The log files must already hold that history.
func (s *Store) restoreHistory(state *wire.LedgerState, lengths []uint64) error {
	for index, length := range lengths {
		log := s.getLog(index)
		if length < log.length || length > log.file.GetLength() {
			return fmt.Errorf("%w: state needs %d bytes of log %d of shard %d, which has %d applied and %d stored",
				ErrInvariant, length, index, s.shard, log.length, log.file.GetLength())
		}
		log.length = length
	}
	s.cut, s.timeMarks = cut.Decode(state.Cut), decodeTimeMarks(state.TimeMarks)
	for index, stored := range state.Origins {
		if err := s.restoreOrigin(&s.origins[index], stored); err != nil {
			return fmt.Errorf("restore origin %d of shard %d: %w", index, s.shard, err)
		}
	}
	return s.archive.restoreState(state.Archive)
}

// openLogs sets the file of each history log to the result of open.
func (s *Store) openLogs(open func(index int, name string) (*storage.Log, error)) (err error) {
	for index := 0; index < s.countLogs() && err == nil; index++ {
		log := s.getLog(index)
		log.segments, log.index = &s.archive.segmentTable, index
		log.file, err = open(index, getLogFileName(s.shard, len(s.origins), index))
	}
	return err
}
