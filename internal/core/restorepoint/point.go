// Package restorepoint writes and reads the snapshots of a shard from which a restore can start.
package restorepoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"os"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// Point is a snapshot of a shard in its region's object store. A restore adopts it as a new replica adopts a Raft
// snapshot, and replays only the later history.
//
// Its body has the metadata, the part of each history log that no uploaded segment has, and an account image. Each replica of the
// shard has two positions, and replaces the body at the older one. A header, which it replaces afterwards, has the upload ID.
type Point struct {
	cache    *archive.Cache
	location archive.Location
	state    *wire.LedgerState
	// files has the history logs in the order of GetLog, and then the image.
	files    []pointFile
	segments history.SegmentTable
	// origins has only the ends and the netted ranges.
	origins []history.OriginLog
	region  int
	logs    history.LogTable
}

// pointFile is the range of a file that a body stores at bodyOffset.
type pointFile struct{ start, end, bodyOffset uint64 }

// restorePointHeader is the content of a header.
type restorePointHeader struct {
	// RestoreID is config.Restore.GetID of the region. A restore may replace records, so it invalidates the restore points
	// from its RestorePointLimit on.
	RestoreID, UploadID, MetadataSize uint64
}

// readSize makes a read fetch several objects at once, and fits in the cache.
const readSize = 4 << 20

// PositionCount is the number of a shard's restore points. The replica at index i of the placement has the positions i and, from cluster
// version 5 on, i + config.ReplicaCount.
const PositionCount = 2 * config.ReplicaCount

// GetLocations returns where the restore point at position has its header and its body.
func GetLocations(shard, position int, uploadID uint64) (header, body archive.Location) {
	return archive.NewSlotLocation(shard, 2*position, 0), archive.NewSlotLocation(shard, 2*position+1, uploadID)
}

// GetEpoch returns the number of intervals that the history fills. An interval has more than minSize bytes, and more than
// two images.
func GetEpoch(l *ledger.Ledger, minSize uint64) uint64 {
	return l.History.GetSizeAfter(0) >> bits.Len64(max(minSize, 2*checkpoint.ImageBytesPerAccount*uint64(l.Accounts.CountAccounts()+l.Holds.OpenHolds.Len())))
}

// Builder produces the body of a Point. It runs in steps, between which the ledger may change.
type Builder struct {
	ledger   *ledger.Ledger
	metadata []byte
	image    *wire.AccountImage
	files    []pointFile
	// fileIndex is that of the file to copy next, or -1 for the metadata.
	fileIndex int
}

// ErrBaseReplaced means that the replica no longer has a file that a Builder needs. SetBasePinned makes that rare.
var ErrBaseReplaced = errors.New("the image or the history of a restore point was replaced")

// CanBuild reports whether a restore could use the present state, and gains by it.
func CanBuild(l *ledger.Ledger) bool {
	_, isIncomplete := l.History.FindIncompleteOrigin()
	// Only a replay of the summaries of a restore before cluster version 4 yields their periods.
	lacksPeriods := !l.Restores.IsEnabled() && l.History.GetSummaryTimestamp(l.GetRegion()) != 0
	return l.Files.IsCurrent() && !isIncomplete && !lacksPeriods && l.Files.GetLocalBase().GetImage() != nil
}

// NewBuilder returns a builder of the present state, which must satisfy CanBuild.
func NewBuilder(l *ledger.Ledger) *Builder {
	b := &Builder{ledger: l, metadata: codec.AppendBytes(nil, l.EncodeState()), image: l.Files.GetImage(), fileIndex: -1}
	last := l.History.Archive.GetEnd(l.History.Archive.CountUploaded())
	for index := range l.History.CountReplicatedLogs() {
		b.files = append(b.files, pointFile{start: history.GetLogEnd(last, index), end: l.History.GetLog(index).Length})
		b.metadata = binary.AppendUvarint(b.metadata, b.files[index].start)
	}
	b.files = append(b.files, pointFile{end: b.image.File.Length})
	return b
}

// IsFinished reports whether RunStep has returned all bytes.
func (b *Builder) IsFinished() bool { return b.fileIndex == len(b.files) }

// RunStep returns the next bytes of the body, if any.
func (b *Builder) RunStep() ([]byte, error) {
	if b.fileIndex < 0 {
		b.fileIndex++
		return b.metadata, nil
	}
	for !b.IsFinished() && b.files[b.fileIndex].start == b.files[b.fileIndex].end {
		b.fileIndex++
	}
	if b.IsFinished() {
		return nil, nil
	}
	file := &b.files[b.fileIndex]
	request := &wire.LogChunk{Log: uint32(b.fileIndex), Offset: file.start}
	if b.fileIndex == len(b.files)-1 {
		request.Log, request.ImageChecksum = 0, b.image.Checksum
	}
	data, err := b.ledger.Files.ReadHistory(request, int(min(lookup.SegmentBytesPerStep, file.end-file.start)))
	if file.start += uint64(len(data)); err == nil && len(data) == 0 {
		err = ErrBaseReplaced
	}
	return data, err
}

// EncodeHeader returns the header of the body. sequence orders the restore points of a replica. It is omitted if it is 0.
func (b *Builder) EncodeHeader(restoreID, uploadID, sequence uint64) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, restorePointHeader{restoreID, uploadID, uint64(len(b.metadata))})
	if sequence > 0 {
		encoded = binary.AppendUvarint(encoded, sequence)
	}
	return encoded
}

// DecodeSequence returns the sequence of an encoded header.
func DecodeSequence(header []byte) uint64 {
	sequence, _ := binary.Uvarint(header[min(len(header), binary.Size(restorePointHeader{})):])
	return sequence
}

// Open returns the restore point at position, or nil if there is none that is valid after restore, the region's last.
// options.Archive must be blocking.
func Open(options ledger.Options, position int, restore *config.Restore) (*Point, error) {
	var header restorePointHeader
	headerLocation, _ := GetLocations(options.Shard, position, 0)
	encoded, err := options.Archive.Read(headerLocation, 0, binary.Size(header))
	if err == nil {
		_, err = binary.Decode(encoded, binary.LittleEndian, &header)
	}
	limit := restore.GetRestorePointLimit(header.RestoreID)
	if errors.Is(err, os.ErrNotExist) || err == nil && limit == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := &Point{cache: options.Archive, region: options.Region, logs: options.GetLogTable(), origins: make([]history.OriginLog, options.RegionCount)}
	_, p.location = GetLocations(options.Shard, position, header.UploadID)
	metadata, err := p.readFile(pointFile{end: header.MetadataSize})
	if err == nil {
		err = p.decodeMetadata(options, metadata)
	}
	if errors.Is(err, history.ErrRegionAdded) && header.RestoreID != restore.GetID() {
		return nil, nil // A later restore had fewer regions, and so has discarded it.
	} else if err != nil {
		return nil, err
	}
	if cmp.Or(int(p.state.Layout.GetShardCount()), options.InitialShardCount, options.ShardCount) != options.ShardCount {
		return nil, nil // A split lies in between.
	}
	for origin := range p.origins {
		if p.GetStreamSummary(origin).GetLastTimestamp(origin) >= limit {
			return nil, nil
		}
	}
	return p, p.loadCatalog()
}

func (p *Point) decodeMetadata(options ledger.Options, metadata []byte) error {
	reader := codec.NewReader(metadata)
	state, lengths, err := history.DecodeState(reader.ReadBytes(), options.Shard, p.logs)
	if err != nil {
		return err
	}
	bodyOffset := uint64(len(metadata))
	for index, end := range append(lengths, state.Base.GetImage().GetFile().GetLength()) {
		file := pointFile{end: end, bodyOffset: bodyOffset}
		if index < len(lengths) {
			file.start = reader.ReadUvarint(end)
		}
		p.files, bodyOffset = append(p.files, file), bodyOffset+end-file.start
	}
	// A replay of the streams yields none of these. Repair completes the credits, and restarts the holds whose date may lag.
	state.CreditStreams, state.ExpiryClock, state.Reservations, state.Loans, state.PendingSplit = nil, nil, nil, nil, nil
	state.Cut = trimToMarker(state.Cut)
	for index, origin := range state.Origins {
		origin.StagedNetChange, origin.Marker = nil, trimToMarker(origin.Marker)
		for _, netted := range origin.NettedRanges {
			p.origins[index].AddRange(history.NettedRange{Start: stream.DecodeCursor(netted.Start), End: stream.DecodeCursor(netted.End)})
		}
	}
	if p.state = state; len(state.Origins) == 0 {
		reader.Fail()
	}
	return reader.Err()
}

// trimToMarker returns the fields of a cut that a stream stores.
func trimToMarker(full *wire.Cut) *wire.Cut {
	return &wire.Cut{Number: full.GetNumber(), Components: full.GetComponents()}
}

func (p *Point) loadCatalog() error {
	catalog, err := p.readFile(p.files[p.logs.GetIndex(history.LogCatalog, 0)])
	if err == nil {
		p.segments, err = history.NewUploadedTable(p.cache, p.logs, p.state.Archive, catalog)
	}
	return err
}

// readRange returns the first bytes from offset on of a file that the body stores.
func (p *Point) readRange(file pointFile, offset uint64) ([]byte, error) {
	return p.cache.Read(p.location, file.bodyOffset+offset-file.start, int(min(readSize, file.end-offset)))
}

func (p *Point) readFile(file pointFile) (content []byte, err error) {
	for data := []byte(nil); err == nil && uint64(len(content)) < file.end-file.start; content = append(content, data...) {
		data, err = p.readRange(file, file.start+uint64(len(content)))
	}
	return content, err
}

// readLog returns the first bytes from offset on of an element of files.
func (p *Point) readLog(index int, offset uint64) ([]byte, error) {
	if offset < p.files[index].start {
		return p.segments.ReadLog(index, offset, readSize)
	}
	return p.readRange(p.files[index], offset)
}

// Verify reads the whole body. The error wraps storage.ErrCorrupt or os.ErrNotExist if a later upload has replaced a part.
func (p *Point) Verify() error {
	last := p.files[len(p.files)-1]
	body := pointFile{end: last.bodyOffset + last.end}
	for offset := uint64(0); offset < body.end; offset += readSize {
		if _, err := p.readRange(body, offset); err != nil {
			return err
		}
	}
	return nil
}

// GetArchive returns the cache through which p is read.
func (p *Point) GetArchive() *archive.Cache { return p.cache }

// GetSplitCutNumber identifies the split that has left the totals of some foreign accounts in the shard, or some of its own in another. The
// totals of a region add up only if all its shards agree in this. It is 0 for a shard that is rebuilt from the whole history.
func (p *Point) GetSplitCutNumber() uint64 { return p.state.SplitCut.GetNumber() }

// HasUnknownRetirement reports whether the shard had a region as retired that cluster has in an earlier state of that retirement, or before it.
func (p *Point) HasUnknownRetirement(cluster *config.Cluster) bool {
	for region, stored := range p.state.Layout.GetLifecycles() {
		if config.RegionState(stored.State) == config.RegionRetired && !cluster.IsRetired(region) && stored.Generation >= cluster.Regions[region].Lifecycle.Generation {
			return true
		}
	}
	return false
}

// GetArrivalCount orders the restore points of a shard.
func (p *Point) GetArrivalCount() uint64 { return p.state.ArrivalCount }

// GetStreamSummary describes the prefix of the stream of origin that the restore point has.
func (p *Point) GetStreamSummary(origin int) history.StreamSummary {
	if origin >= len(p.state.Origins) { // The region was added later.
		return history.StreamSummary{}
	}
	state := p.state.Origins[origin]
	return history.StreamSummary{End: stream.DecodeCursor(state.End), Latest: state.Latest, Marker: cut.Decode(state.Marker)}
}

// ReadStream returns the first bytes of the stream of origin from offset on, or none at its end.
func (p *Point) ReadStream(origin int, offset uint64) ([]byte, error) {
	end := p.GetStreamSummary(origin).End.Offset
	if offset >= end {
		return nil, nil
	}
	isNetted, fileOffset, partEnd := p.origins[origin].LocateOffset(offset, end)
	kind := history.LogStream
	if isNetted {
		kind = history.LogBackfill
	}
	data, err := p.readLog(p.logs.GetIndex(kind, origin), fileOffset)
	return data[:min(uint64(len(data)), partEnd-offset)], err
}

// FindOwnOffset returns an offset of the region's stream that precedes every record from the time timestamp on.
func (p *Point) FindOwnOffset(timestamp cut.Timestamp) (uint64, error) {
	count, err := p.segments.FindSegmentNumber(func(record *wire.Segment) bool { return record.Clock >= timestamp })
	return history.GetLogEnd(p.segments.GetEnd(count), p.logs.GetIndex(history.LogStream, p.region)), err
}

// CopyTo gives an empty ledger the state, which it has to replay. scheduler is that of the ledger.
func (p *Point) CopyTo(l *ledger.Ledger, scheduler *storage.InlineScheduler) error {
	for state := wire.Marshal(p.state); ; {
		chunk, err := l.Files.FindMissingHistory(state)
		if err := cmp.Or(err, scheduler.RunAll()); err != nil {
			return err
		}
		if chunk == nil {
			// A checkpoint syncs an image only while it belongs to a transfer. Without this one, its last blocks would stay in memory.
			l.Files.SyncFiles(func(_ []byte, release func()) { release() })
			if err := scheduler.RunAll(); err != nil {
				return err
			}
			return l.RestoreState(state)
		}
		index := int(chunk.Log)
		if chunk.ImageChecksum != 0 {
			index = len(p.files) - 1
		}
		if chunk.Data, err = p.readLog(index, chunk.Offset); err != nil {
			return err
		}
		if !l.Files.ExtendHistory(chunk) {
			return fmt.Errorf("%w: file %d of the restore point ends at offset %d", postings.ErrInvariant, index, chunk.Offset)
		}
	}
}
