package storage

import (
	"errors"
	"os"
)

// The functions here copy the open file of a Log to its name, after another program has deleted or replaced it. They need no peer,
// since the open file may be the last copy. For the same reason, nothing may close it before the copy is complete.

// restoreStepSize bounds the time for which a copy delays the other work of LaneHistory.
const restoreStepSize = 1 << 20

// fileCopy is a copy in progress. LaneHistory owns it.
type fileCopy struct {
	target File
	offset int64
}

func (c *fileCopy) close() error {
	target := c.target
	if *c = (fileCopy{}); target == nil {
		return nil
	}
	return target.Close()
}

// hasName reports whether name refers to file, which may be nil.
func hasName(fs FS, file File, name string) (bool, error) {
	info, err := fs.Stat(name)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil && file != nil && info.ID == file.GetID(), err
}

// copyStep copies the next bytes from the file offset start on, and reports whether laneFile has the log's name. It starts again if the
// copy is deleted too. It runs on LaneHistory.
func (l *Log) copyStep(start int64) (isLinked bool, err error) {
	if isLinked, err = hasName(l.fs, l.laneFile, l.name); isLinked || err != nil || l.laneFile == nil {
		return true, err
	}
	progress := &l.fileCopy
	if hasTarget, err := hasName(l.fs, progress.target, l.name); err != nil {
		return false, err
	} else if !hasTarget {
		if err := progress.close(); err != nil {
			return false, err
		}
		if progress.target, err = openOrCreate(l.fs, l.name); err != nil {
			return false, err
		}
		progress.offset = start
	}
	size, err := l.laneFile.Size()
	if err != nil {
		return false, err
	}
	buffer := make([]byte, min(max(size-progress.offset, 0), restoreStepSize))
	if _, err := readIntactBlocks(l.laneFile, l.name, buffer, progress.offset); err != nil {
		return false, err
	}
	if err := errors.Join(writeDurably(progress.target, buffer, progress.offset), l.fs.SyncDirectory()); err != nil {
		return false, err
	}
	if progress.offset += int64(len(buffer)); progress.offset < size {
		return false, nil
	}
	if isLinked, err = hasName(l.fs, progress.target, l.name); isLinked {
		l.laneFile, *progress = progress.target, fileCopy{}
	}
	return isLinked, err
}

// RestoreFile copies the file in steps. The log stays usable meanwhile, continues in the copy, and then calls done.
func (l *Log) RestoreFile(done func()) {
	if !l.isRestoring {
		l.isRestoring = true
		l.scheduleRestoreStep(done)
	}
}

// IsRestoring reports whether RestoreFile is in progress.
func (l *Log) IsRestoring() bool { return l.isRestoring }

func (l *Log) scheduleRestoreStep(done func()) {
	var restored File
	start := l.GetFileStart()
	l.scheduler.Schedule(LaneHistory, func() error {
		isLinked, err := l.copyStep(start)
		if isLinked {
			restored = l.laneFile
		}
		return err
	}, func() {
		switch {
		case restored != nil:
			if restored != l.file {
				l.scheduler.Schedule(LaneHistory, l.file.Close, nil)
			}
			l.file, l.isRestoring = restored, false
			done()
		case !l.isClosed:
			l.scheduleRestoreStep(done)
		}
	})
}

// RestoreLogFiles copies, on LaneHistory of scheduler, the file of each of logs that has lost its name, and then calls done. The logs must be
// open, and must start no other work, so their own scheduler has usually stopped.
func RestoreLogFiles(scheduler Scheduler, logs []*Log, done func()) {
	scheduler.Schedule(LaneHistory, func() error {
		for ; len(logs) > 0; logs = logs[1:] {
			if isLinked, err := logs[0].copyStep(logs[0].GetFileStart()); err != nil || !isLinked {
				return err
			}
		}
		return nil
	}, func() {
		if len(logs) == 0 {
			done()
		} else {
			RestoreLogFiles(scheduler, logs, done)
		}
	})
}
