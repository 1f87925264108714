package storage

// InlineScheduler is the Scheduler of offline tools. It runs work on the goroutine that calls RunAll.
type InlineScheduler struct{ tasks []inlineTask }

type inlineTask struct {
	work func() error
	done func()
}

// Schedule implements Scheduler.
func (s *InlineScheduler) Schedule(_ Lane, work func() error, done func()) {
	s.tasks = append(s.tasks, inlineTask{work, done})
}

// RunAll runs work and completions, including those that completions schedule, until none is left or work fails.
func (s *InlineScheduler) RunAll() error {
	for len(s.tasks) > 0 {
		task := s.tasks[0]
		s.tasks[0], s.tasks = inlineTask{}, s.tasks[1:]
		if err := task.work(); err != nil {
			return err
		}
		if task.done != nil {
			task.done()
		}
	}
	return nil
}
