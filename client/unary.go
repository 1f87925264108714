package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// MaxPageSize is the limit on the entries in one page.
const MaxPageSize = 1000

// BatchGetAccounts reads accounts from one snapshot, and returns them in the order of ids.
func (c *Client) BatchGetAccounts(ctx context.Context, ids []string, options ...CallOption) ([]*pb.Account, error) {
	request := &pb.BatchGetAccountsRequest{Ids: ids}
	response, err := callUnary(ctx, c, pb.LedgerClient.BatchGetAccounts, request, c.options.AttemptTimeout, options)
	return response.GetAccounts(), err
}

// ListEntries returns one page of the changes to an account's balance, in this region's order of arrival.
func (c *Client) ListEntries(
	ctx context.Context, request *pb.ListEntriesRequest, options ...CallOption,
) (*pb.ListEntriesResponse, error) {
	return callUnary(ctx, c, pb.LedgerClient.ListEntries, request, c.options.AttemptTimeout, options)
}

// GetAudit sums all accounts in one snapshot of the client's region. Since that takes time in proportion to the
// number of accounts, [Options.AttemptTimeout] does not apply.
func (c *Client) GetAudit(ctx context.Context, options ...CallOption) (*pb.Audit, error) {
	return callUnary(ctx, c, pb.LedgerClient.GetAudit, &pb.GetAuditRequest{}, 0, options)
}

// GetAuditAt is [Client.GetAudit] for the changes at or before cutOff. It also takes time in proportion to the changes since
// then; after a timeout, another call continues the work.
func (c *Client) GetAuditAt(ctx context.Context, cutOff time.Time, options ...CallOption) (*pb.Audit, error) {
	return callUnary(ctx, c, pb.LedgerClient.GetAudit, &pb.GetAuditRequest{Time: timestamppb.New(cutOff)}, 0, options)
}

// NodeReport is one node's answer to [Client.GetStatus]: a status or an error.
type NodeReport struct {
	Name   string
	Status *pb.NodeStatus
	Err    error
}

// GetStatus asks every node of the region once, concurrently, and returns the answers in the order of the endpoints.
// If ctx has no deadline, it waits for at most [Options.AttemptTimeout].
func (c *Client) GetStatus(ctx context.Context) []NodeReport {
	nodes := c.listCurrentNodes()
	reports := make([]NodeReport, len(nodes))
	c.requestStatuses(ctx, nodes, func(index int, report NodeReport) { reports[index] = report })
	return reports
}

// VisitStatuses is [Client.GetStatus] for monitoring: it calls visit, concurrently, as each answer arrives, so that a silent
// node delays no other node's answer. It returns after the last call.
func (c *Client) VisitStatuses(ctx context.Context, visit func(NodeReport)) {
	c.requestStatuses(ctx, c.listCurrentNodes(), func(_ int, report NodeReport) { visit(report) })
}

func (c *Client) listCurrentNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.getNodes()), func(n *node) bool { return n.isRemoved.Load() })
}

func (c *Client) requestStatuses(ctx context.Context, nodes []*node, visit func(index int, report NodeReport)) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.options.AttemptTimeout)
		defer cancel()
	}
	var group sync.WaitGroup
	for index, target := range nodes {
		group.Go(func() {
			status, err := target.connection.GetStatus(ctx, &pb.GetStatusRequest{})
			report := NodeReport{Name: target.name, Status: status}
			if err != nil {
				report.Err = newAttemptError(target.name, err)
			}
			visit(index, report)
		})
	}
	group.Wait()
}

// convertFinalFailure returns the error of a unary call that failure ends after failureCount other attempts. One of those may have
// executed a replay or a hint, so its error must not match one that rules that out.
func convertFinalFailure(request proto.Message, failure *attemptError, failureCount int) error {
	switch request.(type) {
	case *pb.ReplayWritesRequest, *pb.PlacementHint:
		if failureCount > 0 {
			return newNoAnswerError("", &lastAttemptError{failure})
		}
	}
	return failure
}

// callUnary runs a read that the Execute stream does not carry, with the same retry policy. An attemptTimeout of 0
// lets one attempt run until the call's deadline.
func callUnary[Request proto.Message, Response any](
	ctx context.Context, home *Client,
	method func(pb.LedgerClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
	request Request, attemptTimeout time.Duration, options []CallOption,
) (*Response, error) {
	c, collected := home, collectOptions(options)
	pin := cmp.Or(collected.pin, new(regionPin))
	current, err := c.newCall(ctx, collected.SubmitOptions, time.Now())
	if err != nil {
		return nil, err
	}
	if err := validateEncoding(request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	ctx, cancel := context.WithDeadline(ctx, current.deadline)
	defer cancel()
	if token := c.resolveToken(current.token); token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "consistency-token", token)
	}
	if attemptTimeout == 0 {
		attemptTimeout = time.Until(current.deadline)
	}
	ctx = metadata.AppendToOutgoingContext(ctx, "accept-large-response", "true",
		"request-timeout", fmt.Sprint(max(min(attemptTimeout, timing.MaxRequestTimeout).Milliseconds(), 1), "ms"))
	runAttempt := func(target *node) (*Response, error) {
		attemptContext, endAttempt := c.startUnaryAttempt(ctx, current, target, attemptTimeout+resultGracePeriod)
		defer endAttempt()
		return method(target.connection, attemptContext, request)
	}

	var lastNode *node
	var lastError, lastUnavailableError *attemptError
	for failureCount := 0; ; {
		if selected := home.selectRegionClient(request, pin); selected != c {
			c, lastNode = selected, nil
		}
		cause := current.checkExpiry(time.Now())
		if c.lifetime.Err() != nil {
			cause = ErrClosed
		}
		if cause != nil {
			cause = withLastAttempt(cause, c.explainDelay(lastError))
			if lastUnavailableError != nil && lastUnavailableError != lastError { // The error of an aborted attempt has no cause.
				cause = fmt.Errorf("%w (earlier error: %s)", cause, lastUnavailableError.Error())
			}
			return nil, newNoAnswerError("", cause)
		}
		target := c.selectUnaryNode(request, lastNode)
		if target == nil {
			if rejection := c.findRejection(); rejection != nil {
				return nil, convertFinalFailure(request, rejection, failureCount)
			}
			timing.WaitFor(ctx, tickInterval)
			continue
		}
		response, err := runAttempt(target)
		if err == nil {
			pin.client = c
			return response, nil
		}
		lastNode, lastError = target, newAttemptError(target.name, err)
		if !lastError.isRetryable() {
			c.replaceRejectedToken(lastError, current.token)
			return nil, convertFinalFailure(request, lastError, failureCount)
		}
		if lastError.code == codes.Unavailable {
			lastUnavailableError = lastError
			c.failover.reportFailure()
			target.requestProbe() // Only the stream tells that the node is not serving.
		}
		failureCount++
		timing.WaitFor(ctx, max(lastError.retryDelay, computeBackoff(failureCount, lastError.code)))
	}
}
