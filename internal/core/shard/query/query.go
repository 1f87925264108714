// Package query turns a shard's state and history into responses.
package query

import (
	"cmp"
	"fmt"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// Reader answers reads from a shard's ledger. Its caller makes them linearizable, and checks that their accounts exist.
type Reader struct {
	turn   Environment
	shard  int
	ledger *ledger.Ledger
	reply  call.ReplyFunc

	auditor   *Auditor
	reads     []historyRead
	summaries listing.SummaryCache
	// waitingReads wait for the archive.
	waitingReads []*call.Operation
	isClosed     bool
}

// NewReader returns a Reader of state.
func NewReader(environment Environment, state *ledger.Ledger, reply call.ReplyFunc) *Reader {
	return &Reader{turn: environment, shard: state.GetShard(), ledger: state, reply: reply, auditor: NewAuditor(environment, state, reply)}
}

// StartAudit serves AUDIT_AT_CUT.
func (r *Reader) StartAudit(operation *call.Operation) { r.auditor.StartAudit(operation) }

// NewAccountResponse returns the answer to GET_ACCOUNT for account.
func (r *Reader) NewAccountResponse(operation *call.Operation, account *accounts.Account) (*wire.Response, error) {
	state, err := r.describeAccount(operation.Account, account)
	return &wire.Response{Accounts: []*wire.AccountState{state}}, err
}

// ReplyWithPosition answers with the shard's applied cut and the end of its history.
func (r *Reader) ReplyWithPosition(operation *call.Operation) {
	applied := *r.ledger.History.GetCut()
	r.reply(operation, &wire.Response{Position: &wire.Position{
		CutNumber: applied.Number, Cut: applied.Vector[:r.turn.RegionCount],
		LatestTimestamp: r.ledger.History.GetLatest(r.turn.Region), ArrivalCount: r.ledger.History.GetArrivalCount(),
	}})
}

func getSnapshot(o *call.Operation) audit.Snapshot {
	return audit.Snapshot{Cut: cut.NewVector(o.Position.GetCut()), Floor: o.Position.GetArrivalCount()}
}

// ReplyWithSnapshot answers with the accounts at the operation's cut, which must be applied.
func (r *Reader) ReplyWithSnapshot(operation *call.Operation) {
	if failure := checkSnapshot(r.turn, r.ledger, operation); failure != nil {
		r.reply(operation, failure)
		return
	}
	snapshot, response, freezeCount := getSnapshot(operation), new(wire.Response), 0
	for _, accountID := range operation.Accounts {
		key, exists := r.ledger.Accounts.FindAccount([]byte(accountID))
		var account accounts.Account
		if exists {
			var err error
			if account, exists, err = r.ledger.Audits.GetAccountAt(key, &snapshot); r.HandleError(operation, err, r.ReplyWithSnapshot) {
				return
			}
		}
		if !exists {
			r.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "account %q is not in the snapshot", accountID)
			return
		}
		hasChange, err := r.ledger.Audits.HasLaterAttributeChange(key, &snapshot)
		if r.HandleError(operation, err, r.ReplyWithSnapshot) {
			return
		}
		if hasChange {
			r.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "the freezes, rights regions or hints of account %q changed during the snapshot", accountID)
			return
		}
		state, err := r.describeAccount(accountID, &account)
		if r.HandleError(operation, err, r.ReplyWithSnapshot) {
			return
		}
		if freezeCount += len(state.Freezes); freezeCount > maxFreezesPerSnapshot {
			r.reply.SendFailure(operation, wire.Code_INVALID, "ids: the accounts on shard %d have over %d freezes; request fewer accounts",
				r.shard, maxFreezesPerSnapshot)
			return
		}
		response.Accounts = append(response.Accounts, state)
	}
	r.reply(operation, response)
}

// maxPostingsPerPage bounds the work for one page of an account whose postings are mostly grants.
const maxPostingsPerPage = 8192

// ReplyWithEntries lists the postings that change the balance, which leaves out grants and holds. The page ends at the next
// entry, so that the last page is the one with the last entry.
func (r *Reader) ReplyWithEntries(operation *call.Operation) {
	if !r.RequireHistory(operation) {
		return
	}
	key, _ := r.ledger.Accounts.FindAccount([]byte(operation.Account))
	// The read is linearizable now. Later postings may include a debit without an earlier credit.
	lastOrdinal := r.ledger.Accounts.GetPostingCount(key)
	r.scheduleRead(operation, func() (bool, error) { return false, r.sendEntries(operation, key, lastOrdinal) })
}

func (r *Reader) sendEntries(operation *call.Operation, key postings.AccountKey, lastOrdinal uint64) error {
	response, pageSize, startOrdinal := new(wire.Response), int(operation.PageSize), operation.PageStart
	if operation.NewestFirst {
		startOrdinal = min(cmp.Or(startOrdinal, lastOrdinal), lastOrdinal)
	}
	cursor := r.ledger.Listings.NewPostingCursor(key, startOrdinal, operation.NewestFirst)
	for postingCount, byteCount := 0, 0; ; postingCount++ {
		ordinal, record, err := cursor.ReadPosting(max(pageSize+1-len(response.Entries), 64))
		if err != nil {
			return err
		}
		if record == nil || ordinal > lastOrdinal {
			break
		}
		isFull := len(response.Entries) == pageSize || byteCount >= wire.MaxPageBytes
		if (record.IsEntry() && isFull) || postingCount == maxPostingsPerPage {
			response.NextPageStart = ordinal
			break
		}
		if record.IsEntry() {
			entry := r.describeEntry(record)
			response.Entries, byteCount = append(response.Entries, entry), byteCount+entry.SizeVT()
		}
	}
	r.reply(operation, response)
	return nil
}

// RequireHistory reports whether the shard's history has every posting that its balances include. If not, it fails
// the operation with a retryable error.
func (r *Reader) RequireHistory(operation *call.Operation) bool {
	failure := checkHistory(r.turn, r.ledger)
	if failure != nil {
		r.reply(operation, failure)
	}
	return failure == nil
}

// checkHistory returns a retryable failure if the history of state lacks postings that its balances include, or else nil.
func checkHistory(environment Environment, state *ledger.Ledger) *wire.Response {
	origin, isIncomplete := state.History.FindIncompleteOrigin()
	if !isIncomplete {
		return nil
	}
	environment.Counters["history_reads_deferred"]++
	return wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("the history from region %s is being backfilled after a partition, with %d bytes left on shard %d",
		environment.Cluster.Regions[origin].Name, state.History.GetMissingHistory(origin).Size, state.GetShard()))
}

// checkSnapshot returns a retryable failure if state cannot derive the operation's snapshot, or else nil.
func checkSnapshot(environment Environment, state *ledger.Ledger, operation *call.Operation) *wire.Response {
	if state.History.CanRewind(new(getSnapshot(operation).Cut)) {
		return nil
	}
	environment.Counters["snapshots_overtaken"]++
	return wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("shard %d applied a net change during the snapshot", state.GetShard()))
}
