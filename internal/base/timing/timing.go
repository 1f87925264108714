// Package timing holds the timers and the durations that several packages share. A package defines a duration of its own only
// if a measurement requires another value (journal/time-constants.md).
package timing

import (
	"context"
	"time"
)

// TickInterval is how often a driver calls the Tick of a node's core.
const TickInterval = 5 * time.Millisecond

// Any message may be lost, and every request is idempotent, so its sender repeats it until it is answered.
const (
	// LocalResendInterval applies to a small message within a region.
	LocalResendInterval = 250 * time.Millisecond
	// RemoteResendInterval applies to a small message that may cross regions.
	RemoteResendInterval = 450 * time.Millisecond
	// ReplyTimeout applies if the request or its reply is large, or if the next attempt goes to another node.
	ReplyTimeout = time.Second
)

const (
	// AlarmDelay is how long a node tries to resolve a condition before it raises an alarm.
	AlarmDelay = 5 * time.Second
	// AlarmLifetime is how long a condition is reported after it was last observed, and the least time between its log records.
	AlarmLifetime = 10 * time.Second
)

// Durations of the client API, on which the server and the SDK must agree.
const (
	// MaxRequestTimeout is the limit on the timeout of one operation.
	MaxRequestTimeout = time.Minute
	// MaxBatchInterval is the limit on the batch interval of an Execute stream.
	MaxBatchInterval = 20 * time.Millisecond
	// GatewayBurstSize is the number of batches that a client may send to a gateway without an interval, after a pause.
	GatewayBurstSize = 4
	// FullReadBatchSize is the number of reads from which a batch to a gateway does not wait for GetGatewayReadDelay.
	FullReadBatchSize = 8
)

// ReadKind selects a request's GetGatewayReadDelay.
type ReadKind uint8

const (
	// NoAccountRead is any request but GetAccount.
	NoAccountRead ReadKind = iota
	// DefaultRead is a linearizable GetAccount.
	DefaultRead
	// LowLatencyRead is a session read, or one with allow_pending_credits.
	LowLatencyRead
)

// maxLowLatencyInterval is the pace of a gateway that is 55% busy. Up to it, a LowLatencyRead does not wait. Beyond it, the packets of
// such reads would saturate the gateway (journal/session-reads.md).
const maxLowLatencyInterval = 4 * time.Millisecond

// GetGatewayReadDelay returns how long a request waits to share a packet on a gateway whose pace is batchInterval: an operation in its
// client, and a unary response in the gateway.
func GetGatewayReadDelay(kind ReadKind, batchInterval time.Duration) time.Duration {
	switch kind {
	case NoAccountRead:
		return 0
	case LowLatencyRead:
		batchInterval = max(0, batchInterval-maxLowLatencyInterval)
	}
	return min(6*batchInterval, 2*MaxBatchInterval)
}

// Timer limits the frequency of an action in code that is passed its time. The zero value is due.
type Timer struct{ dueTime time.Duration }

// TryFire reports whether the timer is due at the monotonic time now. If so, it is next due after interval.
func (t *Timer) TryFire(now, interval time.Duration) bool {
	if now < t.dueTime {
		return false
	}
	t.dueTime = now + interval
	return true
}

// WaitFor returns true after duration, or false when ctx ends first.
func WaitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// RunPeriodically calls action after each interval, until ctx ends.
func RunPeriodically(ctx context.Context, interval time.Duration, action func()) {
	for ticks := time.Tick(interval); ; action() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
