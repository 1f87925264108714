package config

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

// GetTokenOrigin returns the origin of the consistency tokens that the writes of region get now.
func (c *Cluster) GetTokenOrigin(region int) token.Origin {
	return token.Origin{
		HistoryID: c.GetHistoryID(), Cluster: uint32(xxhash.Sum64String(c.ID)),
		Region: uint8(region), RestoreCount: uint8(len(c.Regions[region].Restore.LostPeriods)),
	}
}

// IsForeignPosition reports whether another cluster has issued position.
func (c *Cluster) IsForeignPosition(position token.Position) bool {
	return position.Cluster != uint32(xxhash.Sum64String(c.ID))
}

// LostTokenError reports a consistency token whose write a restore may have lost.
type LostTokenError struct {
	RegionName string
	// Rejected has the elements of the token that may be lost, and Replacement covers all that survives of the whole token.
	Rejected, Replacement string
}

func (e *LostTokenError) Error() string {
	return fmt.Sprintf("a restore of region %s may have lost the write of this consistency token; to read the restored state, "+
		"use the consistency token %s", e.RegionName, e.Replacement)
}

// ResolveToken appends to resolved the positions of sent, in the present origins of their regions. sent must have no element of another
// cluster, and now is in Unix nanoseconds. The error is a LostTokenError, or else means that sent is newer than c.
func (c *Cluster) ResolveToken(resolved []token.Position, sent token.Token, now uint64) ([]token.Position, error) {
	var rejected, replacement token.Token
	var lostName string
	for _, position := range sent.Positions {
		count := len(c.ListCommittedRegions())
		if c.precedesKeptRetirement(position) {
			resolved = append(resolved, token.Position{Origin: c.GetTokenOrigin(int(position.Region)), Timestamp: position.Timestamp})
			continue
		}
		if position.HistoryID < c.GetHistoryID() && (int(position.Region) >= count || len(c.Regions[position.Region].Restore.LostPeriods) == 0) {
			// A restore of all regions has returned to a time before the addition of this one.
			lostName, rejected.Positions = fmt.Sprint(position.Region), append(rejected.Positions, position)
			continue
		}
		if int(position.Region) >= count {
			return nil, fmt.Errorf("the consistency token names region %d, and this node knows only %d regions", position.Region, count)
		}
		region, present := &c.Regions[position.Region], c.GetTokenOrigin(int(position.Region))
		switch {
		case position.Origin == present:
		case position.HistoryID > present.HistoryID || position.HistoryID == present.HistoryID && position.RestoreCount > present.RestoreCount:
			return nil, fmt.Errorf("the consistency token is from after a restore of region %s, of which this node has not learned", region.Name)
		case position.Timestamp <= region.Restore.getKeptTimestamp(position.Origin):
			if hasSummaries(region.Restore.listLaterPeriods(position.Origin)) {
				lostName, rejected.Positions = region.Name, append(rejected.Positions, position)
			}
			// A restore rebuilds the shards, so only the timestamp keeps its meaning.
			position = token.Position{Origin: present, Timestamp: position.Timestamp}
		default:
			lostName, rejected.Positions = region.Name, append(rejected.Positions, position)
			position = token.Position{Origin: present, Timestamp: region.Restore.getLastPeriod().Until + 1}
		}
		resolved = append(resolved, position)
	}
	positionCount := len(resolved)
	for _, vector := range sent.Vectors {
		timestamps, regionName := c.decodeVector(vector, now)
		for region, timestamp := range timestamps[:c.GetInitialRegionCount()] {
			if timestamp == 0 {
				continue
			}
			resolved = append(resolved, token.Position{Origin: c.GetTokenOrigin(region), Timestamp: timestamp})
			// Only a restore from version.V6 on has the flag, and every vector precedes that.
			if hasSummaries(c.Regions[region].Restore.LostPeriods) {
				regionName = c.Regions[region].Name
			}
		}
		if regionName != "" {
			lostName, rejected.Vectors = regionName, append(rejected.Vectors, vector)
		}
		// The SDK of the previous release merges the replacement by the maximum, so only a higher loss mark ends a pending one.
		lossMark := c.getLossMark(vector)
		replacement.Vectors = append(replacement.Vectors, c.encodeMarkedVector(timestamps, lossMark+lossMark%2))
	}
	if lostName == "" {
		return resolved, nil
	}
	if c.GetClusterVersion() >= version.V6 {
		replacement.Vectors, positionCount = nil, len(resolved)
	}
	replacement = replacement.Merge(token.Token{Positions: resolved[:positionCount]})
	return nil, &LostTokenError{RegionName: lostName, Rejected: rejected.String(), Replacement: replacement.String()}
}

// precedesKeptRetirement reports whether position is from an earlier history, in which its region had retired before the last restore of all
// regions. That restore has kept all its writes, and has given it no lost period.
func (c *Cluster) precedesKeptRetirement(position token.Position) bool {
	if position.HistoryID >= c.GetHistoryID() || int(position.Region) >= len(c.Regions) || !c.IsRetired(int(position.Region)) {
		return false
	}
	region := &c.Regions[position.Region]
	return int(position.RestoreCount) == len(region.Restore.LostPeriods) && position.Timestamp <= region.Lifecycle.FinalTimestamp &&
		region.Lifecycle.FinalTimestamp/uint64(time.Millisecond) < c.GetHistoryID()
}

func hasSummaries(periods []LostPeriod) bool {
	return slices.ContainsFunc(periods, func(period LostPeriod) bool { return period.HasSummaries })
}

// getKeptTimestamp returns the timestamp up to which every later restore has kept the writes of origin.
func (r *Restore) getKeptTimestamp(origin token.Origin) uint64 {
	timestamp := uint64(math.MaxUint64)
	for _, period := range r.listLaterPeriods(origin) {
		timestamp = min(timestamp, period.After)
	}
	return min(timestamp, r.getSharedTimestamp(origin.HistoryID))
}

func (r *Restore) listLaterPeriods(origin token.Origin) []LostPeriod {
	return r.LostPeriods[min(int(origin.RestoreCount), len(r.LostPeriods)):]
}

// getLastPeriod needs a region that was restored.
func (r *Restore) getLastPeriod() *LostPeriod { return &r.LostPeriods[len(r.LostPeriods)-1] }
