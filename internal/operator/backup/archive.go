// Package backup stores copies of a region's replication streams, and rebuilds data directories from them.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/core/stream"
)

const (
	manifestName = "manifest.json"
	// chunkSize is the size of a read, and of the files of an encrypted stream.
	chunkSize = 4 << 20
)

// Archive is a directory with a prefix of the stream of each origin on each shard. Streams are append-only and carry a
// running checksum, so an archive is extended in place and verified whenever it is read. Only the manifest, which is
// replaced atomically, says how much of each file counts.
type Archive struct {
	Manifest
	Directory string
	// LocalShards has the shards that a restore processes on this machine. Open lists all.
	LocalShards []int
	// WorkerCount is the number of shards that a restore processes at once. Up to 1, it starts no goroutine for them.
	WorkerCount        int
	lock               *os.File
	initialRegionCount int
	shards             ids.ShardMap
	// storedShardCount is 0 unless the archive predates a split. The files of each shard are then those of its ancestor.
	storedShardCount int
	// hasChecksum means that the manifest had one at Open.
	hasChecksum bool
	// key is nil unless the archive is encrypted.
	key []byte
	// readRemotely is nil unless the files are on another machine.
	readRemotely func(chunk ChunkRange) ([]byte, error)
	// restorePoints is indexed by shard and region. It is nil except in the archive of a Gatherer.
	restorePoints [][]*restorepoint.Point
}

// Manifest describes an Archive.
type Manifest struct {
	// FormatVersion is the cluster version at which the archive was last extended.
	FormatVersion version.Number `json:"format_version"`
	ClusterID     string         `json:"cluster_id"`
	// KeySHA256 identifies the key of an encrypted archive.
	KeySHA256 string `json:"key_sha256,omitempty"`
	// Cut is set in a backup: a consistent state that the streams contain.
	Cut *cut.Cut `json:"cut,omitempty"`
	// Both are set in a salvaged archive: the disk's region, and the shards on which its stream has the records of the whole Raft log.
	Region         int   `json:"region,omitempty"`
	CompleteShards []int `json:"complete_shards,omitempty"`
	// IsPartial marks a salvage that has failed to read a part of its disk, or has not finished. It needs version.V7.
	IsPartial bool `json:"is_partial,omitempty"`
	// Restores has, for each origin of which it is known, the last restore of the history that the streams belong to.
	Restores map[int]RestoreIdentity `json:"restores,omitempty"`
	Shards   []ShardManifest         `json:"shards"`
}

// ShardManifest describes the streams of one shard.
type ShardManifest struct {
	// Streams is indexed by origin.
	Streams []history.StreamSummary `json:"streams"`
	// Term and Index are set in a salvaged archive: those of the replica's last Raft entry.
	Term  uint64 `json:"term,omitempty"`
	Index uint64 `json:"index,omitempty"`
	// SplitStep is that of replica.SalvagedShard.
	SplitStep int `json:"split_step,omitempty"`
	// Committed is that of replica.SalvagedShard.
	Committed *history.StreamSummary `json:"committed,omitempty"`
	// Fragments is set in a salvaged archive, in ascending order for each origin.
	Fragments []Fragment `json:"fragments,omitempty"`
	// ArchivedEnds is set in a salvaged archive that omits deleted history. It has, by origin, the end of that.
	ArchivedEnds map[int]uint64 `json:"archived_ends,omitempty"`
}

// Source returns the bytes of a stream from offset, or none at its end. They may end inside a record.
type Source func(offset uint64) ([]byte, error)

// Open opens an archive of cluster, and locks it until Close. With create, a missing or empty directory becomes one.
func Open(directory string, cluster *config.Cluster, create bool) (_ *Archive, err error) {
	if create {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	a := &Archive{Directory: directory, initialRegionCount: cluster.GetInitialRegionCount(), shards: cluster.GetShardMap()}
	for shard := range cluster.ShardCount {
		a.LocalShards = append(a.LocalShards, shard)
	}
	if a.lock, err = os.Open(directory); err != nil {
		return nil, err
	}
	mode := syscall.LOCK_SH
	if create {
		mode = syscall.LOCK_EX
	}
	if err = syscall.Flock(int(a.lock.Fd()), mode|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("it is in use by another process: %w", err)
	} else {
		err = a.loadManifest(cluster, create)
	}
	if err == nil && !create {
		a.inferRestores()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("archive %s: %w", directory, err), a.Close())
	}
	return a, nil
}

// NewRemoteArchive returns an element of Gatherer.Sources for an archive on another machine, whose ReadChunk read calls. name is used
// in messages.
func NewRemoteArchive(name string, manifest Manifest, read func(chunk ChunkRange) ([]byte, error)) *Archive {
	return &Archive{Manifest: manifest, Directory: name, readRemotely: read}
}

func (a *Archive) loadManifest(cluster *config.Cluster, create bool) error {
	content, err := os.ReadFile(filepath.Join(a.Directory, manifestName))
	if create && errors.Is(err, fs.ErrNotExist) {
		if names, _ := a.lock.Readdirnames(1); len(names) > 0 {
			return fmt.Errorf("it contains %s but no %s, expected an archive or an empty directory", names[0], manifestName)
		}
		a.FormatVersion, a.ClusterID, a.Shards = cluster.GetClusterVersion(), cluster.ID, make([]ShardManifest, cluster.ShardCount)
		for shard := range a.Shards {
			a.Shards[shard].Streams = make([]history.StreamSummary, len(cluster.Regions))
		}
		return a.Save()
	}
	if err == nil {
		err = a.decodeManifest(content)
	}
	a.FormatVersion = max(a.FormatVersion, cluster.GetClusterVersion())
	hasOtherOrigins := func(shard ShardManifest) bool {
		return len(shard.Streams) < a.initialRegionCount || len(shard.Streams) > len(cluster.Regions)
	}
	switch {
	case err != nil:
		return err
	case a.ClusterID != cluster.ID:
		return fmt.Errorf("cluster_id is %q, expected %q", a.ClusterID, cluster.ID)
	case len(a.Shards) > cluster.ShardCount:
		return fmt.Errorf("it has %d shards, and the configuration only %d; use the configuration from after the split", len(a.Shards), cluster.ShardCount)
	case !(ids.ShardMap{InitialCount: a.shards.InitialCount, Count: len(a.Shards)}).IsValid() || slices.ContainsFunc(a.Shards, hasOtherOrigins):
		return fmt.Errorf("expected %d shards of %d streams", cluster.ShardCount, len(cluster.Regions))
	case len(a.Shards) < cluster.ShardCount && create:
		return fmt.Errorf("it has the %d shards from before a split, and can be restored but not extended; use a new directory", len(a.Shards))
	case len(a.Shards) < cluster.ShardCount:
		a.addDescendants(cluster.ShardCount)
	}
	// The streams of the regions that were added since are empty.
	for index := range a.Shards {
		shard := &a.Shards[index]
		shard.Streams = append(shard.Streams, make([]history.StreamSummary, len(cluster.Regions)-len(shard.Streams))...)
	}
	return nil
}

// addDescendants lists each shard of an archive from before a split also as its children, whose streams start with the same records.
func (a *Archive) addDescendants(shardCount int) {
	a.storedShardCount = len(a.Shards)
	for shard := len(a.Shards); shard < shardCount; shard++ {
		ancestor := shard % a.storedShardCount
		if a.Shards = append(a.Shards, a.Shards[ancestor]); slices.Contains(a.CompleteShards, ancestor) {
			a.CompleteShards = append(a.CompleteShards, shard)
		}
	}
}

// decodeManifest checks the version first, since a later one may give the other fields different types.
func (a *Archive) decodeManifest(content []byte) error {
	var header struct {
		FormatVersion version.Number `json:"format_version"`
	}
	if err := json.Unmarshal(content, &header); err != nil {
		return err
	}
	if err := (version.Range{Min: version.Initial, Max: version.Latest}).Check("format_version", header.FormatVersion); err != nil {
		return err
	}
	stored := storedManifest{Manifest: &a.Manifest}
	if err := json.Unmarshal(content, &stored); err != nil || stored.Checksum == nil {
		return err
	}
	a.hasChecksum = true
	checksum, err := a.computeChecksum()
	if err == nil && checksum != *stored.Checksum {
		err = fmt.Errorf("%s is damaged: its checksum is %d, expected %d; use another copy", manifestName, checksum, *stored.Checksum)
	}
	return err
}

// storedManifest is the content of the file manifestName. Earlier releases ignore Checksum, and omit it when they extend the archive.
type storedManifest struct {
	*Manifest
	Checksum *uint32 `json:"crc32,omitempty"`
}

// computeChecksum covers the JSON encoding of m, so a new field of a released format_version needs omitempty.
func (m *Manifest) computeChecksum() (uint32, error) {
	content, err := json.Marshal(m)
	return crc32.ChecksumIEEE(content), err
}

// Close releases the lock.
func (a *Archive) Close() error { return a.lock.Close() }

// Save makes the extensions so far count.
func (a *Archive) Save() error {
	checksum, err := a.computeChecksum()
	if err != nil {
		return err
	}
	content, err := json.Marshal(storedManifest{&a.Manifest, &checksum})
	if err != nil {
		return err
	}
	// The names of the stream files must be durable before a manifest refers to them.
	if err := config.SyncDirectory(a.Directory); err != nil {
		return err
	}
	return config.WriteFile(filepath.Join(a.Directory, manifestName), content)
}

// GetSize returns the total length of the streams and their fragments.
func (m *Manifest) GetSize() (size uint64) {
	for _, shard := range m.Shards {
		for _, summary := range shard.Streams {
			size += summary.End.Offset
		}
		for _, fragment := range shard.Fragments {
			size += fragment.End - fragment.Start
		}
	}
	return size
}

// GetOldestMarker returns the newest cut of origin that all shards contain.
func (m *Manifest) GetOldestMarker(origin int) cut.Cut {
	oldest := m.Shards[0].Streams[origin].Marker
	for _, shard := range m.Shards {
		if marker := shard.Streams[origin].Marker; marker.Number < oldest.Number {
			oldest = marker
		}
	}
	return oldest
}

func (a *Archive) getPath(shard, origin int) string {
	if a.storedShardCount > 0 {
		shard %= a.storedShardCount
	}
	return filepath.Join(a.Directory, fmt.Sprintf("shard-%d.origin-%d", shard, origin))
}

// Extend appends what source has past the end of a stream. The error wraps stream.ErrFork if that does not continue it.
func (a *Archive) Extend(shard, origin int, source Source) (err error) {
	summary := &a.Shards[shard].Streams[origin]
	if _, prefix := a.findPrefix(shard, origin); summary.End.Offset > prefix.End.Offset {
		if _, err := a.GetSource(shard, origin)(summary.End.Offset - 1); err != nil {
			return err
		}
	}
	file, err := a.openOutputStream(shard, origin)
	if err != nil {
		return err
	}
	// The summary must not count bytes that the file may lack.
	initial, isWritten := *summary, true
	defer func() {
		if closeErr := file.Close(); closeErr != nil || !isWritten {
			*summary, err = initial, errors.Join(err, closeErr)
		}
	}()
	return readRecords(source, summary, len(a.Shards[shard].Streams), func(records []byte) error {
		_, err := file.WriteAt(records, int64(summary.End.Offset)-int64(len(records)))
		isWritten = err == nil
		return err
	})
}

// readRecords calls visit with the verified records that follow summary in source, after adding them to summary.
func readRecords(source Source, summary *history.StreamSummary, regionCount int, visit func(records []byte) error) error {
	var pending []byte
	for {
		data, err := source(summary.End.Offset + uint64(len(pending)))
		if err != nil || len(data) == 0 && len(pending) == 0 {
			return err
		}
		pending = append(pending, data...)
		size, err := summary.Extend(pending, regionCount)
		if size > 0 {
			if err := visit(pending[:size]); err != nil {
				return err
			}
		}
		if err == nil && len(data) == 0 {
			err = stream.ErrFork
		}
		if err != nil {
			return fmt.Errorf("record at offset %d: %w", summary.End.Offset, err)
		}
		pending = slices.Clone(pending[size:])
	}
}

// GetSource returns a stream of the archive.
func (a *Archive) GetSource(shard, origin int) Source {
	point, prefix := a.findPrefix(shard, origin)
	return func(offset uint64) ([]byte, error) {
		if offset < prefix.End.Offset {
			return point.ReadStream(origin, offset)
		}
		return a.readChunk(shard, origin, offset, a.Shards[shard].Streams[origin].End.Offset)
	}
}

// ChunkRange is a part of the file of a stream.
type ChunkRange struct {
	Shard, Origin int
	Start, End    uint64
}

// ReadChunk returns the first bytes of chunk.
func (a *Archive) ReadChunk(chunk ChunkRange) ([]byte, error) {
	return a.readChunk(chunk.Shard, chunk.Origin, chunk.Start, chunk.End)
}

// readChunk reads from offset in the first length bytes of a stream's file.
func (a *Archive) readChunk(shard, origin int, offset, length uint64) ([]byte, error) {
	if offset >= length {
		return nil, nil
	}
	if a.readRemotely != nil {
		return a.readRemotely(ChunkRange{shard, origin, offset, length})
	}
	file, err := a.openStream(shard, origin, false)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, min(chunkSize-offset%chunkSize, length-offset))
	if _, err := file.ReadAt(data, int64(offset)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s is shorter than the %d bytes in %s", a.getPath(shard, origin), length, manifestName)
	} else if err != nil {
		return nil, err
	}
	return data, nil
}

// VisitRecords calls visit with consecutive verified records of a stream.
func (a *Archive) VisitRecords(shard, origin int, visit func(records []byte) error) error {
	return a.visitRecordsAfter(shard, origin, history.StreamSummary{}, visit)
}

// visitRecordsAfter is VisitRecords for the records after the prefix that summary describes.
func (a *Archive) visitRecordsAfter(shard, origin int, summary history.StreamSummary, visit func(records []byte) error) error {
	isWhole := summary.End.Offset == 0 && a.restorePoints == nil
	err := readRecords(a.GetSource(shard, origin), &summary, len(a.Shards[shard].Streams), visit)
	// The Latest of a restore point omits padding, so only the ends must agree after one.
	if expected := a.Shards[shard].Streams[origin]; err == nil && (summary.End != expected.End || isWhole && summary != expected) {
		err = errors.New("its content does not match " + manifestName)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", a.getPath(shard, origin), err)
	}
	return nil
}

// ForEachStream calls visit with every shard and origin, until it fails.
func (a *Archive) ForEachStream(visit func(shard, origin int) error) error {
	for shard := range a.Shards {
		for origin := range a.Shards[shard].Streams {
			if err := visit(shard, origin); err != nil {
				return err
			}
		}
	}
	return nil
}

// forEachShard calls visit with each of LocalShards, from WorkerCount goroutines, and returns the first error.
func (a *Archive) forEachShard(visit func(shard int) error) error {
	var workers errgroup.Group
	workers.SetLimit(a.WorkerCount)
	for _, shard := range a.LocalShards {
		if a.WorkerCount > 1 {
			workers.Go(func() error { return visit(shard) })
		} else if err := visit(shard); err != nil {
			return err
		}
	}
	return workers.Wait()
}

// mapShards is forEachShard, and returns the results in the order of LocalShards.
func mapShards[Result any](a *Archive, compute func(shard int) (Result, error)) ([]Result, error) {
	results := make([]Result, len(a.LocalShards))
	return results, a.forEachShard(func(shard int) (err error) {
		results[slices.Index(a.LocalShards, shard)], err = compute(shard)
		return err
	})
}

// Summaries describes a prefix of each stream, by shard and origin.
type Summaries map[[2]int]history.StreamSummary

// CopySummaries returns the present ends of the streams.
func (a *Archive) CopySummaries() Summaries {
	summaries := Summaries{}
	for shard := range a.Shards {
		for origin, summary := range a.Shards[shard].Streams {
			summaries[[2]int{shard, origin}] = summary
		}
	}
	return summaries
}

// Verify reads every stream, and checks it against its running checksum and the manifest.
func (a *Archive) Verify() error { return a.VerifyAfter(nil) }

// VerifyAfter is Verify for the records after the given prefixes.
func (a *Archive) VerifyAfter(prefixes Summaries) error {
	return a.ForEachStream(func(shard, origin int) error {
		return a.visitRecordsAfter(shard, origin, prefixes[[2]int{shard, origin}], func([]byte) error { return nil })
	})
}

// GetConfigPath returns where a backup keeps the cluster's configuration.
func (a *Archive) GetConfigPath() string { return filepath.Join(a.Directory, "cluster.json") }
