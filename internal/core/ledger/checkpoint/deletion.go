package checkpoint

import (
	"sort"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
)

// countImagedArrivals returns the number of arrivals that an image includes which can be sent to a new replica.
func (f *Files) countImagedArrivals() uint64 {
	if f.images.current.GetChecksum() == 0 {
		return 0
	}
	return f.images.current.Start
}

// ImageBytesPerAccount approximates the size of an image.
const ImageBytesPerAccount = 32

// isImaged reports whether the image includes the postings, the net changes and the seed of the first segmentCount segments.
func (f *Files) isImaged(segmentCount int) bool {
	if f.history.HasSeed() && segmentCount > 0 && f.countImagedArrivals() == 0 {
		return false
	}
	for origin := range f.history.CountOrigins() {
		var imagedCount uint64
		if f.countImagedArrivals() > 0 {
			imagedCount = history.GetElement(f.images.current.NetChangeCounts, origin)
		}
		if f.history.HasArchivedNetChange(origin, imagedCount, segmentCount) {
			return false
		}
	}
	return f.history.CountArchivedArrivals(segmentCount) <= f.countImagedArrivals()
}

// isImageNeededForDeletion reports whether a new image would free more history than it writes, or store newly retained holds.
func (f *Files) isImageNeededForDeletion() bool {
	if f.history.Archive.Horizon == 0 || f.replayed <= f.images.current.GetStart() || !f.index.RetainedHolds.IsScanned() {
		return false
	}
	return !f.index.RetainedHolds.IsImaged() || !f.isImaged(f.history.Archive.Horizon) &&
		(!f.isImaged(f.history.Archive.DeletedCount) ||
			f.getSizeToHorizon(f.countImagedSegments()) >= f.estimateImageSize())
}

// countImagedSegments returns the number of segments below the horizon that are deleted or need no further image for that.
func (f *Files) countImagedSegments() int {
	first := f.history.Archive.DeletedCount
	return first + sort.Search(f.history.Archive.Horizon-first, func(distance int) bool { return !f.isImaged(first + distance + 1) })
}

// getSizeToHorizon returns the size of the history from the end of the first segmentCount segments to the horizon.
func (f *Files) getSizeToHorizon(segmentCount int) uint64 {
	return f.history.GetSizeAfter(segmentCount) - f.history.GetSizeAfter(f.history.Archive.Horizon)
}

func (f *Files) estimateImageSize() uint64 {
	return ImageBytesPerAccount*uint64(f.accounts.CountAccounts()+f.holds.OpenHolds.Len()) + f.index.RetainedHolds.GetContentSize()
}

// maxUnpacedStepCount limits CountUnpacedSteps to about 2 ms per tick.
const maxUnpacedStepCount = 4

// CountUnpacedSteps returns the number of steps per tick with which the work that deletion waits for bypasses the background budget. That is
// one once the local history below the horizon is 1.5 times the larger of an image and minSize, and one more for each further half.
func (f *Files) CountUnpacedSteps(minSize uint64) int {
	undeletedSize := f.getSizeToHorizon(f.history.Archive.DeletedCount)
	return int(min(max(2*undeletedSize/max(f.estimateImageSize(), minSize, 1), 2)-2, maxUnpacedStepCount))
}

// FindDeletionLimit returns the number of the first segment that is not below the horizon, or that the image or the filter does not cover.
// No segment is deleted before the image has the open holds, whose captures would otherwise need the store.
func (f *Files) FindDeletionLimit() int {
	count := f.history.Archive.DeletedCount
	if !f.index.RetainedHolds.IsScanned() || !f.index.RetainedHolds.IsImaged() {
		return count
	}
	for !f.isBasePinned && count < f.history.Archive.Horizon && f.index.IsFiltered(count+1) && f.isImaged(count+1) &&
		f.history.CountArchivedArrivals(count+1) <= f.replayed {
		count++
	}
	return count
}

// DeleteSegments deletes the segments below both limit and FindDeletionLimit, and returns their number. The next checkpoint frees their
// disk space.
func (f *Files) DeleteSegments(limit int) int {
	count := min(limit, f.FindDeletionLimit())
	addedCount := max(count-f.history.Archive.DeletedCount, 0)
	if addedCount > 0 {
		f.setDeletedCount(count)
	}
	return addedCount
}

func (f *Files) setDeletedCount(count int) {
	f.history.DeletePrefixes(count)
	f.index.Keys.DropRunsBelow(f.history.CountArchivedArrivals(count) + 1)
}

// NeedsCheckpoint reports whether deleted history, or a merged run of the filter, still takes disk space, or whether a restart
// would lose a filter that has been loaded from the store.
func (f *Files) NeedsCheckpoint() bool {
	return f.history.Archive.FreedCount < f.history.Archive.DeletedCount || f.index.Filter.Index.HasObsoleteRuns() ||
		(f.storedFilterLimit < uint64(f.history.Archive.DeletedCount) && f.index.HasCompleteFilter()) || f.index.RebuiltFilter.Index.HasObsoleteRuns() ||
		(f.storedRebuiltCount < f.history.Archive.DeletedCount && f.index.CountRebuiltSegments() >= f.history.Archive.DeletedCount)
}
