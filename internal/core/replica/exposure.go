package replica

import (
	"errors"
	"os"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// These files record that a witness has exposed the node's previous disk. Only their names matter.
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
type exposure struct {
	// fileNames lists the exposure files on the disk.
	fileNames []string
	nonce     uint64
	isRefuted bool
	sendTimer timing.Timer
}

func (h *Host) storeExposure(witness config.NodeID) error {
	if witness.Region() == h.Region {
		return storage.WriteFile(h.options.FS, localExposureFile, nil)
	}
	return storage.WriteFile(h.options.FS, remoteExposureFile, nil)
}

func (h *Host) loadExposure() error {
	names, err := h.options.FS.List()
	if names = slices.DeleteFunc(names, func(name string) bool { return !IsExposureFile(name) }); len(names) > 0 {
		h.startup.exposure = exposure{fileNames: names, nonce: h.Random.Uint64() | 1}
	}
	return err
}

func (h *Host) clearExposure() (err error) {
	for _, name := range h.startup.exposure.fileNames {
		if removeErr := h.options.FS.Remove(name); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr, h.options.FS.SyncDirectory())
		}
	}
	h.startup.exposure.fileNames = nil
	return err
}

// isReportingRollback reports whether this node sends notices. After a local exposure it does so only if another region is in reach,
// since a cut-off region must survive the rollback of one disk, and could not refute them.
func (h *Host) isReportingRollback() bool {
	names, check := h.startup.exposure.fileNames, h.startup.check
	return len(names) > 0 && !check.HasIncarnation() && h.ClusterVersion >= version.V5 && !h.options.SkipWitnessCheck &&
		(slices.Contains(names, remoteExposureFile) || check.HasRemoteAnswer())
}

func (h *Host) isDiskSuspect() bool {
	return len(h.disk.record.RollbackNotices) > 0 && !h.options.SkipWitnessCheck
}

func (h *Host) tickRollbackNotices() {
	state, isReporting := &h.startup.exposure, h.isReportingRollback()
	if !isReporting && !h.isDiskSuspect() || !state.sendTimer.TryFire(h.Now, timing.LocalResendInterval) {
		return
	}
	if h.isDiskSuspect() {
		h.RaiseAlarm("another disk of the region was rolled back, and no other region has checked this one")
	}
	for _, notice := range h.disk.record.RollbackNotices {
		if sender := config.NodeID(notice.Node); h.Cluster.GetNode(sender) != nil {
			h.outbox.GetEnvelope(sender, false).WitnessQuery = new(wire.WitnessQuery) // The answer's envelope has the sender's position.
		}
	}
	for index, node := range h.Cluster.Regions[h.Region].Nodes {
		if id := config.NewNodeID(h.Region, index); isReporting && id != h.Node && node.State != config.NodeRemoved {
			h.outbox.GetEnvelope(id, false).RollbackNotice = &wire.RollbackNotice{Nonce: state.nonce, Incarnation: h.startup.check.GetHighestIncarnation()}
		}
	}
}

func (h *Host) receiveRollbackMessages(from config.NodeID, envelope *wire.Envelope) {
	state, record, isChecked := &h.startup.exposure, h.disk.record, h.startup.check.HasRemoteAnswer()
	state.isRefuted = state.isRefuted || state.nonce != 0 && envelope.RefutedRollbackNonce == state.nonce

	previousCount := len(record.RollbackNotices)
	isFromSender := func(stored *wire.WitnessRecord) bool { return config.NodeID(stored.Node) == from }
	record.RollbackNotices = slices.DeleteFunc(record.RollbackNotices, func(stored *wire.WitnessRecord) bool {
		return isChecked || isFromSender(stored) && envelope.Disk.GetIncarnation() > stored.Position.GetIncarnation()
	})
	isChanged := len(record.RollbackNotices) != previousCount

	switch notice := envelope.RollbackNotice; {
	case notice == nil || from.Region() != h.Region:
	case isChecked && h.startup.running:
		h.outbox.GetEnvelope(from, false).RefutedRollbackNonce = notice.Nonce
	case !isChecked && !slices.ContainsFunc(record.RollbackNotices, isFromSender):
		position := &wire.DiskPosition{Incarnation: notice.Incarnation}
		record.RollbackNotices, isChanged = append(record.RollbackNotices, &wire.WitnessRecord{Node: uint32(from), Position: position}), true
		h.Counters["rollback_notices"]++
	}
	if isChanged {
		h.disk.storeNodeRecord()
	}
}
