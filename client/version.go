package client

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
)

// versionCheckInterval is the least time between two requests for the cluster version.
const versionCheckInterval = 100 * time.Millisecond

// versionCheck keeps the operations with match_any_region in the retry queue until a node has reported cluster version 6, which never
// falls. Below that, a node may be of a release that discards the field, and so executes a repeated payment again.
type versionCheck struct {
	hasVersion6 atomic.Bool
	requested   signal
	// failure is the result of the last check, and nil before the first.
	failure atomic.Pointer[attemptError]
}

func (c *Client) deferUntilVersion6(pending *operation) {
	pending.lastError = c.versionCheck.failure.Load()
	c.addToRetryQueue([]*operation{pending})
	// The check may have succeeded before the operation was in the queue. The monitor's next tick then sends it.
	c.versionCheck.requested.notify()
}

// runVersionChecks requests the cluster version while an operation waits for it. It returns at version 6, or at Close.
func (c *Client) runVersionChecks() {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.versionCheck.requested:
		}
		status, err := c.fetchBriefStatus()
		if err != nil {
			c.versionCheck.failure.Store(&attemptError{node: "of region " + c.options.Region, code: codes.Unavailable, message: "read the cluster version: " + err.Error()})
		} else if err := version.Require(status.GetVersion().GetClusterVersion(), version.V6, "match_any_region"); err != nil {
			c.versionCheck.failure.Store(&attemptError{node: status.GetName(), code: codes.Unavailable, message: err.Error()})
		} else {
			c.versionCheck.hasVersion6.Store(true)
			c.retries.nodeRecovered.notify()
			return
		}
		timing.WaitFor(c.lifetime, versionCheckInterval)
	}
}

// fetchBriefStatus returns a status with only the fields of version.CheckHeader.
func (c *Client) fetchBriefStatus() (*pb.NodeStatus, error) {
	ctx := metadata.AppendToOutgoingContext(c.lifetime, version.CheckHeader, "true")
	return callUnary(ctx, c, pb.LedgerClient.GetStatus, new(pb.GetStatusRequest), c.options.AttemptTimeout, []CallOption{WithConsistencyToken("")})
}
