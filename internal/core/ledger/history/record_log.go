package history

import "math"

// recordLog is a log of records that are addressed by index. Each has a narrow format, whose integers suffice for the first 2^40 postings
// and 2^43 bytes of a shard. From the first record that does not fit it, all have a wide format, which appends their high bits.
type recordLog struct {
	Log
	narrowSize, wideSize uint64
	// narrowCount is the index of the first wide record, or allNarrow.
	narrowCount uint64
}

const (
	allNarrow = math.MaxUint64
	// narrowBits is the number of bits of a link or an ordinal in a narrow record.
	narrowBits = 40
	narrowMask = 1<<narrowBits - 1
)

func newRecordLog(narrowSize, wideSize uint64) recordLog {
	return recordLog{narrowSize: narrowSize, wideSize: wideSize, narrowCount: allNarrow}
}

// getOffset returns where the record at index starts.
func (l *recordLog) getOffset(index uint64) uint64 {
	return index*l.narrowSize + (index-min(index, l.narrowCount))*(l.wideSize-l.narrowSize)
}

// countRecords is the inverse of getOffset.
func (l *recordLog) countRecords(length uint64) uint64 {
	narrowCount := min(length/l.narrowSize, l.narrowCount)
	return narrowCount + (length-narrowCount*l.narrowSize)/l.wideSize
}

func (l *recordLog) isWide(index uint64) bool { return index >= l.narrowCount }

func (l *recordLog) countWideRecords() uint64 {
	count := l.countRecords(l.Length)
	return count - min(count, l.narrowCount)
}

// setWideCount takes the countWideRecords of a state. The log must already have its length.
func (l *recordLog) setWideCount(wideCount uint64) {
	if l.narrowCount = allNarrow; wideCount > 0 {
		l.narrowCount = (l.Length - wideCount*l.wideSize) / l.narrowSize
	}
}

// selectNextSize returns the size of the next record, which must be wide if needsWide is set.
func (l *recordLog) selectNextSize(needsWide bool) uint64 {
	if needsWide && l.narrowCount == allNarrow {
		l.narrowCount = l.countRecords(l.Length)
	}
	if l.narrowCount == allNarrow {
		return l.narrowSize
	}
	return l.wideSize
}

// readRecords returns count records from the index first on.
func (l *recordLog) readRecords(first, count uint64) ([]byte, error) {
	start := l.getOffset(first)
	return l.Read(start, int(l.getOffset(first+count)-start))
}
