// Package ledger is the state machine of one shard in one region. It is deterministic: the same Raft entries give
// the same state, and the same bytes in the history logs, on every replica.
package ledger

import (
	"fmt"
	"maps"
	"slices"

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

// Ledger decides a shard's writes, and applies its commands to the components that hold its state. Readers call the components
// directly. Only Apply and a rebuild may change their replicated state.
//
// The history is the source of truth. It is one append-only stream log per origin, which is also the backlog and the
// staging area of replication, and an arrival log that lists the applied postings and chains them by account. The
// account table and the idempotency index are functions of those logs. Hence:
//
//   - A checkpoint syncs the logs and stores their lengths; recovery replays the arrivals that an older account image
//     and index lack.
//   - A Raft snapshot is the same small state; its receiver fetches the log suffixes that it lacks, and replays them.
//   - The state at a recent cut is the live state less the end of each account's chain, so no undo log is kept.
type Ledger struct {
	// Each component refers only to those above it.
	Accounts   accountTable
	Holds      Schedule
	History    Store
	NetChanges netSource
	Audits     Auditor
	Restores   ReplayState
	Index      LookupIndex
	Freezes    FreezeResolver
	Listings   ListingReader
	Files      Files

	options Options
	version version.Number
	clock   cut.Timestamp
	credits []creditStream
	// observer is nil except on the leader.
	observer Observer

	results []Result
	grants  []GrantResult

	// Buffers that are reused between calls.
	creditBatch   [applyBatchSize]postings.Record
	writeBatch    [applyBatchSize]Write
	unpacker      postings.BatchUnpacker
	payloadBuffer []byte
	derivedBuffer []byte
}

// newLedger returns a ledger whose files are not open yet.
func newLedger(options Options) *Ledger {
	l := &Ledger{options: options, credits: make([]creditStream, options.ShardCount)}
	l.Accounts = newAccountTable(options.Region, options.RegionCount)
	l.Holds = NewSchedule(options.Region)
	l.History = NewStore(options.Region, options.RegionCount, options.Shard, options.Archive, &l.Accounts, l.Files.AbortImage)
	l.NetChanges = NewSource(&l.History, &l.Accounts, options.RegionCount, options.FS, options.Scheduler, getFileName(options.Shard, ""))
	l.Audits = NewAuditor(&l.Accounts, &l.History)
	l.Restores = NewReplayState(options.Region, &l.History)
	l.Index = NewIndex(options.Region, options.Shard, &l.Accounts, &l.History, &l.Restores)
	l.Freezes = NewResolver(&l.Accounts, &l.History, &l.Index)
	l.Listings = NewListingReader(&l.Accounts, &l.History, &l.Index)
	l.Files = NewFiles(FileOptions{
		Shard: options.Shard, FS: options.FS, Scheduler: options.Scheduler,
		ImageArrivals: options.ImageArrivals, MemtableEntries: options.Index.MemtableEntries, IsPaced: options.IsPaced,
	}, &l.Accounts, &l.Holds, &l.History, &l.Index, l.deriveState)
	return l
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
func (s *Store) GetCut() *cut.Cut { return &s.cut }

// GetLatest returns the highest timestamp of a posting in the stream of origin.
func (s *Store) GetLatest(origin int) cut.Timestamp { return s.origins[origin].latest }

// GetMarker returns the last marker in the stream of origin.
func (s *Store) GetMarker(origin int) cut.Cut { return s.origins[origin].marker }

// GetCreditBacklog returns the credit stream to shard, which the caller must not modify.
func (l *Ledger) GetCreditBacklog(shard int) *stream.Backlog { return &l.credits[shard].backlog }

// GetCreditCursor returns the cursor of the credit stream from shard.
func (l *Ledger) GetCreditCursor(shard int) stream.Cursor { return l.credits[shard].received }

// GetCurrency returns the currency of an account.
func (t *accountTable) GetCurrency(key postings.AccountKey) money.Currency {
	return t.getRow(key).getCurrency()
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
func (t *accountTable) GetAccount(key postings.AccountKey) Account {
	t.foldAccount(key)
	stored := t.getRow(key)
	account := Account{Currency: stored.getCurrency(), Frozen: stored.isFrozen(), IsAnnotated: stored[2]&rowAnnotated != 0}
	account.HasPlacement = stored.hasPlacement()
	for region := range t.regionCount {
		account.Shares[region] = t.getShare(key, stored, region)
		account.Held = account.Held.Add(t.getHeld(key, stored, region))
	}
	return account
}

// appendPosting appends a posting of this region to its stream, and applies it.
func (l *Ledger) appendPosting(posting *postings.Posting) error {
	l.payloadBuffer = posting.AppendTo(l.payloadBuffer[:0])
	record := postings.Record{Posting: *posting}
	return l.postEncoded(&record, l.payloadBuffer)
}

// postEncoded is appendPosting for a record whose Posting is already encoded as payload.
func (l *Ledger) postEncoded(record *postings.Record, payload []byte) error {
	l.History.appendOwnPosting(record, payload)
	return l.applyRecord(record)
}

// appendOwnPosting appends payload, the encoded posting of record, to this region's stream, and sets the position of record.
func (s *Store) appendOwnPosting(record *postings.Record, payload []byte) {
	own := &s.origins[s.region]
	record.Origin, record.Offset = s.region, own.length
	s.appendOwnRecord(payload)
	record.StreamHash = own.end.Hash
	own.latest = max(own.latest, record.Timestamp)
}

func (s *Store) appendOwnRecord(payload []byte) {
	own := &s.origins[s.region]
	s.recordBuffer = own.end.AppendRecord(s.recordBuffer[:0], payload)
	own.appendRecords(s.recordBuffer)
}

// applyRecord adds a posting that is in its origin's stream to the arrival log, and to everything derived from that.
func (l *Ledger) applyRecord(record *postings.Record) error {
	account, err := l.Accounts.resolveAccount(record)
	if err != nil {
		return err
	}
	record.Previous, record.Ordinal = 0, 0
	isBackfilled := l.History.isBackfilled(record)
	if account != nil {
		if record.Previous, record.Ordinal = account.getNewest(), account.getPostingCount()+1; isBackfilled {
			l.Audits.totals.addToDigest(record, 1)
		} else {
			l.Audits.totals.add(record, account.getCurrency(), 1)
		}
		if record.Role != 0 || record.IsSummary() || record.Kind == postings.KindRecorded || l.Restores.advances.hasDebts() {
			l.Restores.updateRepairState(record)
		}
		if record.Kind >= postings.KindFreeze && l.History.archive.countSegments() > 0 {
			l.History.archive.retainFreezeChange(record, postings.Link(l.History.GetArrivalCount()+1))
		}
	}
	l.History.appendArrival(&record.Arrival)
	if l.observer != nil && !isBackfilled {
		l.notifyObserver(record)
	}
	if err = l.deriveState(record, account); err == nil && account != nil && record.Ordinal%subtotalInterval == 0 && l.History.archive.countSegments() > 0 {
		l.History.appendSubtotal(record, account, l.clock, isBackfilled)
	}
	return err
}

// updateRepairState updates the replicated state that follows from the postings of restores.
func (s *ReplayState) updateRepairState(record *postings.Record) {
	if record.IsSummary() {
		s.history.raiseSummaryTimestamp(record.Origin, record.Timestamp)
	}
	if s.replay != nil && record.Origin == s.region && (record.IsSummary() || record.Kind == postings.KindRecorded) {
		s.updateSummarizedPeriods(&record.Posting)
	}
	if s.replay != nil && record.Origin == s.region && record.IsPartial() && (record.Kind.NamesPayees() || record.IsDetachedCapture()) {
		s.addReconstructedDebit(&record.Posting)
	}
	s.advances.observePosting(&record.Posting, record.Origin == s.region)
}

// resolveAccount returns the row that record changes, creating it for an opening, or nil for a refusal.
func (t *accountTable) resolveAccount(record *postings.Record) (row, error) {
	if record.IsRefused() {
		return nil, nil
	}
	if record.Kind == postings.KindOpening && record.Account == t.getNextKey(record.Origin) {
		t.add(record.Origin, record.AccountID, record.GetCurrency())
		t.setOpeningRegions(t.getRow(record.Account), t.newValidRegionList(record.GetRightsRegions()))
		if len(record.Annotation) > 0 || record.IsPartial() {
			t.getRow(record.Account)[2] |= rowAnnotated
		}
	}
	if !t.HasAccount(record.Account) {
		return nil, fmt.Errorf("%w: posting at offset %d of origin %d is for unknown account %d",
			ErrInvariant, record.Offset, record.Origin, record.Account)
	}
	return t.getRow(record.Account), nil
}

// deriveState brings the account table and the index past the next arrival, unless they already include it.
func (l *Ledger) deriveState(record *postings.Record, account row) error {
	self, isIndexed := l.Files.advanceReplayCursor()
	if !isIndexed {
		l.Index.indexRecord(record, account, self)
	}
	if account != nil && record.Kind >= postings.KindHold {
		if l.Holds.updateOpenHolds(record); record.Origin == l.options.Region && l.History.archive.countSegments() > 0 {
			l.Index.retainHoldPosting(record, account, self)
		}
	}
	if account == nil || account.getNewest() >= self {
		return nil
	}
	if account.setNewest(self, record.Ordinal); l.History.isBackfilled(record) {
		return nil
	}
	if record.Kind.ChangesFreezes() {
		if err := l.Freezes.applyFreezeChange(record, account); err != nil {
			return err
		}
	}
	if record.Kind == postings.KindRightsChange || record.Kind == postings.KindHint || account.hasHints() {
		if l.Accounts.updatePlacement(record, account) {
			l.notifyPlacementChange(record.Account)
		}
	}
	return l.Accounts.applyChanges(record, account)
}

// applyChanges adds record to the shares and held amounts of account.
func (t *accountTable) applyChanges(record *postings.Record, account row) error {
	valid := true
	record.VisitChanges(record.Origin, func(region int, share, held int64) {
		valid = valid && region < t.regionCount && (t.addChange(record.Account, account, region, share, held) || len(t.folds) > 0)
	})
	if !valid {
		return fmt.Errorf("%w: posting at offset %d of origin %d makes a share or held amount of account %q negative",
			ErrInvariant, record.Offset, record.Origin, t.getID(account))
	}
	return nil
}

// updateOpenHolds is idempotent. Replaying the history from any earlier point leaves the same open holds, so it
// does not matter which postings an image includes.
func (s *Schedule) updateOpenHolds(record *postings.Record) {
	switch {
	case record.Origin != s.region:
	case record.Kind == postings.KindHold:
		if progress := record.GetProgress(); progress.Remaining > 0 {
			s.openHolds.ReplaceOrInsert(progress.Hold)
		}
	case record.Kind.FollowsHold():
		progress := record.GetProgress()
		if progress.Replaced != (postings.OpenHold{}) {
			s.openHolds.Delete(progress.Replaced)
			s.openHolds.ReplaceOrInsert(progress.Hold)
		}
		if progress.Remaining == 0 {
			s.openHolds.Delete(progress.Hold)
		}
	}
}

// encodeState stores t in state.
func (t *totals) encodeState(state *wire.LedgerState) {
	state.PaymentCount, state.HistoryDigest = t.paymentCount, t.historyDigest
	for _, currency := range slices.Sorted(maps.Keys(t.inflows)) {
		inflow := t.inflows[currency]
		state.Inflows = append(state.Inflows, &wire.Inflow{Currency: uint32(currency), High: inflow.High, Low: inflow.Low})
	}
}

// restoreState is the inverse of encodeState.
func (t *totals) restoreState(state *wire.LedgerState) {
	*t = totals{inflows: map[money.Currency]money.Sum{}, paymentCount: state.PaymentCount, historyDigest: state.HistoryDigest}
	for _, inflow := range state.Inflows {
		t.inflows[money.Currency(inflow.Currency)] = money.Sum{High: inflow.High, Low: inflow.Low}
	}
}
