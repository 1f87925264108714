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
// A node takes operations only while it is responsive: it has answered on the current stream, and has not been silent
// since. A slow operation looks the same as a paused process or a lost machine, so a silent node with pending work is
// sent a probe, an empty batch, which a running server answers at once. Without an answer the work moves to other
// nodes; the stream stays open, and the next message on it makes the node responsive again. Silence is counted in
// ticks, not measured by the clock, so that a stall of the client's own process does not mark every node as silent.
type node struct {
	client     *Client
	index      int
	name       string
	address    string
	connection *connection
	// isRemoved means that the node has left the cluster and its connection is closed.
	isRemoved atomic.Bool
	// wasListed means that a status has named the node, and isDirect that it had the client's address. Only discoverNodes uses them.
	wasListed, isDirect bool
	hasWork             signal
	// paceMicroseconds is the batch interval that the node asked for in its last message.
	paceMicroseconds atomic.Uint32
	// redirect is nil unless the node has recently named another for its operations.
	redirect atomic.Pointer[redirect]
	lastPoll atomic.Pointer[readinessPoll]
	// failure is why the node takes no operations, or nil. It changes under mutex.
	failure                        atomic.Pointer[attemptError]
	notConnected, silent, timedOut *attemptError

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
	// receivedSize is that of the connection at the last tick.
	receivedSize uint64
	unaryCalls   map[*call]context.CancelFunc
	// streamStart is zero while there is no stream.
	streamStart time.Time
	// roundTrip is the time until the stream's first message, and zero before that.
	roundTrip                    time.Duration
	silence                      time.Duration
	isProbeUnsent, isProbeActive bool
}

func newNode(client *Client, index int, name string, connection *connection) *node {
	n := &node{
		client: client, index: index, name: name, connection: connection, hasWork: newSignal(),
		notConnected: &attemptError{node: name, code: codes.Unavailable, message: "not connected yet"},
		silent:       &attemptError{node: name, code: codes.Unavailable, message: "no answer to a probe"},
		timedOut:     &attemptError{node: name, code: codes.DeadlineExceeded, message: "no result within the attempt timeout"},
		unaryCalls:   make(map[*call]context.CancelFunc),
	}
	n.failure.Store(n.notConnected)
	return n
}

func (n *node) isResponsive() bool { return n.failure.Load() == nil }

// getBatchInterval returns the minimum time between two batches.
func (n *node) getBatchInterval() time.Duration {
	pace := time.Duration(n.paceMicroseconds.Load()) * time.Microsecond
	return max(n.client.options.BatchInterval, min(pace, MaxBatchInterval))
}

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
	if len(n.unsent.recent) == 0 {
		n.hasWork.notify()
	}
	for _, pending := range operations {
		pending.dueTime = dueTime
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
	needsProbe, n.isProbeUnsent = n.isProbeUnsent, false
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
	n.silence, n.isProbeActive = 0, false
	if n.roundTrip == 0 {
		n.roundTrip = min(time.Since(n.streamStart), maxRoundTrip)
	}
	if !n.isResponsive() {
		n.failure.Store(nil)
		n.client.retries.nodeRecovered.notify()
		n.client.staleLeaders.notify()
	}
	if !n.unsent.isEmpty() {
		n.hasWork.notify()
	}
	rejectedCount := 0
	for _, result := range results {
		buffer = append(buffer, n.attempts.removeAnswered(result.GetTag()))
		if buffer[len(buffer)-1] == nil && n.lateCount > 0 {
			n.lateCount--
			rejectedCount++
		} else if codes.Code(result.GetError().GetCode()) == codes.ResourceExhausted {
			rejectedCount++
		}
	}
	n.window.observeResults(time.Now(), n.unansweredCount, len(results)-rejectedCount, rejectedCount)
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
			retryDelay: time.Duration(response.Error.GetRetryAfterMs()) * time.Millisecond,
		}
	default:
		return nil
	}
}

func (n *node) handleStreamStart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.window.observeResults(time.Now(), n.unansweredCount, 0, n.lateCount)
	n.streamStart, n.roundTrip, n.silence, n.unansweredCount, n.lateCount = time.Now(), 0, 0, 0, 0
	n.attempts.clearAbandonedReads()
	n.requestProbeLocked()
}

func (n *node) handleStreamEnd(failure *attemptError) {
	n.mutex.Lock()
	n.streamStart = time.Time{}
	n.failure.Store(failure)
	n.mutex.Unlock()
	n.abandonWork(failure)
}

func (n *node) requestProbeLocked() {
	n.isProbeUnsent, n.isProbeActive = true, true
	n.hasWork.notify()
}

// checkSilence runs once per tick.
func (n *node) checkSilence() {
	n.mutex.Lock()
	// The answer to a probe can queue behind a large response.
	previousSize := n.receivedSize
	n.receivedSize = n.connection.receivedSize.Load()
	isReceiving := n.receivedSize != previousSize && n.isResponsive()
	if isReceiving || n.streamStart.IsZero() || n.attempts.isEmpty() && len(n.unaryCalls) == 0 && !n.isProbeActive {
		n.silence = 0
		n.mutex.Unlock()
		return
	}
	n.silence += tickInterval
	timeout := n.client.options.SilenceTimeout + 2*n.roundTrip
	if n.silence >= timeout/4 && !n.isProbeActive {
		n.requestProbeLocked()
	}
	isSilent, needsReset := n.silence >= timeout, n.silence >= timeout+connectTimeout
	if isSilent && n.roundTrip != 0 {
		n.failure.Store(n.silent)
	}
	n.mutex.Unlock()

	if needsReset {
		n.connection.resetSocket()
	} else if isSilent && n.client.hasResponsiveNode() {
		n.abandonWork(n.silent)
	}
}

// abandonWork moves all pending work to other nodes.
func (n *node) abandonWork(failure *attemptError) {
	n.mutex.Lock()
	for _, cancel := range n.unaryCalls {
		cancel()
	}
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
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.unaryCalls, key)
	}
}
