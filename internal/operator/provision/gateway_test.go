package provision

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

func TestGatewaysGetNoReplicasShardsOrWitness(t *testing.T) {
	var text strings.Builder
	for index := range 3 {
		fmt.Fprintf(&text, "us 10.0.0.%d\nus 10.0.1.%d gateway\neu 10.1.0.%d\n", index+1, index+1, index+1)
	}
	for index := range 20 {
		fmt.Fprintf(&text, "eu 10.1.1.%d gateway\n", index+1)
	}
	hosts, err := ParseHosts(text.String())
	require.NoError(t, err)
	cluster, err := NewCluster(hosts, 0)
	require.NoError(t, err)
	directory := t.TempDir()
	_, err = Write(directory, cluster)
	require.NoError(t, err)
	cluster, err = config.Load(GetConfigPath(directory))
	require.NoError(t, err)

	require.Equal(t, minDefaultShardCount, cluster.ShardCount)
	require.Equal(t, []int{1, 3, 5}, cluster.Regions[0].ListGateways())
	require.Len(t, cluster.Regions[1].ListGateways(), 20)
	nodes := cluster.Regions[0].Nodes
	require.Equal(t, []string{"us-3", "us-gateway-3", "us-witness"}, []string{nodes[4].Name, nodes[5].Name, nodes[6].Name})
	require.Equal(t, "10.0.0.3:7001", nodes[6].PeerAddress)
	require.Equal(t, nodes[4].Zone, nodes[6].Zone)
	for _, groups := range cluster.PlaceAllGroups() {
		for _, members := range groups {
			for _, member := range members {
				require.False(t, cluster.IsGateway(member))
			}
		}
	}
	next := cluster.NewRegionSuccessor(1)
	require.Empty(t, next.PlanMoves(1, 10), "a rebalance must not use gateways")
}

func TestGatewaysDoNotCountAsZones(t *testing.T) {
	hosts, err := ParseHosts("us 10.0.0.1\nus 10.0.0.2\nus 10.0.0.3 gateway")
	require.NoError(t, err)
	cluster, err := NewCluster(hosts, 0)
	require.NoError(t, err)
	require.ErrorContains(t, ValidateNew(cluster), "has 2 active nodes for replicas in 2 zones")

	_, err = ParseHost("us 10.0.0.1 gateway witness")
	require.ErrorContains(t, err, "expected at most one of them")
}
