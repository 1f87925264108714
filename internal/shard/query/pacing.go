package query

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/shard/call"
)

const (
	// An audit is behind if, at its rate so far, it would need more than auditTimeoutShare of its timeout.
	auditTimeoutShare = 0.5
	// A statement, whose size is not known, is behind once it has used statementTimeoutShare of its timeout.
	statementTimeoutShare = 0.25
	// maxUnpacedSteps is the number of steps per tick with which a read that is behind bypasses the background budget.
	maxUnpacedSteps = 4
)

// longRead is an operation that takes many steps.
type longRead struct {
	operation *call.Operation
	startTime time.Duration
}

func (l longRead) getUsedTimeoutShare(now time.Duration) float64 {
	return float64(now-l.startTime) / float64(max(1, l.operation.Deadline-l.startTime))
}

// Tick offers the steps of statements and audits to the background budget, and runs those that cannot wait for it.
func (r *Reader) Tick() {
	r.auditor.Tick()
	for count := 0; count < maxUnpacedSteps && r.isStatementBehind(); count++ {
		r.continueStatements()
	}
	if len(r.statements) > 0 {
		r.turn.Background.OfferStep(func() bool {
			r.continueStatements()
			return len(r.statements) > 0
		})
	}
}

func (r *Reader) isStatementBehind() bool {
	return slices.ContainsFunc(r.statements, func(s runningStatement) bool { return s.getUsedTimeoutShare(r.turn.Now) > statementTimeoutShare })
}
