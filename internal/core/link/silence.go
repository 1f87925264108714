package link

import "time"

// probedTimeout replaces UnreachableTimeout as the wait of a request, if probes show that the peer was still cut off after its arrival.
// It lets a third region report a heal of its own link: a probe interval, and one and a half round trips of 250 ms.
const probedTimeout = 500 * time.Millisecond

// pollProbes updates silentTime. A change goes to the other peers at once.
func (t *Table) pollProbes(region int) {
	peer, silentTime := &t.peers[region], time.Duration(0)
	if region != t.turn.Region && !t.IsReceiving(region) && t.turn.GetProbeSilence != nil {
		if age, isSilent := t.turn.GetProbeSilence(region); isSilent {
			silentTime = max(0, t.turn.Now-age)
		}
	}
	if (silentTime > 0) != (peer.silentTime > 0) {
		for other := range t.peers {
			t.RequestStatus(other)
		}
	}
	peer.silentTime = silentTime
}

// hasWaitedFor reports whether a heal of region before startTime would be known by now.
func (t *Table) hasWaitedFor(region int, startTime time.Duration) bool {
	waited, silentTime := t.turn.Now-startTime, t.peers[region].silentTime
	if waited >= UnreachableTimeout {
		return true
	}
	if waited < probedTimeout || silentTime == 0 || silentTime < startTime {
		return false
	}
	for relay := range t.peers {
		if t.IsReceiving(relay) && !HasRegion(t.peers[relay].status.GetSilentMask(), region) {
			return false
		}
	}
	return true
}
