package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// MaxBodySize is the limit on an HTTP request body, in bytes.
const MaxBodySize = 256 << 10

const (
	maxHeaderSize    = 32 << 10
	handshakeTimeout = 10 * time.Second
	readTimeout      = 30 * time.Second
	discardTimeout   = 2 * time.Second
	maxDiscardedSize = 64 << 20
	idleTimeout      = 2 * time.Minute
)

func newHTTPServer(service *service, tlsConfig *tls.Config, logger *slog.Logger) (*http.Server, error) {
	gateway := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, newJSONMarshaler()),
		runtime.WithMiddlewares(service.wrapRoute),
		runtime.WithForwardResponseOption(setRefusalStatus),
		runtime.WithErrorHandler(handleGatewayError),
		runtime.WithRoutingErrorHandler(handleRoutingError),
		// parseHeaders reads the headers, so the gateway need not copy them into gRPC metadata.
		runtime.WithIncomingHeaderMatcher(func(string) (string, bool) { return "", false }),
		runtime.WithOutgoingHeaderMatcher(matchOutgoingHeader),
		// The fallback would execute a POST with curl's default content type as a GET.
		runtime.WithDisablePathLengthFallback(),
	)
	if err := pb.RegisterLedgerHandlerServer(context.Background(), gateway, service); err != nil {
		return nil, fmt.Errorf("register JSON routes: %w", err)
	}
	if err := gateway.HandlePath(http.MethodGet, statementCSVPath, service.serveStatementCSV); err != nil {
		return nil, fmt.Errorf("register %s: %w", statementCSVPath, err)
	}
	mux := http.NewServeMux()
	mux.Handle("/", gateway)
	for _, route := range service.listRoutes(tlsConfig, logger) {
		mux.Handle(route.pattern, service.protectRoute(route))
	}
	return &http.Server{
		Handler:           mux,
		ConnContext:       addPeerToContext,
		TLSConfig:         tlsConfig.Clone(),
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      timing.MaxRequestTimeout + 2*readTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}, nil
}

// wrapRoute adds authentication, header and query parsing, and the body size limit to a JSON route.
func (s *service) wrapRoute(next runtime.HandlerFunc) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, pathParameters map[string]string) {
		// net/http cancels the context at EOF, although a client that has only shut down its sending side awaits the outcome.
		ctx, err := s.parseHeaders(context.WithoutCancel(request.Context()), request.Header.Values)
		if err != nil {
			writeError(writer, err)
			return
		}
		body, err := io.ReadAll(io.LimitReader(request.Body, MaxBodySize+1))
		if len(body) > MaxBodySize {
			rejectOversizedBody(writer, request)
			return
		}
		if err != nil {
			writeError(writer, status.Errorf(codes.InvalidArgument, "invalid request body: only %d bytes arrived, expected the whole body within %v",
				len(body), readTimeout))
			return
		}
		if err := validateBodyIDs(body, pathParameters); err != nil {
			writeError(writer, err)
			return
		}
		query, err := parseQuery(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		getCallOptions(ctx).acceptsLargeResponse = true
		if getCallOptions(ctx).timeout > DefaultTimeout && (request.Method == http.MethodGet || strings.HasSuffix(request.URL.Path, ":batchGet")) {
			// After EOF, a read keeps its slot only for the default timeout, since its client has probably gone.
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(request.Context(), func() { time.AfterFunc(DefaultTimeout, cancel) })()
		}
		request = request.WithContext(ctx)
		// MultiReader drops its reference at EOF, so a waiting call does not retain the body.
		request.Body, request.Form = io.NopCloser(io.MultiReader(bytes.NewReader(body))), query
		next(writer, request, pathParameters)
	}
}

// rejectOversizedBody answers at once, and then discards the rest of the body. Closing a socket with unread input
// resets it, so a client that reads only after it has sent everything would never see the status.
func rejectOversizedBody(writer http.ResponseWriter, request *http.Request) {
	body := marshalError(status.Errorf(codes.InvalidArgument, "request body exceeds the limit of %d bytes", MaxBodySize))
	controller := http.NewResponseController(writer)
	// If any of these calls fails, the connection closes early, which is all that they try to avoid.
	_ = controller.EnableFullDuplex()
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.Header().Set("Connection", "close")
	writeJSON(writer, http.StatusRequestEntityTooLarge, body)
	_ = controller.Flush()
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize)
}

func (s *service) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkReadiness(context.WithoutCancel(request.Context())); err != nil {
		http.Error(writer, "not ready: "+status.Convert(err).Message(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

func setRefusalStatus(_ context.Context, writer http.ResponseWriter, message proto.Message) error {
	if response, isWrite := message.(*pb.WriteResponse); isWrite && response.Status == pb.Status_refused {
		writer.WriteHeader(http.StatusPaymentRequired)
	}
	return nil
}

func handleGatewayError(
	_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, _ *http.Request, err error,
) {
	if statusError, found := errors.AsType[*runtime.HTTPStatusError](err); found {
		writeErrorWithStatus(writer, statusError.HTTPStatus, status.Error(codes.InvalidArgument, statusError.Error()))
		return
	}
	writeError(writer, err)
}

func handleRoutingError(
	_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler,
	writer http.ResponseWriter, request *http.Request, httpStatus int,
) {
	writeErrorWithStatus(writer, httpStatus, status.Errorf(codes.Unimplemented,
		"no route for %s %s; GET /openapi.json lists the routes", request.Method, quoteValue(request.URL.Path)))
}

func writeError(writer http.ResponseWriter, err error) {
	// The gateway maps Canceled to 499, but a 4xx status means that the request was not executed.
	if status.Code(err) == codes.Canceled {
		err = status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	writeErrorWithStatus(writer, runtime.HTTPStatusFromCode(status.Code(err)), err)
}

func writeErrorWithStatus(writer http.ResponseWriter, httpStatus int, err error) {
	if httpStatus == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	for _, detail := range status.Convert(err).Details() {
		if info, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			seconds := (info.GetRetryDelay().AsDuration() + time.Second - 1) / time.Second
			writer.Header().Set("Retry-After", strconv.Itoa(max(1, int(seconds))))
		}
	}
	writeJSON(writer, httpStatus, marshalError(err))
}

func writeJSON(writer http.ResponseWriter, httpStatus int, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(httpStatus)
	// A write fails only if the client has disconnected.
	_, _ = writer.Write(body)
}
