package history

import "fmt"

// LogKind is the content of a history log.
type LogKind int

// A shard has one log of each of the first logsPerOrigin kinds per origin, and one of each other kind.
const (
	LogStream LogKind = iota
	LogBackfill
	LogNetChanges
	LogArrivals
	LogCatalog
	LogSubtotals

	logsPerOrigin  = int(LogArrivals)
	sharedLogCount = int(LogSubtotals) + 1 - logsPerOrigin
)

// LogTable numbers a shard's history logs. Checkpoints, segments and restore points store vectors in its order:
//
//   - the stream of each initial region
//   - the arrivals
//   - the backfill and the net changes of each initial region
//   - the catalog and the subtotals
//   - the stream, the backfill and the net changes of each later region
//
// So a new region changes no index, and a vector from before it only lacks the last elements, which stand for 0.
type LogTable struct {
	InitialRegionCount int
	// MaxRegionCount is the number of regions whose logs the replica opens.
	MaxRegionCount int
}

func countLogs(regionCount int) int { return logsPerOrigin*regionCount + sharedLogCount }

// GetIndex returns the index of a log. origin matters only for the kinds that have one log per origin.
func (t LogTable) GetIndex(kind LogKind, origin int) int {
	switch {
	case kind == LogArrivals:
		return t.InitialRegionCount
	case kind == LogCatalog:
		return countLogs(t.InitialRegionCount) - 2
	case kind == LogSubtotals:
		return countLogs(t.InitialRegionCount) - 1
	case origin >= t.InitialRegionCount:
		return countLogs(origin) + int(kind)
	case kind == LogStream:
		return origin
	default:
		return t.InitialRegionCount + 2*origin + int(kind)
	}
}

// DescribeIndex is the inverse of GetIndex.
func (t LogTable) DescribeIndex(index int) (kind LogKind, origin int) {
	switch extra := index - t.InitialRegionCount - 1; {
	case index < t.InitialRegionCount:
		return LogStream, index
	case extra < 0:
		return LogArrivals, 0
	case extra < 2*t.InitialRegionCount:
		return LogBackfill + LogKind(extra%2), extra / 2
	case index < countLogs(t.InitialRegionCount):
		return LogCatalog + LogKind(extra%2), 0
	default:
		return LogKind((index - sharedLogCount) % logsPerOrigin), (index - sharedLogCount) / logsPerOrigin
	}
}

// GetFileName returns the name of the file of the log with the given index.
func (t LogTable) GetFileName(shard, index int) string {
	kind, origin := t.DescribeIndex(index)
	return getLogFileName(shard, kind, origin)
}

func getLogFileName(shard int, kind LogKind, origin int) string {
	name := [...]string{"stream", "backfill", "nets", "arrivals", "catalog", "subtotals"}[kind]
	if int(kind) < logsPerOrigin {
		name = fmt.Sprintf("%s-%d", name, origin)
	}
	return GetFileName(shard, name)
}
