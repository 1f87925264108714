package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// eventLoop is the simulated clock. Events of equal time run in the order in which they were scheduled.
type eventLoop struct {
	now      time.Duration
	sequence uint64
	// heap is a binary min-heap. container/heap would allocate for every event.
	heap []event
	// abort is Options.Abort.
	abort <-chan error
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

func (l *eventLoop) scheduleAfter(delay time.Duration, run func()) {
	l.sequence++
	l.heap = append(l.heap, event{l.now + max(delay, 0), l.sequence, run})
	for index := len(l.heap) - 1; index > 0; {
		parent := (index - 1) / 2
		if !l.heap[index].isBefore(&l.heap[parent]) {
			break
		}
		l.heap[index], l.heap[parent] = l.heap[parent], l.heap[index]
		index = parent
	}
}

func (l *eventLoop) popEvent() event {
	first, last := l.heap[0], len(l.heap)-1
	l.heap[0], l.heap[last] = l.heap[last], event{}
	l.heap = l.heap[:last]
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && l.heap[child+1].isBefore(&l.heap[child]) {
			child++
		}
		if !l.heap[child].isBefore(&l.heap[index]) {
			break
		}
		l.heap[index], l.heap[child] = l.heap[child], l.heap[index]
	}
	return first
}

// runUntil runs events until isDone returns true or timeout has passed. Events must not call it.
func (l *eventLoop) runUntil(timeout time.Duration, isDone func() bool) {
	deadline := l.now + timeout
	for !isDone() {
		if len(l.heap) == 0 || l.heap[0].at > deadline {
			l.now = deadline
			return
		}
		if len(l.abort) > 0 {
			failRun("%w", <-l.abort)
		}
		next := l.popEvent()
		l.now = next.at
		next.run()
	}
}

func (l *eventLoop) runFor(duration time.Duration) {
	l.runUntil(duration, func() bool { return false })
}

// source adds the simulator's distributions to a seeded generator.
type source struct{ *rand.Rand }

func (s source) drawChance(probability float64) bool {
	return probability > 0 && s.Float64() < probability
}

// drawUniform returns a duration from 0 to limit.
func (s source) drawUniform(limit time.Duration) time.Duration {
	return time.Duration(s.Int64N(int64(limit) + 1))
}

// drawLogUniform returns a value from low to high for which every order of magnitude is equally likely.
func drawLogUniform[T ~int | ~int64 | ~uint64](s source, low, high T) T {
	return min(high, T(float64(low)*math.Pow(float64(high+1)/float64(low), s.Float64())))
}

func drawElement[T any](s source, elements ...T) T { return elements[s.IntN(len(elements))] }
