package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// A split takes three commands:
//
//  1. The pause follows a cut. The shard then issues no credit until the next cut, so the region can drain its credit streams.
//  2. The detach is the last command that the parent and its child share. Until then the child's replicas are learners of the parent's group.
//  3. The split is the next command in each of the two groups. It makes the other's accounts foreign.
//
// Both continue the parent's logs, keys and cut. Both also receive the postings that other regions have made before their own split, and
// each counts those of its own accounts.

// AppendPause appends the command that pauses the shard until its next cut. childVoters are the Raft IDs of the child's first replicas.
func AppendPause(entry []byte, childVoters []uint64) []byte {
	entry = append(entry, commandPause, byte(len(childVoters)))
	for _, id := range childVoters {
		entry = binary.AppendUvarint(entry, id)
	}
	return entry
}

// AppendDetach appends the command that ends the common history of a paused shard and its child, unless the shard count is not shardCount.
func AppendDetach(entry []byte, shardCount int) []byte {
	return binary.AppendUvarint(append(entry, commandDetach), uint64(shardCount))
}

// AppendSplit appends the command that doubles the shard count of a detached shard, unless that is not shardCount.
func AppendSplit(entry []byte, shardCount int) []byte {
	return binary.AppendUvarint(append(entry, commandSplit), uint64(shardCount))
}

// GetPendingSplit returns nil unless the shard is paused or detached. The caller must not modify the result.
func (l *Ledger) GetPendingSplit() *wire.PendingSplit { return l.pendingSplit }

// GetShardMap returns that of the layout.
func (l *Ledger) GetShardMap() ids.ShardMap {
	return ids.ShardMap{InitialCount: cmp.Or(l.options.InitialShardCount, l.options.ShardCount), Count: l.CountShards()}
}

// getActingShard returns the shard whose state this is. That is an ancestor until the layout has the replica's own shard.
func (l *Ledger) getActingShard() int { return l.options.Shard % l.CountShards() }

func (l *Ledger) rejectsWrite(write *Write) bool {
	return l.pendingSplit != nil || l.Accounts.IsForeignID(write.AccountID)
}

func (l *Ledger) applyPause(reader *codec.Reader) {
	l.pendingSplit = new(wire.PendingSplit)
	for range reader.ReadUint8() {
		l.pendingSplit.ChildVoters = append(l.pendingSplit.ChildVoters, reader.ReadUvarint(math.MaxUint64))
	}
}

func (l *Ledger) applyDetach(reader *codec.Reader) error {
	if reader.ReadUvarint(config.MaxShardCount) != uint64(l.CountShards()) {
		return reader.Err()
	}
	if l.pendingSplit == nil {
		return fmt.Errorf("%w: the region has split at cut %d, but the shard is not paused", postings.ErrInvariant, l.History.GetCut().Number)
	}
	l.pendingSplit = &wire.PendingSplit{ChildVoters: l.pendingSplit.ChildVoters, IsDetached: true}
	return nil
}

func (l *Ledger) applySplit(reader *codec.Reader) error {
	shardCount := l.CountShards()
	if reader.ReadUvarint(config.MaxShardCount) != uint64(shardCount) {
		return reader.Err()
	}
	if !l.pendingSplit.GetIsDetached() {
		return fmt.Errorf("%w: the shard is split into %d before its child has been detached", postings.ErrInvariant, 2*shardCount)
	}
	// The totals so far cannot be divided by account. Only their sum over the region matters.
	if l.options.Shard%(2*shardCount) >= shardCount {
		l.Audits.Totals.RestoreState(new(wire.LedgerState))
	}
	clear(l.credits)
	// Every decided part has arrived, and the term of every decider has ended.
	l.Reservations.ReplaceAll(nil)
	l.pendingSplit = nil
	l.History.DiscardStagedNetChanges()
	l.setSplitCut(l.History.GetCut().Encode(l.History.CountRegions()))
	l.Restores.ObserveNetChange() // RepayAdvances then removes the foreign debts.
	layout := l.options.GetLayout()
	layout.ShardCount, layout.RegionCount = uint32(2*shardCount), uint32(l.History.CountRegions())
	layout.Lifecycles = nil // Those of the options differ between replicas.
	return l.RaiseLayout(layout)
}

func (l *Ledger) setSplitCut(splitCut *wire.Cut) {
	if l.splitCut = nil; splitCut != nil {
		l.splitCut = &wire.Cut{Number: splitCut.Number, Components: slices.Clone(splitCut.Components)}
	}
	l.History.SetSplitVector(cut.NewVector(splitCut.GetComponents()))
	l.NetChanges.SplitCutNumber = splitCut.GetNumber()
}

// DecodeShardCount returns the shard count of the layout in a result of EncodeState, or 0 if that has none.
func DecodeShardCount(encoded []byte) (int, error) {
	state := new(wire.LedgerState)
	err := state.UnmarshalVT(encoded)
	return int(state.Layout.GetShardCount()), err
}
