package raftgroup

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	historyChunkSize    = 1 << 20
	historyFetchTimeout = 500 * time.Millisecond
)

// transferState is a snapshot transfer at its receiver. Raft gets the MsgSnap only after the history that it needs
// has been fetched and synced. Fetching changes no state, so a transfer can be abandoned at any point, and its bytes
// still count toward the next.
type transferState struct {
	// snapshot is the withheld MsgSnap, or nil.
	snapshot    *raftpb.Message
	requestTime time.Duration
	// dueRequest waits for RunCopyStep.
	dueRequest   *wire.LogChunk
	timeoutCount int
	// syncing means that the running checkpoint started after the last byte was fetched.
	syncing bool
	// files is the result of the last SyncFiles.
	files []byte
}

// IsTransferring reports whether the replica is fetching the history of a snapshot.
func (g *Group) IsTransferring() bool { return g.transfer.snapshot != nil }

// beginTransfer reports whether it has taken over message. A running transfer from the same leader keeps its
// snapshot, since it might never finish if it followed each newer one.
func (g *Group) beginTransfer(message *raftpb.Message) bool {
	if message.GetTerm() < g.GetTerm() || message.Snapshot.GetMetadata().GetIndex() <= g.applied {
		return false
	}
	if g.transfer.snapshot == nil || g.transfer.snapshot.GetTerm() < message.GetTerm() {
		g.transfer = transferState{snapshot: message}
		g.selectCopyPace(message.Snapshot.GetMetadata())
		g.continueTransfer()
	}
	return true
}

// continueTransfer requests the next missing chunk, or starts the sync after the last.
func (g *Group) continueTransfer() {
	transfer := &g.transfer
	transfer.dueRequest = nil
	if transfer.snapshot.GetTerm() < g.GetTerm() {
		*transfer = transferState{}
		return
	}
	missing, err := g.machine.FindMissingHistory(transfer.snapshot.Snapshot.Data)
	switch {
	case err != nil:
		g.Logger.Warn("dropped a snapshot", "error", err)
		*transfer = transferState{}
	case missing == nil:
		if !g.checkpoints.running {
			transfer.syncing = true
			g.StartCheckpoint()
		}
	case g.now < transfer.requestTime || g.machine.IsBacklogged():
	case g.IsCopyPaced():
		transfer.dueRequest = missing
	default:
		if g.pacedCopy.isEnabled && !g.pacedCopy.isOutrun {
			missing.RemainingSize = historyChunkSize // The sender paces it, unless it needs this replica.
		}
		g.requestHistory(missing)
	}
}

func (g *Group) requestHistory(request *wire.LogChunk) {
	if g.transfer.requestTime != 0 {
		g.transfer.timeoutCount++
	}
	request.Group, g.transfer.requestTime = g.Group, g.now+historyFetchTimeout
	envelope := g.Node.GetEnvelope(g.selectHistorySource(request), false)
	envelope.LogRequests = append(envelope.LogRequests, request)
}

// ServeHistory answers another replica's request for history.
func (g *Group) ServeHistory(from config.NodeID, request *wire.LogChunk) {
	if g.IsRaftLeader() && g.isVoter(g.getCurrentID(from)) && !g.hasQuorumWithout(from) {
		request.RemainingSize = 0
	}
	if request.RemainingSize > 0 {
		g.pacedCopy.request, g.pacedCopy.requester = request, from
	} else {
		g.sendHistory(from, request, historyChunkSize)
	}
}

// sendHistory fills request with at most sizeLimit bytes, and sends it unless it stays empty.
func (g *Group) sendHistory(to config.NodeID, request *wire.LogChunk, sizeLimit int) {
	var err error
	if request.Data, err = g.machine.ReadHistory(request, sizeLimit); err != nil {
		g.Node.Fail(fmt.Errorf("read history of group %d: %w", g.Group, err))
	} else if len(request.Data) > 0 || request.IsDeleted {
		envelope := g.Node.GetEnvelope(to, true)
		envelope.LogChunks = append(envelope.LogChunks, request)
	}
}

// ReceiveHistory processes the answer to a request for history.
func (g *Group) ReceiveHistory(chunk *wire.LogChunk) {
	if chunk.IsDeleted && !g.transfer.syncing {
		g.transfer.snapshot, g.transfer.dueRequest = nil, nil // The leader sends a newer one.
	}
	if g.transfer.snapshot != nil && g.machine.ExtendHistory(chunk) {
		if g.transfer.requestTime = 0; chunk.RemainingSize > 0 {
			g.transfer.requestTime = g.now + historyFetchTimeout
		}
		g.continueTransfer()
	}
}

// finishTransfer passes the snapshot to Raft if its history has just been synced, and reports whether Raft
// installed it. Raft declines if its log has caught up by other means.
func (g *Group) finishTransfer() bool {
	if !g.transfer.syncing {
		return false
	}
	snapshot, previousIndex := g.transfer.snapshot, g.checkpoints.index
	g.transfer.snapshot, g.transfer.syncing = nil, false
	g.stepRaft(snapshot)
	g.Process()
	return g.checkpoints.index != previousIndex
}

// installSnapshot handles a MsgStorageAppend that has a snapshot.
func (g *Group) installSnapshot(message *raftpb.Message) {
	metadata := message.Snapshot.Metadata
	err := g.log.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata})
	if err == nil {
		err = g.log.Append(message.Entries)
	}
	if err == nil {
		g.applied, g.snapshotIndex, g.log.members = metadata.GetIndex(), metadata.GetIndex(), metadata.ConfState
		g.storeCheckpoint(message.Snapshot, g.transfer.files, nil)
		// Last, so that Suspend returns a log that matches the commit index if this fails.
		err = g.machine.RestoreState(message.Snapshot.Data)
	}
	if err != nil {
		g.Node.Fail(fmt.Errorf("install snapshot %d of group %d: %w", metadata.GetIndex(), g.Group, err))
		return
	}
	g.Node.IncrementCounter("snapshots_installed")
}
