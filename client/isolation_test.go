package client_test

import (
	"context"
	"runtime"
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
	"woodhaven.example/escrowdb/internal/base/token"
)

func TestOnlyConfirmedWritesEnterTheClientsToken(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(_ *batch, o *operation) *result {
		if o.GetWithdraw() != nil {
			return clienttest.NewWriteResult(&pb.WriteResponse{Status: client.Refused, ConsistencyToken: token.Vector{0, testTimestamp + 9}.String()})
		}
		if o.GetGetPayment().GetPaymentId() == "us.refused" {
			return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: client.Refused, ConsistencyToken: token.Vector{0, testTimestamp + 9}.String()}}}
		}
		merged := token.Vector{testTimestamp + 5}.String()
		if o.GetGetPayment() != nil {
			return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: client.Confirmed, ConsistencyToken: merged}}}
		}
		return clienttest.NewWriteResult(&pb.WriteResponse{Status: client.Confirmed, ConsistencyToken: merged})
	}})
	response, err := ledger.Deposit(t.Context(), "us.a", 1, client.WithConsistencyToken(token.Vector{0, testTimestamp + 7}.String()))
	require.NoError(t, err)
	require.Equal(t, token.Vector{testTimestamp + 5, testTimestamp + 7}.String(), response.GetConsistencyToken())
	require.Equal(t, token.Vector{testTimestamp + 5}.String(), ledger.GetConsistencyToken())
	_, err = ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(token.Vector{0, testTimestamp + 7}.String()))
	require.NoError(t, err)
	_, err = ledger.GetPayment(t.Context(), "us.a", "us.refused")
	require.NoError(t, err)
	_, err = ledger.Withdraw(t.Context(), "us.a", 1)
	require.ErrorIs(t, err, client.ErrRefused)
	require.Equal(t, token.Vector{testTimestamp + 5}.String(), ledger.GetConsistencyToken())
}

func TestBlockedReadsLeaveRoomForWrites(t *testing.T) {
	const readCount = 40_000
	var receivedCount atomic.Int64
	ledger := openClient(t, client.Options{AttemptTimeout: testTimeout}, &clienttest.Node{HandleOperation: func(b *batch, o *operation) *result {
		if o.GetGetAccount() != nil {
			receivedCount.Add(1)
			return nil
		}
		return clienttest.Confirm(b, o)
	}})
	read := &operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}}
	ledger.Submit(t.Context(), slices.Repeat([]*operation{read}, readCount), client.SubmitOptions{}, func(int, *result, error) {})
	waitUntil(t, func() bool { return receivedCount.Load() > readCount/2 })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout/4)
	defer cancel()
	_, err := ledger.Deposit(ctx, "us.a", 1)
	require.NoError(t, err)
}

func TestReadsBeyondTheirShareOfTheWindowComplete(t *testing.T) {
	ledger := openClient(t, client.Options{AttemptTimeout: testTimeout}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		return &result{Response: &pb.Result_Account{Account: new(pb.Account)}}
	}})
	read := &operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}}
	_, errs := submitAndWait(t.Context(), ledger, slices.Repeat([]*operation{read}, 100_000), client.SubmitOptions{})
	require.Equal(t, []error{nil}, slices.Compact(errs))
}

func TestResubmittingToAClosedClientKeepsTheStackSmall(t *testing.T) {
	const operationCount, maxFrameCount = 20_000, 10_000
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: clienttest.Confirm})
	require.NoError(t, ledger.Close())
	frameCounts, remainingCount := make(chan int, 1), operationCount
	var submitNext func(int, *result, error)
	submitNext = func(int, *result, error) {
		if remainingCount--; remainingCount == 0 {
			frameCounts <- runtime.Callers(0, make([]uintptr, maxFrameCount))
		} else {
			ledger.Submit(t.Context(), newDeposits(1), client.SubmitOptions{}, submitNext)
		}
	}
	submitNext(0, nil, nil)
	require.Less(t, <-frameCounts, maxFrameCount)
}

func TestAuditLeavesNodesThatAreCutOffFromTheirRegion(t *testing.T) {
	// The node that gets the first attempt and its successor are cut off.
	var firstIndex atomic.Pointer[int]
	nodes := []*clienttest.Node{{}, {}, {}}
	for index, node := range nodes {
		node.HandleUnary = func(ctx context.Context, request any) (any, error) {
			firstIndex.CompareAndSwap(nil, &index)
			isReady := index == (*firstIndex.Load()+2)%len(nodes)
			if _, isStatus := request.(*pb.GetStatusRequest); isStatus {
				return &pb.NodeStatus{Ready: isReady}, nil
			}
			if !isReady {
				<-ctx.Done()
			}
			return new(pb.Audit), ctx.Err()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout/4)
	defer cancel()
	_, err := openClient(t, client.Options{DisableLeaderRouting: true}, nodes...).GetAudit(ctx)
	require.NoError(t, err)
}

func TestCloseCompletesAnUnansweredOperation(t *testing.T) {
	node := &clienttest.Node{HandleOperation: func(*batch, *operation) *result { return nil }}
	ledger, errs := openClient(t, client.Options{}, node), make(chan error, 1)
	void := &operation{Request: &pb.Operation_VoidHold{VoidHold: &pb.VoidHoldRequest{AllowMissing: true}}}
	ledger.Submit(t.Context(), []*operation{void}, client.SubmitOptions{}, func(_ int, _ *result, err error) {
		time.Sleep(50 * time.Millisecond)
		errs <- err
	})
	require.NoError(t, ledger.Close())
	require.Len(t, errs, 1)
	require.ErrorIs(t, <-errs, client.ErrClosed)
}

func TestClientFollowsNewAddressesOfAllNodes(t *testing.T) {
	var status atomic.Pointer[pb.NodeStatus]
	var statusCount atomic.Int64
	startNodes := func(configurationVersion uint64) ([]*clienttest.Node, *client.Endpoints) {
		nodes, next := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}}, &pb.NodeStatus{ConfigurationVersion: configurationVersion}
		for _, node := range nodes {
			node.HandleOperation = clienttest.Confirm
			node.HandleUnary = func(context.Context, any) (any, error) {
				defer statusCount.Add(1)
				return status.Load(), nil
			}
		}
		endpoints := clienttest.StartNodes(t, "us", nodes...)
		for _, node := range endpoints.Regions["us"].Nodes {
			next.Nodes = append(next.Nodes, &pb.NodeAddress{Name: node.Name, GrpcAddress: node.GRPC})
		}
		status.Store(next)
		return nodes, endpoints
	}
	previousNodes, endpoints := startNodes(1)
	ledger, err := client.New(endpoints, client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, ledger.Close()) }()
	waitUntil(t, func() bool { return statusCount.Load() > 0 })
	nodes, _ := startNodes(2)
	waitUntil(t, func() bool { return nodes[0].GetProbeCount() > 0 && nodes[1].GetProbeCount() > 0 })
	// A node that fails before it has moved is used again at its old address.
	for _, node := range []*clienttest.Node{nodes[0], previousNodes[0]} {
		node.Stop()
	}
	expectedCount := statusCount.Load() + 2
	waitUntil(t, func() bool { return statusCount.Load() >= expectedCount })
	probeCount := previousNodes[0].GetProbeCount()
	previousNodes[0].Start(t)
	waitUntil(t, func() bool { return previousNodes[0].GetProbeCount() > probeCount })
	nodes[0].Start(t)
	for _, node := range previousNodes {
		node.Stop()
	}
	_, err = ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
	waitUntil(t, func() bool { return len(ledger.GetStatus(t.Context())) == 2 })
}

func TestWaitingReadsShareOneStatusRequest(t *testing.T) {
	const readCount, duration, silenceTimeout = 100, time.Second, 200 * time.Millisecond
	var statusCount atomic.Int64
	nodes := []*clienttest.Node{{}, {}, {}}
	for _, node := range nodes {
		node.HandleUnary = func(ctx context.Context, request any) (any, error) {
			if _, isStatus := request.(*pb.GetStatusRequest); isStatus {
				statusCount.Add(1)
				return new(pb.NodeStatus), nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	ledger, startTime := openClient(t, client.Options{DisableLeaderRouting: true, SilenceTimeout: silenceTimeout}, nodes...), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() { _, _ = ledger.GetAudit(ctx) })
	}
	reads.Wait()
	require.Positive(t, statusCount.Load())
	require.LessOrEqual(t, statusCount.Load(), int64(len(nodes))*int64(time.Since(startTime)/silenceTimeout+1))
}

// A node of 74d0812 accepts one vector per batch.
func TestWriteOmitsATokenOfFormat1ThatSpansARestore(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, o *operation) *result {
		if sent, _ := token.Parse(b.GetConsistencyToken()); len(sent.Vectors) > 1 {
			return clienttest.NewErrorResult(codes.InvalidArgument, "invalid consistency_token")
		}
		return clienttest.Confirm(b, o)
	}})
	for _, component := range []uint64{testTimestamp, testTimestamp + token.MinRestoreShift} {
		require.NoError(t, ledger.MergeConsistencyToken(token.Vector{component}.String()))
	}
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
}

func TestWriteOmitsATokenThatSpansARestoreOnlyAfterItsSubmission(t *testing.T) {
	var opened atomic.Pointer[client.Client]
	var attemptCount atomic.Int64
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, o *operation) *result {
		if sent, _ := token.Parse(b.GetConsistencyToken()); len(sent.Vectors) > 1 {
			return clienttest.NewErrorResult(codes.InvalidArgument, "invalid consistency_token")
		}
		if attemptCount.Add(1) == 1 {
			if err := opened.Load().MergeConsistencyToken(token.Vector{testTimestamp + token.MinRestoreShift}.String()); err != nil {
				t.Error(err)
			}
			return clienttest.NewErrorResult(codes.Unavailable, "no leader")
		}
		return clienttest.Confirm(b, o)
	}})
	opened.Store(ledger)
	require.NoError(t, ledger.MergeConsistencyToken(token.Vector{testTimestamp}.String()))
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
	require.Greater(t, attemptCount.Load(), int64(1))
}
