package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// sortSources returns the sources of a stream, the most reliable first. A later history precedes an earlier one. Within a history, backups
// hold committed records only, so they come first. Salvaged replicas follow in the order in which they would win an election, since a stale
// one may end with entries that were overwritten.
func (g *Gatherer) sortSources(shard int, origin *lineage) []*Archive {
	getRank := func(source *Archive) []uint64 {
		if manifest := &source.Shards[shard]; manifest.Term > 0 {
			return []uint64{uint64(manifest.SplitStep), manifest.Term}
		}
		return []uint64{math.MaxUint64}
	}
	return slices.SortedStableFunc(slices.Values(g.Sources), func(x, y *Archive) int {
		return cmp.Or(cmp.Compare(origin.countRestores(y), origin.countRestores(x)), slices.Compare(getRank(y), getRank(x)),
			cmp.Compare(y.Shards[shard].Index, x.Shards[shard].Index))
	})
}

// mergeSources extends a stream with what the sources have beyond it. It adds a warning for each copy whose rest has no confirmed write of
// the present history, and fails if it would have to ignore one that may.
// isAtGap means that a peer has later records.
func (g *Gatherer) mergeSources(shard, origin int, isAtGap bool) error {
	gathered, summary, restores := &g.shards[shard], &g.Archive.Shards[shard].Streams[origin], g.getLineage(origin)
	// A restore that has recorded no offsets may have replaced the records of the gap, and the later ones then depend on its summaries.
	sources := slices.DeleteFunc(g.sortSources(shard, restores), func(source *Archive) bool {
		isIgnored := isAtGap && restores.getKeptPrefix(source, shard).timestamp < math.MaxUint64 && source.getCopiedEnd(shard, origin) > summary.End.Offset
		if isIgnored {
			gathered.addWarning(fmt.Sprintf("%s is ignored: it predates a restore, which may have summarized it", source.getPath(shard, origin)))
		}
		return isIgnored
	})
	// No uncommitted tail may hide committed records, such as those of a disk without its Raft log. The next loop reports the causes.
	for _, source := range sources {
		if source.getCopiedEnd(shard, origin) <= summary.End.Offset {
			continue
		}
		if _, err := g.extendFromSource(source, sources, shard, origin, false); err != nil {
			return err
		}
	}
	// hasNewestLog means that the stream has a replica's whole Raft log, and so all that those after it in sources have committed.
	hasNewestLog := false
	for _, source := range sources {
		end := source.getCopiedEnd(shard, origin)
		hasWholeLog, isCurrent := source.Region == origin && slices.Contains(source.CompleteShards, shard), restores.countRestores(source) == restores.restore.Count
		var cause error
		switch {
		case end <= summary.End.Offset:
		case hasNewestLog && hasWholeLog:
			cause = errors.New("a replica with a later Raft entry lacks it")
		default:
			var err error
			if cause, err = g.extendFromSource(source, sources, shard, origin, true); err != nil {
				return err
			}
		}
		committed := source.Shards[shard].Committed
		isCommitted := source.Cut != nil || hasWholeLog && (committed == nil || summary.End.Offset < committed.End.Offset)
		if errors.Is(cause, stream.ErrFork) && isCurrent && isCommitted {
			return fmt.Errorf("%w: %s has committed records that differ from another copy: %w; repeat the restore without one of them",
				ErrInconsistent, source.getPath(shard, origin), cause)
		} else if cause != nil {
			gathered.addWarning(fmt.Sprintf("the rest of %s is ignored: %v", source.getPath(shard, origin), cause))
		}
		hasNewestLog = hasNewestLog || hasWholeLog && end <= summary.End.Offset
	}
	return nil
}

// extendFromSource extends a stream from source, whose gaps it reads from others. cause says why it has left the rest, if it has.
func (g *Gatherer) extendFromSource(source *Archive, others []*Archive, shard, origin int, includesUncommitted bool) (cause, _ error) {
	gathered, summary := &g.shards[shard], &g.Archive.Shards[shard].Streams[origin]
	committed, ownCommitted := gathered.getCommitted(origin, *summary), source.Shards[shard].Committed
	if source.Region != origin {
		ownCommitted = nil
	}
	if ownCommitted != nil && ownCommitted.End.Offset > committed.End.Offset {
		committed = *ownCommitted
	}
	restores, start := g.getLineage(origin), summary.End
	kept := restores.getKeptPrefix(source, shard)
	// Several markers can have the kept timestamp, and only the first is sure to be kept.
	isAtKeptMarker := summary.Marker.Vector[origin] >= kept.timestamp
	limit, hasLimit := gathered.tailLimits[origin]
	err := g.Archive.Extend(shard, origin, limitSource(source.getPatchedSource(others, shard, origin), func(offset uint64, payload []byte) bool {
		switch {
		case cause != nil:
		case !includesUncommitted && ownCommitted != nil && offset >= ownCommitted.End.Offset:
			return false
		case offset >= kept.offset || isAtKeptMarker || postings.GetTimestamp(payload) > kept.timestamp && (kept.mayBeTrimmed || postings.IsMarker(payload)):
			cause = errors.New("it predates a restore, which may have discarded it")
		case hasLimit && ownCommitted != nil && offset >= committed.End.Offset && limit.isReachedBy(payload):
			gathered.addWarning(limit.formatWarning())
			return false
		default:
			isAtKeptMarker = postings.IsMarker(payload) && postings.GetTimestamp(payload) == kept.timestamp
		}
		return cause == nil
	}))
	if summary.End != start && restores.countRestores(source) < restores.restore.Count {
		gathered.UsesEarlierHistory = true
	}
	if ownCommitted != nil && summary.End.Offset > committed.End.Offset {
		gathered.uncommitted[origin] = uncommittedTail{committed: committed, end: summary.End}
	}
	if errors.Is(err, stream.ErrFork) {
		return err, nil
	}
	return cause, err
}

// limitSource ends source before the first record for which isKept is false. It must first be read at the start of a record.
func limitSource(source Source, isKept func(offset uint64, payload []byte) bool) Source {
	return func(offset uint64) (data []byte, _ error) {
		for {
			chunk, err := source(offset + uint64(len(data)))
			if err != nil || len(chunk) == 0 {
				return data, err
			}
			data = append(data, chunk...)
			keptSize := 0
			for payload, size := stream.SplitRecord(data); size > 0; payload, size = stream.SplitRecord(data[keptSize:]) {
				if len(payload) >= postings.HeaderSize && !isKept(offset+uint64(keptSize), payload) {
					return data[:keptSize], nil
				}
				keptSize += size
			}
			if keptSize > 0 {
				return data[:keptSize], nil
			}
		}
	}
}

// trimFrom fills a shard, which has at most restore points, with exactly the state at the cut of backup. It changes offsets, so it is only for a
// cluster in which every region is restored. The streams of uncommittedRegions stay empty, since the next added region starts its own there.
func (a *Archive) trimFrom(backup *Archive, shard int, uncommittedRegions []int) error {
	last := *backup.Cut
	for _, manifest := range backup.Shards {
		for _, summary := range manifest.Streams {
			last.Number = max(last.Number, summary.Marker.Number+1)
		}
	}
	for origin, prefix := range a.Shards[shard].Streams {
		if slices.Contains(uncommittedRegions, origin) {
			continue
		}
		trimmer := rebuild.StreamTrimmer{
			Origin: origin, RegionCount: len(a.Shards[shard].Streams), InitialRegionCount: a.initialRegionCount, Cut: last, End: prefix.End,
		}
		var kept []byte
		err := backup.visitRecordsAfter(shard, origin, prefix, func(records []byte) (err error) {
			if kept, err = trimmer.Trim(kept, records); err == nil && len(kept) >= 16*chunkSize {
				kept, err = nil, a.appendRecords(shard, origin, kept)
			}
			return err
		})
		if err == nil {
			err = a.appendRecords(shard, origin, append(kept, trimmer.Finish()...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
