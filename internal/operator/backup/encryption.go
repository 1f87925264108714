package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
)

// streamFile stores the bytes of one stream at their offsets. Close makes the writes durable.
type streamFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

type syncedFile struct{ *os.File }

func (f syncedFile) Close() error { return errors.Join(f.Sync(), f.File.Close()) }

// ErrOutputFailed marks the failure of a write to an archive, which says nothing about the source of the data.
var ErrOutputFailed = errors.New("cannot write the output")

// NewOutputError returns nil if cause is nil.
func NewOutputError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrOutputFailed, cause)
}

// outputFile wraps the errors of its writes in ErrOutputFailed.
type outputFile struct{ streamFile }

func (f outputFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.streamFile.WriteAt(data, offset)
	return count, NewOutputError(err)
}

func (f outputFile) Close() error { return NewOutputError(f.streamFile.Close()) }

func (a *Archive) openOutputStream(shard, origin int) (outputFile, error) {
	file, err := a.openStream(shard, origin, true)
	return outputFile{file}, NewOutputError(err)
}

// encryptedFile stores each range of chunkSize bytes in a file of its own, which it replaces atomically. An access must lie
// within one such range, except for a write.
type encryptedFile struct {
	path string
	key  []byte
	// content is the plaintext of the range chunkIndex. isDirty means that its file lacks some of it.
	chunkIndex int64
	content    []byte
	isDirty    bool
}

func (f *encryptedFile) getChunkPath() string { return fmt.Sprintf("%s.%08d", f.path, f.chunkIndex) }

func (f *encryptedFile) loadChunk(index int64) error {
	if f.content != nil && index == f.chunkIndex {
		return nil
	}
	if err := f.Close(); err != nil {
		return err
	}
	f.chunkIndex, f.content = index, nil
	stored, err := os.ReadFile(f.getChunkPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		f.content, err = objectstore.Decrypt(f.key, filepath.Base(f.getChunkPath()), stored)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.getChunkPath(), err)
	}
	return nil
}

func (f *encryptedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.loadChunk(offset / chunkSize); err != nil {
		return 0, err
	}
	if start := int(offset % chunkSize); start+len(buffer) <= len(f.content) {
		return copy(buffer, f.content[start:]), nil
	}
	return 0, io.EOF
}

func (f *encryptedFile) WriteAt(data []byte, offset int64) (count int, _ error) {
	for count < len(data) {
		position := offset + int64(count)
		if err := f.loadChunk(position / chunkSize); err != nil {
			return count, err
		}
		start := int(position % chunkSize)
		end := min(start+len(data)-count, chunkSize)
		f.content = append(f.content, make([]byte, max(0, end-len(f.content)))...)
		count, f.isDirty = count+copy(f.content[start:end], data[count:]), true
	}
	return count, nil
}

func (f *encryptedFile) Close() error {
	if !f.isDirty {
		return nil
	}
	f.isDirty = false
	return config.WriteFile(f.getChunkPath(), objectstore.Encrypt(f.key, filepath.Base(f.getChunkPath()), f.content))
}

func (a *Archive) openStream(shard, origin int, isWritable bool) (streamFile, error) {
	switch path := a.getPath(shard, origin); {
	case a.KeySHA256 != "" && a.key == nil:
		return nil, fmt.Errorf("archive %s is encrypted, and needs its key", a.Directory)
	case a.KeySHA256 != "":
		return &encryptedFile{path: path, key: a.key}, nil
	case isWritable:
		file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
		return syncedFile{file}, err
	default:
		return os.Open(path)
	}
}

// SetKey gives an encrypted archive its key.
func (a *Archive) SetKey(key credentials.ArchiveKey) error {
	if key.ComputeSHA256() != a.KeySHA256 {
		return fmt.Errorf("archive %s was encrypted with another key, whose SHA-256 is %s", a.Directory, a.KeySHA256)
	}
	a.key = key
	return nil
}

// Encrypt is SetKey, but first encrypts an archive that is not encrypted yet. An interrupted call leaves the archive usable.
func (a *Archive) Encrypt(key credentials.ArchiveKey) error {
	if a.KeySHA256 == "" {
		err := a.ForEachStream(func(shard, origin int) error { return a.encryptStream(shard, origin, key) })
		if err != nil {
			return err
		}
		a.KeySHA256 = key.ComputeSHA256()
		if err := a.Save(); err != nil {
			return err
		}
	}
	if err := a.SetKey(key); err != nil {
		return err
	}
	return a.ForEachStream(func(shard, origin int) error { return os.RemoveAll(a.getPath(shard, origin)) })
}

// encryptStream copies a stream and its fragments. It does not read the files of an interrupted call, which may have had another key.
func (a *Archive) encryptStream(shard, origin int, key []byte) (err error) {
	file := &encryptedFile{path: a.getPath(shard, origin), key: key}
	defer func() { err = errors.Join(err, file.Close()) }()
	ranges := slices.Concat([]Fragment{{Origin: origin, End: a.Shards[shard].Streams[origin].End.Offset}}, a.Shards[shard].Fragments)
	for _, copied := range ranges {
		for offset := copied.Start; copied.Origin == origin && offset < copied.End; {
			data, err := a.readChunk(shard, origin, offset, copied.End)
			if index := int64(offset / chunkSize); err == nil && (file.content == nil || file.chunkIndex != index) {
				err = file.Close()
				file.chunkIndex, file.content = index, []byte{}
			}
			if err == nil {
				_, err = file.WriteAt(data, int64(offset))
			}
			if err != nil {
				return err
			}
			offset += uint64(len(data))
		}
	}
	return nil
}
