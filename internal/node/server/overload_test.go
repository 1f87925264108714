package server

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func (f *fixture) waitForQueue(t *testing.T, activeCount int64, waiterCount int) {
	t.Helper()
	queue := &f.server.service.queue
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.activeCount == activeCount && queue.waiters.Len() == waiterCount
	}, 30*time.Second, time.Millisecond)
}

func TestQueuedInlineCallIsSubmittedCanceledRevokedOrRejected(t *testing.T) {
	backend := make(manualBackend, 1)
	f := startFixture(t, backend, nil)
	f.server.SetAdmission(1, time.Millisecond)
	startDeposit := func(ctx context.Context, header string) <-chan codes.Code {
		result := make(chan codes.Code, 1)
		go func() {
			ctx, cancel := context.WithTimeout(withAuthorization(ctx, header), time.Minute)
			defer cancel()
			_, err := f.client.Deposit(ctx, &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
			result <- status.Code(err)
		}()
		return result
	}
	first, inFlight := startDeposit(t.Context(), f.writeHeader), <-backend
	ctx, cancel := context.WithCancel(t.Context())
	startDeposit(ctx, f.writeHeader)
	f.waitForQueue(t, 1, 1)
	cancel()
	f.waitForQueue(t, 1, 0)
	httpStatus, _ := f.sendHTTP(t, depositRoute, depositBody, timeoutHeader, "20ms")
	require.Equal(t, http.StatusTooManyRequests, httpStatus)

	header, revoke := f.addAdminToken()
	revoked := startDeposit(t.Context(), header)
	f.waitForQueue(t, 1, 1)
	ctx, cancel = context.WithCancel(t.Context())
	startDeposit(ctx, f.writeHeader)
	f.waitForQueue(t, 1, 2)
	revoke()
	inFlight.confirmAll()
	require.Equal(t, codes.OK, <-first)
	require.Equal(t, codes.Unauthenticated, <-revoked)
	inFlight = <-backend
	cancel()
	f.waitForQueue(t, 0, 0)
	inFlight.confirmAll()
	last := startDeposit(t.Context(), f.writeHeader)
	(<-backend).confirmAll()
	require.Equal(t, codes.OK, <-last)
	f.waitForQueue(t, 0, 0)
}

func TestFullNodeRejectsWithoutDecodingButAdmitsAFreeze(t *testing.T) {
	for _, delayedCount := range []int64{0, maxOpenCalls} {
		f := startFixture(t, &fixedBackend{response: &wire.Response{Timestamp: 1}}, nil)
		for f.server.service.queue.tryAcquireSlot(maxUnaryCalls) {
		}
		f.server.service.delayedRejectionCount.Store(delayedCount)
		httpStatus, body := f.sendHTTP(t, depositRoute, "malformed")
		require.Equal(t, http.StatusTooManyRequests, httpStatus, body)
		ctx := withAuthorization(t.Context(), f.writeHeader)
		_, err := f.client.Transfer(ctx, new(pb.TransferRequest))
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.IsType(t, new(errdetails.RetryInfo), status.Convert(err).Details()[0])
		_, err = f.client.FreezeAccount(ctx, &pb.FreezeRequest{AccountId: "us.a", Id: "us.k"})
		require.NoError(t, err)
		require.Equal(t, delayedCount, f.server.service.delayedRejectionCount.Load())
	}
}

func TestInlineMethodsDeclareTheOperationsThatTheySubmit(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Code: wire.Code_NOT_FOUND}}
	f := startFixture(t, backend, nil)
	bodies := map[string]string{
		"CreateAccount": `{"id":"us.b","currency":"USD"}`, "Transfer": `{"id":"us.k","to":"us.b","amount":1}`,
		"CreateHold": `{"id":"us.k","to":"us.b","amount":1}`, "VoidHold": `{"id":"us.k"}`, "Refund": `{"id":"us.k","payer":"us.b","payment_id":"us.p","amount":1}`,
		"CreateTransaction": `{"id":"us.k","legs":[{"from":"us.a","to":"us.b","amount":1}]}`,
	}
	checkedCount := 0
	for _, method := range f.listMethods(t) {
		if declared := inlineMethods[string(method.Name())]; declared != nil {
			body, hasBody := bodies[string(method.Name())]
			if !hasBody {
				body = depositBody
			}
			httpStatus, response := f.sendHTTP(t, pathParameter.ReplaceAllString(listPatterns(t, method)[0], "us.a"), body)
			require.Equal(t, http.StatusNotFound, httpStatus, "%s: %s", method.Name(), response)
			require.Equal(t, *declared, inlineMethod{backend.getLastRequest().Operation, backend.getLastRequest().IsWrite()})
			checkedCount++
		}
	}
	require.Len(t, inlineMethods, checkedCount)
}

func TestOversizedMessageIsNotRetryable(t *testing.T) {
	f := startFixture(t, &fixedBackend{}, nil)
	ctx, reference := withAuthorization(t.Context(), f.writeHeader), strings.Repeat("a", MaxMessageSize)
	_, unaryErr := f.client.Deposit(ctx, &pb.DepositRequest{Reference: reference})
	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	_ = stream.Send(&pb.OperationBatch{ConsistencyToken: reference}) // Recv returns the status.
	_, streamErr := stream.Recv()
	for _, err := range []error{unaryErr, streamErr} {
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, "and the limit is 4194304")
	}
}

func TestWaitingReadsOfAnHTTP2ClientDoNotDelayItsDeposit(t *testing.T) {
	const readCount = 1000
	f := startTLSFixture(t, readBlockingBackend{})
	f.httpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true}
	f.httpClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel()
	for range readCount {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.httpURL+"/v1/accounts/us.a", nil)
		require.NoError(t, err)
		request.Header.Set(authorizationHeader, f.readHeader)
		reads.Go(func() { _, _ = f.httpClient.Do(request) }) //nolint:bodyclose // No response arrives.
	}
	f.waitForQueue(t, readCount, 0)
	httpStatus, _ := f.sendHTTP(t, depositRoute, depositBody)
	require.Equal(t, http.StatusOK, httpStatus)
}

func TestConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	for descriptorLimit, expected := range map[uint64]int{1024: 512, 20_000: 17_952, 65_536: 2 * maxConnections, 1<<64 - 1: 2 * maxConnections} {
		require.Equal(t, expected, computeLimits(descriptorLimit).Connections)
	}
}
