package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"woodhaven.example/escrowdb/internal/node/httpio"
)

// MaxBodySize is the limit on an HTTP request body, in bytes.
const MaxBodySize = 256 << 10

var jsonHeader = []httpio.Field{{Name: "Content-Type", Value: "application/json"}}

// newJSONRouter takes the methods of a grpcRouter.
func newJSONRouter(service *service, methods map[string]*method, tlsConfig *tls.Config) *jsonRouter {
	mux := http.NewServeMux()
	router := &jsonRouter{service: service, routes: listJSONRoutes(methods), others: mux}
	mux.HandleFunc("/", router.serveUnknownRoute)
	for _, route := range service.listRoutes(tlsConfig, service.logger) {
		mux.Handle(route.pattern, service.protectRoute(route))
	}
	return router
}

func (s *service) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkReadiness(context.WithoutCancel(request.Context())); err != nil {
		http.Error(writer, "not ready: "+status.Convert(err).Message(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

func convertErrorToResponse(err error) *httpio.Response {
	if encoded, isEncoded := errors.AsType[*limitError](err); isEncoded {
		return encoded.json
	}
	// The usual mapping of Canceled is 499, but a 4xx status means that the request was not executed.
	if status.Code(err) == codes.Canceled {
		err = status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	return newErrorResponse(runtime.HTTPStatusFromCode(status.Code(err)), err)
}

func newErrorResponse(httpStatus int, err error) *httpio.Response {
	var fields []httpio.Field
	if httpStatus == http.StatusUnauthorized {
		fields = append(fields, httpio.Field{Name: "WWW-Authenticate", Value: "Bearer"})
	}
	for _, detail := range status.Convert(err).Details() {
		if info, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			seconds := (info.GetRetryDelay().AsDuration() + time.Second - 1) / time.Second
			fields = append(fields, httpio.Field{Name: "Retry-After", Value: strconv.Itoa(max(1, int(seconds)))})
		}
	}
	return &httpio.Response{Status: httpStatus, Header: joinFields(jsonHeader, fields), Body: marshalError(err), IsLast: true}
}

func writeError(writer http.ResponseWriter, err error) {
	writeResponse(writer, convertErrorToResponse(err))
}

func writeJSON(writer http.ResponseWriter, httpStatus int, body []byte) {
	writeResponse(writer, &httpio.Response{Status: httpStatus, Header: jsonHeader, Body: body})
}

func writeResponse(writer http.ResponseWriter, response *httpio.Response) {
	for _, field := range response.Header {
		writer.Header().Set(field.Name, field.Value)
	}
	writer.WriteHeader(response.Status)
	// A write fails only if the client has disconnected.
	_, _ = writer.Write(response.Body)
}
