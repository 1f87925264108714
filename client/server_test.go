package client_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// confirmingBackend confirms every request at testTimestamp, except for one conflicting payment ID.
type confirmingBackend struct{}

func (confirmingBackend) Submit(requests []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	for index, request := range requests {
		if request.GetPaymentId() == "us.used" {
			done(index, &wire.Response{Code: wire.Code_CONFLICT})
		} else {
			done(index, &wire.Response{Timestamp: testTimestamp})
		}
	}
}

// TestClientAgainstTheAPIServer checks what the SDK assumes of the server: probes, limits, status codes and tokens.
func TestClientAgainstTheAPIServer(t *testing.T) {
	cluster := &config.Cluster{ID: "test", ShardCount: 1, Regions: []config.Region{{Name: "us", Nodes: []config.Node{{Name: "us-1"}}}}}
	secret := cluster.AddToken("writer", config.ScopeWrite)
	httpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	apiServer, err := server.Start(server.Options{Cluster: cluster, Backend: confirmingBackend{}}, httpListener, grpcListener)
	require.NoError(t, err)
	t.Cleanup(func() { apiServer.Stop(t.Context()) })
	connect := func(bearerToken string) *client.Client {
		nodes := []client.NodeEndpoint{{Name: "us-1", GRPC: grpcListener.Addr().String()}}
		endpoints := &client.Endpoints{Token: bearerToken, Regions: map[string]client.RegionEndpoints{"us": {Nodes: nodes}}}
		ledger, err := client.New(endpoints, client.Options{Timeout: 2 * testTimeout, AttemptTimeout: 2 * testTimeout})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, ledger.Close()) })
		return ledger
	}

	ledger := connect(secret)
	_, errs := submitAndWait(t.Context(), ledger, newDeposits(server.MaxStreamOperations+1), client.SubmitOptions{})
	require.NoError(t, errors.Join(errs...))
	require.Equal(t, token.Vector{testTimestamp}.String(), ledger.GetConsistencyToken())
	_, err = ledger.Deposit(t.Context(), "us.a", 1, client.WithID("us.used"))
	require.ErrorIs(t, err, client.ErrConflict)
	_, err = ledger.Deposit(t.Context(), "us.a", -1)
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = connect("wrong").Deposit(t.Context(), "us.a", 1)
	require.ErrorIs(t, err, client.ErrUnauthorized)
}
