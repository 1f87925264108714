package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// http2Connection sends JSON requests over one HTTP/2 connection, and opens another at the node's limit on streams.
// Without TLS it uses HTTP/2 with prior knowledge.
type http2Connection struct {
	transport                  *http.Transport
	accountsURL, authorization string
}

func newHTTP2Connection(accountsURL, authorization string, tlsConfig *tls.Config) *http2Connection {
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableCompression: true, Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http2Connection{transport: transport, accountsURL: accountsURL, authorization: authorization}
}

func (c *http2Connection) closeConnection() { c.transport.CloseIdleConnections() }

func (c *http2Connection) executeOperation(ctx context.Context, operation *pb.Operation, consistencyToken string) *pb.Result {
	path, body, err := encodeJSONRequest(operation)
	if err != nil {
		return newErrorResult(codes.InvalidArgument, err)
	}
	method, header := http.MethodGet, http.Header{"Authorization": {c.authorization}}
	if body != nil {
		method, header["Content-Type"] = http.MethodPost, []string{"application/json"}
	}
	if consistencyToken != "" {
		header["Consistency-Token"] = []string{consistencyToken}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.accountsURL+path, bytes.NewReader(body))
	if err != nil {
		return newErrorResult(codes.InvalidArgument, err)
	}
	request.Header = header
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return newErrorResult(codes.Unavailable, err)
	}
	defer response.Body.Close()
	switch content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize+1)); {
	case err != nil:
		return newErrorResult(codes.Unavailable, err)
	case len(content) > maxResponseSize:
		return newErrorResult(codes.Internal, fmt.Errorf("response exceeds %d bytes", maxResponseSize))
	default:
		return parseJSONResponse(response.StatusCode, content, body == nil)
	}
}
