package storage

import (
	"cmp"
	"errors"
	"os"
	"slices"
)

// RestoreDeletedFiles copies each live segment that has been deleted or replaced to its name, since closing it would discard the last copy of
// its frames. It then replaces a manifest that OpenWAL could not use. It writes nothing if no file was deleted or replaced. All other work
// must have ended, and the WAL cannot be used afterwards. It blocks, and may be repeated after an error.
func (w *WAL) RestoreDeletedFiles() error {
	var needed []manifestEntry
	for _, s := range w.live {
		if err := s.restoreFile(w.fs); err != nil {
			return err
		}
		needed = append(needed, s.manifestEntry)
	}
	if !isManifestOutdated(w.fs, needed) {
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
	size, err := s.file.Size()
	if err != nil {
		return err
	}
	content := allocateAligned(int(size - size%blockSize))
	if err := readFull(s.file, s.getName(), content, 0); err != nil {
		return err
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

// isManifestOutdated reports whether the stored manifest is missing, omits one of needed, or lists a missing file.
// It leaves other errors to OpenWAL.
func isManifestOutdated(fs FS, needed []manifestEntry) bool {
	data, err := ReadFile(fs, walManifestName)
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	stored, _ := decodeManifest(data) // An error yields no entries, and so omits needed.
	return slices.ContainsFunc(needed, func(entry manifestEntry) bool { return !slices.Contains(stored, entry) }) ||
		slices.ContainsFunc(stored, func(entry manifestEntry) bool {
			_, err := fs.Stat(entry.getName())
			return errors.Is(err, os.ErrNotExist)
		})
}
