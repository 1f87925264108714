package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// mergeStream extends a stream with what sources have beyond it, and returns a warning for each copy that differs.
// Backups hold committed records only, so they come first. Salvaged replicas follow in the order in which they would
// win an election, since a stale one may end with entries that were overwritten.
func (a *Archive) mergeStream(sources []*Archive, shard, origin int) (warnings []string, err error) {
	getRank := func(source *Archive) uint64 { return cmp.Or(source.Shards[shard].Term, math.MaxUint64) }
	sources = slices.SortedStableFunc(slices.Values(sources), func(x, y *Archive) int {
		return cmp.Or(cmp.Compare(getRank(y), getRank(x)), cmp.Compare(y.Shards[shard].Index, x.Shards[shard].Index))
	})
	for _, source := range sources {
		if source.getCopiedEnd(shard, origin) <= a.Shards[shard].Streams[origin].End.Offset {
			continue
		}
		if err := a.Extend(shard, origin, source.getPatchedSource(sources, shard, origin)); errors.Is(err, stream.ErrFork) {
			warnings = append(warnings, fmt.Sprintf("the rest of %s is ignored: %v", source.getPath(shard, origin), err))
		} else if err != nil {
			return nil, err
		}
	}
	return warnings, nil
}

// trimFrom fills a shard, which has at most restore points, with exactly the state at the cut of backup. It changes offsets, so it is only for a
// cluster in which every region is restored.
func (a *Archive) trimFrom(backup *Archive, shard int) error {
	last := *backup.Cut
	for _, manifest := range backup.Shards {
		for _, summary := range manifest.Streams {
			last.Number = max(last.Number, summary.Marker.Number+1)
		}
	}
	for origin, prefix := range a.Shards[shard].Streams {
		trimmer := rebuild.StreamTrimmer{Origin: origin, RegionCount: len(a.Shards[shard].Streams), Cut: last, End: prefix.End}
		var kept []byte
		flush := func() error {
			return a.Extend(shard, origin, func(uint64) (data []byte, _ error) {
				data, kept = kept, nil
				return data, nil
			})
		}
		err := backup.visitRecordsAfter(shard, origin, prefix, func(records []byte) (err error) {
			if kept, err = trimmer.Trim(kept, records); err == nil && len(kept) >= 16*chunkSize {
				err = flush()
			}
			return err
		})
		if err != nil {
			return err
		}
		kept = append(kept, trimmer.Finish()...)
		if err := flush(); err != nil {
			return err
		}
	}
	return nil
}
