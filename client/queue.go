package client

import (
	"slices"
	"time"
)

// recentPerBacklogAttempt is the most recent attempts that are sent for each one of the backlog, so that a caller who
// always fills the window does not starve it.
const recentPerBacklogAttempt = 8

// sendQueue holds a node's unsent attempts. Those of recent calls have priority over the backlog of an overload: in one
// queue, every operation would wait until just before its deadline, also long after the overload (journal/overload.md).
type sendQueue struct {
	recent, backlog []attempt
	// deferredReads had their turn while the node had maxSentReads.
	deferredReads []attempt
	// overtakeCount is the number of recent attempts sent ahead of the backlog since its last turn.
	overtakeCount int
}

func (q *sendQueue) isEmpty() bool {
	return len(q.recent) == 0 && len(q.backlog) == 0 && len(q.deferredReads) == 0
}

func (q *sendQueue) addAttempt(added attempt, backlogTime time.Time) {
	if added.operation.call.startTime.Before(backlogTime) {
		q.backlog = append(q.backlog, added)
	} else {
		q.recent = append(q.recent, added)
	}
}

// moveToBacklog moves the first recent attempts, as long as their calls started before backlogTime.
func (q *sendQueue) moveToBacklog(backlogTime time.Time) {
	count := 0
	for count < len(q.recent) && q.recent[count].operation.call.startTime.Before(backlogTime) {
		count++
	}
	q.backlog, q.recent = moveFirst(q.backlog, q.recent, count)
}

// takeAttempts appends at most limit attempts to buffer. Beyond its share, the backlog only fills that up to backlogLimit.
func (q *sendQueue) takeAttempts(buffer []attempt, limit, backlogLimit int) []attempt {
	limit = max(0, limit)
	if len(q.backlog) == 0 {
		buffer, q.recent = moveFirst(buffer, q.recent, min(len(q.recent), limit))
		return buffer
	}
	backlogCount := min(len(q.backlog), limit, max(q.overtakeCount/recentPerBacklogAttempt, backlogLimit-len(q.recent)))
	recentCount := min(len(q.recent), limit-backlogCount)
	q.overtakeCount = max(0, q.overtakeCount-backlogCount*recentPerBacklogAttempt) + recentCount
	buffer, q.recent = moveLast(buffer, q.recent, recentCount)
	buffer, q.backlog = moveLast(buffer, q.backlog, backlogCount)
	return buffer
}

func (q *sendQueue) removeFunc(matches func(attempt) bool) {
	q.recent, q.backlog = slices.DeleteFunc(q.recent, matches), slices.DeleteFunc(q.backlog, matches)
	q.deferredReads = slices.DeleteFunc(q.deferredReads, matches)
}

func moveFirst(target, source []attempt, count int) (newTarget, newSource []attempt) {
	target = append(target, source[:count]...)
	if clear(source[:count]); count == len(source) {
		return target, source[:0]
	}
	return target, source[count:]
}

func moveLast(target, source []attempt, count int) (newTarget, newSource []attempt) {
	start := len(source) - count
	target = append(target, source[start:]...)
	clear(source[start:])
	return target, source[:start]
}
