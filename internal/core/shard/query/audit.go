package query

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	maxAuditCount = 16
	// An audit is behind if, at its rate so far, it would need more than auditTimeoutShare of its timeout.
	auditTimeoutShare = 0.5
	// maxUnpacedSteps is the number of steps per tick with which an audit that is behind bypasses the background budget.
	maxUnpacedSteps = 4
)

// Auditor serves AUDIT_AT_CUT. The state at a cut is the same on all replicas, so it needs no leadership.
type Auditor struct {
	turn   Environment
	ledger *ledger.Ledger
	reply  call.ReplyFunc

	// waiting holds the operations whose position the ledger has not reached.
	waiting []*call.Operation
	// rewinding holds the operations with a cut-off whose rewind is behind their position.
	rewinding []*call.Operation
	running   []runningAudit
	// rewinds outlive their operations. The most recently used is first.
	rewinds []*audit.Rewind
}

type runningAudit struct {
	operation *call.Operation
	startTime time.Duration
	audit     *audit.Audit
}

// NewAuditor returns an Auditor of state.
func NewAuditor(environment Environment, state *ledger.Ledger, reply call.ReplyFunc) *Auditor {
	return &Auditor{turn: environment, ledger: state, reply: reply}
}

// StartAudit sums the accounts at the operation's cut, once that is applied.
func (a *Auditor) StartAudit(operation *call.Operation) {
	isRepeat := func(other *call.Operation) bool { return other.CallID == operation.CallID }
	switch {
	case slices.ContainsFunc(a.waiting, isRepeat), slices.ContainsFunc(a.ListRunning(), isRepeat):
	case len(a.waiting)+len(a.rewinding)+len(a.running) >= maxAuditCount:
		a.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d is running %d audits", a.ledger.GetShard(), maxAuditCount)
	default:
		a.waiting = append(a.waiting, operation)
	}
}

// Tick offers the steps of audits to the background budget, and runs those that cannot wait for it.
func (a *Auditor) Tick() {
	if !a.ledger.Files.IsCurrent() {
		a.waiting, a.rewinding, a.running = nil, nil, nil // Their callers repeat them.
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(operation *call.Operation) bool {
		return operation.IsExpired(a.turn.Now) || a.startIfApplied(operation)
	})
	a.rewinding = slices.DeleteFunc(a.rewinding, func(operation *call.Operation) bool { return operation.IsExpired(a.turn.Now) })
	if len(a.rewinding) > 0 {
		a.turn.Background.OfferStep(a.continueRewinds)
	}
	for count := 0; count < maxUnpacedSteps && a.isBehind(); count++ {
		a.runStep()
	}
	if len(a.running) > 0 {
		a.turn.Background.OfferStep(func() bool {
			a.runStep()
			return len(a.running) > 0
		})
	}
}

// ListRunning returns the operations whose audit has started.
func (a *Auditor) ListRunning() (operations []*call.Operation) {
	for _, running := range a.running {
		operations = append(operations, running.operation)
	}
	return append(operations, a.rewinding...)
}

// HasApplied reports whether state has the cut of position, and its arrivals too, since a backfill adds some between two cuts.
func HasApplied(state *ledger.Ledger, position *wire.Position) bool {
	return state.History.GetCut().Number >= position.GetCutNumber() && state.History.GetArrivalCount() >= position.GetArrivalCount()
}

func (a *Auditor) startIfApplied(operation *call.Operation) bool {
	if !HasApplied(a.ledger, operation.Position) {
		return false
	}
	if operation.CutOff != nil {
		a.rewinding = append(a.rewinding, operation)
	} else {
		a.running = append(a.running, runningAudit{operation, a.turn.Now, a.ledger.Audits.StartAudit(getSnapshot(operation))})
	}
	return true
}

// isBehind counts the audits before each one as its work too, since they run one at a time.
func (a *Auditor) isBehind() bool {
	for index, running := range a.running {
		usedShare := float64(a.turn.Now-running.startTime) / float64(max(1, running.operation.Deadline-running.startTime))
		if usedShare > auditTimeoutShare*a.running[0].audit.GetProgress()/float64(index+1) {
			return true
		}
	}
	return false
}

func (a *Auditor) runStep() {
	running := a.running[0]
	if failure := checkSnapshot(a.turn, a.ledger, running.operation); failure != nil {
		a.reply(running.operation, failure)
		a.running = slices.Delete(a.running, 0, 1)
		return
	}
	result, err := running.audit.RunStep(audit.AuditStepSize)
	err = archive.IgnoreMiss(err)
	if a.turn.RecordFailure(err); result != nil {
		if cutOff := running.operation.CutOff; cutOff != nil && a.turn.ClusterVersion >= version.V7 {
			result.IsFinal = a.ledger.History.GetFloorOf(new(getSnapshot(running.operation).Cut)) >= cutOff.Timestamp
		}
		a.reply(running.operation, &wire.Response{ShardAudit: result})
	}
	if result != nil || err != nil || running.operation.IsExpired(a.turn.Now) {
		a.running = slices.Delete(a.running, 0, 1)
	}
}
