package admin

import (
	"context"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	// A gateway is drained once it has had no request for gatewayIdleTime.
	gatewayIdleTime = time.Second
	// gatewayDrainTimeout covers the health checks of a load balancer. A client that has only the gateway's address never leaves.
	gatewayDrainTimeout = 30 * time.Second
)

// WaitForGateway waits until a gateway is ready, or only until it answers if it is draining.
func (o *Operator) WaitForGateway(ctx context.Context, id config.NodeID) error {
	node := o.Cluster.GetNode(id)
	return o.waitUntil(ctx, func() (string, error) {
		statuses, statusErrors := o.fetchNodeStatuses(ctx, []string{node.Name})
		if status := statuses[node.Name]; status == nil {
			return fmt.Sprintf("%s does not answer: %v", node.Name, statusErrors[node.Name]), nil
		} else if !status.GetReady() && node.State != config.NodeDraining {
			return fmt.Sprintf("%s is not ready; alarms: %q", node.Name, status.GetAlarms()), nil
		}
		return "", nil
	})
}

// waitForClientsToLeave waits until a draining gateway is idle or down, for at most gatewayDrainTimeout.
func (o *Operator) waitForClientsToLeave(ctx context.Context, name string) error {
	startTime := time.Now()
	lastCount, activityTime := uint64(0), startTime
	return o.waitUntil(ctx, func() (string, error) {
		statuses, _ := o.fetchNodeStatuses(ctx, []string{name})
		if count := statuses[name].GetCounters()["gateway_requests"]; count != lastCount {
			lastCount, activityTime = count, time.Now()
		}
		switch {
		case statuses[name] == nil || time.Since(activityTime) >= gatewayIdleTime:
			return "", ctx.Err()
		case time.Since(startTime) >= gatewayDrainTimeout:
			o.logger.Printf("Warning: %s still gets requests after %v. Their clients must retry at another node once it stops.", name, gatewayDrainTimeout)
			return "", nil
		}
		return name + " still gets requests", nil
	})
}
