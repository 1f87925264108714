package httpio

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// These rates are per second and core. A handshake takes about 0.4 ms of the process and ten packets, so even the highest leaves some of a core.
const (
	minHandshakeRate = 125
	maxHandshakeRate = 500
	// readsPerHandshake reads on established connections lower the rate by one handshake.
	readsPerHandshake = 3
)

const (
	// handshakeBurst is the number of handshakes per core that start at once after a pause.
	handshakeBurst = 16
	// A handshake that takes longer than nominalHandshakeTime, as on a machine that is slow or has no idle time, counts as several.
	nominalHandshakeTime = 500 * time.Microsecond
	// maxHandshakeTime keeps a pause of the process from stopping the handshakes for long.
	maxHandshakeTime = 20 * time.Millisecond
	admissionStep    = 4 * time.Millisecond
)

// handshakeQueue admits TLS handshakes at a rate that leaves the established connections their CPU time.
//
// A client with an unbounded pool opens a connection for each request that waits, so handshakes that delay requests cause more handshakes.
// The newest connection goes first, since its client is the likeliest to still want it (journal/connection-overload.md).
type handshakeQueue struct {
	// readCount counts the reads on established connections.
	readCount atomic.Int64
	// excessTime sums the time that handshakes have taken beyond nominalHandshakeTime.
	excessTime atomic.Int64
	// isWaiting is signaled when a connection joins the queue, and hasMoved when one leaves it.
	isWaiting, hasMoved chan struct{}

	mutex sync.Mutex
	// waiting holds *connection values.
	waiting list.List
}

// start calls admit for the queued connections until ctx ends. admit returns false if the connection needed no handshake.
func (q *handshakeQueue) start(ctx context.Context, coreCount int, admit func(*connection) bool) {
	q.isWaiting, q.hasMoved = make(chan struct{}, 1), make(chan struct{}, 1)
	go func() {
		cores := float64(coreCount)
		credit, lastTime := handshakeBurst*cores, time.Now()
		for {
			select {
			case <-q.isWaiting:
			case <-ctx.Done():
				return
			}
			seconds := time.Since(lastTime).Seconds()
			lastTime = time.Now()
			earned := max(minHandshakeRate*cores*seconds, maxHandshakeRate*cores*seconds-float64(q.readCount.Swap(0))/readsPerHandshake)
			credit = min(credit+earned, handshakeBurst*cores) - float64(q.excessTime.Swap(0))/float64(nominalHandshakeTime)
			for credit >= 1 {
				next := q.takeNewest()
				if next == nil {
					break
				}
				if signal(q.hasMoved); admit(next) {
					credit--
				}
			}
			if credit < 1 && timing.WaitFor(ctx, admissionStep) {
				signal(q.isWaiting)
			}
		}
	}()
}

func (q *handshakeQueue) observeDuration(duration time.Duration) {
	q.excessTime.Add(int64(max(0, min(duration, maxHandshakeTime)-nominalHandshakeTime)))
}

func (q *handshakeQueue) add(c *connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c.handshakeElement = q.waiting.PushBack(c)
	signal(q.isWaiting)
}

func (q *handshakeQueue) remove(c *connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if c.handshakeElement != nil {
		q.waiting.Remove(c.handshakeElement)
	}
}

func (q *handshakeQueue) takeNewest() *connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting.Len() == 0 {
		return nil
	}
	return q.waiting.Remove(q.waiting.Back()).(*connection)
}

func (q *handshakeQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiting.Len()
}

// handshakeMeter reports to the handshakeQueue how long the node takes from a message of a TLS handshake to its answer.
type handshakeMeter struct {
	*socket
	// readTime is when the last read has returned, or zero after a write.
	readTime time.Time
	// isFinished is set before the connection has a second goroutine.
	isFinished bool
}

func (m *handshakeMeter) Read(buffer []byte) (int, error) {
	size, err := m.socket.Read(buffer)
	if !m.isFinished {
		m.readTime = time.Now()
	}
	return size, err
}

func (m *handshakeMeter) Write(data []byte) (int, error) {
	size, err := m.socket.Write(data)
	if !m.isFinished && !m.readTime.IsZero() {
		m.owner.server.handshakes.observeDuration(time.Since(m.readTime))
		m.readTime = time.Time{}
	}
	return size, err
}

// signal never blocks. ready must have the capacity 1.
func signal(ready chan<- struct{}) {
	select {
	case ready <- struct{}{}:
	default:
	}
}
