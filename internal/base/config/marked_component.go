package config

import (
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

// GetMaxTokenRounding returns by how many nanoseconds a token, or its replacement, may exceed the timestamp of the write that it covers.
func GetMaxTokenRounding(regionCount int) uint64 {
	if hasRoomForLossMark(regionCount) {
		return 0
	}
	return (token.MaxRounding + 2) * token.MarkResolution
}

// hasRoomForLossMark reports whether a token can have the history ID and the loss mark after the components of the regions.
func hasRoomForLossMark(regionCount int) bool { return regionCount+2 <= token.MaxComponents }

// markComponent returns the marked component that covers the components sent and written. It is 0 if the last restore left no gap.
func (r *Restore) markComponent(sent, written uint64) uint64 {
	gapEnd := r.getGapEnd()
	if gapEnd == 0 {
		return 0
	}
	marked := token.MarkComponent(gapEnd, written)
	if token.UnmarkComponent(gapEnd, sent) != 0 {
		return max(sent, marked)
	}
	return marked
}

// getGapEnd returns the highest component that the last restore has made invalid, or 0 if it left no gap.
func (r *Restore) getGapEnd() uint64 {
	if len(r.LostPeriods) == 0 || r.LostPeriods[len(r.LostPeriods)-1].TokenShift == 0 {
		return 0
	}
	after := r.LostPeriods[len(r.LostPeriods)-1].After
	return after + r.sumTokenShifts(after+1)
}

// unmarkComponent returns a component that covers the write of a marked one, and 0 for any other.
func (r *Restore) unmarkComponent(component uint64) uint64 {
	for index := range r.LostPeriods {
		atRestore := Restore{LostPeriods: r.LostPeriods[:index+1]}
		if written := token.UnmarkComponent(atRestore.getGapEnd(), component); written != 0 {
			return written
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

// FormatLostTokenMessage is token.FormatLostMessage with the history ID, and with the gap ends if the cluster uses marked components. It may
// modify replacement.
func (c *Cluster) FormatLostTokenMessage(regionName string, replacement []uint64) string {
	message := token.FormatLostMessage(regionName, c.AppendHistoryID(replacement))
	if hasRoomForLossMark(len(c.Regions)) || c.GetClusterVersion() < version.V5 {
		return message
	}
	gapEnds := make([]uint64, len(c.Regions))
	for region := range c.Regions {
		gapEnds[region] = c.Regions[region].Restore.getGapEnd()
	}
	return token.AddGapEnds(message, gapEnds)
}
