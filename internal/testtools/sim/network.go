package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// replayPoolSize bounds the old messages that are kept for replay.
const replayPoolSize = 512

// network delivers messages in FIFO order per sender, receiver and class, unless a fault applies.
type network struct {
	s *simulation
	// links is indexed by the sender's and the receiver's index in simulation.nodes.
	links      [][]link
	replayPool []message
	sentCount  int
	// observe, if set, is called with every message that is sent.
	observe func(message)
	// dropsBackfill keeps every region from filling the gaps of its history.
	dropsBackfill bool
}

// linkFaults holds the number of active faults of each kind, so that faults can overlap.
type linkFaults struct{ blocked, lossy, duplicating, reordering int }

type link struct {
	linkFaults
	delay, jitter time.Duration
	// lastArrivals holds the latest arrival time of live and of bulk messages.
	lastArrivals [2]time.Duration
	// probability is that of each of loss, duplication and reordering, while such a fault is active.
	probability float64
	// isReconnecting means that the link has healed, and is blocked only until the transport has a connection.
	isReconnecting bool
	// bottleneck is nil unless the bandwidth is limited.
	bottleneck *bottleneck
	// delayQueue is nil unless the link is delayed by seconds.
	delayQueue *delayQueue
}

type message struct {
	from, to *node
	payload  []byte
}

func (m message) hasBackfill() bool {
	envelope := new(wire.Envelope)
	return envelope.UnmarshalVTUnsafe(m.payload) == nil && slices.ContainsFunc(envelope.RegionMessages, func(part *wire.RegionMessage) bool {
		return slices.ContainsFunc(part.Batches, (*wire.StreamBatch).GetIsBackfill)
	})
}

func newNetwork(s *simulation) *network {
	n := &network{s: s, links: make([][]link, len(s.nodes))}
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			path := link{delay: s.scenario.localDelay / 2, jitter: s.scenario.localDelay / 2}
			if from.id.Region() != to.id.Region() {
				wan := s.scenario.topology.GetLink(from.id.Region(), to.id.Region())
				path = link{delay: wan.GetOneWayDelay(), jitter: wan.GetJitter()}
			}
			n.links[from.index] = append(n.links[from.index], path)
		}
	}
	return n
}

func (n *network) sendMessage(sent message, bulk bool) {
	s, path := n.s, &n.links[sent.from.index][sent.to.index]
	var header [8]byte
	binary.LittleEndian.PutUint64(header[:], uint64(s.now))
	_, _ = s.trace.Write(header[:])
	_, _ = s.trace.Write(sent.payload)
	n.sampleForReplay(sent)
	s.checkGatewayMessage(sent)
	if n.observe != nil {
		n.observe(sent)
	}
	if bulk && (n.dropsBackfill || s.operator.addition.withholdsBackfillOf(sent)) && sent.hasBackfill() {
		return
	}
	if path.delayQueue != nil {
		path.delayQueue.enqueueMessage(sent, bulk)
	} else if path.bottleneck == nil || !path.bottleneck.enqueueMessage(sent, bulk) {
		n.transmitMessage(sent, bulk)
	}
}

func (n *network) transmitMessage(sent message, bulk bool) {
	s, path := n.s, &n.links[sent.from.index][sent.to.index]
	if path.blocked > 0 || path.lossy > 0 && s.random.drawChance(path.probability) {
		return
	}
	delay := path.delay + s.random.drawUniform(path.jitter)
	if path.duplicating > 0 && s.random.drawChance(path.probability) {
		n.deliverAfter(delay+drawLogUniform(s.random, time.Millisecond, time.Second), sent)
	}
	if path.reordering > 0 && s.random.drawChance(path.probability) {
		n.deliverAfter(delay+drawLogUniform(s.random, time.Millisecond, 500*time.Millisecond), sent)
		return
	}
	lastArrival := &path.lastArrivals[0]
	if bulk {
		lastArrival = &path.lastArrivals[1]
	}
	*lastArrival = max(*lastArrival, s.now+delay)
	n.deliverAfter(*lastArrival-s.now, sent)
}

// sampleForReplay keeps a uniform sample of all messages so far.
func (n *network) sampleForReplay(sent message) {
	if n.sentCount++; len(n.replayPool) < replayPoolSize {
		n.replayPool = append(n.replayPool, sent)
	} else if index := n.s.random.IntN(n.sentCount); index < replayPoolSize {
		n.replayPool[index] = sent
	}
}

// deliverAfter delivers to whichever process runs on the receiver by then.
func (n *network) deliverAfter(delay time.Duration, sent message) {
	n.s.scheduleAfter(delay, func() {
		if receiver := sent.to.process; receiver != nil {
			receiver.runAfterMessage(sent.payload, false, func() { receiver.receiveMessage(sent) })
		}
	})
}

func (n *network) replayMessages(count int, within time.Duration) {
	for range count {
		n.deliverAfter(n.s.random.drawUniform(within), drawElement(n.s.random, n.replayPool...))
	}
}
