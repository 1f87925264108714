package bench

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// boundedPool holds HTTP/1.1 connections to one node. It opens one at a time, in the background, and a request takes the first that is idle.
//
// A busy node admits few handshakes. If each request waited for its own, those requests would fill the pool, and the others would time out on
// the established connections, which closes them (journal/http1-pools.md).
type boundedPool struct {
	address string
	// tlsConfig is nil for plaintext.
	tlsConfig *tls.Config
	maxSize   int
	dialer    pacedDialer

	mutex sync.Mutex
	// idle ends with the connection that was used last, and waiters starts with the oldest request. At least one of them is empty.
	idle    []*pooledConnection
	waiters []chan poolResult
	// size includes the connection that is being opened.
	size                int
	isDialing, isClosed bool
}

type pooledConnection struct {
	net.Conn
	buffers     *bufio.ReadWriter
	releaseTime time.Time
}

// poolResult ends the wait of a request.
type poolResult struct {
	connection *pooledConnection
	err        error
}

func (p *boundedPool) closeExpiredLocked() {
	for len(p.idle) > 0 && time.Since(p.idle[0].releaseTime) > idleConnectionTimeout {
		p.closeLocked(p.idle[0])
		p.idle = p.idle[1:]
	}
}

func (p *boundedPool) startDialLocked() {
	if !p.isDialing && p.size < p.maxSize {
		p.size, p.isDialing = p.size+1, true
		go func() { p.finishDial(p.dialConnection()) }()
	}
}

func (p *boundedPool) dialConnection() (*pooledConnection, error) {
	deadline := time.Now().Add(attemptTimeout)
	connection, err := p.dialer.dialNode(p.address, attemptTimeout)
	if err != nil {
		return nil, err
	}
	if p.tlsConfig != nil {
		secured := tls.Client(connection, p.tlsConfig)
		if err := errors.Join(secured.SetDeadline(deadline), secured.Handshake()); err != nil {
			return nil, errors.Join(err, connection.Close())
		}
		connection = secured
	}
	return &pooledConnection{Conn: connection, buffers: bufio.NewReadWriter(bufio.NewReader(connection), bufio.NewWriter(connection))}, nil
}

// finishDial passes err to the waiters if the pool has no other connection.
func (p *boundedPool) finishDial(connection *pooledConnection, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDialing = false; err == nil {
		p.releaseLocked(connection)
	} else if p.size--; p.size == 0 {
		for _, waiter := range p.waiters {
			waiter <- poolResult{err: err}
		}
		p.waiters = nil
	}
}

// acquireConnection waits until deadline at most. The caller must call releaseConnection.
func (p *boundedPool) acquireConnection(deadline time.Time) (*pooledConnection, error) {
	p.mutex.Lock()
	if p.closeExpiredLocked(); len(p.idle) > 0 {
		defer p.mutex.Unlock()
		connection := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		return connection, nil
	}
	waiter := make(chan poolResult, 1)
	p.waiters = append(p.waiters, waiter)
	p.startDialLocked()
	p.mutex.Unlock()
	defer time.AfterFunc(time.Until(deadline), func() { p.cancelWait(waiter) }).Stop()
	result := <-waiter
	return result.connection, result.err
}

func (p *boundedPool) cancelWait(waiter chan poolResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, waiter); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		waiter <- poolResult{err: fasthttp.ErrNoFreeConns}
	}
}

func (p *boundedPool) releaseConnection(connection *pooledConnection, isReusable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReusable {
		p.releaseLocked(connection)
	} else if p.closeLocked(connection); len(p.waiters) > 0 {
		p.startDialLocked()
	}
}

func (p *boundedPool) releaseLocked(connection *pooledConnection) {
	switch {
	case len(p.waiters) > 0:
		p.waiters[0] <- poolResult{connection: connection}
		if p.waiters = p.waiters[1:]; len(p.waiters) > 0 {
			p.startDialLocked()
		}
	case p.isClosed:
		p.closeLocked(connection)
	default:
		connection.releaseTime, p.idle = time.Now(), append(p.idle, connection)
	}
}

func (p *boundedPool) closeLocked(connection *pooledConnection) {
	p.size--
	_ = connection.Close() // The descriptor is released in any case.
}

// sendRequest waits for a connection only while the node's timeout still fits before deadline, since a request
// that times out here takes its connection with it.
func (p *boundedPool) sendRequest(request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) (time.Time, error) {
	connection, err := p.acquireConnection(deadline.Add(-attemptTimeout))
	sendTime := time.Now()
	if err != nil {
		return sendTime, err
	}
	if err = errors.Join(connection.SetDeadline(deadline), request.Write(connection.buffers.Writer), connection.buffers.Flush()); err == nil {
		err = response.ReadLimitBody(connection.buffers.Reader, maxResponseSize)
	}
	p.releaseConnection(connection, err == nil && !response.ConnectionClose())
	return sendTime, err
}

// fillPool opens connections until count are idle, or one fails.
func (p *boundedPool) fillPool(count int) {
	for range count {
		connection, err := p.acquireConnection(time.Now().Add(attemptTimeout))
		if err != nil {
			return
		}
		defer p.releaseConnection(connection, true)
	}
}

// stopReuse closes each connection that is released from now on.
func (p *boundedPool) stopReuse() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
}

// CloseIdleConnections implements http1Pool.
func (p *boundedPool) CloseIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.idle {
		p.closeLocked(connection)
	}
	p.idle = nil
}
