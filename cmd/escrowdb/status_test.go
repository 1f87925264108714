package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestStatusNamesASlowNode(t *testing.T) {
	var output strings.Builder
	require.NoError(t, reportNodeStatuses(&output, new(apiFlags), []nodeStatusResult{
		{Name: "us-1", Reachable: true, status: &pb.NodeStatus{Ready: true, LateShare: 0.01}},
		{Name: "us-2", Reachable: true, status: &pb.NodeStatus{Ready: true, Slow: true, LateShare: 0.48}},
	}))
	require.Equal(t, 1, strings.Count(output.String(), "ready, slow"))
	require.Regexp(t, `us-2 +the machine is slow: .* 48% of the time`, output.String())
}

func TestStatusListsNoProblemForThePreparedChildOfASplit(t *testing.T) {
	var output strings.Builder
	require.NoError(t, reportNodeStatuses(&output, new(apiFlags), []nodeStatusResult{{Name: "us-4", Reachable: true, status: &pb.NodeStatus{
		Ready: true, SplitState: "preparing",
		Replicas: []*pb.ReplicaStatus{{Group: "shard-0", Role: "learner", Leader: "us-1"}, {Group: "shard-3", Role: "learner"}},
	}}}))
	require.Contains(t, output.String(), "replica of shard-0 has the role learner")
	require.NotContains(t, output.String(), "shard-3")
}
