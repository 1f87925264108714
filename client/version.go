package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
)

// Below cluster version 4, a node may be of a release that discards the fields of that version, and executes the rest of the request.
// So the client holds such a request back until one status has shown version 4, which never falls.

// versionPollInterval is the time between two requests for the cluster version.
const versionPollInterval = 100 * time.Millisecond

// needsVersion4 reports whether an earlier release would give request another meaning. It rejects the methods that it lacks.
func needsVersion4(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.Operation:
		capture := request.GetCaptureHold()
		return request.GetUnfreezeAccount() != nil || len(request.GetCreateAccount().GetRightsRegions()) > 0 ||
			capture.GetAllowExcess() || len(capture.GetPayees()) > 0 || request.GetVoidHold().GetAllowMissing() ||
			request.GetAdjustHold() != nil || request.GetSetRightsRegions() != nil
	case *pb.GetAuditRequest:
		return request.GetTime() != nil
	case *pb.ListChangesRequest:
		return request.GetStartTime() != nil
	case *pb.GetStatementRequest:
		return request.GetNewestFirst()
	default:
		return false
	}
}

// waitForVersion4 returns nil once the cluster has version 4, or isExempt, if not nil, reports true. It returns an *attemptError for
// rejected credentials, and otherwise the cause of the end of current.
func (c *Client) waitForVersion4(current *call, isExempt func(ctx context.Context) bool) error {
	ctx, cancel := context.WithDeadline(current.ctx, current.deadline)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	var lastErr error
	for ; ctx.Err() == nil && c.lifetime.Err() == nil; timing.WaitFor(ctx, versionPollInterval) {
		err := c.refreshVersion(ctx)
		if rejection, isRejected := errors.AsType[*attemptError](err); isRejected {
			return rejection
		}
		if c.hasVersion4() || (err == nil && isExempt != nil && isExempt(ctx)) {
			return nil
		}
		lastErr = err
	}
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	if number := c.clusterVersion.Load(); number != 0 {
		return fmt.Errorf("%w (%w)", ctx.Err(), version.Require(number, version.V4, "this request"))
	}
	return errors.Join(ctx.Err(), lastErr)
}

func (c *Client) hasVersion4() bool { return c.clusterVersion.Load() >= version.V4 }

// refreshVersion asks a node for the cluster version, unless another caller has just done so.
func (c *Client) refreshVersion(ctx context.Context) error {
	select {
	case c.versionLock <- struct{}{}:
		defer func() { <-c.versionLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.hasVersion4() || time.Since(c.versionTime) < versionPollInterval {
		return nil
	}
	ctx = metadata.AppendToOutgoingContext(ctx, version.CheckHeader, "true")
	status, err := callUnary(ctx, c, pb.LedgerClient.GetStatus, new(pb.GetStatusRequest), c.options.AttemptTimeout, []CallOption{WithConsistencyToken("")})
	if err == nil {
		// The first release reports no version.
		c.clusterVersion.Store(max(status.GetVersion().GetClusterVersion(), version.Initial))
		c.versionTime = time.Now()
	}
	return err
}

// deferUntilVersion4 runs dispatchAtVersion4 on a goroutine for which Close waits.
func (c *Client) deferUntilVersion4(pending *operation, isRepeatable bool) {
	c.discoveryMutex.Lock()
	isClosed := c.lifetime.Err() != nil
	if !isClosed {
		c.goroutines.Go(func() { c.dispatchAtVersion4(pending, isRepeatable) })
	}
	c.discoveryMutex.Unlock()
	if isClosed {
		c.abandonOperation(pending, ErrClosed)
	}
}

// dispatchAtVersion4 is dispatchOperations for one operation that needsVersion4. An unfreeze that was decided before may be repeated
// at any version, so isRepeatable asks for that lookup.
func (c *Client) dispatchAtVersion4(pending *operation, isRepeatable bool) {
	var isExempt func(ctx context.Context) bool
	if isRepeatable {
		isExempt = func(ctx context.Context) bool {
			_, err := c.GetPayment(ctx, pending.accountID, pending.writeID, WithConsistencyToken(""))
			return err == nil
		}
	}
	err := c.waitForVersion4(pending.call, isExempt)
	if rejection, isRejected := errors.AsType[*attemptError](err); isRejected {
		c.rejectOperation(pending, rejection)
	} else if err != nil {
		c.abandonOperation(pending, err)
	} else {
		c.dispatchOperations([]*operation{pending}, time.Now())
	}
}
