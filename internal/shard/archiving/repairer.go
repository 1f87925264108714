package archiving

import (
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// scrubIntervalFactor relates the reads of the archive's scrub to those of the disk's.
	scrubIntervalFactor = 5
	// maxDamagedObjects bounds the queue. The scrub and the readers find the others again.
	maxDamagedObjects = 64
	// repairRetryDelay is the wait of an object whose repair has failed.
	repairRetryDelay = time.Second
)

// repairer scrubs the shard's objects, and repairs the damaged ones, during one term of its leader.
type repairer struct {
	turn   *turn.Context
	ledger *ledger.Ledger
	peers  *Peers

	// damaged is in the order of the next attempts. running is the repair of the first, or nil.
	damaged []damagedObject
	running *archive.Repair

	// unscrubbed has the remaining objects of the segment scrubbed.
	scrubbed      archive.Segment
	unscrubbed    []archive.ObjectID
	scrubTime     time.Duration
	isScrubActive bool
}

type damagedObject struct {
	id        archive.ObjectID
	retryTime time.Duration
}

// addDamage ignores the shard and the upload of id.
func (r *repairer) addDamage(id archive.ObjectID) {
	if id.Number >= uint64(r.ledger.GetArchiveProgress().UploadedCount) || len(r.damaged) >= maxDamagedObjects {
		return
	}
	segment, err := r.ledger.DescribeSegment(int(id.Number))
	r.turn.RecordFailure(err)
	if id.Location = segment.SelectSection(id.Section); segment.HasObject(id) &&
		!slices.ContainsFunc(r.damaged, func(queued damagedObject) bool { return queued.id == id }) {
		r.damaged = append(r.damaged, damagedObject{id: id})
	}
}

func (r *repairer) handleTick() {
	if r.running != nil {
		r.continueRepair()
	} else if index := slices.IndexFunc(r.damaged, func(queued damagedObject) bool { return r.turn.Now >= queued.retryTime }); index >= 0 {
		r.damaged[0], r.damaged[index] = r.damaged[index], r.damaged[0]
		r.startRepair(r.damaged[0].id)
	}
	if count := r.ledger.GetArchiveProgress().UploadedCount; count > 0 && !r.isScrubActive && r.turn.Now >= r.scrubTime {
		r.scrubNextObject(count)
	}
}

func (r *repairer) startRepair(id archive.ObjectID) {
	segment, err := r.ledger.DescribeSegment(int(id.Number))
	if r.turn.RecordFailure(err); err == nil {
		r.running = archive.StartRepair(r.ledger.GetArchive().GetStore(), segment, id, func(offset uint64, length int, done func([]byte, error)) {
			r.fetchStreams(int(id.Number), nil, offset, length, done)
		})
	}
}

func (r *repairer) continueRepair() {
	repair, id := r.running, r.damaged[0].id
	isFinished, err := repair.Tick(r.turn.Now)
	if !isFinished {
		return
	}
	r.running, r.damaged = nil, slices.Delete(r.damaged, 0, 1)
	if repair.HasWritten() {
		r.turn.Logger.Warn("repaired an object of the archive", "object", id.GetName(), "is_from_peer", repair.IsFromPeer)
		if r.turn.Counters["archive_repairs"]++; repair.IsFromPeer {
			r.turn.Counters["archive_repairs_from_peers"]++
		}
	}
	if err != nil {
		r.damaged = append(r.damaged, damagedObject{id, r.turn.Now + repairRetryDelay})
		r.addDamage(repair.Blocker)
	}
	if err != nil && (repair.Blocker.Section != 0 || repair.IsFromPeer) {
		r.turn.RaiseAlarm(fmt.Sprintf("object %s of the archive is damaged or missing, and its repair has failed", id.GetName()))
	}
}

// fetchStreams extends data with the bytes of archive.SectionStreams from offset until it has length bytes.
func (r *repairer) fetchStreams(number int, data []byte, offset uint64, length int, done func(data []byte, err error)) {
	if len(data) == length {
		done(data, nil)
		return
	}
	part, err := r.ledger.LocateInStreams(number, offset)
	if r.turn.RecordFailure(err); err != nil {
		return
	}
	request := &pb.ReadStreamRequest{Shard: uint32(r.ledger.GetShard()), Origin: uint32(part.Origin), Offset: part.Offset}
	hasData := func(response *wire.Response) bool { return len(response.Stream.GetData()) > 0 }
	r.peers.startCall(&wire.Request{Operation: wire.Operation_READ_STREAM, Stream: request}, hasData, func(response *wire.Response, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		size := min(uint64(len(response.Stream.Data)), part.Size, uint64(length-len(data)))
		r.fetchStreams(number, append(data, response.Stream.Data[:size]...), offset+size, length, done)
	})
}

// scrubNextObject goes through the segments in order, from a random one.
func (r *repairer) scrubNextObject(segmentCount int) {
	if len(r.unscrubbed) == 0 {
		number := int(r.scrubbed.Number+1) % segmentCount
		if r.scrubTime == 0 {
			number = r.turn.Random.IntN(segmentCount)
		}
		var err error
		r.scrubbed, err = r.ledger.DescribeSegment(number)
		r.turn.RecordFailure(err)
		r.unscrubbed = r.scrubbed.ListObjects()
	}
	if r.scrubTime = r.turn.Now + scrubIntervalFactor*r.turn.Tuning.ScrubInterval; len(r.unscrubbed) == 0 {
		return
	}
	cache, id := r.ledger.GetArchive(), r.unscrubbed[0]
	r.unscrubbed, r.isScrubActive = r.unscrubbed[1:], true
	r.scrubbed.ScrubObject(cache.GetStore(), id, r.turn.Random, func(err error) {
		r.isScrubActive = false
		cache.ObserveRead(id, err)
	})
}
