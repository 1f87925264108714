package archiving

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// scrubIntervalFactor relates the reads of the archive's scrub to those of the disk's.
	scrubIntervalFactor = 5
	// maxDamagedObjects bounds the queue. The scrub and the readers find the others again.
	maxDamagedObjects = 256
	// The wait after a failed repair grows by archive.RetryDelay, up to maxRetryDelayFactor times that.
	maxRetryDelayFactor = 20
	alarmFailureCount   = 4
	// No repair starts while the running ones have objects of maxRepairSize, which bounds the burst between regions.
	maxRepairSize = archive.MaxObjectSize
	// streamChunkSize is the volume of one request to another region.
	streamChunkSize = 128 << 10
	// A chunk is requested chunkRequestCount times before its repair fails.
	chunkRequestCount = 4
	maxServedChunks   = 32
)

// repairer repairs the objects that its replica finds damaged, and scrubs them while that leads. It needs no leader in any region, since
// the only replica that can be elected may be waiting for an object. Concurrent repairs write the same bytes.
type repairer struct {
	turn   Environment
	ledger *ledger.Ledger
	outbox *outbox.Outbox

	// damaged is in the order of the next attempts.
	damaged []*damagedObject
	chunks  []*pendingChunk
	served  []*servedChunk
	window  chunkWindow
	// replicaIndex is that of the next chunk. It advances when one has failed.
	replicaIndex int
	// sourceRegion has sent the last chunk, and alone gets the first request for the next. The window fits only its link.
	sourceRegion *int
	// rebuilder repairs what the parity cannot, while the replica has the segment.
	rebuilder rebuilder
	mirror    *mirrorCalls

	// unscrubbed has the remaining objects of the segment scrubbed.
	scrubbed      archive.Segment
	unscrubbed    []archive.ObjectID
	scrubTime     time.Duration
	isScrubActive bool
}

type damagedObject struct {
	segment      archive.Segment
	id           archive.ObjectID
	retryTime    time.Duration
	failureCount int
	// repair is nil between two attempts.
	repair *archive.Repair
}

// addDamage queues an object, or ends its back-off, since a reader may be waiting for it. A full queue drops the waiting object that
// has failed most often.
func (r *repairer) addDamage(id archive.ObjectID) {
	if id.Number >= uint64(r.ledger.History.GetArchiveProgress().UploadedCount) {
		return
	}
	if index := slices.IndexFunc(r.damaged, func(queued *damagedObject) bool { return queued.id == id }); index >= 0 {
		r.damaged[index].retryTime = min(r.damaged[index].retryTime, r.turn.Now+archive.RetryDelay)
		return
	}
	segment, err := r.ledger.History.DescribeSegment(int(id.Number))
	if r.turn.RecordFailure(err); !segment.HasObject(id) {
		return
	}
	if r.damaged = append(r.damaged, &damagedObject{segment: segment, id: id}); len(r.damaged) > maxDamagedObjects {
		waiting := slices.DeleteFunc(slices.Clone(r.damaged), func(queued *damagedObject) bool { return queued.repair != nil })
		dropped := slices.MaxFunc(waiting, func(a, b *damagedObject) int { return cmp.Compare(a.failureCount, b.failureCount) })
		r.damaged = slices.DeleteFunc(r.damaged, func(queued *damagedObject) bool { return queued == dropped })
	}
}

// isOwnObject reports whether the shard or, before a split, an ancestor has uploaded an object for it.
func (r *repairer) isOwnObject(id archive.ObjectID) bool {
	if id.Shard >= r.ledger.GetShard() || id.Shard%r.turn.InitialShardCount != r.ledger.GetShard()%r.turn.InitialShardCount ||
		id.Number >= uint64(r.ledger.History.GetArchiveProgress().UploadedCount) {
		return id.Shard == r.ledger.GetShard()
	}
	segment, err := r.ledger.History.DescribeSegment(int(id.Number))
	r.turn.RecordFailure(err)
	return segment.HasObject(id)
}

// handleTick takes nothing from the local history unless isHealthy is set.
func (r *repairer) handleTick(isLeader, isHealthy bool) {
	r.rebuilder.handleTick(isHealthy)
	for _, id := range r.ledger.History.GetArchive().TakeDamage(r.isOwnObject) {
		r.addDamage(id)
	}
	r.continueChunks()
	r.served = slices.DeleteFunc(r.served, r.tryServe)
	runningSize := 0
	for _, object := range slices.Clone(r.damaged) {
		if object.repair != nil && r.continueRepair(object, isHealthy) {
			runningSize += object.segment.GetPayloadSize(object.id)
		}
	}
	for _, object := range r.damaged {
		if object.repair == nil && runningSize < maxRepairSize && r.turn.Now >= object.retryTime && !r.rebuilder.isRebuilding(object.id.Number) {
			runningSize += object.segment.GetPayloadSize(object.id)
			r.startRepair(object)
		}
	}
	if count := r.ledger.History.GetArchiveProgress().UploadedCount; isLeader && count > 0 && !r.isScrubActive && r.turn.Now >= r.scrubTime {
		r.scrubNextObject(count)
	}
}

func (r *repairer) startRepair(object *damagedObject) {
	object.repair = archive.StartRepair(r.ledger.History.GetArchive().GetStore(), object.segment, object.id,
		func(offset uint64, length int, done func([]byte, error)) {
			r.fetchStreams(int(object.id.Number), offset, length, done)
		})
	if r.mirror.isEnabled() {
		object.repair.FetchMirror = r.mirror.fetchPart
	}
	for _, number := range slices.Compact([]int{0, r.ledger.History.GetArchiveProgress().UploadedCount - 1}) {
		if number != int(object.id.Number) {
			segment, err := r.ledger.History.DescribeSegment(number)
			r.turn.RecordFailure(err)
			object.repair.OtherSegments = append(object.repair.OtherSegments, segment)
		}
	}
}

// continueRepair moves an object whose repair has failed to the end of the queue.
func (r *repairer) continueRepair(object *damagedObject, isHealthy bool) (isRunning bool) {
	repair, name := object.repair, object.id.GetName()
	isFinished, err := repair.Tick(r.turn.Now)
	if !isFinished {
		return true
	}
	r.damaged = slices.DeleteFunc(r.damaged, func(other *damagedObject) bool { return other == object })
	if repair.HasWritten() {
		r.turn.Logger.Warn("repaired an object of the archive", "object", name, "is_from_peer", repair.IsFromPeer)
		if r.turn.Counters["archive_repairs"]++; repair.IsFromPeer {
			r.turn.Counters["archive_repairs_from_peers"]++
		}
	}
	if err == nil {
		r.addDamage(repair.Blocker)
		return false
	}
	object.failureCount++
	object.repair, object.retryTime = nil, r.turn.Now+archive.RetryDelay*time.Duration(min(object.failureCount, maxRetryDelayFactor))
	r.damaged = append(r.damaged, object)
	r.addDamage(repair.Blocker)
	isUnverified := errors.Is(err, archive.ErrRepairNotVerified)
	// A rebuild would wait without end for an object that it cannot read or write.
	mayRebuild := isHealthy && !isUnverified && !repair.HasReadError()
	if repair.Blocker.Section == 0 && !repair.IsFromPeer && !isUnverified || mayRebuild && r.rebuilder.tryStart(object.id.Number) {
		return false
	}
	if object.failureCount >= alarmFailureCount {
		r.ledger.History.GetArchive().ReportLostObject()
		r.turn.RaiseAlarm(fmt.Sprintf("object %s of the archive is damaged or missing, and its repair keeps failing", name))
	}
	return false
}

// fetchStreams is the archive.StreamFetcher of a segment.
func (r *repairer) fetchStreams(number int, offset uint64, length int, done func(data []byte, err error)) {
	fetch := &streamFetch{data: make([]byte, length), done: done}
	for remainder := fetch.data; len(remainder) > 0; {
		part, err := r.ledger.History.LocateInStreams(number, offset)
		if r.turn.RecordFailure(err); err != nil {
			return
		}
		size := min(uint64(len(remainder)), part.Size, streamChunkSize)
		r.fetchChunk(part.Origin, part.Offset, remainder[:size], fetch)
		remainder, offset = remainder[size:], offset+size
	}
}

// streamFetch is one call of fetchStreams.
type streamFetch struct {
	data         []byte
	receivedSize int
	done         func(data []byte, err error)
}

// pendingChunk is a part of a stream that the other regions are asked for once the window has room.
type pendingChunk struct {
	request *wire.StreamChunk
	buffer  []byte
	fetch   *streamFetch
	// replicaIndex selects the replica in each region. It stays the same, since that replica may have to fetch the bytes first.
	replicaIndex, requestCount int
	// startTime is that of the first request.
	startTime, requestTime, resendInterval time.Duration
}

// fetchChunk fills buffer with the stream of origin from offset on.
func (r *repairer) fetchChunk(origin int, offset uint64, buffer []byte, fetch *streamFetch) {
	request := &wire.StreamChunk{Origin: uint32(origin), Offset: offset, Size: uint32(len(buffer))}
	r.chunks = append(r.chunks, &pendingChunk{request: request, buffer: buffer, fetch: fetch})
}

// continueChunks requests the chunks in the window. One that stays unanswered fails its fetch, and later ones go to other replicas.
func (r *repairer) continueChunks() {
	freeSize := r.window.getSize()
	for _, chunk := range r.chunks {
		if freeSize -= len(chunk.buffer); freeSize < 0 {
			return
		}
		if !r.continueChunk(chunk) {
			r.chunks = slices.DeleteFunc(r.chunks, func(other *pendingChunk) bool { return other.fetch == chunk.fetch })
			r.window, r.replicaIndex = chunkWindow{}, max(r.replicaIndex, chunk.replicaIndex+1)
			chunk.fetch.done(nil, errNoPeerAnswer)
			return
		}
	}
}

func (r *repairer) continueChunk(chunk *pendingChunk) (isPending bool) {
	if chunk.requestCount == 0 {
		chunk.startTime, chunk.replicaIndex = r.turn.Now, r.replicaIndex
	} else if r.turn.Now < chunk.requestTime+chunk.resendInterval {
		return true
	} else if r.window.observeTimeout(chunk.resendInterval); chunk.requestCount == chunkRequestCount {
		return false
	}
	chunk.requestCount, chunk.requestTime, chunk.resendInterval = chunk.requestCount+1, r.turn.Now, r.window.getResendInterval()
	for _, region := range r.turn.OtherMembers {
		isAsked := r.sourceRegion == nil || region == *r.sourceRegion || chunk.requestCount > 1
		if nodes := r.turn.GetShardNodes(region, r.ledger.GetShard()); isAsked {
			sendMessage(r.outbox, nodes[chunk.replicaIndex%len(nodes)], &wire.SegmentUpload{Shard: uint32(r.ledger.GetShard()), Chunk: chunk.request})
		}
	}
	return true
}

// servedChunk is a request of another region that waits for this replica's archive.
type servedChunk struct {
	to         config.NodeID
	request    *wire.StreamChunk
	deadline   time.Duration
	workingSet archive.WorkingSet
}

// serveChunk sends nothing if the replica lacks the bytes.
func (r *repairer) serveChunk(to config.NodeID, request *wire.StreamChunk) {
	chunk := &servedChunk{to: to, request: request, deadline: r.turn.Now + maxChunkResendInterval + timing.ReplyTimeout}
	if index := slices.IndexFunc(r.served, func(other *servedChunk) bool {
		return other.to == to && other.request.Origin == request.Origin && other.request.Offset == request.Offset
	}); index >= 0 {
		// The store is slow, so the reply has only the first part. The requester then asks for the rest.
		r.served[index].deadline, r.served[index].request.Size = chunk.deadline, max(r.served[index].request.Size/4, 1)
		return
	}
	if int(request.Origin) < r.turn.RegionCount && !r.tryServe(chunk) && len(r.served) < maxServedChunks {
		r.served = append(r.served, chunk)
	}
}

func (r *repairer) tryServe(chunk *servedChunk) (isFinished bool) {
	var data []byte
	request := chunk.request
	err := r.ledger.History.GetArchive().RunAttempt(&chunk.workingSet, func() (err error) {
		data, err = r.ledger.History.ReadStream(int(request.Origin), request.Offset, int(min(request.Size, streamChunkSize)))
		return err
	})
	if r.turn.RecordFailure(archive.IgnoreMiss(err)); len(data) > 0 {
		envelope, reply := r.outbox.GetEnvelope(chunk.to, true), &wire.StreamChunk{Origin: request.Origin, Offset: request.Offset, Data: slices.Clone(data)}
		envelope.SegmentUploads = append(envelope.SegmentUploads, &wire.SegmentUpload{Shard: uint32(r.ledger.GetShard()), IsReply: true, Chunk: reply})
	}
	return archive.FindMiss(err) == nil || r.turn.Now >= chunk.deadline
}

func (r *repairer) receiveChunk(region int, reply *wire.StreamChunk) {
	index := slices.IndexFunc(r.chunks, func(chunk *pendingChunk) bool {
		return chunk.request.Origin == reply.Origin && chunk.request.Offset == reply.Offset
	})
	if index < 0 || len(reply.Data) == 0 {
		return
	}
	chunk := r.chunks[index]
	r.chunks, r.sourceRegion = slices.Delete(r.chunks, index, index+1), &region
	if chunk.requestCount > 0 {
		r.window.observeReply(len(reply.Data), r.turn.Now-chunk.startTime)
	}
	size, fetch := copy(chunk.buffer, reply.Data), chunk.fetch
	if fetch.receivedSize += size; size < len(chunk.buffer) {
		r.fetchChunk(int(reply.Origin), reply.Offset+uint64(size), chunk.buffer[size:], fetch)
	} else if fetch.receivedSize == len(fetch.data) {
		fetch.done(fetch.data, nil)
	}
	r.continueChunks()
}

// scrubNextObject goes through the segments in order, from a random one.
func (r *repairer) scrubNextObject(segmentCount int) {
	if len(r.unscrubbed) == 0 {
		number := int(r.scrubbed.Number+1) % segmentCount
		if r.scrubTime == 0 {
			number = r.turn.Random.IntN(segmentCount)
		}
		var err error
		r.scrubbed, err = r.ledger.History.DescribeSegment(number)
		r.turn.RecordFailure(err)
		r.unscrubbed = r.scrubbed.ListObjects()
	}
	if r.scrubTime = r.turn.Now + scrubIntervalFactor*r.turn.Tuning.ScrubInterval; len(r.unscrubbed) == 0 {
		return
	}
	cache, id := r.ledger.History.GetArchive(), r.unscrubbed[0]
	r.unscrubbed, r.isScrubActive = r.unscrubbed[1:], true
	r.scrubbed.ScrubObject(cache.GetStore(), id, r.turn.Random, func(err error) {
		r.isScrubActive = false
		cache.ObserveRead(id, err)
	})
}
