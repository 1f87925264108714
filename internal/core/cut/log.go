package cut

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/wire"
)

// RetainedCuts is how many cuts the coordinator stores, and therefore how far it may run ahead of a shard.
const RetainedCuts = 8

// Log is the coordinator's replicated state: the region's newest cuts, and its membership.
type Log struct {
	state wire.CoordinatorState
}

// GetLatest returns the newest cut.
func (l *Log) GetLatest() Cut {
	if len(l.state.Cuts) == 0 {
		return Cut{}
	}
	return Decode(l.state.Cuts[len(l.state.Cuts)-1])
}

// GetCutsAfter returns the stored cuts with a higher number. The caller must not modify them.
func (l *Log) GetCutsAfter(number uint64) []*wire.Cut {
	for index, stored := range l.state.Cuts {
		if stored.Number > number {
			return l.state.Cuts[index:]
		}
	}
	return nil
}

// Apply appends the encoded cut if it is the next in sequence.
func (l *Log) Apply(entry []byte) error {
	proposed := new(wire.Cut)
	if err := proposed.UnmarshalVT(entry); err != nil {
		return fmt.Errorf("decode cut: %w", err)
	}
	switch {
	case proposed.Membership != nil:
		l.applyMembership(proposed.Membership)
	case proposed.Split != nil:
		l.applySplit(proposed.Split)
	case proposed.Number == l.GetLatest().Number+1:
		l.state.Cuts = append(l.state.Cuts[max(0, len(l.state.Cuts)-RetainedCuts+1):], proposed)
	}
	return nil
}

// EncodeState returns the replicated state.
func (l *Log) EncodeState() []byte { return wire.Marshal(&l.state) }

// RestoreState replaces the replicated state.
func (l *Log) RestoreState(state []byte) error {
	l.state.Reset()
	return l.state.UnmarshalVT(state)
}
