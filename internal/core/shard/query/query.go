// Package query turns a shard's state and history into responses.
package query

import (
	"cmp"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/slab"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// Reader answers reads from a shard's ledger. Its caller makes them linearizable, and checks that their accounts exist.
type Reader struct {
	turn   Environment
	shard  int
	ledger *ledger.Ledger
	reply  call.ReplyFunc

	auditor      *Auditor
	reads        []historyRead
	summaries    listing.SummaryCache
	feedCache    feedCache
	balanceCache balanceCache
	// lookaheads has the most recently used first.
	lookaheads []*lookahead
	// waitingReads wait for the archive.
	waitingReads []*call.Operation
	isClosed     bool
	frozenReads  frozenReadQueue
	// describedFreezes caches the results of describeFreeze, which responses share.
	describedFreezes map[freezeKey]*pb.Freeze
	accountResponses slab.Allocator[accountResponse]
}

// NewReader returns a Reader of state.
func NewReader(environment Environment, state *ledger.Ledger, reply call.ReplyFunc) *Reader {
	return &Reader{turn: environment, shard: state.GetShard(), ledger: state, reply: reply, auditor: NewAuditor(environment, state, reply)}
}

// StartAudit serves AUDIT_AT_CUT.
func (r *Reader) StartAudit(operation *call.Operation) { r.auditor.StartAudit(operation) }

// accountResponse holds a response and its parts, unless the regions outnumber shares.
type accountResponse struct {
	response wire.Response
	accounts [1]*wire.AccountState
	state    wire.AccountState
	shares   [5]string
}

// NewAccountResponse returns the answer to GET_ACCOUNT for account.
func (r *Reader) NewAccountResponse(operation *call.Operation, account *accounts.Account) (*wire.Response, error) {
	parts := r.accountResponses.NewValue()
	parts.response.Accounts, parts.accounts[0], parts.state.Shares = parts.accounts[:], &parts.state, parts.shares[:0]
	return &parts.response, r.describeAccount(&parts.state, operation.Account, account)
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

// A step of a snapshot ends after maxMissesPerStep accounts have missed the archive's cache, or after freezesPerStep freezes.
const maxMissesPerStep, freezesPerStep = 32, 256

// snapshotScan is a snapshot under construction.
type snapshotScan struct {
	// accounts has nil for those that are not described yet.
	accounts    []*wire.AccountState
	freezeCount int
}

// ReplyWithSnapshot answers with the accounts at the operation's cut, which must be applied. Only its first step bypasses the budget.
func (r *Reader) ReplyWithSnapshot(operation *call.Operation) {
	if r.isScheduled(operation) {
		return
	}
	scan := &snapshotScan{accounts: make([]*wire.AccountState, len(operation.Accounts))}
	hasMore, err := r.continueSnapshot(operation, scan)
	if r.turn.RecordFailure(archive.IgnoreMiss(err)); hasMore && archive.IgnoreMiss(err) == nil {
		r.scheduleRead(operation, func() (bool, error) { return r.continueSnapshot(operation, scan) })
	}
}

// continueSnapshot continues with other accounts after a miss, so that they are fetched at the same time.
func (r *Reader) continueSnapshot(operation *call.Operation, scan *snapshotScan) (hasMore bool, err error) {
	if failure := checkSnapshot(r.turn, r.ledger, operation); failure != nil {
		r.reply(operation, failure)
		return false, nil
	}
	snapshot, missCount, freezeLimit := getSnapshot(operation), 0, scan.freezeCount+freezesPerStep
	for index, accountID := range operation.Accounts {
		if scan.accounts[index] != nil {
			continue
		}
		if missCount == maxMissesPerStep || scan.freezeCount >= freezeLimit || archive.IgnoreMiss(err) != nil {
			return true, err
		}
		state, failure, readErr := r.describeAccountAt(accountID, &snapshot)
		if readErr != nil {
			missCount, err = missCount+1, archive.SelectError(err, readErr)
			continue
		}
		if scan.freezeCount += len(state.GetFreezes()); scan.freezeCount > maxFreezesPerSnapshot {
			failure = wire.NewFailure(wire.Code_INVALID,
				fmt.Sprintf("ids: the accounts on shard %d have over %d freezes; request fewer accounts", r.shard, maxFreezesPerSnapshot))
		}
		if scan.accounts[index] = state; failure != nil {
			r.reply(operation, failure)
			return false, nil
		}
	}
	if err == nil {
		r.reply(operation, &wire.Response{Accounts: scan.accounts})
	}
	return err != nil, err
}

// describeAccountAt returns an account's state in snapshot, or a failure for the client, or the error of a read.
func (r *Reader) describeAccountAt(accountID string, snapshot *audit.Snapshot) (_ *wire.AccountState, failure *wire.Response, err error) {
	key, exists := r.ledger.Accounts.FindAccount([]byte(accountID))
	var account accounts.Account
	if exists {
		account, exists, err = r.ledger.Audits.GetAccountAt(key, snapshot)
	}
	if err != nil || !exists {
		return nil, wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("account %q is not in the snapshot", accountID)), err
	}
	hasChange, hintCount, err := r.ledger.Audits.HasLaterAttributeChange(key, snapshot)
	hints, hasHints := []accounts.Hint(nil), true
	if hintCount > 0 {
		hints, hasHints = r.ledger.Accounts.FindHintsAtCut(key, &snapshot.Cut, hintCount, r.ledger.GetClock())
	}
	if err != nil || hasChange || !hasHints {
		return nil, wire.NewFailure(wire.Code_UNAVAILABLE,
			fmt.Sprintf("the freezes, rights regions or hints of account %q changed during the snapshot", accountID)), err
	}
	state := new(wire.AccountState)
	err = r.describeAccount(state, accountID, &account)
	if hintCount > 0 {
		state.PlacementHints = r.describeHints(accountID, hints)
	}
	return state, nil, err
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
	scan := &entryScan{key: key, lastOrdinal: lastOrdinal, nextOrdinal: max(operation.PageStart, 1)}
	if operation.NewestFirst {
		scan.nextOrdinal = min(cmp.Or(operation.PageStart, lastOrdinal), lastOrdinal)
	}
	r.schedulePage(operation, func() (bool, error) { return r.continueEntries(operation, scan) }, func() bool {
		if scan.postingCount > 0 {
			r.reply(operation, &wire.Response{Entries: scan.entries, NextPageStart: scan.nextOrdinal})
		}
		return scan.postingCount > 0
	})
}

// A step of a page of entries reads postingsPerStep postings, at most postingsPerBatch at a time. It keeps the batches before a miss.
const postingsPerStep, postingsPerBatch = 1024, 2 * lookup.AnchorInterval

// entryScan is a page of entries under construction.
type entryScan struct {
	key                      postings.AccountKey
	nextOrdinal, lastOrdinal uint64
	entries                  []*pb.Entry
	postingCount, byteCount  int
}

func (r *Reader) continueEntries(operation *call.Operation, scan *entryScan) (hasMore bool, _ error) {
	response, pageSize := new(wire.Response), int(operation.PageSize)
	cursor := r.ledger.Listings.NewPostingCursor(scan.key, scan.nextOrdinal, operation.NewestFirst)
	for stepEnd := scan.postingCount + postingsPerStep; scan.nextOrdinal > 0 && scan.nextOrdinal <= scan.lastOrdinal; scan.postingCount++ {
		if scan.postingCount == stepEnd {
			return true, nil
		}
		_, record, err := cursor.ReadPosting(min(max(pageSize+1-len(scan.entries), 64), postingsPerBatch))
		if err != nil {
			return false, err
		}
		isFull := len(scan.entries) == pageSize || scan.byteCount >= wire.MaxPageBytes
		if (record.IsEntry() && isFull) || scan.postingCount == maxPostingsPerPage {
			response.NextPageStart = scan.nextOrdinal
			break
		}
		if record.IsEntry() {
			entry, err := r.describeEntry(record)
			if err != nil {
				return false, err
			}
			scan.entries, scan.byteCount = append(scan.entries, entry), scan.byteCount+entry.SizeVT()
		}
		if operation.NewestFirst {
			scan.nextOrdinal--
		} else {
			scan.nextOrdinal++
		}
	}
	response.Entries = scan.entries
	r.reply(operation, response)
	return false, nil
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
	return wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("the history from region %s is being backfilled after a partition or the addition of this region, with %d bytes left on shard %d",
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
