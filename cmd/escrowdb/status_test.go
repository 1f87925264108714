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

func TestStatusListsNoProblemForAHandover(t *testing.T) {
	newResult := func(name string, replicas ...*pb.ReplicaStatus) nodeStatusResult {
		return nodeStatusResult{Name: name, Region: name[:2], Reachable: true, status: &pb.NodeStatus{Ready: true, Replicas: replicas}}
	}
	newReplica := func(group, role string, term uint64) *pb.ReplicaStatus {
		return &pb.ReplicaStatus{Group: group, Role: role, Term: term}
	}
	var output strings.Builder
	require.NoError(t, reportNodeStatuses(&output, new(apiFlags), []nodeStatusResult{
		newResult("eu-1", newReplica("shard-2", "leader", 1)),
		newResult("us-1", newReplica("shard-0", "leader", 3), newReplica("shard-1", "leader", 3)),
		newResult("us-2", newReplica("shard-0", "candidate", 4), newReplica("shard-1", "candidate", 3), newReplica("shard-2", "candidate", 4)),
	}))
	require.NotContains(t, output.String(), "shard-0 has the role")
	require.Contains(t, output.String(), "shard-1 has the role candidate")
	require.Contains(t, output.String(), "shard-2 has the role candidate")
}
