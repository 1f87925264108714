package archiving

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// mirrorSearchInterval is how often a leader that has nothing to send confirms that the mirror is still there.
	mirrorSearchInterval = 10 * time.Minute
	// A segment is skipped after maxMirrorDamageCount consecutive reads have found it damaged.
	maxMirrorDamageCount = 40
)

// mirrorWriter copies the sections that no other region has to the store of the next region, while its replica leads. It sends one
// part at a time, oldest first, and only of segments below the horizon. So it waits while the region's stream lags.
//
// The mirror has a prefix of the segments, whose end a new leader finds by bisection. A segment counts if its last part is stored.
type mirrorWriter struct {
	turn   Environment
	ledger *ledger.Ledger
	calls  *mirrorCalls

	// The first mirroredCount segments are done. While that is below searchLimit, the next ones may be too.
	mirroredCount, searchLimit int
	searchTime, retryTime      time.Duration
	// unsent has the remaining parts of segment, which is the one at mirroredCount.
	segment archive.Segment
	unsent  []archive.MirrorPart
	// needsProbe means that the last write had no reply. No further one is sent until a probe has.
	needsProbe, isBusy bool
	damageCount        int
}

func (w *mirrorWriter) handleTick(isLeader bool) {
	horizon := w.ledger.History.GetArchiveProgress().Horizon
	switch {
	case w.isBusy || w.turn.Now < w.retryTime:
	case !isLeader || !w.calls.isEnabled():
		w.searchTime, w.unsent = 0, nil
	case w.searchTime == 0 || (w.mirroredCount == horizon && w.turn.Now >= w.searchTime):
		w.mirroredCount, w.searchLimit, w.searchTime = 0, horizon, w.turn.Now+mirrorSearchInterval
	case w.mirroredCount < w.searchLimit:
		w.probeSegment((w.mirroredCount + w.searchLimit) / 2)
	case len(w.unsent) > 0 && w.needsProbe:
		w.startCall(wire.MirrorChunk_PROBE, w.unsent[0], nil, func(bool) {})
	case len(w.unsent) > 0:
		w.sendPart()
	case w.mirroredCount < horizon:
		if w.segment, w.unsent = w.describeSegment(w.mirroredCount); len(w.unsent) == 0 {
			w.mirroredCount++
		}
	}
}

func (w *mirrorWriter) describeSegment(number int) (archive.Segment, []archive.MirrorPart) {
	segment, err := w.ledger.History.DescribeSegment(number)
	w.turn.RecordFailure(err)
	return segment, segment.ListMirrorParts()
}

// startCall calls done only with a reply.
func (w *mirrorWriter) startCall(action wire.MirrorChunk_Action, part archive.MirrorPart, data []byte, done func(isStored bool)) {
	w.isBusy = true
	w.calls.startCall(action, part, data, func(reply *wire.MirrorChunk) {
		if w.isBusy, w.needsProbe = false, reply == nil; reply != nil {
			done(reply.IsStored)
		}
	})
}

func (w *mirrorWriter) probeSegment(number int) {
	narrowSearch := func(isStored bool) {
		if isStored {
			w.mirroredCount = number + 1
		} else {
			w.searchLimit = number
		}
	}
	if _, parts := w.describeSegment(number); len(parts) > 0 {
		w.startCall(wire.MirrorChunk_PROBE, parts[len(parts)-1], nil, narrowSearch)
	} else {
		narrowSearch(number == w.mirroredCount)
	}
}

func (w *mirrorWriter) sendPart() {
	cache, part := w.ledger.History.GetArchive(), w.unsent[0]
	w.isBusy = true
	w.segment.ReadMirrorPart(cache.GetStore(), part, func(encoded []byte, err error) {
		if cache.ObserveRead(part.ObjectID, err); err != nil {
			w.handleReadError(err)
			return
		}
		w.damageCount = 0
		w.startCall(wire.MirrorChunk_WRITE, part, encoded, func(isStored bool) {
			if !isStored {
				w.retryTime = w.turn.Now + archive.RetryDelay
				return
			}
			w.turn.Counters["archive_mirror_bytes_sent"] += uint64(len(encoded))
			if w.unsent = w.unsent[1:]; len(w.unsent) == 0 {
				w.mirroredCount++
			}
		})
	})
}

func (w *mirrorWriter) handleReadError(err error) {
	if w.isBusy, w.retryTime = false, w.turn.Now+archive.RetryDelay; !archive.IsDamage(err) {
		return
	}
	if w.damageCount++; w.damageCount == maxMirrorDamageCount {
		w.mirroredCount, w.unsent, w.damageCount = w.mirroredCount+1, nil, 0
	}
}
