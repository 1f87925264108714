package ledger

import (
	"fmt"
	"math"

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
	l := &Ledger{
		options:   options,
		origins:   make([]originLog, options.RegionCount),
		credits:   make([]creditStream, options.ShardCount),
		accounts:  newAccountTable(options.RegionCount),
		openHolds: newOpenHolds(),
	}
	stored := new(wire.LedgerFiles)
	if err := stored.UnmarshalVT(files); err != nil {
		return nil, fmt.Errorf("decode files of shard %d: %w", options.Shard, err)
	}
	var err error
	for index := range l.countLogs() {
		var file *wire.LogFile
		if index < len(stored.Logs) {
			file = stored.Logs[index]
		}
		if l.getLog(index).file, err = l.openLog(l.getFileName(l.getLogName(index)), file); err != nil {
			return nil, err
		}
	}
	if l.index, err = storage.OpenIndex(options.FS, options.Scheduler, l.getFileName("index"), stored.Index, options.Index); err != nil {
		return nil, err
	}
	for origin, count := range stored.Image.GetNetCounts() {
		l.origins[origin].queuedCount = int(count)
	}
	if err := l.RestoreState(state); err != nil {
		return nil, err
	}
	if err := l.loadImage(stored.Image); err != nil {
		return nil, err
	}
	// Index values are links, which count from 1.
	l.indexed = max(l.index.GetCoveredLimit(), 1) - 1
	l.replayed = min(l.indexed, stored.Image.GetStart())
	imagedCounts, err := l.countImagedPostings()
	if err != nil {
		return nil, err
	}
	return l, l.replayArrivals(math.MaxInt, imagedCounts)
}

// countImagedPostings returns, for each account with an anchor, the number of postings that the image includes and the
// index does not.
func (l *Ledger) countImagedPostings() (map[AccountKey]uint64, error) {
	counts, self := map[AccountKey]uint64{}, min(l.indexed, l.GetArrivalCount())
	return counts, l.scanArrivals(self, l.GetArrivalCount()-self, func(record *Record) error {
		if self++; record.IsRefused() || !l.HasAccount(record.Account) {
			return nil
		}
		if account := l.accounts.getRow(record.Account); account.getNewest() >= link(self) && account.getPostingCount() >= anchorInterval {
			counts[record.Account]++
		}
		return nil
	})
}

func (l *Ledger) openLog(name string, file *wire.LogFile) (*storage.Log, error) {
	return storage.OpenLog(l.options.FS, l.options.Scheduler, name, storage.LogState{Length: file.GetLength(), Tail: file.GetTail()})
}

func encodeLogFile(state storage.LogState) *wire.LogFile {
	return &wire.LogFile{Length: state.Length, Tail: state.Tail}
}

// SyncFiles makes the files durable as of this call, and then passes their description to done. The caller stores it
// in a checkpoint, and calls release once that is durable, which removes the files that only older checkpoints need.
func (l *Ledger) SyncFiles(done func(files []byte, release func())) {
	files := &wire.LedgerFiles{Logs: make([]*wire.LogFile, l.countLogs()), Image: l.images.current}
	var releaseIndex func()
	files.Index, releaseIndex = l.index.Checkpoint()
	obsoleteImages := l.images.obsolete
	l.images.obsolete = nil
	release := func() {
		releaseIndex()
		for _, image := range obsoleteImages {
			image.Remove()
		}
	}
	remaining := len(files.Logs)
	for index := range files.Logs {
		l.getLog(index).file.Sync(func(state storage.LogState) {
			files.Logs[index] = encodeLogFile(state)
			if remaining--; remaining == 0 {
				done(wire.Marshal(files), release)
			}
		})
	}
}

// maxUnwrittenBytes bounds the history that waits in memory for a slow disk.
const maxUnwrittenBytes = 64 << 20

// IsCurrent reports whether the accounts and the index include all applied postings. Only then may they be read.
func (l *Ledger) IsCurrent() bool { return l.replayed == l.GetArrivalCount() }

// IsBacklogged reports whether the disk is too far behind for more history to be added.
func (l *Ledger) IsBacklogged() bool {
	unwritten := 0
	for index := range l.countLogs() {
		unwritten += l.getLog(index).file.CountUnwrittenBytes()
	}
	return unwritten > maxUnwrittenBytes
}

// Each step of background work takes a few milliseconds at most.
const (
	arrivalsPerStep = 8192
	accountsPerStep = 4096
)

// RunBackgroundWork does one bounded step of replaying history, of folding a net change, or of writing an account image.
func (l *Ledger) RunBackgroundWork() error {
	if !l.IsCurrent() {
		return l.replayArrivals(arrivalsPerStep, nil)
	}
	if len(l.folds) > 0 {
		return l.continueFold()
	}
	return l.continueImage()
}

// replayArrivals derives the state of at most limit more postings. It counts imagedCounts down to find their ordinals.
func (l *Ledger) replayArrivals(limit int, imagedCounts map[AccountKey]uint64) error {
	return l.scanArrivals(l.replayed, min(uint64(limit), l.GetArrivalCount()-l.replayed), func(record *Record) error {
		account, err := l.resolveAccount(record)
		switch {
		case err != nil:
			return err
		case account == nil:
		case uint64(account.getNewest()) <= l.replayed:
			record.ordinal = account.getPostingCount() + 1
		case l.replayed < l.indexed || account.getPostingCount() < anchorInterval:
			record.ordinal = 1 // It matters only that no anchor is added.
		default:
			imagedCounts[record.Account]--
			record.ordinal = account.getPostingCount() - imagedCounts[record.Account]
		}
		return l.deriveState(record, account)
	})
}
