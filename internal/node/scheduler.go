package node

import (
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/storage"
)

type job struct {
	work func() error
	done func()
}

type lane struct {
	mutex   sync.Mutex
	changed sync.Cond
	jobs    []job
	closed  bool
}

// scheduler implements storage.Scheduler with one goroutine per lane. It serves one host.
type scheduler struct {
	inbox    *inbox
	syncTime *stageTime
	lanes    [storage.LaneCount]lane
	canceled atomic.Bool
	workers  sync.WaitGroup
}

func startScheduler(inbox *inbox, syncTime *stageTime) *scheduler {
	s := &scheduler{inbox: inbox, syncTime: syncTime}
	for index := range s.lanes {
		lane := &s.lanes[index]
		lane.changed.L = &lane.mutex
		s.workers.Go(func() { s.runLane(lane) })
	}
	return s
}

// Schedule implements storage.Scheduler.
func (s *scheduler) Schedule(index storage.Lane, work func() error, done func()) {
	lane := &s.lanes[index]
	lane.mutex.Lock()
	lane.jobs = append(lane.jobs, job{work, done})
	lane.mutex.Unlock()
	lane.changed.Signal()
}

func (s *scheduler) runLane(lane *lane) {
	var jobs []job
	for {
		lane.mutex.Lock()
		for len(lane.jobs) == 0 && !lane.closed {
			lane.changed.Wait()
		}
		jobs, lane.jobs = lane.jobs, jobs[:0]
		lane.mutex.Unlock()
		if len(jobs) == 0 {
			return
		}
		for index, next := range jobs {
			jobs[index] = job{}
			if s.canceled.Load() {
				return
			}
			startTime := time.Now()
			err := next.work()
			if lane == &s.lanes[storage.LaneWAL] {
				s.syncTime.record(time.Since(startTime))
			}
			if err != nil {
				s.cancel()
				s.inbox.addCompletion(completion{err: err})
			} else if next.done != nil {
				s.inbox.addCompletion(completion{done: next.done})
			}
		}
	}
}

// cancel skips all work that has not started.
func (s *scheduler) cancel() { s.canceled.Store(true) }

// stop waits for the scheduled work, and discards the completions that the event loop has not taken.
func (s *scheduler) stop() {
	for index := range s.lanes {
		lane := &s.lanes[index]
		lane.mutex.Lock()
		lane.closed = true
		lane.mutex.Unlock()
		lane.changed.Signal()
	}
	s.workers.Wait()
	s.inbox.discardCompletions()
}
