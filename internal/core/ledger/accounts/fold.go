package accounts

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// fold is an applied net change that the account table does not fully include yet.
//
// Adding millions of cells takes too long for one step, so blocks are folded in the background, and an account's own
// additions before it is read. Additions commute, so the order differs between replicas without effect. Until all are
// folded, a stored share may be negative, and no image is written.
type fold struct {
	netChange *netchange.NetChange
	// runs holds the blocks that the background has not folded. None is empty.
	runs []netchange.Run
	// foldedAccounts holds the accounts whose rows include their additions in runs.
	foldedAccounts accountSet
}

// accountSet is a bitmap of accounts, indexed by owner and counter.
type accountSet [config.MaxRegions][]uint64

func (s *accountSet) hasAccount(key postings.AccountKey) bool {
	words, counter := s[key.GetOwner()], key.GetCounter()
	return counter/64 < len(words) && words[counter/64]&(1<<(counter%64)) != 0
}

func (s *accountSet) addAccounts(first postings.AccountKey, count int) {
	words, end := &s[first.GetOwner()], first.GetCounter()+count
	*words = append(*words, make([]uint64, max(0, end/64+1-len(*words)))...)
	for counter := first.GetCounter(); counter < end; counter++ {
		(*words)[counter/64] |= 1 << (counter % 64)
	}
}

const blocksPerStep = 128

// AddFold queues netChange for folding. If it is still being loaded, ResizeFold must follow.
func (t *Table) AddFold(netChange *netchange.NetChange) {
	t.folds = append(t.folds, fold{netChange: netChange, runs: netChange.ListRuns()})
}

// ResizeFold is called once the queued netChange has all its blocks.
func (t *Table) ResizeFold(netChange *netchange.NetChange) {
	t.folds = slices.DeleteFunc(t.folds, func(queued fold) bool { return queued.netChange == netChange })
	t.AddFold(netChange)
}

// IsFolding reports whether the account table still lacks a part of an applied net change.
func (t *Table) IsFolding() bool { return len(t.folds) > 0 }

// foldAccount makes the stored shares and held amounts of an account current.
func (t *Table) foldAccount(key postings.AccountKey) {
	if t.IsFolding() {
		t.FoldAccounts(key, 1)
	}
}

// FoldAccounts makes count consecutive accounts of one owner current, far faster than reading each would. It writes no other
// row, since each is a cache miss.
func (t *Table) FoldAccounts(first postings.AccountKey, count int) {
	for index := range t.folds {
		pending := &t.folds[index]
		if count == 1 && pending.foldedAccounts.hasAccount(first) {
			continue
		}
		start := netchange.GetFirstCell(first, pending.netChange.ColumnCount)
		end := start + netchange.Cell(count*pending.netChange.ColumnCount)
		for _, run := range pending.runs {
			// ContinueFold reports a malformed block.
			for reader := run.FindCells(start, end); reader.ReadAddition() && reader.Target < end; {
				if reader.Target < start {
					continue
				}
				if key, column, isValid := reader.SplitTarget(t.countColumns()); isValid && !pending.foldedAccounts.hasAccount(key) {
					t.addToCell(key, column, reader.Addition)
				}
			}
		}
		pending.foldedAccounts.addAccounts(first, count)
	}
}

// ContinueFold folds the next blocks. It takes them from the shortest run, because foldAccount searches every run that is left.
func (t *Table) ContinueFold() error {
	for blockCount := 0; blockCount < blocksPerStep; {
		pending, run := t.findShortestRun()
		if run == nil {
			break
		}
		for ; blockCount < blocksPerStep && run.CountBlocks() > 0; blockCount++ {
			t.foldBlock(run.TakeBlock(), &pending.foldedAccounts)
		}
		pending.runs = slices.DeleteFunc(pending.runs, func(run netchange.Run) bool { return run.CountBlocks() == 0 })
	}
	t.folds = slices.DeleteFunc(t.folds, func(pending fold) bool { return len(pending.runs) == 0 })
	return t.foldErr
}

// findShortestRun returns nil if no fold has a run.
func (t *Table) findShortestRun() (pending *fold, shortest *netchange.Run) {
	for foldIndex := range t.folds {
		for runIndex := range t.folds[foldIndex].runs {
			if run := &t.folds[foldIndex].runs[runIndex]; shortest == nil || run.CountBlocks() < shortest.CountBlocks() {
				pending, shortest = &t.folds[foldIndex], run
			}
		}
	}
	return pending, shortest
}

func (t *Table) foldBlock(reader netchange.RunReader, foldedAccounts *accountSet) {
	keys, additions := make([]postings.AccountKey, 0, netchange.AdditionsPerBlock), make([]netchange.CellAddition, 0, netchange.AdditionsPerBlock)
	for reader.ReadAddition() {
		if key, column, isValid := reader.SplitTarget(t.countColumns()); !isValid || !t.HasAccount(key) {
			t.foldErr = fmt.Errorf("%w: a net change is for unknown account %d, or for an unknown region", postings.ErrInvariant, key)
		} else if !foldedAccounts.hasAccount(key) {
			keys, additions = append(keys, key), append(additions, netchange.CellAddition{Target: netchange.Cell(column), Addition: reader.Addition})
		}
	}
	t.PrefetchRows(keys)
	for index, key := range keys {
		t.addToCell(key, int(additions[index].Target), additions[index].Addition)
	}
	if err := reader.Err(); err != nil {
		t.foldErr = fmt.Errorf("%w: a block of a net change: %w", postings.ErrInvariant, err)
	}
}

func (t *Table) addToCell(key postings.AccountKey, column int, addition money.Sum) {
	if t.findStub(key) != nil {
		return
	}
	if account := t.GetRow(key); column < t.regionCount {
		t.SetStoredShare(key, account, column, t.GetStoredShare(key, account, column).Add(addition))
		if account.IsClosed() {
			t.updateForwardable(key, account)
		}
	} else {
		t.SetHeld(key, account, column-t.regionCount, t.getHeld(key, account, column-t.regionCount).Add(addition))
	}
}

func (t *Table) countColumns() int { return 2 * t.regionCount }
