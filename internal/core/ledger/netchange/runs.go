package netchange

import (
	"cmp"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
)

// runSums accumulates additions as a few runs, like a log-structured merge tree in memory. The sums are therefore
// always encoded, and a heal costs the sender only a copy.
type runSums struct {
	columnCount uint64
	// buffer holds the additions that are in no run yet. It is flushed at its capacity.
	buffer []CellAddition
	runs   []encodedRun
	merge  *runMerge
}

// runMerge is a merge in progress of the runs at index and index+1.
type runMerge struct {
	index         int
	first, second RunReader
	output        runWriter
}

const (
	// runSizeRatio is the ratio of sizes below which two runs are merged. A cell can be in every run, so it bounds
	// the excess over a single run to a seventh.
	runSizeRatio = 8
	// maxRunCount is the number of runs at which merging takes precedence over summing.
	maxRunCount = 10
	// mergeCost is the cost of merging one addition, in bytes of postings.
	mergeCost = 8
)

func (s *runSums) addToCell(target Cell, addition money.Sum) {
	if s.buffer = append(s.buffer, CellAddition{target, addition}); len(s.buffer) == cap(s.buffer) {
		s.flushBuffer()
	}
}

func (s *runSums) flushBuffer() {
	slices.SortFunc(s.buffer, func(a, b CellAddition) int { return cmp.Compare(a.Target, b.Target) })
	output := runWriter{columnCount: s.columnCount}
	var sum money.Sum
	for index, next := range s.buffer {
		if sum = sum.Add(next.Addition); index+1 == len(s.buffer) || s.buffer[index+1].Target != next.Target {
			output.writeAddition(next.Target, sum)
			sum = money.Sum{}
		}
	}
	s.buffer = s.buffer[:0]
	s.addRun(&output)
}

func (s *runSums) addRun(output *runWriter) {
	if output.finishBlock(); len(output.run) > 0 {
		s.runs = append(s.runs, output.run)
	}
}

// startMerge chooses the two runs that are closest in size, and reports whether they are worth merging.
func (s *runSums) startMerge() bool {
	slices.SortStableFunc(s.runs, func(a, b encodedRun) int { return cmp.Compare(len(b), len(a)) })
	chosen, lowestRatio := 0, math.Inf(1)
	for index := range len(s.runs) - 1 {
		if ratio := float64(len(s.runs[index])) / float64(len(s.runs[index+1])); ratio < lowestRatio {
			chosen, lowestRatio = index, ratio
		}
	}
	if lowestRatio >= runSizeRatio && len(s.runs) < maxRunCount {
		return false
	}
	first, second := s.runs[chosen], s.runs[chosen+1]
	s.merge = &runMerge{
		index: chosen, first: RunReader{unread: first}, second: RunReader{unread: second},
		output: runWriter{run: make(encodedRun, 0, len(first)+len(second)), columnCount: s.columnCount},
	}
	s.merge.first.ReadAddition()
	s.merge.second.ReadAddition()
	return true
}

// continueMerge works on one merge at a cost of at most *budget, and subtracts that cost. It returns false if none is due.
func (s *runSums) continueMerge(budget *int) bool {
	if s.merge == nil && !s.startMerge() {
		return false
	}
	for merge := s.merge; *budget > 0; *budget -= mergeCost {
		target, sum := min(merge.first.Target, merge.second.Target), money.Sum{}
		if target == endCell {
			s.runs, s.merge = slices.Delete(s.runs, merge.index, merge.index+2), nil
			s.addRun(&merge.output)
			break
		}
		if merge.first.Target == target {
			sum = merge.first.Addition
			merge.first.ReadAddition()
		}
		if merge.second.Target == target {
			sum = sum.Add(merge.second.Addition)
			merge.second.ReadAddition()
		}
		merge.output.writeAddition(target, sum)
	}
	return true
}
