package storage

import (
	"errors"
	"maps"
	"os"
	"slices"
)

// RewriteIfDamaged replaces the WAL if one of its files has been deleted, replaced, truncated, overwritten or reported to SupersedeFile, since the
// caller's memory may then have the only copy of its records. encodeBase returns the base record that supersedes all records of a key.
// It writes nothing if no file is damaged. All other work must have ended, and the WAL cannot be used afterwards. It blocks, and may be
// repeated after an error.
func (w *WAL) RewriteIfDamaged(encodeBase func(key uint32) ([]byte, error)) error {
	if isDamaged, err := w.hasDamagedFile(); !isDamaged || err != nil {
		return err
	}
	var payload []byte
	for _, key := range slices.Sorted(maps.Keys(w.bases)) {
		record, err := encodeBase(key)
		if err != nil {
			return err
		}
		payload = appendRecord(payload, key, true, record)
	}
	// Closing frees the space of the deleted segments. Their content no longer matters, and neither does an error.
	for _, s := range slices.Concat(w.live, w.spares) {
		_ = s.file.Close()
	}
	w.live, w.spares, w.damagedFileCount = nil, nil, 1
	if err := w.writeOnlySegment(payload); err != nil {
		return err
	}
	w.damagedFileCount = 0
	return nil
}

// writeOnlySegment writes a segment with one frame of payload, and then a manifest without any other. OpenWAL removes the others.
func (w *WAL) writeOnlySegment(payload []byte) error {
	header := frameHeader{sequence: w.sequence + 1, firstSequence: w.sequence + 1}
	payload = appendFrameHash(payload, header, payload)
	header.payloadLength = uint64(len(payload))
	frameSize := w.layout.getFrameSize(len(payload))
	only := newSegment(manifestEntry{w.nextSegmentID, int64(frameSize + blockSize)})
	content := make([]byte, frameSize, only.size)
	w.layout.encodeFrame(content, header, payload, only.seed)
	content = append(content, slices.Repeat(fillerSector, blockSize/sectorSize)...)
	if err := writeAtomically(w.fs, only.getName(), content); err != nil {
		return errors.Join(err, removeIfPresent(w.fs, only.getName()+temporarySuffix))
	}
	if err := w.storeUncertainTail(); err != nil {
		return err
	}
	return WriteFile(w.fs, walManifestName, encodeManifest([]manifestEntry{only.manifestEntry}))
}

// hasDamagedFile reports whether OpenWAL could fail, or lack a durable frame. It reads the live frames, since the scrubber may not have reached their damage.
func (w *WAL) hasDamagedFile() (bool, error) {
	if w.damagedFileCount > 0 {
		return true, nil
	}
	var verifier RangeVerifier
	for _, s := range w.live {
		if err := verifier.VerifyRange(w.fs, s.getRange()); FindDamage(err) != nil {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	// The stored manifest may differ from w.manifest in its spares.
	data, err := ReadFile(w.fs, walManifestName)
	if err != nil {
		return errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrCorrupt), nil
	}
	stored, _ := decodeManifest(data) // An error yields no entries, and so omits the live segments.
	return slices.ContainsFunc(w.live, func(s *segment) bool { return !slices.Contains(stored, s.manifestEntry) }) ||
		slices.ContainsFunc(stored, func(entry manifestEntry) bool {
			info, err := w.fs.Stat(entry.getName())
			return errors.Is(err, os.ErrNotExist) || err == nil && info.Size < entry.preparedSize
		}), nil
}
