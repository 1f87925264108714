package gatewayset

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func listMembers(layout Layout, set int) (members []int) {
	for gateway := range layout.GatewayCount {
		if layout.GetOverlap(set, gateway) > 0 {
			members = append(members, gateway)
		}
	}
	return members
}

func TestSetsOfFourShards(t *testing.T) {
	for gatewayCount, expected := range map[int][][]int{
		11: {{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}},
		12: {{0, 1, 2, 3, 4, 5}, {6, 7, 8, 9, 10, 11}},
		17: {{0, 1, 2, 3, 4, 5, 6, 7, 8}, {8, 9, 10, 11, 12, 13, 14, 15, 16}},
		25: {{0, 1, 2, 3, 4, 5, 6}, {6, 7, 8, 9, 10, 11, 12}, {12, 13, 14, 15, 16, 17, 18}, {18, 19, 20, 21, 22, 23, 24}},
	} {
		layout := Layout{gatewayCount, 4}
		require.Equal(t, len(expected), layout.CountSets())
		for set, members := range expected {
			require.Equal(t, members, listMembers(layout, set), "%d gateways", gatewayCount)
		}
	}
}

func TestEveryGatewayHasAnEqualLoadAndEverySetItsMinimumSize(t *testing.T) {
	for gatewayCount := 1; gatewayCount <= 40; gatewayCount++ {
		for _, shardCount := range []int{1, 2, 3, 4, 5, 7, 12, 29, 64} {
			layout, loads := Layout{gatewayCount, shardCount}, make([]float64, gatewayCount)
			for shard := range shardCount {
				set, size := layout.GetSet(shard), 0.0
				members := listMembers(layout, set)
				for _, gateway := range members {
					size += layout.GetOverlap(set, gateway)
				}
				require.Greater(t, size+1e-9, float64(min(minSetSize, gatewayCount)), "%+v", layout)
				for _, gateway := range members {
					loads[gateway] += layout.GetOverlap(set, gateway) / size
				}
			}
			for _, load := range loads {
				require.InDelta(t, float64(shardCount)/float64(gatewayCount), load, 1e-9, "%+v", layout)
			}
		}
	}
}
