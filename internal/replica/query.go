package replica

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// continuation is the next step of an operation.
type continuation func(l *shardLeader, operation *operation)

// serveAccountRead calls respond once the ledger is linearizable, covers the operation's token, and holds all the
// accounts that the operation names.
func (l *shardLeader) serveAccountRead(operation *operation, respond continuation) {
	l.group.Read(func() {
		// A write of this region is confirmed only after its credits, so its component needs no cut.
		required := cut.NewVector(operation.Token)
		required[l.host.region] = 0
		accountIDs := operation.Accounts
		if operation.Account != "" {
			accountIDs = []string{operation.Account}
		}
		if l.ledger.GetCut().Vector.Covers(&required) {
			l.requireAccounts(operation, accountIDs, respond)
			return
		}
		l.host.counters["token_waits"]++
		l.cuts.waitForCut(operation, required, 0, func() { l.requireAccounts(operation, accountIDs, respond) })
	})
}

// requireAccounts calls respond once all of accountIDs exist here. It says "not found" only on the owner's word.
func (l *shardLeader) requireAccounts(operation *operation, accountIDs []string, respond continuation) {
	isMissing := func(accountID string) bool {
		_, found := l.ledger.FindAccount([]byte(accountID))
		return !found
	}
	index := slices.IndexFunc(accountIDs, isMissing)
	if index < 0 {
		respond(l, operation)
		return
	}
	l.barrier.awaitOwner(operation, accountIDs[index], func() {
		if isMissing(accountIDs[index]) {
			l.replyFailure(operation, wire.Code_NOT_FOUND, "account %q does not exist", accountIDs[index])
		} else {
			l.requireAccounts(operation, accountIDs[index+1:], respond)
		}
	})
}

// serveAfterCut calls respond once the applied cut covers required and is at or past the operation's position.
func (l *shardLeader) serveAfterCut(operation *operation, required []cut.Timestamp, respond continuation) {
	l.cuts.waitForCut(operation, cut.NewVector(required), operation.Position.GetCutNumber(), func() { respond(l, operation) })
}

func (l *shardLeader) replyWithAccount(operation *operation) {
	key, _ := l.ledger.FindAccount([]byte(operation.Account))
	account := l.ledger.GetAccount(key)
	l.placer.policy.ObserveRead(key)
	l.replyToCaller(operation, &wire.Response{Accounts: []*wire.AccountState{l.describeAccount(operation.Account, &account)}})
}

func (l *shardLeader) replyWithPosition(operation *operation) {
	applied := *l.ledger.GetCut()
	l.replyToCaller(operation, &wire.Response{Position: &wire.Position{
		CutNumber: applied.Number, Cut: applied.Vector[:l.host.regionCount],
		LatestTimestamp: l.ledger.GetLatest(l.host.region), ArrivalCount: l.ledger.GetArrivalCount(),
	}})
}

func (o *operation) getSnapshot() ledger.Snapshot {
	return ledger.Snapshot{Cut: cut.NewVector(o.Position.GetCut()), Floor: o.Position.GetArrivalCount()}
}

func (l *shardLeader) replyWithSnapshot(operation *operation) {
	if !l.requireSnapshot(operation) {
		return
	}
	snapshot, response := operation.getSnapshot(), new(wire.Response)
	for _, accountID := range operation.Accounts {
		key, exists := l.ledger.FindAccount([]byte(accountID))
		var account ledger.Account
		if exists {
			var err error
			account, exists, err = l.ledger.GetAccountAt(key, &snapshot)
			l.host.recordFailure(err)
		}
		if !exists {
			l.replyFailure(operation, wire.Code_UNAVAILABLE, "account %q is not in the snapshot", accountID)
			return
		}
		response.Accounts = append(response.Accounts, l.describeAccount(accountID, &account))
	}
	l.replyToCaller(operation, response)
}

const (
	// A shard audits in auditTickCount ticks, unless the number of accounts per tick would leave this range. Payments
	// wait for each step, so a small shard takes small ones.
	auditTickCount   = 256
	minAuditStepSize = 2048
	maxAuditStepSize = 32768
	maxRunningAudits = 16
)

type runningAudit struct {
	operation *operation
	audit     *ledger.Audit
}

func (l *shardLeader) startAudit(operation *operation) {
	isRepeat := func(running runningAudit) bool { return running.operation.callID == operation.callID }
	switch {
	case slices.ContainsFunc(l.audits, isRepeat):
	case len(l.audits) >= maxRunningAudits:
		l.replyFailure(operation, wire.Code_OVERLOADED, "shard %d is running %d audits", l.shard, maxRunningAudits)
	default:
		l.audits = append(l.audits, runningAudit{operation, l.ledger.StartAudit(operation.getSnapshot())})
	}
}

func (l *shardLeader) continueAudits() {
	if len(l.audits) == 0 {
		return
	}
	running := l.audits[0]
	if !l.requireSnapshot(running.operation) {
		l.audits = slices.Delete(l.audits, 0, 1)
		return
	}
	result, err := running.audit.RunStep(min(max(l.ledger.CountAccounts()/auditTickCount, minAuditStepSize), maxAuditStepSize))
	if l.host.recordFailure(err); result != nil {
		l.replyToCaller(running.operation, &wire.Response{ShardAudit: result})
	}
	if result != nil || l.isExpired(running.operation) {
		l.audits = slices.Delete(l.audits, 0, 1)
	}
}

func (l *shardLeader) servePaymentLookup(operation *operation) {
	if l.host.getOwner(operation.PaymentId) != l.host.region {
		l.forwarder.serveOperation(operation)
		return
	}
	l.group.Read(func() {
		if outcome := l.findOutcome(operation); outcome != nil {
			l.replyWithOutcome(operation, outcome)
		} else {
			l.replyToCaller(operation, newNotFoundFailure(l.ledger, l.host.region, operation.PaymentId,
				fmt.Sprintf("account %q has no payment %q", operation.Account, operation.PaymentId)))
		}
	})
}

// maxPostingsPerPage bounds the work for one page of an account whose postings are mostly grants.
const maxPostingsPerPage = 8192

// replyWithEntries lists the postings that change the balance, which leaves out grants and holds. The page ends at the next
// entry, so that the last page is the one with the last entry.
func (l *shardLeader) replyWithEntries(operation *operation) {
	if !l.requireHistory(operation) {
		return
	}
	key, _ := l.ledger.FindAccount([]byte(operation.Account))
	response, pageSize := new(wire.Response), int(operation.PageSize)
	cursor := l.ledger.NewPostingCursor(key, operation.PageStart, operation.NewestFirst)
	for postingCount, byteCount := 0, 0; ; postingCount++ {
		ordinal, record, err := cursor.ReadPosting(max(pageSize+1-len(response.Entries), 64))
		if l.host.recordFailure(err); record == nil {
			break
		}
		isFull := len(response.Entries) == pageSize || byteCount >= maxPageBytes
		if (record.IsEntry() && isFull) || postingCount == maxPostingsPerPage {
			response.NextPageStart = ordinal
			break
		}
		if record.IsEntry() {
			entry := l.describeEntry(record)
			response.Entries, byteCount = append(response.Entries, entry), byteCount+entry.SizeVT()
		}
	}
	l.replyToCaller(operation, response)
}
