package turn

import "time"

// Grid is the set of times that differ from Origin by a multiple of Interval. The zero Grid is inactive.
type Grid struct{ Origin, Interval time.Duration }

// IsActive reports whether the Grid has any times. Its other methods require that.
func (g Grid) IsActive() bool { return g.Interval > 0 }

// GetPrevious returns the last time of the Grid at or before limit.
func (g Grid) GetPrevious(limit time.Duration) time.Duration {
	return limit - ((limit-g.Origin)%g.Interval+g.Interval)%g.Interval
}

// GetNext returns the first time of the Grid after limit.
func (g Grid) GetNext(limit time.Duration) time.Duration { return g.GetPrevious(limit) + g.Interval }

// GetNearest returns the time of the Grid that is nearest to target.
func (g Grid) GetNearest(target time.Duration) time.Duration {
	return g.GetPrevious(target + g.Interval/2)
}
