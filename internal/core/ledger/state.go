package ledger

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// EncodeState returns the replicated state, less what is derived from the history logs, and where this replica's history starts.
func (l *Ledger) EncodeState() []byte {
	state := l.buildState()
	state.Base = l.Files.GetLocalBase()
	return wire.Marshal(state)
}

func (l *Ledger) buildState() *wire.LedgerState {
	state := l.History.EncodeState()
	state.Clock, state.Version, state.ExpiryClock = l.clock, l.version, l.Holds.Clock.EncodeState()
	state.Layout, state.PendingSplit, state.SplitCut = l.layout, l.pendingSplit, l.splitCut
	if l.layout == nil { // The cluster version is below 6.
		state.TimeMarkLags = nil
	}
	state.Reservations, state.Loans = l.Reservations.ListAll(), l.ListLoans()
	l.Restores.EncodeState(state)
	l.Audits.Totals.EncodeState(state)
	for shard, credits := range l.credits {
		if credits.received.Offset > 0 || credits.backlog.GetEnd().Offset > 0 || credits.watched != nil {
			state.CreditStreams = append(state.CreditStreams, &wire.CreditStreamState{
				Shard: uint32(shard), Received: credits.received.Encode(), ReceivedTimestamp: credits.receivedTimestamp,
				BacklogStart: credits.backlog.GetStart().Encode(), Backlog: credits.backlog.Records, Watched: credits.watched,
			})
		}
	}
	return state
}

// RestoreState advances to a later state, whose history the log files must already hold. Until RunBackgroundWork has
// replayed that history, IsCurrent is false.
func (l *Ledger) RestoreState(encoded []byte) error {
	state, lengths, err := history.DecodeState(encoded, l.options.Shard, l.options.GetLogTable())
	if err != nil {
		return err
	}
	return l.Files.AdoptTransfer(state.Base, func() error { return l.restoreState(state, lengths) })
}

func (l *Ledger) restoreState(state *wire.LedgerState, lengths []uint64) error {
	if state.Layout != nil {
		if err := l.RaiseLayout(state.Layout); err != nil {
			return err
		}
	}
	if err := l.History.RestoreState(state, lengths); err != nil {
		return err
	}
	l.clock, l.Holds.Clock = state.Clock, holds.DecodeClock(state.ExpiryClock)
	l.Restores.RestoreState(state)
	l.Reservations.ReplaceAll(state.Reservations)
	l.replaceLoans(state.Loans)
	l.version, l.pendingSplit = state.Version, state.PendingSplit
	l.setSplitCut(state.SplitCut)
	clear(l.credits)
	for _, stored := range state.CreditStreams {
		if int(stored.Shard) >= len(l.credits) {
			return fmt.Errorf("state has a credit stream of shard %d, the cluster has %d shards", stored.Shard, len(l.credits))
		}
		l.credits[stored.Shard] = creditStream{
			received: stream.DecodeCursor(stored.Received), receivedTimestamp: stored.ReceivedTimestamp, watched: stored.Watched,
			backlog: stream.Backlog{Batch: stream.Batch{Start: stream.DecodeCursor(stored.BacklogStart), Records: stored.Backlog}},
		}
	}
	l.Audits.Totals.RestoreState(state)
	return nil
}
