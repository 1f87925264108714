package query

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// continueRewinds is a background.Step for the audits with a cut-off, in round-robin order. Unlike the sum of the accounts, a
// rewind never bypasses the budget, since a retry continues it.
func (a *Auditor) continueRewinds() (hasMore bool) {
	operation := a.rewinding[0]
	a.rewinding = slices.Delete(a.rewinding, 0, 1)
	if failure := checkHistory(a.turn, a.ledger); failure != nil {
		a.reply(operation, failure)
		return len(a.rewinding) > 0
	}
	if failure := checkCutOff(a.ledger, operation.CutOff.Timestamp, "time"); failure != nil {
		a.reply(operation, failure)
		return len(a.rewinding) > 0
	}
	audit, err := a.getRewind(operation).RunStep(getSnapshot(operation), audit.AuditStepSize)
	if a.turn.RecordFailure(archive.IgnoreMiss(err)); audit != nil {
		a.running = append(a.running, runningAudit{operation, a.turn.Now, audit})
	} else {
		a.rewinding = append(a.rewinding, operation)
	}
	return len(a.rewinding) > 0 && err == nil
}

// checkCutOff returns a failure if a summary hides the balances at cutOff, which the request gives as field. It requires a complete history.
func checkCutOff(shard *ledger.Ledger, cutOff cut.Timestamp, field string) *wire.Response {
	period, found := shard.History.FindSummarizedPeriod(cutOff)
	if !found {
		return nil
	}
	return wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("%s is between %s and %s, and a restore kept only the sums of that period's payments on shard %d; "+
		"choose a time outside it", field, formatTimestamp(period.After), formatTimestamp(period.Until), shard.GetShard()))
}

// getRewind returns a cached or new rewind that can serve operation, and makes it the most recently used.
func (a *Auditor) getRewind(operation *call.Operation) *audit.Rewind {
	cutOff, snapshot := operation.CutOff.Timestamp, getSnapshot(operation)
	var rewind *audit.Rewind
	if index := slices.IndexFunc(a.rewinds, func(cached *audit.Rewind) bool { return cached.CanServe(cutOff, &snapshot) }); index >= 0 {
		rewind = a.rewinds[index]
		a.rewinds = slices.Delete(a.rewinds, index, index+1)
	} else {
		rewind = a.ledger.Audits.StartRewind(cutOff, snapshot.Floor)
	}
	a.rewinds = slices.Insert(a.rewinds[:min(len(a.rewinds), maxAuditCount)], 0, rewind)
	return rewind
}

func formatTimestamp(timestamp cut.Timestamp) string {
	return time.Unix(0, int64(timestamp)).UTC().Format(time.RFC3339Nano)
}
