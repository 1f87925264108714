package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/ids"
)

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

// newNamedNodes returns nodes that confirm every write with their index as its ID, after calling observe.
func newNamedNodes(count int, observe func(nodeIndex int, id string)) []*clienttest.Node {
	nodes := make([]*clienttest.Node, count)
	for index := range nodes {
		nodes[index] = &clienttest.Node{HandleOperation: func(_ *batch, o *operation) *result {
			observe(index, clienttest.GetWriteID(o))
			return clienttest.NewWriteResult(&pb.WriteResponse{Id: fmt.Sprint(index), Status: client.Confirmed})
		}}
	}
	return nodes
}

func waitUntilNodeIsUsed(t *testing.T, ledger *client.Client, nodeIndex int) {
	t.Helper()
	waitUntil(t, func() bool {
		response, _ := ledger.Deposit(t.Context(), "us.a", 1)
		return response.GetId() == fmt.Sprint(nodeIndex)
	})
}

func TestRetryKeepsTheID(t *testing.T) {
	for _, code := range []codes.Code{codes.ResourceExhausted, codes.Unavailable, codes.DeadlineExceeded} {
		seenIDs := make(chan string, 100)
		handle := func(b *batch, o *operation) *result {
			if seenIDs <- clienttest.GetWriteID(o); len(seenIDs) < 3 {
				return clienttest.NewErrorResult(code, "try again")
			}
			return clienttest.Confirm(b, o)
		}
		ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: handle}, &clienttest.Node{HandleOperation: handle})
		response, err := ledger.Deposit(t.Context(), "eu.a", 1)
		require.NoError(t, err)
		for range 3 {
			require.Equal(t, response.GetId(), <-seenIDs)
		}
	}
}

func TestSilentNodeIsAvoidedUntilItAnswers(t *testing.T) {
	var mutex sync.Mutex
	var attempts [2][]string
	nodes := newNamedNodes(2, func(nodeIndex int, id string) {
		mutex.Lock()
		defer mutex.Unlock()
		attempts[nodeIndex] = append(attempts[nodeIndex], id)
	})
	// With this attempt timeout, only the probe can cause a retry.
	ledger := openClient(t, client.Options{AttemptTimeout: 2 * testTimeout}, nodes...)
	waitUntilNodeIsUsed(t, ledger, 0)
	waitUntilNodeIsUsed(t, ledger, 1)

	resume := nodes[0].Pause()
	for index := range 10 {
		response, err := ledger.Deposit(t.Context(), "us.a", 1, client.WithID(fmt.Sprintf("us.paused-%d", index)))
		require.NoError(t, err)
		require.Equal(t, "1", response.GetId())
	}
	resume()
	waitUntilNodeIsUsed(t, ledger, 0)

	mutex.Lock()
	defer mutex.Unlock()
	require.True(t, slices.Contains(attempts[0], "us.paused-0") || slices.Contains(attempts[0], "us.paused-1"))
	require.NotContains(t, attempts[0], "us.paused-8")
	require.NotContains(t, attempts[0], "us.paused-9")
}

func TestUnaryCallLeavesASilentNode(t *testing.T) {
	nodes := newNamedNodes(2, func(int, string) {})
	for index, node := range nodes {
		node.HandleUnary = func(context.Context, any) (any, error) { return &pb.Audit{AccountCount: uint64(index)}, nil }
	}
	ledger := openClient(t, client.Options{DisableLeaderRouting: true}, nodes...)
	waitUntilNodeIsUsed(t, ledger, 0)
	nodes[0].Pause()
	for range 2 {
		audit, err := ledger.GetAudit(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, audit.GetAccountCount())
	}
}

func TestSlowOperationIsProbedAndNotRepeated(t *testing.T) {
	var attemptCount atomic.Int64
	node := &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		attemptCount.Add(1)
		return nil
	}}
	ledger := openClient(t, client.Options{AttemptTimeout: testTimeout}, node)
	ctx, cancel := context.WithCancel(t.Context())
	failure := make(chan error)
	go func() {
		_, err := ledger.Deposit(ctx, "us.a", 1, client.WithID("us.k1"))
		failure <- err
	}()
	waitUntil(t, func() bool { return node.GetProbeCount() > 6 })
	cancel()
	err := <-failure
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.EqualValues(t, 1, attemptCount.Load())
}

func TestLostResultIsRetried(t *testing.T) {
	var attemptCount, timeoutMilliseconds atomic.Int64
	ledger := openClient(t, client.Options{AttemptTimeout: 5 * time.Millisecond}, &clienttest.Node{
		HandleOperation: func(b *batch, o *operation) *result {
			timeoutMilliseconds.Store(int64(b.GetTimeoutMs()))
			if attemptCount.Add(1) == 1 {
				return nil
			}
			return clienttest.Confirm(b, o)
		},
	})
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
	require.EqualValues(t, 5, timeoutMilliseconds.Load())
}

func TestDeadlineGivesAnUnknownOutcomeWithTheID(t *testing.T) {
	node := &clienttest.Node{}
	ledger := openClient(t, client.Options{}, node)
	node.Stop()
	operations := newDeposits(1)
	_, errs := submitAndWait(t.Context(), ledger, operations, client.SubmitOptions{Timeout: 50 * time.Millisecond})
	var unknown *client.UnknownOutcomeError
	require.ErrorAs(t, errs[0], &unknown)
	require.Equal(t, operations[0].GetDeposit().GetId(), unknown.ID)
	require.ErrorIs(t, errs[0], context.DeadlineExceeded)

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := ledger.GetAccount(ctx, "us.a")
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = ledger.GetAudit(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestRejectionAfterAnUnansweredAttemptIsAnUnknownOutcome(t *testing.T) {
	var attemptCount atomic.Int64
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		if attemptCount.Add(1) == 1 {
			return clienttest.NewErrorResult(codes.DeadlineExceeded, "timeout")
		}
		return clienttest.NewErrorResult(codes.PermissionDenied, "token was revoked")
	}})
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.NotErrorIs(t, err, client.ErrUnauthorized)
}

func TestCloseCompletesPendingOperations(t *testing.T) {
	received := make(chan struct{}, 1)
	ledger := openClient(t, client.Options{AttemptTimeout: testTimeout}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		received <- struct{}{}
		return nil
	}})
	failure := make(chan error, 1)
	ledger.Submit(t.Context(), newDeposits(1), client.SubmitOptions{}, func(_ int, _ *result, err error) { failure <- err })
	<-received
	require.NoError(t, ledger.Close())
	err := <-failure
	require.ErrorIs(t, err, client.ErrClosed)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	_, err = ledger.Deposit(t.Context(), "us.a", 1)
	require.ErrorIs(t, err, client.ErrClosed)
	_, err = ledger.GetAudit(t.Context())
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestEveryOperationCompletesOnceWhileNodesRestart(t *testing.T) {
	nodes := newNamedNodes(3, func(int, string) {})
	ledger := openClient(t, client.Options{}, nodes...)
	stop := make(chan struct{})
	failures := make([]error, 4)
	var group sync.WaitGroup
	for worker := range failures {
		group.Go(func() {
			for failures[worker] == nil {
				select {
				case <-stop:
					return
				default:
					_, errs := submitAndWait(t.Context(), ledger, newDeposits(50), client.SubmitOptions{})
					failures[worker] = errors.Join(errs...)
				}
			}
		})
	}
	for index, node := range nodes {
		waitUntilNodeIsUsed(t, ledger, index)
		node.Stop()
		node.Start(t)
		waitUntilNodeIsUsed(t, ledger, index)
	}
	close(stop)
	group.Wait()
	require.NoError(t, errors.Join(failures...))
}

func TestOperationsFollowTheShardLeader(t *testing.T) {
	const shardCount = 3
	var offset atomic.Int64
	getLeader := func(shard int) int { return (shard + int(offset.Load())) % shardCount }
	nodes := newNamedNodes(shardCount, func(int, string) {})
	for _, node := range nodes {
		node.HandleUnary = func(context.Context, any) (any, error) {
			status := &pb.NodeStatus{}
			for shard := range shardCount {
				status.ShardLeaders = append(status.ShardLeaders, fmt.Sprintf("us-%d", getLeader(shard)+1))
			}
			return status, nil
		}
	}
	ledger := openClient(t, client.Options{}, nodes...)
	isRoutedToLeaders := func() bool {
		operations := newDeposits(30)
		results, _ := submitAndWait(t.Context(), ledger, operations, client.SubmitOptions{})
		return slices.EqualFunc(operations, results, func(o *operation, r *result) bool {
			return r.GetWrite().GetId() == fmt.Sprint(getLeader(ids.GetShard(o.GetDeposit().GetAccountId(), shardCount)))
		})
	}
	waitUntil(t, isRoutedToLeaders)
	offset.Store(1)
	waitUntil(t, isRoutedToLeaders)
}

func TestStreamStaysWithinTheServerLimit(t *testing.T) {
	const limit = 4 * client.MaxBatchOperations
	stalled := &clienttest.Node{HandleOperation: func(*batch, *operation) *result { return nil }}
	ledger := openClient(t, client.Options{AttemptTimeout: testTimeout}, stalled)
	ledger.Submit(t.Context(), newDeposits(limit+10), client.SubmitOptions{}, func(int, *result, error) {})
	waitUntil(t, func() bool { return stalled.GetMaxUnansweredCount() >= limit })
	probeCount := stalled.GetProbeCount()
	waitUntil(t, func() bool { return stalled.GetProbeCount() > probeCount+1 })
	require.Equal(t, limit, stalled.GetMaxUnansweredCount())

	ledger = openClient(t, client.Options{AttemptTimeout: testTimeout}, &clienttest.Node{HandleOperation: clienttest.Confirm})
	_, errs := submitAndWait(t.Context(), ledger, newDeposits(limit+10), client.SubmitOptions{})
	require.NoError(t, errors.Join(errs...))
}
