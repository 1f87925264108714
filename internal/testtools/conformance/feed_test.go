//go:build conformance

package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func (a *apiTest) testFeed(t *testing.T) {
	var lastTime time.Time
	expected, listed := map[string]int{}, map[string]int{}
	for index := range 16 {
		account := a.openAccount(t, fmt.Sprint("feed-", index), 0)
		id := a.us.requireConfirmation(t, "Deposit", &pb.DepositRequest{AccountId: account, Amount: 1}).Id
		expected[id], lastTime = 1, requireResponse[pb.Payment](t, a.us, "GetPayment", &pb.GetPaymentRequest{AccountId: account, PaymentId: id}).Time.AsTime()
	}
	for _, partition := range []string{"0/2", "1/2"} {
		request, finalTime, previousCount := &pb.ListChangesRequest{Partition: partition}, time.Time{}, len(listed)
		waitUntil(t, "final_time has reached the last deposit", func() bool {
			page := requireResponse[pb.ListChangesResponse](t, a.us, "ListChanges", request)
			for _, change := range page.Changes {
				if expected[change.Id] > 0 {
					require.True(t, change.Time.AsTime().After(finalTime), "%v follows the final_time %v", change, finalTime)
					listed[change.Id]++
				}
			}
			require.False(t, page.FinalTime.AsTime().Before(finalTime), "final_time %v follows %v", page.FinalTime, finalTime)
			request.Cursor, finalTime = page.NextCursor, page.FinalTime.AsTime()
			return !finalTime.Before(lastTime)
		})
		require.Greater(t, len(listed), previousCount, "the deposits in partition %s", partition)
		requireRewind(t, a.eu, "invalid", request.Cursor, partition)
	}
	require.Equal(t, expected, listed)
}

// requireRewind requires that the iterator of the feed ends at cursor with an error of the given kind, whose rewind continues partition.
func requireRewind(t *testing.T, c remoteClient, kind, cursor, partition string) {
	failure := c.sendRequest("list", "ListChanges", &pb.ListChangesRequest{Cursor: cursor}).Error
	require.Equal(t, kind, failure.GetKind(), "%+v", failure)
	require.NotEmpty(t, failure.RewindCursor, "%+v", failure)
	rewound := &pb.ListChangesRequest{Cursor: failure.RewindCursor}
	require.Equal(t, partition, requireResponse[pb.ListChangesResponse](t, c, "ListChanges", rewound).Partition)
	requireItems[pb.Payment](t, c, "ListChanges", rewound)
}

// testIgnoredPartition simulates a node of an earlier release, which returns the changes of all partitions.
func (a *apiTest) testIgnoredPartition(t *testing.T) {
	earlier := startRelay(t, a.endpoints.Regions["us"].Nodes[0], func(message proto.Message) {
		if request, isFeed := message.(*pb.ListChangesRequest); isFeed {
			request.Partition = ""
		}
	})
	remote := a.us.driver.openClient(t, Command{Endpoints: a.saveNodes(t, earlier.endpoint), GatewaysOnly: true})
	defer remote.closeClient(t)
	for _, command := range []string{"call", "list"} {
		require.Nil(t, remote.sendRequest(command, "ListChanges", &pb.ListChangesRequest{Cursor: client.LatestCursor}).Error)
		failure := remote.sendRequest(command, "ListChanges", &pb.ListChangesRequest{Partition: "0/2"}).Error
		require.Equal(t, "unavailable", failure.GetKind(), command)
		require.Contains(t, failure.Message, "ignored the partition")
	}
}
