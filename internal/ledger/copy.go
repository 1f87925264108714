package ledger

// AccountMemorySize is the approximate number of bytes of memory that a replica needs for each account.
const AccountMemorySize = 100

// EstimateMemorySize returns the number of bytes of memory that another replica of the shard would need.
func (l *Ledger) EstimateMemorySize() uint64 { return uint64(l.CountAccounts()) * AccountMemorySize }

// IsFolding reports whether the account table still lacks a part of an applied net change.
func (l *Ledger) IsFolding() bool { return len(l.folds) > 0 }

// RunShortReplayStep is RunBackgroundWork, in a step that fits the background budget, for a replica that is not current.
func (l *Ledger) RunShortReplayStep() error {
	if l.images.isLoading {
		return l.continueImageLoad()
	}
	return l.replayArrivals(arrivalsPerStep / 16)
}
