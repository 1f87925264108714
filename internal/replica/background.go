package replica

import "time"

const (
	// A node that has applied no payment or opening for idleDelay gives background work idleBackgroundShare of its time.
	idleDelay           = 250 * time.Millisecond
	idleBackgroundShare = 0.4
)

// postingActivity is the number of payments and accounts in the node's shards, and when it last changed.
type postingActivity struct {
	writeCount uint64
	changeTime time.Duration
}

// runBackgroundSlice runs the steps that were offered during this tick.
func (h *Host) runBackgroundSlice() {
	if h.Err != nil || len(h.Damages) > 0 {
		h.Background.DropOffers()
		return
	}
	h.directory.Tick()
	var writeCount uint64
	for _, hosted := range h.shards {
		if hosted != nil {
			writeCount += hosted.CountPayments() + uint64(hosted.CountAccounts())
		}
	}
	share := h.Tuning.BackgroundShare
	if writeCount != h.activity.writeCount {
		h.activity = postingActivity{writeCount, h.Now}
	} else if h.Now-h.activity.changeTime >= idleDelay {
		share = max(share, idleBackgroundShare)
	}
	h.Background.RunSlice(h.Now, share)
}
