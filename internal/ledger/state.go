package ledger

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// EncodeState returns the replicated state, less what is derived from the history logs, and where this replica's history starts.
func (l *Ledger) EncodeState() []byte {
	state := l.buildState()
	state.Base = l.getLocalBase()
	return wire.Marshal(state)
}

func (l *Ledger) buildState() *wire.LedgerState {
	regionCount := len(l.origins)
	state := &wire.LedgerState{
		Clock: l.clock, Cut: l.cut.Encode(regionCount), ArrivalCount: l.GetArrivalCount(),
		PaymentCount: l.totals.paymentCount, HistoryDigest: l.totals.historyDigest, ExpiryClock: l.expiry.encodeState(), Debts: l.advances.encodeDebts(),
		Replay: l.replay, Version: l.version, Archive: l.archive.encodeState(), TimeMarks: l.timeMarks.encodeState(),
	}
	for index := range l.origins {
		state.Origins = append(state.Origins, l.origins[index].encodeState(regionCount))
	}
	for shard, credits := range l.credits {
		if credits.received.Offset > 0 || credits.backlog.GetEnd().Offset > 0 {
			state.CreditStreams = append(state.CreditStreams, &wire.CreditStreamState{
				Shard: uint32(shard), Received: credits.received.Encode(),
				BacklogStart: credits.backlog.GetStart().Encode(), Backlog: credits.backlog.Records,
			})
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(l.totals.inflows)) {
		inflow := l.totals.inflows[currency]
		state.Inflows = append(state.Inflows, &wire.Inflow{Currency: uint32(currency), High: inflow.High, Low: inflow.Low})
	}
	return state
}

// decodeState also returns the length that each history log has in the state, in the order of getLog.
func (l *Ledger) decodeState(encoded []byte) (*wire.LedgerState, []uint64, error) {
	state := new(wire.LedgerState)
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode state of shard %d: %w", l.options.Shard, err)
	}
	if len(state.Origins) > len(l.origins) {
		return nil, nil, fmt.Errorf("state has %d origins, the cluster has %d regions", len(state.Origins), len(l.origins))
	}
	lengths := make([]uint64, l.countLogs())
	for index, origin := range state.Origins {
		lengths[index] = getStreamLogLength(origin)
		lengths[len(l.origins)+1+2*index], lengths[len(l.origins)+2+2*index] = origin.BackfillLength, origin.NetLogLength
	}
	lengths[len(l.origins)] = state.ArrivalCount * postings.ArrivalSize
	lengths[len(lengths)-2], lengths[len(lengths)-1] = state.Archive.GetCatalogLength(), state.Archive.GetSubtotalsLength()
	return state, lengths, nil
}

// RestoreState advances to a later state, whose history the log files must already hold. Until RunBackgroundWork has
// replayed that history, IsCurrent is false.
func (l *Ledger) RestoreState(encoded []byte) error {
	state, lengths, err := l.decodeState(encoded)
	if err != nil {
		return err
	}
	if l.transfer != nil && proto.Equal(l.transfer.base, state.Base) {
		return l.restoreFromTransfer(state, lengths)
	}
	return l.restoreState(state, lengths)
}

func (l *Ledger) restoreState(state *wire.LedgerState, lengths []uint64) error {
	for index, length := range lengths {
		log := l.getLog(index)
		if length < log.length || length > log.file.GetLength() {
			return fmt.Errorf("%w: state needs %d bytes of log %d of shard %d, which has %d applied and %d stored",
				ErrInvariant, length, index, l.options.Shard, log.length, log.file.GetLength())
		}
		log.length = length
	}
	l.clock, l.cut, l.expiry = state.Clock, cut.Decode(state.Cut), decodeExpiryClock(state.ExpiryClock)
	for index, stored := range state.Origins {
		if err := l.restoreOrigin(&l.origins[index], stored); err != nil {
			return fmt.Errorf("restore origin %d of shard %d: %w", index, l.options.Shard, err)
		}
	}
	l.advances.decodeDebts(state.Debts)
	l.timeMarks = decodeTimeMarks(state.TimeMarks)
	l.replay, l.version = state.Replay, state.Version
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
	l.totals = totals{inflows: map[money.Currency]money.Sum{}, paymentCount: state.PaymentCount, historyDigest: state.HistoryDigest}
	for _, inflow := range state.Inflows {
		l.totals.inflows[money.Currency(inflow.Currency)] = money.Sum{High: inflow.High, Low: inflow.Low}
	}
	return l.archive.restoreState(state.Archive)
}

func (l *Ledger) countLogs() int { return countLogs(len(l.origins)) }

func countLogs(regionCount int) int { return 3*regionCount + 3 }

// getLog returns a history log. The order is one stream log per origin, the arrival log, a backfill log and a net log
// per origin, the catalog and the subtotals.
func (l *Ledger) getLog(index int) *historyLog {
	switch extra := index - len(l.origins) - 1; {
	case index < len(l.origins):
		return &l.origins[index].historyLog
	case extra < 0:
		return &l.arrivals
	case index == l.countLogs()-2:
		return &l.archive.catalog
	case index == l.countLogs()-1:
		return &l.archive.subtotals
	case extra%2 == 0:
		return &l.origins[extra/2].backfill
	default:
		return &l.origins[extra/2].nets.historyLog
	}
}

func (l *Ledger) getLogName(index int) string {
	switch extra := index - len(l.origins) - 1; {
	case index < len(l.origins):
		return fmt.Sprintf("stream-%d", index)
	case extra < 0:
		return "arrivals"
	case index == l.countLogs()-2:
		return "catalog"
	case index == l.countLogs()-1:
		return "subtotals"
	default:
		return fmt.Sprintf("%s-%d", [...]string{"backfill", "nets"}[extra%2], extra/2)
	}
}
