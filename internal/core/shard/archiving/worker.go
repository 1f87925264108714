package archiving

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// pinDuration is how long a replica keeps what a snapshot of it needs, after the last request for that.
	pinDuration = 3 * time.Second
	// A replica with unpacedSegmentCount waiting segments exceeds the background budget by one step per tick.
	unpacedSegmentCount = 3
)

// Worker does one replica's part: it uploads the segments that the leader asks for, fills the filter, repairs, and deletes.
type Worker struct {
	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger

	// leader has asked for the segment requestedNumber, which stays requested until requestDeadline.
	leader          config.NodeID
	requestedNumber uint64
	requestDeadline time.Duration
	running         *runningUpload
	// abandoned has the uploads of segments that the catalog has from another replica, until their objects are deleted.
	abandoned     []*archive.SegmentUpload
	pinnedUntil   time.Duration
	restorePoints restorePointWriter
	repairer      repairer
}

type runningUpload struct {
	builder *lookup.SegmentBuilder
	upload  *archive.SegmentUpload
	// isReported means that the leader has been told of the verification.
	isReported bool
}

// NewWorker returns the idle Worker of a replica.
func NewWorker(environment Environment, messages *outbox.Outbox, state *ledger.Ledger) *Worker {
	return &Worker{
		turn: environment, outbox: messages, ledger: state, restorePoints: restorePointWriter{turn: environment, ledger: state},
		repairer: repairer{turn: environment, outbox: messages, ledger: state},
	}
}

// PinBase is called for each request of a replica that fetches a snapshot's history.
func (w *Worker) PinBase() {
	w.pinnedUntil = w.turn.Now + pinDuration
	w.ledger.Files.SetBasePinned(true)
}

// ReceiveRequest starts or continues an upload. A replica that cannot do so yet does not reply.
func (w *Worker) ReceiveRequest(leader config.NodeID, request *wire.SegmentUpload) {
	w.leader, w.requestedNumber, w.requestDeadline = leader, request.Number, w.turn.Now+2*timing.ReplyTimeout
	if w.updateUpload() {
		w.sendReply()
	}
}

func (w *Worker) sendReply() {
	reply := &wire.SegmentUpload{Shard: uint32(w.ledger.GetShard()), Number: w.requestedNumber, IsReply: true}
	if w.running.isReported = w.running.upload.IsVerified(); w.running.isReported {
		reply.Objects = w.running.builder.Objects
	}
	sendMessage(w.outbox, w.leader, reply)
}

// updateUpload reports whether w.running is the requested upload, and may continue. It is kept until its segment is in the catalog.
func (w *Worker) updateUpload() bool {
	progress, cache := w.ledger.History.GetArchiveProgress(), w.ledger.History.GetArchive()
	if w.running != nil && w.running.builder.Objects.Number < uint64(progress.UploadedCount) {
		objects := w.running.builder.Objects
		committed, err := w.ledger.History.DescribeSegment(int(objects.Number))
		if w.turn.RecordFailure(err); err == nil && committed.UploadID != objects.UploadId {
			w.turn.Counters["archive_uploads_abandoned"]++
			w.abandoned = append(w.abandoned, w.running.upload)
		}
		w.running = nil
	}
	if cache == nil || w.turn.Now >= w.requestDeadline || !w.ledger.Files.IsCurrent() ||
		w.requestedNumber != uint64(progress.UploadedCount) || progress.UploadedCount == progress.SealedCount {
		return false
	}
	if w.running == nil {
		location := archive.Location{Shard: w.ledger.GetShard(), Number: w.requestedNumber, UploadID: w.turn.Random.Uint64()}
		w.running = &runningUpload{builder: w.ledger.Index.NewSegmentBuilder(location.UploadID), upload: archive.NewSegmentUpload(cache.GetStore(), location)}
	}
	return true
}

// ReceiveChunk takes a message with a Chunk from another region.
func (w *Worker) ReceiveChunk(from config.NodeID, message *wire.SegmentUpload) {
	if message.IsReply {
		w.repairer.receiveChunk(message.Chunk)
	} else {
		w.repairer.serveChunk(from, message.Chunk)
	}
}

// Tick offers the steps of the upload and of the filter to the background budget, and deletes what it may.
// The replica starts a restore point only if it isHealthyFollower.
func (w *Worker) Tick(isLeader, isHealthyFollower bool) {
	if w.ledger.History.GetArchive() != nil {
		// A restore point pins the local history, so the segments that a new image covers are deleted first.
		if count := w.ledger.Files.DeleteSegments(); count > 0 {
			w.turn.Counters["archive_segments_deleted"] += uint64(count)
		}
		w.restorePoints.handleTick(isHealthyFollower)
	}
	w.ledger.Files.SetBasePinned(w.turn.Now < w.pinnedUntil || w.restorePoints.needsBase())
	if w.ledger.History.GetArchive() == nil {
		if w.ledger.History.GetArchiveProgress().Horizon > 0 {
			w.turn.RaiseAlarm(fmt.Sprintf("shard %d has archived history, but this node has no archive", w.ledger.GetShard()))
		}
		return
	}
	if w.updateUpload() {
		w.continueUpload()
	}
	w.abandoned = slices.DeleteFunc(w.abandoned, func(upload *archive.SegmentUpload) bool { return upload.DeleteObjects(w.turn.Now) })
	w.repairer.handleTick(isLeader)
	if w.ledger.Index.HasFilterStep() {
		w.turn.Background.OfferStep(w.runFilterStep)
	}
}

func (w *Worker) continueUpload() {
	upload := w.running.upload
	if upload.Tick(w.turn.Now) >= timing.AlarmDelay {
		w.turn.RaiseAlarm("uploads to the archive are failing, so history stays on the disk")
	}
	if progress := w.ledger.History.GetArchiveProgress(); progress.SealedCount-progress.UploadedCount >= unpacedSegmentCount {
		w.runUploadStep()
	}
	if upload.HasRoom() {
		w.turn.Background.OfferStep(w.runUploadStep)
	} else if upload.IsVerified() && !w.running.isReported {
		w.sendReply()
	}
}

func (w *Worker) runUploadStep() (hasMore bool) {
	builder, upload := w.running.builder, w.running.upload
	if !upload.HasRoom() {
		return false
	}
	section, data, err := builder.RunStep()
	if w.turn.RecordFailure(err); err != nil {
		return false
	}
	w.turn.Counters["archive_bytes_uploaded"] += uint64(len(data))
	if upload.Append(section, data); builder.IsFinished() {
		upload.Close()
	}
	return upload.HasRoom()
}

func (w *Worker) runFilterStep() (hasMore bool) {
	err := w.ledger.Index.RunFilterStep()
	w.turn.RecordFailure(archive.IgnoreMiss(err))
	return err == nil && w.ledger.Index.HasFilterStep()
}
