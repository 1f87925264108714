package transport

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// maxInlineBatchSize is the largest batch that the caller of Flush encrypts and writes itself.
const maxInlineBatchSize = 128 << 10

// outageLogDelay keeps the staggered start or stop of a cluster, and the restart of a node, out of the log.
const outageLogDelay = 3 * time.Second

// batch is a list of payloads and the total size of their frames.
type batch struct {
	payloads [][]byte
	size     int
}

func (b *batch) appendBatch(other batch) {
	b.payloads, b.size = append(b.payloads, other.payloads...), b.size+other.size
}

// link is the queue and the connection for one class of traffic with one peer.
//
// Either side dials when it has traffic and no connection, so several connections can exist at once. All of them are
// read, but a side writes only to its current one. Each side makes its newest connection current, and the side with
// the higher node ID also switches to the connection on which it last received a frame. Both therefore converge on
// one connection, and the others time out from silence without losing frames in flight.
type link struct {
	transport *Transport
	peer      config.NodeID
	class     *class
	current   atomic.Pointer[connection] // written under mutex
	// standby is nil on a link within the region (standby.go).
	standby          atomic.Pointer[connection]
	isDialingStandby atomic.Bool
	// refusalTime is when the peer last rejected every offered protocol, or nil after a successful handshake.
	refusalTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	queue batch
	// flushPending is true while the link is in the transport's list for the next Flush.
	flushPending bool
	// hasBacklog means that the queue held payloads of an earlier Flush when flushPending was set.
	hasBacklog bool
	// cancelDial is non-nil while the link is dialing.
	cancelDial context.CancelFunc
	// lastDemandTime is when the link last had traffic but no connection.
	lastDemandTime time.Time
	lastDialTime   time.Time
	// handshakeTime is when the newest handshake of a dial began, or zero if it has ended.
	handshakeTime time.Time
	// failureTime is when the current outage began, or zero.
	failureTime   time.Time
	failureLogged bool
}

func (l *link) isRemote() bool { return l.peer.Region() != l.transport.options.Node.Region() }

func (l *link) isBulk() bool { return l.class == &l.transport.classes[bulkClass] }

// enqueuePayload adds payload to the queue, or drops it if the queue is full. An empty queue accepts all payloads until
// the next Flush: their memory is already allocated, and the end of a burst would otherwise be dropped at every resend.
func (l *link) enqueuePayload(payload []byte) {
	size := frameHeaderSize + len(payload)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.flushPending {
		l.hasBacklog = l.queue.size > 0
	}
	if l.hasBacklog && (l.queue.size+size > l.class.linkQueueLimit || l.class.queuedSize.Load()+int64(size) > classQueueLimit) {
		l.transport.droppedCount.Add(1)
		return
	}
	l.queue.payloads = append(l.queue.payloads, payload)
	l.queue.size += size
	l.class.queuedSize.Add(int64(size))
	if !l.flushPending {
		l.flushPending = true
		l.transport.addPendingLink(l)
	}
}

func (l *link) takeQueueLocked() batch {
	taken := l.queue
	l.queue = batch{}
	l.class.queuedSize.Add(-int64(taken.size))
	return taken
}

// takeQueueForWriteLocked returns the queue, which the caller writes to connection.
func (l *link) takeQueueForWriteLocked(connection *connection) batch {
	if connection.unverified != nil {
		if connection.unverified.appendBatch(l.queue); connection.unverified.size > l.class.linkQueueLimit {
			connection.unverified = nil
		}
	}
	return l.takeQueueLocked()
}

func (l *link) dropQueueLocked() {
	l.transport.droppedCount.Add(uint64(len(l.takeQueueLocked().payloads)))
}

// dropStalePayloadsLocked drops all of the queue but the newest payload.
func (l *link) dropStalePayloadsLocked() {
	if staleCount := len(l.queue.payloads) - 1; staleCount > 0 {
		newest := l.takeQueueLocked().payloads[staleCount]
		l.queue = batch{[][]byte{newest}, frameHeaderSize + len(newest)}
		l.class.queuedSize.Add(int64(l.queue.size))
		l.transport.droppedCount.Add(uint64(staleCount))
	}
}

// flush starts sending the queue, or dialing, and never blocks. A small batch takes one non-blocking write on the
// calling goroutine. A large batch or a full socket buffer starts a goroutine that writes until the queue is empty.
func (l *link) flush() {
	if l.current.Load() == nil && l.isBulk() && l.transport.getLink(l.peer, liveClass).current.Load().isResponsive() {
		l.activateStandby(l.standby.Load())
	}
	connection, batch := l.acquireWriter()
	if connection == nil {
		return
	}
	if batch.size <= maxInlineBatchSize {
		connection.encryptBatch(batch)
		batch.payloads, batch.size = nil, 0
		if connection.socket.tryFlush() {
			var more bool
			if batch, more = l.takeNextBatch(connection); !more {
				return
			}
		}
	}
	go connection.writeBlocking(batch)
}

// acquireWriter returns the current connection and the queue, or nil if the caller has nothing to write.
func (l *link) acquireWriter() (*connection, batch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushPending = false
	current := l.current.Load()
	switch {
	case l.queue.size == 0:
	case current == nil:
		l.startDialingLocked()
	case !current.writing:
		current.writing = true
		return current, l.takeQueueForWriteLocked(current)
	}
	return nil, batch{}
}

// takeNextBatch returns the queue to the goroutine that is writing to connection, or ends that goroutine's ownership.
func (l *link) takeNextBatch(connection *connection) (next batch, more bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.size == 0 || l.current.Load() != connection {
		connection.writing = false
		return batch{}, false
	}
	return l.takeQueueForWriteLocked(connection), true
}

// attachConnection makes connection current and sends the queue on it.
func (l *link) attachConnection(connection *connection) {
	l.mutex.Lock()
	l.current.Store(connection)
	l.stopDialingLocked()
	l.mutex.Unlock()
	l.flush()
}

// observeReceive is called by the goroutine that reads connection, which later detaches it.
func (l *link) observeReceive(connection *connection) {
	if connection.isStandby() {
		l.activateStandby(connection)
	}
	current := l.current.Load()
	if current != connection && (current == nil || l.transport.options.Node > l.peer) {
		l.attachConnection(connection)
	}
	if !connection.hasReceived {
		connection.hasReceived = true
		l.mutex.Lock()
		defer l.mutex.Unlock()
		connection.unverified = nil
		l.stopDialingLocked()
		if l.failureTime = (time.Time{}); l.failureLogged {
			l.failureLogged = false
			l.logEvent(slog.LevelInfo, "peer is reachable again")
		}
	}
}

// detachConnection returns the unverified payloads of connection to the queue, and reports whether the caller must flush
// them. Without any, it drops the queue if connection is current.
func (l *link) detachConnection(connection *connection, cause error) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.standby.CompareAndSwap(connection, nil)
	wasCurrent, unverified := l.current.CompareAndSwap(connection, nil), connection.unverified
	if unverified != nil {
		l.class.queuedSize.Add(int64(unverified.size))
		unverified.appendBatch(l.queue)
		l.queue, connection.unverified = *unverified, nil
	} else if wasCurrent {
		l.dropQueueLocked()
		l.handleFailureLocked(cause)
	}
	return unverified != nil
}

// handleFailureLocked logs an outage once it has lasted for outageLogDelay.
func (l *link) handleFailureLocked(cause error) {
	if l.failureLogged || errors.Is(cause, errIdle) || l.transport.context.Err() != nil {
		return
	}
	if l.failureTime.IsZero() {
		l.failureTime = time.Now()
	}
	if time.Since(l.failureTime) >= outageLogDelay {
		l.failureLogged = true
		l.logEvent(slog.LevelWarn, "no connection to peer", "error", cause)
	}
}

func (l *link) logEvent(level slog.Level, message string, attributes ...any) {
	options := &l.transport.options
	attributes = append(attributes, "peer", l.transport.getCluster().GetNodeOrTombstone(l.peer).Name, "class", l.class.name)
	options.Logger.Log(l.transport.context, level, message, attributes...)
}
