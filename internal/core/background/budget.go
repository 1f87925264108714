// Package background paces the work that no payment waits for: audits, history reads, index flushes and merges,
// account images, checkpoints, backfill and the scrub.
package background

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/storage"
)

const (
	// accrualLimit is the longest time whose share can be spent at once.
	accrualLimit = 10 * time.Millisecond
	// urgentAccrualLimit is the same for a Budget with IsUrgent. The ticks of a saturated leader are about 35 ms apart.
	urgentAccrualLimit = 5 * accrualLimit
	// minStepCost bounds the number of steps in a slice when the clock does not advance, as in the simulator.
	minStepCost = 100 * time.Microsecond
	// maxStepCost keeps a pause of the machine or the disk during a step from stopping all background work afterwards.
	maxStepCost = 2 * time.Millisecond
	// estimatedDiskCost is charged for disk work until its duration is known.
	estimatedDiskCost = 500 * time.Microsecond
)

// Step does at most about half a millisecond of work, or schedules as much disk work. It reports whether its task could
// run another step at once.
type Step func() (hasMore bool)

// Budget limits one class of a node's background work to one share of the elapsed time, in short slices.
//
// At each tick, every task that has work offers a Step, and RunSlice calls those in turn until the accrued time is spent. A
// step is charged its own duration, and that of the disk work that it schedules. Offers last for one tick, so a task that
// ends needs no cancellation. A task that must keep up with its input or meet a deadline bypasses the Budget while it
// is behind. journal/background-work.md has the measurements.
//
// The zero value has a clock that does not advance.
type Budget struct {
	// ReadClock returns the monotonic time. It is called on the lanes too.
	ReadClock func() time.Duration
	// IsUrgent keeps the share when ticks are late. Otherwise it falls as the node saturates.
	IsUrgent bool

	offers []Step
	// stepCount selects the next offer.
	stepCount   int
	balance     time.Duration
	accrualTime time.Duration
	isInStep    bool
}

// OfferStep adds step to the next RunSlice.
func (b *Budget) OfferStep(step Step) { b.offers = append(b.offers, step) }

// RunSlice accrues share of the time since its last call, spends it on the offered steps, and drops the offers. It
// reports whether any of them had work left.
func (b *Budget) RunSlice(now time.Duration, share float64) (isLimited bool) {
	elapsed, limit := now-b.accrualTime, accrualLimit
	if b.IsUrgent {
		limit = min(max(elapsed, limit), urgentAccrualLimit)
	}
	b.balance = min(b.balance+time.Duration(share*float64(elapsed)), time.Duration(share*float64(limit)))
	b.accrualTime = now
	for ; b.balance > 0 && len(b.offers) > 0; b.stepCount++ {
		if index := b.stepCount % len(b.offers); !b.runStep(b.offers[index]) {
			b.offers = slices.Delete(b.offers, index, index+1)
		}
	}
	isLimited = len(b.offers) > 0
	b.DropOffers()
	return isLimited
}

// HasTime reports whether TryStep would run a step.
func (b *Budget) HasTime() bool { return b.balance > 0 }

// TryStep runs step between two slices, if the last one left time over. It reports whether the task still has work.
func (b *Budget) TryStep(step Step) (hasMore bool) { return !b.HasTime() || b.runStep(step) }

func (b *Budget) runStep(step Step) (hasMore bool) {
	startTime := b.readClock()
	b.isInStep = true
	hasMore = step()
	b.isInStep = false
	b.chargeTime(max(b.readClock()-startTime, minStepCost))
	return hasMore
}

// DropOffers ends a tick without running its steps.
func (b *Budget) DropOffers() { b.offers = slices.Delete(b.offers, 0, len(b.offers)) }

func (b *Budget) readClock() time.Duration {
	if b.ReadClock == nil {
		return 0
	}
	return b.ReadClock()
}

func (b *Budget) chargeTime(duration time.Duration) { b.balance -= min(duration, maxStepCost) }

// ChargeDeferredWork charges the estimated duration of work that the running step causes in a later turn.
func (b *Budget) ChargeDeferredWork(duration time.Duration) { b.chargeTime(duration) }

// WrapScheduler returns a Scheduler that charges b for the work that steps schedule.
func (b *Budget) WrapScheduler(scheduler storage.Scheduler) storage.Scheduler {
	return meteredScheduler{scheduler, b}
}

type meteredScheduler struct {
	storage.Scheduler
	budget *Budget
}

func (s meteredScheduler) Schedule(lane storage.Lane, work func() error, done func()) {
	b := s.budget
	if !b.isInStep {
		s.Scheduler.Schedule(lane, work, done)
		return
	}
	b.balance -= estimatedDiskCost
	var duration time.Duration
	s.Scheduler.Schedule(lane, func() error {
		startTime := b.readClock()
		err := work()
		duration = b.readClock() - startTime
		return err
	}, func() {
		b.balance += estimatedDiskCost
		if b.chargeTime(duration); done != nil {
			done()
		}
	})
}
