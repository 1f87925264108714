package walltime

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// sendInterval is the least time between two envelopes to a peer that carry the time.
	sendInterval = 50 * time.Millisecond
	// replyInterval is the most time between them while that peer sends, since a node that sends nothing gets no echo.
	replyInterval = time.Second
)

// adoptionLifetime is how long a peer's majority counts after the message that brought it.
const adoptionLifetime = 2 * replyInterval

// peerClock is the exchange of clock readings with one peer.
//
// A delayed message looks like a clock that is behind. So each side echoes the other's monotonic time, advanced by how
// long it held that. The age of an echo is then a round trip, which bounds the delay of the message that brought it.
type peerClock struct {
	// echoOffset is the peer's last send time, less receiveTime.
	echoOffset uint64
	// receiveTime and sendTime are those of the last wire.ClockExchange, or 0.
	receiveTime, sendTime time.Duration
	// sample is the peer's clock by the last message with a short round trip, which arrived at sampleTime.
	sample     interval
	sampleTime time.Duration
	// majority is the Agreement.ownMajority of a peer of this region, by the message of sample.
	majority interval
}

func (a *Agreement) getPeer(id config.NodeID) *peerClock {
	peer := a.peers[id]
	if peer == nil {
		peer = new(peerClock)
		a.peers[id] = peer
	}
	return peer
}

// FillEnvelope adds the time to an envelope if that is due: this node's within the region, and otherwise the region's.
func (a *Agreement) FillEnvelope(to config.NodeID, envelope *wire.Envelope, now time.Duration) {
	peer := a.getPeer(to)
	if peer.sendTime != 0 && now-peer.sendTime < sendInterval {
		return
	}
	reported := interval{a.own, a.own}
	if to.Region() != a.self.Region() {
		reported = a.regions[a.self.Region()]
	}
	peer.sendTime, envelope.WallTime = now, int64(getTimestamp(reported.low, now))
	envelope.Clock = &wire.ClockExchange{SendTime: a.origin + uint64(now), Uncertainty: uint32(reported.high - reported.low)}
	if majority := a.ownMajority; to.Region() == a.self.Region() && a.sharesMajority {
		envelope.Clock.MajorityTime, envelope.Clock.MajorityUncertainty = getTimestamp(majority.low, now), uint32(majority.high-majority.low)
	}
	if peer.receiveTime != 0 && now-peer.receiveTime < sampleLifetime {
		envelope.Clock.EchoTime = peer.echoOffset + uint64(now)
	}
}

// ObserveEnvelope records what FillEnvelope added, and reports whether the sender is due an envelope.
func (a *Agreement) ObserveEnvelope(from config.NodeID, envelope *wire.Envelope, now time.Duration) (isReplyDue bool) {
	exchange := envelope.Clock
	if exchange == nil {
		return false
	}
	peer := a.getPeer(from)
	peer.echoOffset, peer.receiveTime = exchange.SendTime-uint64(now), now
	// The drift of two monotonic clocks can make a short round trip negative.
	roundTrip, uncertainty := time.Duration(a.origin+uint64(now)-exchange.EchoTime).Abs(), time.Duration(exchange.Uncertainty)
	if envelope.WallTime > 0 && exchange.EchoTime != 0 && roundTrip <= maxUncertainty-uncertainty {
		if !peer.hasSample(now) {
			a.updateTime = 0
		}
		low := epoch(envelope.WallTime) - now
		peer.sample, peer.sampleTime = interval{low, low + uncertainty + roundTrip}, now
		peer.majority = interval{}
		if width := time.Duration(exchange.MajorityUncertainty) + roundTrip; exchange.MajorityTime != 0 && width <= maxUncertainty {
			majorityLow := epoch(exchange.MajorityTime) - now
			peer.majority = interval{majorityLow, majorityLow + width}
		}
	}
	return peer.sendTime == 0 || now-peer.sendTime >= replyInterval
}

func (p *peerClock) hasSample(now time.Duration) bool {
	return p.sample.isKnown() && now-p.sampleTime < sampleLifetime
}

// findPeerMajority returns the latest majority that a node of this region has reported, which is unknown if there is none. A node that leads
// nothing exchanges clocks only with its witnesses and those that it witnesses, which may be in too few regions.
func (a *Agreement) findPeerMajority(now time.Duration) (latest interval) {
	for _, peer := range a.peers {
		if now-peer.sampleTime < adoptionLifetime && peer.majority.low > latest.low {
			latest = peer.majority
		}
	}
	return latest
}
