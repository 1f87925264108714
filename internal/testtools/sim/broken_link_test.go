package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *clockRun) countRelayedEnvelopes() (count uint64) {
	for _, target := range r.nodes {
		count += target.process.host.GetCounters()["envelopes_relayed"]
	}
	return count
}

func TestBrokenLinksOfOneNodeStopNoRegion(t *testing.T) {
	t.Parallel()
	for name, breakLinks := range map[string]func(r *clockRun, servers []*node){
		"within a region":          func(r *clockRun, servers []*node) { r.breakLinks(servers[0], servers[1:2], false) },
		"one way within a region":  func(r *clockRun, servers []*node) { r.breakLinks(servers[0], servers[1:2], true) },
		"to other regions":         func(r *clockRun, servers []*node) { r.breakLinks(servers[0], r.listRemoteNodes(servers[0]), false) },
		"one way to other regions": func(r *clockRun, servers []*node) { r.breakLinks(servers[0], r.listRemoteNodes(servers[0]), true) },
		"to other regions, at both ends": func(r *clockRun, _ []*node) {
			for _, home := range r.regions[:2] {
				r.breakLinks(home.servers[0], r.listRemoteNodes(home.servers[0]), false)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startClockRun(t, 3)
			r.depositFunds(regionEU)
			breakLinks(r, r.regions[regionUS].servers)
			require.NoError(t, r.catchFailure(func() {
				require.NotEqual(t, "rights_unavailable", r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 2000)))
				r.requireProgress(10 * time.Second)
			}))
			require.Contains(t, fmt.Sprint(r.listAlarms(regionUS)), "has failed, and other nodes relay its messages")

			for from := range r.network.links {
				for to := range r.network.links[from] {
					r.network.links[from][to].blocked = 0
				}
			}
			r.runFor(2 * time.Second)
			count := r.countRelayedEnvelopes()
			r.runFor(12 * time.Second)
			require.Equal(t, count, r.countRelayedEnvelopes(), "messages return to the direct links")
			require.Empty(t, r.listAlarms(regionUS))
		})
	}
}

func TestHealthyLinksUseNoRelay(t *testing.T) {
	r := startClockRun(t, defaultRegionCount)
	r.runFor(10 * time.Second)
	require.Zero(t, r.countRelayedEnvelopes())
}

func TestRelayIsReplacedWhenItsNodeStops(t *testing.T) {
	t.Parallel()
	for relayIndex := 1; relayIndex <= 2; relayIndex++ {
		t.Run(fmt.Sprint(relayIndex), func(t *testing.T) {
			r := startClockRun(t, 3)
			home := r.regions[regionUS]
			r.breakLinks(home.servers[0], r.listRemoteNodes(home.servers[0]), false)
			r.runFor(rerouteTimeout)
			home.servers[relayIndex].killProcess()
			home.servers = []*node{home.servers[0], home.servers[3-relayIndex]}
			require.NoError(t, r.catchFailure(func() { r.requireProgress(6 * time.Second) }))
		})
	}
}
