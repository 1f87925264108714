package walltime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

const trueEpoch = 500_000 * time.Hour

// fixture is node 0 of three regions. Nodes 0, 3 and 4 of a region share a zone.
type fixture struct {
	*Agreement
	cluster config.Cluster
	now     time.Duration
	// delay is that of the messages from the peers.
	delay time.Duration
}

func newFixture() *fixture {
	region := config.Region{Nodes: []config.Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}, {Zone: "a"}}}
	return &fixture{Agreement: NewAgreement(0), cluster: config.Cluster{Regions: []config.Region{region, region, region}}}
}

type clockErrors map[config.NodeID]time.Duration

var remoteNode, otherRemoteNode = config.NewNodeID(1, 0), config.NewNodeID(2, 0)

// runFor receives messages from the peers in errors, which also holds the error of this node's clock.
func (f *fixture) runFor(duration time.Duration, errors clockErrors) {
	for range duration / updateInterval {
		f.now += updateInterval
		for peer, clockError := range errors {
			if sendTime := f.now - f.delay; peer != f.self {
				exchange := &wire.ClockExchange{EchoTime: f.origin + uint64(sendTime)}
				f.ObserveEnvelope(peer, &wire.Envelope{WallTime: int64(trueEpoch + sendTime + clockError), Clock: exchange}, f.now)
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
	var envelope wire.Envelope
	f.FillEnvelope(remoteNode, &envelope, f.now)
	require.EqualValues(t, f.getTrueTime(), envelope.WallTime)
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

func TestFastMonotonicClockGainsAtMostMaxTimestampLead(t *testing.T) {
	f := newFixture()
	var clock ShardClock
	for range 1000 {
		drift := f.now / 10
		f.runFor(updateInterval, clockErrors{1: -drift, 2: -drift, remoteNode: -drift})
		reading := clock.GetReading(f.Agreement, clock.timestamp, false, f.now)
		clock.ObserveProposed(reading, f.now)
		require.LessOrEqual(t, reading.Timestamp, f.getTrueTime()-uint64(drift)+uint64(maxTimestampLead))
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

func TestDelayedMessagesGiveNoAgreedTime(t *testing.T) {
	for _, ownError := range []time.Duration{0, -time.Hour} {
		f := newFixture()
		f.delay = 5 * time.Second
		f.runFor(3*sampleLifetime, clockErrors{0: ownError, 1: 0, 2: 0, remoteNode: 0, otherRemoteNode: 0})
		require.Zero(t, f.readNewShardClock(false).Agreed, "own clock error %v", ownError)
	}
}

func TestDelayedMessagesDoNotLowerTheAgreedTime(t *testing.T) {
	f, errors := newFixture(), clockErrors{1: 0, 2: 0, remoteNode: 0, otherRemoteNode: 0}
	f.runFor(time.Second, errors)
	f.delay = 5 * time.Second
	f.runFor(sampleLifetime-time.Second, errors)
	require.Equal(t, f.getTrueTime(), f.readNewShardClock(false).Agreed)
	f.runFor(2*time.Second, errors)
	require.False(t, f.HasAgreedTime())
	require.Equal(t, f.getTrueTime(), new(ShardClock).GetReading(f.Agreement, cut.MinWallTimestamp, false, f.now).Timestamp)
}

func TestMajorityBehindTheRegionSetsTheTime(t *testing.T) {
	f := newFixture()
	f.runFor(time.Second, clockErrors{1: 0, remoteNode: -time.Hour, otherRemoteNode: -time.Hour})
	require.Equal(t, f.getTrueTime()-uint64(time.Hour), f.readNewShardClock(false).Agreed)
}

func TestAgreedTimeIsWithinItsBoundsWithOneWrongRegion(t *testing.T) {
	random, agreedCount := rand.New(rand.NewPCG(1, 0)), 0
	drawError := func() time.Duration {
		return time.Duration(random.Int64N(int64(3*time.Second))) - 1500*time.Millisecond
	}
	for range 2000 {
		f, errors := newFixture(), clockErrors{0: 0, 1: 0, remoteNode: 0}
		if wrong := drawError(); random.IntN(2) == 0 {
			errors[0], errors[1] = wrong, wrong+drawError()/2
		} else {
			errors[remoteNode], errors[config.NodeID(random.IntN(2))] = wrong, drawError()
		}
		f.delay = drawError().Abs() / 3
		f.runFor(time.Second, errors)
		if agreed := f.readNewShardClock(false).Agreed; agreed != 0 {
			agreedCount++
			require.LessOrEqual(t, agreed, f.getTrueTime()+uint64(maxLead), "errors %v, delay %v", errors, f.delay)
			require.GreaterOrEqual(t, agreed, f.getTrueTime()-uint64(maxUncertainty), "errors %v, delay %v", errors, f.delay)
		}
	}
	require.Greater(t, agreedCount, 200)
}

func TestTimestampMayLagUnlessItContinuesAnAgreedTime(t *testing.T) {
	f := newFixture()
	f.runFor(time.Second, clockErrors{1: 0, 2: 0})
	require.True(t, f.readNewShardClock(true).MayLag, "after a start")
	f.runFor(time.Second, clockErrors{1: 0, 2: 0, remoteNode: 0})
	f.runFor(2*sampleLifetime, clockErrors{1: 0, 2: 0})
	require.False(t, f.readNewShardClock(true).MayLag, "in a partition")
	f.runFor(time.Second, clockErrors{0: time.Hour, 1: time.Hour, 2: time.Hour})
	require.True(t, f.readNewShardClock(true).MayLag, "after a suspension")
}

func TestClockLagFollowsTheOtherClocks(t *testing.T) {
	for name, test := range map[string]struct {
		errors   clockErrors
		expected time.Duration
	}{
		"node is behind":                {clockErrors{0: -time.Hour, 1: 0, 2: 0, remoteNode: 0}, time.Hour},
		"node is behind in a partition": {clockErrors{0: -time.Hour, 1: 0, 2: 0}, time.Hour},
		"region is behind":              {clockErrors{0: -time.Hour, 1: -time.Hour, 2: -time.Hour, remoteNode: 0, otherRemoteNode: 0}, time.Hour},
		"node is ahead":                 {clockErrors{0: time.Hour, 1: 0, 2: 0, remoteNode: 0}, 0},
		"other zone is ahead":           {clockErrors{1: time.Hour, 2: 0}, 0},
		"other region is ahead":         {clockErrors{1: 0, 2: 0, remoteNode: time.Hour, otherRemoteNode: 0}, 0},
	} {
		f := newFixture()
		f.runFor(time.Second, test.errors)
		lag, isKnown := f.GetClockLag()
		require.True(t, isKnown, name)
		require.Equal(t, test.expected, lag, name)
	}
}

func TestClockLagFollowsTheCommittedTimestampsUntilTheRegionsAgree(t *testing.T) {
	for name, errors := range map[string]clockErrors{"node": {0: -time.Hour}, "region": {0: -time.Hour, 1: -time.Hour, 2: -time.Hour}} {
		f := newFixture()
		committed := f.getTrueTime() - uint64(time.Minute)
		for range 2 {
			f.ObserveCommitted(committed, f.now)
			f.runFor(time.Second, errors)
		}
		lag, isKnown := f.GetClockLag()
		require.True(t, isKnown, name)
		require.Equal(t, time.Hour-time.Minute, lag, name)
	}
	f := newFixture()
	for _, errors := range []clockErrors{{1: 0, 2: 0, remoteNode: 0}, {1: 0, 2: 0}} {
		f.ObserveCommitted(f.getTrueTime()+uint64(time.Hour), f.now)
		f.runFor(2*sampleLifetime, errors)
		lag, _ := f.GetClockLag()
		require.Zero(t, lag, "timestamps that are ahead do not count after an agreed time")
	}
}

// The region has been down for an hour, and its clocks have stood still meanwhile.
func TestClockLagOfARegionThatStartsCutOff(t *testing.T) {
	f := newFixture()
	f.ObserveCommitted(f.getTrueTime()-uint64(time.Hour), f.now)
	f.runFor(time.Second, clockErrors{0: -time.Hour, 1: -time.Hour, 2: -time.Hour})
	lag, _ := f.GetClockLag()
	knownbugs.ExpectFailure(t, "k26-slow-clock-accepts-expired-token", func(t require.TestingT) { require.Equal(t, time.Hour, lag) })
}
