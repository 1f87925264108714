package pace

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// IsUrgent reports whether a result is sent at once although the stream is paced. Any other joins the next message. On a gateway, only
// that of a read with a delay waits. Elsewhere, that of a local write and the first of its batch are urgent, so reads, which end after the
// writes of their batch, cause no messages on a busy stream.
func (a *Advice) IsUrgent(request *wire.Request, response *wire.Response, isFirstOfBatch bool) bool {
	if a.IsGateway {
		return a.BatchInterval > 0 && timing.GetGatewayReadDelay(GetReadKind(request), a.BatchInterval) == 0
	}
	return a.BatchInterval > 0 && (isFirstOfBatch || request.IsWrite() && !response.CrossRegion)
}

// GetAnswerDelay returns how long a result that is not urgent waits for others in flight, if the stream's last message has the age
// messageAge. Streams to a gateway are sparse, so there that age is usually too high to be a useful bound.
func (a *Advice) GetAnswerDelay(messageAge time.Duration) time.Duration {
	if a.IsGateway && a.BatchInterval > 0 {
		return timing.GetGatewayReadDelay(timing.DefaultRead, a.BatchInterval) / 2
	}
	return 2*a.BatchInterval - messageAge
}

// GetReadKind classifies request for timing.GetGatewayReadDelay.
func GetReadKind(request *wire.Request) timing.ReadKind {
	switch {
	case request.Operation != wire.Operation_GET_ACCOUNT:
		return timing.NoAccountRead
	case request.Session != nil || request.AllowPendingCredits:
		return timing.LowLatencyRead
	default:
		return timing.DefaultRead
	}
}

// GetResponseDelay returns how long the response to a unary request may wait for another on its connection. Only an account read on a
// loaded gateway waits.
func (p *Pacer) GetResponseDelay(request *wire.Request) time.Duration {
	kind := GetReadKind(request)
	if kind == timing.NoAccountRead {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.state.IsGateway {
		return 0
	}
	return timing.GetGatewayReadDelay(kind, p.getBatchInterval())
}
