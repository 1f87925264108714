package memfs

import (
	"math/rand/v2"

	"woodhaven.example/escrowdb/internal/storage"
)

// Scheduler is a storage.Scheduler that runs work only when told to. The zero value is ready for use. After an error
// from work it runs nothing more, and returns that error.
type Scheduler struct {
	work [storage.LaneCount][]task
	done [storage.LaneCount][]func()
	err  error
}

type task struct {
	work func() error
	done func()
}

// Schedule implements storage.Scheduler.
func (s *Scheduler) Schedule(lane storage.Lane, work func() error, done func()) {
	s.work[lane] = append(s.work[lane], task{work, done})
}

// RunAll runs work and callbacks, including those that callbacks schedule, until none is left.
func (s *Scheduler) RunAll() error {
	for hasRun := true; hasRun; {
		hasRun = false
		for lane := range storage.LaneCount {
			for s.runWork(lane) || s.runDone(lane) {
				hasRun = true
			}
		}
	}
	return s.err
}

// RunRandom runs the next work or the next callback of a random lane, if there is one.
func (s *Scheduler) RunRandom(random *rand.Rand) error {
	lane := storage.Lane(random.IntN(int(storage.LaneCount)))
	if random.IntN(2) == 0 {
		s.runWork(lane)
	} else {
		s.runDone(lane)
	}
	return s.err
}

func (s *Scheduler) runWork(lane storage.Lane) bool {
	if s.err != nil || len(s.work[lane]) == 0 {
		return false
	}
	next := s.work[lane][0]
	s.work[lane] = s.work[lane][1:]
	if s.err = next.work(); s.err == nil && next.done != nil {
		s.done[lane] = append(s.done[lane], next.done)
	}
	return true
}

func (s *Scheduler) runDone(lane storage.Lane) bool {
	if s.err != nil || len(s.done[lane]) == 0 {
		return false
	}
	done := s.done[lane][0]
	s.done[lane] = s.done[lane][1:]
	done()
	return true
}
