// Package ledger is the state machine of one shard in one region. It is deterministic: the same Raft entries give
// the same state, and the same bytes in the history logs, on every replica.
package ledger

import (
	"fmt"

	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// Options configures a Ledger.
type Options struct {
	Region, RegionCount int
	Shard, ShardCount   int
	FS                  storage.FS
	Scheduler           storage.Scheduler
	// Archive reads the deleted history. It is nil if the region has no archive.
	Archive *archive.Cache
	// ImageArrivals is the least number of postings between two account images.
	ImageArrivals uint64
	Index         storage.IndexOptions
	// IsPaced makes the index's flushes and merges, SyncFiles and account images wait for calls of RunFileStep.
	IsPaced bool
}

// Ledger holds a shard's accounts and history.
//
// The history is the source of truth. It is one append-only stream log per origin, which is also the backlog and the
// staging area of replication, and an arrival log that lists the applied postings and chains them by account. The
// account table and the idempotency index are functions of those logs. Hence:
//
//   - A checkpoint syncs the logs and stores their lengths; recovery replays the arrivals that an older account image
//     and index lack.
//   - A Raft snapshot is the same small state; its receiver fetches the log suffixes that it lacks, and replays them.
//   - The state at a recent cut is the live state less the end of each account's chain, so no undo log is kept.
//
// After a long partition a range of a stream arrives as a net change first, and as history later. See originLog,
// stagedNet and fold.
type Ledger struct {
	options Options

	version   version.Number
	clock     cut.Timestamp
	expiry    expiryClock
	cut       cut.Cut
	origins   []originLog
	arrivals  historyLog
	credits   []creditStream
	totals    totals
	advances  advanceTable
	timeMarks timeMarks
	// replay is nil unless the region was restored at cluster version 4 or later.
	replay *wire.ReplayState

	accounts accountTable
	index    *storage.Index
	// openHolds lists this region's open holds. Like the account table, it is a function of the history.
	openHolds    *btree.BTreeG[postings.OpenHold]
	images       imageState
	steps        fileSteps
	folds        []fold
	archivedNets []archivedNet
	// foldErr is the error of a fold, which RunBackgroundWork returns.
	foldErr error
	// replayed is the number of arrivals that accounts and index include; below GetArrivalCount while recovering.
	replayed uint64
	// indexed is the number of arrivals that the index included when it was opened.
	indexed uint64

	archive       archiveState
	filter        idFilter
	evidence      evidence
	retainedHolds retainedHolds
	peerLookups   peerLookups
	// transfer is nil unless a snapshot needs one.
	transfer     *baseTransfer
	isBasePinned bool

	// observer is nil except on the leader.
	observer Observer

	results []Result
	grants  []GrantResult

	// Buffers that are reused between calls.
	span       Span
	candidates []uint64
	// archivedItems has the candidates that are in deleted segments.
	archivedItems []evidenceItem
	covered       []stagedPosting
	stagedChunks  [][]byte
	recordBatch   [applyBatchSize]postings.Record
	writeBatch    [applyBatchSize]Write
	unpacker      postings.BatchUnpacker
	payloadBuffer []byte
	recordBuffer  []byte
	derivedBuffer []byte
	arrivalBuffer [postings.ArrivalSize]byte
}

// creditStream is both directions between this shard and one other shard of the region.
type creditStream struct {
	// backlog holds the credits to the other shard that it is not known to have committed, in timestamp order.
	backlog  stream.Backlog
	received stream.Cursor
}

// totals summarises a set of postings for the audit.
type totals struct {
	inflows       map[money.Currency]money.Sum
	paymentCount  uint64
	historyDigest uint64
}

// add includes record in the totals if sign is 1, and excludes it if sign is -1.
func (t *totals) add(record *postings.Record, currency money.Currency, sign int64) {
	if record.IsExternal() {
		t.inflows[currency] = t.inflows[currency].AddAmount(sign * record.GetBalanceChange())
	}
	if record.IsPayment() {
		t.paymentCount += uint64(sign)
	} else if record.IsSummary() {
		t.paymentCount += uint64(postings.AddSummaryTotals(t.inflows, &record.Posting, sign))
	}
	t.addToDigest(record, sign)
}

func (t *totals) addToDigest(record *postings.Record, sign int64) {
	if record.Kind != postings.KindGrant && record.Kind != postings.KindHint {
		t.historyDigest += uint64(sign) * postings.MixHash(record.Timestamp, uint64(record.StreamHash)<<8|uint64(record.Origin))
	}
}

// GetClock returns the shard's hybrid logical clock. Every later posting of this shard has a higher timestamp.
func (l *Ledger) GetClock() cut.Timestamp { return l.clock }

// GetCut returns the last applied cut, which the caller must not modify.
func (l *Ledger) GetCut() *cut.Cut { return &l.cut }

// GetLatest returns the highest timestamp of a posting in the stream of origin.
func (l *Ledger) GetLatest(origin int) cut.Timestamp { return l.origins[origin].latest }

// GetMarker returns the last marker in the stream of origin.
func (l *Ledger) GetMarker(origin int) cut.Cut { return l.origins[origin].marker }

// GetCreditBacklog returns the credit stream to shard, which the caller must not modify.
func (l *Ledger) GetCreditBacklog(shard int) *stream.Backlog { return &l.credits[shard].backlog }

// GetCreditCursor returns the cursor of the credit stream from shard.
func (l *Ledger) GetCreditCursor(shard int) stream.Cursor { return l.credits[shard].received }

// CountAccounts returns the number of accounts.
func (l *Ledger) CountAccounts() int { return l.accounts.countAccounts() }

// FindAccount returns the key of the account with the given ID.
func (l *Ledger) FindAccount(accountID []byte) (postings.AccountKey, bool) {
	return l.accounts.find(accountID)
}

// HasAccount reports whether key is the key of an account.
func (l *Ledger) HasAccount(key postings.AccountKey) bool { return l.accounts.contains(key) }

// GetCurrency returns the currency of an account.
func (l *Ledger) GetCurrency(key postings.AccountKey) money.Currency {
	return l.accounts.getRow(key).getCurrency()
}

// Account is a copy of an account's state.
type Account struct {
	Currency money.Currency
	// Shares is indexed by region.
	Shares [config.MaxRegions]money.Sum
	// Held is the sum of all regions' held amounts.
	Held money.Sum
	// Frozen is the live value, also in a snapshot.
	Frozen bool
	// IsAnnotated means that the account's opening has an annotation.
	IsAnnotated bool
	// HasPlacement is false if GetPlacement would return the zero value.
	HasPlacement bool
}

// GetAvailable returns the sum of the shares.
func (a *Account) GetAvailable() money.Sum {
	var available money.Sum
	for _, share := range &a.Shares {
		available = available.Add(share)
	}
	return available
}

// GetBalance returns the sum of the shares and the held amounts.
func (a *Account) GetBalance() money.Sum { return a.GetAvailable().Add(a.Held) }

// GetAccount returns the live state of an account.
func (l *Ledger) GetAccount(key postings.AccountKey) Account {
	l.foldAccount(key)
	stored := l.accounts.getRow(key)
	account := Account{Currency: stored.getCurrency(), Frozen: stored[2]&rowFrozen != 0, IsAnnotated: stored[2]&rowAnnotated != 0}
	account.HasPlacement = stored[2]&rowPlacementFlags != 0
	for region := range l.origins {
		account.Shares[region] = l.accounts.getShare(key, stored, region)
		account.Held = account.Held.Add(l.accounts.getHeld(key, stored, region))
	}
	return account
}

// appendPosting appends a posting of this region to its stream, and applies it.
func (l *Ledger) appendPosting(posting *postings.Posting) error {
	l.payloadBuffer = posting.AppendTo(l.payloadBuffer[:0])
	record := postings.Record{Posting: *posting}
	return l.postEncoded(&record, l.payloadBuffer)
}

// postEncoded is post for a record whose Posting is already encoded as payload.
func (l *Ledger) postEncoded(record *postings.Record, payload []byte) error {
	own := &l.origins[l.options.Region]
	record.Origin, record.Offset = l.options.Region, own.length
	l.appendOwnRecord(payload)
	record.StreamHash = own.end.Hash
	own.latest = max(own.latest, record.Timestamp)
	return l.applyRecord(record)
}

func (l *Ledger) appendOwnRecord(payload []byte) {
	own := &l.origins[l.options.Region]
	l.recordBuffer = own.end.AppendRecord(l.recordBuffer[:0], payload)
	own.appendRecords(l.recordBuffer)
}

// applyRecord adds a posting that is in its origin's stream to the arrival log, and to everything derived from that.
func (l *Ledger) applyRecord(record *postings.Record) error {
	account, err := l.resolveAccount(record)
	if err != nil {
		return err
	}
	record.Previous, record.Ordinal = 0, 0
	isBackfilled := l.isBackfilled(record)
	if account != nil {
		if record.Previous, record.Ordinal = account.getNewest(), account.getPostingCount()+1; isBackfilled {
			l.totals.addToDigest(record, 1)
		} else {
			l.totals.add(record, account.getCurrency(), 1)
		}
		if record.Role != 0 || record.IsSummary() || record.Kind == postings.KindRecorded || len(l.advances.debts) > 0 {
			l.updateRepairState(record)
		}
		if record.Kind >= postings.KindFreeze && l.archive.countSegments() > 0 {
			l.archive.retainFreezeChange(record, postings.Link(l.GetArrivalCount()+1))
		}
	}
	l.appendArrival(&record.Arrival)
	if l.observer != nil && !isBackfilled {
		l.notifyObserver(record)
	}
	if err = l.deriveState(record, account); err == nil && account != nil && record.Ordinal%subtotalInterval == 0 && l.archive.countSegments() > 0 {
		l.appendSubtotal(record, account, isBackfilled)
	}
	return err
}

// updateRepairState updates the replicated state that follows from the postings of restores.
func (l *Ledger) updateRepairState(record *postings.Record) {
	if log := &l.origins[record.Origin]; record.IsSummary() {
		log.summaryTimestamp = max(log.summaryTimestamp, record.Timestamp)
	}
	if l.replay != nil && record.Origin == l.options.Region && (record.IsSummary() || record.Kind == postings.KindRecorded) {
		l.updateSummarizedPeriods(&record.Posting)
	}
	if l.replay != nil && record.Origin == l.options.Region && record.IsPartial() && (record.Kind.NamesPayees() || record.IsDetachedCapture()) {
		l.addReconstructedDebit(&record.Posting)
	}
	l.advances.observePosting(&record.Posting, record.Origin == l.options.Region)
}

// resolveAccount returns the row that record changes, creating it for an opening, or nil for a refusal.
func (l *Ledger) resolveAccount(record *postings.Record) (row, error) {
	if record.IsRefused() {
		return nil, nil
	}
	if record.Kind == postings.KindOpening && record.Account == l.accounts.getNextKey(record.Origin) {
		l.accounts.add(record.Origin, record.AccountID, record.GetCurrency())
		l.accounts.setOpeningRegions(l.accounts.getRow(record.Account), l.newValidRegionList(record.GetRightsRegions()))
		if len(record.Annotation) > 0 || record.IsPartial() {
			l.accounts.getRow(record.Account)[2] |= rowAnnotated
		}
	}
	if !l.accounts.contains(record.Account) {
		return nil, fmt.Errorf("%w: posting at offset %d of origin %d is for unknown account %d",
			ErrInvariant, record.Offset, record.Origin, record.Account)
	}
	return l.accounts.getRow(record.Account), nil
}

// deriveState brings the account table and the index past the next arrival, unless they already include it.
func (l *Ledger) deriveState(record *postings.Record, account row) error {
	l.replayed++
	self := postings.Link(l.replayed)
	if l.replayed > l.indexed {
		l.indexRecord(record, account, self)
	}
	if account != nil && record.Kind >= postings.KindHold {
		if l.updateOpenHolds(record); record.Origin == l.options.Region && l.archive.countSegments() > 0 {
			l.retainHoldPosting(record, account, self)
		}
	}
	if account == nil || account.getNewest() >= self {
		return nil
	}
	if account.setNewest(self, record.Ordinal); l.isBackfilled(record) {
		return nil
	}
	if record.Kind.ChangesFreezes() {
		if err := l.applyFreezeChange(record, account); err != nil {
			return err
		}
	}
	if record.Kind == postings.KindRightsChange || record.Kind == postings.KindHint || account[2]&rowHasHints != 0 {
		l.updatePlacement(record, account)
	}
	valid := true
	record.VisitChanges(record.Origin, func(region int, share, held int64) {
		valid = valid && region < len(l.origins) && (l.accounts.addChange(record.Account, account, region, share, held) || len(l.folds) > 0)
	})
	if !valid {
		return fmt.Errorf("%w: posting at offset %d of origin %d makes a share or held amount of account %q negative",
			ErrInvariant, record.Offset, record.Origin, l.accounts.getID(account))
	}
	return nil
}

// updateOpenHolds is idempotent. Replaying the history from any earlier point leaves the same open holds, so it
// does not matter which postings an image includes.
func (l *Ledger) updateOpenHolds(record *postings.Record) {
	switch {
	case record.Origin != l.options.Region:
	case record.Kind == postings.KindHold:
		if progress := record.GetProgress(); progress.Remaining > 0 {
			l.openHolds.ReplaceOrInsert(progress.Hold)
		}
	case record.Kind.FollowsHold():
		progress := record.GetProgress()
		if progress.Replaced != (postings.OpenHold{}) {
			l.openHolds.Delete(progress.Replaced)
			l.openHolds.ReplaceOrInsert(progress.Hold)
		}
		if progress.Remaining == 0 {
			l.openHolds.Delete(progress.Hold)
		}
	}
}
