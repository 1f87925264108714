package stream

import (
	"fmt"
	"runtime"

	"woodhaven.example/escrowdb/internal/base/codec"
)

// Source is the committed records of a stream.
type Source interface {
	// GetStart returns the first cursor that is still stored.
	GetStart() Cursor
	// GetEnd returns the cursor after the last record.
	GetEnd() Cursor
	// Read returns stored bytes, which stay valid and must not be modified.
	Read(offset uint64, length int) ([]byte, error)
}

// ReadCursor returns the cursor at offset.
func ReadCursor(source Source, offset uint64) (Cursor, error) {
	start := source.GetStart()
	if offset == start.Offset {
		return start, nil
	}
	if offset < start.Offset+HashSize {
		return Cursor{}, ErrFork
	}
	hash, err := source.Read(offset-HashSize, HashSize)
	if err != nil {
		return Cursor{}, err
	}
	return Cursor{offset, GetHash(hash)}, nil
}

// ReadRecords returns the whole records from offset that fit in sizeLimit bytes, and at least one.
func ReadRecords(source Source, offset uint64, sizeLimit int) ([]byte, error) {
	data, err := ReadChunk(source, offset, sizeLimit)
	if err != nil || offset+uint64(len(data)) == source.GetEnd().Offset {
		return data, err
	}
	end := 0
	for _, size := SplitRecord(data); size > 0; _, size = SplitRecord(data[end:]) {
		end += size
	}
	return data[:end], nil
}

// ReadChunk is ReadRecords, but the result may end in a part of a further record.
func ReadChunk(source Source, offset uint64, sizeLimit int) ([]byte, error) {
	remaining := source.GetEnd().Offset - offset
	data, err := source.Read(offset, int(min(remaining, uint64(sizeLimit))))
	if _, size := SplitRecord(data); err != nil || size > 0 || remaining == 0 {
		if uint64(len(data)) < remaining {
			prefetch(data)
		}
		return data, err
	}
	size := GetRecordSize(data)
	if size == 0 || uint64(size) > remaining {
		return nil, fmt.Errorf("stream record at offset %d: %w", offset, codec.ErrMalformed)
	}
	return source.Read(offset, size)
}

// prefetch loads data into the cache with independent reads. A walk over its records would wait for each miss in turn.
func prefetch(data []byte) {
	const cacheLineSize = 64
	var touched byte
	for index := 0; index < len(data); index += cacheLineSize {
		touched |= data[index]
	}
	runtime.KeepAlive(touched)
}

// Backlog is a Source in memory that drops acknowledged records. Its zero value is an empty stream.
type Backlog struct {
	Batch
}

// GetStart implements Source.
func (b *Backlog) GetStart() Cursor { return b.Start }

// GetEnd implements Source.
func (b *Backlog) GetEnd() Cursor { return b.Start.Advance(b.Records) }

// Read implements Source.
func (b *Backlog) Read(offset uint64, length int) ([]byte, error) {
	return b.GetRecordsFrom(offset)[:length:length], nil
}

// GetRecordsFrom returns the records at and after offset.
func (b *Backlog) GetRecordsFrom(offset uint64) []byte {
	return b.Records[offset-b.Start.Offset:]
}

// Append adds a record.
func (b *Backlog) Append(payload []byte) { b.Records = b.GetEnd().AppendRecord(b.Records, payload) }

// Trim drops the records before offset, if that lies within the backlog.
func (b *Backlog) Trim(offset uint64) {
	if offset < b.Start.Offset+HashSize || offset > b.GetEnd().Offset {
		return
	}
	size := offset - b.Start.Offset
	b.Batch = Batch{b.Start.Advance(b.Records[:size]), b.Records[size:]}
}
