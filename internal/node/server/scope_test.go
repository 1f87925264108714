package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// getExpectedScope takes the name of a method or of a stream operation.
func getExpectedScope(name string) config.Scope {
	switch normalized := strings.ToLower(strings.ReplaceAll(name, "_", "")); {
	case adminOnlyName.MatchString(name):
		return config.ScopeAdmin
	case readOnlyName.MatchString(name) || name == "Execute":
		return config.ScopeRead
	case normalized == "createaccount" || normalized == "deposit" || normalized == "withdraw":
		return config.ScopeFunding
	case normalized == "closeaccount":
		return config.ScopePayments | config.ScopeFreezes
	case strings.Contains(normalized, "freeze"):
		return config.ScopeFreezes
	default:
		return config.ScopePayments
	}
}

func TestNarrowScopesAllowExactlyTheirOperations(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{Code: wire.Code_UNAVAILABLE}}, nil)
	for _, scope := range []config.Scope{
		config.ScopePayments, config.ScopeFunding, config.ScopeFreezes, config.ScopePayments | config.ScopeFreezes, config.ScopeWrite,
	} {
		var header string
		f.updateTokens(func(cluster *config.Cluster) { header = "Bearer " + cluster.AddToken(scope.String(), scope) })
		for _, method := range f.listMethods(t) {
			if method.Parent().Name() != "Ledger" {
				continue
			}
			isDenied, code := !scope.Allows(getExpectedScope(string(method.Name()))), f.callMethod(t, method, header)
			if code == codes.Unimplemented {
				continue
			}
			require.Equal(t, isDenied, code == codes.PermissionDenied, "%s with scope %v", method.Name(), scope)
			for _, pattern := range listPatterns(t, method) {
				require.Equal(t, isDenied, f.callRoute(t, pattern, header) == http.StatusForbidden, pattern)
			}
		}
		for name, isDenied := range f.listDeniedOperations(t, header) {
			require.Equal(t, !scope.Allows(getExpectedScope(name)), isDenied, "%s with scope %v", name, scope)
		}
	}
}

func TestExpiryRefusesCallsAndEndsStreams(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: new(wire.Response)}, nil)
	header, _ := f.addAdminToken()
	setExpireTime := func(expireTime time.Time) {
		f.updateTokens(func(cluster *config.Cluster) { cluster.Tokens[len(cluster.Tokens)-1].ExpireTime = expireTime })
	}
	setExpireTime(time.Now().Add(time.Hour))
	stream, err := f.client.Execute(withAuthorization(t.Context(), header))
	require.NoError(t, err)
	require.NoError(t, stream.Send(new(pb.OperationBatch)))
	_, err = stream.Recv()
	require.NoError(t, err)

	setExpireTime(time.Now().Add(10 * time.Millisecond))
	_, err = stream.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	_, err = f.client.GetStatus(withAuthorization(t.Context(), header), new(pb.GetStatusRequest))
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	require.ErrorContains(t, err, `token "temporary" expired at`)
}

func TestOnlyAuthenticationSetsTheTokenName(t *testing.T) {
	backend := &fixedBackend{response: new(wire.Response)}
	f := startFixture(t, backend, nil)
	ctx, deposit := withAuthorization(t.Context(), f.writeHeader), &pb.DepositRequest{AccountId: "us.a", Id: "us.d", Amount: 1}
	_, err := f.client.Deposit(ctx, deposit)
	require.NoError(t, err)
	require.Equal(t, "writer", backend.getLastRequest().Terms.TokenName)

	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	operation := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}}
	require.NoError(t, stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{operation}}))
	_, err = stream.Recv()
	require.NoError(t, err)
	require.Equal(t, "writer", backend.getLastRequest().Terms.TokenName)

	adminHeader, _ := f.addAdminToken()
	_, err = f.client.ReplayWrites(withAuthorization(t.Context(), adminHeader), &pb.ReplayWritesRequest{Writes: []*pb.AnsweredWrite{
		{Request: operation, Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: 1, TokenName: new("claimed")}},
	}})
	require.NoError(t, err)
	require.Equal(t, "temporary", backend.getLastRequest().Terms.TokenName)
	require.Equal(t, "claimed", backend.getLastRequest().Replay.TokenName)
}
