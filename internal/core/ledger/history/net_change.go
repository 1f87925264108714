package history

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

func (o *OriginLog) hasCompleteNetChange() bool { return o.staged != nil && o.staged.IsComplete }

// getFloor returns the lowest timestamp that covers the staged net change.
func (o *OriginLog) getFloor() cut.Timestamp { return max(o.staged.Totals.Floor, o.latest) }

// GetStagedNetChange returns the staged net change of origin, or false if there is none.
func (s *Store) GetStagedNetChange(origin int) (StagedNetChange, bool) {
	log := &s.origins[origin]
	if !log.hasCompleteNetChange() {
		return StagedNetChange{}, false
	}
	return StagedNetChange{Source: log.staged.source, Floor: log.getFloor(), Latest: log.staged.tail.latest, Marker: log.staged.tail.marker}, true
}

// GetPartialNetChange returns the committed records of an incomplete net change of origin, if any, and the region that sent them.
func (s *Store) GetPartialNetChange(origin int) (records []byte, source int) {
	if staged := s.origins[origin].staged; staged != nil && !staged.IsComplete {
		return staged.Records, staged.source
	}
	return nil, 0
}

// IsAbsorbingNetChanges reports whether a net change is staged, wholly or in part, or is being folded.
func (s *Store) IsAbsorbingNetChanges() bool {
	for origin := range s.origins {
		if s.origins[origin].staged != nil {
			return true
		}
	}
	return s.accounts.IsFolding()
}

// GetReceiveCursor returns the cursor of the next record that the shard takes from origin. It moves back to the end
// of the stream when a staged net change is discarded.
func (s *Store) GetReceiveCursor(origin int) stream.Cursor {
	if log := &s.origins[origin]; log.hasCompleteNetChange() {
		return log.staged.tail.end
	}
	return s.origins[origin].end
}

// ReceiveNetChange stages a batch of a net change. A first batch replaces an incomplete one. A batch that does not fit
// changes nothing.
func (s *Store) ReceiveNetChange(origin, source int, batch stream.Batch) error {
	log := &s.origins[origin]
	if origin == s.region || log.hasCompleteNetChange() {
		return nil
	}
	if batch.Start.Offset == 0 {
		log.staged = &stagedNetChange{source: source, netChangeOffset: log.netChanges.Length}
	}
	staged := log.staged
	if staged == nil || batch.Start != staged.GetEnd() {
		return nil
	}
	if err := staged.Extend(batch.Records); err != nil {
		return err
	}
	if staged.RangeStart != log.end {
		log.staged = nil
		return nil
	}
	log.netChanges.append(batch.Records)
	staged.tail = streamEnd{end: staged.RangeEnd, latest: log.getFloor()}
	return nil
}

// adoptNetChange moves the staged net change of origin and its tail into the stream, if a cut at limit needs them. It
// returns that net change, or nil.
func (s *Store) adoptNetChange(origin int, limit cut.Timestamp, number version.Number) (*stagedNetChange, error) {
	log := &s.origins[origin]
	if !log.hasCompleteNetChange() || limit <= log.marker.Vector[origin] {
		return nil, nil
	}
	staged, floor := log.staged, log.getFloor()
	if limit < floor {
		return nil, fmt.Errorf("%w: a cut at timestamp %d of origin %d splits a net change that reaches %d", postings.ErrInvariant, limit,
			origin, floor)
	}
	netChangeSize := staged.GetEnd().Offset
	tail, err := log.netChanges.Read(staged.netChangeOffset+netChangeSize, int(staged.tail.end.Offset-staged.RangeEnd.Offset))
	if err != nil {
		return nil, err
	}
	if log.filledCount == len(log.ranges) {
		log.historyTimestamp = log.marker.Vector[origin]
	}
	netted := NettedRange{Start: staged.RangeStart, End: staged.RangeEnd, floor: floor, netChangeOffset: staged.netChangeOffset, netChangeSize: netChangeSize}
	if number >= version.V5 {
		netted.markerTimestamp = log.marker.Vector[origin]
	}
	log.AddRange(netted)
	log.append(tail)
	log.streamEnd, log.staged = staged.tail, nil
	s.queueFold(log, &staged.NetChange)
	return staged, nil
}

// collectNetChangePostings adds the postings that netChange carries verbatim to s.covered.
func (s *Store) collectNetChangePostings(netChange *stagedNetChange) {
	s.stagedChunks = append(s.stagedChunks, netChange.Records)
	for _, start := range netChange.Postings {
		payload, _ := stream.SplitRecord(netChange.Records[start:])
		offset := postings.NetChangeLogFlag | (netChange.netChangeOffset + uint64(start))
		s.covered = append(s.covered, stagedPosting{postings.GetTimestamp(payload), offset, int32(len(s.stagedChunks) - 1), int32(start)})
	}
}

func (s *Store) queueFold(log *OriginLog, netChange *netchange.NetChange) {
	log.queuedCount++
	s.accounts.AddFold(netChange)
	s.onFold()
}

// ListFoldCounts returns, by origin, the number of net changes that the account table includes, or will by folding.
func (s *Store) ListFoldCounts() []uint64 {
	counts := make([]uint64, s.regionCount)
	for origin := range counts {
		counts[origin] = uint64(s.origins[origin].queuedCount)
	}
	return counts
}

// ResetFolds is called when an image with the ListFoldCounts counts replaces the account table.
func (s *Store) ResetFolds(counts []uint64) {
	s.ArchivedNetChanges, s.loadedSeed = nil, loadedSeed{isImaged: true}
	for origin := range s.origins {
		s.origins[origin].queuedCount = int(GetElement(counts, origin))
	}
}

// CanRewind reports whether the state at the cut vector can still be derived. A net change or a seed cannot be undone.
func (s *Store) CanRewind(vector *cut.Vector) bool {
	if s.seed != nil && !vector.Covers(&s.seed.ceiling) {
		return false
	}
	for origin := range s.origins {
		if ranges := s.origins[origin].ranges; len(ranges) > 0 && ranges[len(ranges)-1].floor > vector[origin] {
			return false
		}
	}
	return true
}

// CountAppliedNetChanges returns the number of net changes that the shard has ever applied.
func (s *Store) CountAppliedNetChanges() (count int) {
	for origin := range s.origins {
		count += len(s.origins[origin].ranges)
	}
	return count
}

// stagedNetChange is a net change that starts at the end of an origin's stream, and that no cut covers yet.
//
// Once it is complete, the stream continues in its tail. The shard can then apply any timestamp up to the stream's last
// marker without it, and any timestamp from its floor to the tail's last marker with it. Only a cut removes it, by
// covering or by discarding it, since the coordinator may rely on it from its first report.
type stagedNetChange struct {
	netchange.NetChange
	// source is the region that sent it.
	source int
	// netChangeOffset is its position in the net change log. The tail follows it there.
	netChangeOffset uint64
	tail            streamEnd
}

// StagedNetChange describes a complete net change that no cut covers yet.
type StagedNetChange struct {
	Source int
	// Floor is the lowest timestamp that covers it.
	Floor cut.Timestamp
	// Latest and Marker are the highest timestamp of a posting, and the last marker, with the records that follow it.
	Latest cut.Timestamp
	Marker cut.Cut
}
