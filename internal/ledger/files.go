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

func (l *Ledger) getFileName(suffix string) string {
	return fmt.Sprintf("%s%d.%s", FilePrefix, l.options.Shard, suffix)
}

// Open returns the ledger that a checkpoint describes: state from EncodeState, and files from SyncFiles. Both are
// empty for a new replica.
func Open(options Options, state, files []byte) (*Ledger, error) {
	l, err := OpenWithoutReplay(options, state, files, DamagedFiles{})
	if err != nil {
		return nil, err
	}
	return l, l.FinishReplay()
}

// CountUnreplayed returns the number of applied postings that the accounts or the index lack.
func (l *Ledger) CountUnreplayed() uint64 { return l.GetArrivalCount() - l.replayed }

// FinishReplay does at once the replay that RunBackgroundWork does in steps.
func (l *Ledger) FinishReplay() error { return l.replayArrivals(math.MaxInt) }

// OpenWithoutReplay is Open, but IsCurrent may be false afterwards. The replay also rebuilds the damaged files.
func OpenWithoutReplay(options Options, state, files []byte, damaged DamagedFiles) (*Ledger, error) {
	l := &Ledger{
		options:   options,
		origins:   make([]originLog, options.RegionCount),
		credits:   make([]creditStream, options.ShardCount),
		accounts:  newAccountTable(options.RegionCount),
		openHolds: newOpenHolds(),
		archive:   archiveState{segmentTable: segmentTable{cache: options.Archive, regionCount: options.RegionCount}},
	}
	stored := new(wire.LedgerFiles)
	if err := stored.UnmarshalVT(files); err != nil {
		return nil, fmt.Errorf("decode files of shard %d: %w", options.Shard, err)
	}
	decoded, lengths, err := l.decodeState(state)
	if err != nil {
		return nil, err
	}
	if selectTransferFiles(stored, decoded.Base); damaged.Image {
		l.images.minStart, stored.Image = stored.Image.GetStart()+1, nil
	}
	if err := l.openFiles(stored, damaged); err != nil {
		return nil, err
	}
	l.archive.dropRecords(int(stored.DeletedSegmentCount))
	if err := l.restoreState(decoded, lengths); err != nil {
		return nil, err
	}
	// Index values are links, which count from 1.
	l.indexed = max(l.index.GetCoveredLimit(), 1) - 1
	l.setDeletedCount(int(stored.DeletedSegmentCount))
	l.planReplay()
	for err == nil && l.images.isLoading {
		err = l.continueImageLoad()
	}
	if err != nil {
		return nil, err
	}
	return l, nil
}

func (l *Ledger) openFiles(stored *wire.LedgerFiles, damaged DamagedFiles) (err error) {
	for index := range l.countLogs() {
		var file *wire.LogFile
		if index < len(stored.Logs) {
			file = stored.Logs[index]
		}
		log := l.getLog(index)
		log.segments, log.index = &l.archive.segmentTable, index
		if log.file, err = l.openLog(l.getFileName(l.getLogName(index)), file); err != nil {
			return err
		}
	}
	if l.index, err = l.openIndex("index", stored.Index, storage.IndexOptions{RunLimits: stored.IndexRunLimits, DiscardRuns: damaged.Index}); err != nil {
		return err
	}
	if l.filter.index, err = l.openIndex("filter", stored.Filter, storage.IndexOptions{IsCompact: true, DiscardRuns: damaged.Filter}); err != nil {
		return err
	}
	return l.openImage(stored.Image)
}

func (l *Ledger) openIndex(suffix string, state []byte, options storage.IndexOptions) (*storage.Index, error) {
	options.MemtableEntries, options.IsPaced = l.options.Index.MemtableEntries, l.options.IsPaced
	return storage.OpenIndex(l.options.FS, l.options.Scheduler, l.getFileName(suffix), state, options)
}

// planReplay takes l.replayed and l.indexed as the arrivals that the accounts and the index include. The index skips the deleted ones.
func (l *Ledger) planReplay() {
	l.indexed = max(l.indexed, l.countArchivedArrivals(l.archive.deletedCount))
	l.replayed, l.images.imaged = min(l.indexed, l.replayed), imagedPostings{}
	if (l.images.isLoading || l.CountAccounts() > 0) && l.indexed < l.GetArrivalCount() {
		l.images.imaged = imagedPostings{counts: map[postings.AccountKey]uint64{}, next: l.indexed, end: l.GetArrivalCount()}
	}
}

// imagedPostings counts, for each account with an anchor, the postings that the loaded image includes and the index does not.
type imagedPostings struct {
	counts map[postings.AccountKey]uint64
	// The arrivals from next to end are not counted yet.
	next, end uint64
}

// countImagedPostings examines at most limit more arrivals.
func (l *Ledger) countImagedPostings(limit int) error {
	imaged := &l.images.imaged
	return l.scanArrivals(imaged.next, min(uint64(limit), imaged.end-imaged.next), func(record *postings.Record) error {
		if imaged.next++; record.IsRefused() || !l.HasAccount(record.Account) {
			return nil
		}
		account := l.accounts.getRow(record.Account)
		if account.getNewest() >= postings.Link(imaged.next) && account.getPostingCount() >= anchorInterval {
			imaged.counts[record.Account]++
		}
		return nil
	})
}

func (l *Ledger) openLog(name string, file *wire.LogFile) (*storage.Log, error) {
	return storage.OpenLog(l.options.FS, l.options.Scheduler, name, decodeLogFile(file))
}

func decodeLogFile(file *wire.LogFile) storage.LogState {
	return storage.LogState{Start: file.GetStart(), Length: file.GetLength(), Tail: file.GetTail()}
}

func encodeLogFile(state storage.LogState) *wire.LogFile {
	return &wire.LogFile{Start: state.Start, Length: state.Length, Tail: state.Tail}
}

// SyncFiles makes the files durable as of this call, and then passes their description to done. The caller stores it
// in a checkpoint, and calls release once that is durable, which removes the files that only older checkpoints need.
func (l *Ledger) SyncFiles(done func(files []byte, release func())) {
	files := &wire.LedgerFiles{Logs: make([]*wire.LogFile, l.countLogs()), Image: l.images.current}
	var releaseIndex, releaseFilter func()
	files.Index, releaseIndex = l.index.Checkpoint()
	files.Filter, releaseFilter = l.filter.index.Checkpoint()
	files.IndexRunLimits, files.DeletedSegmentCount = l.index.ListRunLimits(), uint64(l.archive.deletedCount)
	obsoleteImages := l.images.obsolete
	l.images.obsolete = nil
	release := func() {
		releaseIndex()
		releaseFilter()
		l.freeDeletedHistory(files)
		for _, image := range obsoleteImages {
			l.removeImage(image)
		}
	}
	remaining := 0
	syncLog := func(log *storage.Log, target **wire.LogFile) {
		remaining++
		l.syncLog(log, func(state storage.LogState) {
			*target = encodeLogFile(state)
			if remaining--; remaining == 0 {
				done(wire.Marshal(files), release)
			}
		})
	}
	for index := range files.Logs {
		syncLog(l.getLog(index).file, &files.Logs[index])
	}
	l.syncTransfer(files, syncLog)
}

// maxUnwrittenBytes bounds the history that waits in memory for a slow disk.
const maxUnwrittenBytes = 64 << 20

// IsCurrent reports whether the accounts and the index include all applied postings. Only then may they be read.
func (l *Ledger) IsCurrent() bool {
	return l.replayed == l.GetArrivalCount() && !l.images.isLoading && len(l.archivedNets) == 0
}

// IsBacklogged reports whether the disk is too far behind for more history to be added.
func (l *Ledger) IsBacklogged() bool {
	unwritten := 0
	for index := range l.countLogs() {
		unwritten += l.getTransferLog(index).CountUnwrittenBytes()
	}
	if l.transfer != nil && l.transfer.image != nil {
		unwritten += l.transfer.image.CountUnwrittenBytes()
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
// Options.IsPaced is set, of writing an account image.
func (l *Ledger) RunBackgroundWork() error {
	if l.images.isLoading {
		return l.continueImageLoad()
	}
	if !l.IsCurrent() {
		return l.replayArrivals(arrivalsPerStep)
	}
	l.images.imaged.counts = nil
	if len(l.folds) > 0 {
		return l.continueFold()
	}
	if l.options.IsPaced || !l.canContinueImage() {
		return nil
	}
	return l.continueImage()
}

// replayArrivals derives the state of at most limit more postings. It counts the imaged postings down to find their ordinals.
func (l *Ledger) replayArrivals(limit int) error {
	if len(l.archivedNets) > 0 {
		return l.loadArchivedNet()
	}
	if err := l.countImagedPostings(limit); err != nil || l.images.imaged.next < l.images.imaged.end {
		return err
	}
	imagedCounts := l.images.imaged.counts
	return l.scanArrivals(l.replayed, min(uint64(limit), l.GetArrivalCount()-l.replayed), func(record *postings.Record) error {
		account, err := l.resolveAccount(record)
		switch {
		case err != nil:
			return err
		case account == nil:
		case uint64(account.getNewest()) <= l.replayed:
			record.Ordinal = account.getPostingCount() + 1
		case l.replayed < l.indexed || account.getPostingCount() < anchorInterval:
			record.Ordinal = 1 // It matters only that no anchor is added.
		default:
			imagedCounts[record.Account]--
			record.Ordinal = account.getPostingCount() - imagedCounts[record.Account]
		}
		return l.deriveState(record, account)
	})
}
