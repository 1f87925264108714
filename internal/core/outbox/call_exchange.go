package outbox

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxAcknowledgementDelay is how long an acknowledgement waits for another message. A reply normally carries it long before.
	maxAcknowledgementDelay = 60 * time.Millisecond
	// clockOffsetLifetime bounds the error that the drift of two monotonic clocks adds to a deadline.
	clockOffsetLifetime = time.Minute
)

// callExchange acknowledges the envelopes with calls between this node and a peer.
//
// An acknowledgement tells the caller that its calls have left the peer's sockets and inbox. It also bounds the offset between the two
// monotonic clocks, so the peer learns how long later calls have waited there (journal/bugs/leader-serves-repeated-and-expired-calls.md).
type callExchange struct {
	// sendTime is that of this node's last calls, and acknowledgedTime that of the last ones that the peer has processed.
	sendTime, acknowledgedTime time.Duration
	// clockOffset is the peer's clock less this node's, plus the shortest delay of a call. It is valid before offsetExpiryTime.
	clockOffset, offsetExpiryTime time.Duration

	// peerSendTime and receiveTime describe the peer's last calls. Their acknowledgement is due at dueTime, which is 0 once it is sent.
	peerSendTime, receiveTime, dueTime time.Duration
}

// IsAcknowledged reports whether node has processed an envelope with calls that left at sendTime or later. Before cluster version 7 no node
// tells, and the result is true.
func (o *Outbox) IsAcknowledged(node config.NodeID, sendTime time.Duration) bool {
	return node == o.turn.Node || o.turn.ClusterVersion < version.V7 || o.getPeer(node).calls.acknowledgedTime >= sendTime
}

func (o *Outbox) stampCallTimes(exchange *callExchange, envelope *wire.Envelope) {
	now := o.turn.Now
	if len(envelope.Calls) > 0 && o.turn.ClusterVersion >= version.V7 {
		if exchange.sendTime, envelope.CallSendTime = now, int64(now); now < exchange.offsetExpiryTime {
			envelope.CallReceiverTime = int64(now + exchange.clockOffset)
		}
	}
	if exchange.dueTime != 0 {
		envelope.CallAcknowledgement = &wire.CallAcknowledgement{SendTime: int64(exchange.peerSendTime), ReceiveTime: int64(exchange.receiveTime)}
		exchange.dueTime = 0
	}
}

func (o *Outbox) observeCallTimes(source *peer, envelope *wire.Envelope) {
	exchange, now := &source.calls, o.turn.Now
	if envelope.CallSendTime != 0 {
		if exchange.peerSendTime, exchange.receiveTime = time.Duration(envelope.CallSendTime), now; exchange.dueTime == 0 {
			exchange.dueTime, o.unacknowledgedPeers = now+maxAcknowledgementDelay, append(o.unacknowledgedPeers, source)
		}
	}
	// A time above sendTime is that of an earlier process.
	if sendTime := time.Duration(envelope.CallAcknowledgement.GetSendTime()); sendTime > 0 && sendTime <= exchange.sendTime {
		// The peer received the calls between sendTime and now. Those bounds also follow a restart or a stopped clock on either side.
		receiveTime := time.Duration(envelope.CallAcknowledgement.ReceiveTime)
		if now >= exchange.offsetExpiryTime || exchange.clockOffset < receiveTime-now || exchange.clockOffset > receiveTime-sendTime {
			exchange.clockOffset = receiveTime - sendTime
		}
		exchange.acknowledgedTime, exchange.offsetExpiryTime = max(exchange.acknowledgedTime, sendTime), now+clockOffsetLifetime
	}
}

// openAcknowledgements gives an envelope of its own to each acknowledgement that no other message has carried in time.
func (o *Outbox) openAcknowledgements() {
	o.unacknowledgedPeers = slices.DeleteFunc(o.unacknowledgedPeers, func(source *peer) bool {
		if source.calls.dueTime != 0 && o.turn.Now >= source.calls.dueTime {
			o.GetUnpacedEnvelope(source.node)
		}
		return source.calls.dueTime == 0
	})
}
