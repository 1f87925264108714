package pace

import (
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// IsUrgent reports whether a result on a paced stream is sent at once: the first of its batch, or that of a local write.
// Any other joins the next message. So reads, which end after the writes of their batch, cause no messages on a busy stream.
func IsUrgent(request *wire.Request, response *wire.Response, isFirstOfBatch bool) bool {
	return isFirstOfBatch || request.IsWrite() && !response.CrossRegion
}

// GetAnswerTimeout returns how long after a stream's last message the results that are not urgent wait for the next.
func GetAnswerTimeout(batchInterval time.Duration) time.Duration { return 2 * batchInterval }
