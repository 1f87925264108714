package bench

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

// grpcPrefixSize is that of the compression flag and the length before a message.
const grpcPrefixSize = 5

// grpcFields has Request-Timeout, since the node would otherwise take grpc-timeout, which includes responseGrace.
var grpcFields = []hpack.HeaderField{
	{Name: ":method", Value: "POST"}, {Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"},
	{Name: "grpc-timeout", Value: fmt.Sprint((attemptTimeout + responseGrace).Milliseconds(), "m")},
	{Name: "request-timeout", Value: attemptTimeout.String()},
}

// dialGRPC follows the SDK's rule: TLS for every address but a loopback address of a node without https.
func dialGRPC(node client.NodeEndpoint, bearerToken string, tlsConfig *tls.Config) (unaryConnection, error) {
	if config.IsLoopback(node.GRPC) && !strings.HasPrefix(node.HTTP, "https:") {
		tlsConfig = nil
	}
	return newHTTP2Connection(node.GRPC, tlsConfig, grpcCodec{}, bearerToken), nil
}

// grpcCodec is the http2Codec of unary gRPC calls.
type grpcCodec struct{}

type requestMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func selectMethod(operation *pb.Operation) (path string, message requestMessage) {
	switch request := operation.GetRequest().(type) {
	case *pb.Operation_Transfer:
		return pb.Ledger_Transfer_FullMethodName, request.Transfer
	case *pb.Operation_CreateTransaction:
		return pb.Ledger_CreateTransaction_FullMethodName, request.CreateTransaction
	case *pb.Operation_Deposit:
		return pb.Ledger_Deposit_FullMethodName, request.Deposit
	case *pb.Operation_Withdraw:
		return pb.Ledger_Withdraw_FullMethodName, request.Withdraw
	case *pb.Operation_CreateHold:
		return pb.Ledger_CreateHold_FullMethodName, request.CreateHold
	case *pb.Operation_CaptureHold:
		return pb.Ledger_CaptureHold_FullMethodName, request.CaptureHold
	case *pb.Operation_VoidHold:
		return pb.Ledger_VoidHold_FullMethodName, request.VoidHold
	case *pb.Operation_Refund:
		return pb.Ledger_Refund_FullMethodName, request.Refund
	default:
		return pb.Ledger_GetAccount_FullMethodName, operation.GetGetAccount()
	}
}

func (grpcCodec) encodeRequest(fields []hpack.HeaderField, operation *pb.Operation) ([]hpack.HeaderField, []byte, error) {
	path, message := selectMethod(operation)
	return encodeGRPCRequest(fields, path, message)
}

func (grpcCodec) encodeRoutesRequest(fields []hpack.HeaderField, clientID uint64) ([]hpack.HeaderField, []byte, error) {
	return encodeGRPCRequest(fields, pb.Ledger_GetGatewayRoutes_FullMethodName, &pb.GetGatewayRoutesRequest{ClientId: clientID})
}

func (grpcCodec) decodeRoutes(body []byte) (*pb.GatewayRoutes, error) {
	if len(body) < grpcPrefixSize {
		return nil, errors.New("GetGatewayRoutes has returned no message")
	}
	routes := new(pb.GatewayRoutes)
	return routes, routes.UnmarshalVT(body[grpcPrefixSize:])
}

func encodeGRPCRequest(fields []hpack.HeaderField, path string, message requestMessage) ([]hpack.HeaderField, []byte, error) {
	body := make([]byte, grpcPrefixSize+message.SizeVT())
	binary.BigEndian.PutUint32(body[1:], uint32(len(body)-grpcPrefixSize))
	_, err := message.MarshalToSizedBufferVT(body[grpcPrefixSize:])
	return append(append(fields, hpack.HeaderField{Name: ":path", Value: path}), grpcFields...), body, err
}

func (grpcCodec) decodeResponse(fields []hpack.HeaderField, body []byte, isRead bool) *pb.Result {
	code, err := strconv.ParseUint(findHeaderValue(fields, "grpc-status"), 10, 32)
	switch {
	case err != nil:
		return newErrorResult(codes.Internal, fmt.Errorf("grpc-status of HTTP %s: %w", findHeaderValue(fields, ":status"), err))
	case codes.Code(code) != codes.OK:
		return newErrorResult(codes.Code(code), errors.New(findHeaderValue(fields, "grpc-message")))
	case len(body) < grpcPrefixSize || body[0] != 0 || int(binary.BigEndian.Uint32(body[1:])) != len(body)-grpcPrefixSize:
		return newErrorResult(codes.Internal, fmt.Errorf("response of %d bytes is not one uncompressed message", len(body)))
	}
	result, message := newEmptyResult(isRead)
	if err := message.UnmarshalVT(body[grpcPrefixSize:]); err != nil {
		return newErrorResult(codes.Internal, err)
	}
	return result
}
