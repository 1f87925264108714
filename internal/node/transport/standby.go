package transport

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// A link to another region keeps a standby: an authenticated connection that carries nothing. With no unacknowledged
// data it survives a partition without back-off, so after the heal it saves the two round trips of TCP and TLS.
//
// A write during the partition would spoil it. A silent live link therefore sends UDP probes, and activates its standby
// when one is echoed. A bulk link activates its own once the live link works. Dialing continues as the fallback.
const (
	probeInterval = 80 * time.Millisecond
	// suspectTickCount is the silence from which a link probes although it has a connection.
	suspectTickCount = 3
	// standbyDialTickCount is the interval between two attempts to open a missing standby.
	standbyDialTickCount = 4
	// maxStandbyDialCount bounds the standbys that a node opens at once.
	maxStandbyDialCount = 3

	// A probe is one of these bytes, and a token.
	probeRequest = 1
	probeEcho    = 2
	probeSize    = 1 + len(probeToken{})
)

var errReplaced = errors.New("replaced by a newer standby")

// probeToken is derived from the keys of a standby, so a peer that has lost that connection does not echo it.
type probeToken [16]byte

// prober holds the UDP socket, which has the address of the listener, and the live links' standbys.
type prober struct {
	socket    net.PacketConn
	mutex     sync.Mutex
	standbys  map[probeToken]probeTarget
	isProbing atomic.Bool
}

type probeTarget struct {
	token      probeToken
	connection *connection
	address    *net.UDPAddr
}

func (t *Transport) startProber() {
	t.prober.standbys = map[probeToken]probeTarget{}
	var listenConfig net.ListenConfig
	var err error
	if t.prober.socket, err = listenConfig.ListenPacket(t.context, "udp", t.listener.Addr().String()); err != nil {
		t.options.Logger.Warn("cannot listen for UDP probes, so links recover from a partition only by dialing", "error", err)
		return
	}
	t.startPresenceProber()
	go t.prober.receiveProbes(&t.presence)
}

// addStandby makes a new standby of a live link known to the prober.
func (p *prober) addStandby(standby *connection) error {
	token, err := standby.peerState.ExportKeyingMaterial("escrowdb probe", nil, len(probeToken{}))
	if err != nil {
		return err
	}
	address, err := net.ResolveUDPAddr("udp", standby.link.getDialAddress())
	if err != nil || p.socket == nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.standbys[probeToken(token)] = probeTarget{probeToken(token), standby, address}
	return nil
}

func (p *prober) listTargets() []probeTarget {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An activated standby stays, since the peer may still be probing for it.
	maps.DeleteFunc(p.standbys, func(_ probeToken, target probeTarget) bool { return target.connection.isClosed.Load() })
	return slices.Collect(maps.Values(p.standbys))
}

// startProbes runs at every maintenance tick, so the prober has a timer only while a link needs a connection.
func (p *prober) startProbes(ctx context.Context) {
	if !p.isProbing.Load() && p.sendProbes() {
		p.isProbing.Store(true)
		go func() {
			defer p.isProbing.Store(false)
			for hasSent := true; hasSent; {
				hasSent = timing.WaitFor(ctx, probeInterval) && p.sendProbes()
			}
		}()
	}
}

func (p *prober) sendProbes() (hasSent bool) {
	for _, target := range p.listTargets() {
		if target.connection.isStandby() && target.connection.link.needsConnection() {
			_, _ = p.socket.WriteTo(append([]byte{probeRequest}, target.token[:]...), target.address)
			hasSent = true
		}
	}
	return hasSent
}

func (p *prober) receiveProbes(presence *presenceProber) {
	buffer := make([]byte, probeSize+1)
	for {
		size, source, err := p.socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if size != probeSize {
			continue
		}
		p.mutex.Lock()
		target, found := p.standbys[probeToken(buffer[1:])]
		p.mutex.Unlock()
		switch {
		case buffer[0] == presenceEcho:
			presence.receiveEcho(probeToken(buffer[1:]))
		case found && buffer[0] == probeRequest, buffer[0] == presenceRequest:
			buffer[0]++ // The type of its echo.
			_, _ = p.socket.WriteTo(buffer[:size], source)
		case found && buffer[0] == probeEcho && target.connection.link.needsConnection():
			target.connection.link.activateStandby(target.connection)
		}
	}
}

func (c *connection) isStandby() bool { return c.link.standby.Load() == c }

// isResponsive reports whether c exists and has missed no keepalive.
func (c *connection) isResponsive() bool {
	return c != nil && (c.socket.received.Load() || c.ticksSinceReceive.Load() < suspectTickCount)
}

// needsConnection reports whether the link is dialing, or its current connection is silent.
func (l *link) needsConnection() bool {
	if current := l.current.Load(); current != nil {
		return !current.isResponsive()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cancelDial != nil
}

// ensureStandby opens a missing standby. The side with the lower node ID does that.
func (l *link) ensureStandby() {
	if !l.isRemote() || l.transport.options.Node > l.peer || l.standby.Load() != nil || l.isDialingStandby.Swap(true) {
		return
	}
	isStarted := l.transport.standbyDials.TryGo(func() error {
		defer l.isDialingStandby.Store(false)
		return l.dialPeer(l.transport.context, true)
	})
	if !isStarted {
		l.isDialingStandby.Store(false)
	}
}

func (l *link) setStandby(standby *connection) {
	if previous := l.standby.Swap(standby); previous != nil {
		previous.close(errReplaced)
	}
	if l.isBulk() {
		return
	}
	if err := l.transport.prober.addStandby(standby); err != nil {
		standby.close(err)
	}
}

// activateStandby makes standby current, unless it is no longer the link's standby. The keepalive makes the peer do the same.
func (l *link) activateStandby(standby *connection) {
	l.mutex.Lock()
	isActivated := standby != nil && l.standby.CompareAndSwap(standby, nil)
	if isActivated {
		if l.current.Store(standby); l.isBulk() {
			standby.unverified = new(batch)
			l.stopDialingLocked()
		}
	}
	l.mutex.Unlock()
	if !isActivated {
		return
	}
	l.enqueuePayload(nil)
	l.flush()
	bulk := l.transport.getLink(l.peer, bulkClass)
	if bulk != l && bulk.needsConnection() {
		bulk.activateStandby(bulk.standby.Load())
	}
}
