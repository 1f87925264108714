package server

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/httpio"
)

// MaxMessageSize is the limit on one gRPC request message, in bytes.
const MaxMessageSize = 4 << 20

const (
	// maxPublicMessageSize is MaxMessageSize for a method that needs no token.
	maxPublicMessageSize = 1 << 10
	// messagePrefixSize is that of the compression flag and the length before each message.
	messagePrefixSize = 5
	// maxUnreadStreamSize is the size of unread responses above which a stream receives no further message.
	maxUnreadStreamSize = 4 << 20
	grpcContentType     = "application/grpc"
	grpcTimeoutHeader   = "grpc-timeout"
)

var (
	grpcHeader = []httpio.Field{{Name: "content-type", Value: grpcContentType}}
	okTrailer  = []httpio.Field{{Name: "grpc-status", Value: "0"}}
	// timeoutUnits are the suffixes of a grpc-timeout.
	timeoutUnits = [...]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': 1, 255: 0}
	// bufferPool holds the buffers into which responses are encoded.
	bufferPool = sync.Pool{New: func() any { return new([]byte) }}
)

// grpcRouter serves the generated descriptions of gRPC services over package httpio. It implements reflection.GRPCServer.
type grpcRouter struct {
	service *service
	// methods has keys such as "/escrowdb.v1.Ledger/Transfer".
	methods  map[string]*method
	services map[string]grpc.ServiceInfo
}

func newGRPCRouter(service *service) *grpcRouter {
	router := &grpcRouter{service: service, methods: map[string]*method{}, services: map[string]grpc.ServiceInfo{}}
	pb.RegisterLedgerServer(router, service)
	healthpb.RegisterHealthServer(router, &healthService{service: service})
	reflection.Register(router)
	ledger := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger")
	for index := range ledger.Methods().Len() {
		if descriptor := ledger.Methods().Get(index); !descriptor.IsStreamingClient() {
			router.methods["/"+string(ledger.FullName())+"/"+string(descriptor.Name())].schema = requestSchemas[descriptor.Input()]
		}
	}
	return router
}

func (r *grpcRouter) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.services[description.ServiceName] = grpc.ServiceInfo{Metadata: description.Metadata}
	// Load balancers and kubelets send no token.
	prefix, isPublic := "/"+description.ServiceName+"/", description.ServiceName == healthpb.Health_ServiceDesc.ServiceName
	for _, unary := range description.Methods {
		r.methods[prefix+unary.MethodName] = &method{
			implementation: implementation, unary: unary.Handler, isPublic: isPublic, isDiagnostic: unary.MethodName == "GetStatus",
			inline: inlineMethods[unary.MethodName],
		}
	}
	for _, stream := range description.Streams {
		r.methods[prefix+stream.StreamName] = &method{implementation: implementation, stream: stream.Handler, isPublic: isPublic}
	}
}

func (r *grpcRouter) GetServiceInfo() map[string]grpc.ServiceInfo { return r.services }

// openCall is an httpio.Handler.
func (r *grpcRouter) openCall(request *httpio.Request) httpio.Call {
	if types := request.GetHeader("content-type"); request.Method != http.MethodPost || len(types) == 0 || !strings.HasPrefix(types[0], grpcContentType) {
		_ = request.Send(newErrorResponse(http.StatusUnsupportedMediaType, status.Error(codes.InvalidArgument,
			"this port serves gRPC, and expects a POST with the content type "+grpcContentType+"; the JSON API has its own port")))
		return nil
	}
	method := r.methods[request.Target]
	if r.service.rejectOnArrival(request, method, true) {
		return nil
	}
	c := new(grpcCall)
	err := c.open(r.service, request, method, c)
	if err == nil && c.method == nil {
		err = status.Errorf(codes.Unimplemented, "unknown method %s", quoteValue(request.Target))
	} else if err == nil {
		err = c.parseTimeout()
	}
	switch {
	case err != nil:
		c.sendResponse(nil, err)
		return nil
	case c.method.unary != nil:
		request.MaxBodySize = messagePrefixSize + c.getMaxMessageSize()
	default:
		request.IsStreamed = true
		c.runBlocking(c.serveStream)
	}
	return c
}

type grpcCall struct{ call }

func (c *grpcCall) parseTimeout() error {
	for _, text := range c.request.GetHeader(grpcTimeoutHeader) {
		timeout, err := parseGRPCTimeout(text)
		if err != nil {
			return err
		}
		c.deadline = time.Now().Add(timeout)
	}
	return nil
}

func parseGRPCTimeout(text string) (time.Duration, error) {
	const maxDigitCount, maxTimeout = 8, 100 * 365 * 24 * time.Hour
	digitCount := len(text) - 1
	count, err := strconv.ParseUint(text[:max(0, digitCount)], 10, 32)
	if err != nil || digitCount > maxDigitCount || timeoutUnits[text[digitCount]] == 0 {
		return 0, newFieldError(grpcTimeoutHeader, text, "expected up to %d digits and a unit", maxDigitCount)
	}
	unit := timeoutUnits[text[digitCount]]
	return min(time.Duration(count), maxTimeout/unit) * unit, nil
}

func (c *grpcCall) getMaxMessageSize() int {
	if c.method.isPublic {
		return maxPublicMessageSize
	}
	return MaxMessageSize
}

// parseMessagePrefix returns the size of the message that follows.
func (c *grpcCall) parseMessagePrefix(prefix []byte) (int, error) {
	switch size, maxSize := binary.BigEndian.Uint32(prefix[1:]), c.getMaxMessageSize(); {
	case prefix[0] != 0:
		return 0, status.Error(codes.Unimplemented, "the request message is compressed, expected no compression")
	case size > uint32(maxSize):
		// RESOURCE_EXHAUSTED, which gRPC libraries return here, would tell the client to retry.
		return 0, status.Errorf(codes.InvalidArgument, "the request message has %d bytes, and the limit is %d", size, maxSize)
	default:
		return int(size), nil
	}
}

var errMessageCount = status.Error(codes.InvalidArgument, "invalid request body: expected exactly one complete gRPC message")

// HandleBody implements httpio.Call.
func (c *grpcCall) HandleBody(body []byte, err error) {
	if err != nil && !errors.Is(err, httpio.ErrBodyTooLarge) {
		c.sendResponse(nil, convertBodyError(err))
	} else if len(body) < messagePrefixSize {
		c.sendResponse(nil, errMessageCount)
	} else if size, err := c.parseMessagePrefix(body); err != nil {
		c.sendResponse(nil, err)
	} else if size != len(body)-messagePrefixSize {
		c.sendResponse(nil, errMessageCount)
	} else {
		c.invokeUnary(body[messagePrefixSize:])
	}
}

// decodeRequest prefers a message's vtprotobuf methods.
func (c *grpcCall) decodeRequest(body []byte, message any) (err error) {
	if c.method.schema != nil {
		elementCount, err := c.method.schema.scanMessage(body)
		if err != nil {
			return c.service.metrics.countRejection(err)
		} else if len(body) > maxInlineBodySize {
			c.addCharge(elementCount * elementCharge)
		}
	}
	if fast, isFast := message.(interface{ UnmarshalVT([]byte) error }); isFast {
		err = fast.UnmarshalVT(body)
	} else {
		err = proto.Unmarshal(body, message.(proto.Message))
	}
	if _, isStatus := status.FromError(err); !isStatus {
		return status.Errorf(codes.InvalidArgument, "invalid request message: %v", err)
	}
	return err
}

// appendMessage appends message with its prefix.
func appendMessage(data []byte, message any) (_ []byte, err error) {
	start := len(data) + messagePrefixSize
	data = append(data, make([]byte, messagePrefixSize)...)
	if fast, isFast := message.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	}); isFast {
		size := fast.SizeVT()
		data = slices.Grow(data, size)[:start+size]
		_, err = fast.MarshalToSizedBufferVT(data[start:])
	} else {
		data, err = proto.MarshalOptions{}.MarshalAppend(data, message.(proto.Message))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "cannot encode the response: %v", err)
	}
	binary.BigEndian.PutUint32(data[start-4:], uint32(len(data)-start))
	return data, nil
}

func (c *grpcCall) sendMessage(message any, trailer []httpio.Field) error {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	var err error
	if *buffer, err = appendMessage((*buffer)[:0], message); err != nil {
		return err
	}
	if c.request.Send(&httpio.Response{
		Status: http.StatusOK, Header: joinFields(grpcHeader, c.header), Body: *buffer, Trailer: trailer, IsLast: trailer != nil,
		MaxDelay: c.maxResponseDelay,
	}) != nil {
		return errCanceled
	}
	return nil
}

// joinFields modifies neither argument.
func joinFields(common, extra []httpio.Field) []httpio.Field {
	return append(slices.Clip(common), extra...)
}

// sendResponse takes a nil message at the end of a stream.
func (c *grpcCall) sendResponse(message any, err error) {
	if err == nil && message != nil {
		if err = c.sendMessage(message, joinFields(okTrailer, c.trailer)); err == nil {
			return
		}
	}
	var response *httpio.Response
	if encoded, isEncoded := errors.AsType[*limitError](err); isEncoded {
		response = encoded.grpc
	} else if c.request.HasSentHeader() {
		response = &httpio.Response{Trailer: appendStatus(c.trailer, err), IsLast: true}
	} else {
		response = newStatusResponse(c.header, c.trailer, err)
	}
	_ = c.request.Send(response) // It fails only if the client has gone.
}

// newStatusResponse returns a response that is one header. Only after such a response does a client retry by itself.
func newStatusResponse(header, trailer []httpio.Field, err error) *httpio.Response {
	return &httpio.Response{Status: http.StatusOK, Header: appendStatus(slices.Concat(grpcHeader, header, trailer), err), IsLast: true}
}

func appendStatus(fields []httpio.Field, err error) []httpio.Field {
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	fields = append(fields, httpio.Field{Name: "grpc-status", Value: strconv.Itoa(int(result.Code()))},
		httpio.Field{Name: "grpc-message", Value: url.PathEscape(strings.ToValidUTF8(result.Message(), "\uFFFD"))})
	if source := result.Proto(); len(source.GetDetails()) > 0 {
		// Details are optional, and a message that is not UTF-8 cannot be encoded.
		if encoded, err := proto.Marshal(source); err == nil {
			fields = append(fields, httpio.Field{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(encoded)})
		}
	}
	return fields
}

func (c *grpcCall) serveStream(ctx context.Context) (any, error) {
	stream := grpcStream{c, ctx}
	if c.method.isPublic {
		return nil, c.method.stream(c.method.implementation, stream)
	}
	return nil, c.service.serveRevocableStream(c.method.implementation, stream, c.method.stream)
}

// grpcStream implements grpc.ServerStream. SendMsg never blocks; RecvMsg waits for a client that does not read instead.
type grpcStream struct {
	call *grpcCall
	ctx  context.Context //nolint:containedctx // grpc.ServerStream requires it.
}

func (s grpcStream) Context() context.Context  { return s.ctx }
func (s grpcStream) SendMsg(message any) error { return s.call.sendMessage(message, nil) }
func (s grpcStream) SetTrailer(values metadata.MD) {
	s.call.trailer = appendMetadata(s.call.trailer, values)
}

func (s grpcStream) SetHeader(values metadata.MD) error {
	s.call.header = appendMetadata(s.call.header, values)
	return nil
}

func (s grpcStream) SendHeader(values metadata.MD) error {
	return s.call.request.Send(&httpio.Response{Status: http.StatusOK, Header: appendMetadata(joinFields(grpcHeader, s.call.header), values)})
}

// appendMetadata supports no binary values.
func appendMetadata(fields []httpio.Field, values metadata.MD) []httpio.Field {
	for name, texts := range values {
		for _, text := range texts {
			fields = append(fields, httpio.Field{Name: name, Value: text})
		}
	}
	return fields
}

func (s grpcStream) RecvMsg(message any) error {
	request := s.call.request
	prefix, err := request.ReadExactly(messagePrefixSize)
	if errors.Is(err, io.EOF) {
		return io.EOF
	} else if err != nil {
		return convertStreamError(err)
	}
	size, err := s.call.parseMessagePrefix(prefix)
	if err != nil {
		return err
	}
	if err := request.WaitForClient(maxUnreadStreamSize); err != nil {
		return errCanceled
	}
	body, err := request.ReadExactly(size)
	if err != nil {
		return convertStreamError(err)
	}
	if size > maxInlineBodySize {
		request.AddCharge(size)
		defer request.AddCharge(-size)
	}
	return s.call.service.decodeSlots.runDecoder(size, func() error { return s.call.decodeRequest(body, message) })
}

func convertStreamError(err error) error {
	if errors.Is(err, httpio.ErrCanceled) {
		return errCanceled
	}
	return status.Error(codes.InvalidArgument, "the stream ends inside a message")
}
