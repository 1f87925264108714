package transport

import (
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
