package ledger

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// HasStoppedWrites reports whether the region's retirement is committed, and the shard has no open hold, which only it could settle. It
// then decides no further write, and posts only grants, and the credits of earlier writes.
func (l *Ledger) HasStoppedWrites() bool {
	return l.History.GetLifecycles()[l.options.Region].State.IsStopped() && l.Holds.CountOpenHolds() == 0
}

// isRetiring reports whether the region's retirement keeps the shard from deciding write.
func (l *Ledger) isRetiring(write *Write) bool {
	state := l.History.GetLifecycles()[l.options.Region].State
	return state != config.RegionOpen && (l.HasStoppedWrites() || state.IsRetiring() && write.Kind == postings.KindHold)
}

// acceptsGrants reports whether this shard may raise the shares of another region.
func (l *Ledger) acceptsGrants(region int) bool {
	state := l.History.GetLifecycles()[region].State
	return region < l.History.CountRegions() && (state.IsOpen() || state == config.RegionDraining)
}
