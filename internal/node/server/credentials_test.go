package server

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// readOnlyName matches the methods and stream operations that a read token may call. It must be refused all others.
var readOnlyName = regexp.MustCompile(`^(?i:get|list|batch_?get|ServerReflectionInfo)`)

// adminOnlyName matches the methods that a write token must be refused.
var adminOnlyName = regexp.MustCompile(`(Get|Apply)Configuration|ReadStream|ReplayWrites`)

var pathParameter = regexp.MustCompile(`\{[^}]*\}`)

func (f *fixture) updateTokens(update func(cluster *config.Cluster)) {
	next := f.server.service.cluster.Load().Clone()
	update(next)
	f.server.SetCluster(next)
}

func (f *fixture) addAdminToken() (header string, revoke func()) {
	f.updateTokens(func(cluster *config.Cluster) { header = "Bearer " + cluster.AddToken("temporary", config.ScopeAdmin) })
	return header, func() {
		f.updateTokens(func(cluster *config.Cluster) { cluster.Tokens = cluster.Tokens[:len(cluster.Tokens)-1] })
	}
}

// listInvalidHeaders returns Authorization headers that every protected route must reject. "" means no header.
func (f *fixture) listInvalidHeaders() map[string]string {
	revoked, revoke := f.addAdminToken()
	revoke()
	return map[string]string{
		"missing":      "",
		"empty token":  "Bearer",
		"wrong":        "Bearer " + newTestCluster().AddToken("other", config.ScopeAdmin),
		"wrong scheme": strings.Replace(f.writeHeader, "Bearer", "Basic", 1),
		"stored hash":  "Bearer " + f.server.service.cluster.Load().Tokens[1].SHA256,
		"revoked":      revoked,
	}
}

// listMethods returns every method of every service that the gRPC server has registered.
func (f *fixture) listMethods(t *testing.T) (methods []protoreflect.MethodDescriptor) {
	for name := range newGRPCRouter(f.server.service).GetServiceInfo() {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
		require.NoError(t, err)
		serviceMethods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range serviceMethods.Len() {
			methods = append(methods, serviceMethods.Get(index))
		}
	}
	require.Greater(t, len(methods), len(pb.Ledger_ServiceDesc.Methods))
	return methods
}

func (f *fixture) openStream(t *testing.T, method protoreflect.MethodDescriptor, header string) grpc.ClientStream {
	ctx := t.Context()
	if header != "" {
		ctx = withAuthorization(ctx, header)
	}
	stream, err := f.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
	require.NoError(t, err)
	return stream
}

// callMethod sends an empty message, and returns the code of the first answer.
func (f *fixture) callMethod(t *testing.T, method protoreflect.MethodDescriptor, header string) codes.Code {
	stream := f.openStream(t, method, header)
	// A rejected stream may already be closed. RecvMsg returns the status.
	_, _ = stream.SendMsg(&emptypb.Empty{}), stream.CloseSend()
	return status.Code(stream.RecvMsg(&emptypb.Empty{}))
}

func (f *fixture) callRoute(t *testing.T, pattern, header string) int {
	method, path, _ := strings.Cut(pathParameter.ReplaceAllString(strings.TrimSuffix(pattern, "{$}"), "us.a"), " ")
	request, err := http.NewRequestWithContext(t.Context(), method, f.httpURL+path, strings.NewReader("{}"))
	require.NoError(t, err)
	if header != "" {
		request.Header.Set(authorizationHeader, header)
	}
	response, err := f.httpClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// listPatterns returns the JSON routes of method, such as "GET /v1/audit".
func listPatterns(t *testing.T, method protoreflect.MethodDescriptor) (patterns []string) {
	rule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule)
	if rule == nil {
		return nil
	}
	for _, binding := range append(rule.AdditionalBindings, rule) {
		message := binding.ProtoReflect()
		field := message.WhichOneof(message.Descriptor().Oneofs().ByName("pattern"))
		require.NotNil(t, field)
		patterns = append(patterns, strings.ToUpper(string(field.Name()))+" "+message.Get(field).String())
	}
	return patterns
}

func TestEveryMethodAndJSONRouteChecksCredentials(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Code: wire.Code_UNAVAILABLE}}
	f := startFixture(t, backend, nil)
	invalidHeaders := f.listInvalidHeaders()
	adminHeader, _ := f.addAdminToken()
	for _, method := range f.listMethods(t) {
		t.Run(string(method.FullName()), func(t *testing.T) {
			if method.Parent().FullName() == "grpc.health.v1.Health" {
				require.Equal(t, codes.OK, startFixture(t, &fixedBackend{response: new(wire.Response)}, nil).callMethod(t, method, ""))
				return
			}
			requestBefore := backend.getLastRequest()
			requireRejection := func(name, header string, expectedCode codes.Code, expectedStatus int) {
				require.Equal(t, expectedCode, f.callMethod(t, method, header), name)
				for _, pattern := range listPatterns(t, method) {
					require.Equal(t, expectedStatus, f.callRoute(t, pattern, header), "%s: %s", pattern, name)
				}
			}
			for name, header := range invalidHeaders {
				requireRejection(name, header, codes.Unauthenticated, http.StatusUnauthorized)
			}
			// Execute checks the scope of each operation. A method without an implementation has no scope.
			name := string(method.Name())
			if name != "Execute" && !readOnlyName.MatchString(name) && f.callMethod(t, method, f.readHeader) != codes.Unimplemented {
				requireRejection("read scope", f.readHeader, codes.PermissionDenied, http.StatusForbidden)
			}
			if adminOnlyName.MatchString(name) {
				requireRejection("write scope", f.writeHeader, codes.PermissionDenied, http.StatusForbidden)
			}
			require.Same(t, requestBefore, backend.getLastRequest())
			require.NotContains(t, []codes.Code{codes.Unauthenticated, codes.PermissionDenied}, f.callMethod(t, method, adminHeader))
		})
	}
}

// listDeniedOperations reports, for the name of each stream operation, whether header lacks its scope.
func (f *fixture) listDeniedOperations(t *testing.T, header string) map[string]bool {
	isDenied := map[string]bool{}
	stream, err := f.client.Execute(withAuthorization(t.Context(), header))
	require.NoError(t, err)
	fields := new(pb.Operation).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for index := range fields.Len() {
		operation, name := new(pb.Operation), string(fields.Get(index).Name())
		operation.ProtoReflect().Mutable(fields.Get(index))
		require.NoError(t, stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{operation}}))
		results, err := stream.Recv()
		require.NoError(t, err)
		isDenied[name] = codes.Code(results.Results[0].GetError().GetCode()) == codes.PermissionDenied
	}
	return isDenied
}

func TestEveryStreamOperationChecksItsScope(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{Code: wire.Code_UNAVAILABLE}}, nil)
	for name, isDenied := range f.listDeniedOperations(t, f.readHeader) {
		require.Equal(t, !readOnlyName.MatchString(name), isDenied, name)
	}
}

func TestEveryOtherRouteChecksCredentialsOrIsListedAsPublic(t *testing.T) {
	publicPatterns := []string{"GET /healthz", "GET /readyz", "GET /openapi.json", "GET /{$}", "GET /console/{file}"}
	// A node with TLS is one that other hosts can reach.
	f := startTLSFixture(t, &fixedBackend{response: &wire.Response{Status: &pb.NodeStatus{Ready: true, Serving: true}}})
	service, tlsConfig, logger := f.server.service, &tls.Config{}, slog.New(slog.DiscardHandler)
	invalidHeaders := f.listInvalidHeaders()
	for _, route := range service.listRoutes(tlsConfig, logger) {
		if slices.Contains(publicPatterns, route.pattern) {
			continue
		}
		for name, header := range invalidHeaders {
			require.Equal(t, http.StatusUnauthorized, f.callRoute(t, route.pattern, header), "%s: %s",
				route.pattern, name)
		}
		if !strings.HasPrefix(route.pattern, "GET ") {
			require.Equal(t, http.StatusForbidden, f.callRoute(t, route.pattern, f.readHeader), route.pattern)
		}
	}
	require.Equal(t, http.StatusOK, f.callRoute(t, "GET /metrics", f.readHeader))
}

func TestRevocationEndsEveryOpenStream(t *testing.T) {
	f := startFixture(t, &fixedBackend{}, nil)
	header, revoke := f.addAdminToken()
	var streams []grpc.ClientStream
	for _, method := range f.listMethods(t) {
		if method.IsStreamingServer() && method.Parent().FullName() == protoreflect.FullName(pb.Ledger_ServiceDesc.ServiceName) {
			stream := f.openStream(t, method, header)
			require.NoError(t, stream.SendMsg(&emptypb.Empty{}))
			require.NoError(t, stream.RecvMsg(&emptypb.Empty{}))
			streams = append(streams, stream)
		}
	}
	require.NotEmpty(t, streams)
	revoke()
	for _, stream := range streams {
		require.Equal(t, codes.Unauthenticated, status.Code(stream.RecvMsg(&emptypb.Empty{})))
	}
}

// Unauthenticated means "not executed", so an operation that was accepted before the revocation must get its result.
func TestRevocationDeliversResultsInFlightAndSparesOtherTokens(t *testing.T) {
	backend := make(manualBackend)
	f := startFixture(t, backend, nil)
	header, revoke := f.addAdminToken()
	revokedStream, err := f.client.Execute(withAuthorization(t.Context(), header))
	require.NoError(t, err)
	otherStream, err := f.client.Execute(withAuthorization(t.Context(), f.writeHeader))
	require.NoError(t, err)
	batch := &pb.OperationBatch{Operations: []*pb.Operation{
		{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: "us.a", Id: "us.d", Amount: 1}}},
	}}
	require.NoError(t, revokedStream.Send(batch))
	inFlight := <-backend
	revoke()
	inFlight.confirmAll()
	results, err := revokedStream.Recv()
	require.NoError(t, err)
	require.Equal(t, pb.Status_confirmed, results.Results[0].GetWrite().GetStatus())
	_, err = revokedStream.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))

	require.NoError(t, otherStream.Send(batch))
	(<-backend).confirmAll()
	_, err = otherStream.Recv()
	require.NoError(t, err)
}
