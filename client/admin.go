package client

import (
	"context"
	"errors"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// CallNode calls call with the plain gRPC client of the node at address, on a connection of its own and without
// retries. It is for administration, where it matters which node answers.
func CallNode(ctx context.Context, endpoints *Endpoints, address string, call func(context.Context, pb.LedgerClient) error) error {
	connection, err := newConnection(address, endpoints)
	if err != nil {
		return fmt.Errorf("connect to %s: %w", address, err)
	}
	return errors.Join(call(ctx, connection), connection.close())
}
