package archiving

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// mirrorSearchInterval is how often a leader that has nothing to send searches the end of the mirror again.
	mirrorSearchInterval = 10 * time.Minute
	// mirrorScrubFactor times Tuning.ScrubInterval, per part, passes after the scrub of a segment's mirror.
	mirrorScrubFactor = 2 * scrubIntervalFactor
	// A segment is skipped after maxMirrorDamageCount consecutive reads have found it damaged.
	maxMirrorDamageCount = 40
	// maxUnconfirmedParts lets the write of one part overlap the probe of the one before.
	maxUnconfirmedParts = 2
)

// mirrorWriter copies the sections that no other region has to the store of the next region, while its replica leads. It sends one
// part at a time, oldest first, and only of segments below the horizon. So it waits while the region's stream lags. A part counts once
// another replica than its writer has found it, since a node may have a private store.
//
// A new leader finds the end of the mirror by bisection, over the last part of each segment. While it has nothing to send, it scrubs the
// mirror, and sends what that has lost.
type mirrorWriter struct {
	turn   Environment
	ledger *ledger.Ledger
	calls  *mirrorCalls

	// The first mirroredCount segments are done. While that is below searchLimit, the next ones may be too.
	mirroredCount, searchLimit int
	searchTime, retryTime      time.Duration
	// searchMissCount replicas lack the segment that the search is probing.
	searchMissCount int
	// scrubbedNumber is the segment of the last scrub.
	scrubbedNumber int
	scrubTime      time.Duration

	// segment has the parts in unsent and unconfirmed. Unless isScrubbing is set, it is the one at mirroredCount.
	segment     archive.Segment
	unsent      []archive.MirrorPart
	unconfirmed []writtenPart
	isScrubbing bool
	damageCount int

	// writerIndex and proberIndex select replicas in the next region.
	writerIndex, proberIndex int
	isWriting, isProbing     bool
	// needsProbe means that the last write had no reply. No further one is sent until the next writer has answered a probe.
	needsProbe bool
}

type writtenPart struct {
	archive.MirrorPart
	// writer is nil in a scrub.
	writer *config.NodeID
}

func (w *mirrorWriter) handleTick(isLeader bool) {
	horizon, isActive := w.ledger.History.GetArchiveProgress().Horizon, isLeader && w.calls.isEnabled()
	switch {
	case w.turn.Now < w.retryTime:
	case isActive && len(w.unsent)+len(w.unconfirmed) > 0:
		w.continueSegment()
	case w.isWriting || w.isProbing:
	case !isActive:
		w.searchTime, w.unsent, w.unconfirmed = 0, nil, nil
	case w.searchTime == 0 || (w.mirroredCount == horizon && w.turn.Now >= w.searchTime):
		w.mirroredCount, w.searchLimit, w.searchTime = 0, horizon, w.turn.Now+mirrorSearchInterval
	case w.mirroredCount < w.searchLimit:
		w.probeSegment((w.mirroredCount + w.searchLimit) / 2)
	case w.mirroredCount < horizon:
		w.segment, w.unsent = w.describeSegment(w.mirroredCount)
		w.isScrubbing = false
		w.finishSegmentIfDone()
	case horizon > 0 && w.turn.Now >= w.scrubTime:
		w.startScrub(horizon)
	}
}

func (w *mirrorWriter) describeSegment(number int) (archive.Segment, []archive.MirrorPart) {
	segment, err := w.ledger.History.DescribeSegment(number)
	w.turn.RecordFailure(err)
	return segment, segment.ListMirrorParts()
}

// startScrub goes through the segments in order, from a random one.
func (w *mirrorWriter) startScrub(horizon int) {
	if w.scrubbedNumber = (w.scrubbedNumber + 1) % horizon; w.scrubTime == 0 {
		w.scrubbedNumber = w.turn.Random.IntN(horizon)
	}
	segment, parts := w.describeSegment(w.scrubbedNumber)
	w.segment, w.isScrubbing = segment, true
	w.scrubTime = w.turn.Now + time.Duration(len(parts)+1)*mirrorScrubFactor*w.turn.Tuning.ScrubInterval
	for _, part := range parts {
		w.unconfirmed = append(w.unconfirmed, writtenPart{MirrorPart: part})
	}
}

// startProbe calls done only with a reply.
func (w *mirrorWriter) startProbe(part archive.MirrorPart, done func(isStored bool)) {
	w.isProbing = true
	w.calls.startCall(w.calls.getReplica(w.proberIndex), wire.MirrorChunk_PROBE, part, nil, func(reply *wire.MirrorChunk) {
		if w.isProbing = false; reply != nil {
			done(reply.IsStored)
		}
		if !reply.GetIsStored() {
			w.proberIndex++
		}
	})
}

// probeSegment takes a segment for missing once two replicas lack it.
func (w *mirrorWriter) probeSegment(number int) {
	narrowSearch := func(isStored bool) {
		if w.searchMissCount++; isStored {
			w.mirroredCount, w.searchMissCount = number+1, 0
		} else if w.searchMissCount == 2 {
			w.searchLimit, w.searchMissCount = number, 0
		}
	}
	if _, parts := w.describeSegment(number); len(parts) > 0 {
		w.startProbe(parts[len(parts)-1], narrowSearch)
	} else {
		narrowSearch(number == w.mirroredCount)
	}
}

func (w *mirrorWriter) continueSegment() {
	if !w.isProbing && len(w.unconfirmed) > 0 {
		w.confirmPart()
	}
	switch {
	case w.isWriting || len(w.unsent) == 0 || (len(w.unconfirmed) >= maxUnconfirmedParts && !w.isScrubbing):
	case w.needsProbe:
		w.startWriterCall(wire.MirrorChunk_PROBE, w.unsent[0], nil, func(config.NodeID) {})
	default:
		w.sendPart()
	}
}

func (w *mirrorWriter) confirmPart() {
	written := w.unconfirmed[0]
	if written.writer != nil && *written.writer == w.calls.getReplica(w.proberIndex) {
		w.proberIndex++
	}
	w.startProbe(written.MirrorPart, func(isStored bool) {
		if w.unconfirmed = w.unconfirmed[1:]; !isStored {
			// Either replica may have the private store, so both are replaced.
			w.unsent, w.writerIndex, w.retryTime = append(w.unsent, written.MirrorPart), w.proberIndex, w.turn.Now+archive.RetryDelay
		}
		w.finishSegmentIfDone()
	})
}

func (w *mirrorWriter) finishSegmentIfDone() {
	if len(w.unsent)+len(w.unconfirmed) == 0 && !w.isScrubbing {
		w.mirroredCount++
	}
}

// startWriterCall calls done if the replica has the part afterwards.
func (w *mirrorWriter) startWriterCall(action wire.MirrorChunk_Action, part archive.MirrorPart, data []byte, done func(writer config.NodeID)) {
	writer := w.calls.getReplica(w.writerIndex)
	w.isWriting = true
	w.calls.startCall(writer, action, part, data, func(reply *wire.MirrorChunk) {
		if w.isWriting, w.needsProbe = false, reply == nil; reply.GetIsStored() {
			done(writer)
		} else if reply == nil || action == wire.MirrorChunk_WRITE {
			w.writerIndex, w.retryTime = w.writerIndex+1, w.turn.Now+archive.RetryDelay
		}
	})
}

func (w *mirrorWriter) sendPart() {
	cache, part := w.ledger.History.GetArchive(), w.unsent[0]
	w.isWriting = true
	w.segment.ReadMirrorPart(cache.GetStore(), part, func(encoded []byte, err error) {
		if cache.ObserveRead(part.ObjectID, err); err != nil {
			w.handleReadError(err)
			return
		}
		w.damageCount = 0
		w.startWriterCall(wire.MirrorChunk_WRITE, part, encoded, func(writer config.NodeID) {
			w.turn.Counters["archive_mirror_bytes_sent"] += uint64(len(encoded))
			w.unsent, w.unconfirmed = slices.Delete(w.unsent, 0, 1), append(w.unconfirmed, writtenPart{part, &writer})
		})
	})
}

func (w *mirrorWriter) handleReadError(err error) {
	if w.isWriting, w.retryTime = false, w.turn.Now+archive.RetryDelay; !archive.IsDamage(err) {
		return
	}
	if w.damageCount++; w.damageCount == maxMirrorDamageCount {
		w.unsent, w.damageCount = nil, 0
		w.finishSegmentIfDone()
	}
}
