package storage

import (
	"bytes"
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
	// unwritten is the content from offset on that has been read, and not written yet.
	unwritten []byte
	// isMove means that the source has lost the bytes before the end of unwritten.
	isMove bool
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
// copy is deleted too. With freesSource, the log must have no reader. It runs on LaneHistory.
func (l *Log) copyStep(start int64, freesSource bool) (isLinked bool, err error) {
	if isLinked, err = hasName(l.fs, l.laneFile, l.name); isLinked || err != nil || l.laneFile == nil {
		return true, err
	}
	progress := &l.fileCopy
	if hasTarget, err := hasName(l.fs, progress.target, l.name); err != nil {
		return false, err
	} else if !hasTarget && !progress.isMove {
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
	if progress.unwritten == nil {
		buffer := make([]byte, min(max(size-progress.offset, 0), restoreStepSize))
		if _, err := readIntactBlocks(l.laneFile, l.name, buffer, progress.offset); err != nil {
			return false, err
		}
		l.fillDamagedBlocks(buffer, progress.target, progress.offset)
		progress.unwritten = buffer
	}
	end := progress.offset + int64(len(progress.unwritten))
	// A deleted file is no more durable than memory. Where no hole can be punched, the copy needs room for both.
	if freesSource && isDeleted(l.laneFile) && l.laneFile.PunchHole(0, end) == nil {
		progress.isMove = true
	}
	if err := errors.Join(writeDurably(progress.target, progress.unwritten, progress.offset), l.fs.SyncDirectory()); err != nil {
		return false, err
	}
	if progress.offset, progress.unwritten = end, nil; end < size {
		return false, nil
	}
	if isLinked, err = hasName(l.fs, progress.target, l.name); isLinked || progress.isMove {
		l.laneFile, *progress = progress.target, fileCopy{}
	}
	return isLinked, err
}

// fillDamagedBlocks replaces each damaged block of blocks, which start at the file offset start, with the intact one of target. A file that has
// replaced the log's may be the last copy of that block. It changes nothing if another block shows that target holds a different log.
func (l *Log) fillDamagedBlocks(blocks []byte, target File, start int64) {
	isIntact := func(content []byte, offset int) bool {
		return verifyTrailer(content[offset:][:blockSize], l.seed+uint32((start+int64(offset))/blockSize)) == nil
	}
	var damagedOffsets []int
	stored := make([]byte, len(blocks))
	for offset := 0; offset+blockSize <= len(blocks); offset += blockSize {
		_, _ = target.ReadAt(stored[offset:][:blockSize], start+int64(offset)) // What cannot be read has no valid checksum.
		switch {
		case !isIntact(stored, offset):
		case !isIntact(blocks, offset):
			damagedOffsets = append(damagedOffsets, offset)
		case !bytes.Equal(blocks[offset:][:blockSize], stored[offset:][:blockSize]):
			return
		}
	}
	for _, offset := range damagedOffsets {
		copy(blocks[offset:][:blockSize], stored[offset:])
	}
}

// MoveDeletedFile gives the log's file its name again, and frees a deleted file as it goes, so that it needs no more room. All other work
// must have ended, and the log cannot be used afterwards. It blocks, and may be repeated after an error.
func (l *Log) MoveDeletedFile() (err error) {
	for isLinked := false; !isLinked && err == nil; {
		isLinked, err = l.copyStep(l.getDurableFileStart(), true)
	}
	return err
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
	start := l.getDurableFileStart()
	l.scheduler.Schedule(LaneHistory, func() error {
		isLinked, err := l.copyStep(start, false)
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
			if isLinked, err := logs[0].copyStep(logs[0].getDurableFileStart(), false); err != nil || !isLinked {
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
