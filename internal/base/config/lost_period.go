package config

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/token"
)

const (
	// tokenShiftMargin, 2.3 years, is how far a lost write may be dated after every clock that its restore sees.
	tokenShiftMargin = token.MinRestoreShift
	// maxTotalTokenShift keeps the token of every timestamp within 64 bits.
	maxTotalTokenShift = math.MaxInt64
	// maxKeptOffsetPeriods bounds the size of the configuration of a cluster with many shards.
	maxKeptOffsetPeriods = 8
)

// LostPeriod is a range of a region's timestamps, in Unix nanoseconds, in which a restore may have lost writes. It excludes
// After and includes Until. Until is an estimate, since nothing that survives bounds the lost timestamps.
type LostPeriod struct {
	After uint64 `json:"after,string"`
	Until uint64 `json:"until,string"`
	// TokenShift is added to every timestamp above After in the consistency tokens that are issued from this restore on.
	// The tokens of lost writes lie in the resulting gap, whatever Until is. It is 0 for a restore below version.V4.
	TokenShift uint64 `json:"token_shift,string,omitempty"`
	// RestorePointLimit is a timestamp below which the restore kept every record of every region. An earlier restore point of
	// this region that has no later record stays valid.
	RestorePointLimit uint64 `json:"restore_point_limit,string,omitempty"`
	// HistoryID is set, from version.V5, by a restore that no region survived. See Cluster.StartHistory.
	HistoryID uint64 `json:"history_id,omitempty"`
	// KeptOffsets has, from version.V5, the length of the region's stream that the restore has kept unchanged, by shard. It is empty
	// after a return to a backup's cut, and in all but the last maxKeptOffsetPeriods.
	KeptOffsets []uint64 `json:"kept_offsets,omitempty"`
	// HasSummaries means, from version.V6, that the restore has summarized writes, and so released holds from before After until their replay.
	HasSummaries bool `json:"has_summaries,omitempty"`
	// UnchangedUntil is, from version.V6, After or the earlier start of a summarized period. The feed's consumers rewind to it.
	UnchangedUntil uint64 `json:"unchanged_until,string,omitempty"`
	// AppliedUntil is, from version.V6, a timestamp up to which the region had applied the postings of all regions before the period.
	AppliedUntil uint64 `json:"applied_until,string,omitempty"`
	// SummarizedUntil is, from version.V7, the end of the last period that the restore has summarized, or 0. Those periods follow UnchangedUntil.
	SummarizedUntil uint64 `json:"summarized_until,string,omitempty"`
}

// AddLostPeriod modifies a result of NewSuccessor: it records the period of the restore of region at restoreTime.
func (c *Cluster) AddLostPeriod(region int, period LostPeriod, restoreTime time.Time) {
	period.TokenShift = max(period.Until, uint64(max(0, restoreTime.UnixNano()))) - period.After + tokenShiftMargin
	restore := &c.Regions[region].Restore
	restore.LostPeriods = append(restore.LostPeriods, period)
	if index := len(restore.LostPeriods) - 1 - maxKeptOffsetPeriods; index >= 0 {
		restore.LostPeriods[index].KeptOffsets = nil
	}
}

// FindLossStart returns the earliest start of the lost or summarized periods that strictly contain timestamp. A restore has changed the balances at such a time.
func (c *Cluster) FindLossStart(timestamp uint64) (start uint64, found bool) {
	start = timestamp
	for region := range c.Regions {
		for _, period := range c.Regions[region].Restore.LostPeriods {
			if after := max(period.After, period.UnchangedUntil); after < timestamp && timestamp < period.Until {
				start = min(start, after)
			}
			if timestamp < period.SummarizedUntil {
				start = min(start, period.UnchangedUntil)
			}
		}
	}
	return start, start < timestamp
}

// LimitFeedTimestamp returns the feed's final timestamp for a reader that has all postings up to timestamp. A restore dates its feed
// corrections at the end of a summarized period, but appends them only before Until.
func (c *Cluster) LimitFeedTimestamp(timestamp uint64) uint64 {
	limit := timestamp
	for region := range c.Regions {
		for _, period := range c.Regions[region].Restore.LostPeriods {
			if period.HasSummaries && timestamp < period.Until {
				limit = min(limit, period.UnchangedUntil)
			}
		}
	}
	return limit
}

// FindRestoreTime returns the time of the first restore or fence that followed timestamp, in Unix nanoseconds, or 0 if there is none.
func (r *Restore) FindRestoreTime(timestamp uint64) uint64 {
	for _, period := range r.LostPeriods {
		if period.Until >= timestamp && period.TokenShift >= tokenShiftMargin {
			return period.After + period.TokenShift - tokenShiftMargin
		} else if period.Until >= timestamp {
			return period.Until
		}
	}
	return 0
}

// SetKeptOffsets modifies a result of NewSuccessor: it sets KeptOffsets in the last periodCount periods.
func (r *Restore) SetKeptOffsets(offsets []uint64, periodCount int) {
	for index := range min(periodCount, maxKeptOffsetPeriods, len(r.LostPeriods)) {
		r.LostPeriods[len(r.LostPeriods)-1-index].KeptOffsets = offsets
	}
}

func (r *Restore) hasValidTokenShifts() bool {
	var total uint64
	for _, period := range r.LostPeriods {
		if period.TokenShift > maxTotalTokenShift-total {
			return false
		}
		total += period.TokenShift
	}
	return true
}

// GetRestorePointLimit returns the timestamp that all records of a valid restore point precede. restoreID is the result of GetID at its upload.
func (r *Restore) GetRestorePointLimit(restoreID uint64) uint64 {
	return r.findMinimumSince(func(earlier *Restore) bool { return earlier.GetID() == restoreID }, func(period *LostPeriod) uint64 { return period.RestorePointLimit })
}

// IsBeforeRestore reports whether timestamp precedes the last restore.
func (r *Restore) IsBeforeRestore(timestamp uint64) bool {
	return len(r.LostPeriods) > 0 && timestamp <= r.LostPeriods[len(r.LostPeriods)-1].Until
}

// EncodeToken returns the component of a consistency token for a timestamp of the region. It preserves order, so
// clients merge tokens by their maximum.
func (r *Restore) EncodeToken(timestamp uint64) uint64 {
	for index := 0; index < len(r.LostPeriods); index++ {
		if period := r.LostPeriods[index]; period.TokenShift == 0 && period.After < timestamp && timestamp <= period.Until {
			timestamp, index = period.Until+1, -1
		}
	}
	return timestamp + r.sumTokenShifts(timestamp)
}

// sumTokenShifts moves the gap of a restore to that of a later one from an older backup, which loses the tokens between.
func (r *Restore) sumTokenShifts(timestamp uint64) (sum uint64) {
	after := uint64(math.MaxUint64)
	for _, period := range slices.Backward(r.LostPeriods) {
		if after = min(after, period.After); after < timestamp {
			sum += period.TokenShift
		}
	}
	return sum
}

// DecodeToken inverts EncodeToken. If component is of a write that may be lost, it returns the lowest timestamp that covers
// all that survives of a lost period, and whose token is above component.
func (r *Restore) DecodeToken(component uint64) (timestamp uint64, isLost bool) {
	if r.EncodeToken(component) == component {
		return component, false
	}
	timestamp = math.MaxUint64
	for _, period := range r.LostPeriods {
		if shift := r.sumTokenShifts(period.After + 1); shift <= component && r.EncodeToken(component-shift) == component {
			return component - shift, false
		}
		if r.EncodeToken(period.Until+1) > component {
			timestamp = min(timestamp, period.Until+1)
		}
	}
	return timestamp, true
}
