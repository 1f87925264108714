package config

// LostPeriod is a range of a region's timestamps, in Unix nanoseconds, in which a restore may have lost writes. It excludes
// After and includes Until.
type LostPeriod struct {
	After uint64 `json:"after,string"`
	Until uint64 `json:"until,string"`
}

// IsBeforeRestore reports whether timestamp precedes the last restore.
func (r *Restore) IsBeforeRestore(timestamp uint64) bool {
	return len(r.LostPeriods) > 0 && timestamp <= r.LostPeriods[len(r.LostPeriods)-1].Until
}

// SkipLostPeriods returns timestamp or, if it is in a lost period, the first one after that.
func (r *Restore) SkipLostPeriods(timestamp uint64) uint64 {
	for index := 0; index < len(r.LostPeriods); index++ {
		if period := r.LostPeriods[index]; period.After < timestamp && timestamp <= period.Until {
			timestamp, index = period.Until+1, -1
		}
	}
	return timestamp
}
