package sim

import (
	"slices"
	"time"

	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// deadlineSlack covers a request's wait for the event loop, and the wait of its timer for a tick.
	deadlineSlack = 60 * time.Millisecond
	// clientDelay is the time from a node's answer to the client.
	clientDelay = 100 * time.Microsecond
)

// call is one attempt of a request at one node.
type call struct {
	target  *node
	attempt checker.Attempt
	// handle is nil once the call has ended.
	handle func(checker.Attempt, *wire.Response)
}

// sendRequest sends request to target and calls handle exactly once, in an event of its own.
func (s *simulation) sendRequest(target *node, request *wire.Request, timeout time.Duration, handle func(checker.Attempt, *wire.Response)) {
	request.TimeoutMs = uint32(timeout.Milliseconds())
	pending := &call{target, checker.Attempt{Region: target.id.Region(), SentAt: s.now, Timeout: timeout}, handle}
	s.client.callCount++
	p := target.process
	if p == nil {
		pending.abort()
		return
	}
	p.calls = append(p.calls, pending)
	send := p.submitRequest
	if p.processor != nil && s.options.ClientCount > 0 {
		send = p.sendOnStream
	} else if p.processor != nil {
		send = p.sendUnary
	}
	send(request, func(response *wire.Response) {
		if pending.handle == nil && !p.isAlive() {
			return // The answer was on its way when the connection broke.
		} else if pending.handle == nil {
			failRun("%s answered {%v} twice", target.name, request)
		}
		pending.finish(response)
	})
}

func (p *process) submitRequest(request *wire.Request, done responseHandler) {
	p.enqueueInput(func() {
		if p.s.operator.addition.lacksRegion(p.host.Cluster) && request.Operation != wire.Operation_STATUS {
			done(wire.NewFailure(wire.Code_UNAVAILABLE, "the request may name a region that the node's API would reject"))
		} else {
			p.host.Submit(request, 0, func(_ int, response *wire.Response) { done(response) })
		}
	})
}

func (c *call) finish(response *wire.Response) {
	s, handle := c.target.s, c.handle
	c.handle = nil
	if c.target.pausedUntil > c.attempt.SentAt {
		c.attempt.Timeout = 0
	}
	var cluster *config.Cluster
	if p := c.target.process; p != nil && p.host != nil {
		cluster = p.host.Cluster
	}
	s.scheduleAfter(clientDelay, func() {
		s.client.callCount--
		s.resolveOverdueHold(response)
		// The checker counts equal times as concurrent, and a request that handle sends must count as later.
		c.attempt.AnsweredAt = s.now - time.Nanosecond
		if cluster != nil && !s.operator.addition.lacksRegion(cluster) {
			s.regions[c.attempt.Region].adoptConfiguration(cluster, c.attempt.Region)
		}
		handle(c.attempt, response)
	})
}

// adoptConfiguration makes the region's converter render consistency tokens like the server of a node with cluster.
func (r *region) adoptConfiguration(cluster *config.Cluster, index int) {
	if cluster != r.converterCluster {
		r.converterCluster, *r.converter = cluster, *server.NewConverter(cluster, index)
	}
}

// abort ends the call as a broken connection does.
func (c *call) abort() {
	if c.handle != nil {
		c.finish(&wire.Response{Code: wire.Code_UNAVAILABLE, Message: "the node is down"})
	}
}

// sweepCalls drops the calls that have ended, and fails the run if the Host has forgotten one.
func (p *process) sweepCalls() {
	p.calls = slices.DeleteFunc(p.calls, func(pending *call) bool {
		attempt := &pending.attempt
		if pending.handle != nil && p.s.now > max(attempt.SentAt, p.pausedUntil)+attempt.Timeout+time.Second {
			failRun("%s has not answered a request sent at %v with timeout %v", p.name, attempt.SentAt, attempt.Timeout)
		}
		return pending.handle == nil
	})
}

// callNode is sendRequest for sequential code: it blocks until the answer.
func (s *simulation) callNode(target *node, request *wire.Request) (response *wire.Response) {
	s.sendRequest(target, request, server.DefaultTimeout, func(_ checker.Attempt, answer *wire.Response) { response = answer })
	s.runUntil(time.Hour, func() bool { return response != nil })
	return response
}

func (s *simulation) drawServer(region int) *node {
	return drawElement(s.random, s.regions[region].servers...)
}

func (s *simulation) selectServer(region int, accountID string) *node {
	if !s.options.RouteToLeaders {
		return s.drawEntryNode(region)
	}
	home := s.regions[region]
	shards := ids.ShardMap{InitialCount: s.cluster.GetInitialShardCount(), Count: s.cluster.CountRegionShards(region)}
	return home.nodes[home.placement[shards.GetShard(accountID)][0].Index()]
}

// sendOperation sends an API operation to a node of a region, through the server's own conversions.
func (s *simulation) sendOperation(
	region int, operation *pb.Operation, token string, timeout time.Duration, handle func(checker.Attempt, *pb.Result),
) {
	region = s.getServingRegion(region)
	converter, request := s.regions[region].converter, s.newRequest(token)
	requireValid(converter.ConvertOperation(operation, request))
	s.authenticateRequest(request)
	target := s.selectClientGateway(s.regions[region], request)
	if target == nil {
		target = s.selectServer(region, request.Account)
	}
	s.sendRequest(target, request, timeout, func(attempt checker.Attempt, response *wire.Response) {
		result := new(pb.Result)
		switch err := server.ConvertError(response); {
		case err != nil:
			result.Response = &pb.Result_Error{Error: &pb.OperationError{Code: int32(status.Code(err)), Message: response.GetMessage(), Details: response.GetDetails()}}
		case request.GetOperation() == wire.Operation_GET_ACCOUNT:
			result.Response = &pb.Result_Account{Account: converter.RenderAccount(request, response)}
		case request.GetOperation() == wire.Operation_GET_PAYMENT:
			result.Response = &pb.Result_Payment{Payment: converter.RenderPayment(request, response)}
		default:
			result.Response = &pb.Result_Write{Write: converter.RenderWrite(request, response)}
			s.checkTokenName(request, result.GetWrite())
		}
		handle(attempt, result)
	})
}

func (s *simulation) newRequest(token string) *wire.Request {
	requireValid(s.regions[0].converter.ValidateToken("consistency_token", token))
	return &wire.Request{ConsistencyToken: token}
}

func requireValid(err error) {
	if err != nil {
		failRun("the simulator built an invalid request: %w", err)
	}
}

// blockingCluster implements checker.Cluster by running events until the answer.
type blockingCluster struct{ s *simulation }

func (c blockingCluster) Execute(region int, operations []*pb.Operation) []*pb.Result {
	results, pendingCount := make([]*pb.Result, len(operations)), len(operations)
	for index, operation := range operations {
		c.s.sendOperation(region, operation, "", server.DefaultTimeout, func(_ checker.Attempt, result *pb.Result) {
			results[index] = result
			pendingCount--
		})
	}
	c.s.logger.Info("batch", "region", region, "operation_count", len(operations))
	c.s.runUntil(time.Hour, func() bool { return pendingCount == 0 })
	return results
}

func (c blockingCluster) ListEntries(region int, source *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error) {
	converter, request := c.s.regions[region].converter, new(wire.Request)
	requireValid(converter.ConvertListEntries(source, request))
	response := c.s.callNode(c.s.drawEntryNode(region), request)
	return converter.RenderEntries(request, response), server.ConvertError(response)
}

func (c blockingCluster) GetAudit(region int) (*pb.Audit, error) {
	if c.s.operator.addition.isUnopened(region) {
		region = 0
	}
	response := c.s.callNode(c.s.drawEntryNode(region), &wire.Request{Operation: wire.Operation_AUDIT})
	return response.GetAudit(), server.ConvertError(response)
}

func (c blockingCluster) Now() time.Duration           { return c.s.now }
func (c blockingCluster) Sleep(duration time.Duration) { c.s.runFor(duration) }
