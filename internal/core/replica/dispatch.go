package replica

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/shard"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

func (h *Host) dispatchEnvelope(from config.NodeID, envelope *wire.Envelope) {
	for _, message := range envelope.RegionMessages {
		h.receiveRegionMessage(from, message)
	}
	for _, message := range envelope.SegmentUploads {
		if int(message.Shard) < len(h.shards) && h.shards[message.Shard] != nil && (from.Region() == h.Region || message.Chunk != nil || message.MirrorChunk != nil) {
			h.shards[message.Shard].ReceiveSegmentUpload(from, message)
		}
	}
	if from.Region() != h.Region {
		return
	}
	h.dispatchRaft(from, envelope)
	h.directory.ReceiveMessages(from, envelope)
	h.repairer.receiveBlockMessages(from, envelope)
	h.exchangeNodeReports(from, envelope)
	h.receiveFingerprints(from, envelope.Fingerprints)
	for _, notice := range envelope.LeaderNotices {
		h.observeLeader(from, notice)
	}
	h.router.ObserveEnvelope(from)
	h.router.ReceiveReplies(envelope.Replies)
	h.router.PostponeResends(envelope.RunningCallIds)
	h.dispatchLeaderMessages(envelope)
	h.receivePulses(from, envelope)
	for _, grant := range envelope.BackfillGrants {
		if int(grant.Shard) < h.ShardCount && h.shards[grant.Shard] != nil {
			h.shards[grant.Shard].ReceiveBackfillGrant(grant)
		}
	}
	h.Counters["expired_calls"] += uint64(envelope.RemoveExpiredCalls(h.Now))
	for index, received := range envelope.Calls {
		if index%accounts.PrefetchBatchSize == 0 {
			shard.PrefetchCalls(h.directory, envelope.Calls[index:])
		}
		if int(received.Shard) < h.ShardCount && h.shards[received.Shard] != nil {
			h.shards[received.Shard].ServeCall(call.Caller{Node: from}, received)
		} else {
			h.outbox.SendReply(from, received.Id, &wire.Response{Code: wire.Code_NOT_LEADER})
		}
	}
}

// dispatchLeaderMessages takes the messages between the region's leaders, which arrive directly or in a pulse.
func (h *Host) dispatchLeaderMessages(envelope *wire.Envelope) {
	for _, batch := range envelope.CreditBatches {
		if leader := h.findShardLeader(batch.ToShard); leader != nil && int(batch.FromShard) < h.ShardCount {
			leader.ReceiveCredits(batch)
		}
	}
	for _, ack := range envelope.CreditAcks {
		if leader := h.findShardLeader(ack.FromShard); leader != nil && int(ack.ToShard) < h.ShardCount {
			leader.ReceiveCreditAck(ack)
		}
	}
	for _, round := range envelope.CreditRounds {
		if leader := h.findShardLeader(round.FromShard); leader != nil && int(round.ToShard) < h.ShardCount {
			leader.ReceiveCreditRound(round)
		}
	}
	for _, end := range envelope.CreditEnds {
		if leader := h.findShardLeader(end.ToShard); leader != nil && int(end.FromShard) < h.ShardCount {
			leader.ReceiveCreditEnd(end)
		}
	}
	for _, report := range envelope.ShardReports {
		if h.coordinator != nil && int(report.Shard) < h.ShardCount {
			h.coordinator.ReceiveReport(report)
		}
	}
	for _, batch := range envelope.CutBatches {
		if leader := h.findShardLeader(batch.Shard); leader != nil {
			if leader.ReceiveCuts(batch.Cuts); batch.RegionHasSeededHistory {
				leader.ObserveRegionSeededHistory()
			}
		}
	}
}

func (h *Host) dispatchRaft(from config.NodeID, envelope *wire.Envelope) {
	for _, message := range envelope.RaftMessages {
		if group := h.findReceivingGroup(message.Group); group != nil {
			group.Receive(message)
		}
	}
	for _, request := range envelope.LogRequests {
		if group := h.findReceivingGroup(request.Group); group != nil {
			group.ServeHistory(from, request)
		}
	}
	for _, chunk := range envelope.LogChunks {
		if group := h.findReceivingGroup(chunk.Group); group != nil {
			group.ReceiveHistory(chunk)
		}
	}
}

func (h *Host) observeLeader(node config.NodeID, notice *wire.LeaderNotice) {
	if notice.Term == 0 {
		h.answerNoticeRequest(node, notice)
		return
	}
	group := h.GetGroupIndex(notice.Group)
	if group >= len(h.Leaders) || h.IsPendingChild(group) || notice.Term < h.Leaders[group].Term {
		return
	}
	h.verifier.observeLeaderNotice(group, notice)
	previous := h.Leaders[group]
	if h.Leaders[group] = (turn.Leader{Node: node, Term: notice.Term, NoticeTime: h.Now}); notice.Term > previous.Term {
		if h.IsShardGroup(group) {
			h.LeaderVersion++
		}
		h.router.ObserveNewLeader(group)
		for _, replica := range h.replicas {
			replica.ObserveNewLeader(group)
		}
	}
}

// GetLeaderVersion returns a number that changes with the leader of any shard.
func (h *Host) GetLeaderVersion() uint32 { return h.LeaderVersion }

func (h *Host) receiveFingerprints(from config.NodeID, fingerprints []*wire.Fingerprint) {
	for _, fingerprint := range fingerprints {
		if int(fingerprint.Shard) < h.ShardCount && h.shards[fingerprint.Shard] != nil {
			h.shards[fingerprint.Shard].ReceiveFingerprint(from, fingerprint)
		}
	}
}

// receiveRegionMessage passes message to the shard's leader in this region, wherever that is.
func (h *Host) receiveRegionMessage(from config.NodeID, message *wire.RegionMessage) {
	if int(max(message.FromRegion, message.ToRegion)) >= h.RegionCount {
		return
	}
	// A message of a fenced disk can also arrive through a node that did not know of the fence.
	if message.RestoreVersion != h.Cluster.Regions[message.FromRegion].Restore.Version {
		return
	}
	// The same shard number has other accounts and streams at another count. Such a peer counts as one without a leader.
	if int(message.Shard) >= h.ShardCount || h.decodeShardCount(message.ShardCount) != h.ShardCount && !message.IsFollowerAck {
		h.sendFollowerAck(from, message)
		return
	}
	if leader := h.findShardLeader(message.Shard); leader != nil {
		leader.ReceiveRegionMessage(message)
		return
	}
	h.sendFollowerAck(from, message)
	if envelope := h.outbox.GetLeaderEnvelope(int(message.Shard)); envelope != nil && from.Region() != h.Region {
		envelope.RegionMessages = append(envelope.RegionMessages, message)
	}
}

// sendFollowerAck answers message if it is a status from another region. This node does not lead the shard.
func (h *Host) sendFollowerAck(from config.NodeID, message *wire.RegionMessage) {
	if message.Status != nil && from.Region() != h.Region {
		envelope := h.outbox.GetEnvelope(from, false)
		envelope.RegionMessages = append(envelope.RegionMessages, newFollowerAck(h.Region, from, message.Shard))
	}
}
