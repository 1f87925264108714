package server

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

// service implements the Ledger service, for gRPC and for the JSON routes.
type service struct {
	pb.UnimplementedLedgerServer
	// cluster is the running configuration.
	cluster                    atomic.Pointer[config.Cluster]
	converter                  *Converter
	backend                    Backend
	applyCluster, relayCluster func(ctx context.Context, next *config.Cluster, tokenName string) error
	olderHistory               config.OlderHistory
	// stopping ends when Server.Stop is called.
	stopping context.Context
	// reloaded is closed and replaced after each change of cluster.
	reloaded  atomic.Pointer[chan struct{}]
	node      config.NodeID
	startTime time.Time
	metrics   *requestMetrics
	pacer     *pace.Pacer
	logger    *slog.Logger
	// reportClient is replaced after each revocation of a certificate, which only a handshake checks.
	reportClient atomic.Pointer[http.Client]

	queue                 callQueue
	delayedRejectionCount atomic.Int64
	rejections            rejectionSchedule
	lastLimitError        atomic.Pointer[limitError]
	decodeSlots           decodeSlots
	slowRequests          slowRequestLog
}

func (s *service) getUptime() time.Duration { return time.Since(s.startTime) }

func (s *service) CreateAccount(ctx context.Context, message *pb.CreateAccountRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopeFunding, message, s.converter.ConvertCreateAccount, s.converter.RenderWrite)
}

func (s *service) Deposit(ctx context.Context, message *pb.DepositRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopeFunding, message, s.converter.ConvertDeposit, s.converter.RenderWrite)
}

func (s *service) Withdraw(ctx context.Context, message *pb.WithdrawRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopeFunding, message, s.converter.ConvertWithdraw, s.converter.RenderWrite)
}

func (s *service) Transfer(ctx context.Context, message *pb.TransferRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertTransfer, s.converter.RenderWrite)
}

func (s *service) GetAccount(ctx context.Context, message *pb.GetAccountRequest) (*pb.Account, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetAccount, s.converter.RenderAccount)
}

func (s *service) BatchGetAccounts(
	ctx context.Context, message *pb.BatchGetAccountsRequest,
) (*pb.BatchGetAccountsResponse, error) {
	response, err := executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertBatchGetAccounts, s.converter.RenderAccounts)
	// A default gRPC client would report a larger response as RESOURCE_EXHAUSTED, which tells the application to retry.
	if size := response.SizeVT(); size > MaxMessageSize && !getCallOptions(ctx).acceptsLargeResponse {
		return nil, newFieldError("ids length", len(message.Ids), "the accounts take %d bytes, and the limit is %d; request fewer accounts", size, MaxMessageSize)
	}
	return response, err
}

func (s *service) GetPayment(ctx context.Context, message *pb.GetPaymentRequest) (*pb.Payment, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetPayment, s.converter.RenderPayment)
}

func (s *service) ListEntries(ctx context.Context, message *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertListEntries, s.converter.RenderEntries)
}

func (s *service) GetAudit(ctx context.Context, message *pb.GetAuditRequest) (*pb.Audit, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetAudit, s.converter.RenderAudit)
}

func (s *service) GetStatus(ctx context.Context, message *pb.GetStatusRequest) (*pb.NodeStatus, error) {
	if getCallOptions(ctx).isVersionCheck {
		if err := s.authorizeCall(ctx, config.ScopeRead); err != nil {
			return nil, err
		}
		cluster := s.cluster.Load()
		answer := &pb.NodeStatus{Name: cluster.GetNodeOrTombstone(s.node).Name, Version: &pb.NodeVersion{ClusterVersion: cluster.GetClusterVersion()}}
		for _, region := range cluster.ListCommittedRegions() {
			answer.Regions = append(answer.Regions, region.Name)
		}
		return answer, nil
	}
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetStatus, renderStatus)
}

func (s *service) GetGatewayRoutes(ctx context.Context, message *pb.GetGatewayRoutesRequest) (*pb.GatewayRoutes, error) {
	if err := s.authorizeCall(ctx, config.ScopeRead); err != nil {
		return nil, s.metrics.countRejection(err)
	}
	return s.pacer.Routes.GetGatewayRoutes(message.GetClientId(), s.getUptime()), nil
}

// executeUnary authorizes, validates and executes message, and renders the response. In an inline call it returns errPending instead of waiting.
func executeUnary[Message, Result any](
	ctx context.Context, s *service, scope config.Scope, message *Message,
	convert func(*Message, *wire.Request) error, render func(*wire.Request, *wire.Response) *Result,
) (*Result, error) {
	options := getCallOptions(ctx)
	if err := s.authorizeCall(ctx, scope); err != nil {
		return nil, s.metrics.countRejection(err)
	}
	request := &wire.Request{ConsistencyToken: options.token, Client: options.client}
	if err := cmp.Or(convert(message, request), s.converter.checkSecondRegion(request)); err != nil {
		return nil, s.rejectCall(ctx, err)
	}
	request.SetTokenName(options.tokenName)
	if inline, isInline := ctx.(*call); isInline {
		inline.submitInline(request, func(response *wire.Response) any { return render(request, response) })
		return nil, errPending
	}
	startTime := time.Now()
	if options.call != nil {
		startTime = options.call.receiveTime
	}
	response, err := s.executeCall(ctx, request, startTime, options.selectTimeout(ctx))
	if err != nil {
		return nil, err
	}
	return render(request, response), nil
}

// executeCall returns a response with code OK, or a gRPC status.
func (s *service) executeCall(ctx context.Context, request *wire.Request, startTime time.Time, timeout time.Duration) (*wire.Response, error) {
	submit := s.submitWithinLimit
	if request.Operation == wire.Operation_SET_HINT {
		submit = s.submitHint
	}
	response, err := submit(ctx, request, startTime, timeout)
	if isRejection(response.GetCode()) {
		s.delayRejection(ctx, startTime, timeout)
	}
	return response, s.finishCall(ctx, request, response, err, startTime)
}

func isRejection(code wire.Code) bool {
	return code == wire.Code_OVERLOADED || code == wire.Code_UNAVAILABLE
}

// finishCall records the result of a unary call, and returns its final error. response may be nil.
func (s *service) finishCall(ctx context.Context, request *wire.Request, response *wire.Response, err error, startTime time.Time) error {
	class := requestClass{operation: request.Operation, code: wire.Code_TIMEOUT}
	if response != nil {
		class = classifyRequest(request, response)
	}
	switch {
	case response == callLimitFailure:
		err = s.getLimitError()
	case class.code == wire.Code_OVERLOADED:
		err = addRetryInfo(err, selectRetryDelay(response, s.queue.getRetryDelay()))
	case class.code == wire.Code_RESTORED && request.Operation == wire.Operation_LIST_CHANGES:
		err = s.converter.ConvertFeedError(request, response)
	}
	s.metrics.observeRequests(class, time.Since(startTime), 1)
	if response != nil && !isRejection(response.Code) && isRead(request) {
		err = cmp.Or(s.checkToken(getCallOptions(ctx)), err)
	}
	if err == nil {
		s.setTimingHeader(ctx, request, response, startTime)
	}
	return err
}

// submitAndWait is executeRequest with a timeout that starts now.
func (s *service) submitAndWait(ctx context.Context, request *wire.Request, timeout time.Duration) (*wire.Response, error) {
	return s.executeRequest(ctx, request, time.Now(), timeout)
}

// executeRequest returns a response with code OK, or a gRPC status.
func (s *service) executeRequest(
	ctx context.Context, request *wire.Request, receiveTime time.Time, timeout time.Duration,
) (*wire.Response, error) {
	request.TimeoutMs = roundUpToMilliseconds(timeout)
	responses := make(chan *wire.Response, 1)
	s.backend.Submit([]*wire.Request{request}, receiveTime, func(_ int, response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		return response, convertRequestError(request, response)
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}
