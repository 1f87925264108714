package netchange

import (
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
)

const (
	// SumFilePrefix starts the name of a SumFile, after that of its shard.
	SumFilePrefix   = "sums-"
	sumFileStepSize = 256 << 10
	// A file is rewritten once the postings that it lacks are sumFileRatio times its size. That bounds both the bytes written per
	// posting and the summing after a restart.
	sumFileRatio = 4
)

// SumFile stores the sums that a replica keeps for one lagging peer, as an encoded NetChange, so that a restart need not sum the
// backlog again. It is only a cache. No checkpoint names it, so a file that is missing, damaged or of another history is
// ignored, and so is every I/O error.
type SumFile struct {
	source *Source
	name   string
	origin int
	// loaded waits until the ledger has reached its end.
	loaded               *NetChange
	isLoadDue, isRemoved bool
	// encoder is the content that is being written, or nil. isBusy means that a part of it is on the lane.
	encoder     *Encoder
	writtenSize int
	isBusy      bool
	// rewriteOffset is the end of a range that is worth storing.
	rewriteOffset uint64
}

// NewSumFile returns the file for what peer lacks of the stream of origin. It does no I/O.
func (s *Source) NewSumFile(peer, origin int) *SumFile {
	return &SumFile{source: s, name: fmt.Sprintf("%s%s%d-%d", s.filePrefix, SumFilePrefix, peer, origin), origin: origin, isLoadDue: true}
}

func (f *SumFile) getTemporaryName() string { return f.name + ".tmp" }

// schedule runs work on storage.LaneBulk, and passes its error to done.
func (f *SumFile) schedule(work func(fs storage.FS) error, done func(err error)) {
	var err error
	fs := f.source.fs
	f.source.scheduler.Schedule(storage.LaneBulk, func() error {
		err = work(fs)
		return nil
	}, func() { done(err) })
}

// TakeBuilder starts to load the file at its first call. One later call returns the stored sums, if they are valid.
func (f *SumFile) TakeBuilder(bufferLength int) *Builder {
	if f.isLoadDue {
		f.isLoadDue = false
		netChange := new(NetChange)
		f.schedule(func(fs storage.FS) error { return readSumFile(fs, f.name, netChange) }, func(err error) {
			if err == nil && netChange.IsComplete && !f.isRemoved {
				f.loaded = netChange
			}
		})
	}
	netChange := f.loaded
	if netChange == nil || netChange.RangeEnd.Offset > f.source.streams.GetNetChangeLimit(f.origin) {
		return nil
	}
	f.loaded = nil
	if netChange.ID != f.source.SplitCutNumber ||
		!f.source.streams.HasCursor(f.origin, netChange.RangeStart) || !f.source.streams.HasCursor(f.origin, netChange.RangeEnd) {
		return nil
	}
	builder, err := f.source.NewBuilderFrom(f.origin, netChange, bufferLength)
	if err != nil {
		return nil
	}
	f.rewriteOffset = netChange.RangeEnd.Offset + sumFileRatio*netChange.EstimatedSize
	return builder
}

func readSumFile(fs storage.FS, name string, netChange *NetChange) error {
	records, err := storage.ReadContent(fs, name)
	if err != nil {
		return err
	}
	if len(records) < stream.HashSize {
		return storage.ErrCorrupt
	}
	if stored := (stream.Cursor{}).Advance(records); (stream.Cursor{}).FillHashes(records) != stored {
		return storage.ErrCorrupt
	}
	return netChange.Extend(records)
}

// HasStep reports whether RunStep has work for the sums of builder. They are not stored for a range below minSize.
func (f *SumFile) HasStep(builder *Builder, minSize uint64) bool {
	start, end := builder.GetRange()
	return !f.isBusy && (f.encoder != nil || builder.IsIdle() && end >= max(f.rewriteOffset, start+minSize))
}

// RunStep writes and syncs one part of the file, so that no sync delays the write-ahead log for long. The last part replaces the
// previous file.
func (f *SumFile) RunStep(builder *Builder) {
	if f.encoder == nil {
		f.encoder, f.writtenSize, f.isRemoved = builder.NewEncoder(f.source.SplitCutNumber), 0, false
		f.rewriteOffset = f.encoder.RangeEnd.Offset + sumFileRatio*f.encoder.EstimatedSize
	}
	f.encoder.RunStep(new(sumFileStepSize))
	offset, part, isLast := f.writtenSize, f.encoder.Records[f.writtenSize:], f.encoder.IsComplete
	f.writtenSize, f.isBusy = len(f.encoder.Records), true
	f.schedule(func(fs storage.FS) error {
		if err := writePart(fs, f.getTemporaryName(), offset, part); err != nil || !isLast {
			return err
		}
		return errors.Join(fs.Rename(f.getTemporaryName(), f.name), fs.SyncDirectory())
	}, func(err error) {
		if f.isBusy = false; err != nil || isLast {
			f.encoder = nil
		}
	})
}

func writePart(fs storage.FS, name string, offset int, part []byte) error {
	open := fs.Open
	if offset == 0 {
		open = fs.Create
	}
	file, err := open(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(part, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}

// Remove deletes the file, unless it has not been written since the last call.
func (f *SumFile) Remove() {
	if f.isRemoved {
		return
	}
	f.loaded, f.encoder, f.isLoadDue, f.isRemoved, f.rewriteOffset = nil, nil, false, true, 0
	f.schedule(func(fs storage.FS) error { return errors.Join(fs.Remove(f.getTemporaryName()), fs.Remove(f.name)) }, func(error) {})
}
