package archiving

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxServedMirrorCalls bounds the requests of other regions that wait for the store.
const maxServedMirrorCalls = 4 * maxGuardWindow

// maxMirrorReadDuration is how long after its start a late reply still counts. It exceeds a store's timeout for one request.
const maxMirrorReadDuration = 12 * time.Second

// mirrorCalls sends a replica's requests to its mirror, which the store of another region keeps, and serves those of the other regions.
type mirrorCalls struct {
	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger

	// expired has the calls that have timed out, and whose late reply would raise readDuration.
	pending, expired []*mirrorCall
	// readDuration is a decaying maximum over the answered calls that make one request to the store.
	// writeDuration is one over the time that the writes waited for the store.
	readDuration, writeDuration time.Duration
	// readerIndex selects the replica in each region for fetchPart. It advances when none has supplied a part.
	readerIndex, servedCount int
	// regions is the result of listMirrorRegions at the last tick.
	regions []int
	// drainingLifecycle is that of the region that was draining at the last tick, or zero.
	drainingLifecycle config.Lifecycle
}

type mirrorCall struct {
	action wire.MirrorChunk_Action
	part   archive.MirrorPart
	to     config.NodeID
	// timer ends the call.
	timer     timing.Timer
	startTime time.Duration
	done      func(reply *wire.MirrorChunk)
}

// getTimeout leaves time for the two requests of a write. Only replies raise it, so a failed replica does not.
func (m *mirrorCalls) getTimeout() time.Duration {
	return max(2*timing.ReplyTimeout, 3*m.readDuration, 2*m.writeDuration)
}

func getStoreDuration(reply *wire.MirrorChunk) time.Duration {
	return time.Duration(reply.GetStoreMilliseconds()) * time.Millisecond
}

func (m *mirrorCalls) isEnabled() bool {
	return len(m.regions) > 0
}

// listMirrorRegions appends the other regions that have a store, from the next one on. A retiring region comes last, so that the mirrors leave it.
func listMirrorRegions(regions []int, topology *turn.Topology) []int {
	for _, isRetiring := range [...]bool{false, true} {
		for _, region := range topology.OtherMembers {
			if topology.Lifecycles[region].State.IsRetiring() == isRetiring {
				regions = append(regions, region)
			}
		}
	}
	return regions
}

// updateRegions reports whether the next region has changed, or a retirement has begun. Any region may have parts that a mirrorGuard has sent instead
// of the next.
func (m *mirrorCalls) updateRegions() (hasChanged bool) {
	previous := -1
	if m.isEnabled() {
		previous = m.regions[0]
	}
	previousLifecycle := m.drainingLifecycle
	m.regions, m.drainingLifecycle = listMirrorRegions(m.regions[:0], m.turn.Topology), m.findDrainingLifecycle()
	return m.isEnabled() && (m.regions[0] != previous || m.drainingLifecycle != previousLifecycle && m.drainingLifecycle != config.Lifecycle{})
}

// findDrainingLifecycle returns the Lifecycle of another region that is draining, if a third one can take the mirror, or else the zero value.
func (m *mirrorCalls) findDrainingLifecycle() config.Lifecycle {
	for _, region := range m.turn.OtherMembers {
		if lifecycle := m.turn.Lifecycles[region]; lifecycle.State == config.RegionDraining && len(m.turn.OtherMembers) > 1 {
			return lifecycle
		}
	}
	return config.Lifecycle{}
}

// countWritableRegions returns the length of the prefix of regions that may take new parts. It has a retiring region only if there is no other.
func (m *mirrorCalls) countWritableRegions() int {
	if last := len(m.regions) - 1; last > 0 && m.turn.Lifecycles[m.regions[last]].State.IsRetiring() {
		return last
	}
	return len(m.regions)
}

func (m *mirrorCalls) sendChunk(to config.NodeID, chunk *wire.MirrorChunk) {
	envelope := m.outbox.GetEnvelope(to, true)
	envelope.SegmentUploads = append(envelope.SegmentUploads, &wire.SegmentUpload{Shard: uint32(m.ledger.GetShard()), MirrorChunk: chunk})
}

func (m *mirrorCalls) encodeChunk(action wire.MirrorChunk_Action, part archive.MirrorPart) *wire.MirrorChunk {
	chunk := &wire.MirrorChunk{
		Action: action, Number: part.Number, UploadId: part.UploadID, Section: uint32(part.Section), ObjectIndex: part.Index, Part: uint32(part.Part),
	}
	if part.Shard != m.ledger.GetShard() {
		chunk.UploaderShard = new(uint32(part.Shard))
	}
	return chunk
}

// getReplica returns a replica in another region. The next region has the regionIndex 0. The preferred leader has the last index, since
// the store's requests would delay its payments.
func (m *mirrorCalls) getReplica(regionIndex, index int) config.NodeID {
	nodes := m.turn.GetShardNodes(m.regions[regionIndex%len(m.regions)], m.ledger.GetShard())
	return nodes[(index+1)%len(nodes)]
}

// startCall calls done with the reply, or with nil if there is none in time.
func (m *mirrorCalls) startCall(to config.NodeID, action wire.MirrorChunk_Action, part archive.MirrorPart, data []byte, done func(reply *wire.MirrorChunk)) {
	started, request := &mirrorCall{action: action, part: part, to: to, startTime: m.turn.Now, done: done}, m.encodeChunk(action, part)
	started.timer.TryFire(m.turn.Now, m.getTimeout())
	m.pending, request.Data = append(m.pending, started), data
	m.sendChunk(to, request)
}

// fetchPart is an archive.MirrorFetcher. It asks one replica in every other region, and takes the first intact reply.
func (m *mirrorCalls) fetchPart(part archive.MirrorPart, done func(payload []byte, err error)) {
	index, pendingCount := m.readerIndex, len(m.regions)
	for regionIndex := range m.regions {
		m.startCall(m.getReplica(regionIndex, index), wire.MirrorChunk_READ, part, nil, func(reply *wire.MirrorChunk) {
			payload := part.Decode(reply.GetData())
			switch pendingCount--; {
			case pendingCount < 0:
			case payload != nil:
				pendingCount = 0
				done(slices.Clone(payload), nil)
			case pendingCount == 0:
				m.readerIndex = max(m.readerIndex, index+1)
				done(nil, errNoPeerAnswer)
			}
		})
	}
}

func (m *mirrorCalls) finishCalls(isFinished func(pending *mirrorCall) bool, reply *wire.MirrorChunk) {
	var finished []*mirrorCall
	m.pending = slices.DeleteFunc(m.pending, func(pending *mirrorCall) bool {
		if !isFinished(pending) {
			return false
		}
		finished = append(finished, pending)
		return true
	})
	for _, pending := range finished {
		if reply == nil {
			m.expired = append(m.expired, pending)
		}
		pending.done(reply)
	}
}

func (m *mirrorCalls) handleTick() {
	m.expired = slices.DeleteFunc(m.expired, func(expired *mirrorCall) bool { return m.turn.Now-expired.startTime > maxMirrorReadDuration })
	m.finishCalls(func(pending *mirrorCall) bool { return pending.timer.TryFire(m.turn.Now, 0) }, nil)
}

func (m *mirrorCalls) receiveChunk(from config.NodeID, chunk *wire.MirrorChunk) {
	location := archive.Location{Shard: m.ledger.GetShard(), Number: chunk.Number, UploadID: chunk.UploadId, Section: archive.Section(chunk.Section)}
	if chunk.UploaderShard != nil {
		location.Shard = int(chunk.GetUploaderShard())
	}
	part := archive.MirrorPart{ObjectID: archive.ObjectID{Location: location, Index: chunk.ObjectIndex}, Part: int(chunk.Part)}
	if !chunk.IsReply {
		m.serveCall(from, chunk.Action, part, slices.Clone(chunk.Data))
		return
	}
	if chunk.Action == wire.MirrorChunk_WRITE {
		m.writeDuration = max(min(getStoreDuration(chunk), maxMirrorReadDuration), m.writeDuration-m.writeDuration/8)
	}
	isAnswered := func(pending *mirrorCall) bool {
		return pending.to == from && pending.action == chunk.Action && pending.part == part
	}
	// The reply may belong to any attempt. The newest gives the least duration, so a lost request raises nothing.
	for _, attempt := range slices.Backward(slices.Concat(m.expired, m.pending)) {
		if chunk.Action != wire.MirrorChunk_WRITE && isAnswered(attempt) {
			m.readDuration = max(min(m.turn.Now-attempt.startTime, maxMirrorReadDuration), m.readDuration-m.readDuration/8)
			break
		}
	}
	m.finishCalls(isAnswered, chunk)
}

func (m *mirrorCalls) serveCall(from config.NodeID, action wire.MirrorChunk_Action, part archive.MirrorPart, written []byte) {
	if m.ledger.History.GetArchive() == nil || m.servedCount >= maxServedMirrorCalls {
		return
	}
	m.servedCount++
	store, name, startTime := m.ledger.History.GetArchive().GetStore(), part.GetMirrorName(from.Region()), m.turn.Now
	sendReply := func(stored []byte, err error) {
		if m.servedCount--; err != nil && !archive.IsDamage(err) {
			return
		}
		reply := m.encodeChunk(action, part)
		reply.StoreMilliseconds = uint32((m.turn.Now - startTime).Milliseconds())
		reply.IsReply, reply.IsStored = true, part.Decode(stored) != nil && (action != wire.MirrorChunk_WRITE || bytes.Equal(stored, written))
		if action == wire.MirrorChunk_READ {
			reply.Data = stored
		}
		m.sendChunk(from, reply)
	}
	if action != wire.MirrorChunk_WRITE {
		readStoredPart(store, name, sendReply)
		return
	}
	store.PutObject(name, written, func(err error) {
		if err != nil {
			sendReply(nil, err)
		} else {
			readStoredPart(store, name, sendReply)
		}
	})
}

// readStoredPart reports the object name as missing if its read fails while the store answers for a name that is never used. Its
// region then sends it again.
func readStoredPart(store archive.Store, name string, done func(stored []byte, err error)) {
	store.GetRange(name, 0, archive.MirrorPartSize, func(stored []byte, err error) {
		if err == nil || archive.IsDamage(err) {
			done(stored, err)
			return
		}
		store.GetRange(name+"-unused", 0, archive.PageSize, func(_ []byte, probeErr error) { done(nil, cmp.Or(probeErr, err)) })
	})
}
