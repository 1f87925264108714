package client_test

import (
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

// scriptedRegion has one node, which confirms every write unless the region is closed. Its lists have two pages.
type scriptedRegion struct {
	*clienttest.Node
	isClosed, isDraining atomic.Bool
	// receivedIDs has the IDs of all attempts as keys.
	receivedIDs sync.Map
	pageCount   atomic.Int32
}

func startRegions(t *testing.T, names ...string) (endpoints *client.Endpoints, regions []*scriptedRegion) {
	endpoints = &client.Endpoints{Token: clienttest.Token, Regions: map[string]client.RegionEndpoints{}}
	for _, name := range names {
		region := &scriptedRegion{Node: &clienttest.Node{Name: name + "-1"}}
		region.HandleOperation = func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			if region.receivedIDs.Store(clienttest.GetWriteID(operation), nil); region.isClosed.Load() {
				return clienttest.NewErrorResult(codes.Unavailable, "the region is closed")
			}
			return clienttest.Confirm(batch, operation)
		}
		region.HandleUnary = func(_ context.Context, request any) (any, error) {
			switch request := request.(type) {
			case *pb.ListHoldsRequest:
				region.pageCount.Add(1)
				return &pb.ListHoldsResponse{Holds: []*pb.Hold{{Id: name}}, NextPageToken: map[string]string{"": "second"}[request.PageToken]}, nil
			case *pb.ListChangesRequest:
				return &pb.ListChangesResponse{NextCursor: name}, nil
			default:
				status := &pb.NodeStatus{Region: name, Ready: true, Closed: region.isClosed.Load()}
				if region.isDraining.Load() {
					status.RegionStates = map[string]string{name: "draining"}
				}
				return status, nil
			}
		}
		maps.Copy(endpoints.Regions, clienttest.StartNodes(t, name, region.Node).Regions)
		regions = append(regions, region)
	}
	return endpoints, regions
}

func openFailoverClient(t *testing.T, endpoints *client.Endpoints, failoverRegions ...string) *client.Client {
	ledger, err := client.New(endpoints, client.Options{Region: "us", FailoverRegions: failoverRegions, FailoverTimeout: 200 * time.Millisecond, Timeout: testTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	return ledger
}

func TestFailoverKeepsTheIDOfASentWrite(t *testing.T) {
	for name, startOutage := range map[string]func(*scriptedRegion) (end func()){
		"paused": (*scriptedRegion).Pause,
		"closed": func(region *scriptedRegion) func() {
			region.isClosed.Store(true)
			return func() { region.isClosed.Store(false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			endpoints, regions := startRegions(t, "us", "sa", "eu")
			regions[1].Stop()
			ledger := openFailoverClient(t, endpoints, "sa", "eu")
			waitUntil(t, func() bool {
				response, err := ledger.Deposit(t.Context(), "us.a", 1)
				return err == nil && strings.HasPrefix(response.GetId(), "us.")
			})
			endOutage := startOutage(regions[0])
			sent, err := ledger.Deposit(t.Context(), "us.a", 1)
			require.NoError(t, err)
			require.Regexp(t, `^us\.`, sent.GetId())
			for _, region := range []*scriptedRegion{regions[0], regions[2]} {
				_, hasReceived := region.receivedIDs.Load(sent.GetId())
				require.True(t, hasReceived, region.Name)
			}
			later, err := ledger.Deposit(t.Context(), "us.a", 1)
			require.NoError(t, err)
			require.Regexp(t, `^eu\.`, later.GetId())
			require.Regexp(t, `^eu\.`, ledger.MintID())

			endOutage()
			waitUntil(t, func() bool { return ledger.GetCurrentRegion() == "us" })
		})
	}
}

func TestFirstWriteWaitsForAnAvailableRegion(t *testing.T) {
	endpoints, regions := startRegions(t, "us", "sa", "eu")
	regions[0].isClosed.Store(true)
	regions[1].isDraining.Store(true)
	response, err := openFailoverClient(t, endpoints, "sa", "eu").Deposit(t.Context(), "us.a", 1)
	require.NoError(t, err)
	require.Regexp(t, `^eu\.`, response.GetId())
}

func TestDrainingRegionIsUsedWhileNoOtherIsAvailable(t *testing.T) {
	endpoints, regions := startRegions(t, "us", "eu")
	regions[0].isDraining.Store(true)
	regions[1].isClosed.Store(true)
	ledger := openFailoverClient(t, endpoints, "eu")
	for _, expectedRegion := range []string{"us", "eu", "us"} {
		regions[1].isClosed.Store(expectedRegion == "us")
		_, err := ledger.Deposit(t.Context(), "us.a", 1) // After a change, only a failed attempt starts a check.
		require.NoError(t, err)
		waitUntil(t, func() bool { return ledger.GetCurrentRegion() == expectedRegion })
		response, err := ledger.Deposit(t.Context(), "us.a", 1)
		require.NoError(t, err)
		require.Regexp(t, "^"+expectedRegion+`\.`, response.GetId())
	}
}

func TestFeedAndStartedListStayInTheirRegion(t *testing.T) {
	endpoints, regions := startRegions(t, "us", "eu")
	regions[0].isClosed.Store(true)
	ledger := openFailoverClient(t, endpoints, "eu")
	waitUntil(t, func() bool { return ledger.GetCurrentRegion() == "eu" })
	page, err := ledger.ListChanges(t.Context(), new(pb.ListChangesRequest))
	require.NoError(t, err)
	require.Equal(t, "us", page.GetNextCursor())

	for _, err := range ledger.IterateHolds(t.Context(), "us.a") {
		require.NoError(t, err)
		regions[0].isClosed.Store(false)
		waitUntil(t, func() bool { return ledger.GetCurrentRegion() == "us" })
	}
	require.EqualValues(t, 2, regions[1].pageCount.Load())
}

func TestNewRejectsBadFailoverRegions(t *testing.T) {
	endpoints, _ := startRegions(t, "us", "eu")
	for expected, regions := range map[string][]string{`has "ap"`: {"ap"}, `repeats "us"`: {"us"}, `repeats "eu"`: {"eu", "eu"}} {
		_, err := client.New(endpoints, client.Options{Region: "us", FailoverRegions: regions})
		require.ErrorContains(t, err, expected)
	}
}
