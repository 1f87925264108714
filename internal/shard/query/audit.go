package query

import (
	"slices"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const maxRunningAudits = 16

type runningAudit struct {
	longRead
	audit *ledger.Audit
}

// StartAudit sums the accounts at the operation's cut, which must be applied.
func (r *Reader) StartAudit(operation *call.Operation) {
	isRepeat := func(running runningAudit) bool { return running.operation.CallID == operation.CallID }
	switch {
	case slices.ContainsFunc(r.audits, isRepeat):
	case len(r.audits) >= maxRunningAudits:
		r.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d is running %d audits", r.shard, maxRunningAudits)
	default:
		r.audits = append(r.audits, runningAudit{longRead{operation, r.turn.Now}, r.ledger.StartAudit(getSnapshot(operation))})
	}
}

func (r *Reader) continueAudits() {
	running := r.audits[0]
	if !r.requireSnapshot(running.operation) {
		r.audits = slices.Delete(r.audits, 0, 1)
		return
	}
	result, err := running.audit.RunStep(ledger.AuditStepSize)
	if r.turn.RecordFailure(err); result != nil {
		r.reply(running.operation, &wire.Response{ShardAudit: result})
	}
	if result != nil || err != nil || running.operation.IsExpired(r.turn.Now) {
		r.audits = slices.Delete(r.audits, 0, 1)
	}
}
