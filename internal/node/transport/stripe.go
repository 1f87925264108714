package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A striped socket spreads one TLS session over several TCP streams, which multiplies the initial congestion window and
// the kernel's buffer limits. The bytes stay in order, and TLS authenticates them whichever stream they take.
//
// Each stream starts with a preamble: stripeMarker, the stream's index, and the socket's random ID. Chunks follow,
// starting on stream 0. A chunk has a little-endian uint16 header, which is either the length of its data, or switchFlag
// plus the index of the stream that carries the next chunk.
const (
	stripeCount = 8
	// stripeMarker differs from the first byte of a TLS handshake.
	stripeMarker    = 0xe5
	preambleSize    = 2 + len(socketID{})
	chunkHeaderSize = 2
	switchFlag      = 1 << 15

	// stripeSize is the least volume between two switches.
	stripeSize = 112 << 10
	// Traffic within this token bucket stays on stream 0, whose congestion window it keeps open.
	steadyBytesPerSecond = 4 << 20
	steadyBurstSize      = 384 << 10
)

type socketID [16]byte

// stripeScheduler chooses the stream for each chunk.
type stripeScheduler struct {
	streamIndex, burstIndex int
	// remainingSize is the rest of the current stripe.
	remainingSize int
	tokens        float64
	refillTime    time.Time
}

func (s *stripeScheduler) startStripe(now time.Time) {
	s.tokens = min(steadyBurstSize, s.tokens+now.Sub(s.refillTime).Seconds()*steadyBytesPerSecond)
	s.refillTime, s.remainingSize = now, stripeSize
	if s.tokens >= stripeSize {
		s.streamIndex, s.tokens = 0, s.tokens-stripeSize
		return
	}
	s.burstIndex = s.burstIndex%(stripeCount-1) + 1
	s.streamIndex = s.burstIndex
}

func (s *socket) appendChunks(data []byte) {
	var header [chunkHeaderSize]byte
	scheduler := &s.scheduler
	for chunk := range slices.Chunk(data, switchFlag-1) {
		if previous := scheduler.streamIndex; scheduler.remainingSize <= 0 {
			if scheduler.startStripe(time.Now()); scheduler.streamIndex != previous {
				s.appendOutput(previous, binary.LittleEndian.AppendUint16(header[:0], switchFlag|uint16(scheduler.streamIndex)))
			}
		}
		scheduler.remainingSize -= len(chunk)
		s.appendOutput(scheduler.streamIndex, binary.LittleEndian.AppendUint16(header[:0], uint16(len(chunk))))
		s.appendOutput(scheduler.streamIndex, chunk)
	}
}

// stripeReader reassembles the chunks. Those that arrive early wait in the kernel's receive buffers.
type stripeReader struct {
	streams                    []*tcpStream
	streamIndex, remainingSize int
	header                     [chunkHeaderSize]byte
}

func (r *stripeReader) Read(buffer []byte) (int, error) {
	for r.remainingSize == 0 {
		if _, err := io.ReadFull(r.streams[r.streamIndex].reader, r.header[:]); err != nil {
			return 0, err
		}
		switch header := int(binary.LittleEndian.Uint16(r.header[:])); {
		case header < switchFlag:
			r.remainingSize = header
		case header-switchFlag < len(r.streams):
			r.streamIndex = header - switchFlag
		default:
			return 0, fmt.Errorf("a chunk switches to stream %d of %d", header-switchFlag, len(r.streams))
		}
	}
	count, err := r.streams[r.streamIndex].reader.Read(buffer[:min(len(buffer), r.remainingSize)])
	r.remainingSize -= count
	return count, err
}

// dialSocket opens streamCount streams concurrently.
func dialSocket(ctx context.Context, address string, streamCount int) (*socket, error) {
	var id socketID
	_, _ = rand.Read(id[:])
	streams := make([]*tcpStream, streamCount)
	dials, ctx := errgroup.WithContext(ctx)
	for index := range streams {
		dials.Go(func() error {
			dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
			plain, err := dialer.DialContext(ctx, "tcp", address)
			if err == nil {
				streams[index], err = newTCPStream(plain)
			}
			if err == nil && streamCount > 1 {
				_, err = plain.Write(append([]byte{stripeMarker, byte(index)}, id[:]...))
			}
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		_ = closeStreams(streams)
		return nil, err
	}
	return newSocket(streams), nil
}

// socketAssembler groups accepted streams into sockets.
type socketAssembler struct {
	mutex   sync.Mutex
	partial map[socketID]*partialSocket
}

type partialSocket struct {
	streams   [stripeCount]*tcpStream
	completed chan struct{}
}

// assembleSocket returns the socket that stream completes, or nil. Only the first stream of a socket waits for the others,
// so an abandoned dial occupies one handshake slot.
func (a *socketAssembler) assembleSocket(ctx context.Context, stream *tcpStream) (*socket, error) {
	stopClose := context.AfterFunc(ctx, func() { _ = stream.Close() })
	preamble, err := stream.reader.Peek(preambleSize)
	// A stream in a.partial must stay open, or another stream could complete a socket with it.
	if !stopClose() && err == nil {
		err = io.EOF
	}
	if err != nil {
		return nil, err
	}
	if preamble[0] != stripeMarker {
		return newSocket([]*tcpStream{stream}), nil
	}
	index, id := int(preamble[1]), socketID(preamble[2:])
	_, _ = stream.reader.Discard(preambleSize)
	partial, complete, err := a.addStream(id, index, stream)
	if partial == nil {
		return complete, err
	}
	select {
	case <-partial.completed:
		return nil, nil
	case <-ctx.Done():
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.partial[id] != partial {
			return nil, nil // Another stream has completed the socket, and owns it.
		}
		delete(a.partial, id)
		_ = closeStreams(partial.streams[:])
		return nil, io.EOF
	}
}

// addStream returns the partial socket that stream creates, or the socket that it completes, or neither.
func (a *socketAssembler) addStream(id socketID, index int, stream *tcpStream) (created *partialSocket, complete *socket, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	partial := a.partial[id]
	if partial == nil {
		partial = &partialSocket{completed: make(chan struct{})}
		created = partial
	}
	if index >= stripeCount || partial.streams[index] != nil {
		return nil, nil, fmt.Errorf("stream index %d is a duplicate or not below %d", index, stripeCount)
	}
	if partial.streams[index], a.partial[id] = stream, partial; !slices.Contains(partial.streams[:], nil) {
		delete(a.partial, id)
		close(partial.completed)
		complete = newSocket(partial.streams[:])
	}
	return created, complete, nil
}
