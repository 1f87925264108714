package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The components of a region, of which a restore has lost those from firstLostComponent to laterComponent.
const (
	survivingComponent = testTimestamp - 5
	firstLostComponent = testTimestamp
	laterComponent     = testTimestamp + token.MinRestoreShift
)

// newRestoredNode returns a node of a cluster of one region, which counts the unary reads in readCount.
func newRestoredNode(readCount *atomic.Int64) *clienttest.Node {
	return &clienttest.Node{HandleUnary: func(ctx context.Context, request any) (any, error) {
		readCount.Add(1)
		components, _ := token.Parse(metadata.ValueFromIncomingContext(ctx, "consistency-token")[0])
		components = token.Merge(components, make([]uint64, 3))
		isLost := firstLostComponent <= components[0] && components[0] < laterComponent
		if isLost || token.IsLossPending(components[2]) {
			replacement := []uint64{laterComponent, components[1], components[2] + components[2]%2}
			return nil, status.Error(codes.FailedPrecondition, token.FormatLostMessage("us", replacement))
		} else if _, isAudit := request.(*pb.GetAuditRequest); isAudit {
			return new(pb.Audit), nil
		}
		return new(pb.ListChangesResponse), nil
	}}
}

func TestMergeReportsAWriteThatTheRestoreOfARegionHasLost(t *testing.T) {
	for _, historyID := range []uint64{0, testHistoryID} {
		formatToken := func(component, mark uint64) string { return token.Format([]uint64{component, historyID, mark}) }
		lost, marked, later := formatToken(firstLostComponent, 0), formatToken(laterComponent, 3), formatToken(laterComponent+1, 4)
		for _, mergedTokens := range [][2]string{{lost, later}, {later, lost}, {marked, later}, {later, marked}} {
			var readCount atomic.Int64
			ledger := openClient(t, client.Options{}, newRestoredNode(&readCount))
			require.NoError(t, ledger.MergeConsistencyToken(mergedTokens[0]))
			require.ErrorIs(t, ledger.MergeConsistencyToken(mergedTokens[1]), client.ErrRestored)
			require.Equal(t, later, ledger.GetConsistencyToken())
			for _, text := range mergedTokens {
				require.NoError(t, ledger.MergeConsistencyToken(text))
			}
			require.EqualValues(t, 1, readCount.Load())
			require.ErrorIs(t, ledger.MergeConsistencyToken(formatToken(firstLostComponent+1, 0)), client.ErrRestored, "another lost write")
		}
	}
}

func TestMergeAcceptsAWriteThatHasSurvivedARestore(t *testing.T) {
	surviving, later := token.Format([]uint64{survivingComponent}), token.Format([]uint64{laterComponent})
	for _, mergedTokens := range [][]string{{surviving, later, surviving}, {later, surviving, surviving}} {
		var readCount atomic.Int64
		ledger := openClient(t, client.Options{}, newRestoredNode(&readCount))
		for _, text := range mergedTokens {
			require.NoError(t, ledger.MergeConsistencyToken(text))
		}
		require.Equal(t, later, ledger.GetConsistencyToken())
		require.EqualValues(t, 1, readCount.Load())
	}
}

func TestMergeDoesNotRepeatTheReportOfARead(t *testing.T) {
	ledger, lost := openClient(t, client.Options{}, newRestoredNode(new(atomic.Int64))), token.Format([]uint64{firstLostComponent})
	for _, expectedErr := range []error{client.ErrRestored, nil} {
		require.NoError(t, ledger.MergeConsistencyToken(lost))
		_, err := ledger.GetAudit(t.Context())
		require.ErrorIs(t, err, expectedErr)
	}
}

func TestMergeReportsAWriteThatNoNodeHasChecked(t *testing.T) {
	ledger := openClient(t, client.Options{AttemptTimeout: 50 * time.Millisecond}, &clienttest.Node{HandleUnary: func(context.Context, any) (any, error) {
		return nil, status.Error(codes.Unavailable, "the shard has no leader")
	}})
	require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{laterComponent})))
	err := ledger.MergeConsistencyToken(token.Format([]uint64{firstLostComponent}))
	require.ErrorIs(t, err, client.ErrRestored)
	require.ErrorContains(t, err, "no node has checked")
}

func TestWriteInFlightKeepsTheLossOfAMergedToken(t *testing.T) {
	lost, later, marked := token.Format([]uint64{firstLostComponent}), token.Format([]uint64{laterComponent}), token.Format([]uint64{laterComponent, 0, 3})
	var ledger atomic.Pointer[client.Client]
	ledger.Store(openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
		responseToken := marked
		if b.GetConsistencyToken() == "" && ledger.Load().MergeConsistencyToken(lost) == nil {
			responseToken = later
		}
		return clienttest.NewWriteResult(&pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: responseToken})
	}}))
	_, err := ledger.Load().Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
	require.Equal(t, marked, ledger.Load().GetConsistencyToken())
}

func TestRepeatedWriteKeepsTheLossOfAMergedToken(t *testing.T) {
	surviving, lost := token.Format([]uint64{survivingComponent}), token.Format([]uint64{firstLostComponent})
	later, marked := token.Format([]uint64{laterComponent}), token.Format([]uint64{laterComponent, 0, 3})
	var ledger atomic.Pointer[client.Client]
	ledger.Store(openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
		responseToken := later
		// The application merges during each attempt with the client's token. Only the first merge changes that.
		if sent := b.GetConsistencyToken(); sent != "" && ledger.Load().MergeConsistencyToken(lost) == nil && sent == lost {
			responseToken = marked
		}
		return clienttest.NewWriteResult(&pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: responseToken})
	}}))
	require.NoError(t, ledger.Load().MergeConsistencyToken(surviving))
	_, err := ledger.Load().Deposit(t.Context(), "us.a", 1, client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, marked, ledger.Load().GetConsistencyToken())
}

// Such a restore has left no gap between the components.
func TestMergeReportsAWriteThatARestoreAtVersion3HasLost(t *testing.T) {
	ledger := openClient(t, client.Options{}, newRestoredNode(new(atomic.Int64)))
	require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{firstLostComponent + uint64(time.Hour)})))
	err := ledger.MergeConsistencyToken(token.Format([]uint64{firstLostComponent}))
	knownbugs.ExpectFailure(t, "merge-hides-lost-token", func(t require.TestingT) { require.ErrorIs(t, err, client.ErrRestored) })
}
