package config

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

// This file gives the consistency tokens of format 1 their meaning. They cover the initial regions, since version.V6 issues none.

// With over 14 regions, a vector has no room for a loss mark. Earlier releases returned a marked component instead, in the middle of the
// gap of a restore. Its offset gives the timestamp of the write that was sent with the lost token.
const (
	markResolution    = 1 << 10
	markRangeSize     = 1 << 51
	markRangeDistance = token.MinRestoreShift/2 + markRangeSize
)

func hasRoomForLossMark(regionCount int) bool { return regionCount+2 <= token.MaxComponents }

// GetMaxTokenRounding returns by how many nanoseconds a vector, or its replacement, may exceed the timestamp of the write that it covers.
func GetMaxTokenRounding(regionCount int) uint64 {
	if hasRoomForLossMark(regionCount) {
		return 0
	}
	return (token.MaxRounding + 2) * markResolution
}

// EncodeVector returns the token of format 1 for timestamps, which are indexed by region.
func (c *Cluster) EncodeVector(timestamps token.Vector) token.Vector {
	for region := range c.GetInitialRegionCount() {
		restore, timestamp := &c.Regions[region].Restore, timestamps[region]
		timestamps[region] = restore.EncodeToken(timestamp)
		// The embedding of the history ID must not round a component into a gap.
		if c.GetInitialRegionCount() == token.MaxComponents && timestamp != 0 && restore.EncodeToken(timestamp+token.MaxRounding) != timestamps[region]+token.MaxRounding {
			timestamps[region] = restore.EncodeToken(timestamp + token.MaxRounding)
		}
	}
	timestamps[c.GetInitialRegionCount()] = c.GetHistoryID()
	return timestamps
}

// AddWriteVector returns sent with the token of format 1 for a write of region. The previous release reads only tokens of one element, so
// the write joins the last vector of sent even across a restore, and a loss mark keeps the report of a lost write.
func (c *Cluster) AddWriteVector(sent token.Token, region int, timestamp uint64) token.Token {
	var timestamps token.Vector
	var lossMark uint64
	if last := len(sent.Vectors) - 1; last >= 0 {
		surviving, lostName := c.decodeVector(sent.Vectors[last], timestamp)
		if lostName == "" || hasRoomForLossMark(c.GetInitialRegionCount()) {
			if lossMark = c.getLossMark(sent.Vectors[last]); lostName != "" {
				// It must exceed every mark that was reported before the last restore.
				lossMark = max(lossMark, 2*uint64(c.CountRestores())) | 1
			}
			timestamps, sent.Vectors = surviving, sent.Vectors[:last]
		}
	}
	timestamps[region] = max(timestamps[region], timestamp)
	return c.AddVector(sent, c.encodeMarkedVector(timestamps, lossMark))
}

func (c *Cluster) getLossMark(vector token.Vector) uint64 {
	if !hasRoomForLossMark(c.GetInitialRegionCount()) {
		return 0
	}
	return vector[c.GetInitialRegionCount()+1]
}

// encodeMarkedVector is EncodeVector with a lossMark, which is 0 unless the vector has room for one.
func (c *Cluster) encodeMarkedVector(timestamps token.Vector, lossMark uint64) token.Vector {
	vector := c.EncodeVector(timestamps)
	if lossMark != 0 {
		vector[c.GetInitialRegionCount()+1] = lossMark
	}
	return vector
}

// AddVector is token.Token.AddVector for a node. A restore below version.V4 has left no gap, so only the configuration shows that a merge
// would hide a lost write.
func (c *Cluster) AddVector(sent token.Token, added token.Vector) token.Token {
	for index, vector := range sent.Vectors {
		if merged, isValid := vector.Merge(added); isValid && !c.hidesLostWrite(merged, vector) && !c.hidesLostWrite(merged, added) {
			sent.Vectors[index] = merged
			return sent
		}
	}
	sent.Vectors = append(sent.Vectors, added)
	return sent
}

// hidesLostWrite reports whether merged has a valid component in place of a lost one of vector.
func (c *Cluster) hidesLostWrite(merged, vector token.Vector) bool {
	for region := range c.GetInitialRegionCount() {
		restore := &c.Regions[region].Restore
		_, wasLost := restore.DecodeToken(vector[region])
		if _, isLost := restore.DecodeToken(merged[region]); wasLost && !isLost {
			return true
		}
	}
	return false
}

// IsForeignVector reports whether vector has a component that this cluster cannot have issued by now.
func (c *Cluster) IsForeignVector(vector token.Vector, now time.Time) bool {
	historyID, rest := vector[c.GetInitialRegionCount()], vector[c.GetInitialRegionCount()+1:]
	if len(rest) > 0 && rest[0] < token.MinHistoryID {
		rest = rest[1:] // The loss mark.
	}
	if historyID != 0 && c.GetHistoryID() == 0 || slices.ContainsFunc(rest, func(component uint64) bool { return component != 0 }) {
		return true
	}
	// Below version.V6, the shift may be that of a restore of which this node has not learned. decodeVector handles other histories.
	if c.GetClusterVersion() < version.V6 || c.GetHistoryID() != 0 {
		return false
	}
	latest := max(0, now.UnixNano())
	for _, change := range c.History { // In case the clock is behind.
		latest = max(latest, change.UnixMilliseconds*int64(time.Millisecond))
	}
	for region := range c.GetInitialRegionCount() {
		if timestamp, isLost := c.Regions[region].Restore.DecodeToken(vector[region]); !isLost && timestamp > uint64(latest)+tokenShiftMargin/2 {
			return true
		}
	}
	return false
}

// decodeVector returns the timestamps, by region, that cover all that survives of vector. lostName names a region that may have lost a write of it.
func (c *Cluster) decodeVector(vector token.Vector, now uint64) (timestamps token.Vector, lostName string) {
	historyID := vector[c.GetInitialRegionCount()]
	hasLossMark := c.getLossMark(vector)%2 == 1
	for index := range c.GetInitialRegionCount() {
		region := &c.Regions[index]
		timestamp, isLost := c.decodeComponent(&region.Restore, vector[index], historyID, now)
		if timestamps[index] = timestamp; isLost || hasLossMark && lostName == "" && len(region.Restore.LostPeriods) > 0 {
			lostName = region.Name
		}
	}
	return timestamps, lostName
}

// decodeComponent is Restore.DecodeToken for a component that may be marked, or belong to a discarded history. The token shifts of
// that history are unknown, so they could make it look valid.
func (c *Cluster) decodeComponent(restore *Restore, component, historyID, now uint64) (timestamp uint64, isLost bool) {
	if len(restore.LostPeriods) == 0 {
		return component, false
	}
	timestamp, isLost = restore.DecodeToken(component)
	last, presentID, written := restore.getLastPeriod(), c.GetHistoryID(), restore.unmarkComponent(component)
	switch {
	case written != 0 && historyID != presentID: // The offset of another history's mark has no meaning here.
	case written != 0 && !hasRoomForLossMark(c.GetInitialRegionCount()):
		writtenTimestamp, _ := restore.DecodeToken(written)
		return max(timestamp, writtenTimestamp), true
	case isLost || presentID == 0:
		return timestamp, isLost
	case historyID != presentID && timestamp > restore.getSharedTimestamp(historyID):
	case timestamp > max(last.Until, now)+tokenShiftMargin/2: // A merge by the maximum has given a discarded component the present ID.
	default:
		return timestamp, false
	}
	return last.Until + 1, true
}

// unmarkComponent returns a component that covers the write of a marked one, and 0 for any other.
func (r *Restore) unmarkComponent(component uint64) uint64 {
	for index, period := range r.LostPeriods {
		atRestore := Restore{LostPeriods: r.LostPeriods[:index+1]}
		gapEnd := period.After + atRestore.sumTokenShifts(period.After+1)
		if offset := component - (gapEnd - markRangeDistance); period.TokenShift != 0 && offset < markRangeSize {
			return gapEnd + offset*markResolution
		}
	}
	return 0
}
