package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// queryInterval is how often a starting node repeats its questions to silent witnesses.
	queryInterval = 50 * time.Millisecond
	// secondaryInterval is how often a node announces its position to its secondary witnesses.
	secondaryInterval = time.Second
)

// diskVerifier checks a node's disk against its witnesses before any replica runs. It then announces the disk's position to them. It is also
// the node's own witness service, and handles the rollback notices of exposure.go.
type diskVerifier struct {
	*turn.Context
	fs     storage.FS
	disk   *disk
	outbox *outbox.Outbox
	// skipsCheck is Options.SkipWitnessCheck.
	skipsCheck bool
	// hasDurableConfiguration is Host.hasDurableConfiguration.
	hasDurableConfiguration func() bool

	witnesses, counterparts []config.NodeID
	secondaryTimer          timing.Timer
	check                   *witness.Check
	beginTime, sendTime     time.Duration
	// isVerified means that the disk has passed, and isRunning that the replicas have started.
	isVerified, isRunning bool
	exposure              exposure
	// nonce, which is not 0, ties answers to this start. confirmedGroups has the groups whose leader has confirmed a quorum under it.
	nonce           uint64
	confirmedGroups map[int]bool
}

func (v *diskVerifier) setAssignment(assignment *witness.Assignment) {
	v.witnesses, v.counterparts, v.sendTime = assignment.ListWitnesses(v.Node), assignment.ListCounterparts(v.Node), 0
	v.exposure.assignment, v.exposure.witnessedGroups = assignment, map[config.NodeID][]int{}
}

// beginCheck must follow setAssignment. placements lists the nodes of each hosted group.
func (v *diskVerifier) beginCheck(placements [][]config.NodeID) error {
	v.beginTime = v.Now
	v.check = witness.NewCheck(v.Node, v.witnesses, placements, v.disk.record.Starts, v.disk.wal.GetSequence(), v.Random, v.Now)
	if v.check.RetainedStarts = v.disk.record.RetainedStarts; v.check.HasIncarnation() {
		v.disk.storeNodeRecord()
	}
	v.nonce = v.check.NewQuery().Nonce | 1
	return v.loadExposure()
}

// beginWithoutDisk is beginCheck for a gateway.
func (v *diskVerifier) beginWithoutDisk() {
	v.check, v.isRunning = witness.NewCheck(v.Node, nil, nil, nil, 0, v.Random, v.Now), true
}

// observeRunning is called once the replicas have started.
func (v *diskVerifier) observeRunning() { v.isRunning, v.sendTime = true, 0 }

func (v *diskVerifier) observeLeaderNotice(group int, notice *wire.LeaderNotice) {
	if notice.QuorumNonce == v.nonce {
		v.confirmedGroups[group] = true
	}
}

// handleTick calls start once, when the disk has passed its check and this start is durable.
func (v *diskVerifier) handleTick(start func()) {
	if !v.isVerified && v.canBeginStart() {
		v.isVerified = true
		v.RecordFailure(v.clearExposure())
		witness.SetStarts(v.disk.record, v.check.BeginStart())
		v.disk.storeNodeRecord()
		v.disk.wal.AfterSync(start)
	}
	v.tickRollbackNotices()
	if v.Now < v.sendTime {
		return
	}
	v.check.VisitQueries(func(witness config.NodeID, query *wire.WitnessQuery) {
		v.outbox.GetEnvelope(witness, false).WitnessQuery = query
	})
	if !v.isRunning {
		v.sendTime = v.Now + queryInterval
		leaderlessGroups := v.listGroupsBlockingNewDisk()
		for _, group := range leaderlessGroups {
			v.requestLeaderNotice(group)
		}
		switch {
		case v.Now-v.beginTime <= timing.AlarmDelay:
		case len(leaderlessGroups) > 0:
			v.RaiseAlarm("the disk is empty, and the node waits until its groups have leaders")
		default:
			v.RaiseAlarm("no witness has vouched for the disk; start the other nodes, or see --skip-witness-check if they have lost theirs")
		}
		return
	}
	// An empty envelope announces the disk position.
	v.sendTime = v.Now + timing.LocalResendInterval
	isSecondaryDue := v.secondaryTimer.TryFire(v.Now, secondaryInterval)
	for _, witness := range v.witnesses {
		if isSecondaryDue || !v.isSecondaryWitness(witness) {
			v.outbox.GetEnvelope(witness, false)
		}
	}
}

// isSecondaryWitness reports whether witness is the counterpart of a peer, not of this node. Its record may be too old to vouch.
func (v *diskVerifier) isSecondaryWitness(witness config.NodeID) bool {
	return witness.Region() != v.Region && !slices.Contains(v.counterparts, witness)
}

// canBeginStart reports whether the disk has passed its check. An empty one picks its incarnation on the way.
func (v *diskVerifier) canBeginStart() bool {
	check := v.check
	if v.isDiskSuspect() || v.isReportingRollback() && !v.exposure.isRefuted || len(v.listGroupsBlockingNewDisk()) > 0 {
		return false
	}
	// A disk with a start counts as one whose configuration file is current.
	if len(v.disk.record.Starts) == 0 && !v.hasDurableConfiguration() {
		return false
	}
	return check.IsVouched(v.Now) || v.skipsCheck && check.HasIncarnation()
}

// listGroupsBlockingNewDisk returns the groups without a leader that keep an empty disk from picking an incarnation. It could not join
// them, and the incarnation would invalidate the node's previous disk, which they may need. A node without replicas waits for the coordinator.
func (v *diskVerifier) listGroupsBlockingNewDisk() (groups []int) {
	if v.check.HasIncarnation() {
		return nil
	}
	for group, placement := range v.Placement[v.Region] {
		if slices.Contains(placement, v.Node) && v.IsPendingChild(group) {
			groups = append(groups, v.GetShardMap().GetParent(group))
		} else if slices.Contains(placement, v.Node) {
			groups = append(groups, group)
		}
	}
	if len(groups) == 0 {
		groups = []int{v.GetCoordinatorGroup()}
	}
	// A leader outlasts its followers by up to a second, and the disks of both may be missing for the same reason.
	return slices.DeleteFunc(groups, func(group int) bool {
		return v.HasLeader(group) && v.confirmedGroups[group]
	})
}

// requestLeaderNotices asks for the leaders that are unknown, so that the calls which this node has accepted do not wait for a periodic notice.
func (v *diskVerifier) requestLeaderNotices() {
	for group := range v.Placement[v.Region] {
		if v.Leaders[group].Term == 0 && !v.IsPendingChild(group) {
			v.requestLeaderNotice(group)
		}
	}
}

// requestLeaderNotice sends a notice of term 0 to the replicas of group. The leader answers with its own.
func (v *diskVerifier) requestLeaderNotice(group int) {
	request := &wire.LeaderNotice{Group: v.GetGroupNumber(group)}
	if !v.check.HasIncarnation() {
		request.QuorumNonce = v.nonce
	}
	for _, node := range v.Placement[v.Region][group] {
		if node != v.Node {
			envelope := v.outbox.GetEnvelope(node, false)
			envelope.LeaderNotices = append(envelope.LeaderNotices, request)
		}
	}
}

// getDiskPosition returns the position to announce, which is nil until the node runs.
func (v *diskVerifier) getDiskPosition() *wire.DiskPosition {
	if !v.isRunning {
		return nil
	}
	start := v.disk.record.Starts[len(v.disk.record.Starts)-1]
	return &wire.DiskPosition{
		Incarnation: start.Incarnation, StartNumber: start.StartNumber, StartId: start.StartId, Sequence: v.disk.wal.GetSequence(),
	}
}

// receiveWitnessMessages also removes the Raft messages of envelope that this disk must not act on.
func (v *diskVerifier) receiveWitnessMessages(from config.NodeID, envelope *wire.Envelope) {
	if query := envelope.WitnessQuery; query != nil {
		table := v.disk.witnessTable
		table.Observe(from, &wire.DiskPosition{Incarnation: query.NewIncarnation})
		answer := &wire.WitnessAnswer{Nonce: query.Nonce, Record: table.GetRecord(from)}
		answer.IsProvisional = !v.check.CanVouch(v.Now)
		if from.Region() != v.Region {
			answer.RegionRecords = table.ListRegionRecords(from.Region())
		}
		send := func() { v.outbox.GetEnvelope(from, false).WitnessAnswer = answer }
		if query.NewIncarnation == 0 {
			send()
		} else {
			v.disk.storeWitnessTable(v.Now)
			v.disk.wal.AfterSync(send)
		}
	}
	if answer := envelope.WitnessAnswer; answer != nil {
		answer.IsProvisional = answer.IsProvisional || v.isSecondaryWitness(from)
		if err := v.check.ReceiveAnswer(from, answer); err != nil {
			v.rejectStaleDisk(err, from, answer.RegionRecords)
		} else if v.isExposingPreviousDisk(from, answer) {
			v.RecordFailure(v.storeExposure(v.exposure.evidence.DiskEnd, from, answer.RegionRecords))
		} else if v.check.RecordWitnessedStarts(v.disk.record, from, answer) && v.isVerified {
			v.disk.storeNodeRecord()
		}
	}
	if v.Err == nil {
		v.receiveRollbackMessages(from, envelope)
	}
	// A witness that has not answered may yet expose the disk.
	isAwaitingAnswer := v.check.IsAwaitingAnswer(from)
	if isAwaitingAnswer || v.isDiskSuspect() || v.Err != nil {
		envelope.RaftMessages = nil
	}
	if isAwaitingAnswer && envelope.WitnessQuery != nil {
		v.outbox.GetEnvelope(from, false).WitnessQuery = v.check.NewQuery()
	}
}
