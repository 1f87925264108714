package wan

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

const (
	// replyTimeout is how long the proxy waits for the target's reply to a datagram.
	replyTimeout = time.Second
	// maxListenAttempts bounds the search for a port that is free for both TCP and UDP.
	maxListenAttempts = 20
)

// listenOnLoopback opens a TCP listener and a UDP socket with the same address.
func listenOnLoopback() (listener *net.TCPListener, socket *net.UDPConn, err error) {
	for range maxListenAttempts {
		if listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			break
		}
		if socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort())); err == nil {
			break
		}
		_ = listener.Close()
	}
	return listener, socket, err
}

// proxyDatagrams carries each datagram to target, and at most one reply back.
func (n *Network) proxyDatagrams(socket *net.UDPConn, target string, outbound, inbound *link) {
	buffer := make([]byte, segmentSize)
	for {
		size, client, err := socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || outbound.isBlocked() {
			continue
		}
		request := slices.Clone(buffer[:size])
		n.goroutines.Go(func() {
			if !outbound.carryDatagram(n.ctx) {
				return
			}
			if reply, err := exchangeDatagram(n.ctx, target, request); err == nil && inbound.carryDatagram(n.ctx) {
				_, _ = socket.WriteTo(reply, client)
			}
		})
	}
}

// carryDatagram waits for the one-way delay, and reports whether a datagram that was sent at its start arrives.
func (l *link) carryDatagram(ctx context.Context) bool {
	state := l.state.Load()
	return !state.isBlocked && rand.Float64() >= state.lossProbability &&
		sleepUntil(ctx, time.Now().Add(l.delay+rand.N(l.jitter+1))) && !l.isBlocked()
}

func exchangeDatagram(ctx context.Context, target string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	var dialer net.Dialer
	server, err := dialer.DialContext(ctx, "udp", target)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if _, err := server.Write(request); err != nil {
		return nil, err
	}
	reply := make([]byte, segmentSize)
	size, err := server.Read(reply)
	return reply[:size], err
}
