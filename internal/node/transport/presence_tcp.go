package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// A partition may end over a path that passes only TCP. So once UDP probes go unanswered, each round also has a TCP probe: a TLS
// handshake that is abandoned at the peer's first byte. An accepted connection proves nothing, since a proxy accepts it in a partition too.

// presenceRound is a round of probes that includes a TCP probe.
type presenceRound struct {
	sendTime time.Duration
	// isConnected means that the TCP connection was accepted, so the answer may take a second round trip.
	isConnected bool
}

// firstByteConn fails every read, after it has waited for one byte.
type firstByteConn struct {
	net.Conn
	hasReceived bool
}

func (c *firstByteConn) Read(buffer []byte) (int, error) {
	count, _ := c.Conn.Read(buffer[:1])
	c.hasReceived = c.hasReceived || count > 0
	return 0, io.EOF
}

// startTCPProbe adds a round to the evidence of target's region, if that needs one.
func (t *Transport) startTCPProbe(target config.NodeID, address string) {
	t.presence.mutex.Lock()
	defer t.presence.mutex.Unlock()
	state, now := &t.presence.regions[target.Region()], time.Since(t.presence.startTime)
	if state.needsTCPProbe(now) {
		round := &presenceRound{sendTime: now}
		state.rounds = append(state.rounds, round)
		go t.sendTCPProbe(target, address, round, 3*(state.getEchoTimeout()+probeInterval))
	}
}

// needsTCPProbe is false while UDP probes are answered or are no evidence, and while the last answer makes new evidence premature.
func (r *regionPresence) needsTCPProbe(now time.Duration) bool {
	return r.isDemanded(now) && !r.mayBlockUDP() && now-r.demandStartTime >= r.getEchoTimeout() && now-r.getAnswerTime() >= presenceDemandTimeout/2
}

func (t *Transport) sendTCPProbe(target config.NodeID, address string, round *presenceRound, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(t.context, timeout)
	defer cancel()
	socket, err := dialSocket(ctx, address, 1)
	if err != nil {
		return
	}
	defer socket.Close()
	t.presence.mutex.Lock()
	round.isConnected = true
	t.presence.mutex.Unlock()
	probe := &firstByteConn{Conn: socket}
	if _ = tls.Client(probe, t.options.Identity.NewPeerClientConfig(target)).HandshakeContext(ctx); probe.hasReceived {
		t.presence.mutex.Lock()
		defer t.presence.mutex.Unlock()
		t.presence.regions[target.Region()].tcpAnswerTime = time.Since(t.presence.startTime)
	}
}
