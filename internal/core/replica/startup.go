package replica

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/coordinator"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/shard"
	"woodhaven.example/escrowdb/internal/core/shard/payeetable"
	"woodhaven.example/escrowdb/internal/wire"
)

// startup is the state of a node's start: its replicas open and load their state, and run once the diskVerifier allows it.
type startup struct {
	// firstSequence is the sequence number of the write-ahead log at this start.
	firstSequence uint64
	beginTime     time.Duration
	// stored holds the records of each hosted group until its replica has started.
	stored  map[int]*raftgroup.Stored
	running bool
	// isLoaded means that all shards of this start have loaded their images and replayed their histories.
	isLoaded bool
	// uncertainGroups has the groups whose replica may still lack records of a damaged last frame.
	uncertainGroups map[int]bool
}

func (h *Host) beginStartup(records map[uint32][][]byte) error {
	h.directory.StartExchange(h.outbox)
	if err := h.adoptCluster(); err != nil {
		return err
	}
	h.directory.AttachDisk(payeetable.Disk{FS: h.options.FS, Scheduler: h.options.Scheduler})
	h.membership.newestVersion, h.startup.stored = h.disk.record.ConfigurationVersion, map[int]*raftgroup.Stored{}
	for _, hosted := range h.disk.record.Replicas {
		stored, err := raftgroup.DecodeRecords(records[hosted.Group])
		if err != nil {
			return fmt.Errorf("group %d: %w", hosted.Group, err)
		}
		h.startup.stored[h.GetGroupIndex(hosted.Group)] = stored
		if err := h.openStateMachine(h.GetGroupIndex(hosted.Group)); err != nil {
			return err
		}
	}
	h.Now = h.options.Clock.Elapsed()
	h.repairer.logCorrectedBits()
	h.loadUncertainTail()
	h.startup.beginTime, h.startup.firstSequence = h.Now, h.disk.wal.GetSequence()
	return h.verifier.beginCheck(h.listHostedPlacements())
}

func (h *Host) tickStartup() {
	h.verifier.handleTick(func() { h.RecordFailure(h.startReplicas()) })
	h.continueLoading()
}

// openStateMachine appends a replica that has not started to h.replicas, unless its files are damaged.
func (h *Host) openStateMachine(group int) error {
	if group == h.GetCoordinatorGroup() {
		h.coordinator = coordinator.NewReplica(coordinator.NewEnvironment(h.Context), h.outbox)
		h.replicas = append(h.replicas, &coordinatorReplica{h.coordinator, h.adoptCommittedMembership})
		state, _ := h.startup.stored[group].GetCheckpoint()
		return h.coordinator.RestoreState(state)
	}
	opened, err := h.repairer.openShard(group, h.startup.stored[group], !h.startup.running)
	if err != nil {
		return fmt.Errorf("open shard %d: %w", group, err)
	}
	if opened == nil {
		return nil
	}
	h.addShardReplica(group, opened)
	return nil
}

func (h *Host) addShardReplica(group int, opened *ledger.Ledger) {
	h.shards[group] = shard.NewReplica(shard.Services{
		Turn: h.Context, Outbox: h.outbox, Router: h.router, Directory: h.directory, StoreUnverifiedCopy: h.storeUnverifiedCopy,
	}, opened)
	if h.findHosted(group).IsAttached {
		h.shards[group].MarkAttached()
	}
	if h.findHosted(group).IsUnverifiedCopy {
		h.shards[group].MarkUnverifiedCopy()
	}
	h.replicas = append(h.replicas, h.shards[group])
}

// continueLoading loads the shards while the node waits for its witnesses, and detects the end of the load.
func (h *Host) continueLoading() {
	startup := &h.startup
	if startup.isLoaded {
		return
	}
	index := slices.IndexFunc(h.shards, func(hosted *shard.Replica) bool { return hosted != nil && !hosted.Files.IsCurrent() })
	if startup.isLoaded = index < 0; startup.isLoaded {
		h.Logger.Info("shards loaded")
	} else if !startup.running {
		h.shards[index].RunUrgentReplay()
	}
}

func (h *Host) startReplicas() (err error) {
	// A crash may have interrupted the deletion of a replica.
	h.removeShardFiles(func(shard int) bool { return !h.IsShardGroup(shard) || h.findHosted(shard) == nil })
	for _, replica := range h.replicas {
		if err == nil {
			err = replica.Start(h.startGroup)
		}
	}
	if h.startup.running = err == nil; h.startup.running {
		h.verifier.observeRunning()
	}
	h.verifier.requestLeaderNotices()
	h.Logger.Info("disk is vouched for", "incarnation", h.disk.record.Starts[0].Incarnation)
	return err
}

// answerNoticeRequest sends a notice to node if this node leads the group of request.
func (h *Host) answerNoticeRequest(node config.NodeID, request *wire.LeaderNotice) {
	local := h.findReceivingGroup(request.Group)
	if local == nil || !local.IsRaftLeader() || h.Leaders[h.GetGroupIndex(request.Group)].Term != local.GetTerm() {
		return
	}
	notice := &wire.LeaderNotice{Group: request.Group, Term: local.GetTerm(), QuorumNonce: request.QuorumNonce}
	send := func() {
		envelope := h.outbox.GetEnvelope(node, false)
		envelope.LeaderNotices = append(envelope.LeaderNotices, notice)
	}
	if notice.QuorumNonce == 0 {
		send()
	} else {
		local.ConfirmQuorum(send)
	}
}

func (h *Host) startGroup(machine raftgroup.StateMachine, onLeadership func(leading bool)) (*raftgroup.Group, error) {
	group := h.GetCoordinatorGroup()
	if hosted, isShard := machine.(*shard.Replica); isShard {
		group = hosted.GetShard()
	}
	placement, joinVersions := h.getTargetPlacement(group)
	raftGroup, recordKey := h.getRaftGroup(group), uint32(0)
	if raftGroup != group {
		recordKey = h.GetGroupNumber(group)
	}
	number := h.GetGroupNumber(raftGroup)
	started, err := raftgroup.Start(raftgroup.Options{
		Group: number, RecordKey: recordKey, Self: h.Node, Placement: placement, JoinVersions: joinVersions, JoinVersion: h.findHosted(group).JoinVersion,
		RebuildCount: h.findHosted(group).RebuildCount, CheckpointBytes: h.Tuning.CheckpointBytes,
		MaxAppendDeferral: h.Tuning.MaxAppendDeferral, MustSavePackets: h.MustSavePackets, ReadTime: func() time.Duration { return h.Now },
		Node: h.groupNode, Random: h.Random, Logger: h.Logger.With("group", h.GetGroupName(group)),
		OnLeadership: onLeadership, ListMemberNodes: func() []config.NodeID { return h.Placement[h.Region][h.GetGroupIndex(number)] },
	}, h.startup.stored[group], machine, h.Now)
	if err != nil {
		return nil, err
	}
	if delete(h.startup.stored, group); h.startup.uncertainGroups[group] {
		started.MarkTailUncertain()
	}
	return started, nil
}
