package admin

import (
	"context"
	"io"
	"log"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// TestCommandStopsAfterAConcurrentChange merges two changes of the same configuration, as nodes do when two commands start at once.
func TestCommandStopsAfterAConcurrentChange(t *testing.T) {
	const us, eu = 0, 1
	type change func(next *config.Cluster) error
	startRetirement := func(region, successor int) change {
		return func(next *config.Cluster) error { return next.StartRetirement(region, successor) }
	}
	startAddition := func(name string) change {
		return func(next *config.Cluster) error {
			_, err := next.AppendRegion(configtest.NewCluster(1, 6, 3, "us", "eu", name).Regions[2], "")
			return err
		}
	}
	startSplit := func(next *config.Cluster) error {
		*next = *next.NewRegionSuccessor(us)
		return next.PlaceChildGroups(us)
	}
	retireRegion := func(ctx context.Context, o *Operator) error { return o.RetireRegion(ctx, us, eu, false) }
	finishAddition := func(ctx context.Context, o *Operator) error { return o.FinishAddition(ctx, "me", false) }
	splitShards := func(ctx context.Context, o *Operator) error {
		_, err := o.findUnmetCommitCondition(ctx, 2)
		return err
	}
	for name, test := range map[string]struct {
		own, other    change
		runCommand    func(context.Context, *Operator) error
		expectedError string
	}{
		"retirement and retirement": {startRetirement(us, eu), startRetirement(eu, us), retireRegion, `region eu has the state "draining"`},
		"retirement and addition":   {startRetirement(us, eu), startAddition("me"), retireRegion, `region me has the state "preparing"`},
		"retirement and split":      {startRetirement(us, eu), startSplit, retireRegion, "region us has a pending split"},
		"addition and retirement":   {startAddition("me"), startRetirement(us, eu), finishAddition, `region us has the state "draining"`},
		"addition and split":        {startAddition("me"), startSplit, finishAddition, "region us has a pending split"},
		"replaced addition":         {startAddition("me"), startAddition("sa"), finishAddition, "replaced the addition of region me"},
		"split and retirement":      {startSplit, startRetirement(eu, us), splitShards, `region eu has the state "draining"`},
		"split and addition":        {startSplit, startAddition("me"), splitShards, `region me has the state "preparing"`},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := configtest.NewCluster(1, 6, 3, "us", "eu")
			own, other := cluster.NewSuccessor(), cluster.NewSuccessor()
			require.NoError(t, test.own(own))
			require.NoError(t, test.other(other))
			node := &clienttest.Node{Name: "us-1", HandleUnary: func(_ context.Context, request any) (any, error) {
				if _, isRead := request.(*pb.GetConfigurationRequest); isRead {
					return &pb.Configuration{Content: string(own.Merge(other).Encode())}, nil
				}
				return new(pb.ApplyConfigurationResponse), nil
			}}
			operator, err := Connect(t.Context(), clienttest.StartNodes(t, "us", node), log.New(io.Discard, "", 0))
			require.NoError(t, err)
			operator.Cluster = own
			for _, described := range []*config.Cluster{own, other} {
				for _, member := range described.IterateNodes() {
					operator.addresses[member.Name] = operator.addresses[node.Name]
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			require.ErrorContains(t, test.runCommand(ctx, operator), test.expectedError)
		})
	}
}
