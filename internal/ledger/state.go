package ledger

import (
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// EncodeState returns the replicated state, less what is derived from the history logs.
func (l *Ledger) EncodeState() []byte { return wire.Marshal(l.buildState()) }

func (l *Ledger) buildState() *wire.LedgerState {
	regionCount := len(l.origins)
	state := &wire.LedgerState{
		Clock: l.clock, Cut: l.cut.Encode(regionCount), ArrivalCount: l.GetArrivalCount(),
		PaymentCount: l.totals.paymentCount, HistoryDigest: l.totals.historyDigest, ExpiryClock: l.expiry.encodeState(), Debts: l.advances.encodeDebts(),
		Replay: l.replay, Version: l.version,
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
	lengths[len(l.origins)] = state.ArrivalCount * arrivalSize
	return state, lengths, nil
}

// RestoreState advances to a later state, whose history the log files must already hold. Until RunBackgroundWork has
// replayed that history, IsCurrent is false.
func (l *Ledger) RestoreState(encoded []byte) error {
	state, lengths, err := l.decodeState(encoded)
	if err != nil {
		return err
	}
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
	return nil
}

func (l *Ledger) countLogs() int { return 3*len(l.origins) + 1 }

// getLog returns a history log. The order is one stream log per origin, the arrival log, and then a backfill log and a
// net log per origin.
func (l *Ledger) getLog(index int) *historyLog {
	switch extra := index - len(l.origins) - 1; {
	case index < len(l.origins):
		return &l.origins[index].historyLog
	case extra < 0:
		return &l.arrivals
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
	default:
		return fmt.Sprintf("%s-%d", [...]string{"backfill", "nets"}[extra%2], extra/2)
	}
}

// FindMissingHistory returns where a log file ends that is too short for the encoded state, or nil if none is.
func (l *Ledger) FindMissingHistory(encoded []byte) (*wire.LogChunk, error) {
	_, lengths, err := l.decodeState(encoded)
	for index, length := range lengths {
		if stored := l.getLog(index).file.GetLength(); stored < length {
			return &wire.LogChunk{Log: uint32(index), Offset: stored}, nil
		}
	}
	return nil, err
}

// ReadHistory returns at most sizeLimit bytes of the log that request names, from its offset.
func (l *Ledger) ReadHistory(request *wire.LogChunk, sizeLimit int) ([]byte, error) {
	if int(request.Log) >= l.countLogs() {
		return nil, nil
	}
	file := l.getLog(int(request.Log)).file
	if request.Offset >= file.GetLength() {
		return nil, nil
	}
	return file.Read(request.Offset, int(min(uint64(sizeLimit), file.GetLength()-request.Offset)))
}

// ExtendHistory stores what another replica's ReadHistory returned, and reports whether any of it was new.
func (l *Ledger) ExtendHistory(chunk *wire.LogChunk) bool {
	if int(chunk.Log) >= l.countLogs() {
		return false
	}
	file := l.getLog(int(chunk.Log)).file
	if chunk.Offset > file.GetLength() || chunk.Offset+uint64(len(chunk.Data)) <= file.GetLength() {
		return false
	}
	file.Append(chunk.Data[file.GetLength()-chunk.Offset:])
	return true
}
