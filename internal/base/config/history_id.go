package config

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

// StartHistory modifies a result of NewSuccessor, before it records a restore that no region survives. It returns the LostPeriod.HistoryID.
//
// The configuration of such a restore may be older than restores that it discards, so the next Version and Restore.Count may have been
// used. The version therefore jumps to restoreTime in Unix milliseconds, which fences the disks and nodes of every earlier history.
func (c *Cluster) StartHistory(restoreTime time.Time) uint64 {
	c.Version = max(c.Version, uint64(max(0, restoreTime.UnixMilli())))
	return c.Version
}

// GetHistoryID returns that of the last restore of all regions, or 0. Consistency tokens, page tokens and cursors carry it.
func (c *Cluster) GetHistoryID() uint64 {
	for _, period := range slices.Backward(c.Regions[0].Restore.LostPeriods) {
		if period.HistoryID != 0 {
			return period.HistoryID
		}
	}
	return 0
}

// AppendHistoryID returns the components of a consistency token, by region, followed by the history ID if there is one. It
// keeps a loss mark, and may modify the array of components.
func (c *Cluster) AppendHistoryID(components []uint64) []uint64 {
	if c.CountTokenComponents() == len(c.Regions) || !slices.ContainsFunc(components, func(component uint64) bool { return component != 0 }) {
		return components
	}
	for len(components) <= len(c.Regions) {
		components = append(components, 0)
	}
	components[len(c.Regions)] = c.GetHistoryID()
	if len(c.Regions) == token.MaxComponents {
		for region := range c.Regions {
			components[region] = c.Regions[region].Restore.skipGapInRoundingRange(components[region])
		}
	}
	return components
}

// skipGapInRoundingRange raises a valid component that the embedding of the history ID could round up to a lost one.
func (r *Restore) skipGapInRoundingRange(component uint64) uint64 {
	timestamp, isLost := r.DecodeToken(component)
	if rounded := r.EncodeToken(timestamp + token.MaxRounding); component != 0 && !isLost && rounded != component+token.MaxRounding {
		return rounded
	}
	return component
}

// GetLossMarkIndex returns the position of the loss mark in a consistency token; see token.IsLossPending.
func (c *Cluster) GetLossMarkIndex() int { return len(c.Regions) + 1 }

// SetLossMark stores a result of ComputeLossMark for region in components.
func (c *Cluster) SetLossMark(components []uint64, region int, mark uint64) {
	if hasRoomForLossMark(len(c.Regions)) {
		components[c.GetLossMarkIndex()] = mark
	} else {
		components[region] = mark
	}
}

// ComputeLossMark returns the loss mark for the token of a write, whose component of region is merged into sent. It is 0 unless
// that replaces a lost one. A node below version.V5 would reject it. Without room for a mark, it is a marked component.
func (c *Cluster) ComputeLossMark(sent []uint64, region int, component uint64) uint64 {
	index := c.GetLossMarkIndex()
	if region >= min(len(sent), len(c.Regions)) || component <= sent[region] || c.GetClusterVersion() < version.V5 {
		return 0
	}
	if _, isLost := c.Regions[region].Restore.DecodeToken(sent[region]); !isLost {
		return 0
	}
	if !hasRoomForLossMark(len(c.Regions)) {
		return c.Regions[region].Restore.markComponent(sent[region], component)
	}
	// The mark must exceed every one that was reported before this restore.
	mark := 2 * uint64(c.CountRestores())
	if index < len(sent) {
		mark = max(mark, sent[index])
	}
	return token.MarkLoss(mark)
}

// MergeTokens returns the maximum of two results of AdoptToken, with a loss mark if that replaces a lost component.
func (c *Cluster) MergeTokens(a, b []uint64) []uint64 {
	merged := token.Merge(a, b)
	for region := range min(len(a), len(b), len(c.Regions)) {
		lower := slices.Clone(merged)
		lower[region] = min(a[region], b[region])
		if mark := c.ComputeLossMark(lower, region, merged[region]); mark != 0 {
			if hasRoomForLossMark(len(c.Regions)) {
				merged = token.Merge(merged, make([]uint64, c.GetLossMarkIndex()+1))
			}
			c.SetLossMark(merged, region, mark)
		}
	}
	return merged
}

// FitsToken reports whether the cluster has a meaning for each of components. The answer is the same after the restore of a region.
func (c *Cluster) FitsToken(components []uint64) bool {
	index := c.GetLossMarkIndex()
	if len(components) == index+1 && components[index] < token.MinHistoryID {
		return components[index-1] == 0 || c.GetHistoryID() != 0
	}
	return len(components) <= c.CountTokenComponents()
}

// CountTokenComponents returns the highest length of a consistency token without a loss mark.
func (c *Cluster) CountTokenComponents() int {
	if c.GetHistoryID() == 0 {
		return len(c.Regions)
	}
	return len(c.Regions) + 1
}

// AdoptToken modifies the components of a client's token, and returns them with 0 for the history ID. It replaces each that belongs to a
// discarded history with one that DecodeToken reports as lost. The token shifts of that history are unknown, so they could make it look valid.
func (c *Cluster) AdoptToken(components []uint64, readClock func() time.Time) []uint64 {
	currentID := c.GetHistoryID()
	if currentID == 0 {
		return components
	}
	var historyID uint64
	if len(components) > len(c.Regions) {
		components[len(c.Regions)], historyID = 0, components[len(c.Regions)]
	}
	for region, component := range components[:min(len(components), len(c.Regions))] {
		restore := &c.Regions[region].Restore
		timestamp, isLost := restore.DecodeToken(component)
		// The offset of another history's marked component has no meaning here, and every region has what survives of that history.
		isForeignMark := historyID != currentID && restore.unmarkComponent(component) != 0
		if isLost && !isForeignMark || len(restore.LostPeriods) == 0 {
			continue
		}
		last := restore.LostPeriods[len(restore.LostPeriods)-1]
		// A client that merges tokens gives a component of a discarded history the present ID. One with more shifts lies years ahead.
		isAhead := timestamp > last.Until+tokenShiftMargin/2 && timestamp > uint64(max(0, readClock().UnixNano()))+tokenShiftMargin/2
		if isAhead || isForeignMark || historyID != currentID && timestamp > restore.getSharedTimestamp(historyID) {
			components[region] = restore.EncodeToken(last.After) + 1
		}
	}
	return components
}

// getSharedTimestamp returns the timestamp up to which the present history has the writes of the one with historyID.
func (r *Restore) getSharedTimestamp(historyID uint64) uint64 {
	timestamp := uint64(math.MaxUint64)
	for _, period := range slices.Backward(r.LostPeriods) {
		if historyID != 0 && period.HistoryID == historyID {
			break
		}
		if period.HistoryID != 0 {
			timestamp = min(timestamp, period.After)
		}
	}
	return timestamp
}
