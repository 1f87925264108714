package storage

import (
	"cmp"
	"errors"
	"os"
	"slices"
)

var errSegmentUnreadable = errors.New("the frames of the open segment cannot be read")

// RestoreDeletedFiles copies each live segment that has been deleted or replaced to its name, since closing it would discard the last copy of
// its frames. It restores truncated filler, and replaces a manifest that OpenWAL could not use. It writes nothing if no file is lost. All other work
// must have ended, and the WAL cannot be used afterwards. It blocks, and may be repeated after an error.
//
// A segment that stays unreadable or has lost frames is skipped, and so is the manifest. OpenWAL then finds the WAL damaged, or none on a new disk.
func (w *WAL) RestoreDeletedFiles() error {
	var needed []manifestEntry
	isComplete := true
	for _, s := range w.live {
		err := s.restoreFile(w.fs)
		if err == nil {
			err = s.restoreFiller(w.fs)
		}
		if errors.Is(err, errSegmentUnreadable) {
			isComplete = false
		} else if err != nil {
			return err
		}
		needed = append(needed, s.manifestEntry)
	}
	if !isComplete || !isManifestOutdated(w.fs, needed) {
		return nil
	}
	// No other segment has a frame that recovery needs.
	slices.SortFunc(needed, func(a, b manifestEntry) int { return cmp.Compare(a.id, b.id) })
	return WriteFile(w.fs, walManifestName, encodeManifest(needed))
}

// restoreFile gives only a complete copy the segment's name, since recovery could take a partial one for a shorter log.
func (s *segment) restoreFile(fs FS) error {
	if isLinked, err := hasName(fs, s.file, s.getName()); isLinked || err != nil {
		return err
	}
	content, err := s.readOpenFile()
	if err != nil {
		// Unless the directory accepts a write, the whole device may have failed for a while.
		if probeErr := probeDevice(fs); probeErr != nil {
			return errors.Join(err, probeErr)
		}
		if content, err = s.readOpenFile(); err != nil {
			return errSegmentUnreadable
		}
	}
	if err := writeAtomically(fs, s.getName(), content); err != nil {
		return errors.Join(err, removeIfPresent(fs, s.getName()+temporarySuffix))
	}
	restored, err := fs.OpenDirect(s.getName())
	if err != nil {
		return err
	}
	deleted := s.file
	s.file = restored
	return deleted.Close() // This frees the space for the next copy.
}

// restoreFiller gives a truncated segment the size that OpenWAL requires, but only if all its durable frames are intact.
func (s *segment) restoreFiller(fs FS) error {
	size, err := s.file.Size()
	if err != nil || size >= s.preparedSize {
		return err
	}
	frames := FileRange{Name: s.getName(), End: s.durableOffset, blockSize: blockSize, firstSequence: s.firstSequence}
	if size < s.durableOffset || new(RangeVerifier).readAndVerify(fs, frames) != nil {
		return errSegmentUnreadable
	}
	return writeFiller(s.file, size-size%blockSize, s.preparedSize)
}

func (s *segment) readOpenFile() ([]byte, error) {
	size, err := s.file.Size()
	if err != nil {
		return nil, err
	}
	content := allocateAligned(int(size - size%blockSize))
	return content, readFull(s.file, s.getName(), content, 0)
}

// isManifestOutdated reports whether the stored manifest is missing, omits one of needed, or lists a missing or truncated file.
// It leaves other errors to OpenWAL.
func isManifestOutdated(fs FS, needed []manifestEntry) bool {
	data, err := ReadFile(fs, walManifestName)
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	stored, _ := decodeManifest(data) // An error yields no entries, and so omits needed.
	return slices.ContainsFunc(needed, func(entry manifestEntry) bool { return !slices.Contains(stored, entry) }) ||
		slices.ContainsFunc(stored, func(entry manifestEntry) bool {
			info, err := fs.Stat(entry.getName())
			return errors.Is(err, os.ErrNotExist) || err == nil && info.Size < entry.preparedSize
		})
}
