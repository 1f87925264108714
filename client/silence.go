package client

import "time"

const (
	// A gateway is probed once it has sent nothing for lateWriteTimeout after a write, which it answers sooner unless that waits
	// for another region. It is stalled if the probe then has no answer within stallTimeout and two round trips.
	lateWriteTimeout = 40 * time.Millisecond
	stallTimeout     = 40 * time.Millisecond
)

// silenceState measures how long a node with pending work has sent nothing. It is guarded by node.mutex.
//
// A slow operation looks the same as a paused process or a lost machine, so a silent node is sent a probe, an empty batch, which a
// running server answers at once. Without an answer the work moves to other nodes; the stream stays open, and the next message on it
// makes the node responsive again. Silence is counted in ticks, not measured by the clock, so that a stall of the client's own
// process does not mark every node as silent.
type silenceState struct {
	silence time.Duration
	// writeSilence is the part of silence since a write was sent, if hasSentWrite, and probeSilence that since a probe was.
	writeSilence, probeSilence   time.Duration
	hasSentWrite                 bool
	isProbeUnsent, isProbeActive bool
	// probeTime is when the last probe was sent.
	probeTime time.Time
	// precedingSize is that of the connection at the last tick.
	precedingSize uint64
	// roundTrip is the shortest time in which a probe or an operation on the stream was answered, and zero before the first answer.
	roundTrip time.Duration
}

// observeRoundTrip corrects the time of the first answer, which may have waited behind the handshakes of many clients.
func (s *silenceState) observeRoundTrip(roundTrip time.Duration) {
	s.roundTrip = min(s.roundTrip, max(roundTrip, time.Nanosecond))
}

func (s *silenceState) endSilence() {
	s.silence, s.writeSilence, s.probeSilence, s.hasSentWrite = 0, 0, 0, false
}

func (s *silenceState) countTick() {
	if s.silence += tickInterval; s.hasSentWrite {
		s.writeSilence += tickInterval
	}
	if s.isProbeActive && !s.isProbeUnsent {
		s.probeSilence += tickInterval
	}
}

func (n *node) requestProbe() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isProbeActive {
		n.requestProbeLocked()
	}
}

func (n *node) requestProbeLocked() {
	n.isProbeUnsent, n.isProbeActive = true, true
	n.client.monitor.wake()
	n.hasWork.notify()
}

// isProbeDueLocked gives a gateway's reads the time that they usually take, since a client with few operations would otherwise
// send a probe for each.
func (n *node) isProbeDueLocked(timeout time.Duration) bool {
	if n.isGateway {
		return n.silence >= timeout/2 || n.writeSilence >= lateWriteTimeout+n.roundTrip
	}
	return n.silence >= timeout/4
}

// checkSilence runs once per tick.
func (n *node) checkSilence() {
	n.mutex.Lock()
	// The answer to a probe can queue behind a large response.
	previousSize := n.precedingSize
	n.precedingSize = n.connection.precedingSize.Load()
	isReceiving := n.precedingSize != previousSize && n.isResponsive()
	isDelayingReads := n.unansweredCount == 0 && len(n.unaryCalls) == 0 && n.getReadDelayLocked() > 0
	if isReceiving || n.streamStart.IsZero() || (n.isIdleLocked() || isDelayingReads) && !n.isProbeActive {
		n.silence, n.writeSilence, n.probeSilence = 0, 0, 0
		n.mutex.Unlock()
		return
	}
	n.countTick()
	timeout := n.client.options.SilenceTimeout + 2*n.roundTrip
	if !n.isProbeActive && n.isProbeDueLocked(timeout) {
		n.requestProbeLocked()
	}
	isSilent, needsReset := n.silence >= timeout, n.silence >= timeout+connectTimeout
	isStalled := n.isGateway && !isSilent && n.probeSilence >= stallTimeout+2*n.roundTrip && n.isResponsive() && !n.attempts.isEmpty() &&
		n.client.route.admitEarlyRepeat(n, time.Now())
	if isStalled || isSilent && n.roundTrip != 0 && n.failure.Load() != n.unselected {
		n.failure.Store(n.silent)
	}
	if isSilent {
		n.startReconnectLocked(timeout)
	}
	n.mutex.Unlock()

	switch {
	case needsReset:
		n.connection.resetSockets()
	case isSilent && n.client.canMoveWork():
		n.abandonWork(n.silent)
	case isStalled: // A unary call may be a long audit, so it has until the silence timeout.
		n.abandonOperations(n.silent)
	}
}
