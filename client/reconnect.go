package client

import (
	"context"
	"errors"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// reconnectMemory is how long a replaced channel delays the next replacement.
const reconnectMemory = 4 * connectTimeout

var errNotServing = errors.New("the node is not serving")

// reconnectState leaves a node that is silent or not serving behind a load balancer, where the client has no other node to move its work to. A
// second channel to the same address replaces the first only once a serving node has answered its probe, so a silent node without a load
// balancer gets no operation twice. It is guarded by node.mutex.
type reconnectState struct {
	// cancelReconnect is nil unless a second channel is being sought.
	cancelReconnect context.CancelFunc
	// reconnectDelay is added to the silence timeout. It doubles with each replacement, since a slow upload also looks like silence.
	reconnectDelay time.Duration
	reconnectTime  time.Time
}

// startReconnectLocked takes a node that has been silent for at least timeout.
func (n *node) startReconnectLocked(timeout time.Duration) {
	if time.Since(n.reconnectTime) > reconnectMemory {
		n.reconnectDelay = 0
	}
	if n.silence >= timeout+n.reconnectDelay && !n.client.hasResponsiveNode() {
		n.seekChannelLocked(timeout)
	}
}

// updateReconnectLocked follows each message of the stream.
func (n *node) updateReconnectLocked() {
	if n.isNotServing.Load() && !n.client.hasUsableNode() {
		n.seekChannelLocked(n.client.options.SilenceTimeout + 2*n.roundTrip)
	} else {
		n.stopReconnectLocked()
	}
}

func (n *node) seekChannelLocked(timeout time.Duration) {
	if n.cancelReconnect != nil || n.isDirect.Load() {
		return
	}
	ctx, cancel := context.WithCancel(n.client.lifetime)
	n.cancelReconnect = cancel
	n.client.goroutines.Go(func() { n.reconnect(ctx, timeout) })
}

func (n *node) stopReconnectLocked() {
	if n.cancelReconnect != nil {
		n.cancelReconnect()
		n.cancelReconnect = nil
	}
}

// reconnect probes new channels until ctx ends. The load balancer may give one of them the same node again.
func (n *node) reconnect(ctx context.Context, timeout time.Duration) {
	for probeTimeout := timeout; ctx.Err() == nil; probeTimeout = min(2*probeTimeout, connectTimeout) {
		next, err := n.connection.newChannel()
		if err != nil {
			return
		}
		if err = n.probeChannel(ctx, next, probeTimeout); err == nil && n.isNotServing.Load() {
			// The answer may be from the same node. If that serves again, its answer on the first channel ends ctx, and its calls continue.
			n.requestProbe()
			timing.WaitFor(ctx, timeout)
		}
		if err == nil && n.commitReconnect(ctx, timeout) {
			n.abandonWork(n.silent)
			n.connection.replaceChannel(next)
			return
		}
		_ = next.close() // It fails only if the channel is closed already.
		backoffLimit := maxBackoff
		if errors.Is(err, errNotServing) { // The whole region may be without a leader, and handshakes would slow its election.
			backoffLimit = replacementDelay
		}
		timing.WaitFor(ctx, drawBackoff(int(probeTimeout/timeout), backoffLimit))
	}
}

// commitReconnect reports whether the node is still silent or not serving.
func (n *node) commitReconnect(ctx context.Context, timeout time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if ctx.Err() != nil {
		return false
	}
	n.reconnectDelay, n.reconnectTime = min(max(2*n.reconnectDelay, timeout/2), connectTimeout), time.Now()
	return true
}

// probedStream has answered a probe. An HTTP/2 proxy could give any further stream to the silent node.
type probedStream struct {
	stream pb.Ledger_ExecuteClient
	cancel context.CancelFunc
}

// probeChannel sets target.probedStream, unless ctx or timeout ends before the answer. Closing target ends that stream.
func (n *node) probeChannel(ctx context.Context, target *channel, timeout time.Duration) error {
	streamContext, cancelStream := context.WithCancel(context.WithoutCancel(ctx))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, cancelStream)
	stream, err := n.openStream(streamContext, target)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(encodedBatch{}) // Recv returns the status.
	answer, err := stream.Recv()
	if err != nil {
		return err
	}
	if answer.GetNotServing() {
		return errNotServing
	}
	if !stopCancellation() {
		return ctx.Err()
	}
	target.probedStream.Store(&probedStream{stream, cancelStream})
	return nil
}
