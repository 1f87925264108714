package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/servertiming"
	"woodhaven.example/escrowdb/internal/core/router"
)

func TestEveryNodeReturnsStagesThatFitInTheLatency(t *testing.T) {
	cluster, region := getSharedCluster(t), regions[0]
	accountID, forwardedCount := cluster.openAccount(t, region, 0), 0
	for _, node := range cluster.endpoints.Regions[region].Nodes {
		endpoints := *cluster.endpoints
		endpoints.Regions = map[string]client.RegionEndpoints{region: {Nodes: []client.NodeEndpoint{node}}}
		caller, err := client.New(&endpoints, client.Options{DisableLeaderRouting: true})
		require.NoError(t, err)
		defer caller.Close()
		var operations []*pb.Operation
		for range router.TimingSampleInterval {
			operations = append(operations,
				&pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: accountID, Amount: 1}}},
				&pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: accountID}}})
		}
		results, startTime := make(chan *pb.Result, len(operations)), time.Now()
		caller.Submit(newContext(t), operations, client.SubmitOptions{}, func(_ int, result *pb.Result, _ error) { results <- result })
		var sampledWrites []bool
		for range operations {
			result := <-results
			require.NotNil(t, result)
			if timing := result.Timing; timing != nil {
				isWrite := result.GetWrite() != nil
				sampledWrites = append(sampledWrites, isWrite)
				require.Equal(t, node.Name, timing.Node)
				require.Equal(t, isWrite, timing.ReplicationUs > 0, "%v", timing)
				require.True(t, isWrite || timing.BarrierUs > 0, "%v", timing)
				require.Positive(t, timing.ClientUs)
				require.LessOrEqual(t, int64(timing.ClientUs)+servertiming.SumStages(timing), time.Since(startTime).Microseconds())
				forwardedCount += int(min(timing.ForwardUs, 1))
			}
		}
		require.ElementsMatch(t, []bool{true, false}, sampledWrites)
	}
	require.Positive(t, forwardedCount)
}
