package httpio

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/net/http2"

	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	// statusLinePrefix starts every response of HTTP/1.1, so its bytes can be sent before the status is known.
	statusLinePrefix = "HTTP/1.1 "
	// probePollInterval is how often ProbeClient looks for the acknowledgement, of which the kernel gives no event.
	probePollInterval = 2 * time.Millisecond
)

// ErrTooManyProbes means that a request of HTTP/1.1 has used up statusLinePrefix.
var ErrTooManyProbes = errors.New("the client cannot be probed again")

// ProbeClient makes a round trip to the client, and returns nil only if that had not abandoned the request when the call began. The
// client needs no code for that. It must precede the response.
//
// With HTTP/2, the answer to a PING follows any earlier reset of the stream. With HTTP/1.1, a client abandons a request by closing its socket,
// which then answers the next byte of the response with a reset instead of an acknowledgement.
func (r *Request) ProbeClient(ctx context.Context) error {
	c := r.connection
	c.mutex.Lock()
	var pingNumber uint64
	switch h := c.http2; {
	case h != nil:
		pingNumber, h.hasWaitingProbe = h.sentPingCount+1, true
		h.sendProbePingLocked()
	case int(r.sentPrefixSize) == len(statusLinePrefix):
		c.mutex.Unlock()
		return ErrTooManyProbes
	default:
		output := c.getOutputLocked()
		*output, r.sentPrefixSize = append(*output, statusLinePrefix[r.sentPrefixSize]), r.sentPrefixSize+1
	}
	c.mutex.Unlock()
	for timing.WaitFor(ctx, probePollInterval) {
		if isAnswered, err := r.checkProbe(pingNumber); isAnswered || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// sendProbePingLocked keeps one ping in flight, and the probes that start meanwhile share the next. nghttp2 ends a session that has 1,000 to answer.
func (h *http2Connection) sendProbePingLocked() {
	if h.hasWaitingProbe && h.answeredPingNumber == h.sentPingCount {
		h.sentPingCount, h.hasWaitingProbe = h.sentPingCount+1, false
		h.sendFrameLocked(http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, h.sentPingCount))
	}
}

func (r *Request) checkProbe(pingNumber uint64) (isAnswered bool, err error) {
	c := r.connection
	c.mutex.Lock()
	isCanceled, isWritten := r.isCanceled || c.isClosed, c.getUnsentSizeLocked() == 0
	isAnswered = pingNumber > 0 && c.http2.answeredPingNumber >= pingNumber
	c.mutex.Unlock()
	if pingNumber == 0 && isWritten && !isCanceled {
		isAnswered, isCanceled = inspectSentData(c.socket.control)
	}
	if isCanceled {
		return false, ErrCanceled
	}
	return isAnswered, nil
}
