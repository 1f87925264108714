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

// maintainStream keeps one Execute stream open until the client is closed or the node is removed.
func (n *node) maintainStream() {
	for failureCount := 1; !n.isRemoved.Load(); failureCount++ {
		startTime := time.Now()
		n.handleStreamEnd(newAttemptError(n.name, n.runStream()))
		if time.Since(startTime) > maxBackoff {
			failureCount = 1
		}
		if !timing.WaitFor(n.client.lifetime, drawBackoff(failureCount, maxBackoff)) {
			return
		}
	}
}

// runStream opens a stream and delivers its results until it breaks.
func (n *node) runStream() error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(n.client.lifetime)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx,
		"batch-interval", n.client.options.BatchInterval.String(), "accept-pace", strconv.FormatBool(n.client.acceptsPace))
	stream, err := n.connection.Execute(ctx, grpc.ForceCodecV2(streamCodec{}))
	if err != nil {
		return err
	}
	n.handleStreamStart()
	sender.Go(func() { n.runSender(ctx, stream) })

	var answered []*operation
	var leaderVersion uint32
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		n.paceMicroseconds.Store(batch.GetBatchIntervalUs())
		if name := batch.GetRedirect(); name != "" {
			n.followRedirect(name, time.Now())
		}
		if version := batch.GetLeaderVersion(); version != leaderVersion {
			leaderVersion = version
			n.client.leaderSource.Store(n)
			n.client.staleLeaders.notify()
		}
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
		attempts, needsProbe := n.takeUnsent(buffer, time.Now())
		if len(attempts) > 0 {
			nextSendTime = time.Now().Add(n.getBatchInterval())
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
		// A message has one timeout. The client itself enforces the earlier deadlines.
		latest := slices.MaxFunc(attempts[:count], func(a, b attempt) int {
			return a.operation.call.deadline.Compare(b.operation.call.deadline)
		}).operation.call
		timeout := min(time.Until(latest.deadline), n.client.options.AttemptTimeout, timing.MaxRequestTimeout)
		if err := stream.SendMsg(encodeBatch(attempts[:count], bodySize, n.client.resolveToken(attempts[0].operation.getToken()), timeout)); err != nil {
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
