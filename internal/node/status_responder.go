package node

import (
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/node/transport"
)

// maxTurnGap is the time without a turn of the event loop after which a statusResponder answers. With a status interval and a round
// trip, it must stay below link.UnreachableTimeout.
const maxTurnGap = 500 * time.Millisecond

// statusResponder acknowledges the statuses of other regions while the event loop does not, because its storage does not open or
// blocks it. Its methods may be called from any goroutine.
type statusResponder struct {
	node       config.NodeID
	getCluster func() *config.Cluster
	// network is nil until the transport has started.
	network   atomic.Pointer[transport.Transport]
	startTime time.Time
	// answerDelay is the time after startTime from which statuses are acknowledged.
	answerDelay atomic.Int64
}

// observeTurn is called after each turn of a running host.
func (r *statusResponder) observeTurn() {
	r.answerDelay.Store(int64(time.Since(r.startTime) + maxTurnGap))
}

// answerFrame does not retain payload.
func (r *statusResponder) answerFrame(from config.NodeID, payload []byte) {
	if from.Region() == r.node.Region() || int64(time.Since(r.startTime)) < r.answerDelay.Load() {
		return
	}
	if network, answer := r.network.Load(), replica.EncodeStatusAcknowledgements(r.getCluster(), r.node, from, payload); network != nil && answer != nil {
		network.Send(from, false, answer)
		network.Flush()
	}
}
