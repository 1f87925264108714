package history

import (
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/core/cut"
)

const (
	// minMarkDistance is the least number of arrivals between two time marks.
	minMarkDistance = 64
	// markDensity is the least ratio of the arrivals after two neighbouring marks to those between them, unless no mark
	// between them was removed. Ten billion arrivals have about 450 marks.
	markDensity = 16
)

// timeMark states that none of the first arrivalCount arrivals has a later timestamp.
type timeMark struct {
	arrivalCount uint64
	timestamp    cut.Timestamp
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

func (m timeMarks) encodeState() (encoded []uint64) {
	var previous timeMark
	for _, mark := range m {
		encoded, previous = append(encoded, mark.arrivalCount-previous.arrivalCount, mark.timestamp-previous.timestamp), mark
	}
	return encoded
}

func decodeTimeMarks(encoded []uint64) (marks timeMarks) {
	for mark := (timeMark{}); len(encoded) >= 2; encoded = encoded[2:] {
		mark = timeMark{mark.arrivalCount + encoded[0], mark.timestamp + encoded[1]}
		marks = append(marks, mark)
	}
	return marks
}

// FindTimeFloor returns a number of arrivals that all have at most the given timestamp.
func (s *Store) FindTimeFloor(timestamp cut.Timestamp) uint64 {
	if count := sort.Search(len(s.timeMarks), func(index int) bool { return s.timeMarks[index].timestamp > timestamp }); count > 0 {
		return s.timeMarks[count-1].arrivalCount
	}
	return 0
}
