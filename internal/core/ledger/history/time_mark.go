package history

import (
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// minMarkDistance is the least number of arrivals between two time marks.
	minMarkDistance = 64
	// markDensity is the least ratio of the arrivals after two neighbouring marks to those between them, unless no mark
	// between them was removed. Ten billion arrivals have about 450 marks.
	markDensity = 16
)

// timeMark states that none of the first arrivalCount arrivals has a later timestamp, and that all others are later than finalTimestamp.
type timeMark struct {
	arrivalCount              uint64
	timestamp, finalTimestamp cut.Timestamp
}

// timeMarks is a sparse index from time to the arrival log, in ascending order. It decides no outcome, so replicas may differ in it.
type timeMarks []timeMark

// addMark appends mark if it is far enough from the last, and removes the marks that have become too dense for their age.
func (m *timeMarks) addMark(mark timeMark) {
	if len(*m) > 0 && mark.arrivalCount < (*m)[len(*m)-1].arrivalCount+minMarkDistance {
		return
	}
	marks := append(*m, mark)
	for index := 1; index < len(marks)-1; index++ {
		if next := marks[index+1].arrivalCount; (next-marks[index-1].arrivalCount)*markDensity <= mark.arrivalCount-next {
			marks = slices.Delete(marks, index, index+1)
		}
	}
	*m = marks
}

func (m timeMarks) encodeState(state *wire.LedgerState) {
	var previous timeMark
	for _, mark := range m {
		state.TimeMarks, previous = append(state.TimeMarks, mark.arrivalCount-previous.arrivalCount, mark.timestamp-previous.timestamp), mark
		state.TimeMarkLags = append(state.TimeMarkLags, mark.timestamp-mark.finalTimestamp)
	}
}

func decodeTimeMarks(state *wire.LedgerState) (marks timeMarks) {
	for mark, encoded := (timeMark{}), state.TimeMarks; len(encoded) >= 2; encoded = encoded[2:] {
		if mark = (timeMark{arrivalCount: mark.arrivalCount + encoded[0], timestamp: mark.timestamp + encoded[1]}); len(marks) < len(state.TimeMarkLags) {
			mark.finalTimestamp = mark.timestamp - state.TimeMarkLags[len(marks)]
		}
		marks = append(marks, mark)
	}
	return marks
}

// getFinalTimestamp returns a timestamp below those of all arrivals that the shard has yet to apply, backfill included.
func (s *Store) getFinalTimestamp() cut.Timestamp {
	timestamp := s.GetCutFloor()
	for origin := range s.origins {
		if missing := s.GetMissingHistory(origin); missing.Size > 0 {
			timestamp = min(timestamp, missing.Timestamp)
		}
	}
	return timestamp
}

// FindFinalTimestamp returns a timestamp below those of all arrivals from index on, future ones included.
func (s *Store) FindFinalTimestamp(index uint64) cut.Timestamp {
	if index >= s.arrivalCount {
		return s.getFinalTimestamp()
	}
	if count := sort.Search(len(s.timeMarks), func(mark int) bool { return s.timeMarks[mark].arrivalCount > index }); count > 0 {
		return s.timeMarks[count-1].finalTimestamp
	}
	return 0
}

// FindTimeFloor returns a number of arrivals that all have at most the given timestamp.
func (s *Store) FindTimeFloor(timestamp cut.Timestamp) uint64 {
	if count := sort.Search(len(s.timeMarks), func(index int) bool { return s.timeMarks[index].timestamp > timestamp }); count > 0 {
		return s.timeMarks[count-1].arrivalCount
	}
	return 0
}
