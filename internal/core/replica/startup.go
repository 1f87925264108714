package replica

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/coordinator"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/shard"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// queryInterval is how often a starting node repeats its questions to silent witnesses.
	queryInterval = 50 * time.Millisecond
	// secondaryInterval is how often a node announces its position to its secondary witnesses.
	secondaryInterval = time.Second
)

// startup is the state of a node's start: its disk is checked against its witnesses, the start is stored, and only
// then do its replicas run.
type startup struct {
	witnesses      []config.NodeID
	counterparts   []config.NodeID
	secondaryTimer timing.Timer
	check          *witness.Check
	// firstSequence is the sequence number of the write-ahead log at this start.
	firstSequence uint64
	beginTime     time.Duration
	sendTime      time.Duration
	// stored holds the records of each hosted group until its replica has started.
	stored           map[int]*raftgroup.Stored
	vouched, running bool
	// isLoaded means that all shards of this start have loaded their images and replayed their histories.
	isLoaded bool
	exposure exposure
	// nonce, which is not 0, ties answers to this start. confirmedGroups has the groups whose leader has confirmed a quorum under it.
	nonce           uint64
	confirmedGroups map[int]bool
	// uncertainGroups has the groups whose replica may still lack records of a damaged last frame.
	uncertainGroups map[int]bool
}

func (h *Host) beginStartup(records map[uint32][][]byte) error {
	h.directory.StartExchange(h.outbox)
	if err := h.adoptCluster(); err != nil {
		return err
	}
	h.membership.newestVersion, h.startup.stored = h.disk.record.ConfigurationVersion, map[int]*raftgroup.Stored{}
	for _, hosted := range h.disk.record.Replicas {
		stored, err := raftgroup.DecodeRecords(records[hosted.Group])
		if err != nil {
			return fmt.Errorf("group %d: %w", hosted.Group, err)
		}
		h.startup.stored[h.Cluster.GetGroupIndex(hosted.Group)] = stored
		if err := h.openStateMachine(h.Cluster.GetGroupIndex(hosted.Group)); err != nil {
			return err
		}
	}
	h.Now = h.options.Clock.Elapsed()
	h.logCorrectedBits()
	h.loadUncertainTail()
	h.startup.beginTime, h.startup.firstSequence = h.Now, h.disk.wal.GetSequence()
	h.startup.check = witness.NewCheck(h.Node, h.startup.witnesses, h.listHostedPlacements(), h.disk.record.Starts,
		h.disk.wal.GetSequence(), h.Random, h.Now)
	if h.startup.check.RetainedStarts = h.disk.record.RetainedStarts; h.startup.check.HasIncarnation() {
		h.disk.storeNodeRecord()
	}
	h.startup.nonce, h.startup.confirmedGroups = h.startup.check.NewQuery().Nonce|1, map[int]bool{}
	return h.loadExposure()
}

// openStateMachine appends a replica that has not started to h.replicas, unless its files are damaged.
func (h *Host) openStateMachine(group int) error {
	if group == h.GetCoordinatorGroup() {
		h.coordinator = coordinator.NewReplica(coordinator.NewEnvironment(h.Context), h.outbox)
		h.replicas = append(h.replicas, &coordinatorReplica{h.coordinator, h.adoptCommittedMembership})
		state, _ := h.startup.stored[group].GetCheckpoint()
		return h.coordinator.RestoreState(state)
	}
	opened, err := h.openShard(group, h.startup.stored[group])
	if err != nil {
		return fmt.Errorf("open shard %d: %w", group, err)
	}
	if opened == nil {
		return nil
	}
	h.shards[group] = shard.NewReplica(shard.Services{
		Turn: h.Context, Outbox: h.outbox, Router: h.router, Directory: h.directory, StoreUnverifiedCopy: h.storeUnverifiedCopy,
	}, opened)
	if h.findHosted(group).IsUnverifiedCopy {
		h.shards[group].MarkUnverifiedCopy()
	}
	h.replicas = append(h.replicas, h.shards[group])
	return nil
}

func (h *Host) tickStartup() {
	startup := &h.startup
	if !startup.vouched && h.canBeginStart() {
		startup.vouched = true
		h.RecordFailure(h.clearExposure())
		witness.SetStarts(h.disk.record, startup.check.BeginStart())
		h.disk.storeNodeRecord()
		h.disk.wal.AfterSync(func() { h.RecordFailure(h.startReplicas()) })
	}
	h.continueLoading()
	h.tickRollbackNotices()
	if h.Now < startup.sendTime {
		return
	}
	startup.check.VisitQueries(func(witness config.NodeID, query *wire.WitnessQuery) {
		h.outbox.GetEnvelope(witness, false).WitnessQuery = query
	})
	if !startup.running {
		startup.sendTime = h.Now + queryInterval
		leaderlessGroups := h.listGroupsBlockingNewDisk()
		for _, group := range leaderlessGroups {
			h.requestLeaderNotice(group)
		}
		switch {
		case h.Now-startup.beginTime <= timing.AlarmDelay:
		case len(leaderlessGroups) > 0:
			h.RaiseAlarm("the disk is empty, and the node waits until its groups have leaders")
		default:
			h.RaiseAlarm("no witness has vouched for the disk; start the other nodes, or see --skip-witness-check if they have lost theirs")
		}
		return
	}
	// An empty envelope announces the disk position.
	startup.sendTime = h.Now + timing.LocalResendInterval
	isSecondaryDue := startup.secondaryTimer.TryFire(h.Now, secondaryInterval)
	for _, witness := range startup.witnesses {
		if isSecondaryDue || !h.isSecondaryWitness(witness) {
			h.outbox.GetEnvelope(witness, false)
		}
	}
}

// isSecondaryWitness reports whether witness is the counterpart of a peer, not of this node. Its record may be too old to vouch.
func (h *Host) isSecondaryWitness(witness config.NodeID) bool {
	return witness.Region() != h.Region && !slices.Contains(h.startup.counterparts, witness)
}

// canBeginStart reports whether the disk has passed its check. An empty one picks its incarnation on the way.
func (h *Host) canBeginStart() bool {
	check := h.startup.check
	if h.isDiskSuspect() || h.isReportingRollback() && !h.startup.exposure.isRefuted || len(h.listGroupsBlockingNewDisk()) > 0 {
		return false
	}
	return check.IsVouched(h.Now) || h.options.SkipWitnessCheck && check.HasIncarnation()
}

// listGroupsBlockingNewDisk returns the groups without a leader that keep an empty disk from picking an incarnation. It could not join
// them, and the incarnation would invalidate the node's previous disk, which they may need. A node without replicas waits for the coordinator.
func (h *Host) listGroupsBlockingNewDisk() (groups []int) {
	if h.startup.check.HasIncarnation() {
		return nil
	}
	for group, placement := range h.Placement[h.Region] {
		if slices.Contains(placement, h.Node) {
			groups = append(groups, group)
		}
	}
	if len(groups) == 0 {
		groups = []int{h.GetCoordinatorGroup()}
	}
	// A leader outlasts its followers by up to a second, and the disks of both may be missing for the same reason.
	return slices.DeleteFunc(groups, func(group int) bool {
		return h.HasLeader(group) && h.startup.confirmedGroups[group]
	})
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
	h.removeShardFiles(func(shard int) bool { return h.findHosted(shard) == nil })
	for _, replica := range h.replicas {
		if err == nil {
			err = replica.Start(h.startGroup)
		}
	}
	h.startup.running, h.startup.sendTime = err == nil, 0
	h.requestLeaderNotices()
	h.Logger.Info("disk is vouched for", "incarnation", h.disk.record.Starts[0].Incarnation)
	return err
}

// requestLeaderNotices asks for the leaders that are unknown, so that the calls which this node has accepted do not wait for a periodic notice.
func (h *Host) requestLeaderNotices() {
	for group := range h.Placement[h.Region] {
		if h.Leaders[group].Term == 0 {
			h.requestLeaderNotice(group)
		}
	}
}

// requestLeaderNotice sends a notice of term 0 to the replicas of group. The leader answers with its own.
func (h *Host) requestLeaderNotice(group int) {
	request := &wire.LeaderNotice{Group: h.Cluster.GetGroupNumber(group)}
	if !h.startup.check.HasIncarnation() {
		request.QuorumNonce = h.startup.nonce
	}
	for _, node := range h.Placement[h.Region][group] {
		if node != h.Node {
			envelope := h.outbox.GetEnvelope(node, false)
			envelope.LeaderNotices = append(envelope.LeaderNotices, request)
		}
	}
}

// answerNoticeRequest sends a notice to node if this node leads the group of request.
func (h *Host) answerNoticeRequest(node config.NodeID, request *wire.LeaderNotice) {
	local := h.findGroupByNumber(request.Group)
	if local == nil || !local.IsRaftLeader() || h.Leaders[h.Cluster.GetGroupIndex(request.Group)].Term != local.GetTerm() {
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
	started, err := raftgroup.Start(raftgroup.Options{
		Group: h.Cluster.GetGroupNumber(group), Self: h.Node, Placement: placement, JoinVersions: joinVersions, JoinVersion: h.findHosted(group).JoinVersion,
		RebuildCount: h.findHosted(group).RebuildCount, CheckpointBytes: h.Tuning.CheckpointBytes,
		Node: h.groupNode, Random: h.Random, Logger: h.Logger.With("group", h.Cluster.GetGroupName(group)),
		OnLeadership: onLeadership, ListMemberNodes: func() []config.NodeID { return h.Placement[h.Region][group] },
	}, h.startup.stored[group], machine, h.Now)
	if err != nil {
		return nil, err
	}
	if delete(h.startup.stored, group); h.startup.uncertainGroups[group] {
		started.MarkTailUncertain()
	}
	return started, nil
}

// getDiskPosition returns the position to announce, which is nil until the node runs.
func (h *Host) getDiskPosition() *wire.DiskPosition {
	if !h.startup.running {
		return nil
	}
	start := h.disk.record.Starts[len(h.disk.record.Starts)-1]
	return &wire.DiskPosition{
		Incarnation: start.Incarnation, StartNumber: start.StartNumber, StartId: start.StartId, Sequence: h.disk.wal.GetSequence(),
	}
}

// receiveWitnessMessages also removes the Raft messages of envelope that this disk must not act on.
func (h *Host) receiveWitnessMessages(from config.NodeID, envelope *wire.Envelope) {
	if query := envelope.WitnessQuery; query != nil {
		table := h.disk.witnessTable
		table.Observe(from, &wire.DiskPosition{Incarnation: query.NewIncarnation})
		answer := &wire.WitnessAnswer{Nonce: query.Nonce, Record: table.GetRecord(from)}
		answer.IsProvisional = !h.startup.check.CanVouch(h.Now)
		if from.Region() != h.Region {
			answer.RegionRecords = table.ListRegionRecords(from.Region())
		}
		send := func() { h.outbox.GetEnvelope(from, false).WitnessAnswer = answer }
		if query.NewIncarnation == 0 {
			send()
		} else {
			h.disk.storeWitnessTable(h.Now)
			h.disk.wal.AfterSync(send)
		}
	}
	if answer := envelope.WitnessAnswer; answer != nil {
		answer.IsProvisional = answer.IsProvisional || h.isSecondaryWitness(from)
		if err := h.startup.check.ReceiveAnswer(from, answer); err != nil {
			h.rejectStaleDisk(err, from, answer.RegionRecords)
		} else if h.isExposingPreviousDisk(from, answer) {
			h.RecordFailure(h.storeExposure(h.startup.exposure.evidence.DiskEnd, from, answer.RegionRecords))
		} else if h.startup.check.RecordWitnessedStarts(h.disk.record, from, answer) && h.startup.vouched {
			h.disk.storeNodeRecord()
		}
	}
	if h.Err == nil {
		h.receiveRollbackMessages(from, envelope)
	}
	// A witness that has not answered may yet expose the disk.
	isAwaitingAnswer := h.startup.check.IsAwaitingAnswer(from)
	if isAwaitingAnswer || h.isDiskSuspect() || h.Err != nil {
		envelope.RaftMessages = nil
	}
	if isAwaitingAnswer && envelope.WitnessQuery != nil {
		h.outbox.GetEnvelope(from, false).WitnessQuery = h.startup.check.NewQuery()
	}
}
