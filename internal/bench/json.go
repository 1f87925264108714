package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

const (
	// maxConnectionsPerNode keeps a paused node from using up the file descriptors. It exceeds the 8,192 calls above
	// which the node rejects requests. An attempt above it fails unsent, since a wait here would count against the
	// node's deadline.
	maxConnectionsPerNode = 10_000
	// idleConnectionTimeout frees the file descriptors that an outage took, for connections to other nodes.
	idleConnectionTimeout = 2 * time.Second
	maxResponseSize       = 1 << 20
)

// unsentResult ends an attempt that the generator could not send.
var unsentResult = newErrorResult(codes.Unavailable, errors.New("the generator has no free connection or file descriptor"))

// httpErrorCodes converts the API's error statuses. Any other is not a valid answer.
var httpErrorCodes = map[int]codes.Code{
	http.StatusNotFound: codes.NotFound, http.StatusConflict: codes.AlreadyExists, http.StatusTooManyRequests: codes.ResourceExhausted,
	http.StatusServiceUnavailable: codes.Unavailable, http.StatusGatewayTimeout: codes.DeadlineExceeded,
}

type jsonConnection struct {
	transport                *http.Transport
	accountsURL, bearerToken string
	inFlightCount            atomic.Int64
}

type paymentBody struct {
	ID     string `json:"id"`
	To     string `json:"to,omitempty"`
	Amount int64  `json:"amount,string"`
}

// messageBody sends a request message as it is.
type messageBody struct{ proto.Message }

func (m messageBody) MarshalJSON() ([]byte, error) { return protojson.Marshal(m.Message) }

func dialJSON(node client.NodeEndpoint, bearerToken string, tlsConfig *tls.Config) (unaryConnection, error) {
	if parsed, err := url.Parse(node.HTTP); err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("http is %q, expected an http or https URL", node.HTTP)
	}
	return &jsonConnection{
		transport: &http.Transport{
			TLSClientConfig: tlsConfig, MaxConnsPerHost: maxConnectionsPerNode, MaxIdleConnsPerHost: maxConnectionsPerNode,
			IdleConnTimeout: idleConnectionTimeout,
		},
		accountsURL: strings.TrimSuffix(node.HTTP, "/") + "/v1/accounts/", bearerToken: bearerToken,
	}, nil
}

func (c *jsonConnection) closeConnection() { c.transport.CloseIdleConnections() }

func (c *jsonConnection) buildRequest(ctx context.Context, operation *pb.Operation) (*http.Request, error) {
	var path string
	var body any
	switch request := operation.GetRequest().(type) {
	case *pb.Operation_Transfer:
		transfer := request.Transfer
		path, body = transfer.GetAccountId()+"/transfers", paymentBody{transfer.GetId(), transfer.GetTo(), transfer.GetAmount()}
	case *pb.Operation_Deposit:
		path, body = request.Deposit.GetAccountId()+"/deposits", paymentBody{request.Deposit.GetId(), "", request.Deposit.GetAmount()}
	case *pb.Operation_Withdraw:
		path, body = request.Withdraw.GetAccountId()+"/withdrawals", paymentBody{request.Withdraw.GetId(), "", request.Withdraw.GetAmount()}
	case *pb.Operation_CreateHold:
		path, body = request.CreateHold.GetAccountId()+"/holds", messageBody{request.CreateHold}
	case *pb.Operation_CaptureHold:
		capture := request.CaptureHold
		path, body = capture.GetAccountId()+"/holds/"+capture.GetHoldId()+"/captures", messageBody{capture}
	case *pb.Operation_VoidHold:
		path, body = request.VoidHold.GetAccountId()+"/holds/"+request.VoidHold.GetHoldId()+"/voids", messageBody{request.VoidHold}
	case *pb.Operation_Refund:
		path, body = request.Refund.GetAccountId()+"/refunds", messageBody{request.Refund}
	default:
		return http.NewRequestWithContext(ctx, http.MethodGet, c.accountsURL+operation.GetGetAccount().GetId(), nil)
	}
	content, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	return http.NewRequestWithContext(ctx, http.MethodPost, c.accountsURL+path, bytes.NewReader(content))
}

func (c *jsonConnection) executeOperation(ctx context.Context, operation *pb.Operation, consistencyToken string) *pb.Result {
	defer c.inFlightCount.Add(-1)
	if c.inFlightCount.Add(1) > int64(c.transport.MaxConnsPerHost) {
		return unsentResult
	}
	request, err := c.buildRequest(ctx, operation)
	if err != nil {
		return newErrorResult(codes.InvalidArgument, err)
	}
	request.Header.Set("Authorization", "Bearer "+c.bearerToken)
	request.Header.Set("Content-Type", "application/json")
	if consistencyToken != "" {
		request.Header.Set("Consistency-Token", consistencyToken)
	}
	response, err := c.transport.RoundTrip(request)
	if errors.Is(err, syscall.EMFILE) {
		return unsentResult
	}
	if err != nil {
		return newErrorResult(codes.Unavailable, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return newErrorResult(codes.Unavailable, err)
	}
	return parseJSONResponse(response.StatusCode, content, request.Method == http.MethodGet)
}

func parseJSONResponse(statusCode int, content []byte, isRead bool) *pb.Result {
	if statusCode != http.StatusOK && statusCode != http.StatusPaymentRequired {
		code, found := httpErrorCodes[statusCode]
		if !found {
			code = codes.Internal
		}
		return newErrorResult(code, fmt.Errorf("HTTP %d: %s", statusCode, content))
	}
	result, decoder := &pb.Result{}, protojson.UnmarshalOptions{DiscardUnknown: true}
	var err error
	if isRead {
		result.Response = &pb.Result_Account{Account: &pb.Account{}}
		err = decoder.Unmarshal(content, result.GetAccount())
	} else {
		result.Response = &pb.Result_Write{Write: &pb.WriteResponse{}}
		err = decoder.Unmarshal(content, result.GetWrite())
	}
	if err != nil {
		return newErrorResult(codes.Internal, err)
	}
	return result
}
