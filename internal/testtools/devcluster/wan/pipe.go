package wan

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	blockSize   = 128 << 10
	minReadSize = 4 << 10
	// windowSize bounds the bytes in flight on one pipe, like a TCP window.
	windowSize = 16 << 20
	// blockedWindowSize replaces windowSize while the link is blocked, like a send buffer that gets no acknowledgements.
	blockedWindowSize = 256 << 10
	// chunkOverhead is charged against the window for each chunk, which bounds the memory that tiny chunks use.
	chunkOverhead = 64
)

type block [blockSize]byte

var blockPool = sync.Pool{New: func() any { return new(block) }}

// chunk is the result of one read. A chunk without data stands for the sender's close.
type chunk struct {
	data         []byte
	deliveryTime time.Time
	// finishedBlock is set on the last chunk that points into a block, and is recycled after that chunk's delivery.
	finishedBlock *block
}

// pipe is one direction of one connection: a bounded queue of chunks, each with its delivery time.
//
// The receiver reads straight into pooled blocks and the deliverer writes all due chunks with one writev, so bytes are
// never copied in user space. Delivery is strictly in order, so a chunk that loss delays stalls those behind it, as in
// TCP. The receiver arms the deliverer's timer instead of waking it. After cancel, received bytes are discarded.
type pipe struct {
	link           *link
	ctx            context.Context
	cancel         context.CancelFunc
	deliveryTimer  *time.Timer
	spaceAvailable chan struct{}

	mutex       sync.Mutex
	chunks      []chunk
	queuedBytes int
}

func newPipe(ctx context.Context, link *link) *pipe {
	p := &pipe{link: link, deliveryTimer: time.NewTimer(time.Hour), spaceAvailable: make(chan struct{}, 1)}
	p.deliveryTimer.Stop()
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

// receiveFrom queues the bytes of source and then its close.
func (p *pipe) receiveFrom(source net.Conn) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	maxReadSize := p.link.getMaxReadSize()
	// The first buffer is small, because during a partition thousands of connections never get past their handshake.
	free := make([]byte, 2*minReadSize)
	var current *block
	var departureTime time.Time
	for {
		byteCount, err := source.Read(free[:min(len(free), maxReadSize)])
		now := time.Now()
		if err != nil {
			p.enqueueClose(now)
			return
		}
		if p.ctx.Err() != nil {
			continue
		}
		delay := p.link.sampleDelay(random, byteCount, now.Sub(departureTime))
		departureTime = p.link.reserveBandwidth(now, byteCount)
		next := chunk{data: free[:byteCount], deliveryTime: departureTime.Add(delay)}
		if free = free[byteCount:]; len(free) < minReadSize {
			next.finishedBlock, current = current, blockPool.Get().(*block)
			free = current[:]
		}
		p.enqueueChunk(next)
		sleepUntil(p.ctx, departureTime.Add(-maxQueueDelay))
		p.waitForSpace()
	}
}

func (p *pipe) enqueueClose(now time.Time) {
	p.enqueueChunk(chunk{deliveryTime: now.Add(p.link.delay)})
}

func (p *pipe) enqueueChunk(next chunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks = append(p.chunks, next)
	p.queuedBytes += len(next.data) + chunkOverhead
	if len(p.chunks) == 1 {
		p.deliveryTimer.Reset(time.Until(p.chunks[0].deliveryTime))
	}
}

func (p *pipe) waitForSpace() {
	for p.ctx.Err() == nil && p.isFull() {
		select {
		case <-p.spaceAvailable:
		case <-p.ctx.Done():
		}
	}
}

func (p *pipe) isFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queuedBytes >= windowSize || p.queuedBytes >= blockedWindowSize && p.link.isBlocked()
}

// deliverTo writes each chunk to destination when it is due, until the close is delivered or the pipe is cancelled.
func (p *pipe) deliverTo(destination *net.TCPConn) {
	defer p.cancel()
	var vectors [][]byte
	for {
		select {
		case <-p.deliveryTimer.C:
		case <-p.ctx.Done():
		}
		if !p.link.waitUntilPassable(p.ctx) {
			return
		}
		dueChunks := p.getDueChunks(time.Now())
		vectors = vectors[:0]
		isClosed := false
		for _, due := range dueChunks {
			vectors = append(vectors, due.data)
			isClosed = due.data == nil
		}
		buffers := net.Buffers(vectors)
		if _, err := buffers.WriteTo(destination); err != nil {
			return
		}
		if isClosed {
			// Close would reset a socket that has unread input, and so lose the bytes just written.
			_ = destination.CloseWrite()
			_ = destination.SetReadDeadline(time.Now().Add(drainTimeout))
			return
		}
		p.removeChunks(len(dueChunks))
	}
}

func (p *pipe) getDueChunks(now time.Time) []chunk {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := 0
	for count < len(p.chunks) && !p.chunks[count].deliveryTime.After(now) {
		count++
	}
	return p.chunks[:count]
}

func (p *pipe) removeChunks(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, delivered := range p.chunks[:count] {
		p.queuedBytes -= len(delivered.data) + chunkOverhead
		if delivered.finishedBlock != nil {
			blockPool.Put(delivered.finishedBlock)
		}
	}
	clear(p.chunks[:count])
	if p.chunks = p.chunks[count:]; len(p.chunks) > 0 {
		p.deliveryTimer.Reset(time.Until(p.chunks[0].deliveryTime))
	}
	select {
	case p.spaceAvailable <- struct{}{}:
	default:
	}
}
