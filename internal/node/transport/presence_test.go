package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceNeedsTwoRoundsThatHaveHadTimeForAnEcho(t *testing.T) {
	const now, millisecond = 10 * time.Second, time.Millisecond
	state := regionPresence{roundTimes: []time.Duration{now - 380*millisecond, now - 300*millisecond, now - 220*millisecond}}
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
