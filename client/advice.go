package client

import (
	"cmp"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// nodeAdvice is what a node has said about itself in its last message.
type nodeAdvice struct {
	paceMicroseconds, loadPercent, streamCount atomic.Uint32
	isNotServing                               atomic.Bool
	// These belong to the stream's receiver.
	leaderVersion, settingsDigest uint32
}

// adoptAdvice takes the fields of batch other than its results.
func (n *node) adoptAdvice(batch *pb.ResultBatch) {
	n.paceMicroseconds.Store(batch.GetBatchIntervalUs())
	n.loadPercent.Store(min(batch.GetLoadPercent(), 100))
	n.streamCount.Store(min(batch.GetStreamCount(), maxStreamCount))
	n.isNotServing.Store(batch.GetNotServing())
	route := &n.client.route
	if batch.GetPrefersGateways() {
		route.isAdvised.Store(true)
	}
	// Through a gateway, the client needs no leaders, and so polls no status that would also bring the settings.
	isStale := batch.GetLeaderVersion() != n.leaderVersion
	if route.isActive.Load() {
		isStale = batch.GetSettingsDigest() != n.settingsDigest
	}
	if n.leaderVersion, n.settingsDigest = batch.GetLeaderVersion(), batch.GetSettingsDigest(); isStale {
		n.client.leaderSource.Store(n)
		n.client.staleLeaders.notify()
	}
}

// probeIfNotServing is the only way to learn that the node serves again, if it gets no operations.
func (n *node) probeIfNotServing(now time.Time) {
	if !n.isAvailable() || !n.isNotServing.Load() {
		n.recoveryProbeTime = time.Time{}
	} else if n.recoveryProbeTime = cmp.Or(n.recoveryProbeTime, now.Add(replacementDelay)); !now.Before(n.recoveryProbeTime) {
		n.recoveryProbeTime = now.Add(replacementDelay)
		n.requestProbe()
	}
}

// maxStreamCount bounds the delays that the client derives from a node's count.
const maxStreamCount = 2000

func (a *nodeAdvice) getPace() time.Duration {
	return min(time.Duration(a.paceMicroseconds.Load())*time.Microsecond, MaxBatchInterval)
}

// getBatchInterval returns the minimum time between two batches.
func (n *node) getBatchInterval() time.Duration {
	return max(n.client.options.BatchInterval, n.getPace())
}

// computeNextSendTime returns the earliest time of the batch after one that is sent at now, whose earliest time was previous.
//
// The pace of a gateway limits the mean rate, with a burst of timing.GatewayBurstSize. So a stream below that rate delays almost no write.
func (n *node) computeNextSendTime(previous, now time.Time) time.Time {
	interval := n.getBatchInterval()
	if !n.isGateway || !n.client.acceptsPace {
		return now.Add(interval)
	}
	return now.Add(max(previous.Sub(now), -(timing.GatewayBurstSize-1)*interval) + interval)
}
