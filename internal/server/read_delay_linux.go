package server

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// exposeSockets makes the sockets of listener available to measureReadDelay. They travel in the local address, which
// passes through the connection limit and TLS, and which net/http puts into every request's context.
func exposeSockets(listener net.Listener) net.Listener { return socketListener{listener} }

type socketListener struct{ net.Listener }

type socketConnection struct{ *net.TCPConn }

type socketAddress struct {
	net.Addr
	socket syscall.Conn
}

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		return socketConnection{socket}, nil
	}
	return connection, err
}

func (c socketConnection) LocalAddr() net.Addr {
	return socketAddress{c.TCPConn.LocalAddr(), c.TCPConn}
}

// measureReadDelay returns the time since the kernel last received data on the connection of the HTTP request of ctx,
// or 0 if that is unknown. The request is at least that old.
func measureReadDelay(ctx context.Context) (delay time.Duration) {
	address, found := ctx.Value(http.LocalAddrContextKey).(socketAddress)
	if !found {
		return 0
	}
	// These calls fail only if the connection is closed.
	if raw, err := address.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return delay
}
