package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	initialBackoff     = 20 * time.Millisecond
	maxBackoff         = 250 * time.Millisecond
	maxOverloadBackoff = time.Second

	// Operations that fail together are retried retrySpacing apart, but within maxRetrySpread. In one burst, those of a
	// lost node would delay the calls to the other nodes (journal/failover.md).
	retrySpacing   = 20 * time.Microsecond
	maxRetrySpread = 120 * time.Millisecond
)

// computeBackoff returns the delay after the failureCount-th failure of a call. The first failure is retried at
// once, since another node probably works. Overload is not: the other nodes forward to the same shard leader.
func computeBackoff(failureCount int, code codes.Code) time.Duration {
	switch {
	case code == codes.ResourceExhausted:
		return drawBackoff(failureCount, maxOverloadBackoff)
	case failureCount == 1:
		return 0
	default:
		return drawBackoff(failureCount-1, maxBackoff)
	}
}

// drawBackoff returns a random delay that doubles with failureCount, up to limit.
func drawBackoff(failureCount int, limit time.Duration) time.Duration {
	ceiling := min(initialBackoff<<min(failureCount, 10), limit)
	return ceiling/2 + rand.N(ceiling/2)
}

// retryQueue holds the operations that wait for their back-off to end, or for any node to answer.
type retryQueue struct {
	nodeRecovered signal

	mutex      sync.Mutex
	operations []*operation
	isClosed   bool
}

func (q *retryQueue) add(operations []*operation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed {
		q.operations = append(q.operations, operations...)
	}
	return !q.isClosed
}

// takeDue removes the expired operations and, if canSend, those whose back-off has ended.
func (q *retryQueue) takeDue(now time.Time, canSend bool) (due []*operation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.operations = slices.DeleteFunc(q.operations, func(pending *operation) bool {
		isDue := canSend && !now.Before(pending.dueTime) || pending.call.checkExpiry(now) != nil
		if isDue {
			due = append(due, pending)
		}
		return isDue
	})
	return due
}

func (q *retryQueue) close() []*operation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	remaining := q.operations
	q.operations, q.isClosed = nil, true
	return remaining
}

// retryOperations schedules the next attempt of operations that failed on source.
func (c *Client) retryOperations(operations []*operation, source *node, failure *attemptError) {
	now := time.Now()
	code := failure.code
	if failure.details.GetCause() == pb.ErrorCause_not_replicated {
		code = codes.ResourceExhausted // As in an overload, the node and the leader work, and an early retry would only add load.
	}
	spacing := min(retrySpacing, maxRetrySpread/time.Duration(len(operations)))
	for index, pending := range operations {
		pending.failureCount++
		pending.lastError, pending.lastNode = failure, source
		if code == codes.ResourceExhausted && (c.leaders.Load() != nil || source.isGateway) {
			pending.lastNode = nil // Another node would only forward the operation to the same leader.
		}
		pending.dueTime = now.Add(max(failure.retryDelay, computeBackoff(pending.failureCount, code)) + time.Duration(index)*spacing)
	}
	if code != codes.ResourceExhausted {
		c.reportStaleLeaders()
		c.failover.reportFailure()
	}
	c.addToRetryQueue(operations)
}

// deferUntilNodeRecovers parks operations that no node can take, unless the nodes reject the credentials.
func (c *Client) deferUntilNodeRecovers(operations []*operation) {
	if rejection := c.findRejection(); rejection != nil {
		for _, pending := range operations {
			c.rejectOperation(pending, rejection)
		}
		return
	}
	c.addToRetryQueue(operations)
}

func (c *Client) addToRetryQueue(operations []*operation) {
	if !c.retries.add(operations) {
		for _, pending := range operations {
			c.abandonOperation(pending, ErrClosed)
		}
	}
}

// findRejection returns a node's refusal of the credentials, if no node has accepted them or is still to be asked.
func (c *Client) findRejection() (rejection *attemptError) {
	for _, node := range c.getNodes() {
		failure := node.failure.Load()
		if failure == nil || failure == node.notConnected {
			return nil
		}
		if errors.Is(failure, ErrUnauthorized) {
			rejection = failure
		}
	}
	return rejection
}

// explainDelay returns last or, for a call without a failed attempt, the reason why no node can take calls.
func (c *Client) explainDelay(last *attemptError) *attemptError {
	if last != nil || c.hasResponsiveNode() {
		return last
	}
	for _, node := range c.getNodes() {
		if failure := node.failure.Load(); failure != node.unselected {
			return failure
		}
	}
	return nil
}
