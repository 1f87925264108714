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
