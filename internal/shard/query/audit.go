package query

import (
	"slices"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// A shard audits in auditTickCount ticks, unless the number of accounts per tick would leave this range. Payments
	// wait for each step, so a small shard takes small ones.
	auditTickCount   = 256
	minAuditStepSize = 2048
	maxAuditStepSize = 32768
	maxRunningAudits = 16
)

type runningAudit struct {
	operation *call.Operation
	audit     *ledger.Audit
}

// StartAudit sums the accounts at the operation's cut, which must be applied.
func (r *Reader) StartAudit(operation *call.Operation) {
	isRepeat := func(running runningAudit) bool { return running.operation.CallID == operation.CallID }
	switch {
	case slices.ContainsFunc(r.audits, isRepeat):
	case len(r.audits) >= maxRunningAudits:
		r.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d is running %d audits", r.shard, maxRunningAudits)
	default:
		r.audits = append(r.audits, runningAudit{operation, r.ledger.StartAudit(getSnapshot(operation))})
	}
}

func (r *Reader) continueAudits() {
	if len(r.audits) == 0 {
		return
	}
	running := r.audits[0]
	if !r.requireSnapshot(running.operation) {
		r.audits = slices.Delete(r.audits, 0, 1)
		return
	}
	result, err := running.audit.RunStep(min(max(r.ledger.CountAccounts()/auditTickCount, minAuditStepSize), maxAuditStepSize))
	if r.turn.RecordFailure(err); result != nil {
		r.reply(running.operation, &wire.Response{ShardAudit: result})
	}
	if result != nil || running.operation.IsExpired(r.turn.Now) {
		r.audits = slices.Delete(r.audits, 0, 1)
	}
}
