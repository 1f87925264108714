package archiving

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// maxChunkResendInterval ends the back-off of a chunk's requests.
const maxChunkResendInterval = 16 * timing.RemoteResendInterval

// chunkWindow paces a replica's requests for chunks of the streams. Their replies share a link with the replication, and every repeated
// request adds another reply to its queue. The zero value allows one full chunk.
type chunkWindow struct {
	// extraSize is the number of bytes that may be in flight beyond one full chunk.
	extraSize int
	// resendInterval applies if it exceeds timing.RemoteResendInterval.
	resendInterval time.Duration
}

func (w *chunkWindow) getSize() int { return streamChunkSize + w.extraSize }

func (w *chunkWindow) getResendInterval() time.Duration {
	return min(max(w.resendInterval, timing.RemoteResendInterval), maxChunkResendInterval)
}

// observeTimeout takes the time for which a request has had no reply.
func (w *chunkWindow) observeTimeout(duration time.Duration) {
	w.extraSize, w.resendInterval = 0, max(w.resendInterval, 2*duration)
}

// observeReply takes the size of a reply, and the time since the first request for it.
func (w *chunkWindow) observeReply(size int, duration time.Duration) {
	if w.resendInterval = 2 * duration; duration < timing.RemoteResendInterval {
		w.extraSize = min(w.extraSize+size/2, maxRepairSize)
	} else {
		w.extraSize /= 2
	}
}
