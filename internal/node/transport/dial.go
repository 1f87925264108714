package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"
)

const (
	// Attempts overlap, because one that starts during a silent partition hangs long after the heal. At most
	// connectTimeout / dialInterval of them are in flight per link.
	dialInterval   = 200 * time.Millisecond
	connectTimeout = 2 * time.Second
	// TLS handshakes are rarer and get longer. On saturated machines they would otherwise make each other time out.
	handshakeInterval = 2 * time.Second
	handshakeTimeout  = 6 * time.Second
	// demandTimeout is how long a link keeps dialing after its last message.
	demandTimeout = 5 * time.Second
)

func (l *link) startDialingLocked() {
	l.lastDemandTime = time.Now()
	if l.cancelDial != nil {
		return
	}
	ctx, cancel := context.WithCancel(l.transport.context)
	l.cancelDial = cancel
	go l.dialRepeatedly(ctx, dialInterval-time.Since(l.lastDialTime))
}

func (l *link) stopDialingLocked() {
	if l.cancelDial != nil {
		l.cancelDial()
		l.cancelDial = nil
	}
}

func (l *link) dialRepeatedly(ctx context.Context, initialDelay time.Duration) {
	timer := time.NewTimer(initialDelay)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		timer.Reset(dialInterval)
		l.mutex.Lock()
		if ctx.Err() == nil {
			if time.Since(l.lastDemandTime) > demandTimeout {
				l.stopDialingLocked()
				l.dropQueueLocked()
			} else if time.Since(l.handshakeTime) >= handshakeInterval {
				l.lastDialTime = time.Now()
				go l.attemptDial(ctx)
			}
		}
		l.mutex.Unlock()
	}
}

func (l *link) attemptDial(ctx context.Context) {
	if err := l.dialPeer(ctx, false); err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if ctx.Err() != nil || l.current.Load() != nil {
			return
		}
		if l.standby.Load() == nil {
			l.dropQueueLocked()
		} else {
			// The standby may be activated before the next message is queued.
			l.dropStalePayloadsLocked()
		}
		l.handleFailureLocked(err)
	}
}

// startHandshake returns the function that records the end of the handshake, or nil if a recent one is in progress.
func (l *link) startHandshake() (finish func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.handshakeTime) < handshakeInterval {
		return nil
	}
	l.handshakeTime = now
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.handshakeTime.Equal(now) {
			l.handshakeTime = time.Time{}
		}
	}
}

func (l *link) getDialAddress() string {
	cluster := l.transport.getCluster()
	return cluster.GetNodeOrTombstone(l.peer).GetDialAddress(cluster.Regions[l.transport.options.Node.Region()].Name)
}

func (l *link) dialPeer(ctx context.Context, isStandby bool) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	address, streamCount := l.getDialAddress(), 1
	if l.isBulk() && l.isRemote() {
		streamCount = stripeCount
	}
	socket, err := dialSocket(ctx, address, streamCount)
	if err != nil {
		return err
	}
	if !isStandby {
		finish := l.startHandshake()
		if finish == nil {
			return socket.Close()
		}
		defer finish()
	}
	tlsConfig := l.transport.options.Identity.NewPeerClientConfig(l.peer)
	tlsConfig.NextProtos = l.transport.listOfferedProtocols(l.class, isStandby)
	secure := tls.Client(socket, tlsConfig)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		l.recordHandshakeError(err)
		return fmt.Errorf("handshake with %s for protocols %q: %w", address, tlsConfig.NextProtos, err)
	}
	negotiated, err := l.transport.findNegotiatedProtocol(secure)
	if err != nil {
		_ = socket.Close()
		return fmt.Errorf("handshake with %s: %w", address, err)
	}
	l.transport.registerConnection(l, socket, secure, negotiated)
	return nil
}
