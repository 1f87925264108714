package accounts

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// fold is an applied net change that the account table does not fully include yet.
//
// Adding millions of cells takes too long for one step, so blocks are folded in the background, and an account's own
// blocks before it is read. Additions commute, so the order differs between replicas without effect. Until all are
// folded, a stored share may be negative, and no image is written.
type fold struct {
	netChange *netchange.NetChange
	isFolded  []bool
	// nextBlock is the first block that the background has not visited.
	nextBlock int
}

const blocksPerStep = 128

// AddFold queues net for folding. If netChange is still being loaded, ResizeFold must follow.
func (t *Table) AddFold(netChange *netchange.NetChange) {
	t.folds = append(t.folds, fold{netChange: netChange, isFolded: make([]bool, netChange.CountBlocks())})
}

// ResizeFold is called once the queued netChange has all its blocks.
func (t *Table) ResizeFold(netChange *netchange.NetChange) {
	t.folds[slices.IndexFunc(t.folds, func(queued fold) bool { return queued.netChange == netChange })].isFolded = make([]bool, netChange.CountBlocks())
}

// IsFolding reports whether the account table still lacks a part of an applied net change.
func (t *Table) IsFolding() bool { return len(t.folds) > 0 }

// foldAccount makes the stored shares and held amounts of an account current.
func (t *Table) foldAccount(key postings.AccountKey) {
	for index := range t.folds {
		pending := &t.folds[index]
		pending.netChange.VisitAccountBlocks(key, t.countColumns(), pending.nextBlock, func(block int) { t.foldBlock(pending, block) })
	}
}

// ContinueFold folds the next blocks of the oldest queued net change. IsFolding must be true.
func (t *Table) ContinueFold() error {
	pending := &t.folds[0]
	for end := min(pending.nextBlock+blocksPerStep, len(pending.isFolded)); pending.nextBlock < end; pending.nextBlock++ {
		t.foldBlock(pending, pending.nextBlock)
	}
	if pending.nextBlock == len(pending.isFolded) {
		t.folds[0], t.folds = fold{}, t.folds[1:]
	}
	return t.foldErr
}

func (t *Table) foldBlock(pending *fold, block int) {
	if pending.isFolded[block] {
		return
	}
	pending.isFolded[block] = true
	table, regionCount := t, t.regionCount
	reader := pending.netChange.ReadBlocks(block, block+1)
	keys, additions := make([]postings.AccountKey, 0, netchange.AdditionsPerBlock), make([]netchange.CellAddition, 0, netchange.AdditionsPerBlock)
	for reader.ReadAddition() {
		if key, column := netchange.SplitCell(reader.Target, t.countColumns()); table.HasAccount(key) {
			keys, additions = append(keys, key), append(additions, netchange.CellAddition{Target: netchange.Cell(column), Addition: reader.Addition})
		} else {
			t.foldErr = fmt.Errorf("%w: a net change is for unknown account %d", postings.ErrInvariant, key)
		}
	}
	t.PrefetchRows(keys)
	for index, key := range keys {
		if account, column, addition := table.GetRow(key), int(additions[index].Target), additions[index].Addition; column < regionCount {
			table.SetStoredShare(key, account, column, table.GetStoredShare(key, account, column).Add(addition))
		} else {
			table.SetHeld(key, account, column-regionCount, table.getHeld(key, account, column-regionCount).Add(addition))
		}
	}
	if err := reader.Err(); err != nil {
		t.foldErr = fmt.Errorf("%w: block %d of a net change: %w", postings.ErrInvariant, block, err)
	}
}

func (t *Table) countColumns() int { return 2 * t.regionCount }
