package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	maxInboundHandshakeCount = 1024
	acceptRetryDelay         = 50 * time.Millisecond
	rejectionLogInterval     = 10 * time.Second
)

func (t *Transport) acceptConnections() {
	tlsConfig := t.options.Identity.NewPeerServerConfig()
	for index := range t.classes {
		tlsConfig.NextProtos = append(tlsConfig.NextProtos, t.classes[index].getProtocol(false), t.classes[index].getProtocol(true))
	}
	semaphore := make(chan struct{}, maxInboundHandshakeCount)
	for {
		plain, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logRejection("error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		semaphore <- struct{}{}
		go func() {
			defer func() { <-semaphore }()
			if err := t.acceptConnection(plain, tlsConfig); err != nil {
				_ = plain.Close()
				// Abandoned attempts are routine, since dialers overlap them.
				var socketError *net.OpError
				isAbandoned := errors.As(err, &socketError) && socketError.Op != "remote error" || errors.Is(err, io.EOF)
				if !isAbandoned && t.context.Err() == nil {
					t.logRejection("error", err, "remote_address", plain.RemoteAddr().String())
				}
			}
		}()
	}
}

func (t *Transport) acceptConnection(plain net.Conn, tlsConfig *tls.Config) error {
	stream, err := newTCPStream(plain)
	if err != nil {
		return err
	}
	// After a pause of this process the backlog holds thousands of abandoned attempts. Skip their cryptography.
	if !stream.isConnected() {
		return io.EOF
	}
	ctx, cancel := context.WithTimeout(t.context, handshakeTimeout)
	defer cancel()
	socket, err := t.assembler.assembleSocket(ctx, stream)
	if socket == nil {
		return err
	}
	if err = t.authenticateSocket(ctx, socket, tlsConfig); err != nil {
		_ = socket.Close()
	}
	return err
}

func (t *Transport) authenticateSocket(ctx context.Context, socket *socket, tlsConfig *tls.Config) error {
	secure := tls.Server(socket, tlsConfig)
	if err := secure.HandshakeContext(ctx); err != nil {
		return err
	}
	state := secure.ConnectionState()
	peer, err := t.options.Identity.IdentifyPeer(state)
	if err != nil {
		return err
	}
	for index := range t.classes {
		for _, isStandby := range []bool{false, true} {
			if t.classes[index].getProtocol(isStandby) == state.NegotiatedProtocol {
				t.registerConnection(t.getLink(peer, index), socket, secure, isStandby)
				return nil
			}
		}
	}
	return fmt.Errorf("protocol is %q, expected one of %q", state.NegotiatedProtocol, tlsConfig.NextProtos)
}

func (t *Transport) logRejection(attributes ...any) {
	t.mutex.Lock()
	isDue := time.Since(t.lastRejectionLogTime) >= rejectionLogInterval
	if isDue {
		t.lastRejectionLogTime = time.Now()
	}
	t.mutex.Unlock()
	if isDue {
		t.options.Logger.Warn("inbound peer connection failed", attributes...)
	}
}
