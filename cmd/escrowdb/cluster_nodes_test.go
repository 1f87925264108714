package main

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/operator/admin"
)

func TestAddNodeUpdatesLocalFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	var running atomic.Pointer[pb.Configuration]
	handleUnary := func(_ context.Context, request any) (any, error) {
		if next, isApply := request.(*pb.Configuration); isApply {
			running.Store(next)
			return &pb.ApplyConfigurationResponse{}, nil
		}
		return running.Load(), nil
	}
	var nodes []*clienttest.Node
	for _, name := range []string{"us-1", "us-2", "us-3", "us-4"} {
		nodes = append(nodes, &clienttest.Node{Name: name, HandleUnary: handleUnary})
	}
	endpoints := clienttest.StartNodes(t, "us", nodes...)
	listed := endpoints.Regions["us"].Nodes
	endpoints.Regions["us"] = client.RegionEndpoints{Nodes: listed[:3]}
	require.NoError(t, endpoints.Save("endpoints.json"))
	original := initializeCluster(t)
	for index, endpoint := range listed[:3] {
		original.Regions[0].Nodes[index].GRPCAddress = endpoint.GRPC
	}
	running.Store(&pb.Configuration{Content: string(original.Encode())})

	line := "cluster add us-4 --no-rebalance --endpoints endpoints.json --config cluster/cluster.json --region us --zone a " +
		"--peer-address 127.0.0.4:7000 --http-address 127.0.0.4:7100 --grpc-address " + listed[3].GRPC
	// The second iteration repeats a command that was interrupted before it wrote the files.
	for range 2 {
		require.NoError(t, original.Save("cluster/cluster.json"))
		require.NoError(t, endpoints.Save("endpoints.json"))
		require.NoError(t, (&client.Endpoints{Token: "write", Regions: endpoints.Regions}).Save("application-endpoints.json"))
		_, err := runCommandLine(t, line)
		require.NoError(t, err)
		saved, err := os.ReadFile("cluster/cluster.json")
		require.NoError(t, err)
		require.Equal(t, running.Load().GetContent(), string(saved))
		updated, err := client.LoadEndpoints("endpoints.json")
		require.NoError(t, err)
		require.Equal(t, []client.NodeEndpoint{
			listed[0], listed[1], listed[2], {Name: "us-4", HTTP: "https://127.0.0.4:7100", GRPC: listed[3].GRPC},
		}, updated.Regions["us"].Nodes)
		application, err := client.LoadEndpoints("application-endpoints.json")
		require.NoError(t, err)
		require.Equal(t, &client.Endpoints{Token: "write", Regions: updated.Regions}, application)
	}

	_, err := runCommandLine(t, strings.Replace(line, ":7000", ":7002", 1))
	require.ErrorContains(t, err, `--peer-address is "127.0.0.4:7002", but node us-4 exists with "127.0.0.4:7000"`)
	_, err = runCommandLine(t, "cluster remove us-4 --region eu --endpoints endpoints.json")
	require.ErrorContains(t, err, `--region is "eu", but node us-4 is in region us`)
}

func TestListCurrentEndpoints(t *testing.T) {
	region := &config.Region{Nodes: []config.Node{
		{Name: "kept", GRPCAddress: "127.0.0.1:7200"},
		{Name: "removed", GRPCAddress: "127.0.0.2:7200", State: config.NodeRemoved},
		{Name: "added", GRPCAddress: "127.0.0.3:7200"},
		{Name: "witness", Witness: true},
	}}
	kept, removed, added := newNodeEndpoint(&region.Nodes[0]), newNodeEndpoint(&region.Nodes[1]), newNodeEndpoint(&region.Nodes[2])
	require.Equal(t, []client.NodeEndpoint{kept, added}, listCurrentEndpoints([]client.NodeEndpoint{kept, removed}, region))

	proxied := client.NodeEndpoint{Name: "kept", GRPC: "127.0.0.9:7200"}
	for _, listed := range [][]client.NodeEndpoint{nil, {kept}, {proxied, removed}} {
		require.Equal(t, listed, listCurrentEndpoints(listed, region))
	}
}

func TestRepeatedRemovalFindsTheTombstone(t *testing.T) {
	cluster := configtest.NewCluster(1, 4, 3, "us", "eu")
	removed := config.NewNodeID(1, 3)
	cluster.GetNode(removed).State = config.NodeRemoved
	for _, region := range []string{"", "eu"} {
		session := &adminSession{Operator: &admin.Operator{Cluster: cluster}}
		session.region = region
		id, err := session.findNodeToRemove("eu-4")
		require.NoError(t, err)
		require.Equal(t, removed, id)
	}
}
