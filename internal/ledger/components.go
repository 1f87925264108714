package ledger

import (
	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// Store holds the history of a shard: the stream of each origin, the order in which their postings arrived, and the archive's catalog.
//
// After a long partition a range of a stream arrives as a net change first, and as history later. See originLog and stagedNet.
type Store struct {
	region, shard int
	accounts      *accountTable
	// onFold is called when a net change is queued in accounts.
	onFold func()

	cut          cut.Cut
	origins      []originLog
	arrivals     historyLog
	archive      archiveState
	timeMarks    timeMarks
	archivedNets []archivedNet

	// covered is the result of collectCut, in which the postings of an origin end at coveredEnds[origin].
	covered      []stagedPosting
	coveredEnds  [config.MaxRegions]int
	stagedChunks [][]byte

	// Buffers that are reused between calls.
	span                       Span
	recordBatch                [applyBatchSize]postings.Record
	recordBuffer, markerBuffer []byte
	arrivalBuffer              [postings.ArrivalSize]byte
}

// NewStore returns a store that needs openLogs. cache is nil without an archive.
func NewStore(region, regionCount, shard int, cache *archive.Cache, table *accountTable, onFold func()) Store {
	return Store{
		region: region, shard: shard, accounts: table, onFold: onFold, origins: make([]originLog, regionCount),
		archive: archiveState{segmentTable: segmentTable{cache: cache, regionCount: regionCount}},
	}
}

// Schedule orders this region's open holds by deadline.
type Schedule struct {
	region int
	// openHolds is a function of the history, like the account table.
	openHolds *btree.BTreeG[postings.OpenHold]
	expiry    expiryClock
}

// NewSchedule returns the empty schedule of a replica in region.
func NewSchedule(region int) Schedule { return Schedule{region: region, openHolds: newOpenHolds()} }

// Auditor keeps a shard's running totals, and derives the state at an earlier cut or time.
type Auditor struct {
	accounts *accountTable
	history  *Store
	totals   totals
}

// NewAuditor returns an auditor whose totals are yet to be restored.
func NewAuditor(table *accountTable, store *Store) Auditor {
	return Auditor{accounts: table, history: store}
}

// ReplayState is the replicated state that the region's restores have left on a shard.
type ReplayState struct {
	region  int
	history *Store
	// replay is nil unless the region was restored at cluster version 4 or later.
	replay   *wire.ReplayState
	advances advanceTable
}

// NewReplayState returns the state of a region that was never restored.
func NewReplayState(region int, store *Store) ReplayState {
	return ReplayState{region: region, history: store}
}

// LookupIndex finds postings by payment ID, by the payment that they follow, and by their ordinal in an account: in the local history, in
// the archive, in the evidence of a command, or in another region.
type LookupIndex struct {
	region, shard int
	accounts      *accountTable
	history       *Store
	restores      *ReplayState

	// keys maps each historyKey of the local history to links.
	keys          *storage.Index
	filter        idFilter
	evidence      evidence
	retainedHolds retainedHolds
	peerLookups   peerLookups

	// candidates is the result of findCandidates. archivedItems has those that are in deleted segments.
	candidates    []uint64
	archivedItems []evidenceItem
}

// NewIndex returns an index whose files are not open yet.
func NewIndex(region, shard int, table *accountTable, store *Store, restores *ReplayState) LookupIndex {
	return LookupIndex{region: region, shard: shard, accounts: table, history: store, restores: restores}
}

// FreezeResolver derives which freezes of an account are in force. For those of the first release, that takes its history.
type FreezeResolver struct {
	accounts *accountTable
	history  *Store
	index    *LookupIndex
}

// NewResolver returns the resolver of the accounts in table.
func NewResolver(table *accountTable, store *Store, index *LookupIndex) FreezeResolver {
	return FreezeResolver{accounts: table, history: store, index: index}
}

// ListingReader starts the listings of a shard's accounts. It changes no state.
type ListingReader struct {
	accounts *accountTable
	history  *Store
	index    *LookupIndex
}

// NewListingReader returns the reader of the accounts in table.
func NewListingReader(table *accountTable, store *Store, index *LookupIndex) ListingReader {
	return ListingReader{accounts: table, history: store, index: index}
}

// FileOptions has the fields of the ledger's options that concern its files.
type FileOptions struct {
	Shard           int
	FS              storage.FS
	Scheduler       storage.Scheduler
	ImageArrivals   uint64
	MemtableEntries int
	IsPaced         bool
}

// Files opens, syncs, transfers and deletes the files of one replica, and replays the history that its image and index lack. None of
// its state is replicated.
type Files struct {
	options  FileOptions
	accounts *accountTable
	holds    *Schedule
	history  *Store
	index    *LookupIndex
	derive   DeriveFunc

	images imageState
	steps  fileSteps
	// transfer is nil unless a snapshot needs one.
	transfer     *baseTransfer
	isBasePinned bool
	// replayed is the number of arrivals that accounts and index include; below GetArrivalCount while recovering.
	replayed uint64
	// indexed is the number of arrivals that the index included when it was opened.
	indexed uint64
}

// DeriveFunc adds the next arrival to the state that is derived from the history. It must call advanceReplayCursor once.
type DeriveFunc func(record *postings.Record, account row) error

// NewFiles returns files that need openCheckpoint.
func NewFiles(options FileOptions, table *accountTable, schedule *Schedule, store *Store, index *LookupIndex, derive DeriveFunc) Files {
	return Files{options: options, accounts: table, holds: schedule, history: store, index: index, derive: derive}
}
