package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
)

// Fragment is a range of a salvaged stream's file past its verified prefix, after deleted history or a damaged block. It need not start or end
// at a record. It is verified when a restore continues another copy of the stream with it.
type Fragment struct {
	Origin int    `json:"origin"`
	Start  uint64 `json:"start"`
	End    uint64 `json:"end"`
}

// Salvage fills an empty archive with all that is intact of the streams on the disk of a stopped node. The error names the
// rest, and the archive is usable with it, unless it wraps ErrOutputFailed.
//
// It reads deleted history through read, which may be nil. Unless copiesAll is set, it omits the part that a restore point has. nodeName is that
// of replica.SalvageShards.
func (a *Archive) Salvage(disk storage.FS, cluster *config.Cluster, nodeName string, read ObjectReader, copiesAll bool) error {
	if a.GetSize() > 0 {
		return fmt.Errorf("archive %s is not empty", a.Directory)
	}
	if err := a.saveSalvage(true); err != nil {
		return err
	}
	err := replica.SalvageShards(disk, cluster, nodeName, read.NewCache, func(shard replica.SalvagedShard) (err error) {
		manifest := &a.Shards[shard.Shard]
		a.Region, manifest.Term, manifest.Index, manifest.Committed = shard.Region, shard.Term, shard.Index, shard.Committed
		manifest.SplitStep = shard.SplitStep
		a.recordDiskRestores(cluster, shard)
		var point *restorepoint.Point
		if read != nil && !copiesAll && shard.MayLackHistory() {
			point, err = read.findRestorePoint(cluster, shard.Region, shard.Shard, nil)
		}
		for origin, region := range cluster.Regions {
			var start uint64
			if point != nil {
				start = point.GetStreamSummary(origin).End.Offset
			}
			localStart, isKnown := shard.GetLocalStart(origin)
			if isKnown {
				start = min(start, localStart)
			}
			streamErr := a.salvageStream(shard, origin, region.Name, start)
			if streamErr != nil && storage.FindDamage(streamErr) == nil && start < localStart {
				streamErr = errors.Join(fmt.Errorf("the deleted history of %s needs another copy: %w", region.Name, streamErr),
					a.salvageStream(shard, origin, region.Name, max(localStart, a.getCopiedEnd(shard.Shard, origin))))
			}
			if err = errors.Join(err, streamErr); origin == shard.Region && shard.IsComplete && streamErr == nil {
				a.CompleteShards = append(a.CompleteShards, shard.Shard)
			}
		}
		return err
	})
	return errors.Join(err, a.saveSalvage(err != nil))
}

func (a *Archive) saveSalvage(isPartial bool) error {
	a.IsPartial = isPartial && a.FormatVersion >= version.V7
	return NewOutputError(a.Save())
}

// DeleteFiles empties the directory of a salvage. It starts with the manifest, without which no restore accepts the rest.
func (a *Archive) DeleteFiles() error {
	entries, listErr := os.ReadDir(a.Directory)
	err := errors.Join(listErr, os.Remove(filepath.Join(a.Directory, manifestName)), os.RemoveAll(a.GetConfigPath()))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "shard-") {
			err = errors.Join(err, os.Remove(filepath.Join(a.Directory, entry.Name())))
		}
	}
	return err
}

// ListPartialSalvages returns a warning for each of sources that has IsPartial.
func ListPartialSalvages(sources []*Archive) (warnings []string) {
	for _, source := range sources {
		if source.IsPartial {
			warnings = append(warnings, fmt.Sprintf("%s lacks a part of its disk, since that salvage failed or was interrupted", source.Directory))
		}
	}
	return warnings
}

// getCopiedEnd returns the end of a stream or of its last fragment.
func (a *Archive) getCopiedEnd(shard, origin int) uint64 {
	end := a.Shards[shard].Streams[origin].End.Offset
	for fragment := a.findFragment(shard, origin, end); fragment.End > 0; fragment = a.findFragment(shard, origin, end) {
		end = fragment.End
	}
	return end
}

// salvageStream copies the stream of origin from start on. Only one that starts at 0 can be verified.
func (a *Archive) salvageStream(shard replica.SalvagedShard, origin int, originName string, start uint64) error {
	manifest, source := &a.Shards[shard.Shard], func(offset uint64) ([]byte, error) { return readBeforeDamage(shard, origin, offset) }
	if start == 0 {
		err := a.Extend(shard.Shard, origin, source)
		if !shard.IsComplete && errors.Is(err, stream.ErrFork) {
			return nil // An incomplete shard may end inside a record.
		} else if storage.FindDamage(err) == nil {
			return err
		}
		start = manifest.Streams[origin].End.Offset
	} else {
		if manifest.ArchivedEnds == nil {
			manifest.ArchivedEnds = map[int]uint64{}
		}
		manifest.ArchivedEnds[origin] = start
	}
	lostSize, damage, err := a.copyFragments(shard.Shard, origin, start, source)
	if damage != nil {
		err = errors.Join(fmt.Errorf("%d bytes of the stream of %s are unreadable, and those after them need another copy of these: %w",
			lostSize, originName, damage), err)
	}
	return err
}

// readBeforeDamage fails with damage only if the byte at offset is damaged.
func readBeforeDamage(shard replica.SalvagedShard, origin int, offset uint64) ([]byte, error) {
	data, err := shard.ReadStream(origin, offset, 1)
	for size := chunkSize; size > 1 && len(data) == 1; size /= 2 {
		if longer, err := shard.ReadStream(origin, offset, size); storage.FindDamage(err) == nil {
			return longer, err
		}
	}
	return data, err
}

// copyFragments stores the intact bytes of source from start on. It returns the number of damaged ones, and the error of the first.
func (a *Archive) copyFragments(shard, origin int, start uint64, source Source) (lostSize uint64, damage, err error) {
	file, err := a.openOutputStream(shard, origin)
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	manifest := &a.Shards[shard]
	for ; ; lostSize += storage.LogBlockPayloadSize {
		end := start
		data, err := source(end)
		for ; len(data) > 0 && err == nil; data, err = source(end) {
			if _, err := file.WriteAt(data, int64(end)); err != nil {
				return lostSize, damage, err
			}
			end += uint64(len(data))
		}
		if end > start {
			manifest.Fragments = append(manifest.Fragments, Fragment{origin, start, end})
		}
		if storage.FindDamage(err) == nil {
			return lostSize, damage, err
		}
		start, damage = end+storage.LogBlockPayloadSize, cmp.Or(damage, err)
	}
}

// findFragment returns the first fragment of a stream that ends after offset, or the zero value.
func (a *Archive) findFragment(shard, origin int, offset uint64) Fragment {
	for _, fragment := range a.Shards[shard].Fragments {
		if fragment.Origin == origin && fragment.End > offset {
			return fragment
		}
	}
	return Fragment{}
}

// readWithFragments is the Source of GetSource, but also reads the fragments.
func (a *Archive) readWithFragments(shard, origin int, offset uint64) ([]byte, error) {
	if fragment := a.findFragment(shard, origin, offset); fragment.Start <= offset && offset < fragment.End {
		return a.readChunk(shard, origin, offset, fragment.End)
	}
	return a.GetSource(shard, origin)(offset)
}

// getPatchedSource returns a stream with its fragments. The gaps before them are read from the first of others that has them.
func (a *Archive) getPatchedSource(others []*Archive, shard, origin int) Source {
	return func(offset uint64) ([]byte, error) {
		data, err := a.readWithFragments(shard, origin, offset)
		gapEnd := a.findFragment(shard, origin, offset).Start
		for _, other := range others {
			if len(data) == 0 && err == nil && offset < gapEnd {
				data, err = other.readWithFragments(shard, origin, offset)
				data = data[:min(uint64(len(data)), gapEnd-offset)]
			}
		}
		return data, err
	}
}
