package client

import (
	"context"
	"math"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// A packet costs a gateway more than the request in it. So on a loaded gateway, an account read waits for the next other
// operation, with which it then usually shares a packet in both directions (journal/sparse-streams.md).

// concurrencyPeriod is how long after two operations have overlapped on a stream its reads wait. Those of a sequential caller would wait in vain.
const concurrencyPeriod = time.Second

func getReadKind(request *pb.Operation) timing.ReadKind {
	switch read := request.GetGetAccount(); {
	case read == nil:
		return timing.NoAccountRead
	case read.GetConsistency() == pb.Consistency_session || read.GetAllowPendingCredits():
		return timing.LowLatencyRead
	default:
		return timing.DefaultRead
	}
}

// getReadDelayLocked returns how much longer the unsent attempts may wait, which is not positive unless all are account reads.
func (n *node) getReadDelayLocked() time.Duration {
	reads := n.unsent.recent
	if !n.isGateway || n.isProbeUnsent || len(reads) == 0 || len(reads) >= timing.FullReadBatchSize ||
		len(n.unsent.backlog)+len(n.unsent.deferredReads) > 0 || time.Since(n.overlapTime) > concurrencyPeriod {
		return 0
	}
	delay, pace, now := time.Duration(math.MaxInt64), n.getPace(), time.Now()
	for _, next := range reads {
		delay = min(delay, timing.GetGatewayReadDelay(next.operation.readKind, pace)-now.Sub(next.operation.call.startTime))
	}
	return delay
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
