package replication

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// suspension stops this region's stream while the region's own component of its cuts does not advance, as when one shard has no quorum.
// No peer could apply those postings. It would stage them without a bound, and later apply them one by one. Instead it gets a net
// change once the cuts have caught up (journal/shard-outage.md).
type suspension struct {
	// closed is the region's own component, which last rose at closedTime.
	closed     cut.Timestamp
	closedTime time.Duration
	// While isStalled, a stream is not sent on from limit.
	isStalled bool
	limit     uint64
	// resumeTimestamp is the shard's clock at the first rise of closed since the stall, or 0. The stall lasts until closed reaches it, so
	// that the net change includes the credits that have waited for the shard.
	resumeTimestamp cut.Timestamp
}

// startSuspension assumes a stall, since this shard may be the one that has just regained its quorum. A new cluster has had none.
func (r *Replicator) startSuspension() {
	closed := r.ledger.History.GetCut().Vector[r.turn.Region]
	r.suspension = suspension{closed: closed, closedTime: r.turn.Now, isStalled: closed > 0, limit: r.getSuspensionLimit()}
}

func (r *Replicator) getSuspensionLimit() uint64 {
	return r.ledger.History.GetStreamEnd(r.turn.Region).Offset + r.turn.Tuning.NetChangeThreshold
}

func (r *Replicator) updateSuspension() {
	s, closed := &r.suspension, r.ledger.History.GetCut().Vector[r.turn.Region]
	if closed <= s.closed {
		if r.turn.Now-s.closedTime >= cutStallTimeout {
			s.isStalled, s.resumeTimestamp = true, 0
		}
		return
	}
	if s.closed, s.closedTime = closed, r.turn.Now; s.resumeTimestamp == 0 {
		s.resumeTimestamp = r.ledger.GetClock()
	}
	if s.isStalled = s.isStalled && closed < s.resumeTimestamp; !s.isStalled {
		s.limit = r.getSuspensionLimit()
	}
}

// isSuspended reports whether peer gets no more of the stream of origin for now.
func (r *Replicator) isSuspended(peer, origin int) bool {
	if origin != r.turn.Region || !r.suspension.isStalled {
		return false
	}
	outgoing := &r.outgoing[peer][origin]
	sentOffset := max(r.getPeerCursor(peer, origin).Offset, outgoing.live.GetAcknowledged()+uint64(outgoing.live.CountBytesInFlight()))
	// A new leader has a new limit. But no peer could adopt a net change with postings that are long past the last cut.
	end, latest := r.ledger.History.GetStreamEnd(origin).Offset, r.ledger.History.GetLatest(origin)
	hasUselessBacklog := !outgoing.isFlowing && end >= sentOffset+r.turn.Tuning.NetChangeThreshold && latest >= r.suspension.closed+uint64(cutStallTimeout)
	return !outgoing.netChange.isStarted() && (sentOffset >= r.suspension.limit || hasUselessBacklog)
}

// clampToAllowance keeps a stream that is not suspended yet, and is acknowledged up to offset, from passing the limit in one burst.
func (r *Replicator) clampToAllowance(limits stream.Limits, origin int, offset uint64) stream.Limits {
	if origin == r.turn.Region && r.suspension.isStalled && offset < r.suspension.limit {
		limits.WindowSize = int(min(uint64(limits.WindowSize), r.suspension.limit-offset))
		limits.BatchSize = int(min(uint64(limits.BatchSize), r.turn.Tuning.NetChangeThreshold))
	}
	return limits
}
