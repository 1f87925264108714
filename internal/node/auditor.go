package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	minAuditInterval = time.Minute
	// auditIdleFactor times an audit's duration is the pause after it, which bounds its cost in a large region.
	auditIdleFactor = 100
	// maxAuditInterval bounds that pause after an audit that was slow for another reason, such as an election.
	maxAuditInterval = 20 * time.Minute
)

// auditor checks conservation continuously. Of a region's nodes, the one that leads the coordinator audits. It audits
// the shards' leaders, whose balances decide payments.
type auditor struct {
	completedCount, incompleteCount atomic.Uint64
	// alarm is non-nil if the last complete audit failed.
	alarm atomic.Pointer[string]
}

// auditContinuously runs until ctx ends.
func (a *auditor) auditContinuously(ctx context.Context, backend server.Backend, logger *slog.Logger) {
	for interval := minAuditInterval; ; {
		if !timing.WaitFor(ctx, interval) {
			return
		}
		startTime := time.Now()
		// A node that has raised the alarm keeps auditing, so that the alarm neither ends nor stays with a new leader.
		if a.alarm.Load() != nil || leadsCoordinator(callBackend(ctx, backend, wire.Operation_STATUS).GetStatus()) {
			a.checkAudit(callBackend(ctx, backend, wire.Operation_AUDIT).GetAudit(), logger)
		}
		interval = min(max(minAuditInterval, auditIdleFactor*time.Since(startTime)), maxAuditInterval)
	}
}

// callBackend returns nil if ctx ends first.
func callBackend(ctx context.Context, backend server.Backend, operation wire.Operation) *wire.Response {
	responses := make(chan *wire.Response, 1)
	backend.Submit([]*wire.Request{{Operation: operation, RequireLeader: true, TimeoutMs: uint32(timing.MaxRequestTimeout.Milliseconds())}},
		time.Now(), func(_ int, response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		return nil
	}
}

func leadsCoordinator(status *pb.NodeStatus) bool {
	return slices.ContainsFunc(status.GetReplicas(), func(replica *pb.ReplicaStatus) bool {
		return replica.Group == "coordinator" && replica.Role == "leader"
	})
}

// checkAudit takes nil for an audit that did not complete.
func (a *auditor) checkAudit(audit *pb.Audit, logger *slog.Logger) {
	if audit == nil {
		a.incompleteCount.Add(1)
		return
	}
	a.completedCount.Add(1)
	for _, total := range audit.Totals {
		if total.BalanceSum != total.NetInflow {
			message := fmt.Sprintf("conservation failed: the %s balances sum to %s, and the net inflow is %s",
				total.Currency, total.BalanceSum, total.NetInflow)
			a.alarm.Store(&message)
			logger.Error("alarm", "cause", message)
			return
		}
	}
	a.alarm.Store(nil)
}

// describeAudits adds the auditor's counters and alarm to status.
func (a *auditor) describeAudits(status *pb.NodeStatus) {
	status.Counters["audits_completed"], status.Counters["audits_incomplete"] = a.completedCount.Load(), a.incompleteCount.Load()
	status.Counters["conservation_failed"] = 0
	if alarm := a.alarm.Load(); alarm != nil {
		status.Counters["conservation_failed"] = 1
		status.Alarms = append(status.Alarms, *alarm)
	}
}
