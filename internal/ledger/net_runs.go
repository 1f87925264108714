package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

// A netRun is netBlock records in the order of their cells. It is immutable, and its running hashes are not used.
type netRun = []byte

// additionsPerBlock bounds the work of folding one account.
const additionsPerBlock = 64

type cellAddition struct {
	target   cell
	addition money.Sum
}

// runWriter encodes additions, which must be in the order of their cells.
type runWriter struct {
	run        netRun
	block      []byte
	blockCount int
	lastCell   cell
}

// writeAddition appends one pair of a block. The low bit of the distance marks an addition that exceeds int64.
func (w *runWriter) writeAddition(target cell, addition money.Sum) {
	if addition == (money.Sum{}) {
		return
	}
	if w.blockCount == 0 {
		w.block, w.lastCell = binary.AppendUvarint(append(w.block[:0], netBlock), target), target
	}
	if distance := (target - w.lastCell) << 1; addition.FitsInt64() {
		w.block = binary.AppendVarint(binary.AppendUvarint(w.block, distance), int64(addition.Low))
	} else {
		w.block = appendSum(binary.AppendUvarint(w.block, distance|1), addition)
	}
	if w.lastCell, w.blockCount = target, w.blockCount+1; w.blockCount == additionsPerBlock {
		w.finishBlock()
	}
}

func (w *runWriter) finishBlock() {
	if w.blockCount > 0 {
		w.run, w.blockCount = stream.Cursor{}.AppendRecord(w.run, w.block), 0
	}
}

// runReader decodes the additions of a run.
type runReader struct {
	cellAddition
	// rest holds the records after the current block.
	rest  netRun
	block codec.Reader
}

// endCell is the target of a runReader that has no more additions.
const endCell cell = math.MaxUint64

// readAddition moves to the next addition. It returns false at the end of the run, or if r.block has an error.
func (r *runReader) readAddition() bool {
	if !r.block.HasMore() {
		payload, size := stream.SplitRecord(r.rest)
		if len(payload) == 0 {
			r.target = endCell
			return false
		}
		r.block, r.rest = codec.NewReader(payload[1:]), r.rest[size:]
		r.target = r.block.ReadUvarint(math.MaxUint64)
	}
	distance := r.block.ReadUvarint(math.MaxUint64)
	if r.target += distance >> 1; distance&1 == 0 {
		r.addition = money.NewSum(r.block.ReadVarint())
	} else {
		r.addition = readSum(&r.block)
	}
	return r.block.Err() == nil
}

// netSums accumulates additions as a few runs, like a log-structured merge tree in memory. The sums are therefore
// always encoded, and a heal costs the sender only a copy.
type netSums struct {
	// buffer holds the additions that are in no run yet. Its capacity is fixed.
	buffer []cellAddition
	runs   []netRun
	merge  *runMerge
}

// runMerge is a merge in progress of the runs at index and index+1.
type runMerge struct {
	index         int
	first, second runReader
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

func (s *netSums) addToCell(target cell, addition money.Sum) {
	if s.buffer = append(s.buffer, cellAddition{target, addition}); len(s.buffer) == cap(s.buffer) {
		s.flushBuffer()
	}
}

func (s *netSums) flushBuffer() {
	slices.SortFunc(s.buffer, func(a, b cellAddition) int { return cmp.Compare(a.target, b.target) })
	var output runWriter
	var sum money.Sum
	for index, next := range s.buffer {
		if sum = sum.Add(next.addition); index+1 == len(s.buffer) || s.buffer[index+1].target != next.target {
			output.writeAddition(next.target, sum)
			sum = money.Sum{}
		}
	}
	s.buffer = s.buffer[:0]
	s.addRun(&output)
}

func (s *netSums) addRun(output *runWriter) {
	if output.finishBlock(); len(output.run) > 0 {
		s.runs = append(s.runs, output.run)
	}
}

// startMerge chooses the two runs that are closest in size, and reports whether they are worth merging.
func (s *netSums) startMerge() bool {
	slices.SortStableFunc(s.runs, func(a, b netRun) int { return cmp.Compare(len(b), len(a)) })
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
		index: chosen, first: runReader{rest: first}, second: runReader{rest: second},
		output: runWriter{run: make(netRun, 0, len(first)+len(second))},
	}
	s.merge.first.readAddition()
	s.merge.second.readAddition()
	return true
}

// continueMerge works on one merge at a cost of at most *budget, and subtracts that cost. It returns false if none is due.
func (s *netSums) continueMerge(budget *int) bool {
	if s.merge == nil && !s.startMerge() {
		return false
	}
	for merge := s.merge; *budget > 0; *budget -= mergeCost {
		target, sum := min(merge.first.target, merge.second.target), money.Sum{}
		if target == endCell {
			s.runs, s.merge = slices.Delete(s.runs, merge.index, merge.index+2), nil
			s.addRun(&merge.output)
			break
		}
		if merge.first.target == target {
			sum = merge.first.addition
			merge.first.readAddition()
		}
		if merge.second.target == target {
			sum = sum.Add(merge.second.addition)
			merge.second.readAddition()
		}
		merge.output.writeAddition(target, sum)
	}
	return true
}
