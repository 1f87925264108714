package client

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// setSelected opens the node's stream, or closes it once its work has ended. The connection then closes at its idle timeout.
func (n *node) setSelected(isSelected bool) {
	if n.isSelected.Store(isSelected); isSelected == (n.failure.Load() != n.unselected) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isSelected && n.cancelStream == nil {
		n.failure.Store(n.notConnected)
		n.selected.notify()
	} else if !isSelected && n.isIdleLocked() {
		if n.failure.Store(n.unselected); n.cancelStream != nil {
			n.cancelStream()
		}
	}
}

// waitUntilSelected returns the context of the next stream, or nil once the client is closed.
func (n *node) waitUntilSelected() (context.Context, context.CancelFunc) {
	for {
		n.mutex.Lock()
		if n.failure.Load() != n.unselected {
			defer n.mutex.Unlock()
			ctx, cancel := context.WithCancel(n.client.lifetime)
			n.cancelStream = cancel
			return ctx, cancel
		}
		n.mutex.Unlock()
		select {
		case <-n.selected:
		case <-n.client.lifetime.Done():
			return nil, nil
		}
	}
}

// maintainStream keeps one Execute stream open while the node is selected, until the client is closed or the node is removed.
func (n *node) maintainStream() {
	for failureCount := 1; !n.isRemoved.Load(); failureCount++ {
		ctx, cancel := n.waitUntilSelected()
		if ctx == nil {
			return
		}
		startTime := time.Now()
		n.handleStreamEnd(newAttemptError(n.name, n.runStream(ctx, cancel)))
		if time.Since(startTime) > maxBackoff {
			failureCount = 1
		}
		if !timing.WaitFor(n.client.lifetime, drawBackoff(failureCount, maxBackoff)) {
			return
		}
	}
}

// openStream returns an Execute stream on target that ends with ctx.
func (n *node) openStream(ctx context.Context, target *channel) (pb.Ledger_ExecuteClient, error) {
	if probed := target.probedStream.Swap(nil); probed != nil {
		context.AfterFunc(ctx, probed.cancel)
		return probed.stream, nil
	}
	ctx = metadata.AppendToOutgoingContext(ctx,
		"batch-interval", n.client.options.BatchInterval.String(), "accept-pace", strconv.FormatBool(n.client.acceptsPace), "accept-not-serving", "true")
	return pb.NewLedgerClient(target).Execute(ctx, grpc.ForceCodecV2(streamCodec{}))
}

// runStream opens a stream and delivers its results until it breaks.
func (n *node) runStream(ctx context.Context, cancel context.CancelFunc) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	stream, err := n.openStream(ctx, n.connection.channel.Load())
	if err != nil {
		return err
	}
	n.handleStreamStart()
	sender.Go(func() { n.runSender(ctx, stream) })

	var answered []*operation
	n.leaderVersion = 0
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		n.adoptAdvice(batch)
		answered = n.takeAnswered(batch.GetResults(), answered[:0])
		n.deliverResults(answered, batch)
		clear(answered)
	}
}

func (n *node) deliverResults(answered []*operation, batch *pb.ResultBatch) {
	for index, pending := range answered {
		if pending != nil {
			pending.addClientTiming(batch.GetResults()[index])
			n.client.handleResult(pending, n, batch.GetResults()[index])
		}
	}
}

// runSender sends whatever is queued whenever it wakes, at most once per batch interval. It returns at the first error,
// which Recv also reports.
func (n *node) runSender(ctx context.Context, stream grpc.ClientStream) {
	var buffer []attempt
	var nextSendTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.hasWork:
		}
		if delay := time.Until(nextSendTime); delay > 0 {
			time.Sleep(delay)
		} else {
			// The scheduler runs a woken goroutine next. Yielding lets callers that are already runnable join the batch.
			runtime.Gosched()
		}
		n.waitForWrite(ctx)
		attempts, needsProbe := n.takeUnsent(buffer, time.Now())
		if len(attempts) > 0 {
			nextSendTime = n.computeNextSendTime(nextSendTime, time.Now())
		}
		if needsProbe && stream.SendMsg(encodedBatch{}) != nil || n.sendAttempts(stream, attempts) != nil {
			return
		}
		clear(attempts)
		buffer = attempts[:0]
	}
}

// sendAttempts sends attempts in as few messages as their tokens and the size limits allow.
func (n *node) sendAttempts(stream grpc.ClientStream, attempts []attempt) error {
	if !slices.IsSortedFunc(attempts, compareTokens) {
		slices.SortStableFunc(attempts, compareTokens)
	}
	for len(attempts) > 0 {
		count, bodySize := countBatch(attempts)
		text, coveredCount := n.client.resolveBatchToken(attempts[:count])
		if coveredCount < count {
			count, bodySize = countBatch(attempts[:coveredCount])
		}
		// A message has one timeout. The client itself enforces the earlier deadlines.
		latest := slices.MaxFunc(attempts[:count], func(a, b attempt) int {
			return a.operation.call.deadline.Compare(b.operation.call.deadline)
		}).operation.call
		timeout := min(time.Until(latest.deadline), n.client.options.AttemptTimeout, timing.MaxRequestTimeout)
		if err := stream.SendMsg(encodeBatch(attempts[:count], bodySize, text, timeout)); err != nil {
			return err
		}
		attempts = attempts[count:]
	}
	return nil
}

func compareTokens(a, b attempt) int {
	first, second := a.operation.getToken(), b.operation.getToken()
	switch {
	case first.isFixed == second.isFixed:
		return cmp.Compare(first.text, second.text)
	case first.isFixed:
		return 1
	default:
		return -1
	}
}
