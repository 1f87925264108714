package walltime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/config"
)

const trueEpoch = 500_000 * time.Hour

// fixture is node 0 of three regions. Nodes 0, 3 and 4 of a region share a zone.
type fixture struct {
	*Agreement
	cluster config.Cluster
	now     time.Duration
}

func newFixture() *fixture {
	region := config.Region{Nodes: []config.Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}, {Zone: "a"}}}
	return &fixture{Agreement: NewAgreement(0, 3), cluster: config.Cluster{Regions: []config.Region{region, region, region}}}
}

type clockErrors map[config.NodeID]time.Duration

var remoteNode, otherRemoteNode = config.NewNodeID(1, 0), config.NewNodeID(2, 0)

// runFor receives messages from the peers in errors, which also holds the error of this node's clock.
func (f *fixture) runFor(duration time.Duration, errors clockErrors) {
	for range duration / updateInterval {
		f.now += updateInterval
		for peer, clockError := range errors {
			if peer != f.self {
				f.ObservePeer(peer, int64(trueEpoch+f.now+clockError), f.now)
			}
		}
		f.UpdateTime(&f.cluster, int64(trueEpoch+f.now+errors[f.self]), f.now)
	}
}

func (f *fixture) getTrueTime() uint64 { return uint64(trueEpoch + f.now) }

func (f *fixture) readNewShardClock(hasWrites bool) Reading {
	return new(ShardClock).GetReading(f.Agreement, 0, hasWrites, f.now)
}

func TestNodesOfOneZoneHaveOneVote(t *testing.T) {
	f := newFixture()
	f.runFor(time.Second, clockErrors{0: time.Hour, 1: 0, 2: 0, 3: time.Hour, 4: time.Hour})
	require.EqualValues(t, f.getTrueTime(), f.GetReportedTime(remoteNode, f.now))
}

func TestDelayedMessagesDoNotLowerTheAgreedTime(t *testing.T) {
	f := newFixture()
	f.runFor(sampleLifetime, clockErrors{1: 0, 2: 0, remoteNode: 0})
	delayed := clockErrors{1: -time.Minute, 2: -time.Minute, remoteNode: -time.Minute}
	f.runFor(backwardStepDelay, delayed)
	require.Equal(t, f.getTrueTime(), f.readNewShardClock(false).Agreed)
	f.runFor(updateInterval, delayed)
	require.Equal(t, f.getTrueTime()-uint64(time.Minute), f.readNewShardClock(false).Agreed)
}

func TestMajorityBehindTheRegionCountsOnlyIfItLasts(t *testing.T) {
	f, errors := newFixture(), clockErrors{1: 0, remoteNode: -time.Hour, otherRemoteNode: -time.Hour}
	f.runFor(time.Second, errors)
	require.Zero(t, f.readNewShardClock(false).Agreed)
	f.runFor(sampleLifetime, errors)
	require.Equal(t, f.getTrueTime()-uint64(time.Hour), f.readNewShardClock(false).Agreed)
}

func TestStepOfTheOwnClockDiscardsTheSamples(t *testing.T) {
	f := newFixture()
	f.runFor(time.Second, clockErrors{1: 0, 2: 0, remoteNode: 0})
	require.True(t, f.HasAgreedTime())
	f.runFor(updateInterval, clockErrors{0: time.Hour})
	require.False(t, f.HasAgreedTime())
}

func TestFirstWriteWithoutAgreementTakesTheEarliestClock(t *testing.T) {
	f, errors := newFixture(), clockErrors{0: time.Hour, 1: time.Hour, remoteNode: 0}
	f.runFor(time.Second, errors)
	require.Zero(t, f.readNewShardClock(true).Timestamp)
	f.runFor(time.Second, errors)
	require.Zero(t, f.readNewShardClock(false).Timestamp)
	require.Equal(t, f.getTrueTime(), f.readNewShardClock(true).Timestamp)
}

func TestFastMonotonicClockGainsAtMostTheTolerance(t *testing.T) {
	f := newFixture()
	var clock ShardClock
	for range 1000 {
		drift := f.now / 10
		f.runFor(updateInterval, clockErrors{1: -drift, 2: -drift, remoteNode: -drift})
		reading := clock.GetReading(f.Agreement, clock.timestamp, false, f.now)
		clock.ObserveProposed(reading, f.now)
		require.LessOrEqual(t, reading.Timestamp, f.getTrueTime()-uint64(drift)+uint64(Tolerance))
	}
}

// A follower that applies an old entry after a pause has lost the length of that pause from its ShardClock.
func TestAgreedTimeContinuesAfterAPauseExpiresAllSamples(t *testing.T) {
	f := newFixture()
	f.runFor(time.Second, clockErrors{1: 0, 2: 0, remoteNode: 0})
	committed := f.getTrueTime()
	f.now += time.Hour
	f.runFor(updateInterval, nil)
	var clock ShardClock
	clock.ObserveCommitted(committed, f.now)
	require.Equal(t, f.getTrueTime(), clock.GetReading(f.Agreement, committed, true, f.now).Timestamp)
}

// A node that has just started has no earlier sample that exposes the delay.
func TestDelayedFirstMessagesGiveNoAgreedTime(t *testing.T) {
	for _, ownError := range []time.Duration{0, -time.Hour} {
		f := newFixture()
		f.runFor(time.Second, clockErrors{0: ownError, 1: -time.Minute, 2: -time.Minute, remoteNode: -time.Minute})
		require.Zero(t, f.readNewShardClock(false).Agreed, "own clock error %v", ownError)
	}
}

func TestDelayedMajorityAfterAPauseKeepsTheLastAgreedTime(t *testing.T) {
	f := newFixture()
	f.runFor(2*sampleLifetime, clockErrors{1: 0, 2: 0, remoteNode: 0})
	f.now += time.Hour
	f.runFor(updateInterval, clockErrors{config.NewNodeID(1, 1): -time.Hour, otherRemoteNode: -time.Hour})
	reading := f.readNewShardClock(true)
	require.Equal(t, f.getTrueTime(), reading.Timestamp)
	require.Zero(t, reading.Agreed)
}
