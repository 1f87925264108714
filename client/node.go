package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	// resultGracePeriod is how long after an attempt's timeout the client waits for the node to report it.
	resultGracePeriod = time.Second
	// maxRoundTrip bounds the measured round trip, which is too high if the node stalled during the measurement.
	maxRoundTrip = 500 * time.Millisecond
	// An unsent operation joins the backlog once its call is older than the attempt timeout over backlogDivisor.
	backlogDivisor = 4
	// maxSentReads leaves a part of a stream's window to writes, since a read can wait for a cut-off region until its timeout.
	maxSentReads = maxUnansweredOperations * 3 / 4
	// minCongestingSize is the size of the abandoned attempts from which a slow link may have been the cause of their delay.
	minCongestingSize = 128 << 10
)

// node is the client's state for one server process.
//
// A node takes operations only while it is responsive: it has answered on the current stream, and has not been silent since. It has
// a stream only while the client's gatewayRoute selects it.
type node struct {
	client     *Client
	index      int
	name       string
	address    string
	isGateway  bool
	connection *connection
	// isSelected means that the node needs a stream. selected wakes maintainStream.
	isSelected atomic.Bool
	selected   signal
	// isRemoved means that the node has left the cluster and its connection is closed.
	isRemoved atomic.Bool
	// wasListed means that a status has named the node, and isDirect that it had the client's address. Only discoverNodes sets them.
	wasListed bool
	isDirect  atomic.Bool
	hasWork   signal
	nodeAdvice
	// recoveryProbeTime is when the node is next probed, if it is not serving. It belongs to the monitor.
	recoveryProbeTime time.Time
	lastPoll          atomic.Pointer[readinessPoll]
	// failure is why the node takes no operations, or nil. It changes under mutex.
	failure                                    atomic.Pointer[attemptError]
	unselected, notConnected, silent, timedOut *attemptError

	mutex    sync.Mutex
	attempts attemptTable
	expiry   expiryBound
	// unsent is the subset of attempts that the sender has yet to take.
	unsent sendQueue
	// newestCallTime is the latest start time of a call that has had an attempt here.
	newestCallTime time.Time
	// unansweredCount is the number of operations sent on the stream without a result, abandoned ones included.
	unansweredCount int
	window          sendWindow
	// lateCount is the number of results to come for attempts that were abandoned on a congested link.
	lateCount int
	// overlapTime is when an operation was last enqueued while another was pending.
	overlapTime time.Time
	// hasUnsentWrite becomes hasSentWrite with the next batch.
	hasUnsentWrite bool
	unaryCalls     map[*call]context.CancelFunc
	// streamStart is zero while there is no stream. cancelStream is nil while no stream is open or being opened.
	streamStart  time.Time
	cancelStream context.CancelFunc
	silenceState
	reconnectState
}

func newNode(client *Client, index int, name string, connection *connection) *node {
	n := &node{
		client: client, index: index, name: name, connection: connection, hasWork: newSignal(), selected: newSignal(),
		unselected:   &attemptError{node: name, code: codes.Unavailable, message: "not in use"},
		notConnected: &attemptError{node: name, code: codes.Unavailable, message: "not connected yet"},
		silent:       &attemptError{node: name, code: codes.Unavailable, message: "no answer to a probe"},
		timedOut:     &attemptError{node: name, code: codes.DeadlineExceeded, message: "no result within the attempt timeout"},
		unaryCalls:   make(map[*call]context.CancelFunc),
	}
	n.failure.Store(n.unselected)
	return n
}

func (n *node) isResponsive() bool { return n.failure.Load() == nil }

// isAvailable reports whether the node may get new operations, and isUsable whether it also asks for them.
func (n *node) isAvailable() bool { return n.isResponsive() && n.isSelected.Load() }
func (n *node) isUsable() bool    { return n.isAvailable() && !n.isNotServing.Load() }

// isAwaited reports whether the node is connecting or silent, as opposed to refusing.
func (n *node) isAwaited() bool {
	failure := n.failure.Load()
	return failure == n.unselected || failure == n.notConnected || failure == n.silent
}

func (n *node) isIdleLocked() bool { return n.attempts.isEmpty() && len(n.unaryCalls) == 0 }

// getDueTime returns the deadline of an attempt that was enqueued at enqueueTime.
func (n *node) getDueTime(enqueueTime time.Time) time.Time {
	return enqueueTime.Add(n.client.options.BatchInterval + n.client.options.AttemptTimeout + resultGracePeriod)
}

// getBacklogTime returns the start time before which a call's unsent operations belong to the backlog.
func (n *node) getBacklogTime(now time.Time) time.Time {
	return now.Add(-n.client.options.AttemptTimeout / backlogDivisor)
}

// enqueueOperations takes ownership of operations, unless the node is not responsive.
func (n *node) enqueueOperations(operations []*operation, now time.Time) bool {
	dueTime, backlogTime := n.getDueTime(now), n.getBacklogTime(now)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isResponsive() {
		return false
	}
	if n.hasWork.notify(); !n.attempts.isEmpty() {
		n.overlapTime = now
	}
	for _, pending := range operations {
		pending.dueTime, n.hasUnsentWrite = dueTime, n.hasUnsentWrite || pending.writeID != ""
		if pending.call.startTime.After(n.newestCallTime) {
			n.newestCallTime = pending.call.startTime
		}
		n.expiry.addOperation(pending)
		n.unsent.addAttempt(n.attempts.add(pending), backlogTime)
	}
	return true
}

// takeUnsent moves as many unsent attempts to buffer as the window has room for.
func (n *node) takeUnsent(buffer []attempt, now time.Time) (attempts []attempt, needsProbe bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	backlogTime, size, backlogSize := n.getBacklogTime(now), n.window.getSize(now), n.window.getBacklogSize(now)
	if n.newestCallTime.Before(backlogTime) {
		backlogSize = size
	}
	n.unsent.moveToBacklog(backlogTime)
	buffer = n.unsent.takeAttempts(buffer, size-n.unansweredCount, backlogSize-n.unansweredCount)
	buffer = n.limitReadsLocked(buffer, size-n.unansweredCount)
	n.unansweredCount += len(buffer)
	recordSendDelays(buffer, now)
	n.hasSentWrite, n.hasUnsentWrite = n.hasSentWrite || n.hasUnsentWrite, false
	if needsProbe, n.isProbeUnsent = n.isProbeUnsent, false; needsProbe {
		n.probeTime = now
		n.connection.markProbe()
	}
	return buffer, needsProbe
}

// limitReadsLocked moves the reads beyond maxSentReads from attempts to unsent.deferredReads, or fills attempts up to limit from there.
func (n *node) limitReadsLocked(attempts []attempt, limit int) []attempt {
	readLimit := maxSentReads - n.attempts.sentReadCount
	attempts, n.unsent.deferredReads = moveFirst(attempts, n.unsent.deferredReads, max(0, min(len(n.unsent.deferredReads), limit-len(attempts), readLimit)))
	return slices.DeleteFunc(attempts, func(next attempt) (isDeferred bool) {
		if next.operation.writeID != "" {
			return false
		}
		if isDeferred = n.attempts.sentReadCount == maxSentReads; isDeferred {
			n.unsent.deferredReads = append(n.unsent.deferredReads, next)
			n.hasWork.notify()
		} else {
			n.attempts.markSentRead(next.operation)
		}
		return isDeferred
	})
}

// observeAbandonedLocked expects late results for the attempts of operations, if they were large enough to congest a link. Sending them
// all again would then only add to its queue.
func (n *node) observeAbandonedLocked(operations []*operation) {
	size := 0
	for _, pending := range operations {
		size += len(pending.body)
	}
	if size >= minCongestingSize {
		n.lateCount = min(n.lateCount+len(operations), n.unansweredCount)
	}
}

// takeAnswered records that the node is responsive. It appends to buffer, for each result, its operation or nil.
func (n *node) takeAnswered(results []*pb.Result, buffer []*operation) []*operation {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endSilence()
	if n.isProbeActive = false; n.roundTrip == 0 {
		n.roundTrip = min(time.Since(n.streamStart), maxRoundTrip)
	} else if len(results) == 0 && n.isGateway {
		n.observeRoundTrip(time.Since(n.probeTime))
	}
	if failure := n.failure.Load(); failure != nil && failure != n.unselected {
		n.failure.Store(nil)
		n.client.retries.nodeRecovered.notify()
		n.client.reportStaleLeaders()
	}
	n.updateReconnectLocked()
	if !n.unsent.isEmpty() {
		n.hasWork.notify()
	}
	now, rejectedCount := time.Now(), 0
	for index, result := range results {
		buffer = append(buffer, n.attempts.removeAnswered(result.GetTag()))
		if answered := buffer[len(buffer)-1]; index == 0 && answered != nil {
			n.observeRoundTrip(now.Sub(answered.call.startTime) - answered.sendDelay)
		}
		if buffer[len(buffer)-1] == nil && n.lateCount > 0 {
			n.lateCount--
			rejectedCount++
		} else if codes.Code(result.GetError().GetCode()) == codes.ResourceExhausted {
			rejectedCount++
		}
	}
	n.window.observeResults(now, n.unansweredCount, len(results)-rejectedCount, rejectedCount)
	n.unansweredCount -= len(results)
	n.lateCount = min(n.lateCount, n.unansweredCount)
	return buffer
}

// getFailure returns the error that result reports, or nil.
func (n *node) getFailure(result *pb.Result) *attemptError {
	switch response := result.GetResponse().(type) {
	case nil:
		return &attemptError{node: n.name, code: codes.Internal, message: "result has no response"}
	case *pb.Result_Error:
		return &attemptError{
			node: n.name, code: codes.Code(response.Error.GetCode()), message: response.Error.GetMessage(),
			retryDelay: time.Duration(response.Error.GetRetryAfterMs()) * time.Millisecond, details: response.Error.GetDetails(),
		}
	default:
		return nil
	}
}

func (n *node) handleStreamStart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.window.observeResults(time.Now(), n.unansweredCount, 0, n.lateCount)
	n.streamStart, n.roundTrip, n.unansweredCount, n.lateCount = time.Now(), 0, 0, 0
	n.endSilence()
	n.attempts.clearAbandonedReads()
	n.requestProbeLocked()
}

func (n *node) handleStreamEnd(failure *attemptError) {
	n.mutex.Lock()
	n.streamStart, n.cancelStream = time.Time{}, nil
	n.stopReconnectLocked()
	previous := n.failure.Load()
	if previous != n.unselected {
		n.failure.Store(failure)
	}
	n.mutex.Unlock()
	if n.abandonWork(failure); previous == nil && n.isGateway {
		n.client.staleLeaders.notify() // The gateway may have been removed.
	}
}

// abandonWork moves all pending work to other nodes.
func (n *node) abandonWork(failure *attemptError) {
	n.mutex.Lock()
	for _, cancel := range n.unaryCalls {
		cancel()
	}
	n.mutex.Unlock()
	n.abandonOperations(failure)
}

// abandonOperations is abandonWork without the unary calls.
func (n *node) abandonOperations(failure *attemptError) {
	n.mutex.Lock()
	abandoned := n.attempts.removeFunc(func(*operation) bool { return true })
	n.unsent = sendQueue{}
	if failure == n.silent {
		n.observeAbandonedLocked(abandoned)
	}
	n.mutex.Unlock()
	if len(abandoned) > 0 {
		n.client.retryOperations(abandoned, n, failure)
	}
}

// expireOperations ends the attempts that are overdue, or whose call has expired.
func (n *node) expireOperations(now time.Time) {
	expired := n.removeExpired(now)
	for index, pending := range expired {
		if cause := pending.call.checkExpiry(now); cause != nil {
			n.client.abandonOperation(pending, cause)
		} else {
			n.client.retryOperations(expired[index:index+1], n, n.timedOut)
		}
	}
}

func (n *node) removeExpired(now time.Time) (expired []*operation) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.expiry.isReached(now) {
		expired, n.expiry.earliest = n.attempts.removeExpired(now)
		n.expiry.lastCall = nil
		n.observeAbandonedLocked(expired)
	}
	if n.expiry.mayBeCanceled() {
		n.expiry = expiryBound{}
		expired = append(expired, n.attempts.removeFunc(func(pending *operation) bool {
			isCanceled := pending.call.ctx.Err() != nil
			if !isCanceled {
				n.expiry.addOperation(pending)
			}
			return isCanceled
		})...)
	}
	if len(expired) > 0 {
		n.unsent.removeFunc(func(next attempt) bool { return !n.attempts.contains(next.tag) })
	}
	return expired
}

// watchUnaryCall makes the node's silence cancel an attempt of a unary call, until stop is called.
func (n *node) watchUnaryCall(key *call, cancel context.CancelFunc) (stop func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unaryCalls[key] = cancel
	n.client.monitor.wake()
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.unaryCalls, key)
	}
}
