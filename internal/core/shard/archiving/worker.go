package archiving

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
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
	// retentionPassInterval is the time between two attempts to retain the open holds that a failing store has.
	retentionPassInterval = 2 * time.Second
)

// Worker does one replica's part: it uploads the segments that the leader asks for, fills the filter, repairs, and deletes.
type Worker struct {
	// PostponesMirror is set for a few seconds of a catch-up. The mirror has a backlog of the whole partition then, which can wait.
	PostponesMirror bool

	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger

	// leader has asked for the segment requestedNumber, which stays requested until requestDeadline.
	leader          config.NodeID
	requestedNumber uint64
	requestDeadline time.Duration
	running         *runningUpload
	// replaced has the earlier uploads of the running segment. The leader may still commit one.
	replaced []*runningUpload
	// abandoned has the uploads of segments that the catalog has from another upload, until their objects are deleted.
	abandoned                           []*archive.SegmentUpload
	pinnedUntil                         time.Duration
	restorePoints                       restorePointWriter
	repairer                            repairer
	checker                             uploadChecker
	deleter                             deleter
	filterCopier                        filterCopier
	filterChecker                       filterChecker
	mirror                              mirrorWriter
	mirrorGuard                         mirrorGuard
	filterWorkingSet, rebuildWorkingSet archive.WorkingSet
	holdWorkingSet                      archive.WorkingSet
	// nextRetentionTime is the earliest start of another pass over the open holds.
	nextRetentionTime time.Duration
}

type runningUpload struct {
	builder *lookup.SegmentBuilder
	upload  *archive.SegmentUpload
	// isReported means that the leader has been told of the verification.
	isReported bool
	// failureDuration is the last result of upload.Tick.
	failureDuration time.Duration
	// A reported upload that is not in the catalog at checkTime is read again, by check.
	checkTime time.Duration
	check     *archive.Check
}

// NewWorker returns the idle Worker of a replica.
func NewWorker(environment Environment, messages *outbox.Outbox, state *ledger.Ledger) *Worker {
	calls := &mirrorCalls{turn: environment, outbox: messages, ledger: state, regions: listMirrorRegions(nil, environment.Topology)}
	worker := &Worker{
		mirror:      mirrorWriter{mirrorCopier: mirrorCopier{turn: environment, ledger: state, calls: calls, maxWindow: maxWriterWindow}},
		mirrorGuard: mirrorGuard{mirrorCopier: mirrorCopier{turn: environment, ledger: state, calls: calls, maxWindow: maxGuardWindow}},
		turn:        environment, outbox: messages, ledger: state, restorePoints: restorePointWriter{turn: environment, ledger: state},
		repairer: repairer{
			turn: environment, outbox: messages, ledger: state, rebuilder: rebuilder{turn: environment, ledger: state, conflicts: map[uint64]bool{}},
			mirror: calls,
		},
		checker: uploadChecker{turn: environment, outbox: messages, ledger: state}, deleter: deleter{turn: environment, ledger: state},
		filterCopier: filterCopier{turn: environment, outbox: messages, ledger: state}, filterChecker: filterChecker{turn: environment, ledger: state},
	}
	worker.mirror.onDamage = worker.mirror.markIncomplete
	return worker
}

// RequestRestorePoint is called after a split, since a restore cannot use the earlier restore points.
func (w *Worker) RequestRestorePoint() {
	w.restorePoints.builder, w.restorePoints.upload, w.restorePoints.isRequested = nil, nil, true
}

// PinBase is called for each request of a replica that fetches a snapshot's history.
func (w *Worker) PinBase() {
	w.pinnedUntil = w.turn.Now + pinDuration
	w.ledger.Files.SetBasePinned(true)
}

// ReceiveRequest starts or continues an upload, a check, or a copy of the filter or to a mirror.
// A replica that cannot upload does not reply, so the leader asks another.
func (w *Worker) ReceiveRequest(leader config.NodeID, request *wire.SegmentUpload) {
	if request.MirrorChunk != nil {
		w.mirror.calls.receiveChunk(leader, request.MirrorChunk)
		return
	}
	if request.FilterChunk != nil {
		w.filterCopier.receiveChunk(leader, request.FilterChunk)
		return
	}
	if request.Checked != nil {
		w.checker.receiveRequest(leader, request.Checked)
		return
	}
	w.leader, w.requestedNumber, w.requestDeadline = leader, request.Number, w.turn.Now+2*timing.ReplyTimeout
	if w.updateUpload() && w.running.failureDuration < timing.ReplyTimeout {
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
		committed, err := w.ledger.History.DescribeSegment(int(w.running.builder.Objects.Number))
		w.turn.RecordFailure(err)
		for _, own := range append(w.replaced, w.running) {
			if err == nil && committed.UploadID != own.builder.Objects.UploadId {
				w.turn.Counters["archive_uploads_abandoned"]++
				w.abandoned = append(w.abandoned, own.upload)
			}
		}
		w.running, w.replaced = nil, nil
	}
	if cache == nil || w.turn.Now >= w.requestDeadline || !w.ledger.Files.IsCurrent() ||
		w.requestedNumber != uint64(progress.UploadedCount) || progress.UploadedCount == progress.SealedCount {
		return false
	}
	if w.running == nil {
		w.startUpload()
	}
	return true
}

func (w *Worker) startUpload() {
	location := archive.Location{Shard: w.ledger.GetShard(), Number: w.requestedNumber, UploadID: w.turn.Random.Uint64()}
	w.running = &runningUpload{
		builder: w.ledger.Index.NewSegmentBuilder(location.UploadID), upload: archive.NewSegmentUpload(w.ledger.History.GetArchive().GetStore(), location),
	}
	w.running.builder.Objects.HasWideFilterKeys = w.turn.ClusterVersion >= version.V7
}

// ReceiveChunk takes a message with a Chunk from another region.
func (w *Worker) ReceiveChunk(from config.NodeID, message *wire.SegmentUpload) {
	if message.IsReply {
		w.repairer.receiveChunk(from.Region(), message.Chunk)
	} else {
		w.repairer.serveChunk(from, message.Chunk)
	}
}

// Tick offers the steps of the upload and of the filter to the background budget, and deletes what it may.
// isHealthy means that no comparison has found the replica to differ from another.
func (w *Worker) Tick(isLeader, isHealthy bool) {
	if w.ledger.History.GetArchive() != nil {
		// A restore point pins the local history, so the segments that a new image covers are deleted first.
		w.deleter.handleTick(w.mirrorGuard.getDeletionLimit())
		w.restorePoints.handleTick(!isLeader && isHealthy && !w.deleter.isAboutToDelete())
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
	w.checker.handleTick()
	w.filterCopier.handleTick()
	w.filterChecker.handleTick(isLeader)
	if w.mirror.calls.updateRegions() {
		w.mirror.restartSearch()
		w.mirror.needsPass = true
		w.mirrorGuard.queue, w.mirrorGuard.queuedCount, w.mirrorGuard.regionIndex = nil, 0, 0
	}
	w.mirror.calls.handleTick()
	if !w.PostponesMirror {
		w.mirrorGuard.handleTick(isLeader)
		w.mirror.handleTick(isLeader)
	}
	w.repairer.handleTick(isLeader, isHealthy)
	w.runUnpacedSteps()
	if w.ledger.Index.HasFilterStep() {
		w.turn.Background.OfferStep(w.runFilterStep)
	}
	if w.hasRebuildStep() {
		w.turn.Background.OfferStep(w.runRebuildStep)
	}
	if w.turn.Now >= w.nextRetentionTime && w.ledger.Index.HasRetentionStep() {
		w.turn.Background.OfferStep(w.runRetentionStep)
	}
}

// runUnpacedSteps advances what the deletion of history waits for, while that is behind. A busy node's budget lets an image take minutes.
func (w *Worker) runUnpacedSteps() {
	for count := w.ledger.Files.CountUnpacedSteps(w.turn.getLocalSize()); count > 0 && w.turn.Err == nil; count-- {
		w.restorePoints.runStep()
		if w.ledger.Index.HasFilterStep() {
			w.runFilterStep()
		}
		if !w.ledger.Index.RetainedHolds.IsScanned() {
			w.runRetentionStep()
		}
		w.turn.RecordFailure(w.ledger.Files.RunFileStep())
	}
}

func (w *Worker) continueUpload() {
	upload := w.running.upload
	if w.running.failureDuration = upload.Tick(w.turn.Now); w.running.failureDuration >= timing.AlarmDelay {
		w.turn.RaiseAlarm("uploads to the archive are failing, so history stays on the disk")
	}
	if progress := w.ledger.History.GetArchiveProgress(); progress.SealedCount-progress.UploadedCount >= unpacedSegmentCount {
		w.runUploadStep()
	}
	if upload.HasRoom() {
		w.turn.Background.OfferStep(w.runUploadStep)
	} else if upload.IsVerified() {
		if !w.running.isReported {
			w.sendReply()
		}
		w.checkOwnUpload()
	}
}

// checkOwnUpload replaces an upload that this node's store no longer has, as after a mount over the directory that received it.
func (w *Worker) checkOwnUpload() {
	switch own := w.running; {
	case own.checkTime == 0 || own.check != nil && own.check.IsComplete():
		own.checkTime, own.check = w.turn.Now+timing.ReplyTimeout, nil
	case w.turn.Now < own.checkTime:
	case own.check == nil:
		segment, _ := w.ledger.History.DescribeUpload(own.builder.Objects)
		own.check = archive.StartCheck(w.ledger.History.GetArchive().GetStore(), nil, segment)
	case archive.IsDamage(own.check.Err):
		w.replaced = append(w.replaced, own)
		w.startUpload()
	default:
		own.check.Tick(w.turn.Now)
	}
}

func (w *Worker) runUploadStep() (hasMore bool) {
	return appendSegmentStep(w.turn, w.running.builder, w.running.upload)
}

// appendSegmentStep is a background.Step that moves the next bytes of builder to upload.
func appendSegmentStep(environment Environment, builder *lookup.SegmentBuilder, upload *archive.SegmentUpload) (hasMore bool) {
	if !upload.HasRoom() {
		return false
	}
	section, data, err := builder.RunStep()
	if environment.RecordFailure(err); err != nil {
		return false
	}
	environment.Counters["archive_bytes_uploaded"] += uint64(len(data))
	if upload.Append(section, data); builder.IsFinished() {
		upload.Close()
	}
	return upload.HasRoom()
}

func (w *Worker) runFilterStep() (hasMore bool) {
	err := w.ledger.History.GetArchive().RunAttempt(&w.filterWorkingSet, w.ledger.Index.RunFilterStep)
	if miss := archive.FindMiss(err); miss != nil && (miss.IsFailing || miss.IsSlow) {
		w.filterCopier.isNeeded = true
	}
	w.turn.RecordFailure(archive.IgnoreMiss(err))
	return err == nil && w.ledger.Index.HasFilterStep()
}

// hasRebuildStep is false while the filter is incomplete, since a replica needs that one first.
func (w *Worker) hasRebuildStep() bool {
	return w.turn.ClusterVersion >= version.V7 && w.ledger.Index.HasRebuildStep() && w.ledger.Files.IsCurrent() && w.ledger.Index.HasCompleteFilter()
}

func (w *Worker) runRebuildStep() (hasMore bool) {
	if !w.hasRebuildStep() {
		return false
	}
	err := w.ledger.History.GetArchive().RunAttempt(&w.rebuildWorkingSet, w.ledger.Index.RunRebuildStep)
	w.turn.RecordFailure(archive.IgnoreMiss(err))
	return err == nil && w.hasRebuildStep()
}

func (w *Worker) runRetentionStep() (hasMore bool) {
	if !w.ledger.Files.IsCurrent() {
		return false
	}
	var isPassOver bool
	err := w.ledger.History.GetArchive().RunAttempt(&w.holdWorkingSet, func() (err error) {
		isPassOver, err = w.ledger.Index.RunRetentionStep(w.ledger.Holds.OpenHolds)
		return err
	})
	if w.turn.RecordFailure(archive.IgnoreMiss(err)); isPassOver {
		w.nextRetentionTime = w.turn.Now + retentionPassInterval
	}
	return err == nil && !isPassOver
}

// CountUnmirroredSegments returns, on a leader, an upper bound on the deleted segments that the store of the next region lacks.
// It is 0 with one other region, whose retirement leaves no mirror.
func (w *Worker) CountUnmirroredSegments() int {
	switch mirror := &w.mirror; {
	case w.ledger.History.GetArchive() == nil || len(w.turn.OtherMembers) < 2:
		return 0
	case mirror.needsPass || mirror.calls.drainingLifecycle != mirror.calls.findDrainingLifecycle():
		return w.ledger.History.GetArchiveProgress().Horizon
	case mirror.uncheckedCount > 0:
		return mirror.uncheckedCount
	case mirror.hasSentAll && mirror.isRetryDue:
		return len(mirror.incomplete) + min(len(mirror.queue), 1)
	case mirror.hasSentAll:
		return len(mirror.incomplete)
	case mirror.searchTime == 0 || mirror.searchStart < mirror.searchLimit:
		return w.ledger.History.GetArchiveProgress().DeletedCount
	default:
		return mirror.unsentCount + min(len(mirror.queue), 1)
	}
}
