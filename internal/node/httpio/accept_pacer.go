package httpio

import (
	"context"
	"math"
	"net"
	"syscall"
	"time"
)

const (
	// stormQueueLength and stormBacklog are per core.
	stormQueueLength = 2048
	stormBacklog     = 64
	// maxStormPause bounds the wait after an accept, since both endpoints take the signals of one handshakeQueue.
	maxStormPause = 100 * time.Millisecond
)

// acceptPacer makes the kernel drop most new connections while far more arrive than get a handshake. A dropped one costs the machine one
// packet, and an accepted one at least six. A short backlog also keeps the accepted ones recent.
//
// A storm begins when stormQueueLength connections wait for their handshake. The listener then accepts one connection for each that leaves
// the queue, until both that queue and the kernel's are short.
type acceptPacer struct {
	listener   *net.TCPListener
	handshakes *handshakeQueue
	coreCount  int
	isStorm    bool
}

func (p *acceptPacer) waitAfterAccept(ctx context.Context) {
	queueLength, threshold := p.handshakes.getLength(), stormQueueLength*p.coreCount
	if !p.isStorm && queueLength < threshold {
		return
	}
	raw, err := p.listener.SyscallConn()
	if err != nil {
		return // The listener is closed.
	}
	setBacklog := func(backlog int) {
		// Both calls fail only on a closed listener.
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), backlog) })
	}
	if !p.isStorm {
		p.isStorm = true
		setBacklog(stormBacklog * p.coreCount)
	} else if queueLength < threshold/2 && getAcceptQueueLength(raw.Control) == 0 {
		p.isStorm = false
		setBacklog(math.MaxInt32) // The kernel lowers it to its limit, which is also Go's default.
		return
	}
	select {
	case <-p.handshakes.hasMoved:
	case <-time.After(maxStormPause):
	case <-ctx.Done():
	}
}
