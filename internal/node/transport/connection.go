package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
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
	// sent, carriedPayload and carriedMessage record activity since the last maintenance tick. A message is a payload that is no announcement.
	sent, carriedPayload, carriedMessage atomic.Bool
	// The maintenance goroutine counts ticks, not time, so a pause of this process does not count against its peers.
	ticksInUse, ticksSinceReceive, ticksSinceSend, ticksSincePayload, ticksSinceMessage atomic.Int64
	isClosed                                                                            atomic.Bool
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
			c.observePayload(payload)
			c.link.transport.options.Receive(c.link.peer, payload)
		}
	}
}

func (c *connection) observePayload(payload []byte) {
	if c.carriedPayload.Store(true); !c.carriedMessage.Load() && !wire.IsAnnouncement(payload) {
		c.carriedMessage.Store(true)
	}
}

// getInitialTickCount returns the value at which a count of ticks restarts: a negative one after quietTickCount ticks without a message.
func (c *connection) getInitialTickCount(quietTickCount int64) int64 {
	if c.wireVersion >= version.V6 && c.ticksSinceMessage.Load() >= quietTickCount {
		return -quietExtraTickCount
	}
	return 0
}

// encryptBatch appends the frames of batch to the socket's output. It blocks only if batch exceeds maxInlineBatchSize.
func (c *connection) encryptBatch(batch batch) {
	c.sent.Store(true)
	for _, payload := range batch.payloads {
		if len(payload) > 0 {
			c.observePayload(payload)
		}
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
	countTick(&c.ticksSincePayload, &c.carriedPayload, 0)
	countTick(&c.ticksSinceMessage, &c.carriedMessage, 0)
	countTick(&c.ticksSinceSend, &c.sent, c.getInitialTickCount(quietSendTickCount))
	isCurrent := c.link.current.Load() == c
	isDormant := mayBeDormant && isCurrent && c.ticksSincePayload.Load() >= dormantTickCount
	if !isDormant {
		countTick(&c.ticksSinceReceive, &c.socket.received, c.getInitialTickCount(quietReceiveTickCount))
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

// countTick also raises a count that is below initialCount, so that the first message after a quiet time has the usual timeouts.
func countTick(tickCount *atomic.Int64, active *atomic.Bool, initialCount int64) {
	if active.Swap(false) {
		tickCount.Store(initialCount)
	} else {
		tickCount.Store(max(tickCount.Load(), initialCount) + 1)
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
