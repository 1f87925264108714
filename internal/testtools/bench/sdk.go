package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const (
	// auditTimeout is longer than attemptTimeout, because an audit reads every account.
	auditTimeout    = 30 * time.Second
	remoteNodeCount = 3
)

// sdkCluster holds one SDK client per region. It serves every other purpose than the load, with all interfaces.
type sdkCluster struct {
	ctx     context.Context
	clients []*client.Client
}

// selectEndpoints returns the nodes that a part calls. One that is limited to a region sends only a few retries and
// reads to the others, so it keeps remoteNodeCount of their nodes. The collector needs all nodes for their status.
func selectEndpoints(endpoints *client.Endpoints, part PartOptions) *client.Endpoints {
	selected := *endpoints
	selected.Regions = maps.Clone(endpoints.Regions)
	for name, region := range endpoints.Regions {
		if nodes := listEntryNodes(region); part.isRemote(name) && len(region.Nodes) > remoteNodeCount {
			first := part.Index * remoteNodeCount % len(nodes)
			selected.Regions[name] = client.RegionEndpoints{Nodes: slices.Concat(nodes, nodes)[first:][:min(remoteNodeCount, len(nodes))]}
		}
	}
	return &selected
}

func (o *PartOptions) isRemote(region string) bool {
	return o.Index > 0 && o.Region != "" && o.Region != region
}

func dialRegion(options *Options, region string) (*client.Client, error) {
	var batchInterval time.Duration
	if !options.AcceptsPace {
		batchInterval = max(options.BatchInterval, time.Nanosecond)
	}
	var failoverRegions []string
	if successor, isRetiring := options.Successors[region]; isRetiring {
		failoverRegions = []string{successor}
	}
	// One client stands for many customers, so a token of its own would make each wait for the others' writes.
	return client.New(options.Endpoints, client.Options{
		Region: region, Timeout: attemptTimeout + responseGrace, AttemptTimeout: attemptTimeout, DisableConsistencyToken: true,
		DisableLeaderRouting: options.DisableLeaderRouting || options.Part.isRemote(region),
		BatchInterval:        batchInterval, SilenceTimeout: options.SilenceTimeout, FailoverRegions: failoverRegions,
	})
}

func dialCluster(ctx context.Context, options *Options) (*sdkCluster, error) {
	cluster := &sdkCluster{ctx: ctx}
	for _, region := range options.Endpoints.ListRegions() {
		regionClient, err := dialRegion(options, region)
		if err != nil {
			cluster.closeConnections()
			return nil, fmt.Errorf("region %s: %w", region, err)
		}
		cluster.clients = append(cluster.clients, regionClient)
	}
	return cluster, nil
}

func (c *sdkCluster) closeConnections() {
	for _, regionClient := range c.clients {
		_ = regionClient.Close() // No answer is needed any more.
	}
}

func (c *sdkCluster) sendOperations(region int, operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	submitOperations(c.ctx, c.clients[region], operations, consistencyToken, done)
}

func submitOperations(ctx context.Context, target *client.Client, operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	options := client.SubmitOptions{ConsistencyToken: consistencyToken, Timeout: attemptTimeout + responseGrace}
	target.Submit(ctx, operations, options, func(index int, result *pb.Result, err error) {
		if err != nil {
			result = newErrorResult(getErrorCode(err), err)
		}
		done(index, result)
	})
}

func (c *sdkCluster) getAudit(ctx context.Context, region int, timeout time.Duration) (*pb.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, min(timeout, auditTimeout))
	defer cancel()
	return c.clients[region].GetAudit(ctx)
}

// getErrorCode converts an error of the SDK.
func getErrorCode(err error) codes.Code {
	switch {
	case errors.Is(err, client.ErrConflict):
		return codes.AlreadyExists
	case errors.Is(err, client.ErrNotFound):
		return codes.NotFound
	case errors.Is(err, client.ErrInvalid):
		return codes.InvalidArgument
	case errors.Is(err, client.ErrUnauthorized):
		return codes.PermissionDenied
	default:
		return codes.Unavailable
	}
}

func parseError(err error) checker.Outcome { return checker.ParseCode(getErrorCode(err)) }

func newErrorResult(code codes.Code, err error) *pb.Result {
	return &pb.Result{Response: &pb.Result_Error{Error: &pb.OperationError{Code: int32(code), Message: err.Error()}}}
}
