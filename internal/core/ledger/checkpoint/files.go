// Package checkpoint manages the files of one replica of a shard: checkpoints, account images, the replay at start-up, snapshot transfers
// and the deletion of archived history.
package checkpoint

import (
	"cmp"
	"math"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// EstimateReplayWork returns the number of applied postings that the accounts or the index lack, plus the approximate number of accounts
// in an image that is not loaded yet.
func (f *Files) EstimateReplayWork() uint64 {
	count := f.history.GetArrivalCount() - f.replayed + f.history.CountUnloadedSeedBytes()/ImageBytesPerAccount
	if f.images.isLoading {
		count += f.images.currentFile.GetLength() / ImageBytesPerAccount
	}
	return count
}

// HasBackgroundWork reports whether RunBackgroundWork has work, if Options.IsPaced is not set.
func (f *Files) HasBackgroundWork() bool {
	return !f.IsCurrent() || f.accounts.IsFolding() || f.canContinueImage()
}

// FinishReplay does at once the image load and the replay that RunBackgroundWork does in steps.
func (f *Files) FinishReplay() error {
	if err := f.FinishImageLoad(); err != nil {
		return err
	}
	return f.replayArrivals(math.MaxInt)
}

// FinishImageLoad loads the rest of the image.
func (f *Files) FinishImageLoad() (err error) {
	for err == nil && f.images.isLoading {
		err = f.continueImageLoad()
	}
	return err
}

// OpenCheckpoint opens the files in stored, which it may modify. base is that of the checkpoint's state. The caller then restores that
// state, and calls FinishOpen.
func (f *Files) OpenCheckpoint(stored *wire.LedgerFiles, base *wire.LocalBase, damaged DamagedFiles) error {
	if selectTransferFiles(stored, base); damaged.Image {
		f.images.minStart, stored.Image = stored.Image.GetStart()+1, nil
	}
	if err := f.openFiles(stored, damaged); err != nil {
		return err
	}
	f.history.Archive.DropRecords(int(stored.DeletedSegmentCount))
	return nil
}

// FinishOpen plans the replay.
func (f *Files) FinishOpen(stored *wire.LedgerFiles) {
	// Index values are links, which count from 1.
	f.indexed = max(f.index.Keys.GetCoveredLimit(), 1) - 1
	f.setDeletedCount(int(stored.DeletedSegmentCount))
	f.planReplay()
}

func (f *Files) openFiles(stored *wire.LedgerFiles, damaged DamagedFiles) (err error) {
	err = f.history.OpenLogs(func(index int, name string) (*storage.Log, error) {
		if index < len(stored.Logs) {
			return f.openLog(name, stored.Logs[index])
		}
		return f.openLog(name, nil)
	})
	if err != nil {
		return err
	}
	if f.index.Keys, err = f.openIndex("index", stored.Index,
		storage.IndexOptions{RunLimits: stored.IndexRunLimits, DiscardRuns: damaged.Index}); err != nil {
		return err
	}
	if f.index.Filter.Index, err = f.openIndex("filter", stored.Filter, storage.IndexOptions{IsCompact: true, DiscardRuns: damaged.Filter}); err != nil {
		return err
	}
	if f.index.RebuiltFilter.Index, err = f.openIndex("filter-rebuilt", stored.RebuiltFilter, storage.IndexOptions{IsCompact: true, DiscardRuns: damaged.Filter}); err != nil {
		return err
	}
	f.storedFilterLimit, f.storedRebuiltCount = f.index.Filter.Index.GetCoveredLimit(), f.index.CountRebuiltSegments()
	return f.openImage(stored.Image)
}

func (f *Files) openIndex(suffix string, state []byte, options storage.IndexOptions) (*storage.Index, error) {
	options.MemtableEntries, options.IsPaced = f.options.MemtableEntries, f.options.IsPaced
	return storage.OpenIndex(f.options.FS, f.options.Scheduler, history.GetFileName(f.options.Shard, suffix), state, options)
}

// planReplay takes l.replayed and l.indexed as the arrivals that the accounts and the index include. The index skips the deleted ones.
func (f *Files) planReplay() {
	f.indexed = max(f.indexed, f.history.CountArchivedArrivals(f.history.Archive.DeletedCount))
	f.replayed, f.images.imaged = min(f.indexed, f.replayed), imagedPostings{}
	if (f.images.isLoading || f.accounts.GetCounts() != [config.MaxRegions]int{}) && f.indexed < f.history.GetArrivalCount() {
		f.images.imaged = imagedPostings{counts: map[postings.AccountKey]uint64{}, next: f.indexed, end: f.history.GetArrivalCount()}
	}
}

// imagedPostings counts, for each account with an anchor, the postings that the loaded image includes and the index does not.
type imagedPostings struct {
	counts map[postings.AccountKey]uint64
	// The arrivals from next to end are not counted yet.
	next, end uint64
}

// countImagedPostings examines at most limit more arrivals.
func (f *Files) countImagedPostings(limit int) error {
	imaged := &f.images.imaged
	return f.history.ScanArrivals(imaged.next, min(uint64(limit), imaged.end-imaged.next), func(record *postings.Record) error {
		if imaged.next++; record.IsRefused() || !f.accounts.HasAccount(record.Account) {
			return nil
		}
		account := f.accounts.GetRow(record.Account)
		if account.GetNewest() >= postings.Link(imaged.next) && account.GetPostingCount() >= lookup.AnchorInterval {
			imaged.counts[record.Account]++
		}
		return nil
	})
}

func (f *Files) openLog(name string, file *wire.LogFile) (*storage.Log, error) {
	return storage.OpenLog(f.options.FS, f.options.Scheduler, name, DecodeLogFile(file))
}

// DecodeLogFile returns the state of a log in a checkpoint. file may be nil.
func DecodeLogFile(file *wire.LogFile) storage.LogState {
	return storage.LogState{Start: file.GetStart(), Length: file.GetLength(), Tail: file.GetTail()}
}

func encodeLogFile(state storage.LogState) *wire.LogFile {
	return &wire.LogFile{Start: state.Start, Length: state.Length, Tail: state.Tail}
}

// SyncFiles makes the files durable as of this call, and then passes their description to done. The caller stores it
// in a checkpoint, and calls release once that is durable, which removes the files that only older checkpoints need.
func (f *Files) SyncFiles(done func(files []byte, release func())) {
	files := &wire.LedgerFiles{Logs: make([]*wire.LogFile, f.history.CountLogs()), Image: f.images.current}
	var releaseIndex, releaseFilter func()
	files.Index, releaseIndex = f.index.Keys.Checkpoint()
	files.Filter, releaseFilter = f.index.Filter.Index.Checkpoint()
	rebuiltFilter, releaseRebuiltFilter := f.index.RebuiltFilter.Index.Checkpoint()
	rebuiltCount := f.index.CountRebuiltSegments()
	if !f.index.RebuiltFilter.Index.IsUnused() { // It is below version.V7.
		files.RebuiltFilter = rebuiltFilter
	}
	files.IndexRunLimits, files.DeletedSegmentCount = f.index.Keys.ListRunLimits(), uint64(f.history.Archive.DeletedCount)
	obsoleteImages, filterLimit := f.images.obsolete, f.index.Filter.Index.GetCoveredLimit()
	f.images.obsolete = nil
	release := func() {
		releaseIndex()
		releaseFilter()
		releaseRebuiltFilter()
		f.storedFilterLimit, f.storedRebuiltCount = filterLimit, rebuiltCount
		f.history.FreeDeletedHistory(files)
		for _, image := range obsoleteImages {
			f.removeImage(image)
		}
	}
	remaining := 0
	syncLog := func(log *storage.Log, target **wire.LogFile) {
		remaining++
		f.syncLog(log, func(state storage.LogState) {
			*target = encodeLogFile(state)
			if remaining--; remaining == 0 {
				done(wire.Marshal(files), release)
			}
		})
	}
	for index := range files.Logs {
		syncLog(f.history.GetLog(index).File, &files.Logs[index])
	}
	f.syncTransfer(files, syncLog)
}

// maxUnwrittenBytes bounds the history that waits in memory for a slow disk.
const maxUnwrittenBytes = 64 << 20

// IsCurrent reports whether the accounts and the index include all applied postings. Only then may they be read.
func (f *Files) IsCurrent() bool {
	return f.replayed == f.history.GetArrivalCount() && !f.images.isLoading && len(f.history.ArchivedNetChanges) == 0 && !f.history.HasUnloadedSeed()
}

// IsBacklogged reports whether the disk is too far behind for more history to be added.
func (f *Files) IsBacklogged() bool {
	unwritten := 0
	for index := range f.history.CountLogs() {
		unwritten += f.getTransferLog(index).CountUnwrittenBytes()
	}
	if f.transfer != nil && f.transfer.image != nil {
		unwritten += f.transfer.image.CountUnwrittenBytes()
	}
	return unwritten > maxUnwrittenBytes
}

const (
	// arrivalsPerStep takes a few milliseconds, on a replica that cannot serve yet.
	arrivalsPerStep = 8192
	// AccountsPerStep is the size of an image's block.
	AccountsPerStep = 4096
)

// RunBackgroundWork does one bounded step of loading an image, of replaying history or of folding a net change, or else, unless
// Options.IsPaced is set, of writing an account image.
func (f *Files) RunBackgroundWork() error {
	if f.images.isLoading {
		return f.continueImageLoad()
	}
	if !f.IsCurrent() {
		return f.replayArrivals(arrivalsPerStep)
	}
	f.images.imaged.counts = nil
	if f.accounts.IsFolding() {
		return f.accounts.ContinueFold()
	}
	if f.options.IsPaced || !f.canContinueImage() {
		return nil
	}
	return f.continueImage()
}

// replayArrivals derives the state of at most limit more postings. It counts the imaged postings down to find their ordinals.
func (f *Files) replayArrivals(limit int) error {
	if limit > arrivalsPerStep { // A working set would keep all that it reads.
		return f.deriveArrivals(limit)
	}
	return f.history.GetArchive().RunAttempt(&f.replayWorkingSet, func() error { return f.deriveArrivals(limit) })
}

func (f *Files) deriveArrivals(limit int) error {
	for f.history.HasUnloadedSeed() {
		if err := f.history.LoadNextSeedPage(); err != nil || limit <= arrivalsPerStep {
			return err
		}
	}
	if len(f.history.ArchivedNetChanges) > 0 {
		return f.history.LoadArchivedNetChange()
	}
	if err := f.countImagedPostings(limit); err != nil || f.images.imaged.next < f.images.imaged.end {
		return err
	}
	imagedCounts := f.images.imaged.counts
	return f.history.ScanArrivals(f.replayed, min(uint64(limit), f.history.GetArrivalCount()-f.replayed), func(record *postings.Record) error {
		account, err := f.accounts.ResolveAccount(record)
		switch {
		case err != nil:
			return err
		case account == nil:
		case uint64(account.GetNewest()) <= f.replayed:
			record.Ordinal = account.GetPostingCount() + 1
		case f.replayed < f.indexed || account.GetPostingCount() < lookup.AnchorInterval:
			record.Ordinal = 1 // It matters only that no anchor is added.
		default:
			imagedCounts[record.Account]--
			record.Ordinal = account.GetPostingCount() - imagedCounts[record.Account]
		}
		return f.derive(record, account)
	})
}

// AdvanceReplayCursor counts the next arrival as derived. It returns its link, and whether the index already includes it.
func (f *Files) AdvanceReplayCursor() (self postings.Link, isIndexed bool) {
	f.replayed++
	return postings.Link(f.replayed), f.replayed <= f.indexed
}

// Options has the fields of the ledger's options that concern its files.
type Options struct {
	Shard           int
	FS              storage.FS
	Scheduler       storage.Scheduler
	ImageArrivals   uint64
	MemtableEntries int
	IsPaced         bool
	// GetVersion returns the version of the ledger, which selects the format of an image.
	GetVersion func() version.Number
}

// Files opens, syncs, transfers and deletes the files of one replica, and replays the history that its image and index lack. None of
// its state is replicated.
type Files struct {
	options  Options
	accounts *accounts.Table
	holds    *holds.Schedule
	history  *history.Store
	index    *lookup.Index
	derive   DeriveFunc

	images imageState
	steps  fileSteps
	// transfer is nil unless a snapshot needs one.
	transfer     *baseTransfer
	isBasePinned bool
	// storedFilterLimit is the number of segments that the filter of the last durable checkpoint covers.
	storedFilterLimit uint64
	// storedRebuiltCount is the same for the rebuilt filter.
	storedRebuiltCount int
	// replayed is the number of arrivals that accounts and index include; below GetArrivalCount while recovering.
	replayed uint64
	// indexed is the number of arrivals that the index included when it was opened.
	indexed          uint64
	replayWorkingSet archive.WorkingSet
}

// DeriveFunc adds the next arrival to the state that is derived from the history. It must call AdvanceReplayCursor once.
type DeriveFunc func(record *postings.Record, account accounts.Row) error

// NewFiles returns files that need OpenCheckpoint.
func NewFiles(options Options, table *accounts.Table, schedule *holds.Schedule, store *history.Store, index *lookup.Index, derive DeriveFunc) Files {
	return Files{
		options: options, accounts: table, holds: schedule, history: store, index: index, derive: derive, replayWorkingSet: archive.NewScanWorkingSet(),
	}
}

// RunShortReplayStep is RunBackgroundWork, in a step that fits the background budget, for a replica that is not current.
func (f *Files) RunShortReplayStep() error {
	if f.images.isLoading {
		return f.continueImageLoad()
	}
	return f.replayArrivals(arrivalsPerStep / 16)
}

// offlineFilterEntries is the size of the filter's memtable, 48 MiB, while an offline tool loads the keys of all segments. It saves merges.
const offlineFilterEntries = 2 << 20

// FinishCatchUp does at once what a replica does in steps after a snapshot. scheduler is that of l, whose archive must be blocking.
func (f *Files) FinishCatchUp(scheduler *storage.InlineScheduler) (err error) {
	for err == nil && (!f.IsCurrent() || f.accounts.IsFolding()) {
		err = cmp.Or(f.RunBackgroundWork(), scheduler.RunAll())
	}
	f.index.Filter.Index.SetMemtableEntries(offlineFilterEntries)
	for err == nil && f.index.HasFilterStep() {
		err = cmp.Or(f.index.RunFilterStep(), scheduler.RunAll())
	}
	return err
}

// FinishImage writes an account image if one is due, so that a replica need not replay the history at its start.
func (f *Files) FinishImage(scheduler *storage.InlineScheduler) (err error) {
	for err == nil && f.canContinueImage() {
		err = cmp.Or(f.continueImage(), scheduler.RunAll())
	}
	return err
}
