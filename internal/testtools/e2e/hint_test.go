package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestDelayedAttemptWithAFenceReplacesNoLaterHint(t *testing.T) {
	cluster := getSharedCluster(t)
	accountID := cluster.openAccount(t, "us", 1000)
	connection, err := grpc.NewClient(cluster.endpoints.Regions["us"].Nodes[2].GRPC,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(newContext(t), "authorization", "Bearer "+cluster.endpoints.Token)
	newHint := func(amount int64) *pb.PlacementHint {
		return &pb.PlacementHint{AccountId: accountID, Region: "eu", Amount: amount}
	}
	sendHint := func(amount int64, headers ...string) (fences []string) {
		var trailer metadata.MD
		waitUntil(t, "the node answers the hint", func() bool {
			_, err := pb.NewLedgerClient(connection).SetPlacementHint(metadata.AppendToOutgoingContext(ctx, headers...), newHint(amount), grpc.Trailer(&trailer))
			return err == nil
		})
		return trailer.Get("hint-fence")
	}
	requireAmount := func(expected int64) {
		account, err := cluster.clients["us"].GetAccount(newContext(t), accountID)
		require.NoError(t, err)
		require.Len(t, account.GetPlacementHints(), 1)
		require.Equal(t, expected, account.GetPlacementHints()[0].GetAmount())
	}
	require.Empty(t, sendHint(5))
	requireAmount(5)

	fences := sendHint(900, "hint-fence", "0")
	require.Len(t, fences, 1)
	_, err = cluster.clients["us"].SetPlacementHint(newContext(t), newHint(1))
	require.NoError(t, err)
	require.Empty(t, sendHint(900, "hint-fence", fences[0]), "the attempt counts as replaced")
	requireAmount(1)
}
