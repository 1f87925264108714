package replay

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// The successor looks up an unanswered ID of a retired region, and finds that this region had decided it.
func TestSurvivorOfARetiredRegionIsNotReplayed(t *testing.T) {
	const successor, retired = 1, 2
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa")
	cluster.Regions[retired].Lifecycle = config.Lifecycle{State: config.RegionRetired, Successor: successor, FinalTimestamp: 100}
	writes, err := Parse(cluster, "record", strings.NewReader(`{"request": {"create_hold": {"account_id": "us.a", "id": "sa.hold", "to": "us.b", "amount": "5"}}}`))
	require.NoError(t, err)
	report, err := Run(t.Context(), cluster, []int{successor}, writes,
		func(_ context.Context, region int, batch []*pb.AnsweredWrite) (results []*pb.ReplayResult, _ error) {
			require.Equal(t, successor, region)
			for range batch {
				results = append(results, &pb.ReplayResult{
					Outcome: pb.ReplayOutcome_unanswered, Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: 99},
				})
			}
			return results, nil
		})
	require.NoError(t, err)
	require.Equal(t, map[string]int{Unanswered: 1}, report.Counts)
	require.Equal(t, survivedMessage, report.Problems[0].Message)
}
