package httpio

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
)

// responseChunkSize is the size from which the output of an http.Handler is sent, and waits for the client.
const responseChunkSize = 64 << 10

// headerFieldCharge estimates the memory of an entry of an http.Header, without its strings.
const headerFieldCharge = 128

// standardCall runs an http.Handler on its own goroutine. It implements http.ResponseWriter.
type standardCall struct {
	request *Request
	source  *http.Request
	handler http.Handler
	cancel  context.CancelFunc
	header  http.Header
	part    Response
}

// ServeStandard is the part of a Handler that passes request to handler, without its body.
// A handler that panics with http.ErrAbortHandler aborts the response.
func ServeStandard(request *Request, handler http.Handler) Call {
	target, err := url.ParseRequestURI(request.Target)
	if err != nil {
		_ = request.Send(&Response{Status: http.StatusBadRequest, Body: []byte("the request's path is malformed\n"), IsLast: true})
		return nil
	}
	source := &http.Request{Method: request.Method, URL: target, RequestURI: request.Target, Header: http.Header{}, Body: http.NoBody}
	fields := &request.connection.header
	size := 0
	for index, name := range fields.names {
		source.Header.Add(name, fields.values[index])
		size += headerFieldCharge + len(name) + len(fields.values[index])
	}
	request.AddCharge(size)
	ctx, cancel := context.WithCancel(context.Background())
	return &standardCall{request: request, source: source.WithContext(ctx), handler: handler, cancel: cancel, header: http.Header{}}
}

// MarkAuthenticated is Request.MarkAuthenticated for the http.ResponseWriter that ServeStandard has passed to a handler.
func MarkAuthenticated(writer http.ResponseWriter) {
	writer.(*standardCall).request.MarkAuthenticated()
}

func (s *standardCall) Cancel() { s.cancel() }

func (s *standardCall) HandleBody(_ []byte, err error) {
	if errors.Is(err, ErrCanceled) {
		s.cancel()
		s.request.Abort()
		return
	}
	go func() {
		defer s.cancel()
		defer func() {
			if failure := recover(); failure != nil {
				if s.request.Abort(); failure != http.ErrAbortHandler { //nolint:errorlint // The value is never wrapped.
					s.request.connection.server.logger.Error("a client's request caused a panic", "panic", failure, "stack", string(debug.Stack()))
				}
			}
		}()
		s.handler.ServeHTTP(s, s.source)
		s.part.IsLast = true
		_ = s.sendPart() // It fails only if the client has gone.
	}()
}

func (s *standardCall) Header() http.Header { return s.header }

func (s *standardCall) WriteHeader(status int) { s.part.Status = cmp.Or(s.part.Status, status) }

func (s *standardCall) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, responseChunkSize) {
		previousCapacity := cap(s.part.Body)
		if s.part.Body = append(s.part.Body, chunk...); cap(s.part.Body) > previousCapacity {
			s.request.AddCharge(cap(s.part.Body) - previousCapacity)
		}
		if len(s.part.Body) >= responseChunkSize {
			if err := cmp.Or(s.sendPart(), s.request.WaitForClient(responseChunkSize)); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (s *standardCall) sendPart() error {
	if s.part.Header == nil {
		s.WriteHeader(http.StatusOK)
		if s.header.Del("Content-Length"); s.header.Get("Content-Type") == "" && len(s.part.Body) > 0 {
			s.header.Set("Content-Type", http.DetectContentType(s.part.Body))
		}
		for name, values := range s.header {
			for _, value := range values {
				s.part.Header = append(s.part.Header, Field{name, value})
			}
		}
	}
	err := s.request.Send(&s.part)
	s.part.Body = s.part.Body[:0]
	return err
}
