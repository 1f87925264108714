package background

import "time"

const (
	// targetUtilization leaves a margin to the 75% at which payments on a one-core machine turn late.
	targetUtilization = 0.6
	maxIdleShare      = 0.35
	// samplePeriod is 25 ticks of the kernel's CPU accounting.
	samplePeriod = 250 * time.Millisecond
)

// IdleShare is the share of time that a Budget may use beyond its own, since the CPU would otherwise be idle. It follows the
// measured utilization, so it needs no estimate of what the steps cost. The zero value is a share of 0.
type IdleShare struct {
	share      float64
	sampleTime time.Duration
	// isLimited means that the Budget has had work left since sampleTime. sampleCount counts the consecutive periods with some.
	isLimited   bool
	sampleCount int
}

// Get returns the share.
func (s *IdleShare) Get() float64 { return s.share }

// Update takes the result of Budget.RunSlice. sampleUtilization, which may be nil, returns the busy fraction of the CPU between its
// two previous calls. It is called only while the Budget limits the work.
func (s *IdleShare) Update(now time.Duration, isLimited bool, sampleUtilization func() float64) {
	if s.isLimited = s.isLimited || isLimited; now < s.sampleTime+samplePeriod || sampleUtilization == nil {
		return
	}
	if !s.isLimited {
		*s = IdleShare{share: s.share / 2, sampleTime: now}
		return
	}
	// A sample is one period old, so a gain above a quarter would oscillate.
	if utilization := sampleUtilization(); s.sampleCount >= 2 {
		s.share = min(max(s.share+(targetUtilization-utilization)/4, 0), maxIdleShare)
	}
	s.sampleTime, s.isLimited, s.sampleCount = now, false, s.sampleCount+1
}
