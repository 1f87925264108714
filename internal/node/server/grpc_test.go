package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

func newTransferBatch(firstTag, operationCount int) *pb.OperationBatch {
	batch := new(pb.OperationBatch)
	for tag := firstTag; tag < firstTag+operationCount; tag++ {
		batch.Operations = append(batch.Operations, &pb.Operation{Tag: uint64(tag), Request: &pb.Operation_Transfer{
			Transfer: &pb.TransferRequest{AccountId: "us.a", Id: fmt.Sprint("us.k", tag), To: "eu.b", Amount: int64(tag + 1)},
		}})
	}
	return batch
}

// executeBatches sends batches on a new stream, closes it, and returns the results by tag with the stream's error.
func executeBatches(
	ctx context.Context, t *testing.T, f *fixture, batches ...*pb.OperationBatch,
) (map[uint64]*pb.Result, error) {
	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	go func() {
		for _, batch := range batches {
			_ = stream.Send(batch) // Recv returns the stream's error.
		}
		_ = stream.CloseSend()
	}()
	results := map[uint64]*pb.Result{}
	for {
		message, err := stream.Recv()
		if err != nil {
			return results, err
		}
		for _, result := range message.Results {
			require.Nil(t, results[result.Tag], "duplicate result")
			results[result.Tag] = result
		}
	}
}

func TestStreamThatLosesResultsToItsDeadlineDoesNotEndWithOK(t *testing.T) {
	backend := make(manualBackend, 1)
	f := startFixture(t, backend, nil)
	message, err := appendMessage(nil, newTransferBatch(0, 1))
	require.NoError(t, err)
	// Unlike a gRPC client, this one has no timer of its own that could end the call first.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+f.grpcAddress+pb.Ledger_Execute_FullMethodName, bytes.NewReader(message))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {grpcContentType}, "Authorization": {f.writeHeader}, "Grpc-Timeout": {"100m"}}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, fmt.Sprint(int(codes.DeadlineExceeded)), response.Header.Get("grpc-status"))
}

func TestUnaryCalls(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Reason: pb.Reason_rights_unavailable, Timestamp: 3}}
	f := startFixture(t, backend, nil)
	request := &pb.WithdrawRequest{AccountId: "us.a", Id: "us.k", Amount: 1}
	_, err := f.client.Withdraw(t.Context(), request)
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	_, err = f.client.Withdraw(withAuthorization(t.Context(), f.readHeader), request)
	require.Equal(t, codes.PermissionDenied, status.Code(err))

	ctx, cancel := context.WithTimeout(withAuthorization(t.Context(), f.writeHeader), time.Hour)
	defer cancel()
	response, err := f.client.Withdraw(metadata.AppendToOutgoingContext(ctx, tokenHeader, formatTestToken(1, 8)), request)
	require.NoError(t, err)
	requireProtoEqual(t, &pb.WriteResponse{
		Id: "us.k", Status: pb.Status_refused, Reason: pb.Reason_rights_unavailable, Timestamp: 3,
		ConsistencyToken: token.Join(formatTestToken(1, 8), formatTestToken(0, 3)),
	}, response)
	require.EqualValues(t, timing.MaxRequestTimeout.Milliseconds(), backend.getLastRequest().TimeoutMs)

	_, err = f.client.Withdraw(metadata.AppendToOutgoingContext(ctx, timeoutHeader, "7s"), request)
	require.NoError(t, err)
	require.EqualValues(t, 7000, backend.getLastRequest().TimeoutMs)
}

func TestUnaryCallAboveTheLimitIsRejectedAndDoesNotWaitInTheClient(t *testing.T) {
	backend := make(manualBackend, maxUnaryCalls+1)
	f := startFixture(t, backend, nil)
	ctx := metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.writeHeader), timeoutHeader, timing.MaxRequestTimeout.String())
	results := make(chan codes.Code, maxUnaryCalls+1)
	sendWithdrawal := func() {
		_, err := f.client.Withdraw(ctx, &pb.WithdrawRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
		results <- status.Code(err)
	}
	for range maxUnaryCalls + 1 {
		go sendWithdrawal()
	}
	require.Equal(t, codes.ResourceExhausted, <-results)
	httpStatus, _ := f.sendHTTP(t, depositRoute, depositBody)
	require.Equal(t, http.StatusTooManyRequests, httpStatus)
	for range maxUnaryCalls {
		(<-backend).confirmAll()
	}
	for range maxUnaryCalls {
		require.Equal(t, codes.OK, <-results)
	}
	go sendWithdrawal()
	(<-backend).confirmAll()
	require.Equal(t, codes.OK, <-results)
}

func TestReflectionDescribesLedger(t *testing.T) {
	f := startFixture(t, &fixedBackend{}, nil)
	stream, err := reflectionpb.NewServerReflectionClient(f.connection).ServerReflectionInfo(withAuthorization(t.Context(), f.readHeader))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "escrowdb.v1.Ledger"},
	}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
}

func TestTLSOnBothListeners(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	f := startFixture(t, &fixedBackend{response: &wire.Response{Status: &pb.NodeStatus{Name: "us-1"}}},
		&tls.Config{Certificates: certificateSource.TLS.Certificates})
	response, err := certificateSource.Client().Get("https://" + f.httpAddress + "/healthz")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 200, response.StatusCode)

	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	connection, err := grpc.NewClient(f.grpcAddress, grpc.WithTransportCredentials(credentials.NewClientTLSFromCert(roots, "")))
	require.NoError(t, err)
	defer connection.Close()
	nodeStatus, err := pb.NewLedgerClient(connection).GetStatus(withAuthorization(t.Context(), f.readHeader), &pb.GetStatusRequest{})
	require.NoError(t, err)
	require.Equal(t, "us-1", nodeStatus.Name)
}

func TestExecuteAnswersEveryOperationOnce(t *testing.T) {
	const batchCount = 6
	backend := make(manualBackend, batchCount)
	f := startFixture(t, backend, nil)
	var batches []*pb.OperationBatch
	for index := range batchCount {
		batches = append(batches, newTransferBatch(index*MaxBatchOperations, MaxBatchOperations))
		go func() {
			submitted := <-backend
			for index, request := range slices.Backward(submitted.requests) {
				submitted.done(index, &wire.Response{Timestamp: uint64(request.Payees[0].Amount)})
			}
		}()
	}
	results, err := executeBatches(withAuthorization(t.Context(), f.writeHeader), t, f, batches...)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, batchCount*MaxBatchOperations, len(results))
	for tag, result := range results {
		require.Equal(t, fmt.Sprint("us.k", tag), result.GetWrite().GetId())
		require.Equal(t, formatTestToken(0, tag+1), result.GetWrite().GetConsistencyToken())
	}
}

func TestExecuteReportsErrorsPerOperation(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{
		Accounts: []*wire.AccountState{{Balance: "7"}}, Payment: &pb.Payment{Amount: 5},
	}}
	f := startFixture(t, backend, nil)
	getAccount := &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.a"}}
	mixed := newTransferBatch(0, 1)
	mixed.TimeoutMs, mixed.ConsistencyToken = 300, token.Vector{2}.String()
	mixed.Operations = append(mixed.Operations,
		&pb.Operation{Tag: 1, Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "a"}}},
		&pb.Operation{Tag: 2, Request: getAccount},
		&pb.Operation{Tag: 3, Request: &pb.Operation_GetPayment{GetPayment: &pb.GetPaymentRequest{AccountId: "us.a", PaymentId: "us.k"}}})
	ctx := metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.readHeader), tokenHeader, token.Vector{0, 6}.String())
	results, err := executeBatches(ctx, t, f, mixed, &pb.OperationBatch{},
		&pb.OperationBatch{ConsistencyToken: "x", Operations: []*pb.Operation{{Tag: 4, Request: getAccount}}},
		&pb.OperationBatch{TimeoutMs: 60001, Operations: []*pb.Operation{{Tag: 5, Request: getAccount}}},
		newTransferBatch(6, MaxBatchOperations+1))
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "operations length 8193")
	require.Len(t, results, 6)
	require.EqualValues(t, codes.PermissionDenied, results[0].GetError().GetCode())
	require.Contains(t, results[1].GetError().GetMessage(), `id "a"`)
	require.Equal(t, "7", results[2].GetAccount().GetBalance())
	require.EqualValues(t, 5, results[3].GetPayment().GetAmount())
	require.Contains(t, results[4].GetError().GetMessage(), `~x": token has an unknown format`)
	require.Contains(t, results[5].GetError().GetMessage(), "timeout_ms 60001")
	require.Equal(t, token.Join(token.Vector{0, 6}.String(), mixed.ConsistencyToken), backend.getLastRequest().ConsistencyToken)
	require.EqualValues(t, 300, backend.getLastRequest().TimeoutMs)

	_, err = executeBatches(t.Context(), t, f, mixed)
	require.Equal(t, codes.Unauthenticated, status.Code(err))
}

// endlessStream always has another full batch to receive, and blocks in Send until its context ends.
type endlessStream struct {
	pb.Ledger_ExecuteServer
	ctx context.Context
}

func (s endlessStream) Context() context.Context { return s.ctx }

func (s endlessStream) RecvMsg(message any) error {
	message.(*boundedBatch).batch.Operations = newTransferBatch(0, MaxBatchOperations).Operations
	return nil
}

func (s endlessStream) Send(*pb.ResultBatch) error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

func TestExecuteBoundsOperationsInFlight(t *testing.T) {
	for _, backendResponds := range []bool{false, true} {
		// synctest also fails the test if a goroutine of the stream outlives the cancellation.
		synctest.Test(t, func(t *testing.T) {
			backend := make(manualBackend, 100)
			s := &service{pacer: new(pace.Pacer), converter: NewConverter(newTestCluster(),
				0), backend: backend, stopping: context.Background(), metrics: newRequestMetrics()}
			ctx := context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeWrite})
			go func() { _ = s.Execute(endlessStream{ctx: ctx}) }()
			synctest.Wait()
			require.Len(t, backend, MaxStreamOperations/MaxBatchOperations)
			if backendResponds {
				for range len(backend) {
					(<-backend).confirmAll()
				}
				synctest.Wait()
				require.Empty(t, backend, "unsent results count as in flight")
			}
		})
	}
}

func TestStopDeliversResultsInFlight(t *testing.T) {
	backend := make(manualBackend, 1)
	f := startFixture(t, backend, nil)
	stream, err := f.client.Execute(withAuthorization(t.Context(), f.writeHeader))
	require.NoError(t, err)
	require.NoError(t, stream.Send(newTransferBatch(0, 1)))
	submitted := <-backend
	go f.server.Stop(t.Context())
	require.True(t, f.connection.WaitForStateChange(t.Context(), connectivity.Ready))
	submitted.confirmAll()
	message, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, pb.Status_confirmed, message.Results[0].GetWrite().GetStatus())
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

// BenchmarkExecute reports the cost per transfer of client and server together. Run it with -cpu 1 for CPU time.
func BenchmarkExecute(b *testing.B) {
	for _, batchSize := range []int{1, 16, 128, 1024} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			f := startFixture(b, &fixedBackend{response: &wire.Response{Timestamp: 1 << 60}}, nil)
			stream, err := f.client.Execute(withAuthorization(b.Context(), f.writeHeader))
			require.NoError(b, err)
			batch := newTransferBatch(0, batchSize)
			b.ResetTimer()
			for sentCount := 0; sentCount < b.N; sentCount += batchSize {
				require.NoError(b, stream.Send(batch))
				for resultCount := 0; resultCount < batchSize; {
					message, err := stream.Recv()
					require.NoError(b, err)
					resultCount += len(message.Results)
				}
			}
		})
	}
}

func TestEveryEmptyBatchGetsAnEmptyAnswer(t *testing.T) {
	const probeCount = 100
	f := startFixture(t, &fixedBackend{response: &wire.Response{Timestamp: 1}}, nil)
	stream, err := f.client.Execute(withAuthorization(t.Context(), f.writeHeader))
	require.NoError(t, err)
	for index := range probeCount {
		require.NoError(t, errors.Join(stream.Send(newTransferBatch(index, 1)), stream.Send(new(pb.OperationBatch))))
	}
	require.NoError(t, stream.CloseSend())
	emptyCount := 0
	for results, err := stream.Recv(); err == nil; results, err = stream.Recv() {
		if len(results.Results) == 0 {
			emptyCount++
		}
	}
	require.Equal(t, probeCount, emptyCount)
}
