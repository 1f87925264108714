package storage

import (
	"slices"
)

const (
	defaultSegmentSize = 16 << 20
	// recentSegmentCount is the number of newest segments that a key may pin without being stale.
	recentSegmentCount = 4
	// maxRetainedBufferSize bounds the buffers that the WAL keeps between commits.
	maxRetainedBufferSize = 4 << 20
)

// WALOptions configures a WAL.
type WALOptions struct {
	// SegmentSize is the pre-written size of a segment in bytes, rounded up to 4 KiB. 0 selects 16 MiB.
	SegmentSize int64
	// CheckRecords, if set, is called with the recovered records before OpenWAL changes a file. Its error fails OpenWAL.
	CheckRecords func(records map[uint32][][]byte) error
	// ExpectsFiller, if set, reports from the recovered records whether the log was written with filler, even if none is left.
	ExpectsFiller func(records map[uint32][][]byte) bool
}

func (o WALOptions) getSegmentSize() int64 {
	if o.SegmentSize <= 0 {
		return defaultSegmentSize
	}
	return divideRoundingUp(o.SegmentSize, blockSize) * blockSize
}

// WAL is the write-ahead log of all Raft groups of a node. Records belong to a key, and a base record supersedes all
// earlier records of its key.
//
// Each commit writes one frame with the next sequence number, and only one commit is in flight, so only the last frame
// can be torn. Frames overwrite segments that were pre-written or have been recycled, which changes no file metadata.
// Segments have no order on disk: a manifest lists their files, and recovery sorts the frames that it finds by
// sequence. Each frame names the oldest frame that is still needed. Recovery requires all frames from that one on and
// ignores older ones, so a segment of tagged blocks is recycled as it is. Any other is first overwritten with filler.
type WAL struct {
	fs          FS
	scheduler   Scheduler
	segmentSize int64
	layout      *blockLayout // of new frames

	sequence    uint64 // last durable frame
	isSyncing   bool
	pending     []byte // payload of the next frame
	idlePayload []byte // the previous payload's buffer, for reuse
	blocks      []byte // encoding buffer, owned by LaneWAL
	waiters     []syncWaiter
	bases       map[uint32]baseRecord
	// basePositions has the position of each BeginBase that no base record has followed.
	basePositions map[uint32]recordPosition

	live          []*segment // oldest first; frames are appended to the last
	spares        []*segment
	manifest      []manifestEntry // as of the last scheduled write
	nextSegmentID uint64
	isPreparing   bool

	correctedBitCount int
	isTailUncertain   bool
	// damagedFileCount is the number of calls of SupersedeFile that have not finished.
	damagedFileCount int
}

type syncWaiter struct {
	sequence uint64
	done     func()
}

// baseRecord locates the oldest needed record of a key: its last base record, or its first record if it has none.
type baseRecord struct {
	sequence uint64
	size     int
}

// EnableSectorTags selects the format of cluster version 6 for all later frames. An earlier release cannot open the WAL afterwards.
func (w *WAL) EnableSectorTags() { w.layout = taggedLayout }

// Append copies record into the next frame.
func (w *WAL) Append(key uint32, base bool, record []byte) {
	w.trackRecord(key, base, len(record), w.getPendingSequence())
	w.pending = appendRecord(w.pending, key, base, record)
}

func (w *WAL) trackRecord(key uint32, base bool, size int, sequence uint64) {
	if _, exists := w.bases[key]; base || !exists {
		w.bases[key] = baseRecord{sequence, size}
	}
	if base {
		delete(w.basePositions, key)
	}
}

// getPendingSequence returns the sequence of the frame that Append adds to.
func (w *WAL) getPendingSequence() uint64 {
	if w.isSyncing {
		return w.sequence + 2
	}
	return w.sequence + 1
}

// AfterSync calls done once every record appended so far is durable: at once if none is pending. Callbacks run in
// FIFO order.
func (w *WAL) AfterSync(done func()) {
	sequence := w.getPendingSequence()
	if len(w.pending) == 0 {
		sequence--
	}
	if sequence == w.sequence && len(w.waiters) == 0 {
		done()
		return
	}
	w.waiters = append(w.waiters, syncWaiter{sequence, done})
}

// Flush starts one commit of all pending records, unless a commit is in flight. The event loop calls it at the end of
// every iteration.
func (w *WAL) Flush() {
	if w.isSyncing || len(w.pending) == 0 {
		return
	}
	payload := w.pending
	w.pending, w.idlePayload = w.idlePayload, nil
	w.isSyncing = true

	header := frameHeader{sequence: w.sequence + 1, firstSequence: w.sequence + 1}
	for _, base := range w.bases {
		header.firstSequence = min(header.firstSequence, base.sequence)
	}
	header.payloadLength = uint64(len(payload) + frameHashRecordSize)
	layout, frameSize := w.layout, w.layout.getFrameSize(int(header.payloadLength))
	target, offset := w.allocateFrame(header.sequence, int64(frameSize))
	oldSize, newSize := target.durableSize, target.size
	w.scheduler.Schedule(LaneWAL, func() error {
		if newSize > oldSize {
			if err := writeFiller(target.file, oldSize-oldSize%blockSize, newSize); err != nil {
				return err
			}
		}
		blocks := w.getBlocks(frameSize)
		payload = appendFrameHash(payload, header, payload)
		layout.encodeFrame(blocks, header, payload, target.seed+uint32(offset/blockSize))
		return writeDurably(target.file, blocks, offset)
	}, func() {
		if cap(payload) <= maxRetainedBufferSize {
			w.idlePayload = payload[:0]
		}
		target.durableOffset, target.durableSize = target.writeOffset, target.size
		w.finishCommit(header)
	})
}

func (w *WAL) getBlocks(size int) []byte {
	if size > maxRetainedBufferSize {
		return allocateAligned(size)
	}
	if size > len(w.blocks) {
		w.blocks = allocateAligned(max(size, min(2*len(w.blocks), maxRetainedBufferSize)))
	}
	return w.blocks[:size]
}

func (w *WAL) finishCommit(header frameHeader) {
	w.sequence, w.isSyncing = header.sequence, false
	w.recycleSegments(header.firstSequence)
	w.prepareSpare()
	// Waiters stay queued until all have run, so one that a callback adds runs after them.
	count := 0
	for ; count < len(w.waiters) && w.waiters[count].sequence <= w.sequence; count++ {
		w.waiters[count].done()
	}
	w.waiters = slices.Delete(w.waiters, 0, count)
}

// IsSyncing reports whether a commit is in flight.
func (w *WAL) IsSyncing() bool {
	return w.isSyncing
}

// GetSequence returns the number of the last durable frame. It rises by one per commit and survives restarts.
func (w *WAL) GetSequence() uint64 {
	return w.sequence
}

// GetStaleKeys returns, sorted, the keys whose last base record pins a segment older than the newest few. The caller
// appends new base records for them. No key is stale while base records make up over half of the live segments,
// because rewriting them would only make other keys stale. After SupersedeFile, it returns the keys that need the damaged frames.
func (w *WAL) GetStaleKeys() []uint32 {
	if keys := w.listDamagedKeys(); len(keys) > 0 {
		return keys
	}
	if len(w.live) <= recentSegmentCount {
		return nil
	}
	lastStaleSequence := w.live[len(w.live)-recentSegmentCount-1].lastSequence
	var keys []uint32
	var baseBytes, liveBytes int64
	for key, base := range w.bases {
		baseBytes += int64(base.size)
		if base.sequence <= lastStaleSequence {
			keys = append(keys, key)
		}
	}
	for _, s := range w.live {
		liveBytes += s.writeOffset
	}
	if 2*baseBytes > liveBytes {
		return nil
	}
	slices.Sort(keys)
	return keys
}
