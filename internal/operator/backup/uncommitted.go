package backup

import (
	"errors"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// uncommittedTail is the end of a gathered stream that only a salvaged disk has, in Raft entries that it does not know to be committed.
// They may be confirmed writes, or a later leader may have overwritten them.
type uncommittedTail struct {
	// committed describes the stream before the tail.
	committed history.StreamSummary
	end       stream.Cursor
}

// getCommitted returns the prefix of the stream of origin, which summary describes, that is known to be committed.
func (s *shardGathering) getCommitted(origin int, summary history.StreamSummary) history.StreamSummary {
	if tail, found := s.uncommitted[origin]; found && tail.end == summary.End {
		return tail.committed
	}
	return summary
}

// TailLimit ends the uncommitted tail of a stream before its first marker or posting, other than a credit, from Timestamp on.
type TailLimit struct {
	Shard, Origin int
	Timestamp     cut.Timestamp
	// Description says what the rest contradicts.
	Description string
}

func (l *TailLimit) isReachedBy(payload []byte) bool {
	var posting postings.Posting
	return postings.GetTimestamp(payload) >= l.Timestamp && (posting.Decode(payload) != nil || !posting.IsDelivered()) // A marker is no posting.
}

// LimitTails implements Builder. It needs no peer.
func (g *Gatherer) LimitTails(limits []TailLimit) ([]GatheredShard, error) {
	return mapShards(g.Archive, func(shard int) (GatheredShard, error) {
		for _, limit := range limits {
			if limit.Shard != shard {
				continue
			}
			if err := g.limitTail(limit); err != nil {
				return GatheredShard{}, err
			}
		}
		return g.describeShard(shard), nil
	})
}

func (g *Gatherer) limitTail(limit TailLimit) error {
	gathered, streams := &g.shards[limit.Shard], g.Archive.Shards[limit.Shard].Streams
	if earlier, found := gathered.tailLimits[limit.Origin]; found && earlier.Timestamp <= limit.Timestamp {
		return nil
	}
	committed := gathered.getCommitted(limit.Origin, streams[limit.Origin])
	kept := committed
	source := limitSource(g.Archive.GetSource(limit.Shard, limit.Origin), func(_ uint64, payload []byte) bool { return !limit.isReachedBy(payload) })
	if err := readRecords(source, &kept, len(streams), func([]byte) error { return nil }); err != nil {
		return err
	}
	if kept.End != streams[limit.Origin].End {
		gathered.addWarning(limit.formatWarning())
	}
	streams[limit.Origin], gathered.uncommitted[limit.Origin], gathered.tailLimits[limit.Origin] = kept, uncommittedTail{committed, kept.End}, limit
	return nil
}

func (l *TailLimit) formatWarning() string {
	return fmt.Sprintf("the uncommitted records of shard %d from %s on are ignored: %s", l.Shard,
		convertTimestamp(l.Timestamp).Format(time.RFC3339Nano), l.Description)
}

// errTailsLimited means that a rebuild has dropped uncommitted records, so all regions must be rebuilt.
var errTailsLimited = errors.New("a salvaged disk ends with records that were never committed")

// resolveConflicts returns errTailsLimited if it has dropped uncommitted records for conflicts, which a rebuild of region has found.
func (p *Planner) resolveConflicts(region int, conflicts []rebuild.ConflictError) error {
	var limits []TailLimit
	for _, conflict := range conflicts {
		limit := TailLimit{Shard: conflict.DebitShard, Origin: region, Timestamp: conflict.Timestamp, Description: conflict.Description}
		if conflict.IsCreditMissing && conflict.Timestamp <= p.shards[limit.Shard].Committed[region].GetLastTimestamp(region) {
			limit.Shard = conflict.CreditShard
		}
		limits = append(limits, limit)
	}
	size := p.Gathered.GetSize()
	shards, err := p.Builder.LimitTails(limits)
	if err != nil {
		return err
	}
	if p.storeGatheredShards(shards); p.Gathered.GetSize() == size {
		return fmt.Errorf("%w: %s", ErrInconsistent, conflicts[0].Description)
	}
	return errTailsLimited
}

// getFloor returns the newest cut of origin whose marker every shard has committed. A deposed leader can append a later marker without
// the writes that it covers.
func (p *Planner) getFloor(origin int) cut.Cut {
	floor := p.Gathered.GetOldestMarker(origin)
	for _, shard := range p.shards {
		// No replacement may follow the floor. The peer that has its net change has a later marker of every shard.
		if marker := shard.Committed[origin].Marker; marker.Number < floor.Number && !p.hasReplacement {
			floor = marker
		}
	}
	return floor
}
