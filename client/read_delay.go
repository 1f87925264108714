package client

import (
	"context"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// A packet costs a gateway more than the request in it. So on a loaded gateway, a default account read waits for the next other
// operation, with which it then usually shares a packet in both directions (journal/sparse-streams.md).

// concurrencyPeriod is how long after two operations have overlapped on a stream its reads wait. Those of a sequential caller would wait in vain.
const concurrencyPeriod = time.Second

// isDefaultRead is false for a session read and one with allow_pending_credits, which callers choose for their latency.
func isDefaultRead(request *pb.Operation) bool {
	read := request.GetGetAccount()
	return read != nil && read.GetConsistency() != pb.Consistency_session && !read.GetAllowPendingCredits()
}

// getReadDelayLocked returns how much longer the unsent attempts may wait, which is not positive unless all are default reads.
func (n *node) getReadDelayLocked() time.Duration {
	reads := n.unsent.recent
	if !n.isGateway || n.isProbeUnsent || len(reads) == 0 || len(reads) >= timing.FullReadBatchSize ||
		len(n.unsent.backlog)+len(n.unsent.deferredReads) > 0 || time.Since(n.overlapTime) > concurrencyPeriod ||
		slices.ContainsFunc(reads, func(next attempt) bool { return !next.operation.isDefaultRead }) {
		return 0
	}
	return timing.GetGatewayReadDelay(n.getPace()) - time.Since(reads[0].operation.call.startTime)
}

// waitForWrite returns once the unsent attempts may wait no longer.
func (n *node) waitForWrite(ctx context.Context) {
	for {
		n.mutex.Lock()
		delay := n.getReadDelayLocked()
		n.mutex.Unlock()
		if delay <= 0 {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-n.hasWork:
		case <-time.After(delay):
		}
	}
}
