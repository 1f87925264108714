package replica

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// These files record that a witness has exposed the node's previous disk. Each has a wire.Exposure, and counts without it if it is damaged.
const (
	localExposureFile  = "exposed-by-local-witness"
	remoteExposureFile = "exposed-by-remote-witness"
)

// IsExposureFile reports whether a driver must leave the file name in place when it sets an unusable disk aside.
func IsExposureFile(name string) bool { return name == localExposureFile || name == remoteExposureFile }

// exposure makes the rollback of one disk count for its region, whose other disks may have been rolled back with it, and vouch for each other.
//
// The exposed node, on its new disk, sends a RollbackNotice to the region. A receiver that no other region has answered since its start
// is then suspect, and takes no part in Raft. A running receiver that has such an answer refutes the notice instead. The exposed node
// rejoins only after a refutation, and once its groups have leaders, which ends the suspicion.
//
// The other region's answer may rest on a record that is as old as the disk. So notices from two replicas of one group, which has then
// lost its majority anyway, make every receiver suspect. And one notice stands until a group that the exposing witness follows has
// had a leader. The notice carries that witness's records, since the receiver may not reach the witness itself.
type exposure struct {
	// fileNames lists the exposure files on the disk.
	fileNames []string
	// evidence is the content of the last of fileNames that is intact, or nil.
	evidence *wire.Exposure
	// witnessedGroups caches assignment.ListWitnessedGroups for this region.
	assignment      *witness.Assignment
	witnessedGroups map[config.NodeID][]int
	isRefuted       bool
	sendTimer       timing.Timer
	// received has the last notice from each other node.
	received map[config.NodeID]receivedNotice
}

type receivedNotice struct {
	incarnation uint64
	receiveTime time.Duration
	witness     *uint32
}

// rejectStaleDisk stops the host, since a record of exposingWitness has proved its disk stale.
func (v *diskVerifier) rejectStaleDisk(cause error, exposingWitness config.NodeID, regionRecords []*wire.WitnessRecord) {
	v.Counters["stale_disks_detected"]++
	v.RecordFailure(errors.Join(fmt.Errorf("%w: %w", ErrDiskUnusable, cause), v.storeExposure(v.check.GetDiskEnd(), exposingWitness, regionRecords)))
}

func (v *diskVerifier) storeExposure(diskEnd *wire.DiskPosition, exposingWitness config.NodeID, regionRecords []*wire.WitnessRecord) error {
	state, name := &v.exposure, localExposureFile
	if state.evidence = (&wire.Exposure{DiskEnd: diskEnd}); exposingWitness.Region() != v.Region {
		name, state.evidence.Witness, state.evidence.RegionRecords = remoteExposureFile, proto.Uint32(uint32(exposingWitness)), regionRecords
	}
	state.fileNames = append(state.fileNames, name)
	return storage.WriteFile(v.fs, name, wire.Marshal(state.evidence))
}

// isExposingPreviousDisk reports whether answer is the first from another region to expose the disk that a local witness has exposed.
func (v *diskVerifier) isExposingPreviousDisk(from config.NodeID, answer *wire.WitnessAnswer) bool {
	evidence := v.exposure.evidence
	return evidence.GetDiskEnd() != nil && evidence.Witness == nil && from.Region() != v.Region && !v.check.HasIncarnation() &&
		witness.IsLaterPosition(answer.Record, evidence.DiskEnd)
}

func (v *diskVerifier) loadExposure() error {
	names, err := v.fs.List()
	v.exposure.received = map[config.NodeID]receivedNotice{}
	if names = slices.DeleteFunc(names, func(name string) bool { return !IsExposureFile(name) }); len(names) > 0 {
		v.exposure.fileNames = names
	}
	slices.Sort(names) // remoteExposureFile is last.
	for _, name := range names {
		evidence := new(wire.Exposure)
		if content, err := storage.ReadFile(v.fs, name); err == nil && evidence.UnmarshalVT(content) == nil {
			v.exposure.evidence = evidence
		}
	}
	return err
}

func (v *diskVerifier) clearExposure() (err error) {
	for _, name := range v.exposure.fileNames {
		if removeErr := v.fs.Remove(name); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr, v.fs.SyncDirectory())
		}
	}
	v.exposure.fileNames, v.exposure.evidence = nil, nil
	return err
}

// isReportingRollback reports whether this node sends notices. After a local exposure it does so only if another region is in reach,
// since a cut-off region must survive the rollback of one disk, and could not refute them.
func (v *diskVerifier) isReportingRollback() bool {
	names, check := v.exposure.fileNames, v.check
	return len(names) > 0 && !check.HasIncarnation() && !v.skipsCheck &&
		(slices.Contains(names, remoteExposureFile) || check.HasRemoteAnswer())
}

func (v *diskVerifier) isDiskSuspect() bool {
	return len(v.disk.record.RollbackNotices) > 0 && !v.skipsCheck
}

func (v *diskVerifier) tickRollbackNotices() {
	state, isReporting := &v.exposure, v.isReportingRollback()
	if !isReporting && !v.isDiskSuspect() || !state.sendTimer.TryFire(v.Now, timing.LocalResendInterval) {
		return
	}
	if v.isDiskSuspect() && v.check.HasRemoteAnswer() {
		v.RaiseAlarm("another disk of the region was rolled back, and the peers of its node have not shown that the other disks are current")
	} else if v.isDiskSuspect() {
		v.RaiseAlarm("another disk of the region was rolled back, and no other region has checked this one")
	}
	for _, notice := range v.disk.record.RollbackNotices {
		if sender := config.NodeID(notice.Node); v.Cluster.GetNode(sender) != nil {
			v.outbox.GetEnvelope(sender, false).WitnessQuery = new(wire.WitnessQuery) // The answer's envelope has the sender's position.
		}
	}
	for index, node := range v.Cluster.Regions[v.Region].Nodes {
		if id := config.NewNodeID(v.Region, index); isReporting && id != v.Node && node.State != config.NodeRemoved && !node.Gateway {
			v.outbox.GetEnvelope(id, false).RollbackNotice = v.newRollbackNotice(id)
		}
	}
}

func (v *diskVerifier) newRollbackNotice(receiver config.NodeID) *wire.RollbackNotice {
	notice := &wire.RollbackNotice{Nonce: v.nonce, Incarnation: v.check.GetHighestIncarnation()}
	if evidence := v.exposure.evidence; evidence != nil {
		if notice.Witness = evidence.Witness; findPosition(evidence.RegionRecords, receiver) != nil {
			notice.RegionRecords = evidence.RegionRecords
		}
	}
	return notice
}

// findPosition returns the position of node in records, or nil.
func findPosition(records []*wire.WitnessRecord, node config.NodeID) *wire.DiskPosition {
	for _, record := range records {
		if config.NodeID(record.Node) == node {
			return record.Position
		}
	}
	return nil
}

// findExposedMajority returns the nodes that isExposed selects in the first group where they are a majority, or nil.
func (v *diskVerifier) findExposedMajority(isExposed func(node config.NodeID) bool) []config.NodeID {
	for _, placement := range v.Placement[v.Region] {
		exposed := slices.DeleteFunc(slices.Clone(placement[:config.ReplicaCount]), func(node config.NodeID) bool { return !isExposed(node) })
		if len(exposed) > config.ReplicaCount/2 {
			return exposed
		}
	}
	return nil
}

// canOverruleNotice reports whether this node may run despite a notice from sender. A node that the exposing witness of any notice follows
// needs only another region's answer, since it has passed that witness's record, and since no such group could elect a leader otherwise.
// The sender's peers take that role for a notice without such a witness.
func (v *diskVerifier) canOverruleNotice(sender config.NodeID) bool {
	if !v.check.HasRemoteAnswer() {
		return false
	}
	witnesses := v.listExposingWitnesses()
	for _, exposingWitness := range witnesses {
		if slices.Contains(v.witnesses, exposingWitness) {
			return true
		}
	}
	if exposingWitness, found := witnesses[sender]; found {
		if groups := v.listWitnessedGroups(exposingWitness); len(groups) > 0 {
			return slices.ContainsFunc(groups, func(group int) bool { return v.Leaders[group].Term != 0 })
		}
	}
	isExposed := func(node config.NodeID) bool {
		_, found := v.exposure.received[node]
		return found || v.hasStoredNotice(node)
	}
	hasGroup := false
	for group, placement := range v.Placement[v.Region] {
		isMember := slices.Contains(placement, sender)
		if isMember && v.Leaders[group].Term != 0 || slices.Contains(placement, v.Node) && slices.ContainsFunc(placement, isExposed) {
			return true
		}
		hasGroup = hasGroup || isMember
	}
	return !hasGroup
}

// listExposingWitnesses returns, by sender, the witness of each stored or received notice that names one.
func (v *diskVerifier) listExposingWitnesses() map[config.NodeID]config.NodeID {
	witnesses := map[config.NodeID]config.NodeID{}
	for _, stored := range v.disk.record.RollbackNotices {
		if stored.Witness != nil {
			witnesses[config.NodeID(stored.Node)] = config.NodeID(*stored.Witness)
		}
	}
	for sender, received := range v.exposure.received {
		if received.witness != nil {
			witnesses[sender] = config.NodeID(*received.witness)
		}
	}
	return witnesses
}

func (v *diskVerifier) listWitnessedGroups(exposingWitness config.NodeID) []int {
	state := &v.exposure
	if _, found := state.witnessedGroups[exposingWitness]; !found {
		state.witnessedGroups[exposingWitness] = state.assignment.ListWitnessedGroups(exposingWitness, v.Placement[v.Region])
	}
	return state.witnessedGroups[exposingWitness]
}

func (v *diskVerifier) findStoredNotice(node config.NodeID) *wire.StoredRollbackNotice {
	for _, stored := range v.disk.record.RollbackNotices {
		if config.NodeID(stored.Node) == node {
			return stored
		}
	}
	return nil
}

func (v *diskVerifier) hasStoredNotice(node config.NodeID) bool {
	return v.findStoredNotice(node) != nil
}

// checkForwardedRecord treats this node's record in notice like an answer of its witness, except that it never vouches.
func (v *diskVerifier) checkForwardedRecord(notice *wire.RollbackNotice) {
	if from := config.NodeID(notice.GetWitness()); notice.Witness != nil && v.check.IsAwaitingAnswer(from) {
		if _, err := v.check.CompareRecord(findPosition(notice.RegionRecords, v.Node)); err != nil {
			v.rejectStaleDisk(err, from, notice.RegionRecords)
		}
	}
}

func (v *diskVerifier) receiveRollbackMessages(from config.NodeID, envelope *wire.Envelope) {
	state := &v.exposure
	state.isRefuted = state.isRefuted || envelope.RefutedRollbackNonce == v.nonce
	if len(v.disk.record.RollbackNotices)+len(state.received) > 0 {
		v.dropRollbackNotices(from, envelope.Disk.GetIncarnation())
	}
	notice := envelope.RollbackNotice
	if notice == nil || from.Region() != v.Region {
		return
	}
	if v.checkForwardedRecord(notice); v.Err != nil {
		return
	}
	state.received[from] = receivedNotice{notice.Incarnation, v.Now, notice.Witness}
	if stored := v.findStoredNotice(from); stored != nil && stored.Witness == nil && notice.Witness != nil {
		stored.Witness = notice.Witness
		v.disk.storeNodeRecord()
	}
	senders := v.findExposedMajority(func(node config.NodeID) bool {
		received, found := state.received[node]
		return found && v.Now-received.receiveTime < timing.AlarmLifetime
	})
	if !v.canOverruleNotice(from) {
		senders = append(senders, from)
	}
	for _, sender := range senders {
		if !v.hasStoredNotice(sender) {
			v.disk.record.RollbackNotices = append(v.disk.record.RollbackNotices, &wire.StoredRollbackNotice{
				Node: uint32(sender), Position: &wire.DiskPosition{Incarnation: state.received[sender].incarnation}, Witness: state.received[sender].witness,
			})
			v.disk.storeNodeRecord()
			v.Counters["rollback_notices"]++
		}
	}
	if v.isRunning && v.check.HasRemoteAnswer() && !v.isDiskSuspect() {
		v.outbox.GetEnvelope(from, false).RefutedRollbackNonce = notice.Nonce
	}
}

// dropRollbackNotices forgets the stored notices that a remote answer overrules, and that of from if it runs with a higher incarnation.
// With another region in reach any incarnation suffices, since from has then passed that region's check, on the disk that the copy had replaced.
func (v *diskVerifier) dropRollbackNotices(from config.NodeID, incarnation uint64) {
	record, received := v.disk.record, v.exposure.received
	isReplaced := func(exposedIncarnation uint64) bool {
		return incarnation > exposedIncarnation || incarnation != 0 && v.check.HasRemoteAnswer()
	}
	if isReplaced(received[from].incarnation) {
		delete(received, from)
	}
	previousCount := len(record.RollbackNotices)
	record.RollbackNotices = slices.DeleteFunc(record.RollbackNotices, func(stored *wire.StoredRollbackNotice) bool {
		return config.NodeID(stored.Node) == from && isReplaced(stored.Position.GetIncarnation())
	})
	isStanding := func(stored *wire.StoredRollbackNotice) bool { return !v.canOverruleNotice(config.NodeID(stored.Node)) }
	if len(record.RollbackNotices) > 0 && !slices.ContainsFunc(record.RollbackNotices, isStanding) && v.findExposedMajority(v.hasStoredNotice) == nil {
		record.RollbackNotices = nil
	}
	if len(record.RollbackNotices) != previousCount {
		v.disk.storeNodeRecord()
	}
}
