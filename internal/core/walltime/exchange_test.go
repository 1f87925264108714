package walltime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

var singleRegion = &config.Cluster{Regions: []config.Region{{Nodes: []config.Node{{Zone: "a"}, {Zone: "b"}}}}}

// testProcess is node 0 or 1 of singleRegion, with a right wall clock. Its methods take the true time.
type testProcess struct {
	*Agreement
	// startTime is the true time at which its monotonic time is 0.
	startTime time.Duration
}

func startProcess(id config.NodeID, startTime time.Duration) *testProcess {
	return &testProcess{NewAgreement(id), startTime}
}

func (p *testProcess) readClocks(trueTime time.Duration) (now time.Duration) {
	p.UpdateTime(singleRegion, int64(trueEpoch+trueTime), trueTime-p.startTime)
	return trueTime - p.startTime
}

func (p *testProcess) sendEnvelope(trueTime time.Duration) *wire.Envelope {
	envelope := new(wire.Envelope)
	p.FillEnvelope(1-p.self, envelope, p.readClocks(trueTime))
	return envelope
}

func (p *testProcess) receiveEnvelope(envelope *wire.Envelope, trueTime time.Duration) (isReplyDue bool) {
	isReplyDue = p.ObserveEnvelope(1-p.self, envelope, trueTime-p.startTime)
	p.readClocks(trueTime)
	return isReplyDue
}

func TestEchoDecidesWhetherASampleCounts(t *testing.T) {
	const sendTime = time.Second
	for name, test := range map[string]struct {
		outboundDelay, holdTime, inboundDelay time.Duration
		interruptReceiver                     func(receiver *testProcess)
		hasAgreedTime                         bool
	}{
		"short round trip":   {outboundDelay: 300 * time.Millisecond, inboundDelay: 300 * time.Millisecond, hasAgreedTime: true},
		"held by the sender": {holdTime: 5 * time.Second, hasAgreedTime: true},
		"held for too long":  {holdTime: sampleLifetime},
		"delayed outbound":   {outboundDelay: time.Second},
		"delayed inbound":    {holdTime: 5 * time.Second, inboundDelay: time.Second},
		"restart": {inboundDelay: time.Hour, interruptReceiver: func(receiver *testProcess) {
			*receiver = *startProcess(0, time.Hour)
			receiver.readClocks(time.Hour)
		}},
		"suspension": {inboundDelay: time.Hour, interruptReceiver: func(receiver *testProcess) { receiver.startTime += time.Hour }},
	} {
		t.Run(name, func(t *testing.T) {
			receiver, sender := startProcess(0, 0), startProcess(1, -time.Minute)
			sender.readClocks(0)
			sender.receiveEnvelope(receiver.sendEnvelope(sendTime), sendTime+test.outboundDelay)
			echoTime := sendTime + test.outboundDelay + test.holdTime
			echo := sender.sendEnvelope(echoTime)
			if test.interruptReceiver != nil {
				test.interruptReceiver(receiver)
			}
			receiver.receiveEnvelope(echo, echoTime+test.inboundDelay)
			require.Equal(t, test.hasAgreedTime, receiver.HasAgreedTime())
			require.Equal(t, test.hasAgreedTime, receiver.getPeer(1).sample.isKnown())
		})
	}
}

func TestPeerWithoutEchoGivesNoAgreedTime(t *testing.T) {
	receiver := startProcess(0, 0)
	receiver.sendEnvelope(time.Second)
	receiver.receiveEnvelope(&wire.Envelope{WallTime: int64(trueEpoch + time.Second)}, time.Second)
	receiver.readClocks(2 * time.Second)
	require.False(t, receiver.HasAgreedTime())
}

func TestExchangeHasABoundedRate(t *testing.T) {
	sender, receiver := startProcess(0, 0), startProcess(1, 0)
	exchangeCount, replyCount := 0, 0
	for now := time.Second; now < 4*time.Second; now += time.Millisecond {
		envelope := sender.sendEnvelope(now)
		if envelope.SizeVT() > 0 {
			exchangeCount++
		}
		if receiver.receiveEnvelope(envelope, now) {
			replyCount++
			sender.receiveEnvelope(receiver.sendEnvelope(now), now)
		}
	}
	require.Equal(t, []int{60, 3}, []int{exchangeCount, replyCount})
	require.True(t, sender.HasAgreedTime() && receiver.HasAgreedTime())
}

func TestNodeAdoptsTheMajorityOfAPeerOfItsRegion(t *testing.T) {
	leader, follower := newFixture(), newFixture()
	leader.Agreement, leader.cluster.ClusterVersion, follower.cluster.ClusterVersion = NewAgreement(1), version.V7, version.V7
	sendEnvelope := func(from, to *fixture) {
		var envelope wire.Envelope
		from.FillEnvelope(to.self, &envelope, from.now)
		to.ObserveEnvelope(from.self, &envelope, to.now)
	}
	runFor := func(duration time.Duration, leaderPeers clockErrors) (alarms []string) {
		for range duration / updateInterval {
			leader.runFor(updateInterval, leaderPeers)
			follower.runFor(updateInterval, nil)
			sendEnvelope(leader, follower)
			sendEnvelope(follower, leader)
			// The follower is copying a snapshot that is a minute old.
			alarms = follower.UpdateAlarms(&follower.cluster, follower.getTrueTime()-uint64(time.Minute), follower.now)
		}
		return alarms
	}
	require.Empty(t, runFor(30*time.Second, clockErrors{remoteNode: 0}))
	require.True(t, follower.HasAgreedTime())
	require.Equal(t, trueEpoch, follower.agreed)

	runFor(sampleLifetime+time.Second, nil)
	require.False(t, leader.HasAgreedTime(), "the leader has adopted its own majority from the follower")
	require.False(t, follower.HasAgreedTime())
}
