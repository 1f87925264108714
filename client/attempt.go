package client

import (
	"context"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// minTransferSize is the number of bytes per attempt timeout that shows a large response on its way, if one has begun. Otherwise
// they are results of the stream, which a proxy may get from another node.
const minTransferSize = 16 << 10

// startUnaryAttempt returns the context of one attempt on target, and the function that ends the attempt. The node works on it for at most
// timeout, but the transfer of its response may take longer. The attempt also ends if target is silent, or if it is not ready while another
// node is: a node that is cut off from its region answers probes, and holds each request until its deadline.
func (c *Client) startUnaryAttempt(ctx context.Context, current *call, target *node, timeout time.Duration) (context.Context, func()) {
	attemptContext, cancel := context.WithCancel(ctx)
	stopWatching := target.watchUnaryCall(current, cancel)
	go func() {
		defer cancel()
		for size := target.connection.receivedSize.Load(); timing.WaitFor(attemptContext, timeout); {
			previousSize := size
			if size = target.connection.receivedSize.Load(); size-previousSize < minTransferSize || target.connection.transferCount.Load() == 0 {
				return
			}
		}
	}()
	go func() {
		isReadyPeer := func(other *node) bool {
			return other != target && other.isAvailable() && other.reportsReadiness(attemptContext, true)
		}
		for timing.WaitFor(attemptContext, c.options.SilenceTimeout) {
			if nodes := c.getNodes(); len(nodes) > 1 && target.reportsReadiness(attemptContext, false) && slices.ContainsFunc(nodes, isReadyPeer) {
				cancel()
			}
		}
	}()
	return attemptContext, func() {
		stopWatching()
		cancel()
	}
}

// readinessPoll is one request for a node's status, which all waiting attempts share. The other fields are valid once finished is closed.
type readinessPoll struct {
	finished chan struct{}
	endTime  time.Time
	// status is nil if the request has failed.
	status *pb.NodeStatus
}

// reportsReadiness reports whether the node answers with a status whose readiness is isReady.
func (n *node) reportsReadiness(ctx context.Context, isReady bool) bool {
	poll := n.getReadinessPoll()
	select {
	case <-poll.finished:
		return poll.status != nil && poll.status.GetReady() == isReady
	case <-ctx.Done():
		return false
	}
}

// getReadinessPoll starts a new poll only if the last one has ended at least Options.SilenceTimeout ago.
func (n *node) getReadinessPoll() *readinessPoll {
	last := n.lastPoll.Load()
	if last != nil {
		select {
		case <-last.finished:
			if time.Since(last.endTime) < n.client.options.SilenceTimeout {
				return last
			}
		default:
			return last
		}
	}
	poll := &readinessPoll{finished: make(chan struct{})}
	if !n.lastPoll.CompareAndSwap(last, poll) {
		return n.lastPoll.Load()
	}
	go func() {
		defer close(poll.finished)
		ctx, cancel := context.WithTimeout(n.client.lifetime, n.client.options.AttemptTimeout)
		defer cancel()
		poll.status, _ = n.connection.GetStatus(ctx, new(pb.GetStatusRequest))
		poll.endTime = time.Now()
	}()
	return poll
}
