package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/server"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// expiryInterval is the longest that a TIMEOUT answer is late while the event loop is blocked.
	expiryInterval = 20 * time.Millisecond
	// Each pending submission makes requests time out earlier by marginPerSubmission, up to their timeout over
	// maxMarginDivisor. An answer waits for a CPU behind the other callers' goroutines, and behind the garbage
	// collector's scan of their stacks (journal/retry-storms.md).
	marginPerSubmission = 100 * time.Microsecond
	maxMarginDivisor    = 4
)

// backend implements server.Backend. It queues requests for the event loop, and answers them itself when the queue
// is full, there is no host, or the host misses a deadline, as it does while it opens or reads from a stalled disk.
type backend struct {
	inbox *inbox
	// describeProcess adds the state of the process and its connections to a STATUS response.
	describeProcess func(status *pb.NodeStatus)
	reloader        *reloader
	stages          stageTimes
	auditor         auditor
	quarantineAlarm quarantineAlarm
	// unavailableReason is non-nil while there is no host.
	unavailableReason atomic.Pointer[string]
	leaderVersion     atomic.Uint32

	mutex sync.Mutex
	// accepted holds the submissions that expireRequests has not yet seen.
	accepted []*submission
}

// submission is one call of Submit. The event loop and the expiry goroutine race to answer each of its requests.
type submission struct {
	backend         *backend
	requests        []*wire.Request
	states          []requestState
	done            func(index int, response *wire.Response)
	startTime       time.Time
	shortestTimeout time.Duration
	unansweredCount atomic.Int32
}

type requestState struct {
	timeout time.Duration
	// isMarginExempt marks a freeze or unfreeze, whose confirmation the host withholds until shortly before the timeout.
	isMarginExempt bool
	answered       atomic.Bool
}

// GetLeaderVersion implements server.LeaderTracker.
func (b *backend) GetLeaderVersion() uint32 { return b.leaderVersion.Load() }

var _ server.LeaderTracker = (*backend)(nil)

// Submit implements server.Backend.
func (b *backend) Submit(requests []*wire.Request, done func(index int, response *wire.Response)) {
	if len(requests) == 0 {
		return
	}
	s := &submission{
		backend: b, requests: requests, states: make([]requestState, len(requests)), done: done,
		startTime: time.Now(), shortestTimeout: server.MaxTimeout,
	}
	s.unansweredCount.Store(int32(len(requests)))
	for index, request := range requests {
		timeout := time.Duration(request.TimeoutMs) * time.Millisecond
		if timeout == 0 {
			timeout = server.DefaultTimeout
		}
		s.states[index].timeout, s.shortestTimeout = timeout, min(s.shortestTimeout, timeout)
		s.states[index].isMarginExempt = request.Operation == wire.Operation_FREEZE || request.Operation == wire.Operation_UNFREEZE
	}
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
	b.accepted = append(b.accepted, s)
}

// answerRequest passes the first response for a request to the caller of Submit, and ignores later ones.
func (s *submission) answerRequest(index int, response *wire.Response) {
	if s.states[index].answered.Swap(true) {
		return
	}
	s.unansweredCount.Add(-1)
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
	b.quarantineAlarm.describeQuarantines(status)
	if alarm := b.reloader.alarm.Load(); alarm != nil {
		status.Alarms = append(status.Alarms, *alarm)
	}
}

func (s *submission) rejectAll(code wire.Code, message string) {
	response := &wire.Response{Code: code, Message: message}
	for index := range s.states {
		s.answerRequest(index, response)
	}
}

// expireRequests answers the requests whose timeout ends within margin, and reports whether all requests are answered.
func (s *submission) expireRequests(now time.Time, margin time.Duration) bool {
	elapsed := now.Sub(s.startTime)
	isExpired := func(timeout time.Duration) bool { return elapsed >= timeout-min(margin, timeout/maxMarginDivisor) }
	if isExpired(s.shortestTimeout) {
		for index := range s.states {
			state := &s.states[index]
			if !isExpired(state.timeout) || state.answered.Load() || state.isMarginExempt && elapsed < state.timeout {
				continue
			}
			message := "no outcome after " + elapsed.Truncate(time.Millisecond).String() + ", with a timeout of " + state.timeout.String()
			s.answerRequest(index, wire.NewFailure(wire.Code_TIMEOUT, message))
		}
	}
	return s.unansweredCount.Load() == 0
}

// expireRequests enforces timeouts until ctx ends. A periodic scan is cheaper than a timer per request.
func (b *backend) expireRequests(ctx context.Context) {
	ticker := time.NewTicker(expiryInterval)
	defer ticker.Stop()
	var pending []*submission
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		b.mutex.Lock()
		pending = append(pending, b.accepted...)
		clear(b.accepted)
		b.accepted = b.accepted[:0]
		b.mutex.Unlock()
		now, margin := time.Now(), time.Duration(len(pending))*marginPerSubmission
		pending = slices.DeleteFunc(pending, func(s *submission) bool { return s.expireRequests(now, margin) })
	}
}
