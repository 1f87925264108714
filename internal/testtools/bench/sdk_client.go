package bench

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// sdkClient is the loadClient of InterfaceSDK. It dials at its first operation.
type sdkClient struct {
	ctx context.Context
	// dialed is nil until dialOnce has succeeded.
	dialed   atomic.Pointer[client.Client]
	dialOnce func() error
}

func newSDKClient(ctx context.Context, options *Options, region string) *sdkClient {
	created := &sdkClient{ctx: ctx}
	created.dialOnce = sync.OnceValue(func() error {
		dialed, err := dialRegion(options, region)
		created.dialed.Store(dialed)
		return err
	})
	return created
}

// newSharedSDKClient sends the load through a client of the run's sdkCluster.
func newSharedSDKClient(ctx context.Context, dialed *client.Client) *sdkClient {
	created := &sdkClient{ctx: ctx}
	created.dialed.Store(dialed)
	return created
}

func (c *sdkClient) sendOperations(operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	if dialed := c.dialed.Load(); dialed != nil {
		submitOperations(c.ctx, dialed, operations, consistencyToken, done)
		return
	}
	go func() { // Dialing on the dispatcher's goroutine would delay the other clients.
		err := c.dialOnce()
		if err == nil {
			c.sendOperations(operations, consistencyToken, done)
			return
		}
		for index := range operations {
			done(index, newErrorResult(codes.Unavailable, err))
		}
	}()
}

func (c *sdkClient) openConnections(probe *pb.Operation) error {
	results := make(chan *pb.Result, 1)
	c.sendOperations([]*pb.Operation{probe}, "", func(_ int, result *pb.Result) { results <- result })
	return getProbeError(<-results)
}

func (c *sdkClient) closeConnections() {
	if dialed := c.dialed.Load(); dialed != nil {
		_ = dialed.Close() // No answer is needed any more.
	}
}
