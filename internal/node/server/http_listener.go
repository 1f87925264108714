package server

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// minBusyConnectionCount is the number of open connections from which requests can fill the run queue.
	minBusyConnectionCount = 1 << 10
	// maxRunnableRequests limits the requests that have been read and wait in the run queue to be parsed.
	maxRunnableRequests = 64
)

// queueingListener keeps new requests from delaying the node's other work.
//
// Goroutines have no priorities. If thousands of connections become readable at once, answers, the event loop and gRPC
// all wait in the run queue behind the parsing of their requests. So on a busy listener, a request waits for a semaphore
// instead, and that wait counts toward its timeout (journal/retry-storms.md).
type queueingListener struct {
	net.Listener
	connectionCount atomic.Int64
	runnable        chan struct{}
}

func newQueueingListener(listener net.Listener) *queueingListener {
	return &queueingListener{Listener: listener, runnable: make(chan struct{}, maxRunnableRequests)}
}

func (l *queueingListener) isBusy() bool { return l.connectionCount.Load() >= minBusyConnectionCount }

func (l *queueingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.connectionCount.Add(1)
	return &queueingConnection{Conn: connection, listener: l}, nil
}

type queueingConnection struct {
	net.Conn
	listener *queueingListener
	// isReceiving is true from a request's first bytes until the next write, so that a request waits only once.
	isReceiving, isClosed atomic.Bool
}

func (c *queueingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && !c.isReceiving.Swap(true) && c.listener.isBusy() {
		c.listener.runnable <- struct{}{}
		runtime.Gosched()
		<-c.listener.runnable
	}
	return size, err
}

func (c *queueingConnection) Write(buffer []byte) (int, error) {
	c.isReceiving.Store(false)
	return c.Conn.Write(buffer)
}

func (c *queueingConnection) Close() error {
	if !c.isClosed.Swap(true) {
		c.listener.connectionCount.Add(-1)
	}
	return c.Conn.Close()
}

// connectionAddress carries a connection through the connection limit and TLS into the context of its requests.
type connectionAddress struct {
	net.Addr
	connection *queueingConnection
}

func (c *queueingConnection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// getReceiveTime returns when the request of ctx reached its socket. Unless the listener is busy, that is about now.
func getReceiveTime(ctx context.Context) time.Time {
	address, found := ctx.Value(http.LocalAddrContextKey).(connectionAddress)
	if !found || !address.connection.listener.isBusy() {
		return time.Now()
	}
	return time.Now().Add(-measureSocketDelay(ctx))
}

// measureSocketDelay returns a lower bound on the time since the JSON request of ctx reached its socket, and 0 for any other call.
func measureSocketDelay(ctx context.Context) time.Duration {
	if address, found := ctx.Value(http.LocalAddrContextKey).(connectionAddress); found {
		return measureTimeSinceReceive(address.connection.Conn)
	}
	return 0
}
