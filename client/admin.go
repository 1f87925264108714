package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// CallNode calls call with the plain gRPC client of the node at address, on a connection of its own and without
// retries. It is for administration, where it matters which node answers.
func CallNode(ctx context.Context, endpoints *Endpoints, address string, call func(context.Context, pb.LedgerClient) error) error {
	connection, err := newConnection(address, "", endpoints, newRevocationSet(endpoints.RevokedCertificates))
	if err != nil {
		return fmt.Errorf("connect to %s: %w", address, err)
	}
	return errors.Join(call(ctx, pb.NewLedgerClient(plainErrorChannel{connection})), connection.close())
}

// plainErrorChannel makes unary calls fail with a plainStatusError.
type plainErrorChannel struct{ grpc.ClientConnInterface }

func (c plainErrorChannel) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if err := c.ClientConnInterface.Invoke(ctx, method, request, response, options...); err != nil {
		return plainStatusError{status.Convert(err)}
	}
	return nil
}

// plainStatusError is a gRPC status whose text lacks the prefix "rpc error: code = ...".
type plainStatusError struct{ status *status.Status }

func (e plainStatusError) Error() string { return e.status.Message() }

func (e plainStatusError) GRPCStatus() *status.Status { return e.status }

// ListConfigurationChanges returns the newest changes of the configuration, oldest first. A read token suffices.
func (c *Client) ListConfigurationChanges(ctx context.Context, options ...CallOption) ([]*pb.ConfigurationChange, error) {
	request := new(pb.ListConfigurationChangesRequest)
	response, err := callUnary(ctx, c, pb.LedgerClient.ListConfigurationChanges, request, c.options.AttemptTimeout, options)
	return response.GetChanges(), err
}

// MaxReplayBatchSize is the limit on the writes in one call of [Client.ReplayWrites].
const MaxReplayBatchSize = 1000

// ReplayWrites brings back writes that were answered before a restore, and returns one result for each. It is idempotent,
// and needs an admin token. [Options.AttemptTimeout] does not apply.
func (c *Client) ReplayWrites(ctx context.Context, writes []*pb.AnsweredWrite, options ...CallOption) ([]*pb.ReplayResult, error) {
	response, err := callUnary(ctx, c, pb.LedgerClient.ReplayWrites, &pb.ReplayWritesRequest{Writes: writes}, 0, options)
	return response.GetResults(), err
}
