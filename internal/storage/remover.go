package storage

import (
	"errors"
	"os"
)

// removalStepSize is the number of bytes that one step frees. The kernel's work is proportional to their cached pages.
const removalStepSize = 2 << 20

// Remover deletes files in short steps. No file may be created again under their names. The zero value is empty.
type Remover struct {
	names       []string
	isScheduled bool
}

// AddFiles queues the removal of names.
func (r *Remover) AddFiles(names ...string) { r.names = append(r.names, names...) }

// HasPendingStep reports whether StartStep may be called.
func (r *Remover) HasPendingStep() bool { return len(r.names) > 0 && !r.isScheduled }

// StartStep shortens the oldest file on lane, or removes it if it is short.
func (r *Remover) StartStep(fs FS, scheduler Scheduler, lane Lane) {
	name, isRemoved := r.names[0], false
	r.isScheduled = true
	scheduler.Schedule(lane, func() (err error) {
		isRemoved, err = shortenOrRemove(fs, name)
		return err
	}, func() {
		if r.isScheduled = false; isRemoved {
			r.names = r.names[1:]
		}
	})
}

func shortenOrRemove(fs FS, name string) (isRemoved bool, err error) {
	file, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	size, err := file.Size()
	if err == nil && size > removalStepSize {
		return false, errors.Join(file.Truncate((size-1)/removalStepSize*removalStepSize), file.Close())
	}
	return true, errors.Join(err, file.Close(), removeIfPresent(fs, name))
}
