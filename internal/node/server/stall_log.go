package server

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxStallCount is the number of stalls that a request may meet before its latency is too long to need a correction.
	maxStallCount = 8
	// backlogReadTime is how long after a stall the node is still reading the requests that arrived during it.
	backlogReadTime = 3 * time.Millisecond
	// readWaitStepCount is the number of equally likely waits of a request that arrived during a stall.
	readWaitStepCount = 16
)

// StallLog estimates how long requests waited to be read while the node did not run. The kernel cannot tell: it keeps only the
// arrival time of a connection's last packet, and the packets of a frozen virtual machine wait outside it.
//
// The zero value is empty, and so is nil. One goroutine may call RecordStall, while any number read the log.
type StallLog struct {
	// stalls is replaced, never modified. The newest is first.
	stalls atomic.Pointer[[]stall]
	// requestCount selects the next wait.
	requestCount atomic.Uint64
}

type stall struct{ startTime, endTime time.Time }

// RecordStall notes that the process has hardly run for duration, until now.
func (l *StallLog) RecordStall(duration time.Duration) { l.recordStallAt(time.Now(), duration) }

func (l *StallLog) recordStallAt(endTime time.Time, duration time.Duration) {
	stalls := []stall{{endTime.Add(-duration), endTime}}
	if previous := l.stalls.Load(); previous != nil {
		stalls = append(stalls, (*previous)[:min(len(*previous), maxStallCount-1)]...)
	}
	l.stalls.Store(&stalls)
}

// findLongestWait returns how long the node had been stalled when it read a request at readTime, or 0.
func (l *StallLog) findLongestWait(readTime time.Time) time.Duration {
	if l == nil || l.stalls.Load() == nil {
		return 0
	}
	stalls := *l.stalls.Load()
	index := slices.IndexFunc(stalls, func(s stall) bool { return readTime.After(s.startTime) })
	if index < 0 || readTime.Sub(stalls[index].endTime) > backlogReadTime {
		return 0
	}
	return readTime.Sub(stalls[index].startTime)
}

// iterateWaits divides count requests that were read at readTime by their wait, as if they had arrived at a steady rate.
func (l *StallLog) iterateWaits(readTime time.Time, count int) iter.Seq2[time.Duration, int] {
	return func(yield func(wait time.Duration, count int) bool) {
		longestWait := l.findLongestWait(readTime)
		if longestWait == 0 {
			yield(0, count)
			return
		}
		first := l.requestCount.Add(uint64(count)) - uint64(count)
		for offset := range min(count, readWaitStepCount) {
			step := time.Duration((first + uint64(offset)) % readWaitStepCount)
			if !yield(longestWait*(2*step+1)/(2*readWaitStepCount), (count-offset+readWaitStepCount-1)/readWaitStepCount) {
				return
			}
		}
	}
}
