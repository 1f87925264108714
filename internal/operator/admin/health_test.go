package admin

import (
	"context"
	"log"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

type statusesByName = map[string]*pb.NodeStatus

// newHealthyStatuses describes three nodes with one shard, where us-1 leads both groups.
func newHealthyStatuses() statusesByName {
	statuses := statusesByName{}
	for name, role := range map[string]string{"us-1": "leader", "us-2": "follower", "us-3": "follower"} {
		statuses[name] = &pb.NodeStatus{Name: name, Ready: true, Replicas: []*pb.ReplicaStatus{
			{Group: "shard-0", Role: role, Placed: true, AppliedIndex: 10},
			{Group: "coordinator", Role: role, Placed: true, AppliedIndex: 10},
		}}
	}
	return statuses
}

func TestHealthCheckNamesTheUnmetCondition(t *testing.T) {
	for expected, change := range map[string]func(statusesByName){
		"us-2 does not answer":                 func(s statusesByName) { delete(s, "us-2") },
		"us-3 is not ready":                    func(s statusesByName) { s["us-3"].Ready = false },
		"coordinator has no replica on us-2":   func(s statusesByName) { s["us-2"].Replicas = s["us-2"].Replicas[:1] },
		"shard-0 has the role learner on us-3": func(s statusesByName) { s["us-3"].Replicas[0].Role = "learner" },
		"shard-0 has no leader":                func(s statusesByName) { s["us-1"].Replicas[0].Placed = false },
		"us-2 is still repairing":              func(s statusesByName) { s["us-2"].Counters = map[string]uint64{"pending_repairs": 1} },
		"us-2 has a replica that differs":      func(s statusesByName) { s["us-2"].Counters = map[string]uint64{"replica_mismatches": 1} },
		"us-2 receives no messages from 1":     func(s statusesByName) { s["us-2"].Counters = map[string]uint64{"silent_peers": 1} },
	} {
		check, statuses := HealthCheck{Cluster: configtest.NewCluster(1, 3, 3, "us")}, newHealthyStatuses()
		require.Empty(t, check.FindUnmetCondition(statuses))
		change(statuses)
		require.Contains(t, check.FindUnmetCondition(statuses), expected)
	}
}

func TestFollowersMustReachTheLeadersFirstReportedIndex(t *testing.T) {
	check, statuses := HealthCheck{Cluster: configtest.NewCluster(1, 3, 3, "us")}, newHealthyStatuses()
	leader, follower := statuses["us-1"].Replicas[0], statuses["us-2"].Replicas[0]
	follower.AppliedIndex = 9
	require.Equal(t, "shard-0 is at index 9 of 10 on us-2", check.FindUnmetCondition(statuses))
	leader.AppliedIndex, follower.AppliedIndex = 20, 10
	require.Empty(t, check.FindUnmetCondition(statuses))
}

// cancelingWriter cancels a context on the first write.
type cancelingWriter struct{ cancel context.CancelFunc }

func (w cancelingWriter) Write(data []byte) (int, error) {
	w.cancel()
	return len(data), nil
}

func startHealthyNodes(t *testing.T) *client.Endpoints {
	configuration := &pb.Configuration{Content: string(configtest.NewCluster(1, 3, 3, "us").Encode())}
	var nodes []*clienttest.Node
	for _, name := range []string{"us-1", "us-2", "us-3"} {
		nodes = append(nodes, &clienttest.Node{Name: name, HandleUnary: func(_ context.Context, request any) (any, error) {
			if _, isStatus := request.(*pb.GetStatusRequest); isStatus {
				return newHealthyStatuses()[name], nil
			}
			return configuration, nil
		}})
	}
	return clienttest.StartNodes(t, "us", nodes...)
}

// waitUntilFirstProgress returns the error of a WaitUntilHealthy that ends at its first progress message.
func waitUntilFirstProgress(t *testing.T, endpoints *client.Endpoints) error {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	operator, err := Connect(ctx, endpoints, log.New(cancelingWriter{cancel}, "", 0))
	require.NoError(t, err)
	return operator.WaitUntilHealthy(ctx, 0)
}

func TestWaitUntilHealthyReportsTheConnectionError(t *testing.T) {
	t.Parallel()
	endpoints := startHealthyNodes(t)
	// An https URL selects TLS, which the node does not serve.
	endpoint := &endpoints.Regions["us"].Nodes[0]
	endpoint.HTTP = "https://" + endpoint.GRPC
	err := waitUntilFirstProgress(t, endpoints)
	require.ErrorContains(t, err, "us-1 does not answer: get status from "+endpoint.GRPC)
	require.ErrorContains(t, err, "handshake failed")
}

func TestWaitUntilHealthyRejectsTheStatusOfAnotherNode(t *testing.T) {
	t.Parallel()
	endpoints := startHealthyNodes(t)
	require.NoError(t, waitUntilFirstProgress(t, endpoints))
	nodes := endpoints.Regions["us"].Nodes
	nodes[2].GRPC = nodes[1].GRPC
	require.ErrorContains(t, waitUntilFirstProgress(t, endpoints), `the node at that address is "us-2"`)
}

func TestOnlyWarmReplicaMustNotStop(t *testing.T) {
	statuses, warming := newHealthyStatuses(), map[string]uint64{"warming_replicas": 1}
	findCondition := func(stoppingNode string) string {
		check := HealthCheck{Cluster: configtest.NewCluster(1, 3, 3, "us"), StoppingNode: stoppingNode}
		return check.FindUnmetCondition(statuses)
	}
	statuses["us-2"].Counters = warming
	require.Empty(t, findCondition("us-1"))
	statuses["us-3"].Counters = warming
	require.Equal(t, "shard-0 has no replica besides that on us-1 that has filled its caches", findCondition("us-1"))
	require.Empty(t, findCondition("us-2"))
	require.Empty(t, findCondition(""))
}
