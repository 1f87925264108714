package httpio

import (
	"container/list"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// These rates are per second and core. A handshake takes about 0.4 ms of the process and ten packets.
const (
	minHandshakeRate = 125
	maxHandshakeRate = 1000
	// readsPerHandshake reads on established connections lower the rate by one handshake.
	readsPerHandshake = 3
	// stormAcceptRate applies while stormQueueLength connections wait for their handshake.
	stormAcceptRate = 500
)

const (
	// handshakeBurst is the number of handshakes per core that start at once after a pause.
	handshakeBurst = 16
	admissionStep  = 4 * time.Millisecond
	// stormQueueLength and stormBacklog are per core too.
	stormQueueLength = 2048
	stormBacklog     = 64
)

// handshakeQueue admits TLS handshakes at a rate that leaves the established connections their CPU time.
//
// A client with an unbounded pool opens a connection for each request that waits, so handshakes that delay requests cause more handshakes.
// The newest connection goes first, since its client is the likeliest to still want it (journal/connection-overload.md).
type handshakeQueue struct {
	// readCount counts the reads on established connections.
	readCount atomic.Int64
	isWaiting chan struct{}

	mutex sync.Mutex
	// waiting holds *connection values.
	waiting list.List
}

// start calls admit for the queued connections until ctx ends. admit returns false if the connection needed no handshake.
func (q *handshakeQueue) start(ctx context.Context, coreCount int, admit func(*connection) bool) {
	q.isWaiting = make(chan struct{}, 1)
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
			for credit = min(credit+earned, handshakeBurst*cores); credit >= 1; {
				next := q.takeNewest()
				if next == nil {
					break
				}
				if admit(next) {
					credit--
				}
			}
			if credit < 1 && timing.WaitFor(ctx, admissionStep) {
				signal(q.isWaiting)
			}
		}
	}()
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

// acceptPacer makes the kernel drop most new connections while far more arrive than get a handshake. A dropped one costs the machine one
// packet, and an accepted one at least six. A short backlog also keeps the accepted ones recent.
type acceptPacer struct {
	listener  net.Listener
	coreCount int

	isStorm     bool
	periodStart time.Time
	acceptCount int
}

// waitAfterAccept takes the length of the handshakeQueue.
func (p *acceptPacer) waitAfterAccept(queueLength int) {
	if threshold := stormQueueLength * p.coreCount; !p.isStorm && queueLength >= threshold {
		p.isStorm = true
		setBacklog(p.listener, stormBacklog*p.coreCount)
	} else if p.isStorm && queueLength < threshold/2 {
		p.isStorm = false
		setBacklog(p.listener, math.MaxInt32) // The kernel lowers it to its limit, which is also Go's default.
	}
	if p.acceptCount++; p.isStorm && p.acceptCount >= p.coreCount*int(stormAcceptRate*admissionStep/time.Second) {
		time.Sleep(admissionStep - time.Since(p.periodStart))
		p.periodStart, p.acceptCount = time.Now(), 0
	}
}

// setBacklog fails only on a closed listener.
func setBacklog(listener net.Listener, backlog int) {
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), backlog) })
	}
}

// signal never blocks. ready must have the capacity 1.
func signal(ready chan<- struct{}) {
	select {
	case ready <- struct{}{}:
	default:
	}
}
