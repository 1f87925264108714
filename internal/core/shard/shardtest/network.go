package shardtest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/wire"
)

// peer is the sender of another region's link statuses.
type peer struct {
	leader                 config.NodeID
	term                   uint64
	receivingMask          uint32
	isSilent, isLeaderless bool
}

func newPeer(region int) peer {
	return peer{leader: config.NewNodeID(region, 0), term: 1, receivingMask: (1<<len(RegionNames) - 1) &^ (1 << region)}
}

// configurePeer makes a region healthy, and then applies these options:
//
//	silent              none of its messages arrive
//	leaderless          only its followers answer
//	not-receiving=(R,...) it receives nothing from those regions
//	term=N leader=I     its leader in term N is its node with index I
func (s *Scenario) configurePeer() {
	region := s.GetRegion("region")
	next := newPeer(region)
	next.isSilent, next.isLeaderless = s.Command.HasArg("silent"), s.Command.HasArg("leaderless")
	if s.Command.HasArg("not-receiving") {
		for _, name := range s.getValues("not-receiving") {
			next.receivingMask &^= 1 << s.parseRegion(name)
		}
	}
	if s.Command.HasArg("term") {
		next.term, next.leader = uint64(s.GetInteger("term")), config.NewNodeID(region, int(s.GetInteger("leader")))
	}
	s.peers[region-1] = next
}

func (s *Scenario) receiveStatuses() {
	for _, sender := range s.peers {
		message := &wire.RegionMessage{FromRegion: uint32(sender.leader.Region()), IsFollowerAck: sender.isLeaderless}
		if !sender.isLeaderless && !sender.isSilent {
			message.Status = &wire.LinkStatus{
				Leader: uint32(sender.leader), Term: sender.term, Sequence: uint64(s.Turn.Now),
				ReceivingMask: sender.receivingMask, DirectMask: sender.receivingMask, Cursors: slices.Repeat([]*wire.Cursor{{}}, len(RegionNames)),
			}
		}
		s.component.ReceiveRegionMessage(message)
	}
}

func (s *Scenario) receiveStatus(message *wire.RegionMessage) {
	if message.IsFollowerAck {
		s.Links.ReceiveFollowerAck(int(message.FromRegion))
	} else if message.Status != nil {
		s.Links.ReceiveStatus(int(message.FromRegion), message.Status)
	}
}

func (s *Scenario) flushOutbox() { s.Outbox.Flush(func(config.NodeID, bool, *wire.Envelope) {}) }

// Send implements outbox.Network. It logs the messages to other regions.
func (s *Scenario) Send(to config.NodeID, _ bool, payload []byte) {
	var envelope wire.Envelope
	require.NoError(s.T, envelope.UnmarshalVT(payload))
	for _, message := range envelope.RegionMessages {
		receiver := RegionNames[message.ToRegion]
		if to.Region() != int(message.ToRegion) {
			receiver += " via " + RegionNames[to.Region()]
		}
		if message.Status != nil && s.LogsStatuses {
			s.LogEventf("to %s: status receiving=%v", s.Turn.Cluster.GetNode(to).Name, listRegions(message.Status.ReceivingMask))
		}
		if message.BarrierNonce != 0 {
			s.LogEventf("to %s: barrier nonce=%d", receiver, s.getAlias(message.BarrierNonce))
		}
		for _, answer := range message.AccountAnswers {
			s.LogEventf("to %s: unchanged accounts=%d", receiver, len(answer.Accounts))
		}
		for _, request := range message.BorrowRequests {
			s.LogEventf("to %s: borrow amount=%d", receiver, request.Amount)
		}
		for _, reply := range message.Replies {
			s.LogEventf("to %s: reply to call %d: %s", receiver, reply.Id, FormatResponse(reply.Response))
		}
		for _, sent := range message.Calls {
			s.LogEventf("to %s: call=%d id=%s timeout=%dms", receiver, s.getAlias(sent.Id), sent.Request.PaymentId, sent.TimeoutMs)
		}
	}
}

func listRegions(mask uint32) (names []string) {
	for region, name := range RegionNames {
		if link.HasRegion(mask, region) {
			names = append(names, name)
		}
	}
	return names
}
