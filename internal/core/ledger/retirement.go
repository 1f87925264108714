package ledger

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// HasStoppedWrites reports whether the region's retirement is committed, and the shard has no open hold, which only it could settle. It
// then decides no further write, and posts only grants, and the credits of earlier writes.
func (l *Ledger) HasStoppedWrites() bool {
	lifecycle := l.History.GetLifecycles()[l.options.Region]
	hasStopped := lifecycle.State.IsStopped() && (l.stoppedLifecycle == lifecycle || l.CountOwnHolds(1) == 0)
	if hasStopped && l.Files.IsCurrent() {
		l.stoppedLifecycle = lifecycle
	}
	return hasStopped
}

// CountOwnHolds returns the number of open holds, at most limit. It omits those of foreign accounts, which remain after a split until their
// deadlines, and differ between replicas.
func (l *Ledger) CountOwnHolds(limit int) int {
	if !l.Accounts.MayHaveForeignAccounts() {
		return min(l.Holds.CountOpenHolds(), limit)
	}
	return l.Holds.CountSelectedHolds(limit, func(account postings.AccountKey) bool { return !l.Accounts.IsForeign(account) })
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
