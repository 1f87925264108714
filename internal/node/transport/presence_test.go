package transport

import (
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceNeedsTwoRoundsThatHaveHadTimeForAnEcho(t *testing.T) {
	const now, millisecond = 10 * time.Second, time.Millisecond
	state := regionPresence{rounds: []*presenceRound{{sendTime: now - 380*millisecond}, {sendTime: now - 300*millisecond}, {sendTime: now - 220*millisecond}}}
	_, isSilent := state.getSilence(now)
	require.False(t, isSilent, "UDP may be blocked")

	state.roundTrip = 250 * millisecond
	age, isSilent := state.getSilence(now)
	require.True(t, isSilent)
	require.Equal(t, 380*millisecond, age)
	_, isSilent = state.getSilence(now - 20*millisecond)
	require.False(t, isSilent, "the second round's echo may be in flight")

	state.echoTime = now - time.Second
	_, isSilent = state.getSilence(now)
	require.False(t, isSilent, "the connection may be about to return")
}

func TestAcceptedConnectionHasTwoRoundTripsForItsAnswer(t *testing.T) {
	const now, millisecond = 10 * time.Second, time.Millisecond
	state := regionPresence{roundTrip: 250 * millisecond}
	for age := 700 * millisecond; age > 0; age -= probeInterval {
		state.rounds = append(state.rounds, &presenceRound{sendTime: now - age})
	}
	state.rounds[5].isConnected = true
	_, isSilent := state.getSilence(now)
	require.False(t, isSilent, "the first accepted connection indicates a heal")

	for _, round := range state.rounds {
		round.isConnected = true
	}
	age, isSilent := state.getSilence(now)
	require.True(t, isSilent, "a proxy accepts connections in a partition")
	require.Equal(t, 700*millisecond, age)
}

// startCalibratedProber starts usNode, and gives it the round trip of an earlier echo from eu.
func (f *fixture) startCalibratedProber(roundTrip time.Duration) (isSilent func() bool) {
	prober, _ := f.startNode(usNode)
	prober.presence.mutex.Lock()
	defer prober.presence.mutex.Unlock()
	prober.presence.regions[euNode.Region()].roundTrip = roundTrip
	return func() bool {
		_, isSilent := prober.GetProbeSilence(euNode.Region())
		return isSilent
	}
}

// The proxy has no UDP port, and no link dials.
func TestHealWithoutUDPEndsTheSilence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	proxy := f.addProxy()
	proxy.partitioned.Store(true)
	f.startNode(euNode)
	isSilent := f.startCalibratedProber(100 * time.Millisecond)
	require.Eventually(t, isSilent, testTimeout, pollInterval)
	proxy.partitioned.Store(false)
	require.Eventually(t, func() bool { return !isSilent() }, testTimeout, pollInterval)
}

func TestEachRoundOfPresenceProbesCoversTwoZones(t *testing.T) {
	t.Parallel()
	const zoneSize = 4
	f := newSizedFixture(t, 3*zoneSize)
	probedZones := make(chan string, 3*zoneSize)
	for index := range f.cluster.Regions[euNode.Region()].Nodes {
		node := &f.cluster.Regions[euNode.Region()].Nodes[index]
		node.Zone = strconv.Itoa(index / zoneSize)
		socket, err := net.ListenPacket("udp", node.PeerAddress)
		require.NoError(t, err)
		defer socket.Close()
		go func() {
			if _, _, err := socket.ReadFrom(make([]byte, probeSize)); err == nil {
				probedZones <- node.Zone
			}
		}()
	}
	f.startNode(usNode)
	require.NotEqual(t, <-probedZones, <-probedZones)
}

func TestPresenceProbesFollowAPartitionAndItsHeal(t *testing.T) {
	t.Parallel()
	p := newRemotePair(t)
	isSilent := func() bool {
		_, isSilent := p.us.GetProbeSilence(euNode.Region())
		return isSilent
	}
	require.Eventually(t, func() bool {
		p.us.presence.mutex.Lock()
		defer p.us.presence.mutex.Unlock()
		return p.us.presence.regions[euNode.Region()].roundTrip > 0
	}, testTimeout, pollInterval)
	p.network.BlockDirection(1, 0)
	require.Eventually(t, isSilent, testTimeout, pollInterval)
	p.network.HealLinks()
	require.Eventually(t, func() bool { return !isSilent() }, testTimeout, pollInterval)
}

// ageLastEcho waits for an echo from eu, calls change, and then makes that echo older than calibrationLifetime.
func (p *remotePair) ageLastEcho(change func()) {
	require.Eventually(p.t, func() bool { return p.getEchoTime() > 0 }, testTimeout, pollInterval)
	change()
	p.us.presence.mutex.Lock()
	defer p.us.presence.mutex.Unlock()
	p.us.presence.regions[euNode.Region()].echoTime = -time.Minute
}

func (p *remotePair) getEchoTime() time.Duration {
	p.us.presence.mutex.Lock()
	defer p.us.presence.mutex.Unlock()
	return p.us.presence.regions[euNode.Region()].echoTime
}

// Such a silence would shorten the wait before a refusal, and stop the search for relays around a broken link.
func TestLossOfOnlyUDPIsNoSilence(t *testing.T) {
	t.Parallel()
	p := newRemotePair(t)
	p.ageLastEcho(func() { require.NoError(t, p.eu.prober.socket.Close()) })
	require.Never(t, func() bool {
		_, isSilent := p.us.GetProbeSilence(euNode.Region())
		return isSilent
	}, 1500*time.Millisecond, pollInterval)
}

func TestTrafficRenewsAnOldEcho(t *testing.T) {
	t.Parallel()
	p := newRemotePair(t)
	require.Eventually(t, func() bool {
		p.us.presence.mutex.Lock()
		defer p.us.presence.mutex.Unlock()
		return !p.us.presence.regions[euNode.Region()].isProbing
	}, testTimeout, pollInterval)
	require.Eventually(t, func() bool { return time.Since(p.us.presence.startTime) > calibrationInterval+time.Second }, testTimeout, pollInterval)
	p.ageLastEcho(func() {})
	require.Eventually(t, func() bool { return p.getEchoTime() > 0 }, testTimeout, pollInterval)
}

func TestEchoIsNeverEchoed(t *testing.T) {
	t.Parallel()
	p := newRemotePair(t)
	socket, err := net.Dial("udp", p.eu.prober.socket.LocalAddr().String())
	require.NoError(t, err)
	defer socket.Close()
	token := p.us.prober.listTargets()[0].token
	for _, probeType := range []byte{probeEcho, presenceEcho, presenceRequest} {
		_, err = socket.Write(append([]byte{probeType}, token[:]...))
		require.NoError(t, err)
	}
	lastRequest := append([]byte{probeRequest}, token[:]...)
	_, err = socket.Write(lastRequest)
	require.NoError(t, err)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	for _, expectedType := range []byte{presenceEcho, probeEcho} {
		reply := make([]byte, 2*probeSize)
		size, err := socket.Read(reply)
		require.NoError(t, err)
		require.Equal(t, append([]byte{expectedType}, token[:]...), reply[:size])
	}
}
