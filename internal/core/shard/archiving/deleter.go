package archiving

import (
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// maxCheckedSegments bounds the segments of one deletion.
const maxCheckedSegments = 64

// deleter deletes a replica's copy of a segment right after it has found all the segment's objects in its store. It reports a missing one
// as damage, which the repairer can still rebuild from that copy.
type deleter struct {
	turn   Environment
	ledger *ledger.Ledger
	// check is nil between two deletions. It covers the local segments below limit.
	check *archive.Check
	limit int
}

// isAboutToDelete reports whether a check is running, and has not failed.
func (d *deleter) isAboutToDelete() bool { return d.check != nil && d.check.Err == nil }

// handleTick deletes only segments below mirrorLimit.
func (d *deleter) handleTick(mirrorLimit int) {
	if d.check != nil {
		if d.check.Tick(d.turn.Now); !d.check.IsComplete() {
			return
		}
		d.turn.Counters["archive_segments_deleted"] += uint64(d.ledger.Files.DeleteSegments(min(d.limit, mirrorLimit)))
		d.check = nil
		return // A restore point may start before the next check.
	}
	first, cache := d.ledger.History.GetArchiveProgress().DeletedCount, d.ledger.History.GetArchive()
	d.limit = min(d.ledger.Files.FindDeletionLimit(), mirrorLimit, first+maxCheckedSegments)
	var segments []archive.Segment
	for number := first; number < d.limit; number++ {
		segment, err := d.ledger.History.DescribeSegment(number)
		if d.turn.RecordFailure(err); err != nil {
			return
		}
		segments = append(segments, segment)
	}
	if len(segments) > 0 {
		d.check = archive.StartCheck(cache.GetStore(), cache.ObserveRead, segments...)
	}
}
