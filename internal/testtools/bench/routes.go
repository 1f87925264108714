package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// routesRetryDelay follows a call of GetGatewayRoutes that has failed.
const routesRetryDelay = 250 * time.Millisecond

// routeFollower keeps a unaryClient's gateway for each shard, as GetGatewayRoutes advises.
type routeFollower struct {
	clientID uint64
	// gateways has all of the region's by name. A connection dials at its first request.
	gateways map[string]*unaryNode
	// routes has nil for a gateway that the endpoints lack, or that has not answered.
	routes        atomic.Pointer[[]*unaryNode]
	stopFollowing context.CancelFunc
}

// findGateway returns the gateway for operation, or nil.
func (f *routeFollower) findGateway(operation *pb.Operation) *unaryNode {
	routes := f.getRoutes()
	if len(routes) == 0 {
		return nil
	}
	return routes[ids.GetShard(getRoutingAccount(operation), len(routes))]
}

func (f *routeFollower) getRoutes() []*unaryNode {
	if routes := f.routes.Load(); routes != nil {
		return *routes
	}
	return nil
}

// getRoutingAccount returns the account whose shard executes operation.
func getRoutingAccount(operation *pb.Operation) string {
	switch _, message := selectMethod(operation); message := message.(type) {
	case *pb.CreateTransactionRequest:
		return message.GetLegs()[0].GetFrom()
	case interface{ GetAccountId() string }:
		return message.GetAccountId()
	default:
		return operation.GetGetAccount().GetId()
	}
}

// followRoutes runs until ctx ends. It asks one of its gateways, and after a failure one of fallbackNodes.
func (f *routeFollower) followRoutes(ctx context.Context, fallbackNodes []*unaryNode, delay time.Duration) {
	for sleepFor(ctx, delay) {
		sources := fallbackNodes
		if routes := f.getRoutes(); len(routes) > 0 && delay != routesRetryDelay {
			sources = routes
		}
		delay = f.refreshRoutes(cmp.Or(sources[rand.IntN(len(sources))], fallbackNodes[0]))
	}
}

// refreshRoutes returns the time until the next refresh. It connects to a new gateway before any request goes there.
func (f *routeFollower) refreshRoutes(source *unaryNode) time.Duration {
	answer, err := source.connection.fetchRoutes(f.clientID)
	if err != nil {
		return routesRetryDelay
	}
	previous, routes := f.getRoutes(), make([]*unaryNode, len(answer.GetGateways()))
	for shard, name := range answer.GetGateways() {
		gateway := f.gateways[name]
		if gateway != nil && !slices.Contains(previous, gateway) && !slices.Contains(routes, gateway) {
			if _, err := gateway.connection.fetchRoutes(f.clientID); err != nil {
				continue
			}
		}
		routes[shard] = gateway
	}
	f.routes.Store(&routes)
	return time.Duration(answer.GetRefreshMs()) * time.Millisecond
}

func formatRoutesPath(clientID uint64) string {
	return fmt.Sprint("gateway-routes?client_id=", clientID)
}

func parseJSONRoutes(content []byte) (*pb.GatewayRoutes, error) {
	routes := new(pb.GatewayRoutes)
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(content, routes); err != nil || routes.GetRefreshMs() == 0 {
		return nil, cmp.Or(err, errors.New(string(content)))
	}
	return routes, nil
}
