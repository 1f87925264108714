package server

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"
)

// authenticationGracePeriod is the time that a new connection has for its handshake and first request before it can be evicted.
const authenticationGracePeriod = time.Second

// limitedListener bounds the open connections. At the limit, a new connection evicts the oldest one that has never sent a valid
// token, so that clients without a token cannot block the others. If there is none, it waits.
type limitedListener struct {
	net.Listener
	// slots has one element per open connection.
	slots  chan struct{}
	closed context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// unauthenticated lists *limitedConnection values, oldest first.
	unauthenticated list.List
}

func newLimitedListener(listener net.Listener, limit int) *limitedListener {
	closed, cancel := context.WithCancel(context.Background())
	return &limitedListener{Listener: listener, slots: make(chan struct{}, limit), closed: closed, cancel: cancel}
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !l.acquireSlot() {
		socket.Close()
		return nil, net.ErrClosed
	}
	connection := &limitedConnection{Conn: socket, listener: l, acceptTime: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.element = l.unauthenticated.PushBack(connection)
	return connection, nil
}

// acquireSlot returns false if the listener is closed first.
func (l *limitedListener) acquireSlot() bool {
	for {
		var oldest *limitedConnection
		var evictable <-chan time.Time
		l.mutex.Lock()
		if front := l.unauthenticated.Front(); front != nil && len(l.slots) == cap(l.slots) {
			oldest = front.Value.(*limitedConnection)
			evictable = time.After(authenticationGracePeriod - time.Since(oldest.acceptTime))
		}
		l.mutex.Unlock()
		select {
		case l.slots <- struct{}{}:
			return true
		case <-evictable:
			if oldest.removeFromEvictionList() {
				oldest.Close()
			}
		case <-l.closed.Done():
			return false
		}
	}
}

type limitedConnection struct {
	net.Conn
	listener            *limitedListener
	acceptTime          time.Time
	element             *list.Element
	isRemoved, isClosed atomic.Bool
}

// removeFromEvictionList reports whether the connection was still on the list.
func (c *limitedConnection) removeFromEvictionList() bool {
	if c.isRemoved.Load() {
		return false
	}
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.unauthenticated.Remove(c.element)
	return !c.isRemoved.Swap(true)
}

func (c *limitedConnection) Close() error {
	err := c.Conn.Close()
	if !c.isClosed.Swap(true) {
		c.removeFromEvictionList()
		<-c.listener.slots
	}
	return err
}

// clientAddress carries a connection through TLS into the peer.Peer of its calls.
type clientAddress struct {
	net.Addr
	connection *limitedConnection
}

func (c *limitedConnection) RemoteAddr() net.Addr { return clientAddress{c.Conn.RemoteAddr(), c} }

// addPeerToContext gives the requests of an HTTP connection the peer.Peer that gRPC gives to its calls.
func addPeerToContext(ctx context.Context, connection net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: connection.RemoteAddr()})
}

// markConnectionAuthenticated exempts the connection of the call ctx from eviction.
func markConnectionAuthenticated(ctx context.Context) {
	if client, found := peer.FromContext(ctx); found {
		if address, isLimited := client.Addr.(clientAddress); isLimited {
			address.connection.removeFromEvictionList()
		}
	}
}
