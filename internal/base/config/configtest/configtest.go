// Package configtest builds cluster configurations for tests.
package configtest

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// NewCluster returns a valid configuration with nodeCount nodes per region, assigned to zoneCount zones in rotation.
// Its loopback addresses are placeholders: a test that opens sockets replaces them with its own listeners' addresses.
func NewCluster(shardCount, nodeCount, zoneCount int, regionNames ...string) *config.Cluster {
	cluster := &config.Cluster{ID: "test-cluster", ShardCount: shardCount, ClusterVersion: version.Latest}
	port := 0
	allocateAddress := func() string {
		port++
		return fmt.Sprintf("127.0.0.1:%d", port)
	}
	for _, name := range regionNames {
		region := config.Region{Name: name}
		for index := range nodeCount {
			region.Nodes = append(region.Nodes, config.Node{
				Name:        fmt.Sprintf("%s-%d", name, index+1),
				Zone:        fmt.Sprintf("zone-%d", index%zoneCount+1),
				PeerAddress: allocateAddress(),
				HTTPAddress: allocateAddress(),
				GRPCAddress: allocateAddress(),
			})
		}
		cluster.Regions = append(cluster.Regions, region)
	}
	return cluster
}

// AddGateways appends count gateways to a region of a result of NewCluster, and returns their IDs.
func AddGateways(cluster *config.Cluster, regionIndex, count int) (gateways []config.NodeID) {
	region := &cluster.Regions[regionIndex]
	for range count {
		id := config.NewNodeID(regionIndex, len(region.Nodes))
		formatAddress := func(port int) string { return fmt.Sprintf("127.1.%d.%d:%d", regionIndex, id.Index(), port) }
		region.Nodes = append(region.Nodes, config.Node{
			Name: fmt.Sprintf("%s-gateway-%d", region.Name, len(region.ListGateways())+1), Gateway: true,
			PeerAddress: formatAddress(1), HTTPAddress: formatAddress(2), GRPCAddress: formatAddress(3),
		})
		gateways = append(gateways, id)
	}
	return gateways
}
