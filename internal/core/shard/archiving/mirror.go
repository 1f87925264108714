package archiving

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// mirrorSearchInterval is how often a leader that has nothing to send searches the start of the mirror again.
	mirrorSearchInterval = 10 * time.Minute
	// mirrorScrubFactor times Tuning.ScrubInterval, per part, passes after the scrub of a segment's mirror.
	mirrorScrubFactor = 2 * scrubIntervalFactor
	// maxWriterWindow leaves most of a link to the mirrorGuard.
	maxWriterWindow = 3
	// passBatchSize is the number of segments that a pass queues at once, so that its probes fill the window.
	passBatchSize = 4 * maxWriterWindow
)

// mirrorWriter copies deleted segments to the store of the next region, while its replica leads: those from before cluster version 5, and
// those that the mirror has lost. It goes from the newest to the oldest, so a new leader finds the start of the mirror by bisection, over
// the last part of each segment. While it has nothing to send, it scrubs the mirror.
//
// The bisection assumes that the next region has a suffix of the segments. That is false once another region has kept the mirror for a while, so
// a change of the regions is followed by a pass over every segment.
type mirrorWriter struct {
	mirrorCopier

	// The mirror starts between the segments searchStart and searchLimit.
	searchStart, searchLimit int
	searchTime               time.Duration
	// searchMissCount replicas lack the segment that the search is probing.
	searchMissCount, proberIndex int
	isProbing                    bool
	// The first unsentCount segments remain to be queued.
	unsentCount int
	// hasSentAll means that a search of this term has ended, and that all segments before its result have been sent.
	hasSentAll bool

	// needsPass means that such a pass is due. A running one has yet to confirm the first uncheckedCount segments, of which the last
	// queuedCheckCount are in the queue. It continues in the replica's next term.
	needsPass                        bool
	uncheckedCount, queuedCheckCount int

	// incomplete has the segments with a part that neither store had, or that the mirror did not keep.
	// They take every second turn of the scrub, until a repair succeeds.
	incomplete []int
	isRetryDue bool
	// scrubbedNumber is the segment of the last scrub.
	scrubbedNumber int
	scrubTime      time.Duration
}

func (w *mirrorWriter) handleTick(isLeader bool) {
	deletedCount := w.ledger.History.GetArchiveProgress().DeletedCount
	switch {
	case w.isProbing:
	case !isLeader || !w.calls.isEnabled():
		w.restartSearch()
	case len(w.queue) > 0:
		w.mirrorCopier.handleTick(isLeader)
	case w.needsPass || w.uncheckedCount > 0:
		w.continuePass()
	case w.searchTime == 0 || (w.unsentCount == 0 && w.turn.Now >= w.searchTime):
		w.searchStart, w.searchLimit, w.searchTime = 0, deletedCount, w.turn.Now+mirrorSearchInterval
		w.unsentCount = min(1, deletedCount)
	case w.searchStart < w.searchLimit:
		w.probeSegment((w.searchStart+w.searchLimit)/2, deletedCount)
	case w.unsentCount > 0:
		w.unsentCount--
		w.addSegment(w.unsentCount)
	case !w.hasSentAll:
		w.hasSentAll = true
	case deletedCount > 0 && w.turn.Now >= w.scrubTime:
		w.startScrub(deletedCount)
	}
}

func (w *mirrorWriter) restartSearch() {
	w.searchTime, w.queue, w.hasSentAll, w.queuedCheckCount = 0, nil, false, 0
}

// continuePass requires an empty queue. The pass extends to the horizon, up to which another replica may have deleted.
func (w *mirrorWriter) continuePass() {
	if w.uncheckedCount -= w.queuedCheckCount; w.needsPass {
		progress := w.ledger.History.GetArchiveProgress()
		w.needsPass, w.uncheckedCount = false, max(progress.Horizon, progress.DeletedCount)
	}
	w.queuedCheckCount = min(w.uncheckedCount, passBatchSize)
	for offset := range w.queuedCheckCount {
		w.addSegment(w.uncheckedCount - 1 - offset)
	}
}

func (w *mirrorWriter) markIncomplete(number int) {
	if !slices.Contains(w.incomplete, number) {
		w.incomplete = append(w.incomplete, number)
	}
}

// startScrub goes through the segments in order, from a random one.
func (w *mirrorWriter) startScrub(deletedCount int) {
	var partCount int
	if w.isRetryDue = !w.isRetryDue && len(w.incomplete) > 0; w.isRetryDue {
		partCount, w.incomplete = w.addSegment(w.incomplete[0]), w.incomplete[1:]
	} else {
		if w.scrubbedNumber = (w.scrubbedNumber + 1) % deletedCount; w.scrubTime == 0 {
			w.scrubbedNumber = w.turn.Random.IntN(deletedCount)
		}
		partCount = w.addSegment(w.scrubbedNumber)
	}
	w.scrubTime = w.turn.Now + time.Duration(partCount+1)*mirrorScrubFactor*w.turn.Tuning.ScrubInterval
}

// probeSegment takes a segment for missing once two replicas lack it. The first segment of the mirror may be incomplete, so it is sent too.
func (w *mirrorWriter) probeSegment(number, deletedCount int) {
	narrowSearch := func(isStored bool) {
		if w.searchMissCount++; isStored {
			w.searchLimit, w.searchMissCount = number, 0
		} else if w.searchMissCount == 2 {
			w.searchStart, w.searchMissCount, w.unsentCount = number+1, 0, min(number+2, deletedCount)
		}
	}
	segment, err := w.ledger.History.DescribeSegment(number)
	w.turn.RecordFailure(err)
	parts := segment.ListMirrorParts()
	if len(parts) == 0 {
		narrowSearch(false)
		return
	}
	w.isProbing = true
	w.calls.startCall(w.calls.getReplica(0, w.proberIndex), wire.MirrorChunk_PROBE, parts[len(parts)-1], nil, func(reply *wire.MirrorChunk) {
		if w.isProbing = false; reply != nil {
			narrowSearch(reply.IsStored)
		}
		if !reply.GetIsStored() {
			w.proberIndex++
		}
	})
}
