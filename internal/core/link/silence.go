package link

import "time"

// probedTimeout replaces UnreachableTimeout as the wait of a request, if probes show that the peer was still cut off after its arrival.
// It lets a third region report a heal of its own link: a probe interval, and one and a half round trips of 250 ms.
const probedTimeout = 500 * time.Millisecond

// silenceReportDelay is what such a report may take beyond the third region's LinkStatus.SilenceAge. That exceeds probedTimeout only if its
// probes pass a proxy.
const silenceReportDelay = 70 * time.Millisecond

// pollProbes updates silentTime. A change goes to the other peers at once.
func (t *Table) pollProbes(region int) {
	peer, silentTime := &t.peers[region], time.Duration(0)
	if t.HasLink(region) && !t.IsReceiving(region) && t.turn.GetProbeSilence != nil {
		if age, isSilent := t.turn.GetProbeSilence(region); isSilent {
			silentTime, peer.echoTime = max(0, t.turn.Now-age), t.turn.Now
		}
	}
	if (silentTime > 0) != (peer.silentTime > 0) {
		for other := range t.peers {
			t.RequestStatus(other)
		}
	}
	peer.silentTime = silentTime
}

// searchesAllNodes reports whether statuses to a silent region also go to nodes without a replica. Each of those would cost a handshake at the
// heal of a partition, so the replicas get the time to answer first.
func (t *Table) searchesAllNodes(region int) bool {
	return t.peers[region].echoTime == 0 || t.turn.Now-t.peers[region].echoTime >= probedTimeout
}

// hasWaitedFor reports whether a heal of region before startTime would be known by now.
func (t *Table) hasWaitedFor(region int, startTime time.Duration) bool {
	waited, silentTime := t.turn.Now-startTime, t.peers[region].silentTime
	if silentTime == 0 {
		echoTime := t.peers[region].echoTime
		return waited >= UnreachableTimeout && (echoTime == 0 || t.turn.Now-echoTime >= UnreachableTimeout)
	}
	if waited >= UnreachableTimeout {
		return true
	}
	if waited < probedTimeout || silentTime < startTime {
		return false
	}
	for relay := range t.peers {
		status := t.peers[relay].status
		mayHaveLink := !HasRegion(status.GetSilentMask(), region) || waited < time.Duration(status.GetSilenceAge())+silenceReportDelay
		if t.IsMember(relay) && t.IsReceiving(relay) && mayHaveLink {
			return false
		}
	}
	return true
}
