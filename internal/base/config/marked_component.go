package config

import "woodhaven.example/escrowdb/internal/base/token"

// A consistency token without room for the loss mark has a marked component instead. That lies in the middle of the gap that a restore
// leaves between the components, so a read reports it as lost, and clients that merge by the maximum keep it over the lost component, and
// keep its replacement over it. Its offset gives the timestamp of the write that replaced the lost one, which the replacement must cover.

const (
	// markResolution is the time in nanoseconds for which the offset of a marked component rises by 1.
	markResolution = 1 << 10
	// markRangeSize has offsets for 73 years.
	markRangeSize = 1 << 51
	// markRangeDistance is from the start of the marked components to the end of their gap.
	markRangeDistance = token.MinRestoreShift/2 + markRangeSize
)

// GetMaxTokenRounding returns by how many nanoseconds a token, or its replacement, may exceed the timestamp of the write that it covers.
func GetMaxTokenRounding(regionCount int) uint64 {
	if hasRoomForLossMark(regionCount) {
		return 0
	}
	return (token.MaxRounding + 2) * markResolution
}

// hasRoomForLossMark reports whether a token can have the history ID and the loss mark after the components of the regions.
func hasRoomForLossMark(regionCount int) bool { return regionCount+2 <= token.MaxComponents }

// markComponent returns the marked component that covers the components sent and written. It is 0 if the last restore left no gap.
func (r *Restore) markComponent(sent, written uint64) uint64 {
	if len(r.LostPeriods) == 0 || r.LostPeriods[len(r.LostPeriods)-1].TokenShift == 0 {
		return 0
	}
	gapEnd := r.getGapEnd()
	offset := (max(written, gapEnd) - gapEnd + markResolution - 1) / markResolution
	marked := gapEnd - markRangeDistance + min(max(offset, 1), markRangeSize-1)
	if sent-(gapEnd-markRangeDistance) < markRangeSize {
		return max(sent, marked)
	}
	return marked
}

// getGapEnd returns the highest component that the last restore has made invalid.
func (r *Restore) getGapEnd() uint64 {
	after := r.LostPeriods[len(r.LostPeriods)-1].After
	return after + r.sumTokenShifts(after+1)
}

// unmarkComponent returns a component that covers the write of a marked one, and 0 for any other.
func (r *Restore) unmarkComponent(component uint64) uint64 {
	for index, period := range r.LostPeriods {
		atRestore := Restore{LostPeriods: r.LostPeriods[:index+1]}
		gapEnd := atRestore.getGapEnd()
		if offset := component - (gapEnd - markRangeDistance); period.TokenShift != 0 && offset < markRangeSize {
			return gapEnd + offset*markResolution
		}
	}
	return 0
}

// ReplaceLostComponent returns the replacement for a component of region that DecodeToken reports as lost.
func (c *Cluster) ReplaceLostComponent(region int, component uint64) uint64 {
	restore := &c.Regions[region].Restore
	timestamp, _ := restore.DecodeToken(component)
	if written := restore.unmarkComponent(component); written != 0 && !hasRoomForLossMark(len(c.Regions)) {
		writtenTimestamp, _ := restore.DecodeToken(written)
		timestamp = max(timestamp, writtenTimestamp)
	}
	return restore.EncodeToken(timestamp)
}
