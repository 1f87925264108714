package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// Scope is the FS and the Scheduler of a set of structures that can be discarded together while the node runs.
type Scope struct {
	FS
	// OnDamage, if set, is called instead of done with the DamageError of work on LaneBulk, and the node keeps running.
	OnDamage func(err error)

	scheduler Scheduler
	isStopped bool
	keptLogs  []*Log
	onStopped []func()

	mutex sync.Mutex // Files are opened and closed on the lanes too.
	files map[*scopedFile]struct{}
}

// NewScope returns a Scope over fs and scheduler.
func NewScope(fs FS, scheduler Scheduler) *Scope {
	return &Scope{FS: fs, scheduler: scheduler, files: map[*scopedFile]struct{}{}}
}

// Schedule implements Scheduler.
func (s *Scope) Schedule(lane Lane, work func() error, done func()) {
	switch {
	case s.isStopped:
	case lane == LaneBulk && done != nil && s.OnDamage != nil:
		s.scheduleReader(work, done)
	case done == nil:
		s.scheduler.Schedule(lane, work, nil)
	default:
		s.scheduler.Schedule(lane, work, func() {
			if !s.isStopped {
				done()
			}
		})
	}
}

func (s *Scope) scheduleReader(work func() error, done func()) {
	var damage *DamageError
	s.scheduler.Schedule(LaneBulk, func() error {
		err := work()
		if damage = FindDamage(err); damage != nil {
			return nil
		}
		return err
	}, func() {
		switch {
		case s.isStopped:
		case damage != nil:
			s.OnDamage(damage)
		default:
			done()
		}
	})
}

// Stop drops all later work and completions. It calls stopped once the scheduled work has ended and the files are closed. Before that, it restores
// the files of keptLogs that have been deleted or replaced. A second call waits for the first.
func (s *Scope) Stop(keptLogs []*Log, stopped func()) {
	if s.onStopped = append(s.onStopped, stopped); len(s.onStopped) > 1 {
		return
	}
	s.isStopped, s.keptLogs = true, keptLogs
	RestoreLogFiles(s.scheduler, keptLogs, func() {
		s.keptLogs = nil
		s.scheduler.Schedule(LaneBulk, s.closeFiles, func() {
			callbacks := s.onStopped
			s.onStopped = nil
			for _, callback := range callbacks {
				callback()
			}
		})
	})
}

// ListKeptLogs returns the argument of Stop until the files of those logs are restored.
func (s *Scope) ListKeptLogs() []*Log { return s.keptLogs }

func (s *Scope) closeFiles() (err error) {
	s.mutex.Lock()
	files := slices.Collect(maps.Keys(s.files))
	s.mutex.Unlock()
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Create implements FS.
func (s *Scope) Create(name string) (File, error) { return s.trackFile(s.FS.Create(name)) }

// Open implements FS.
func (s *Scope) Open(name string) (File, error) { return s.trackFile(s.FS.Open(name)) }

// OpenDirect implements FS.
func (s *Scope) OpenDirect(name string) (File, error) { return s.trackFile(s.FS.OpenDirect(name)) }

func (s *Scope) trackFile(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	tracked := &scopedFile{File: file, scope: s}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[tracked] = struct{}{}
	return tracked, nil
}

type scopedFile struct {
	File
	scope *Scope
}

func (f *scopedFile) Close() error {
	f.scope.mutex.Lock()
	delete(f.scope.files, f)
	f.scope.mutex.Unlock()
	return f.File.Close()
}

func (f *scopedFile) gatherUnits(buffer []byte, unitSize int, unitNumbers []uint64) bool {
	mapper, ok := f.File.(prefixMapper)
	return ok && mapper.gatherUnits(buffer, unitSize, unitNumbers)
}

func (f *scopedFile) mapPrefix(length int64) error {
	if mapper, ok := f.File.(prefixMapper); ok {
		return mapper.mapPrefix(length)
	}
	return nil
}

func (f *scopedFile) EvictPrefix(length int64) { EvictPrefix(f.File, length) }

func (f *scopedFile) isDeleted() bool { return isDeleted(f.File) }
