package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// ObjectReader is objectstore.Bucket.GetRange for the object store of region. It may be called concurrently.
type ObjectReader func(region int, name string, offset, length int) ([]byte, error)

// ErrUnknownStore is returned by an ObjectReader whose store is not shown to be its region's, and so may be a host's own directory.
var ErrUnknownStore = errors.New("the store is not mounted or is another one, or too few nodes of the region have marked it")

// blockingStore implements archive.BlockingStore without changing the object store: a repaired object stays in memory.
type blockingStore struct {
	read     ObjectReader
	region   int
	repaired map[string][]byte
	// completions has, for each request, a function that waits for it and calls its done.
	completions []func()
}

func (s *blockingStore) PutObject(name string, data []byte, done func(err error)) {
	s.repaired[name], s.completions = data, append(s.completions, func() { done(nil) })
}

func (s *blockingStore) DeleteObject(_ string, done func(err error)) {
	s.completions = append(s.completions, func() { done(errors.ErrUnsupported) })
}

func (s *blockingStore) GetRange(name string, offset, length int, done func(data []byte, err error)) {
	if object, found := s.repaired[name]; found {
		s.completions = append(s.completions, func() { done(object[min(offset, len(object)):min(offset+length, len(object))], nil) })
		return
	}
	completion := make(chan func(), 1)
	go func() {
		data, err := s.read(s.region, name, offset, length)
		completion <- func() { done(data, err) }
	}()
	s.completions = append(s.completions, func() { (<-completion)() })
}

func (s *blockingStore) WaitForRequests() {
	for ; len(s.completions) > 0; s.completions = s.completions[1:] {
		s.completions[0]()
	}
}

// NewCache returns a blocking cache of the object store of region, or nil if r is nil.
func (r ObjectReader) NewCache(region int) *archive.Cache {
	if r == nil {
		return nil
	}
	return archive.NewBlockingCache(&blockingStore{read: r, region: region, repaired: map[string][]byte{}})
}

// findRestorePoint returns the newest intact restore point of a shard that source covers, or nil. Without a source, any is usable.
func (r ObjectReader) findRestorePoint(cluster *config.Cluster, region, shard int, source *Archive) (*restorepoint.Point, error) {
	// The loss of a region may have interrupted an upload.
	dropIncomplete := func(err error) error {
		if err == nil || errors.Is(err, storage.ErrCorrupt) || errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return fmt.Errorf("read the restore points of shard %d in the object store of %s: %w", shard, cluster.Regions[region].Name, err)
	}
	options := ledger.NewOptions(cluster, region, shard)
	options.Archive = r.NewCache(region)
	var points []*restorepoint.Point
	for position := range restorepoint.PositionCount {
		point, err := restorepoint.Open(options, position, &cluster.Regions[region].Restore)
		switch isLater := errors.Is(err, history.ErrRegionAdded); {
		case isLater && source != nil: // It follows the backup, whose configuration lacks that region.
		case isLater:
			return nil, fmt.Errorf("a restore point of shard %d of %s has more regions than the configuration: %w", shard, cluster.Regions[region].Name, err)
		// A replay of the backup finds the inherited IDs of an unknown retirement, which the restore point would hide.
		case err == nil && point != nil && (source == nil || source.coversRestorePoint(shard, point) && !point.HasUnknownRetirement(cluster)):
			points = append(points, point)
		case dropIncomplete(err) != nil:
			return nil, dropIncomplete(err)
		}
	}
	slices.SortFunc(points, func(a, b *restorepoint.Point) int {
		return cmp.Compare(b.GetArrivalCount(), a.GetArrivalCount())
	})
	for _, point := range points {
		if err := point.Verify(); err == nil {
			return point, nil
		} else if err := dropIncomplete(err); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// FoundPoint describes the restore point of one shard.
type FoundPoint struct {
	Region int
	// SplitCutNumber is that of restorepoint.Point.
	SplitCutNumber uint64
}

// StartAtRestorePoints makes the streams of an empty Archive continue those of the restore points of regions, and returns
// these. cluster must not record the restore yet.
func (g *Gatherer) StartAtRestorePoints(cluster *config.Cluster, regions []int, read ObjectReader) (found []FoundPoint, err error) {
	a := g.Archive
	a.restorePoints = make([][]*restorepoint.Point, len(a.Shards))
	err = a.forEachShard(func(shard int) (err error) {
		a.restorePoints[shard] = make([]*restorepoint.Point, len(cluster.Regions))
		var trimmed *Archive
		if g.isTrimming() {
			trimmed = g.Sources[0]
		}
		for _, region := range regions {
			a.restorePoints[shard][region], err = read.findRestorePoint(cluster, region, shard, trimmed)
			// A return to a backup's snapshot keeps no record that only a restore point has.
			if err != nil && (!g.isTrimming() || !errors.Is(err, ErrUnknownStore)) {
				return err
			}
		}
		for origin := range cluster.Regions {
			_, a.Shards[shard].Streams[origin] = a.findPrefix(shard, origin)
		}
		return nil
	})
	for _, points := range a.restorePoints {
		for region, point := range points {
			if point != nil {
				found = append(found, FoundPoint{region, point.GetSplitCutNumber()})
			}
		}
	}
	return found, err
}

// coversRestorePoint reports whether TrimFrom keeps every record that point has.
func (a *Archive) coversRestorePoint(shard int, point *restorepoint.Point) bool {
	for origin, copied := range a.Shards[shard].Streams {
		summary := point.GetStreamSummary(origin)
		if summary.End.Offset > copied.End.Offset || summary.Latest > a.Cut.Vector[origin] || !a.Cut.Vector.Covers(&summary.Marker.Vector) {
			return false
		}
	}
	return true
}

// getRestorePoint returns nil if the shard of region has to be rebuilt from the whole history.
func (a *Archive) getRestorePoint(shard, region int) *restorepoint.Point {
	if a.restorePoints == nil {
		return nil
	}
	return a.restorePoints[shard][region]
}

// findPrefix returns the restore point with the longest prefix of a stream, which the archive's own file then lacks.
func (a *Archive) findPrefix(shard, origin int) (longest *restorepoint.Point, prefix history.StreamSummary) {
	for region := range a.Shards[shard].Streams {
		if point := a.getRestorePoint(shard, region); point != nil && point.GetStreamSummary(origin).End.Offset > prefix.End.Offset {
			longest, prefix = point, point.GetStreamSummary(origin)
		}
	}
	return longest, prefix
}
