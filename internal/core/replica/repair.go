package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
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

// repairState is the state with which a node repairs damaged files (journal/disk-repair.md).
//
// The scrub finds most damage, which is then repaired under the running replica. Any other reader may have been halfway
// through an entry, so its replica is suspended, and resumes from its last checkpoint as if it alone had crashed. It
// keeps its Raft ID, votes and entries, and serves blocks meanwhile, so any number of replicas can be damaged at once.
type repairState struct {
	scrubber *diskrepair.Scrubber
	fetcher  *diskrepair.Fetcher
	// suspended is indexed by shard.
	suspended []*suspendedReplica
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

func (h *Host) newRepairState() repairState {
	for _, name := range []string{"disk_damages", "history_repairs", "index_rebuilds", "image_rebuilds", "wal_repairs", "replicas_rebuilt"} {
		h.Counters[name] = 0 // A series that starts at 1 shows no increase.
	}
	return repairState{
		suspended: make([]*suspendedReplica, h.ShardCount),
		scrubber: diskrepair.NewScrubber(diskrepair.ScrubberOptions{
			FS: h.options.FS, Scheduler: h.options.Scheduler, Counters: h.Counters, StepInterval: h.Tuning.ScrubInterval,
			Random:     rand.New(rand.NewPCG(uint64(h.options.Clock.WallTime()), uint64(h.Node))),
			ListRanges: h.listFileRanges, OnDamage: h.repairInPlace,
		}),
		fetcher: diskrepair.NewFetcher(diskrepair.FetcherOptions{
			FS: h.options.FS, Scheduler: h.options.Scheduler, Logger: h.Logger, Counters: h.Counters, SendRequest: h.sendBlockRequest,
		}),
	}
}

func (h *Host) listFileRanges() []storage.FileRange {
	ranges := h.disk.wal.AppendRanges(nil)
	for _, shard := range h.shards {
		if shard != nil {
			ranges = shard.Files.AppendFileRanges(ranges)
		}
	}
	return ranges
}

func (h *Host) logDamage(damage *storage.DamageError) {
	h.Counters["disk_damages"]++
	h.Logger.Error("found damaged data; repairing", "error", damage)
}

func (h *Host) logRepair(counter string, damage *storage.DamageError) {
	h.Counters[counter]++
	h.Logger.Info("repaired a file locally", "file", damage.Name)
}

func (h *Host) logCorrectedBits() {
	if count := uint64(h.disk.wal.CountCorrectedBits()); count > 0 {
		h.Counters["disk_damages"] += count
		h.Counters["wal_repairs"] += count
		h.Logger.Error("corrected flipped bits in the write-ahead log", "bit_count", count)
	}
}

// repairInPlace handles damage that has interrupted no work of its replica.
func (h *Host) repairInPlace(damage *storage.DamageError) {
	switch shard, kind, _ := checkpoint.ParseFileName(damage.Name); {
	case h.disk.wal.SupersedeFile(damage.Name, func() { h.logRepair("wal_repairs", damage) }):
	case kind == checkpoint.FileHistory && damage.IsUnlinked():
		h.shards[shard].History.FindHistoryLog(damage.Name).RestoreFile(func() { h.logRepair("history_repairs", damage) })
	case kind == checkpoint.FileHistory:
		if !h.repair.fetcher.AddDamage(shard, damage, h.Now) {
			return
		}
	case kind == checkpoint.FileImage:
		h.Counters["image_rebuilds"]++
		h.shards[shard].Files.DiscardImage()
		h.shards[shard].GetGroup().StartCheckpoint()
	default:
		h.RecordFailure(damage) // No entry can be applied without the whole index.
		return
	}
	h.logDamage(damage)
}

// recoverFromDamage suspends the replicas whose readers have failed, and reports whether the host can continue.
func (h *Host) recoverFromDamage() bool {
	if h.Err == nil || turn.FindShardDamage(h.Err) == nil {
		return h.Err == nil
	}
	// A reader carries on after a failure, so what it has produced may be wrong. Every message tolerates loss.
	h.Err = nil
	h.outbox.DiscardAll()
	for _, damage := range h.Damages {
		h.suspendForRepair(damage)
	}
	h.Damages = nil
	return h.Err == nil
}

func (h *Host) suspendForRepair(damage *storage.DamageError) {
	shard, kind, _ := checkpoint.ParseFileName(damage.Name)
	if running := h.shards[shard]; running != nil {
		stored := h.startup.stored[shard] // A merge of the index can fail before the replica starts.
		if running.GetGroup() != nil {
			var err error
			stored, err = running.GetGroup().Suspend()
			h.RecordFailure(err)
		}
		logs := h.listHistoryLogs(shard)
		h.closeShard(shard)
		h.replicas = slices.DeleteFunc(h.replicas, func(replica groupReplica) bool { return replica == running })
		h.closeSuspended(shard, &suspendedReplica{stored: stored}, logs)
	}
	h.logDamage(damage)
	switch suspended := h.repair.suspended[shard]; {
	case suspended == nil: // The replica has been deleted in this turn.
	case kind == checkpoint.FileHistory:
		if h.repair.fetcher.AddDamage(shard, damage, h.Now) {
			h.scanForDamage(shard, suspended, damage.Name, damage.End)
		}
	case kind == checkpoint.FileIndex && !suspended.damaged.Index:
		h.Counters["index_rebuilds"]++
		suspended.damaged.Index = true
	case kind == checkpoint.FileImage:
		h.Counters["image_rebuilds"]++
		suspended.damaged.Image = true
	case kind == checkpoint.FileFilter && !suspended.damaged.Filter:
		h.Counters["index_rebuilds"]++
		suspended.damaged.Filter = true
	case kind == checkpoint.FileArchive:
		h.Counters["archive_unhandled_misses"]++
	}
}

// scanForDamage adds the damage from start on to the repairs, until damageScanSize bytes in a row are intact. A reader stops at the first
// damaged block, so each further one would cost another suspension and replay.
func (h *Host) scanForDamage(shard int, suspended *suspendedReplica, name string, start int64) {
	_, files := suspended.stored.GetCheckpoint()
	state, err := ledger.FindLogState(h.getLedgerOptions(shard), files, name)
	end := min(state.GetFileSize(), start+damageScanSize)
	if h.RecordFailure(err); start >= end {
		return
	}
	var damages []*storage.DamageError
	suspended.scanCount++
	h.options.Scheduler.Schedule(storage.LaneBulk, func() (err error) {
		damages, err = storage.FindLogDamages(h.options.FS, name, start, end)
		return err
	}, func() {
		if suspended.scanCount--; h.repair.suspended[shard] == suspended && len(damages) > 0 {
			for _, damage := range damages {
				h.repair.fetcher.AddDamage(shard, damage, h.Now)
			}
			h.scanForDamage(shard, suspended, name, end)
		}
	})
}

// listHistoryLogs returns the history logs of shard that are open.
func (h *Host) listHistoryLogs(shard int) (logs []*storage.Log) {
	if running := h.shards[shard]; running != nil {
		for index := range running.History.CountLogs() {
			logs = append(logs, running.History.GetLog(index).File)
		}
	} else if scope := h.membership.scopes[shard]; scope != nil {
		logs = scope.ListKeptLogs()
	}
	return logs
}

// RestoreDeletedFiles rewrites a damaged write-ahead log from memory, and copies each open history log that has been deleted or replaced to its
// name. A driver calls it after the scheduler has stopped, and before it discards h and the open files, which may be the last copies. It blocks,
// and may be repeated after an error.
func (h *Host) RestoreDeletedFiles() error {
	if h.isGateway {
		return nil
	}
	err := h.disk.wal.RewriteIfDamaged(h.encodeBaseRecord) // It comes first, since no peer has a copy.
	for shard := range h.shards {
		for _, log := range h.listHistoryLogs(shard) {
			err = errors.Join(err, log.MoveDeletedFile())
		}
	}
	return err
}

// encodeBaseRecord returns the record that supersedes all records of key in the write-ahead log.
func (h *Host) encodeBaseRecord(key uint32) (_ []byte, err error) {
	index := h.Cluster.GetGroupIndex(key)
	stored := h.startup.stored[index]
	switch group := h.findGroup(index); {
	case key == nodeRecordKey:
		return wire.Marshal(h.disk.record), nil
	case key == witnessTableKey:
		return h.disk.witnessTable.Encode(), nil
	case h.findHosted(index) == nil:
		return nil, nil // The tombstone of a deleted replica.
	case group != nil:
		stored, err = group.GetStored()
	case h.isSuspended(index):
		stored = h.repair.suspended[index].stored
	}
	return stored.Encode(), err
}

// countPendingRepairs returns the number of files and ranges that a restart of this node or of a peer could find missing.
func (h *Host) countPendingRepairs() int {
	count := h.repair.fetcher.CountPending() + h.disk.wal.CountDamagedFiles()
	for shard := range h.shards {
		for _, log := range h.listHistoryLogs(shard) {
			if log.IsRestoring() {
				count++
			}
		}
	}
	return count
}

func (h *Host) repairTruncatedLogs() {
	for shard := range h.shards {
		for _, log := range h.listHistoryLogs(shard) {
			for _, damage := range log.TakeTruncations() {
				h.repairInPlace(damage)
			}
		}
	}
}

// closeSuspended closes the files of a replica that has stopped, or has failed to open.
func (h *Host) closeSuspended(shard int, suspended *suspendedReplica, historyLogs []*storage.Log) {
	h.Counters["replica_suspensions"]++
	h.repair.suspended[shard], suspended.suspendTime, suspended.isClosed = suspended, h.Now, false
	// Opening removes the files that only an older checkpoint needs, so the newest must be durable first.
	h.membership.scopes[shard].Stop(historyLogs, func() { h.disk.wal.AfterSync(func() { suspended.isClosed = true }) })
}

// openShard opens the ledger of a replica. If its files are damaged, it suspends the replica and returns nil.
func (h *Host) openShard(shard int, stored *raftgroup.Stored) (*ledger.Ledger, error) {
	scope := storage.NewScope(h.options.FS, h.options.Scheduler)
	scope.OnDamage, h.membership.scopes[shard] = h.RecordFailure, scope
	options, suspended := h.getLedgerOptions(shard), h.repair.suspended[shard]
	options.FS, options.Scheduler, h.repair.suspended[shard] = scope, scope, nil
	if suspended == nil {
		suspended = &suspendedReplica{stored: stored}
	}
	state, files := stored.GetCheckpoint()
	opened, err := ledger.OpenWithoutReplay(options, state, files, suspended.damaged)
	if err == nil && !h.startup.running && opened.Files.EstimateReplayWork() <= h.Tuning.MaxBlockingReplay {
		err = archive.IgnoreMiss(opened.Files.FinishReplay())
	}
	if damage := turn.FindShardDamage(err); damage != nil {
		h.closeSuspended(shard, suspended, nil)
		h.suspendForRepair(damage)
		return nil, nil
	}
	return opened, err
}

func (h *Host) getLedgerOptions(shard int) ledger.Options {
	options := ledger.NewOptions(h.Cluster, h.Region, shard)
	options.FS, options.Archive, options.IsPaced = h.options.FS, h.archive, true
	options.ImageArrivals, options.Index.MemtableEntries = h.Tuning.ImageArrivals, h.Tuning.MemtableEntries
	return options
}

// cancelRepair is called for a replica whose files will be deleted.
func (h *Host) cancelRepair(shard int) {
	h.repair.suspended[shard] = nil
	h.repair.fetcher.CancelShard(shard)
}

func (h *Host) isSuspended(group int) bool {
	return h.IsShardGroup(group) && h.repair.suspended[group] != nil
}

func (h *Host) offerScrubStep() {
	if h.repair.scrubber.IsDue(h.Now) {
		h.Background.OfferStep(func() bool {
			h.repairTruncatedLogs()
			h.repair.scrubber.HandleTick(h.Now)
			return false
		})
	}
}

func (h *Host) tickRepair() {
	for shard, suspended := range h.repair.suspended {
		name, detectionTime, isPending := h.repair.fetcher.GetOldestDamage(shard)
		if isPending && h.Now-detectionTime > timing.AlarmDelay {
			h.RaiseAlarm(fmt.Sprintf("file %s is damaged, and its repair from another replica has not finished", name))
		}
		if suspended == nil || !suspended.isClosed || suspended.scanCount > 0 {
			continue
		}
		if wait := min(max(suspended.suspendTime-detectionTime, timing.ReplyTimeout), maxRepairWait); !isPending || h.Now >= suspended.suspendTime+wait {
			h.RecordFailure(h.resumeReplica(shard, suspended.stored))
		}
	}
	h.repair.fetcher.HandleTick(h.Now)
}

func (h *Host) resumeReplica(shard int, stored *raftgroup.Stored) error {
	h.startup.stored[shard] = stored
	if err := h.openStateMachine(shard); err != nil || h.shards[shard] == nil {
		return err
	}
	h.Logger.Info("resumed a replica after damage", "group", h.Cluster.GetGroupName(shard))
	return h.shards[shard].Start(h.startGroup)
}

func (h *Host) sendBlockRequest(request *wire.BlockRange) {
	for _, node := range h.Placement[h.Region][request.Shard] {
		if node != h.Node {
			envelope := h.outbox.GetEnvelope(node, false)
			envelope.BlockRequests = append(envelope.BlockRequests, request)
		}
	}
}

func (h *Host) receiveBlockMessages(from config.NodeID, envelope *wire.Envelope) {
	h.directory.ReceiveMessages(from, envelope)
	for _, request := range envelope.BlockRequests {
		blocks, err := h.copyBlocks(request)
		if damage := storage.FindDamage(err); damage == nil {
			h.RecordFailure(err)
		} else {
			h.repairInPlace(damage)
		}
		if request.Blocks = blocks; len(blocks) > 0 {
			reply := h.outbox.GetEnvelope(from, true)
			reply.BlockReplies = append(reply.BlockReplies, request)
		}
	}
	for _, reply := range envelope.BlockReplies {
		h.repair.fetcher.ReceiveReply(reply)
	}
}

func (h *Host) copyBlocks(request *wire.BlockRange) ([]byte, error) {
	switch shard, end := int(request.Shard), diskrepair.GetReplyEnd(request); {
	case h.Err != nil || shard >= h.ShardCount:
	case h.shards[shard] != nil:
		return h.shards[shard].History.CopyBlocks(request.FileName, request.Start, end)
	case h.isSuspended(int(request.Shard)):
		_, files := h.repair.suspended[shard].stored.GetCheckpoint()
		return ledger.CopyClosedBlocks(h.getLedgerOptions(shard), files, request.FileName, request.Start, end)
	}
	return nil, nil
}
