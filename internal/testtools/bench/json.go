package bench

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/flatjson"
	"woodhaven.example/escrowdb/internal/base/servertiming"
)

const (
	// maxConnectionsPerNode keeps a paused node from using up the file descriptors. It exceeds the 8,192 calls above
	// which the node rejects requests. An attempt above it fails unsent, since a wait here would count against the
	// node's deadline.
	maxConnectionsPerNode = 10_000
	// idleConnectionTimeout is a typical pool's, and below the node's.
	idleConnectionTimeout = time.Minute
	// redialDelay keeps the retries to a dead node from taking the CPU time that the answers of the others need.
	redialDelay     = 10 * time.Millisecond
	maxResponseSize = 1 << 20
	apiPath         = "/v1/"
)

// unsentResult ends an attempt that the generator could not send.
var unsentResult = newErrorResult(codes.Unavailable, errors.New("the generator has no free connection or file descriptor"))

// httpErrorCodes converts the API's error statuses. Any other is not a valid answer.
var httpErrorCodes = map[int]codes.Code{
	http.StatusNotFound: codes.NotFound, http.StatusConflict: codes.AlreadyExists, http.StatusTooManyRequests: codes.ResourceExhausted,
	http.StatusServiceUnavailable: codes.Unavailable, http.StatusGatewayTimeout: codes.DeadlineExceeded,
}

// jsonConnection is a pool of HTTP/1.1 connections. It uses fasthttp, because net/http's two goroutines per connection saturate the generator while thousands
// of calls wait. See journal/retry-storms.md.
type jsonConnection struct {
	client                http1Pool
	apiURL, authorization string
	tasks                 chan func()
	closed                chan struct{}
	workerCount           atomic.Int64
}

// http1Pool is a *boundedPool or an *unboundedPool.
type http1Pool interface {
	// sendRequest returns when the request got its connection, or began to open it.
	sendRequest(request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) (sendTime time.Time, err error)
	CloseIdleConnections()
}

// unboundedPool opens a connection for each request that finds no idle one.
type unboundedPool struct{ fasthttp.HostClient }

func (p *unboundedPool) sendRequest(request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) (time.Time, error) {
	sendTime := time.Now()
	return sendTime, p.DoDeadline(request, response, deadline)
}

type paymentBody struct {
	ID         string `json:"id"`
	To         string `json:"to,omitempty"`
	Amount     int64  `json:"amount,string"`
	Durability string `json:"durability,omitempty"`
}

// messageBody sends a request message as it is.
type messageBody struct{ proto.Message }

func (m messageBody) MarshalJSON() ([]byte, error) { return protojson.Marshal(m.Message) }

func (o *ClientOptions) dialJSON(node client.NodeEndpoint, bearerToken string, tlsConfig *tls.Config) (unaryConnection, error) {
	parsed, err := url.Parse(node.HTTP)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("http is %q, expected an http or https URL", node.HTTP)
	}
	isTLS := parsed.Scheme == "https"
	address := fasthttp.AddMissingPort(parsed.Host, isTLS)
	if !isTLS {
		tlsConfig = nil
	}
	if o.HTTPVersion == HTTP2 {
		return newHTTP2Connection(address, tlsConfig, jsonCodec{strings.TrimSuffix(parsed.EscapedPath(), "/") + apiPath}, bearerToken), nil
	}
	var pool http1Pool = &unboundedPool{fasthttp.HostClient{
		Addr: address, IsTLS: isTLS, TLSConfig: tlsConfig,
		MaxConns: maxConnectionsPerNode, MaxIdleConnDuration: idleConnectionTimeout, ConnPoolStrategy: fasthttp.LIFO,
		MaxResponseBodySize: maxResponseSize, MaxIdemponentCallAttempts: 1, DialTimeout: new(pacedDialer).dialNode,
	}}
	if o.PoolSize > 0 {
		if isTLS {
			tlsConfig = cmp.Or(tlsConfig, new(tls.Config)).Clone()
			tlsConfig.ServerName = cmp.Or(tlsConfig.ServerName, parsed.Hostname())
		}
		pool = &boundedPool{address: address, tlsConfig: tlsConfig, maxSize: o.PoolSize}
	}
	return &jsonConnection{
		client: pool, tasks: make(chan func()), closed: make(chan struct{}),
		apiURL: strings.TrimSuffix(node.HTTP, "/") + apiPath, authorization: "Bearer " + bearerToken,
	}, nil
}

// pacedDialer repeats a refusal for redialDelay, without dialing.
type pacedDialer struct{ refusalTime atomic.Pointer[time.Time] }

func (d *pacedDialer) dialNode(address string, timeout time.Duration) (net.Conn, error) {
	if refusalTime := d.refusalTime.Load(); refusalTime != nil && time.Since(*refusalTime) < redialDelay {
		return nil, syscall.ECONNREFUSED
	}
	connection, err := net.DialTimeout("tcp", address, timeout)
	if errors.Is(err, syscall.ECONNREFUSED) {
		d.refusalTime.Store(new(time.Now()))
	}
	return connection, err
}

func (c *jsonConnection) closeConnection() {
	close(c.closed)
	if pool, isBounded := c.client.(*boundedPool); isBounded {
		pool.stopReuse()
	}
	c.client.CloseIdleConnections()
}

// encodeJSONRequest returns the path after apiPath, and the body of a POST or nil for a GET.
func encodeJSONRequest(operation *pb.Operation) (path string, content []byte, err error) {
	var body any
	var durability string
	if requested := operation.GetDurability(); requested != pb.Durability_one_region {
		durability = requested.String()
	}
	switch request := operation.GetRequest().(type) {
	case *pb.Operation_Transfer:
		transfer := request.Transfer
		path, body = transfer.GetAccountId()+"/transfers", paymentBody{transfer.GetId(), transfer.GetTo(), transfer.GetAmount(), durability}
	case *pb.Operation_CreateTransaction:
		content, err = protojson.Marshal(request.CreateTransaction)
		return "transactions", content, err
	case *pb.Operation_Deposit:
		path, body = request.Deposit.GetAccountId()+"/deposits", paymentBody{request.Deposit.GetId(), "", request.Deposit.GetAmount(), durability}
	case *pb.Operation_Withdraw:
		path, body = request.Withdraw.GetAccountId()+"/withdrawals", paymentBody{request.Withdraw.GetId(), "", request.Withdraw.GetAmount(), durability}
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
		if path = operation.GetGetAccount().GetId(); operation.GetGetAccount().GetAllowPendingCredits() {
			path += "?allow_pending_credits=true"
		} else if operation.GetGetAccount().GetConsistency() == pb.Consistency_session {
			path += "?consistency=session"
		}
		return "accounts/" + path, nil, nil
	}
	content, err = json.Marshal(body)
	return "accounts/" + path, content, err
}

// jsonCodec is the http2Codec of InterfaceJSON.
type jsonCodec struct{ pathPrefix string }

func (c jsonCodec) encodeRequest(fields []hpack.HeaderField, operation *pb.Operation) ([]hpack.HeaderField, []byte, error) {
	path, body, err := encodeJSONRequest(operation)
	// A path seldom repeats, so it stays out of the compression table.
	fields = append(fields, hpack.HeaderField{Name: ":path", Value: c.pathPrefix + path, Sensitive: true})
	if body == nil {
		return append(fields, hpack.HeaderField{Name: ":method", Value: http.MethodGet}), nil, err
	}
	return append(fields, hpack.HeaderField{Name: ":method", Value: http.MethodPost}, hpack.HeaderField{Name: "content-type", Value: "application/json"},
		hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(body))}), body, err
}

func (jsonCodec) decodeResponse(fields []hpack.HeaderField, body []byte, isRead bool) *pb.Result {
	statusCode, _ := strconv.Atoi(findHeaderValue(fields, ":status")) // 0 is not a valid answer.
	return parseJSONResponse(statusCode, body, isRead)
}

func (c jsonCodec) encodeRoutesRequest(fields []hpack.HeaderField, clientID uint64) ([]hpack.HeaderField, []byte, error) {
	return append(fields, hpack.HeaderField{Name: ":path", Value: c.pathPrefix + formatRoutesPath(clientID)}, hpack.HeaderField{Name: ":method", Value: http.MethodGet}), nil, nil
}

func (jsonCodec) decodeRoutes(body []byte) (*pb.GatewayRoutes, error) { return parseJSONRoutes(body) }

func (c *jsonConnection) fetchRoutes(clientID uint64) (*pb.GatewayRoutes, error) {
	var request fasthttp.Request
	var response fasthttp.Response
	request.SetRequestURI(c.apiURL + formatRoutesPath(clientID))
	request.Header.Set("Authorization", c.authorization)
	if _, err := c.client.sendRequest(&request, &response, time.Now().Add(attemptTimeout+responseGrace)); err != nil {
		return nil, err
	}
	return parseJSONRoutes(response.Body())
}

// startOperation reuses an idle goroutine, whose stack has already grown.
func (c *jsonConnection) startOperation(operation *pb.Operation, consistencyToken string, done func(*pb.Result)) {
	startTime := time.Now()
	task := func() { done(c.executeOperation(startTime, operation, consistencyToken)) }
	select {
	case c.tasks <- task:
	default:
		go c.runTasks(task)
	}
}

// runTasks runs first, and then the tasks that it receives until closeConnection.
func (c *jsonConnection) runTasks(first func()) {
	first()
	if c.workerCount.Add(1) > maxWarmPoolSize {
		c.workerCount.Add(-1)
		return
	}
	for {
		select {
		case task := <-c.tasks:
			task()
		case <-c.closed:
			return
		}
	}
}

func (c *jsonConnection) executeOperation(startTime time.Time, operation *pb.Operation, consistencyToken string) *pb.Result {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	path, body, err := encodeJSONRequest(operation)
	if err != nil {
		return newErrorResult(codes.InvalidArgument, err)
	}
	request.SetRequestURI(c.apiURL + path)
	if body != nil {
		request.Header.SetMethod(http.MethodPost)
		request.Header.SetContentType("application/json")
		request.SetBodyRaw(body)
	}
	request.Header.Set("Authorization", c.authorization)
	if consistencyToken != "" {
		request.Header.Set("Consistency-Token", consistencyToken)
	}
	sendTime, err := c.client.sendRequest(request, response, startTime.Add(attemptTimeout+responseGrace))
	switch {
	case errors.Is(err, fasthttp.ErrNoFreeConns) || errors.Is(err, syscall.EMFILE):
		return unsentResult
	case errors.Is(err, fasthttp.ErrBodyTooLarge) || errors.As(err, new(*fasthttp.ErrSmallBuffer)):
		return newErrorResult(codes.Internal, err)
	case errors.Is(err, fasthttp.ErrConnectionClosed) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE):
		c.client.CloseIdleConnections() // fasthttp does not notice that a node has closed them, so each would fail one attempt.
		return newErrorResult(codes.Unavailable, err)
	case err != nil:
		return newErrorResult(codes.Unavailable, err)
	default:
		result := parseJSONResponse(response.StatusCode(), response.Body(), request.Header.IsGet())
		return addTiming(result, string(response.Header.Peek(servertiming.Header)), sendTime.Sub(startTime))
	}
}

func parseJSONResponse(statusCode int, content []byte, isRead bool) *pb.Result {
	if statusCode != http.StatusOK && statusCode != http.StatusPaymentRequired {
		code, found := httpErrorCodes[statusCode]
		if !found {
			code = codes.Internal
		}
		return newErrorResult(code, fmt.Errorf("HTTP %d: %s", statusCode, content))
	}
	result, message := newEmptyResult(isRead)
	decoder := protojson.UnmarshalOptions{DiscardUnknown: true}
	if flatjson.DecodeMessage(content, message, decoder) {
		return result
	}
	if err := decoder.Unmarshal(content, message); err != nil {
		return newErrorResult(codes.Internal, err)
	}
	return result
}
