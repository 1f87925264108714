package pace

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// IsUrgent reports whether a result is sent at once although the stream is paced: that of a local write, or the first of its batch.
// Any other joins the next message. So reads, which end after the writes of their batch, cause no messages on a busy stream. The
// batches to a gateway are small, and many have no write, so there the first result waits too.
func (a *Advice) IsUrgent(request *wire.Request, response *wire.Response, isFirstOfBatch bool) bool {
	return a.BatchInterval > 0 && (isFirstOfBatch && !a.IsGateway || request.IsWrite() && !response.CrossRegion)
}

// GetAnswerTimeout returns how long after a stream's last message the results that are not urgent wait for the next.
func (a *Advice) GetAnswerTimeout() time.Duration {
	if a.IsGateway {
		return timing.GetGatewayReadInterval(a.BatchInterval)
	}
	return 2 * a.BatchInterval
}

// GetResponseDelay returns how long the response to a unary request may wait for another on its connection. Only a default read on a
// loaded gateway waits, and at most as long as one on a stream does in both directions.
func (p *Pacer) GetResponseDelay(request *wire.Request) time.Duration {
	if request.Operation != wire.Operation_GET_ACCOUNT || request.Session != nil || request.AllowPendingCredits {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.state.IsGateway {
		return 0
	}
	return 2 * timing.GetGatewayReadInterval(p.getBatchInterval())
}
