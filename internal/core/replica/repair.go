package replica

import (
	"fmt"
	"math/rand/v2"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/shard"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/diskrepair"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// A suspended replica waits for a peer's blocks before it tries to run without them. The wait grows with the age of the damage,
	// up to maxRepairWait.
	maxRepairWait  = 10 * time.Second
	damageScanSize = 16 << 20
)

// repairer finds and repairs a node's damaged files (journal/disk-repair.md).
//
// The scrub finds most damage, which is then repaired under the running replica. Any other reader may have been halfway
// through an entry, so its replica is suspended, and resumes from its last checkpoint as if it alone had crashed. It
// keeps its Raft ID, votes and entries, and serves blocks meanwhile, so any number of replicas can be damaged at once.
type repairer struct {
	*turn.Context
	options *Options
	disk    *disk
	outbox  *outbox.Outbox
	// shards is Host.shards, which only owner changes.
	shards []*shard.Replica
	owner  replicaOwner

	scrubber *diskrepair.Scrubber
	fetcher  *diskrepair.Fetcher
	// scopes has the files and the disk work of each hosted shard.
	scopes map[int]*storage.Scope
	// suspended is indexed by shard.
	suspended []*suspendedReplica
}

// replicaOwner is what a repairer uses of its Host.
type replicaOwner interface {
	getLedgerOptions(shard int) ledger.Options
	// stopReplica closes an open replica, and returns the state from which resumeReplica opens and starts it again.
	stopReplica(shard int) *raftgroup.Stored
	resumeReplica(shard int, stored *raftgroup.Stored) error
}

// suspendedReplica is a hosted replica of a shard that is not open.
type suspendedReplica struct {
	stored      *raftgroup.Stored
	damaged     checkpoint.DamagedFiles
	suspendTime time.Duration
	// isClosed means that its files are closed and stored is durable.
	isClosed bool
	// scanCount is the number of running calls of scanForDamage.
	scanCount int
}

func newRepairer(context *turn.Context, options *Options, opened *disk, messages *outbox.Outbox, shards []*shard.Replica, owner replicaOwner) *repairer {
	r := &repairer{
		Context: context, options: options, disk: opened, outbox: messages, shards: shards, owner: owner,
		scopes: map[int]*storage.Scope{}, suspended: make([]*suspendedReplica, len(shards)),
	}
	for _, name := range []string{"disk_damages", "history_repairs", "index_rebuilds", "image_rebuilds", "wal_repairs", "replicas_rebuilt"} {
		r.Counters[name] = 0 // A series that starts at 1 shows no increase.
	}
	r.scrubber = diskrepair.NewScrubber(diskrepair.ScrubberOptions{
		FS: options.FS, Scheduler: options.Scheduler, Counters: r.Counters, StepInterval: r.Tuning.ScrubInterval,
		Random:     rand.New(rand.NewPCG(uint64(options.Clock.WallTime()), uint64(r.Node))),
		ListRanges: r.listFileRanges, OnDamage: r.repairInPlace,
	})
	r.fetcher = diskrepair.NewFetcher(diskrepair.FetcherOptions{
		FS: options.FS, Scheduler: options.Scheduler, Logger: r.Logger, Counters: r.Counters, SendRequest: r.sendBlockRequest,
	})
	return r
}

func (r *repairer) listFileRanges() []storage.FileRange {
	ranges := r.disk.wal.AppendRanges(nil)
	for _, shard := range r.shards {
		if shard != nil {
			ranges = shard.Files.AppendFileRanges(ranges)
		}
	}
	return ranges
}

func (r *repairer) logDamage(damage *storage.DamageError) {
	r.Counters["disk_damages"]++
	r.Logger.Error("found damaged data; repairing", "error", damage)
}

func (r *repairer) logRepair(counter string, damage *storage.DamageError) {
	r.Counters[counter]++
	r.Logger.Info("repaired a file locally", "file", damage.Name)
}

func (r *repairer) logCorrectedBits() {
	if count := uint64(r.disk.wal.CountCorrectedBits()); count > 0 {
		r.Counters["disk_damages"] += count
		r.Counters["wal_repairs"] += count
		r.Logger.Error("corrected flipped bits in the write-ahead log", "bit_count", count)
	}
}

// repairInPlace handles damage that has interrupted no work of its replica.
func (r *repairer) repairInPlace(damage *storage.DamageError) {
	switch shard, kind, _ := checkpoint.ParseFileName(damage.Name); {
	case r.disk.wal.SupersedeFile(damage.Name, func() { r.logRepair("wal_repairs", damage) }):
	case kind == checkpoint.FileHistory && damage.IsUnlinked():
		r.shards[shard].History.FindHistoryLog(damage.Name).RestoreFile(func() { r.logRepair("history_repairs", damage) })
	case kind == checkpoint.FileHistory:
		if !r.fetcher.AddDamage(shard, damage, r.Now) {
			return
		}
	case kind == checkpoint.FileImage:
		r.Counters["image_rebuilds"]++
		r.shards[shard].Files.DiscardImage()
		r.shards[shard].GetGroup().StartCheckpoint()
	default:
		r.RecordFailure(damage) // No entry can be applied without the whole index.
		return
	}
	r.logDamage(damage)
}

// recoverFromDamage suspends the replicas whose readers have failed, and reports whether the host can continue.
func (r *repairer) recoverFromDamage() bool {
	if r.Err == nil || turn.FindShardDamage(r.Err) == nil {
		return r.Err == nil
	}
	// A reader carries on after a failure, so what it has produced may be wrong. Every message tolerates loss.
	r.Err = nil
	r.outbox.DiscardAll()
	for _, damage := range r.Damages {
		r.suspendForRepair(damage)
	}
	r.Damages = nil
	return r.Err == nil
}

func (r *repairer) suspendForRepair(damage *storage.DamageError) {
	shard, kind, _ := checkpoint.ParseFileName(damage.Name)
	if r.shards[shard] != nil {
		logs := r.listHistoryLogs(shard)
		stored := r.owner.stopReplica(shard)
		r.closeSuspended(shard, &suspendedReplica{stored: stored}, logs)
	}
	r.logDamage(damage)
	switch suspended := r.suspended[shard]; {
	case suspended == nil: // The replica has been deleted in this turn.
	case kind == checkpoint.FileHistory:
		if r.fetcher.AddDamage(shard, damage, r.Now) {
			r.scanForDamage(shard, suspended, damage.Name, damage.End)
		}
	case kind == checkpoint.FileIndex && !suspended.damaged.Index:
		r.Counters["index_rebuilds"]++
		suspended.damaged.Index = true
	case kind == checkpoint.FileImage:
		r.Counters["image_rebuilds"]++
		suspended.damaged.Image = true
	case kind == checkpoint.FileFilter && !suspended.damaged.Filter:
		r.Counters["index_rebuilds"]++
		suspended.damaged.Filter = true
	case kind == checkpoint.FileArchive:
		r.Counters["archive_unhandled_misses"]++
	}
}

// scanForDamage adds the damage from start on to the repairs, until damageScanSize bytes in a row are intact. A reader stops at the first
// damaged block, so each further one would cost another suspension and replay.
func (r *repairer) scanForDamage(shard int, suspended *suspendedReplica, name string, start int64) {
	_, files := suspended.stored.GetCheckpoint()
	state, err := ledger.FindLogState(r.owner.getLedgerOptions(shard), files, name)
	end := min(state.GetFileSize(), start+damageScanSize)
	if r.RecordFailure(err); start >= end {
		return
	}
	var damages []*storage.DamageError
	suspended.scanCount++
	r.options.Scheduler.Schedule(storage.LaneBulk, func() (err error) {
		damages, err = storage.FindLogDamages(r.options.FS, name, start, end)
		return err
	}, func() {
		if suspended.scanCount--; r.suspended[shard] == suspended && len(damages) > 0 {
			for _, damage := range damages {
				r.fetcher.AddDamage(shard, damage, r.Now)
			}
			r.scanForDamage(shard, suspended, name, end)
		}
	})
}

// listHistoryLogs returns the history logs of shard that are open.
func (r *repairer) listHistoryLogs(shard int) (logs []*storage.Log) {
	if running := r.shards[shard]; running != nil {
		for index := range running.History.CountLogs() {
			logs = append(logs, running.History.GetLog(index).File)
		}
	} else if scope := r.scopes[shard]; scope != nil {
		logs = scope.ListKeptLogs()
	}
	return logs
}

// countPendingRepairs returns the number of files and ranges that a restart of this node or of a peer could find missing.
func (r *repairer) countPendingRepairs() int {
	count := r.fetcher.CountPending() + r.disk.wal.CountDamagedFiles()
	for shard := range r.shards {
		for _, log := range r.listHistoryLogs(shard) {
			if log.IsRestoring() {
				count++
			}
		}
	}
	return count
}

func (r *repairer) repairTruncatedLogs() {
	for shard := range r.shards {
		for _, log := range r.listHistoryLogs(shard) {
			for _, damage := range log.TakeTruncations() {
				r.repairInPlace(damage)
			}
		}
	}
}

// closeSuspended closes the files of a replica that has stopped, or has failed to open.
func (r *repairer) closeSuspended(shard int, suspended *suspendedReplica, historyLogs []*storage.Log) {
	r.Counters["replica_suspensions"]++
	r.suspended[shard], suspended.suspendTime, suspended.isClosed = suspended, r.Now, false
	// Opening removes the files that only an older checkpoint needs, so the newest must be durable first.
	r.scopes[shard].Stop(historyLogs, func() { r.disk.wal.AfterSync(func() { suspended.isClosed = true }) })
}

// openShard opens the ledger of a replica. If its files are damaged, it suspends the replica and returns nil. mayBlock allows a short replay.
func (r *repairer) openShard(shard int, stored *raftgroup.Stored, mayBlock bool) (*ledger.Ledger, error) {
	scope := storage.NewScope(r.options.FS, r.options.Scheduler)
	scope.OnDamage, r.scopes[shard] = r.RecordFailure, scope
	options, suspended := r.owner.getLedgerOptions(shard), r.suspended[shard]
	options.FS, options.Scheduler, r.suspended[shard] = scope, scope, nil
	if suspended == nil {
		suspended = &suspendedReplica{stored: stored}
	}
	state, files := stored.GetCheckpoint()
	opened, err := ledger.OpenWithoutReplay(options, state, files, suspended.damaged)
	if err == nil && mayBlock && opened.Files.EstimateReplayWork() <= r.Tuning.MaxBlockingReplay {
		err = archive.IgnoreMiss(opened.Files.FinishReplay())
	}
	if damage := turn.FindShardDamage(err); damage != nil {
		r.closeSuspended(shard, suspended, nil)
		r.suspendForRepair(damage)
		return nil, nil
	}
	return opened, err
}

// closeDeletedShard ends the repairs and the disk work of a replica whose files will be deleted, and then calls done.
func (r *repairer) closeDeletedShard(shard int, done func()) {
	r.suspended[shard] = nil
	r.fetcher.CancelShard(shard)
	r.scopes[shard].Stop(nil, done)
	delete(r.scopes, shard)
}

func (r *repairer) isSuspended(group int) bool {
	return r.IsShardGroup(group) && r.suspended[group] != nil
}

func (r *repairer) offerScrubStep() {
	if r.scrubber.IsDue(r.Now) {
		r.Background.OfferStep(func() bool {
			r.repairTruncatedLogs()
			r.scrubber.HandleTick(r.Now)
			return false
		})
	}
}

func (r *repairer) handleTick() {
	for shard, suspended := range r.suspended {
		name, detectionTime, isPending := r.fetcher.GetOldestDamage(shard)
		if isPending && r.Now-detectionTime > timing.AlarmDelay {
			r.RaiseAlarm(fmt.Sprintf("file %s is damaged, and its repair from another replica has not finished", name))
		}
		if suspended == nil || !suspended.isClosed || suspended.scanCount > 0 {
			continue
		}
		if wait := min(max(suspended.suspendTime-detectionTime, timing.ReplyTimeout), maxRepairWait); !isPending || r.Now >= suspended.suspendTime+wait {
			r.RecordFailure(r.owner.resumeReplica(shard, suspended.stored))
		}
	}
	r.fetcher.HandleTick(r.Now)
}

func (r *repairer) sendBlockRequest(request *wire.BlockRange) {
	for _, node := range r.GetShardNodes(r.Region, int(request.Shard)) {
		if node != r.Node {
			envelope := r.outbox.GetEnvelope(node, false)
			envelope.BlockRequests = append(envelope.BlockRequests, request)
		}
	}
}

func (r *repairer) receiveBlockMessages(from config.NodeID, envelope *wire.Envelope) {
	for _, request := range envelope.BlockRequests {
		blocks, err := r.copyBlocks(request)
		if damage := storage.FindDamage(err); damage == nil {
			r.RecordFailure(err)
		} else {
			r.repairInPlace(damage)
		}
		if request.Blocks = blocks; len(blocks) > 0 {
			reply := r.outbox.GetEnvelope(from, true)
			reply.BlockReplies = append(reply.BlockReplies, request)
		}
	}
	for _, reply := range envelope.BlockReplies {
		r.fetcher.ReceiveReply(reply)
	}
}

func (r *repairer) copyBlocks(request *wire.BlockRange) ([]byte, error) {
	switch shard, end := int(request.Shard), diskrepair.GetReplyEnd(request); {
	case r.Err != nil || shard >= len(r.shards):
	case r.shards[shard] != nil:
		return r.shards[shard].History.CopyBlocks(request.FileName, request.Start, end)
	case r.isSuspended(int(request.Shard)):
		_, files := r.suspended[shard].stored.GetCheckpoint()
		return ledger.CopyClosedBlocks(r.owner.getLedgerOptions(shard), files, request.FileName, request.Start, end)
	}
	return nil, nil
}
