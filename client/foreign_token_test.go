package client_test

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// openClientOfTwoRegions returns a client of a real API server of the region us. Its endpoints have only that node, under regionName.
func openClientOfTwoRegions(t *testing.T, regionName string) *client.Client {
	cluster := &config.Cluster{ID: "test", ShardCount: 1, Regions: []config.Region{
		{Name: "us", Nodes: []config.Node{{Name: "us-1"}}}, {Name: "eu", Nodes: []config.Node{{Name: "eu-1"}}},
	}}
	secret := cluster.AddToken("writer", config.ScopeWrite)
	httpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	apiServer, err := server.Start(server.Options{Cluster: cluster, Backend: confirmingBackend{}}, httpListener, grpcListener)
	require.NoError(t, err)
	t.Cleanup(func() { apiServer.Stop(t.Context()) })
	nodes := []client.NodeEndpoint{{Name: "us-1", GRPC: grpcListener.Addr().String()}}
	ledger, err := client.New(&client.Endpoints{Token: secret, Regions: map[string]client.RegionEndpoints{regionName: {Nodes: nodes}}},
		client.Options{Timeout: testTimeout, AttemptTimeout: testTimeout, SilenceTimeout: testTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	return ledger
}

func TestMergeRejectsATokenOfAnotherRegionCount(t *testing.T) {
	ledger, ownToken := openClientOfTwoRegions(t, "us"), token.Format([]uint64{0, testTimestamp, 0, 2})
	require.NoError(t, ledger.MergeConsistencyToken(ownToken))
	for _, components := range [][]uint64{
		{0, 0, testTimestamp}, {testTimestamp, 0, 0, testHistoryID}, {testTimestamp, 0, 0, 0, 3}, {testTimestamp, testHistoryID}, {testTimestamp, 0, 3},
	} {
		require.ErrorIs(t, ledger.MergeConsistencyToken(token.Format(components)), client.ErrInvalid, components)
		require.Equal(t, ownToken, ledger.GetConsistencyToken())
	}
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
}

// The other cluster has had a restore of all regions.
func TestMergeOfAForeignTokenWithTheSameRegionCountFailsNoWrite(t *testing.T) {
	ledger := openClientOfTwoRegions(t, "us")
	require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{testTimestamp, 0, testHistoryID})))
	_, err := ledger.Deposit(t.Context(), "us.a", 1)
	require.ErrorContains(t, err, "invalid request: invalid consistency_token ", "isTokenRejection depends on this text")
	knownbugs.ExpectFailure(t, "sdk-foreign-token-fails-client", func(t require.TestingT) { require.NoError(t, err) })
}

func TestRejectedTokenOfARetryDeniesNoExecutedWrite(t *testing.T) {
	for message, expectedErr := range map[string]error{
		`invalid consistency_token "A": token has 3 components`: client.ErrUnknownOutcome,
		"invalid amount -1: expected 1 or more":                 client.ErrInvalid,
	} {
		var attemptCount atomic.Int64
		ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
			if attemptCount.Add(1) == 1 {
				return clienttest.NewErrorResult(codes.DeadlineExceeded, "timeout")
			}
			return clienttest.NewErrorResult(codes.InvalidArgument, message)
		}})
		_, err := ledger.Deposit(t.Context(), "us.a", 1)
		require.ErrorIs(t, err, expectedErr)
		if errors.Is(expectedErr, client.ErrUnknownOutcome) {
			require.NotErrorIs(t, err, client.ErrInvalid)
		}
	}
}

func TestMergeAsksARegionThatIsDownOnlyOnce(t *testing.T) {
	// The listener accepts no connection, so the node never answers.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	nodes := []client.NodeEndpoint{{Name: "us-1", GRPC: listener.Addr().String()}}
	ledger, err := client.New(&client.Endpoints{Regions: map[string]client.RegionEndpoints{"us": {Nodes: nodes}}}, client.Options{AttemptTimeout: 100 * time.Millisecond})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	// With a request for each, these merges would take hours, and exceed the timeout of the test binary.
	for offset := range uint64(100_000) {
		require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{0, testTimestamp + offset})))
	}
	require.Equal(t, token.Format([]uint64{0, testTimestamp + 99_999}), ledger.GetConsistencyToken())
}
