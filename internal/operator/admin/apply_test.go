package admin

import (
	"cmp"
	"context"
	"io"
	"log"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/timing"
)

func TestAdminRevocationThatTheFirstNodeRejectsReachesNoOther(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	cluster.AddToken("first", config.ScopeAdmin)
	cluster.AddToken("second", config.ScopeAdmin)
	var applyCount atomic.Int64
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	for index, node := range nodes {
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			if _, isRead := request.(*pb.GetConfigurationRequest); isRead {
				return &pb.Configuration{Content: string(cluster.Encode())}, nil
			}
			if index == 0 && applyCount.Load() == 0 {
				return nil, clienttest.NewDetailedError(codes.FailedPrecondition, "it is the last admin token", &pb.ErrorDetails{Cause: pb.ErrorCause_last_admin_token})
			}
			applyCount.Add(1)
			return new(pb.ApplyConfigurationResponse), nil
		}
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	next := operator.Cluster.NewSuccessor()
	next.Tokens = next.Tokens[:1]
	require.ErrorContains(t, operator.ApplyDurably(t.Context(), next), "last admin token")
	require.Zero(t, applyCount.Load())
}

func TestAnotherNodesAnswerConfirmsNothing(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	for _, node := range nodes {
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			if _, isRead := request.(*pb.GetConfigurationRequest); isRead {
				return &pb.Configuration{Content: string(cluster.Encode())}, nil
			}
			return new(pb.ApplyConfigurationResponse), nil
		}
	}
	endpoints := clienttest.StartNodes(t, "us", nodes...)
	endpoints.Regions["us"].Nodes[2].GRPC = endpoints.Regions["us"].Nodes[1].GRPC
	operator, err := Connect(t.Context(), endpoints, log.New(io.Discard, "", 0))
	require.NoError(t, err)
	require.NoError(t, operator.ApplyDurably(t.Context(), operator.Cluster.NewSuccessor()))
	require.Equal(t, []string{"us-3"}, operator.UnconfirmedNodes)
}

func TestLockedFileDelaysAChangeUntilTheCommandsTimeout(t *testing.T) {
	cluster := configtest.NewCluster(1, 3, 3, "us")
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	var failureCounts [3]atomic.Int64
	for index, node := range nodes {
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			if _, isRead := request.(*pb.GetConfigurationRequest); isRead {
				return &pb.Configuration{Content: string(cluster.Encode())}, nil
			}
			if failureCounts[index].Add(-1) >= 0 {
				return nil, clienttest.NewDetailedError(codes.DeadlineExceeded, "locked", &pb.ErrorDetails{Cause: pb.ErrorCause_file_locked})
			}
			return new(pb.ApplyConfigurationResponse), nil
		}
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	next := operator.Cluster.NewSuccessor()
	failureCounts[2].Store(2)
	require.NoError(t, operator.ApplyDurably(t.Context(), next))
	require.Empty(t, operator.UnconfirmedNodes)

	for index, count := range []int64{2, 2, 1000} {
		failureCounts[index].Store(count)
	}
	require.NoError(t, operator.Apply(t.Context(), next), "Apply waits only for the first node")
	require.Equal(t, []string{"us-3"}, operator.UnconfirmedNodes)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.NoError(t, operator.ApplyDurably(ctx, next))
	require.Equal(t, []string{"us-3"}, operator.UnconfirmedNodes)
}

func TestConfigurationIsExchangedOverASlowLink(t *testing.T) {
	t.Parallel()
	cluster := configtest.NewCluster(1, 3, 3, "us")
	for index := range config.MaxHistoryLength {
		cluster.History = append(cluster.History, config.Change{ID: uint64(index), Description: strings.Repeat("x", 150)})
	}
	var isSlow atomic.Bool
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	for index, node := range nodes {
		node.HandleUnary = func(ctx context.Context, request any) (any, error) {
			if isSlow.Load() && index == 2 {
				<-ctx.Done()
				return nil, ctx.Err() // Headers could still reach a client whose timer is late.
			}
			// The headers of a response arrive long before its end.
			if isSlow.Load() && (grpc.SendHeader(ctx, nil) != nil || !timing.WaitFor(ctx, callTimeout+100*time.Millisecond)) {
				return nil, ctx.Err()
			}
			if _, isRead := request.(*pb.GetConfigurationRequest); isRead {
				return &pb.Configuration{Content: string(cluster.Encode())}, nil
			}
			return new(pb.ApplyConfigurationResponse), nil
		}
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	isSlow.Store(true)
	startTime := time.Now()
	require.NoError(t, operator.Apply(t.Context(), operator.Cluster.NewSuccessor()))
	require.Equal(t, []string{"us-3"}, operator.UnconfirmedNodes)
	require.Less(t, time.Since(startTime), maxTransferTimeout/2, "the silent node gets no second attempt")
}

func TestANodeThatLacksThePreviousMembershipRejectsNoChange(t *testing.T) {
	outdated := configtest.NewCluster(1, 3, 3, "us")
	current := outdated.NewRegionSuccessor(0)
	current.Regions[0].Nodes = append(current.Regions[0].Nodes, config.Node{Name: "us-4", Zone: "a", State: config.NodeRemoved})
	var committed atomic.Pointer[config.Cluster]
	nodes := []*clienttest.Node{{Name: "us-1"}, {Name: "us-2"}, {Name: "us-3"}}
	for index, running := range []*config.Cluster{outdated, current, current} {
		nodes[index].HandleUnary = func(_ context.Context, request any) (any, error) {
			running := cmp.Or(committed.Load(), running)
			change, isChange := request.(*pb.Configuration)
			if !isChange {
				return &pb.Configuration{Content: string(running.Encode())}, nil
			}
			next, err := config.Parse([]byte(change.GetContent()))
			if err == nil {
				_, err = running.CheckRequest(next, 0)
			}
			if err != nil {
				return nil, status.Error(codes.FailedPrecondition, err.Error())
			}
			committed.Store(next)
			return new(pb.ApplyConfigurationResponse), nil
		}
	}
	operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", nodes...), log.New(io.Discard, "", 0))
	require.NoError(t, err)
	next := operator.Cluster.NewRegionSuccessor(0)
	next.Regions[0].Nodes = append(next.Regions[0].Nodes, config.Node{Name: "us-5", Zone: "a", State: config.NodeRemoved})
	require.NoError(t, operator.Apply(t.Context(), next))
	require.Equal(t, outdated.Regions[0].Version+2, committed.Load().Regions[0].Version)
}

func TestRemovalOfANodeReachesACutOffRegion(t *testing.T) {
	const spare = 6
	cluster := configtest.NewCluster(1, spare+1, 3, "us", "eu")
	var mutex sync.Mutex
	running, endpoints := []*config.Cluster{cluster, cluster}, new(client.Endpoints)
	for region, name := range []string{"us", "eu"} {
		var nodes []*clienttest.Node
		for _, node := range cluster.Regions[region].Nodes {
			nodes = append(nodes, &clienttest.Node{Name: node.Name, HandleUnary: func(ctx context.Context, request any) (any, error) {
				mutex.Lock()
				defer mutex.Unlock()
				applied, isApplied := request.(*pb.Configuration)
				if !isApplied {
					return &pb.Configuration{Content: string(running[region].Encode())}, nil
				}
				next, err := config.Parse([]byte(applied.GetContent()))
				if err == nil && (region == 0 || len(metadata.ValueFromIncomingContext(ctx, config.RelayHeader)) > 0) {
					running[region] = running[region].Merge(next)
				}
				return new(pb.ApplyConfigurationResponse), err
			}})
		}
		if started := clienttest.StartNodes(t, name, nodes...); region == 0 {
			endpoints = started
		} else {
			maps.Copy(endpoints.Regions, started.Regions)
		}
	}
	operator, err := Connect(t.Context(), endpoints, log.New(io.Discard, "", 0))
	require.NoError(t, err)
	next := operator.Cluster.NewRegionSuccessor(0)
	next.Regions[0].Nodes[spare].State = config.NodeRemoved
	require.NoError(t, operator.Apply(t.Context(), next))
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, config.NodeRemoved, running[1].Regions[0].Nodes[spare].State)
}
