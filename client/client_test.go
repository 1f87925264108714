package client_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/token"
)

type (
	batch     = pb.OperationBatch
	operation = pb.Operation
	result    = pb.Result
)

const testTimeout = time.Minute

func openClient(t testing.TB, options client.Options, nodes ...*clienttest.Node) *client.Client {
	t.Helper()
	for index, node := range nodes {
		node.Name = fmt.Sprintf("us-%d", index+1)
	}
	options.Timeout = testTimeout
	ledger, err := client.New(clienttest.StartNodes(t, "us", nodes...), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	return ledger
}

func newDeposits(count int) []*operation {
	operations := make([]*operation, count)
	for index := range operations {
		deposit := &pb.DepositRequest{AccountId: fmt.Sprintf("us.account-%d", index), Amount: 1}
		operations[index] = &operation{Tag: uint64(index), Request: &pb.Operation_Deposit{Deposit: deposit}}
	}
	return operations
}

// submitAndWait fails the test if any callback runs twice, because the wait group's counter turns negative.
func submitAndWait(ctx context.Context, ledger *client.Client, operations []*operation, options client.SubmitOptions) ([]*result, []error) {
	results, errs := make([]*result, len(operations)), make([]error, len(operations))
	var group sync.WaitGroup
	group.Add(len(operations))
	ledger.Submit(ctx, operations, options, func(index int, answer *result, err error) {
		results[index], errs[index] = answer, err
		group.Done()
	})
	group.Wait()
	return results, errs
}

func TestBlockingMethodsSendTheirArguments(t *testing.T) {
	received := make(chan *operation, 1)
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, o *operation) *result {
		received <- o
		return clienttest.Confirm(b, o)
	}})
	requireSent := func(expected *operation) func(*pb.WriteResponse, error) {
		return func(response *pb.WriteResponse, err error) {
			require.NoError(t, err)
			require.Equal(t, client.Confirmed, response.GetStatus())
			actual := <-received
			expected.Tag = actual.GetTag()
			require.Equal(t, expected.String(), actual.String())
		}
	}
	id, payees := client.WithID("eu.k1"), []*pb.Payee{{To: "us.b", Amount: 2}, {To: "us.c", Amount: 3}}
	requireSent(&operation{Request: &pb.Operation_CreateAccount{
		CreateAccount: &pb.CreateAccountRequest{Id: "us.a", Currency: "USD", OpeningBalance: 7},
	}})(ledger.CreateAccount(t.Context(), "us.a", "USD", 7))
	requireSent(&operation{Request: &pb.Operation_Deposit{
		Deposit: &pb.DepositRequest{AccountId: "us.a", Id: "eu.k1", Amount: 5},
	}})(ledger.Deposit(t.Context(), "us.a", 5, id))
	requireSent(&operation{Request: &pb.Operation_Withdraw{
		Withdraw: &pb.WithdrawRequest{AccountId: "us.a", Id: "eu.k1", Amount: 5, LocalOnly: true},
	}})(ledger.Withdraw(t.Context(), "us.a", 5, id, client.WithLocalOnly()))
	requireSent(&operation{Request: &pb.Operation_Transfer{
		Transfer: &pb.TransferRequest{AccountId: "us.a", Id: "eu.k1", To: "us.b", Amount: 5},
	}})(ledger.Transfer(t.Context(), "us.a", "us.b", 5, id))
	requireSent(&operation{Request: &pb.Operation_Transfer{
		Transfer: &pb.TransferRequest{AccountId: "us.a", Id: "eu.k1", Payees: payees, LocalOnly: true},
	}})(ledger.TransferToPayees(t.Context(), "us.a", payees, id, client.WithLocalOnly()))
}

func TestEveryBlockingWriteReturnsARefusalAsAnError(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		return clienttest.NewWriteResult(&pb.WriteResponse{Id: "us.k", Status: client.Refused, Reason: pb.Reason_insufficient_funds})
	}})
	writeMethodCount := 0
	for method, function := range reflect.ValueOf(ledger).Methods() {
		signature := function.Type()
		if signature.NumOut() == 0 || signature.Out(0) != reflect.TypeFor[*pb.WriteResponse]() {
			continue
		}
		writeMethodCount++
		arguments := []reflect.Value{reflect.ValueOf(t.Context())}
		for index := 1; index < signature.NumIn()-1; index++ {
			arguments = append(arguments, reflect.Zero(signature.In(index)))
		}
		returned := function.Call(arguments)
		err, _ := returned[1].Interface().(error)
		require.EqualError(t, err, "us.k was refused: insufficient_funds", method.Name)
		require.ErrorIs(t, err, client.ErrRefused)
		require.Equal(t, &client.RefusedError{ID: "us.k", Reason: pb.Reason_insufficient_funds}, err)
		require.Equal(t, client.Refused, returned[0].Interface().(*pb.WriteResponse).GetStatus())
	}
	require.GreaterOrEqual(t, writeMethodCount, 11)

	results, errs := submitAndWait(t.Context(), ledger, newDeposits(1), client.SubmitOptions{})
	require.NoError(t, errs[0])
	require.Equal(t, client.Refused, results[0].GetWrite().GetStatus())
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	for code, expected := range map[codes.Code]error{
		codes.InvalidArgument: client.ErrInvalid, codes.AlreadyExists: client.ErrConflict,
		codes.NotFound: client.ErrNotFound, codes.PermissionDenied: client.ErrUnauthorized,
	} {
		var attemptCount atomic.Int64
		ledger := openClient(t, client.Options{}, &clienttest.Node{
			HandleOperation: func(*batch, *operation) *result {
				attemptCount.Add(1)
				return clienttest.NewErrorResult(code, "details")
			},
			HandleUnary: func(context.Context, any) (any, error) { return nil, status.Error(code, "details") },
		})
		_, err := ledger.Deposit(t.Context(), "us.a", 1)
		require.ErrorIs(t, err, expected)
		require.NotErrorIs(t, err, client.ErrUnknownOutcome)
		require.ErrorContains(t, err, "details")
		require.EqualValues(t, 1, attemptCount.Load())
		_, err = ledger.GetAudit(t.Context())
		require.ErrorIs(t, err, expected)
	}
}

func TestWrongBearerTokenFailsWithoutWaitingForTheDeadline(t *testing.T) {
	endpoints := clienttest.StartNodes(t, "us", &clienttest.Node{}, &clienttest.Node{})
	endpoints.Token = "wrong"
	ledger, err := client.New(endpoints, client.Options{Timeout: testTimeout})
	require.NoError(t, err)
	defer ledger.Close()
	_, err = ledger.Deposit(t.Context(), "us.a", 1)
	require.ErrorIs(t, err, client.ErrUnauthorized)
	_, err = ledger.GetAudit(t.Context())
	require.ErrorIs(t, err, client.ErrUnauthorized)
}

func TestSubmitSplitsBatchesAndMatchesResults(t *testing.T) {
	var largestBatch atomic.Int64
	ledger := openClient(t, client.Options{SilenceTimeout: testTimeout}, &clienttest.Node{HandleOperation: func(b *batch, o *operation) *result {
		largestBatch.Store(max(largestBatch.Load(), int64(len(b.GetOperations()))))
		return clienttest.Confirm(b, o)
	}})
	operations := newDeposits(2*client.MaxBatchOperations + 1)
	results, errs := submitAndWait(t.Context(), ledger, operations, client.SubmitOptions{})
	require.NoError(t, errors.Join(errs...))
	require.EqualValues(t, client.MaxBatchOperations, largestBatch.Load())
	mintedIDs := map[string]bool{}
	for index, answer := range results {
		require.EqualValues(t, index, answer.GetTag())
		require.Equal(t, operations[index].GetDeposit().GetId(), answer.GetWrite().GetId())
		require.True(t, strings.HasPrefix(answer.GetWrite().GetId(), "us."))
		mintedIDs[answer.GetWrite().GetId()] = true
	}
	require.Len(t, mintedIDs, len(operations))
}

func TestSubmitRejectsBadInput(t *testing.T) {
	ledger := openClient(t, client.Options{MaxPendingOperations: 4}, &clienttest.Node{HandleOperation: clienttest.Confirm})
	operations := append(newDeposits(2), nil, &operation{})
	operations[1].GetDeposit().AccountId = strings.Repeat("a", 2<<20)
	_, errs := submitAndWait(t.Context(), ledger, operations, client.SubmitOptions{})
	require.NoError(t, errs[0])
	for _, err := range errs[1:] {
		require.ErrorIs(t, err, client.ErrInvalid)
	}
	_, errs = submitAndWait(t.Context(), ledger, newDeposits(5), client.SubmitOptions{})
	require.ErrorIs(t, errs[0], client.ErrQueueFull)
	_, errs = submitAndWait(t.Context(), ledger, newDeposits(1), client.SubmitOptions{ConsistencyToken: "garbage"})
	require.ErrorIs(t, errs[0], client.ErrInvalid)
	_, errs = submitAndWait(t.Context(), ledger, newDeposits(4), client.SubmitOptions{})
	require.NoError(t, errors.Join(errs...), "rejected operations must release their capacity")
	_, err := ledger.BatchGetAccounts(t.Context(), []string{"us.\xff"})
	require.ErrorIs(t, err, client.ErrInvalid)
}

// formatVector returns the token of format 1 whose components are testTimestamp plus the nonzero offsets.
func formatVector(offsets ...uint64) string {
	var vector token.Vector
	for region, offset := range offsets {
		vector[region] = min(offset, 1)*testTimestamp + offset
	}
	return vector.String()
}

func TestConsistencyToken(t *testing.T) {
	// A write returns its ID as its token, and a read returns the token that it carried as the account's ID.
	newEchoNode := func() *clienttest.Node {
		return &clienttest.Node{
			HandleOperation: func(b *batch, o *operation) *result {
				if o.GetGetAccount() != nil {
					return &result{Response: &pb.Result_Account{Account: &pb.Account{Id: b.GetConsistencyToken()}}}
				}
				return clienttest.NewWriteResult(&pb.WriteResponse{ConsistencyToken: clienttest.GetWriteID(o)})
			},
			HandleUnary: func(ctx context.Context, _ any) (any, error) {
				return &pb.Audit{Digest: strings.Join(metadata.ValueFromIncomingContext(ctx, "consistency-token"), "")}, nil
			},
		}
	}
	requireSent := func(ledger *client.Client, expected string, options ...client.CallOption) {
		account, err := ledger.GetAccount(t.Context(), "us.a", options...)
		require.NoError(t, err)
		require.Equal(t, expected, account.GetId())
		audit, err := ledger.GetAudit(t.Context(), options...)
		require.NoError(t, err)
		require.Equal(t, expected, audit.GetDigest())
	}
	first, second := formatVector(5, 1), formatVector(3, 0, 9)
	ledger := openClient(t, client.Options{}, newEchoNode())
	tokenless := openClient(t, client.Options{DisableConsistencyToken: true}, newEchoNode())
	for _, writer := range []*client.Client{ledger, tokenless} {
		for _, text := range []string{first, second} {
			_, err := writer.Deposit(t.Context(), "us.a", 1, client.WithID(text))
			require.NoError(t, err)
		}
	}
	requireSent(ledger, formatVector(5, 1, 9))
	requireSent(ledger, second, client.WithConsistencyToken(second))
	requireSent(ledger, "", client.WithConsistencyToken(""))
	requireSent(tokenless, "")
	require.NoError(t, ledger.MergeConsistencyToken(formatVector(1, 8)))
	require.Equal(t, formatVector(5, 8, 9), ledger.GetConsistencyToken())
	require.ErrorIs(t, ledger.MergeConsistencyToken("garbage"), client.ErrInvalid)

	// Calls that share a wake-up of the sender keep their own tokens.
	delayed := openClient(t, client.Options{BatchInterval: 5 * time.Millisecond}, newEchoNode())
	sent, expected := make([]string, 30), make([]string, 30)
	var group sync.WaitGroup
	for index := range sent {
		expected[index] = []string{first, second, ""}[index%3]
		group.Go(func() {
			account, _ := delayed.GetAccount(t.Context(), "us.a", client.WithConsistencyToken(expected[index]))
			sent[index] = account.GetId()
		})
	}
	group.Wait()
	require.Equal(t, expected, sent)
}

func TestIterateEntriesFollowsPageTokens(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleUnary: func(_ context.Context, request any) (any, error) {
		if request.(*pb.ListEntriesRequest).GetPageToken() == "" {
			return &pb.ListEntriesResponse{Entries: []*pb.Entry{{Amount: 1}, {Amount: 2}}, NextPageToken: "next"}, nil
		}
		return &pb.ListEntriesResponse{Entries: []*pb.Entry{{Amount: 3}}}, nil
	}})
	var amounts []int64
	for entry, err := range ledger.IterateEntries(t.Context(), "us.a") {
		require.NoError(t, err)
		amounts = append(amounts, entry.GetAmount())
	}
	require.Equal(t, []int64{1, 2, 3}, amounts)
}

func TestNewRejectsBadOptions(t *testing.T) {
	endpoints := clienttest.StartNodes(t, "us", &clienttest.Node{})
	_, err := client.New(endpoints, client.Options{Region: "eu"})
	require.EqualError(t, err, `region is "eu", expected one of us`)
	_, err = client.New(endpoints, client.Options{Timeout: -time.Second})
	require.ErrorContains(t, err, "Timeout is -1s")
}

// BenchmarkSubmit includes the cost of the scripted node, which runs in the same process.
func BenchmarkSubmit(b *testing.B) {
	for _, size := range []int{1, 128, 8192} {
		b.Run(fmt.Sprintf("operations=%d", size), func(b *testing.B) {
			ledger := openClient(b, client.Options{}, &clienttest.Node{HandleOperation: clienttest.Confirm})
			operations := newDeposits(size)
			for b.Loop() {
				_, errs := submitAndWait(b.Context(), ledger, operations, client.SubmitOptions{})
				require.NoError(b, errors.Join(errs...))
			}
			b.ReportMetric(float64(b.N*size)/b.Elapsed().Seconds(), "operations/s")
		})
	}
}
