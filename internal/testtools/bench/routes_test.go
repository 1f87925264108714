package bench

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// routingConnection answers GetGatewayRoutes with its routes, or fails if it has none.
type routingConnection struct {
	channelConnection
	routes []string
}

func (c routingConnection) fetchRoutes(uint64) (*pb.GatewayRoutes, error) {
	if c.routes == nil {
		return nil, errors.New("connection refused")
	}
	return &pb.GatewayRoutes{Gateways: c.routes, RefreshMs: 1500}, nil
}

func TestPlainClientUsesOnlyTheRoutesThatAnswer(t *testing.T) {
	names := []string{"second", "down", "unknown", "first"}
	first, second := &unaryNode{connection: routingConnection{routes: names}}, &unaryNode{connection: routingConnection{routes: names}}
	follower := routeFollower{gateways: map[string]*unaryNode{"first": first, "second": second, "down": {connection: routingConnection{}}}}
	require.Equal(t, routesRetryDelay, follower.refreshRoutes(follower.gateways["down"]))
	require.Equal(t, 1500*time.Millisecond, follower.refreshRoutes(first))
	for number := range 50 {
		accountID := fmt.Sprint("us.", number)
		expected := []*unaryNode{second, nil, nil, first}[ids.GetShard(accountID, len(names))]
		for _, operation := range []*pb.Operation{
			{Request: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: accountID, To: "us.payee"}}},
			{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: accountID}}},
			{Request: &pb.Operation_CreateTransaction{CreateTransaction: &pb.CreateTransactionRequest{Legs: []*pb.Leg{{From: accountID}}}}},
		} {
			require.Same(t, expected, follower.findGateway(operation), "%v", operation)
		}
	}
}
