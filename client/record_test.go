package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

// memoryRecord fails the Write with the number failingWrite, counted from 1, after half of its bytes.
type memoryRecord struct {
	mutex                    sync.Mutex
	text                     string
	writeCount, failingWrite int
}

func (r *memoryRecord) Write(data []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writeCount++; r.writeCount == r.failingWrite {
		r.text += string(data[:len(data)/2])
		return len(data) / 2, errors.New("disk is full")
	}
	r.text += string(data)
	return len(data), nil
}

func (r *memoryRecord) listLines() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return strings.Split(strings.TrimSuffix(r.text, "\n"), "\n")
}

func formatDepositLine(answer string) string {
	return `{"request": {"deposit": {"account_id": "us.a", "id": "us.k", "amount": "5"}}, "answer": ` + answer + `}`
}

func TestRecordHasTheRequestBeforeItIsSentAndThenTheAnswer(t *testing.T) {
	for answer, result := range map[string]*pb.Result{
		`{"status": "confirmed", "timestamp": "7"}`:            clienttest.NewWriteResult(&pb.WriteResponse{Status: client.Confirmed, Timestamp: 7}),
		`{"status": "refused", "reason": "account_not_found"}`: clienttest.NewWriteResult(&pb.WriteResponse{Status: client.Refused, Reason: pb.Reason_account_not_found}),
		`{"code": 6, "message": "used"}`:                       clienttest.NewErrorResult(codes.AlreadyExists, "used"),
	} {
		record := new(memoryRecord)
		var linesAtFirstAttempt atomic.Pointer[[]string]
		ledger := openClient(t, client.Options{Record: record}, &clienttest.Node{Name: "us-1", HandleOperation: func(_ *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			if operation.GetDeposit() == nil {
				return clienttest.NewErrorResult(codes.NotFound, "no account")
			}
			if linesAtFirstAttempt.CompareAndSwap(nil, new(record.listLines())) {
				return clienttest.NewErrorResult(codes.Unavailable, "no leader")
			}
			return result
		}})
		_, err := ledger.GetAccount(t.Context(), "us.a")
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = ledger.Deposit(t.Context(), "us.a", 5, client.WithID("us.k"))
		require.NotErrorIs(t, err, client.ErrUnknownOutcome)
		lines := record.listLines()
		require.Len(t, lines, 2)
		require.Equal(t, lines[:1], *linesAtFirstAttempt.Load())
		require.JSONEq(t, formatDepositLine("null"), lines[0])
		require.JSONEq(t, formatDepositLine(answer), lines[1])
	}
}

func TestFailedRecordConfirmsNothing(t *testing.T) {
	for failingWrite := 1; failingWrite <= 2; failingWrite++ {
		record := &memoryRecord{failingWrite: failingWrite}
		var attemptCount atomic.Int32
		ledger := openClient(t, client.Options{Record: record}, &clienttest.Node{Name: "us-1", HandleOperation: func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			attemptCount.Add(1)
			return clienttest.Confirm(batch, operation)
		}})
		_, err := ledger.Deposit(t.Context(), "us.a", 5, client.WithID("us.k"))
		require.ErrorIs(t, err, client.ErrRecord)
		require.Equal(t, failingWrite == 2, errors.Is(err, client.ErrUnknownOutcome))
		require.EqualValues(t, failingWrite-1, attemptCount.Load())

		_, err = ledger.Deposit(t.Context(), "us.a", 5, client.WithID("us.k"))
		require.NoError(t, err)
		require.JSONEq(t, formatDepositLine("null"), record.listLines()[failingWrite], "the torn line must not damage the next")
	}
}

func TestRecordGetsNoWriteAfterClose(t *testing.T) {
	record := new(memoryRecord)
	ledger := openClient(t, client.Options{Record: record}, &clienttest.Node{Name: "us-1", HandleOperation: clienttest.Confirm})
	require.NoError(t, ledger.Close())
	_, err := ledger.Deposit(t.Context(), "us.a", 5)
	require.ErrorIs(t, err, client.ErrClosed)
	require.ErrorIs(t, err, client.ErrUnknownOutcome, "as without a record")
	require.Zero(t, record.writeCount)
}

func TestRecordGetsTheLocalOutcomeOfAnUnreplicatedWrite(t *testing.T) {
	for _, trigger := range []string{"not_replicated", "timeout", "cancellation"} {
		t.Run(trigger, func(t *testing.T) {
			record, options := new(memoryRecord), client.SubmitOptions{Timeout: 2 * testTimeout}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			node := &clienttest.Node{Name: "us-1", Regions: []string{"us", "eu"}, HandleOperation: func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
				switch {
				case operation.GetDurability() == client.OneRegion:
					return clienttest.Confirm(batch, operation)
				case trigger == "not_replicated":
					result := clienttest.NewErrorResult(codes.Unavailable, "no second region")
					result.GetError().Details = &pb.ErrorDetails{Cause: pb.ErrorCause_not_replicated}
					return result
				case trigger == "cancellation":
					cancel()
				}
				return nil
			}}
			// The write itself fills MaxPendingOperations.
			ledger := openClient(t, client.Options{Record: record, MaxPendingOperations: 1}, node)
			if waitUntil(t, func() bool { return node.GetProbeCount() > 0 }); trigger == "timeout" {
				options.Timeout = time.Second
			}
			request := &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 5, Durability: client.TwoRegions}
			ledger.Submit(ctx, []*pb.Operation{{Request: &pb.Operation_Deposit{Deposit: request}}}, options, func(int, *pb.Result, error) {})
			waitUntil(t, func() bool { return len(record.listLines()) == 3 })
			require.JSONEq(t, formatDepositLine(`{"id": "us.k", "status": "confirmed"}`), record.listLines()[2])
		})
	}
}

func TestRecordRepeatsNoTwoRegionsWriteInAClusterOfOneRegion(t *testing.T) {
	record := new(memoryRecord)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := &clienttest.Node{Name: "us-1", Regions: []string{"us"}, HandleOperation: func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
		if operation.GetDurability() == client.OneRegion {
			return clienttest.Confirm(batch, operation)
		}
		cancel()
		return nil
	}}
	ledger := openClient(t, client.Options{Record: record}, node)
	_, err := ledger.Deposit(ctx, "us.a", 5, client.WithDurability(client.TwoRegions))
	require.ErrorIs(t, err, context.Canceled)
	require.Never(t, func() bool { return len(record.listLines()) > 1 }, 300*time.Millisecond, 10*time.Millisecond)
}
