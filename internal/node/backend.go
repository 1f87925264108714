package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// expiryInterval is the longest that a TIMEOUT answer is late while the event loop is blocked.
const expiryInterval = 20 * time.Millisecond

// backend implements server.Backend. It queues requests for the event loop, and answers them itself when the queue
// is full, there is no host, or the host misses a deadline, as it does while it opens or reads from a stalled disk.
type backend struct {
	inbox *inbox
	// describeProcess adds the state of the process and its connections to a STATUS response.
	describeProcess func(status *pb.NodeStatus)
	reloader        *reloader
	stages          stageTimes
	auditor         auditor
	resources       resourceMonitor
	// unavailableReason is non-nil while there is no host.
	unavailableReason atomic.Pointer[string]
	stalls            server.StallLog
	leaderVersion     atomic.Uint32
	canServe          atomic.Bool
	clockLag          atomic.Int64
	// hasCurrentConfiguration outlasts a host, since the reloader keeps the configuration.
	hasCurrentConfiguration atomic.Bool

	mutex sync.Mutex
	// accepted holds the submissions that expireRequests has not yet seen.
	accepted []*submission
	// nextAccepted is set while expireRequests has no submission. The next one closes it.
	nextAccepted chan struct{}
}

// submission is one call of Submit. The event loop and the expiry goroutine race to answer each of its requests.
type submission struct {
	backend  *backend
	requests []*wire.Request
	answered []atomic.Bool
	done     func(index int, response *wire.Response)
	// startTime is the time of the call.
	startTime, deadline time.Time
	timeout             time.Duration
	unansweredCount     atomic.Int32
	// queueTime runs from the requests' receipt until the event loop passed them to the host.
	queueTime time.Duration
}

// GetLeaderVersion implements server.LeaderTracker.
func (b *backend) GetLeaderVersion() uint32 { return b.leaderVersion.Load() }

// CanServe implements server.LeaderTracker.
func (b *backend) CanServe() bool { return b.canServe.Load() }

var _ server.LeaderTracker = (*backend)(nil)

// GetClockLag implements server.ClockTracker.
func (b *backend) GetClockLag() time.Duration { return time.Duration(b.clockLag.Load()) }

var _ server.ClockTracker = (*backend)(nil)

// HasCurrentConfiguration implements server.ConfigurationTracker.
func (b *backend) HasCurrentConfiguration() bool { return b.hasCurrentConfiguration.Load() }

var _ server.ConfigurationTracker = (*backend)(nil)

// Submit implements server.Backend.
func (b *backend) Submit(requests []*wire.Request, receiveTime time.Time, done func(index int, response *wire.Response)) {
	if len(requests) == 0 {
		return
	}
	timeout := cmp.Or(time.Duration(requests[0].TimeoutMs)*time.Millisecond, server.DefaultTimeout)
	s := &submission{
		backend: b, requests: requests, answered: make([]atomic.Bool, len(requests)), done: done,
		startTime: time.Now(), deadline: receiveTime.Add(timeout), timeout: timeout,
	}
	s.unansweredCount.Store(int32(len(requests)))
	if reason := b.unavailableReason.Load(); reason != nil {
		s.rejectAll(wire.Code_UNAVAILABLE, *reason)
		return
	}
	if !b.inbox.addSubmission(s) {
		s.rejectAll(wire.Code_OVERLOADED, "the node's request queue is full")
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.accepted = append(b.accepted, s); b.nextAccepted != nil {
		close(b.nextAccepted)
		b.nextAccepted = nil
	}
}

// answerRequest passes the first response for a request to the caller of Submit, and ignores later ones.
func (s *submission) answerRequest(index int, response *wire.Response) {
	if s.answered[index].Swap(true) {
		return
	}
	s.unansweredCount.Add(-1)
	if response.Timing != nil {
		response.Timing.GatewayUs += wire.ToMicroseconds(s.queueTime)
	}
	if response.Status == nil {
		s.done(index, response)
		return
	}
	go func() {
		s.backend.completeStatus(response.Status)
		s.done(index, response)
	}()
}

// completeStatus adds everything that needs no state of the host. It reads /proc, so the event loop must not call it.
func (b *backend) completeStatus(status *pb.NodeStatus) {
	if status.Counters == nil {
		status.Counters = map[string]uint64{}
	}
	b.describeProcess(status)
	b.stages.addCounters(status.Counters)
	b.auditor.describeAudits(status)
	b.resources.describeDisk(status, b.reloader.current.Load().GetLocalHistory())
	if alarm := b.reloader.alarm.Load(); alarm != nil {
		status.Alarms = append(status.Alarms, *alarm)
	}
}

func (s *submission) rejectAll(code wire.Code, message string) {
	response := &wire.Response{Code: code, Message: message}
	for index := range s.answered {
		s.answerRequest(index, response)
	}
}

// expireRequests answers the remaining requests if the deadline has passed, and reports whether all are answered.
func (s *submission) expireRequests(now time.Time) bool {
	if s.unansweredCount.Load() == 0 {
		return true
	}
	if now.Before(s.deadline) {
		return false
	}
	s.rejectAll(wire.Code_TIMEOUT, "no response within the timeout of "+s.timeout.String()+"; the outcome is unknown, retry with the same ID")
	return true
}

// expireRequests enforces deadlines until ctx ends. A periodic scan is cheaper than a timer per request, and a node without clients needs none.
func (b *backend) expireRequests(ctx context.Context) {
	var pending []*submission
	for timing.WaitFor(ctx, expiryInterval) {
		b.mutex.Lock()
		pending = append(pending, b.accepted...)
		clear(b.accepted)
		if b.accepted = b.accepted[:0]; len(pending) == 0 {
			b.nextAccepted = make(chan struct{})
		}
		nextAccepted := b.nextAccepted
		b.mutex.Unlock()
		if nextAccepted != nil {
			select {
			case <-nextAccepted:
			case <-ctx.Done():
			}
		}
		now := time.Now()
		pending = slices.DeleteFunc(pending, func(s *submission) bool { return s.expireRequests(now) })
	}
}
