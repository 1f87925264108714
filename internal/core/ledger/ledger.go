// Package ledger is the state machine of one shard in one region. It is deterministic: the same Raft entries give
// the same state, and the same bytes in the history logs, on every replica.
package ledger

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/freezes"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/ledger/replaystate"
	"woodhaven.example/escrowdb/internal/core/ledger/reservations"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// Options configures a Ledger.
type Options struct {
	// RegionCount is the limit on the layout. ShardCount is the count that a rebuild gives it, which otherwise only a split raises.
	Region, RegionCount int
	Shard, ShardCount   int
	// The initial counts are those of config.Cluster. Zero stands for the limit.
	InitialRegionCount, InitialShardCount int
	// Lifecycles is what a rebuild gives the layout. With nil, all regions are open.
	Lifecycles *config.Lifecycles

	FS        storage.FS
	Scheduler storage.Scheduler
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
	Accounts   accounts.Table
	Holds      holds.Schedule
	History    history.Store
	NetChanges netchange.Source
	Audits     audit.Auditor
	Restores   replaystate.State
	Index      lookup.Index
	Freezes    freezes.Resolver
	Listings   listing.Reader
	Files      checkpoint.Files
	// Reservations refers to no other component.
	Reservations reservations.Table

	options Options
	version version.Number
	loans   map[loanID]*wire.StoredLoan
	// layout is nil until RaiseLayout has set it.
	layout  *wire.Layout
	clock   cut.Timestamp
	credits []creditStream
	// pendingSplit and splitCut are those of wire.LedgerState. They are replaced, not modified.
	pendingSplit *wire.PendingSplit
	splitCut     *wire.Cut
	// stoppedLifecycle caches the last lifecycle with HasStoppedWrites, which may have to pass many foreign holds. It is not replicated.
	stoppedLifecycle config.Lifecycle
	// observer is nil except on the leader.
	observer ShareObserver
	// writeCount is that of CountAppliedWrites.
	writeCount uint64
	// holdWorkingSet is that of LoadHoldStates.
	holdWorkingSet archive.WorkingSet

	results     []Result
	grants      []GrantResult
	forwardings []ForwardingResult

	// Buffers that are reused between calls.
	creditBatch   [history.ApplyBatchSize]postings.Record
	writeBatch    [history.ApplyBatchSize]Write
	unpacker      postings.BatchUnpacker
	payloadBuffer []byte
	derivedBuffer []byte
}

// newLedger returns a ledger whose files are not open yet.
func newLedger(options Options) *Ledger {
	l := &Ledger{options: options}
	l.credits = make([]creditStream, l.CountShards())
	l.Accounts = accounts.NewTable(options.Region, options.RegionCount)
	l.Holds = holds.NewSchedule(options.Region)
	l.History = history.NewStore(options.Region, options.Shard, options.GetLogTable(), options.Archive, &l.Accounts, l.Files.AbortImage)
	l.NetChanges = netchange.NewSource(&l.History, &l.Accounts, options.RegionCount, options.FS, options.Scheduler, history.GetFileName(options.Shard, ""))
	l.Audits = audit.NewAuditor(&l.Accounts, &l.History)
	l.Restores = replaystate.NewState(options.Region, &l.History)
	l.Index = lookup.NewIndex(options.Region, options.Shard, &l.Accounts, &l.History, &l.Restores)
	l.Freezes = freezes.NewResolver(&l.Accounts, &l.History, &l.Index)
	l.Listings = listing.NewReader(&l.Accounts, &l.History, &l.Index)
	l.Files = checkpoint.NewFiles(checkpoint.Options{
		Shard: options.Shard, FS: options.FS, Scheduler: options.Scheduler,
		ImageArrivals: options.ImageArrivals, MemtableEntries: options.Index.MemtableEntries, IsPaced: options.IsPaced, GetVersion: l.GetVersion,
	}, &l.Accounts, &l.Holds, &l.History, &l.Index, l.deriveState)
	return l
}

// creditStream is both directions between this shard and one other shard of the region.
type creditStream struct {
	// backlog holds the credits to the other shard that it is not known to have committed, in timestamp order.
	backlog  stream.Backlog
	received stream.Cursor
	// receivedTimestamp is that of the last credit that was received at version.V6.
	receivedTimestamp cut.Timestamp
	// watched is nil until AppendWatchList has set it. It is replaced, not modified.
	watched *wire.WatchedKeys
}

// GetClock returns the shard's hybrid logical clock. Every later posting of this shard has a higher timestamp.
func (l *Ledger) GetClock() cut.Timestamp { return l.clock }

// GetCreditBacklog returns the credit stream to shard, which the caller must not modify.
func (l *Ledger) GetCreditBacklog(shard int) *stream.Backlog { return &l.credits[shard].backlog }

// GetCreditCursor returns the cursor of the credit stream from shard.
func (l *Ledger) GetCreditCursor(shard int) stream.Cursor { return l.credits[shard].received }

// AppendPosting appends a posting of this region to its stream, and applies it.
func (l *Ledger) AppendPosting(posting *postings.Posting) error {
	var record postings.Record
	record.Posting = *posting // A composite literal would be copied twice.
	if !l.Reservations.IsEmpty() {
		l.setPreviousTimestamp(&record.Posting)
	}
	l.payloadBuffer = record.AppendTo(l.payloadBuffer[:0])
	return l.postEncoded(&record, l.payloadBuffer)
}

// postEncoded is AppendPosting for a record whose Posting is already encoded as payload.
func (l *Ledger) postEncoded(record *postings.Record, payload []byte) error {
	l.History.AppendOwnPosting(record, payload)
	return l.ApplyRecord(record)
}

// ApplyRecord adds a posting that is in its origin's stream to the arrival log, and to everything derived from that.
func (l *Ledger) ApplyRecord(record *postings.Record) error {
	account, err := l.Accounts.ResolveAccount(record)
	if err != nil {
		return err
	}
	record.Previous, record.Ordinal = 0, 0
	isBackfilled, isForeign := l.History.IsBackfilled(record), l.Accounts.IsForeignPosting(&record.Posting)
	if account != nil {
		switch record.Previous, record.Ordinal = account.GetNewest(), account.GetPostingCount()+1; {
		case isForeign:
		case isBackfilled:
			l.Audits.Totals.AddToDigest(record, 1)
		default:
			l.Audits.Totals.Add(record, account.GetCurrency(), 1)
		}
		if l.Restores.IsAffectedBy(record) {
			l.Restores.ObservePosting(record, l.version)
		}
		if record.Kind.RestrictsDebits() && !isBackfilled {
			l.Reservations.ObserveRestriction(record.Account, record.Timestamp)
		}
		if record.Kind.ChangesFreezes() && l.History.RetainsFreezeChanges() && !l.History.IsInSeed(record) {
			l.History.Archive.RetainFreezeChange(record, postings.Link(l.History.GetArrivalCount()+1))
		}
	} else {
		l.Restores.ObserveRefusal(record)
	}
	l.History.AppendArrival(&record.Arrival)
	if !isBackfilled && record.IsRequested() {
		l.writeCount++
	}
	if l.observer != nil && !isBackfilled && !isForeign {
		l.notifyObserver(record)
	}
	err = l.deriveState(record, account)
	if err == nil && account != nil && record.Ordinal%history.SubtotalInterval == 0 && l.History.Archive.CountSegments() > 0 {
		l.History.AppendSubtotal(record, account, l.clock, isBackfilled)
	}
	return err
}

// deriveState brings the account table and the index past the next arrival, unless they already include it.
func (l *Ledger) deriveState(record *postings.Record, account accounts.Row) error {
	self, isIndexed := l.Files.AdvanceReplayCursor()
	if !isIndexed {
		l.Index.IndexRecord(record, account, self)
	}
	if account != nil && record.Kind.ChangesHolds() {
		if l.Holds.UpdateOpenHolds(record); record.Origin == l.options.Region && l.History.Archive.CountSegments() > 0 {
			l.Index.RetainHoldPosting(record, account, self)
		}
	}
	if account != nil && (record.MatchAnyRegion && record.Kind == postings.KindHold || record.Kind == postings.KindRecorded) {
		if err := l.Index.ObserveHoldCopy(record); err != nil {
			return err
		}
	}
	if account == nil || account.GetNewest() >= self {
		return nil
	}
	if l.Accounts.SetNewest(record.Account, account, self, record.Ordinal); l.History.IsBackfilled(record) || l.Accounts.IsForeign(record.Account) ||
		l.History.IsInSeed(record) {
		return nil
	}
	if record.Kind.ChangesFreezes() {
		if err := l.Freezes.ApplyFreezeChange(record, account); err != nil {
			return err
		}
	}
	if record.Kind == postings.KindClosure {
		l.Accounts.MergeClosure(record, account)
	}
	if record.Kind == postings.KindRightsChange || record.Kind == postings.KindHint || account.HasHints() {
		if l.Accounts.UpdatePlacement(record, account) {
			l.notifyPlacementChange(record.Account)
		}
	}
	return l.Accounts.ApplyChanges(record, account, l.Restores.MayPrecedeFunding)
}

// CountAppliedWrites returns the number of clients' writes, from all regions, that this instance has applied. It omits backfill.
func (l *Ledger) CountAppliedWrites() uint64 { return l.writeCount }

// GetRegion returns the index of the region.
func (l *Ledger) GetRegion() int { return l.options.Region }

// RaiseClock makes the shard date its next posting after timestamp.
func (l *Ledger) RaiseClock(timestamp cut.Timestamp) { l.clock = max(l.clock, timestamp) }

// GetShard returns the number of the shard.
func (l *Ledger) GetShard() int { return l.options.Shard }
