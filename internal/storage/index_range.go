package storage

import "slices"

// The functions here work on ranges of an Index's values.

// ListRunLimits returns, for each run that Checkpoint lists, a bound above its values.
func (x *Index) ListRunLimits() (limits []uint64) {
	for _, r := range x.runs {
		limits = append(limits, r.limit)
	}
	return limits
}

// DropRunsBelow deletes the oldest runs whose values are all below limit, up to one that is being merged.
func (x *Index) DropRunsBelow(limit uint64) {
	for len(x.runs) > 0 && x.runs[0].limit <= limit && !x.isMerging(x.runs[0]) {
		x.retireRuns(x.runs[0])
		x.runs = slices.Delete(x.runs, 0, 1)
	}
}

// HasObsoleteRuns reports whether a checkpoint would free the space of merged runs.
func (x *Index) HasObsoleteRuns() bool { return len(x.obsoleteNames) > 0 }

// MayHaveOrder returns false if Find has no result for any key with order.
func (x *Index) MayHaveOrder(order uint64) bool {
	return x.active.orders.contains(order) || slices.ContainsFunc(x.flushing, func(table *memtable) bool { return table.orders.contains(order) }) ||
		slices.ContainsFunc(x.runs, func(r *run) bool { return r.orders.contains(order) })
}

// IsUnused reports whether a nil state stands for the result of Checkpoint.
func (x *Index) IsUnused() bool { return x.covered == 0 && len(x.runs) == 0 && x.nextRunID == 0 }

// FlushBelow makes GetCoveredLimit reach limit, which is above all inserted values. IsBusy must be false.
func (x *Index) FlushBelow(limit uint64) {
	if len(x.active.entries) > 0 {
		x.flushMemtable(limit)
	} else {
		x.covered = max(x.covered, limit)
	}
}

// IndexScan visits the entries whose values are from MinValue to MaxValue, in steps between which the index may change. It may visit
// an entry more than once.
type IndexScan struct {
	MinValue, MaxValue uint64

	reader runReader
	// scannedLimit is the limit of the last finished run.
	scannedLimit uint64
}

// RunStep examines about entryCount entries of x, or all of its memtables, and reports whether the scan has finished.
func (s *IndexScan) RunStep(x *Index, entryCount int, visit func(hash, value uint64)) (isFinished bool, _ error) {
	visitEntries := func(entries []indexEntry) {
		for _, entry := range entries {
			if entry.value >= s.MinValue && entry.value <= s.MaxValue {
				visit(entry.hash&storedHashMask, entry.value)
			}
		}
	}
	for entryCount > 0 && s.scannedLimit <= s.MaxValue {
		index := slices.IndexFunc(x.runs, func(r *run) bool { return r.limit > max(s.MinValue, s.scannedLimit) })
		if index < 0 {
			for _, table := range x.flushing {
				visitEntries(table.entries)
			}
			visitEntries(x.active.entries)
			return true, nil
		}
		if s.reader.run != x.runs[index] {
			s.reader = runReader{run: x.runs[index]}
		}
		batch, err := s.reader.readBatch()
		if err != nil {
			return false, err
		}
		if visitEntries(batch); len(batch) == 0 {
			s.scannedLimit = s.reader.run.limit
		}
		entryCount -= len(batch)
	}
	return s.scannedLimit > s.MaxValue, nil
}
