package storage

import "errors"

// cacheSyncSize bounds the dirty pages of a CacheWriter, whose sync would otherwise delay the write-ahead log.
const cacheSyncSize = 2 << 20

// CacheWriter atomically replaces a large file that is read at most once per start, and so stays out of the page cache. Its methods
// block. The file's format must detect damage.
type CacheWriter struct {
	fs   FS
	name string
	// file is nil until the first Append.
	file                 File
	length, syncedLength int64
}

// NewCacheWriter does no I/O.
func NewCacheWriter(fs FS, name string) *CacheWriter { return &CacheWriter{fs: fs, name: name} }

// Append adds data to the new content. After an error, only Abort may be called.
func (w *CacheWriter) Append(data []byte) error {
	if w.file == nil {
		file, err := w.fs.Create(w.name + temporarySuffix)
		if err != nil {
			return err
		}
		w.file = file
	}
	if _, err := w.file.WriteAt(data, w.length); err != nil {
		return err
	}
	if w.length += int64(len(data)); w.length-w.syncedLength < cacheSyncSize {
		return nil
	}
	return w.sync()
}

func (w *CacheWriter) sync() error {
	w.syncedLength = w.length
	defer EvictPrefix(w.file, w.length)
	return w.file.Sync()
}

// Commit replaces the file with the appended content, which must not be empty.
func (w *CacheWriter) Commit() error {
	err := errors.Join(w.sync(), w.file.Close())
	if w.file = nil; err != nil {
		return err
	}
	if err := w.fs.Rename(w.name+temporarySuffix, w.name); err != nil {
		return err
	}
	return w.fs.SyncDirectory()
}

// Abort deletes the new content.
func (w *CacheWriter) Abort() (err error) {
	if w.file != nil {
		err = w.file.Close()
	}
	return errors.Join(err, removeIfPresent(w.fs, w.name+temporarySuffix))
}

// EvictPrefix drops the first length bytes of file from the page cache, if it has one.
func EvictPrefix(file File, length int64) {
	if evicter, ok := file.(prefixEvicter); ok {
		evicter.EvictPrefix(length)
	}
}
