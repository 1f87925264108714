package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	maxInboundHandshakeCount = 1024
	acceptRetryDelay         = 50 * time.Millisecond
)

func (t *Transport) acceptConnections() {
	tlsConfig := t.options.Identity.NewPeerServerConfig()
	for _, protocol := range t.protocols {
		tlsConfig.NextProtos = append(tlsConfig.NextProtos, protocol.name)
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
	peer, err := t.options.Identity.IdentifyPeer(secure.ConnectionState())
	if err != nil {
		return err
	}
	negotiated, err := t.findNegotiatedProtocol(secure)
	if err == nil {
		t.registerConnection(t.getLink(peer, negotiated.classIndex), socket, secure, negotiated)
	}
	return err
}

func (t *Transport) logRejection(attributes ...any) {
	t.mutex.Lock()
	isDue := time.Since(t.lastRejectionLogTime) >= timing.AlarmLifetime
	if isDue {
		t.lastRejectionLogTime = time.Now()
	}
	t.mutex.Unlock()
	if isDue {
		t.options.Logger.Warn("inbound peer connection failed", attributes...)
	}
}
