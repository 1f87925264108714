package token

// A token without room for the loss mark has a marked component instead. That lies in the middle of the gap that a restore leaves between
// the components, so a read reports it as lost, and clients that merge by the maximum keep it over the lost component, and keep its
// replacement over it. Its offset gives the timestamp of the write that replaced the lost one, which the replacement must cover.

const (
	// MarkResolution is the time in nanoseconds for which the offset of a marked component rises by 1.
	MarkResolution = 1 << 10
	// markRangeSize has offsets for 73 years.
	markRangeSize = 1 << 51
	// markRangeDistance is from the start of the marked components to the end of their gap.
	markRangeDistance = MinRestoreShift/2 + markRangeSize
)

// MarkComponent returns the marked component that covers written. gapEnd is the highest component that the restore has made invalid.
func MarkComponent(gapEnd, written uint64) uint64 {
	offset := (max(written, gapEnd) - gapEnd + MarkResolution - 1) / MarkResolution
	return gapEnd - markRangeDistance + min(max(offset, 1), markRangeSize-1)
}

// UnmarkComponent returns a component that covers the write of a result of MarkComponent for gapEnd, and 0 for any other.
func UnmarkComponent(gapEnd, component uint64) uint64 {
	if offset := component - (gapEnd - markRangeDistance); gapEnd != 0 && offset < markRangeSize {
		return gapEnd + offset*MarkResolution
	}
	return 0
}
