package proposal

// IsSaturated reports whether a full entry waits, or would have to.
func (p *Proposer) IsSaturated() bool {
	return len(p.queued) > 1 || len(p.inFlight) >= maxEntriesInFlight
}
