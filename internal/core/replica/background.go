package replica

import "time"

const (
	// A node that has applied no posting but grants for idleDelay gives background work idleBackgroundShare of its
	// time.
	idleDelay           = 250 * time.Millisecond
	idleBackgroundShare = 0.4
	// History reads get the same share again, but at least minHistoryReadShare, since the feed must keep up with the payments.
	minHistoryReadShare = 0.15
	// recoveryShare stages about 28 MB of net changes per second. The 5 s convergence depends on it.
	recoveryShare = 0.5
)

// postingActivity is the sum of the history digests of the node's shards, and when it last changed.
type postingActivity struct {
	historyDigest uint64
	changeTime    time.Duration
}

// runBackgroundSlice runs the steps that were offered during this tick.
func (h *Host) runBackgroundSlice() {
	if h.Err != nil || len(h.Damages) > 0 {
		h.Background.DropOffers()
		h.HistoryReads.DropOffers()
		h.Backfill.DropOffers()
		h.Recovery.DropOffers()
		return
	}
	h.router.OfferResends()
	h.Recovery.RunSlice(h.Now, recoveryShare)
	h.directory.Tick()
	var historyDigest uint64
	for _, hosted := range h.shards {
		if hosted != nil {
			historyDigest += hosted.Audits.GetHistoryDigest()
		}
	}
	share := h.Tuning.BackgroundShare
	if historyDigest != h.activity.historyDigest {
		h.activity = postingActivity{historyDigest, h.Now}
	} else if h.Now-h.activity.changeTime >= idleDelay {
		share = max(share, idleBackgroundShare)
	}
	h.HistoryReads.RunSlice(h.Now, max(share, minHistoryReadShare))
	h.Background.RunSlice(h.Now, share)
	isBackfillLimited := h.Backfill.RunSlice(h.Now, h.Tuning.BackgroundShare+h.idleShare.Get())
	h.idleShare.Update(h.Now, isBackfillLimited, h.options.SampleUtilization)
}
