package bench

import (
	"fmt"
	"time"
)

// maxSurgeFactor keeps the schedule's arithmetic far from overflow.
const maxSurgeFactor = 1000

// Surge multiplies the rate of an open loop by Factor for a part of the run. The zero value changes nothing.
type Surge struct {
	Factor          float64
	Start, Duration time.Duration
}

func (s Surge) validate(options *Options) error {
	switch {
	case s.Duration == 0 && s.Factor == 0:
		return nil
	case options.Spec.ClosedLoop:
		return fmt.Errorf("surge factor is %v, but workload %s is a closed loop", s.Factor, options.Spec.Name)
	case !(s.Factor >= 1 && s.Factor <= maxSurgeFactor):
		return fmt.Errorf("surge factor is %v, expected 1 to %d", s.Factor, maxSurgeFactor)
	case s.Start < 0 || s.Duration <= 0 || s.Duration > options.Duration-s.Start:
		return fmt.Errorf("surge start is %v and surge duration is %v, expected an interval within the duration of %v",
			s.Start, s.Duration, options.Duration)
	}
	return nil
}

// getExtraTime returns how much more of the workload's schedule a run covers because of the surge.
func (s Surge) getExtraTime() time.Duration {
	return time.Duration((s.Factor - 1) * float64(s.Duration))
}

// convertTime maps a time of the workload's schedule to the time of the run. The schedule runs Factor times as fast
// during the surge, so the mix of operations and their order stay the same.
func (s Surge) convertTime(at time.Duration) time.Duration {
	switch {
	case at <= s.Start:
		return at
	case at-s.getExtraTime() >= s.Start+s.Duration:
		return at - s.getExtraTime()
	default:
		return s.Start + time.Duration(float64(at-s.Start)/s.Factor)
	}
}
