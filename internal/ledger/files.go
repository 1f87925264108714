package ledger

import (
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// FilePrefix starts the name of every file of every shard.
const FilePrefix = "shard-"

// getFileName returns the name of a file of shard.
func getFileName(shard int, suffix string) string {
	return fmt.Sprintf("%s%d.%s", FilePrefix, shard, suffix)
}

// Open returns the ledger that a checkpoint describes: state from EncodeState, and files from SyncFiles. Both are
// empty for a new replica.
func Open(options Options, state, files []byte) (*Ledger, error) {
	l, err := OpenWithoutReplay(options, state, files, DamagedFiles{})
	if err != nil {
		return nil, err
	}
	return l, l.Files.FinishReplay()
}

// CountUnreplayed returns the number of applied postings that the accounts or the index lack.
func (f *Files) CountUnreplayed() uint64 { return f.history.GetArrivalCount() - f.replayed }

// FinishReplay does at once the replay that RunBackgroundWork does in steps.
func (f *Files) FinishReplay() error { return f.replayArrivals(math.MaxInt) }

// OpenWithoutReplay is Open, but IsCurrent may be false afterwards. The replay also rebuilds the damaged files.
func OpenWithoutReplay(options Options, state, files []byte, damaged DamagedFiles) (*Ledger, error) {
	l := newLedger(options)
	stored := new(wire.LedgerFiles)
	if err := stored.UnmarshalVT(files); err != nil {
		return nil, fmt.Errorf("decode files of shard %d: %w", options.Shard, err)
	}
	decoded, lengths, err := decodeState(state, options.Shard, options.RegionCount)
	if err != nil {
		return nil, err
	}
	if err := l.Files.openCheckpoint(stored, decoded.Base, damaged); err != nil {
		return nil, err
	}
	if err := l.restoreState(decoded, lengths); err != nil {
		return nil, err
	}
	if err := l.Files.finishOpen(stored); err != nil {
		return nil, err
	}
	return l, nil
}

// openCheckpoint opens the files in stored, which it may modify. base is that of the checkpoint's state. The caller then restores that
// state, and calls finishOpen.
func (f *Files) openCheckpoint(stored *wire.LedgerFiles, base *wire.LocalBase, damaged DamagedFiles) error {
	if selectTransferFiles(stored, base); damaged.Image {
		f.images.minStart, stored.Image = stored.Image.GetStart()+1, nil
	}
	if err := f.openFiles(stored, damaged); err != nil {
		return err
	}
	f.history.archive.dropRecords(int(stored.DeletedSegmentCount))
	return nil
}

// finishOpen loads the image, and plans the replay.
func (f *Files) finishOpen(stored *wire.LedgerFiles) (err error) {
	// Index values are links, which count from 1.
	f.indexed = max(f.index.keys.GetCoveredLimit(), 1) - 1
	f.setDeletedCount(int(stored.DeletedSegmentCount))
	f.planReplay()
	for err == nil && f.images.isLoading {
		err = f.continueImageLoad()
	}
	return err
}

func (f *Files) openFiles(stored *wire.LedgerFiles, damaged DamagedFiles) (err error) {
	err = f.history.openLogs(func(index int, name string) (*storage.Log, error) {
		if index < len(stored.Logs) {
			return f.openLog(name, stored.Logs[index])
		}
		return f.openLog(name, nil)
	})
	if err != nil {
		return err
	}
	if f.index.keys, err = f.openIndex("index", stored.Index, storage.IndexOptions{RunLimits: stored.IndexRunLimits, DiscardRuns: damaged.Index}); err != nil {
		return err
	}
	if f.index.filter.index, err = f.openIndex("filter", stored.Filter, storage.IndexOptions{IsCompact: true, DiscardRuns: damaged.Filter}); err != nil {
		return err
	}
	return f.openImage(stored.Image)
}

func (f *Files) openIndex(suffix string, state []byte, options storage.IndexOptions) (*storage.Index, error) {
	options.MemtableEntries, options.IsPaced = f.options.MemtableEntries, f.options.IsPaced
	return storage.OpenIndex(f.options.FS, f.options.Scheduler, getFileName(f.options.Shard, suffix), state, options)
}

// planReplay takes l.replayed and l.indexed as the arrivals that the accounts and the index include. The index skips the deleted ones.
func (f *Files) planReplay() {
	f.indexed = max(f.indexed, f.history.countArchivedArrivals(f.history.archive.deletedCount))
	f.replayed, f.images.imaged = min(f.indexed, f.replayed), imagedPostings{}
	if (f.images.isLoading || f.accounts.CountAccounts() > 0) && f.indexed < f.history.GetArrivalCount() {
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
	return f.history.scanArrivals(imaged.next, min(uint64(limit), imaged.end-imaged.next), func(record *postings.Record) error {
		if imaged.next++; record.IsRefused() || !f.accounts.HasAccount(record.Account) {
			return nil
		}
		account := f.accounts.getRow(record.Account)
		if account.getNewest() >= postings.Link(imaged.next) && account.getPostingCount() >= anchorInterval {
			imaged.counts[record.Account]++
		}
		return nil
	})
}

func (f *Files) openLog(name string, file *wire.LogFile) (*storage.Log, error) {
	return storage.OpenLog(f.options.FS, f.options.Scheduler, name, decodeLogFile(file))
}

func decodeLogFile(file *wire.LogFile) storage.LogState {
	return storage.LogState{Start: file.GetStart(), Length: file.GetLength(), Tail: file.GetTail()}
}

func encodeLogFile(state storage.LogState) *wire.LogFile {
	return &wire.LogFile{Start: state.Start, Length: state.Length, Tail: state.Tail}
}

// SyncFiles makes the files durable as of this call, and then passes their description to done. The caller stores it
// in a checkpoint, and calls release once that is durable, which removes the files that only older checkpoints need.
func (f *Files) SyncFiles(done func(files []byte, release func())) {
	files := &wire.LedgerFiles{Logs: make([]*wire.LogFile, f.history.countLogs()), Image: f.images.current}
	var releaseIndex, releaseFilter func()
	files.Index, releaseIndex = f.index.keys.Checkpoint()
	files.Filter, releaseFilter = f.index.filter.index.Checkpoint()
	files.IndexRunLimits, files.DeletedSegmentCount = f.index.keys.ListRunLimits(), uint64(f.history.archive.deletedCount)
	obsoleteImages := f.images.obsolete
	f.images.obsolete = nil
	release := func() {
		releaseIndex()
		releaseFilter()
		f.history.freeDeletedHistory(files)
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
		syncLog(f.history.getLog(index).file, &files.Logs[index])
	}
	f.syncTransfer(files, syncLog)
}

// maxUnwrittenBytes bounds the history that waits in memory for a slow disk.
const maxUnwrittenBytes = 64 << 20

// IsCurrent reports whether the accounts and the index include all applied postings. Only then may they be read.
func (f *Files) IsCurrent() bool {
	return f.replayed == f.history.GetArrivalCount() && !f.images.isLoading && len(f.history.archivedNets) == 0
}

// IsBacklogged reports whether the disk is too far behind for more history to be added.
func (f *Files) IsBacklogged() bool {
	unwritten := 0
	for index := range f.history.countLogs() {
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
	// accountsPerStep is the size of an image's block.
	accountsPerStep = 4096
)

// RunBackgroundWork does one bounded step of loading an image, of replaying history or of folding a net change, or else, unless
// FileOptions.IsPaced is set, of writing an account image.
func (f *Files) RunBackgroundWork() error {
	if f.images.isLoading {
		return f.continueImageLoad()
	}
	if !f.IsCurrent() {
		return f.replayArrivals(arrivalsPerStep)
	}
	f.images.imaged.counts = nil
	if f.accounts.IsFolding() {
		return f.accounts.continueFold()
	}
	if f.options.IsPaced || !f.canContinueImage() {
		return nil
	}
	return f.continueImage()
}

// replayArrivals derives the state of at most limit more postings. It counts the imaged postings down to find their ordinals.
func (f *Files) replayArrivals(limit int) error {
	if len(f.history.archivedNets) > 0 {
		return f.history.loadArchivedNet()
	}
	if err := f.countImagedPostings(limit); err != nil || f.images.imaged.next < f.images.imaged.end {
		return err
	}
	imagedCounts := f.images.imaged.counts
	return f.history.scanArrivals(f.replayed, min(uint64(limit), f.history.GetArrivalCount()-f.replayed), func(record *postings.Record) error {
		account, err := f.accounts.resolveAccount(record)
		switch {
		case err != nil:
			return err
		case account == nil:
		case uint64(account.getNewest()) <= f.replayed:
			record.Ordinal = account.getPostingCount() + 1
		case f.replayed < f.indexed || account.getPostingCount() < anchorInterval:
			record.Ordinal = 1 // It matters only that no anchor is added.
		default:
			imagedCounts[record.Account]--
			record.Ordinal = account.getPostingCount() - imagedCounts[record.Account]
		}
		return f.derive(record, account)
	})
}

// advanceReplayCursor counts the next arrival as derived. It returns its link, and whether the index already includes it.
func (f *Files) advanceReplayCursor() (self postings.Link, isIndexed bool) {
	f.replayed++
	return postings.Link(f.replayed), f.replayed <= f.indexed
}
