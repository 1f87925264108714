package backup

import (
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/replica"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/stream"
)

// Fragment is a range of a salvaged stream's file past its verified prefix, between damaged blocks. It need not start or end
// at a record. It is verified when a restore continues another copy of the stream with it.
type Fragment struct {
	Origin int    `json:"origin"`
	Start  uint64 `json:"start"`
	End    uint64 `json:"end"`
}

// Salvage fills an empty archive with all that is intact of the streams on the disk of a stopped node. The error names the
// rest, and the archive is usable with it.
func (a *Archive) Salvage(disk storage.FS, cluster *config.Cluster) error {
	if a.GetSize() > 0 {
		return fmt.Errorf("archive %s is not empty", a.Directory)
	}
	err := replica.SalvageShards(disk, cluster, func(shard replica.SalvagedShard) (err error) {
		a.Shards[shard.Shard].Term, a.Shards[shard.Shard].Index = shard.Term, shard.Index
		for origin, region := range cluster.Regions {
			source := func(offset uint64) ([]byte, error) { return readBeforeDamage(shard, origin, offset) }
			switch streamErr := a.Extend(shard.Shard, origin, source); {
			case storage.FindDamage(streamErr) != nil:
				lostSize, copyErr := a.copyFragments(shard.Shard, origin, source)
				err = errors.Join(err, fmt.Errorf("%d bytes of the stream of %s are unreadable, and those after them need another copy of these: %w",
					lostSize, region.Name, streamErr), copyErr)
			case shard.IsComplete || !errors.Is(streamErr, stream.ErrFork): // An incomplete shard may end inside a record.
				err = errors.Join(err, streamErr)
			}
		}
		return err
	})
	return errors.Join(err, a.Save())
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

// copyFragments stores the intact bytes of source past the end of a stream, and returns the number of damaged ones.
func (a *Archive) copyFragments(shard, origin int, source Source) (lostSize uint64, err error) {
	file, err := a.openStream(shard, origin, true)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	manifest := &a.Shards[shard]
	for start := manifest.Streams[origin].End.Offset; ; lostSize += storage.LogBlockPayloadSize {
		end := start
		data, err := source(end)
		for ; len(data) > 0 && err == nil; data, err = source(end) {
			if _, err := file.WriteAt(data, int64(end)); err != nil {
				return lostSize, err
			}
			end += uint64(len(data))
		}
		if end > start {
			manifest.Fragments = append(manifest.Fragments, Fragment{origin, start, end})
		}
		if storage.FindDamage(err) == nil {
			return lostSize, err
		}
		start = end + storage.LogBlockPayloadSize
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
