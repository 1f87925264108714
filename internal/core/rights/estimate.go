package rights

import (
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
)

// windowLengths are the time constants of a rateEstimator, in seconds.
var windowLengths = [...]float64{0.2, 1.6, 12.8, 102.4}

// changeDeviations is the difference between two windows, in standard deviations, that counts as a change of demand.
const changeDeviations = 4.5

// rateEstimator estimates one region's debit volume per second on one account.
//
// Following a change needs a short window, and a split that lasts through a partition needs a long one. So it keeps
// exponential windows of several lengths and answers from the longest. When a shorter window contradicts a longer one
// by more than the noise of the debits explains, the longer ones restart from it.
//
// Time is the origin's progress, not the time of observation, so that a stalled link does not look like a drop in
// demand, nor its backlog like a burst.
type rateEstimator struct {
	windows [len(windowLengths)]window
	// pending holds the debits after progress.
	pending  window
	progress cut.Timestamp
}

// window holds decayed sums of the amounts, of their squares, and of time.
type window struct{ sum, squareSum, seconds float64 }

func (e *rateEstimator) addDebit(amount float64) {
	e.pending.sum += amount
	e.pending.squareSum += amount * amount
}

// advanceTime spreads the pending debits evenly over the time up to progress.
func (e *rateEstimator) advanceTime(progress cut.Timestamp) {
	if progress <= e.progress {
		return
	}
	// A start before the origin's first dated cut would count as a long time without debits.
	if e.progress < cut.MinWallTimestamp && progress >= cut.MinWallTimestamp {
		e.pending, e.progress = window{}, progress
		return
	}
	elapsed := time.Duration(progress - e.progress).Seconds()
	for index, length := range windowLengths {
		w, decay := &e.windows[index], math.Exp(-elapsed/length)
		weight := (1 - decay) * length / elapsed
		w.sum = w.sum*decay + e.pending.sum*weight
		w.squareSum = w.squareSum*decay*decay + e.pending.squareSum*weight*(1+decay)/2
		w.seconds = w.seconds*decay + elapsed*weight
	}
	e.pending, e.progress = window{}, progress
	for index := 1; index < len(e.windows); index++ {
		if shorter := &e.windows[index-1]; shorter.contradicts(&e.windows[index]) {
			for longer := index; longer < len(e.windows); longer++ {
				e.windows[longer] = *shorter
			}
			return
		}
	}
}

// contradicts reports whether the rate in w is too far from that in longer to be noise.
func (w *window) contradicts(longer *window) bool {
	ratio := w.seconds / longer.seconds
	difference := w.sum - longer.sum*ratio
	return difference*difference > changeDeviations*changeDeviations*max(w.squareSum, longer.squareSum*ratio)
}

// getRate returns the volume per second, and its standard error.
func (e *rateEstimator) getRate() (rate, standardError float64) {
	longest := &e.windows[len(e.windows)-1]
	seconds := max(longest.seconds, windowLengths[0]/4)
	return longest.sum / seconds, math.Sqrt(longest.squareSum) / seconds
}

// decayingRate estimates a volume per second from one exponential window of rateDecaySeconds.
type decayingRate struct {
	rate float64
	time time.Duration
}

const rateDecaySeconds = 1.0

func (r *decayingRate) addAmount(amount float64, now time.Duration) {
	r.rate, r.time = r.getRate(now)+amount/rateDecaySeconds, now
}

func (r *decayingRate) getRate(now time.Duration) float64 {
	return r.rate * math.Exp((r.time-now).Seconds()/rateDecaySeconds)
}
