package archiving

import (
	"errors"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// intervalsPerLocalHistory makes the interval between the restore points of a shard with few accounts at least two segments.
const intervalsPerLocalHistory = 4

// restorePointRetryDelay is the wait after an upload has failed. A replica writes no image during an upload.
const restorePointRetryDelay = 30 * time.Second

// storeCostPerByte is the CPU time that the driver takes to encrypt, upload and read back a byte (journal/archive.md).
const storeCostPerByte = 5 * time.Nanosecond

// restorePointWriter uploads a replica's restorepoint.Point.
//
// The replicas take turns by the size of the shard's history, and the leader skips its turn. So they need no messages. Each alternates
// between two positions, so an interrupted upload leaves its previous restore point.
type restorePointWriter struct {
	turn   Environment
	ledger *ledger.Ledger
	// nextEpoch is the first epoch after the last upload.
	nextEpoch uint64
	// isRequested makes the next restore point due at once.
	isRequested bool
	retryTime   time.Duration
	lag         uploadLag

	// target is nil until the headers are read for the next upload.
	target *uploadTarget
	// builder is nil unless upload is that of the body.
	builder *restorepoint.Builder
	// upload is nil between two restore points.
	upload         *archive.Upload
	header         []byte
	headerLocation archive.Location
}

// uploadLag tells uploads of segments that are falling behind from those that are catching up, or have stopped.
type uploadLag struct {
	// waitingSize is that of the history after uploadedCount segments, when the last of those entered the catalog at uploadTime.
	uploadedCount int
	waitingSize   uint64
	uploadTime    time.Duration
	// growthCount is the number of consecutive segments after which waitingSize had grown.
	growthCount int
	// pointEnd is the size of the history at the start of this replica's last restore point.
	pointEnd uint64
}

// minGrowthCount exceeds the one growth that the first segment after an outage shows.
const minGrowthCount = 2

// uploadTarget selects the older of a replica's two restore points.
type uploadTarget struct {
	// replicaIndex is the replica's index in the placement.
	replicaIndex, pendingCount int
	// nextSequences has, for each of the replica's positions, the sequence that follows its header's, or 0 if it has none.
	nextSequences [2]uint64
	hasFailed     bool
}

// needsBase reports whether the replica must keep its image and local history.
func (w *restorePointWriter) needsBase() bool { return w.builder != nil && !w.builder.IsFinished() }

func (w *restorePointWriter) getEpoch() uint64 {
	return restorepoint.GetEpoch(w.ledger, w.turn.getLocalSize()/intervalsPerLocalHistory)
}

// handleTick starts no upload unless isEligible is set.
func (w *restorePointWriter) handleTick(isEligible bool) {
	if count := w.ledger.History.GetArchiveProgress().UploadedCount; count != w.lag.uploadedCount {
		waitingSize := w.ledger.History.GetSizeAfter(count)
		if w.lag.growthCount++; waitingSize <= w.lag.waitingSize {
			w.lag.growthCount = 0
		}
		w.lag.uploadedCount, w.lag.waitingSize, w.lag.uploadTime = count, waitingSize, w.turn.Now
	}
	switch {
	case w.upload == nil:
		if isEligible {
			w.startDueUpload()
		}
	case w.upload.Tick(w.turn.Now) >= timing.AlarmDelay:
		w.builder, w.upload, w.retryTime = nil, nil, w.turn.Now+restorePointRetryDelay
	case w.upload.HasRoom():
		w.turn.Background.OfferStep(w.runStep)
	case w.upload.IsVerified() && w.builder != nil:
		w.builder, w.upload = nil, archive.NewUpload(w.ledger.History.GetArchive().GetStore(), w.headerLocation)
		w.upload.Append(w.header)
		w.upload.Close()
	case w.upload.IsVerified():
		w.upload, w.nextEpoch, w.isRequested = nil, w.getEpoch()+1, false
		w.turn.Counters["archive_restore_points_uploaded"]++
	}
}

// wouldDelayDeletion reports whether segments or an image are outstanding. A restore point would upload the waiting segments a second
// time, and would suspend the image. But uploads that are falling behind may never catch up, so those delay it only until they have passed
// the replica's last one. They do not delay a requested one, since the region has none that a restore can use.
func (w *restorePointWriter) wouldDelayDeletion() bool {
	waitingSize := w.ledger.History.GetSizeAfter(w.ledger.History.GetArchiveProgress().UploadedCount)
	isOverdue := w.isRequested || w.lag.growthCount >= minGrowthCount && w.turn.Now < w.lag.uploadTime+timing.AlarmDelay &&
		w.ledger.History.GetSizeAfter(0)-waitingSize >= w.lag.pointEnd
	return (waitingSize > max(w.turn.getLocalSize()/2, archive.MaxObjectSize) && !isOverdue) || w.ledger.Files.IsWritingImage()
}

func (w *restorePointWriter) startDueUpload() {
	shard, epoch := w.ledger.GetShard(), w.getEpoch()
	position := slices.Index(w.turn.Placement[w.turn.Region][shard][:config.ReplicaCount], w.turn.Node)
	// A region that has just been restored has no restore point. An epoch falls when the interval doubles.
	isDue := int(epoch%config.ReplicaCount) == position && epoch+1 != w.nextEpoch || w.nextEpoch == 0 && w.turn.Cluster.IsClosed(w.turn.Region)
	if !isDue && !w.isRequested || position < 0 || shard >= w.ledger.CountShards() || w.turn.Now < w.retryTime || w.wouldDelayDeletion() || !restorepoint.CanBuild(w.ledger) {
		return
	}
	var sequence uint64
	if !w.updateTarget(position) {
		return
	}
	next := w.target.nextSequences
	if sequence = max(next[0], next[1], 1); next[1] < next[0] {
		position += config.ReplicaCount
	}
	w.builder = restorepoint.NewBuilder(w.ledger)
	uploadID := w.turn.Random.Uint64()
	w.lag.pointEnd = w.ledger.History.GetSizeAfter(0)
	headerLocation, bodyLocation := restorepoint.GetLocations(shard, position, uploadID)
	w.header, w.headerLocation = w.builder.EncodeHeader(w.turn.Cluster.Regions[w.turn.Region].Restore.GetID(), uploadID, sequence), headerLocation
	w.upload, w.target = archive.NewUpload(w.ledger.History.GetArchive().GetStore(), bodyLocation), nil
}

// updateTarget reports whether w.target has the headers of the replica at replicaIndex, and otherwise reads them.
func (w *restorePointWriter) updateTarget(replicaIndex int) bool {
	if target := w.target; target != nil && target.replicaIndex == replicaIndex {
		if target.pendingCount == 0 && target.hasFailed {
			w.target, w.retryTime = nil, w.turn.Now+archive.RetryDelay
		}
		return target.pendingCount == 0 && !target.hasFailed
	}
	target := &uploadTarget{replicaIndex: replicaIndex}
	w.target, target.pendingCount = target, len(target.nextSequences)
	for index := range target.nextSequences {
		location, _ := restorepoint.GetLocations(w.ledger.GetShard(), replicaIndex+index*config.ReplicaCount, 0)
		archive.ReadFirstPage(w.ledger.History.GetArchive().GetStore(), location, func(header []byte, err error) {
			if target.pendingCount--; err == nil {
				target.nextSequences[index] = restorepoint.DecodeSequence(header) + 1
			} else if !archive.IsDamage(err) {
				target.hasFailed = true
			}
		})
	}
	return false
}

func (w *restorePointWriter) runStep() (hasMore bool) {
	if w.upload == nil || !w.upload.HasRoom() {
		return false
	}
	data, err := w.builder.RunStep()
	if err != nil {
		if w.builder, w.upload = nil, nil; !errors.Is(err, restorepoint.ErrBaseReplaced) {
			w.turn.RecordFailure(err)
		}
		return false
	}
	w.turn.Counters["archive_restore_point_bytes_uploaded"] += uint64(len(data))
	w.turn.Background.ChargeDeferredWork(time.Duration(len(data)) * storeCostPerByte)
	if w.upload.Append(data); w.builder.IsFinished() {
		w.upload.Close()
	}
	return w.upload.HasRoom()
}
