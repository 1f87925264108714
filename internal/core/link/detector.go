package link

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
)

const (
	// directTimeout is the silence after which a route is lost. Traffic then goes through a third region, if one can relay it.
	directTimeout = 600 * time.Millisecond
	// UnreachableTimeout is how long a peer may give no answer before debits that need it are refused.
	UnreachableTimeout = 1500 * time.Millisecond
	// progressTimeout is how long a peer that answers may have no leader, or no cut. It covers the second between an idle region's
	// cuts, plus a replication connection that stalls until the transport replaces it.
	progressTimeout = 5 * time.Second
	// catchUpTimeout replaces progressTimeout after a heal or a net change. Cuts then wait for the slowest shard, whose
	// progress this one cannot see.
	catchUpTimeout = 15 * time.Second
)

type peerHealth int

const (
	peerAlive peerHealth = iota
	peerStalled
	peerSilent
)

// failureDetector decides whether one peer is unreachable, and so whether a debit that needs it is refused. A peer that answers
// must cause a retryable error instead, since a refusal is final. The peer's leader is silent from silenceDeadline on, and otherwise
// stalled from stallDeadline on. Its other nodes are silent from answerDeadline on. All times are those of Table.getRunningTime.
// Each event postpones a deadline:
//
//	a route exists             silenceDeadline  UnreachableTimeout after the last status
//	a first status arrives     silenceDeadline  UnreachableTimeout
//	a follower answers         silenceDeadline  the same, up to progressTimeout after the last status
//	any node answers           answerDeadline   UnreachableTimeout; also if it answers a relay, or the probe that finds one
//	the peer's cut advances    stallDeadline    progressTimeout
//	a catch-up is under way    stallDeadline    catchUpTimeout
type failureDetector struct {
	silenceDeadline, stallDeadline, answerDeadline time.Duration
	// lastStatusTime is directTimeout before there last was a route.
	lastStatusTime time.Duration
	// firstAnswerTime is that of the first answer after answerDeadline had passed.
	firstAnswerTime time.Duration
	// cutTime is when cutTimestamp last rose.
	cutTimestamp cut.Timestamp
	cutTime      time.Duration
}

// newFailureDetector assumes a route and a catch-up, since the previous leader may have seen a heal.
func newFailureDetector(now time.Duration) (d failureDetector) {
	d.observeRoute(now)
	d.observeCatchUp(now)
	return d
}

// observeRoute reports whether the route returns after UnreachableTimeout without a status.
func (d *failureDetector) observeRoute(now time.Duration) (isHealed bool) {
	isHealed, d.lastStatusTime = now-d.lastStatusTime >= UnreachableTimeout, now-directTimeout
	d.silenceDeadline = max(d.silenceDeadline, d.lastStatusTime+UnreachableTimeout)
	return isHealed
}

// observeFirstStatus leaves the peer time to confirm the other direction.
func (d *failureDetector) observeFirstStatus(now time.Duration) {
	d.silenceDeadline = now + UnreachableTimeout
}

func (d *failureDetector) observeAnswer(answerTime time.Duration) {
	if answerTime >= d.answerDeadline {
		d.firstAnswerTime = answerTime
	}
	d.answerDeadline = max(d.answerDeadline, answerTime+UnreachableTimeout)
}

// hasAnsweredForLong distinguishes a peer without a leader from a heal, in which followers may answer before the first status.
func (d *failureDetector) hasAnsweredForLong() bool {
	return d.answerDeadline-d.firstAnswerTime >= 2*UnreachableTimeout
}

func (d *failureDetector) observeFollowerAck(now time.Duration) {
	d.observeAnswer(now)
	d.silenceDeadline = max(d.silenceDeadline, min(now+UnreachableTimeout, d.lastStatusTime+progressTimeout))
}

func (d *failureDetector) observeCut(now time.Duration, timestamp cut.Timestamp) {
	if timestamp > d.cutTimestamp {
		d.cutTimestamp, d.cutTime, d.stallDeadline = timestamp, now, max(d.stallDeadline, now+progressTimeout)
	}
}

func (d *failureDetector) observeCatchUp(now time.Duration) { d.stallDeadline = now + catchUpTimeout }

func (d *failureDetector) getHealth(now time.Duration, hasRoute bool) peerHealth {
	switch {
	case !hasRoute && now >= d.silenceDeadline:
		return peerSilent
	case now >= d.stallDeadline:
		return peerStalled
	default:
		return peerAlive
	}
}
