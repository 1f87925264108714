package ledger

// AccountMemorySize is the approximate number of bytes of memory that a replica needs for each account.
const AccountMemorySize = 100

// EstimateMemorySize returns the number of bytes of memory that another replica of the shard would need.
func (t *accountTable) EstimateMemorySize() uint64 {
	return uint64(t.CountAccounts()) * AccountMemorySize
}

// IsFolding reports whether the account table still lacks a part of an applied net change.
func (t *accountTable) IsFolding() bool { return len(t.folds) > 0 }

// RunShortReplayStep is RunBackgroundWork, in a step that fits the background budget, for a replica that is not current.
func (f *Files) RunShortReplayStep() error {
	if f.images.isLoading {
		return f.continueImageLoad()
	}
	return f.replayArrivals(arrivalsPerStep / 16)
}
