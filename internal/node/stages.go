package node

import (
	"sync/atomic"
	"time"
)

const slowStageDuration = 10 * time.Millisecond

// stageTimes holds the durations that the driver measures. It is safe for concurrent use.
type stageTimes struct {
	// turn is one iteration of the event loop.
	turn stageTime
	// timerLateness is the time from the expiry of the loop's timer to the start of the next turn.
	timerLateness stageTime
	// queue is the time from a call of Submit to the start of its turn.
	queue stageTime
	// sync is one write of the write-ahead log, until its lane runs again.
	sync stageTime
}

type stageTime struct{ nanoseconds, count, slowCount atomic.Uint64 }

func (s *stageTime) record(duration time.Duration) {
	s.nanoseconds.Add(uint64(max(duration, 0)))
	if s.count.Add(1); duration > slowStageDuration {
		s.slowCount.Add(1)
	}
}

func (s *stageTimes) addCounters(counters map[string]uint64) {
	for name, stage := range map[string]*stageTime{"turn": &s.turn, "timer_lateness": &s.timerLateness, "queue": &s.queue, "sync": &s.sync} {
		counters["stage_"+name+"_microseconds"] = stage.nanoseconds.Load() / 1000
		counters["stage_"+name+"_count"] = stage.count.Load()
		counters["stage_"+name+"_over_10ms"] = stage.slowCount.Load()
	}
}
