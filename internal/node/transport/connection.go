package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"

	"woodhaven.example/escrowdb/internal/base/version"
)

const tlsRecordSize = 16 << 10

var (
	errSilent = fmt.Errorf("nothing received for %v", silenceTickCount*maintenanceInterval)
	errIdle   = errors.New("idle")
	errClosed = errors.New("the transport is closed")
)

// connection is an authenticated connection of a link. It carries frames in both directions.
type connection struct {
	link   *link
	socket *socket
	secure *tls.Conn
	writer *bufio.Writer
	// wireVersion is the highest version that both nodes support.
	wireVersion version.Number
	// peerState holds the peer's certificate.
	peerState tls.ConnectionState
	// writing is guarded by link.mutex. The goroutine that sets it owns writer.
	writing bool
	// unverified holds what was written to an activated bulk standby, which a peer that has restarted resets. It is nil once
	// the peer has answered on it, or once it has exceeded the link's queue limit. It is guarded by link.mutex.
	unverified *batch
	// hasReceived belongs to the reading goroutine.
	hasReceived bool
	// sent and carriedPayload record activity since the last maintenance tick.
	sent, carriedPayload atomic.Bool
	// The maintenance goroutine counts ticks, not time, so a pause of this process does not count against its peers.
	ticksInUse, ticksSinceReceive, ticksSinceSend, ticksSincePayload atomic.Int64
	isClosed                                                         atomic.Bool
}

func (c *connection) readFrames() {
	reader := frameReader{source: c.secure, maxPayloadSize: MaxPayloadSize}
	for {
		payload, err := reader.readFrame()
		if err != nil {
			c.close(err)
			return
		}
		c.link.observeReceive(c)
		if len(payload) > 0 {
			c.carriedPayload.Store(true)
			c.link.transport.options.Receive(c.link.peer, payload)
		}
	}
}

// encryptBatch appends the frames of batch to the socket's output. It blocks only if batch exceeds maxInlineBatchSize.
func (c *connection) encryptBatch(batch batch) {
	c.sent.Store(true)
	if batch.size > frameHeaderSize*len(batch.payloads) {
		c.carriedPayload.Store(true)
	}
	if err := writeFrames(c.writer, batch.payloads); err != nil {
		c.close(err)
	}
}

// writeBlocking sends the socket's buffered output, then batch, then the link's queue until it is empty.
func (c *connection) writeBlocking(batch batch) {
	for more := true; more; batch, more = c.link.takeNextBatch(c) {
		c.encryptBatch(batch)
		if err := c.socket.flush(); err != nil {
			c.close(err)
		}
	}
}

// checkLiveness closes a silent or idle connection, and sends a keepalive on an unused current one. With mayBeDormant,
// both ends stop sending and expecting keepalives while they have no payloads.
func (c *connection) checkLiveness(mayBeDormant bool) {
	if c.isStandby() {
		return
	}
	countTick(&c.ticksSinceSend, &c.sent)
	countTick(&c.ticksSincePayload, &c.carriedPayload)
	isCurrent := c.link.current.Load() == c
	isDormant := mayBeDormant && isCurrent && c.ticksSincePayload.Load() >= dormantTickCount
	if !isDormant {
		countTick(&c.ticksSinceReceive, &c.socket.received)
	}
	if c.ticksInUse.Add(1)%standbyDialTickCount == 0 && c.isResponsive() {
		c.link.ensureStandby()
	}
	switch {
	case c.ticksSinceReceive.Load() >= silenceTickCount:
		c.close(errSilent)
	case c.ticksSincePayload.Load() >= idleTickCount:
		c.close(errIdle)
	case c.ticksSinceSend.Load() >= keepaliveTickCount && isCurrent && !isDormant:
		c.link.enqueuePayload(nil)
		c.link.flush()
	}
}

func countTick(tickCount *atomic.Int64, active *atomic.Bool) {
	if active.Swap(false) {
		tickCount.Store(0)
	} else {
		tickCount.Add(1)
	}
}

// close is idempotent. It bypasses TLS, whose closing alert could block.
func (c *connection) close(cause error) {
	c.isClosed.Store(true)
	if c.link.detachConnection(c, cause) {
		defer c.link.flush()
	}
	c.link.transport.unregisterConnection(c)
	_ = c.socket.Close()
}
