package archiving

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// mirrorTakeoverFactor times the timeout of a write is how long a follower waits for the leader to send any missing part.
	mirrorTakeoverFactor = 2
	// A write has queued on the link if it takes maxMirrorQueueDelay longer than two of the fastest probes, not counting the time in the store.
	maxMirrorQueueDelay = 300 * time.Millisecond
)

// mirrorCopier makes sure that the store of another region has the parts in its queue. It probes one replica there, writes the part to
// that replica if it is missing, and then probes a second one, since a node may have a private store.
type mirrorCopier struct {
	turn   Environment
	ledger *ledger.Ledger
	calls  *mirrorCalls
	// onDamage, unless it is nil, takes the segment of a part that this region's store has lost, or that the other's does not keep. The part
	// then leaves the queue.
	onDamage func(number int)

	// queue has the parts that two replicas have not confirmed yet. The first maxWindow - windowReduction are in flight.
	queue                      []*queuedPart
	maxWindow, windowReduction int
	// regionIndex and replicaIndex are the arguments of mirrorCalls.getReplica for the first of the two replicas.
	regionIndex, replicaIndex int
	// failureCount is the number of consecutive pairs of replicas that have failed.
	failureCount int
	isLeader     bool
	// takeoverLimit lets a follower write the parts of the segments below it. That is the first one with a part that another replica has sent since the takeover.
	takeoverLimit uint64

	// The writes in flight have writingSize bytes, and at most those of extraWriteCount + 1 full parts. That count rises with each write
	// that has not queued, and halves otherwise, since the replication streams share the link.
	writingSize, extraWriteCount int
	minProbeDuration             time.Duration
}

type queuedPart struct {
	archive.MirrorPart
	segment   *archive.Segment
	isRunning bool
	retryTime time.Duration
	// takeoverTime is 0 until the first probe has a reply.
	takeoverTime time.Duration
	// rejectedWriteCount writes have had a reply without the part being stored.
	rejectedWriteCount int
}

// partAttempt is one pass of a part through the steps of mirrorCopier.
type partAttempt struct {
	*queuedPart
	replicaIndex   int
	writer, prober config.NodeID
}

// addSegment queues the parts of an uploaded segment, and returns their number.
func (c *mirrorCopier) addSegment(number int) (partCount int) {
	segment, err := c.ledger.History.DescribeSegment(number)
	c.turn.RecordFailure(err)
	parts := segment.ListMirrorParts()
	for _, part := range parts {
		c.queue = append(c.queue, &queuedPart{MirrorPart: part, segment: &segment})
	}
	return len(parts)
}

func (c *mirrorCopier) handleTick(isLeader bool) {
	c.isLeader = isLeader
	for _, part := range slices.Clone(c.queue[:min(len(c.queue), c.maxWindow-c.windowReduction)]) {
		if !part.isRunning && c.turn.Now >= part.retryTime {
			part.isRunning = true
			c.probeWriter(partAttempt{part, c.replicaIndex, c.calls.getReplica(c.regionIndex, c.replicaIndex), c.calls.getReplica(c.regionIndex, c.replicaIndex+1)})
		}
	}
}

func (c *mirrorCopier) getTakeoverTime() time.Duration {
	return c.turn.Now + mirrorTakeoverFactor*c.calls.getTimeout()
}

// postponeTakeover is called when another replica has sent a part of the segment with number. The leader sends in order, so that is no progress
// for an earlier segment, whose parts it may have confirmed in another region's store.
func (c *mirrorCopier) postponeTakeover(number uint64) {
	c.takeoverLimit = min(c.takeoverLimit, number)
	for _, part := range c.queue {
		if part.takeoverTime != 0 && part.Number >= number {
			part.takeoverTime = c.getTakeoverTime()
		}
	}
}

func (c *mirrorCopier) probeWriter(attempt partAttempt) {
	startTime := c.turn.Now
	c.calls.startCall(attempt.writer, wire.MirrorChunk_PROBE, attempt.MirrorPart, nil, func(reply *wire.MirrorChunk) {
		if attempt.takeoverTime == 0 && reply != nil {
			attempt.takeoverTime = c.getTakeoverTime()
		}
		if duration := c.turn.Now - startTime - getStoreDuration(reply); reply != nil && (c.minProbeDuration == 0 || duration < c.minProbeDuration) {
			c.minProbeDuration = duration
		}
		switch {
		case reply == nil:
			c.failAttempt(attempt)
		case reply.IsStored:
			c.postponeTakeover(attempt.Number)
			c.confirmPart(attempt)
		case c.isLeader || attempt.Number < c.takeoverLimit:
			c.sendPart(attempt)
		case c.turn.Now >= attempt.takeoverTime:
			c.takeoverLimit = math.MaxUint64
			c.sendPart(attempt)
		default:
			c.scheduleRetry(attempt.queuedPart)
		}
	})
}

func (c *mirrorCopier) sendPart(attempt partAttempt) {
	cache, size := c.ledger.History.GetArchive(), min(attempt.segment.GetPayloadSize(attempt.ObjectID), archive.MirrorPartSize)
	if c.writingSize+size > (c.extraWriteCount+1)*archive.MirrorPartSize {
		c.scheduleRetry(attempt.queuedPart)
		return
	}
	c.writingSize += size
	attempt.segment.ReadMirrorPart(cache.GetStore(), attempt.MirrorPart, func(encoded []byte, err error) {
		if err != nil {
			c.writingSize -= size
		}
		startTime := c.turn.Now
		switch cache.ObserveRead(attempt.ObjectID, err); {
		case archive.IsDamage(err) && c.onDamage != nil:
			c.removePart(attempt.queuedPart)
			c.onDamage(int(attempt.Number))
		case err != nil:
			c.scheduleRetry(attempt.queuedPart)
		default:
			c.calls.startCall(attempt.writer, wire.MirrorChunk_WRITE, attempt.MirrorPart, encoded, func(reply *wire.MirrorChunk) {
				if c.finishWrite(size, c.turn.Now-startTime-getStoreDuration(reply)); !reply.GetIsStored() {
					c.failWrite(attempt, reply != nil)
					return
				}
				c.turn.Counters["archive_mirror_bytes_sent"] += uint64(len(encoded))
				c.confirmPart(attempt)
			})
		}
	})
}

// failWrite keeps a part that no replica can read back from blocking the others.
func (c *mirrorCopier) failWrite(attempt partAttempt, hasReply bool) {
	if c.failAttempt(attempt); !hasReply || c.onDamage == nil {
		return
	}
	if attempt.rejectedWriteCount++; attempt.rejectedWriteCount >= config.ReplicaCount {
		c.removePart(attempt.queuedPart)
		c.onDamage(int(attempt.Number))
	}
}

func (c *mirrorCopier) finishWrite(size int, duration time.Duration) {
	if c.writingSize -= size; duration > 2*c.minProbeDuration+maxMirrorQueueDelay {
		c.extraWriteCount /= 2
	} else if size == archive.MirrorPartSize {
		c.extraWriteCount = min(c.extraWriteCount+1, c.maxWindow)
	}
}

func (c *mirrorCopier) confirmPart(attempt partAttempt) {
	c.calls.startCall(attempt.prober, wire.MirrorChunk_PROBE, attempt.MirrorPart, nil, func(reply *wire.MirrorChunk) {
		if !reply.GetIsStored() {
			c.failAttempt(attempt)
			return
		}
		c.windowReduction, c.failureCount = max(c.windowReduction-1, 0), 0
		c.removePart(attempt.queuedPart)
	})
}

// failAttempt shrinks the window to one part, and selects the next pair of replicas unless a concurrent attempt has done so.
func (c *mirrorCopier) failAttempt(attempt partAttempt) {
	if attempt.replicaIndex == c.replicaIndex {
		c.replicaIndex, c.failureCount = c.replicaIndex+1, c.failureCount+1
	}
	c.windowReduction = c.maxWindow - 1
	c.scheduleRetry(attempt.queuedPart)
}

func (c *mirrorCopier) scheduleRetry(part *queuedPart) {
	part.isRunning, part.retryTime = false, c.turn.Now+archive.RetryDelay
}

func (c *mirrorCopier) removePart(part *queuedPart) {
	c.queue = slices.DeleteFunc(c.queue, func(other *queuedPart) bool { return other == part })
}
