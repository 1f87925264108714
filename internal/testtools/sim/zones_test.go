package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

const zoneDebitCount = 30

// startZonedRun has two regions with a round trip of 250 ms. us has zoneSize nodes per zone, and the rights of zoneDebitCount accounts.
func startZonedRun(t *testing.T, zoneSize int) *scriptedRun {
	return startOneShard(t, 1, fmt.Sprintf(`{name: idle, accounts: %d, rate: 1, populations: [{name: all, weight: 1, balance: %d, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`, zoneDebitCount, wholeBalance), func(s *scenario) {
		regions := s.topology.Regions[:2]
		s.topology = &topology.Topology{Regions: regions, Links: []topology.Link{{Between: regions, RoundTripMillis: 250}}}
		s.cluster, s.tuning.SegmentSize = newCluster(regions, 1, func() int { return config.ReplicaCount }), smallSegmentSize
		setZoneSize(s.cluster, zoneSize)
	})
}

// delayFirstRelayFrames assumes that no relay has a connection to the other region yet, and adds the two round trips of a handshake.
func (r *scriptedRun) delayFirstRelayFrames() {
	isConnected := map[*link]bool{}
	r.network.observe = func(sent message) {
		path, reverse := &r.network.links[sent.from.index][sent.to.index], &r.network.links[sent.to.index][sent.from.index]
		if len(r.decodeRelayFrame(sent).GetPath()) > 2 && !isConnected[path] {
			path.lastArrivals[0], isConnected[path], isConnected[reverse] = r.now+5*path.delay, true, true
		}
	}
}

func (r *scriptedRun) decodeRelayFrame(sent message) *wire.RelayFrame {
	var envelope wire.Envelope
	require.NoError(r.t, envelope.UnmarshalVT(sent.payload))
	return envelope.RelayFrame
}

// borrowInBothRegions sends debits in both regions for 3 s, each of which needs the rights of the other, and requires that none is refused.
func (r *scriptedRun) borrowInBothRegions() {
	for account := 0; account < zoneDebitCount; account += 2 {
		r.sendPayment(pb.PaymentKind_withdrawal, account, regionEU, wholeBalance)
		r.sendPayment(pb.PaymentKind_withdrawal, account+1, regionUS, 2*wholeBalance)
		r.runFor(200 * time.Millisecond)
	}
	r.client.waitForCalls()
	r.unblockLinks()
	for _, target := range r.nodes {
		target.startProcess()
	}
	r.requireNoRefusal()
}

// breakUplinkOfLeaderZone gives eu rights to the odd accounts, and then cuts the zone of the leader in us off from eu.
func (r *scriptedRun) breakUplinkOfLeaderZone() (leader *node) {
	for account := 1; account < zoneDebitCount; account += 2 {
		r.sendPayment(pb.PaymentKind_deposit, account, regionEU, wholeBalance)
	}
	r.runFor(4 * time.Second)
	r.delayFirstRelayFrames()
	leader = r.regions[regionUS].nodes[r.regions[regionUS].placement[0][0].Index()]
	for _, member := range r.listZoneServers(leader) {
		r.breakLinks(member, r.listRemoteNodes(member), false)
	}
	return leader
}

func TestLossOfAZoneUplinkCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, zoneSize := range []int{10, 67} {
		t.Run(fmt.Sprint(zoneSize), func(t *testing.T) {
			if zoneSize > maxZoneSize {
				longtests.SkipUnlessTimeoutSuffices(t)
			}
			run := startZonedRun(t, zoneSize)
			run.breakUplinkOfLeaderZone()
			run.borrowInBothRegions()
		})
	}
}

func TestLossOfARelayCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 35 * time.Millisecond, 70 * time.Millisecond, 105 * time.Millisecond, 140 * time.Millisecond, 175 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			run := startZonedRun(t, 4)
			leader := run.breakUplinkOfLeaderZone()
			run.runFor(6*time.Second + delay)
			relays := map[*node]bool{}
			run.network.observe = func(sent message) {
				if frame := run.decodeRelayFrame(sent); sent.from == leader && len(frame.GetPayload()) > 0 &&
					frame.Path[len(frame.Path)-1] == uint32(run.regions[regionEU].placement[0][0]) {
					relays[sent.to] = true
				}
			}
			run.runFor(time.Second)
			require.Len(t, relays, 1)
			run.delayFirstRelayFrames()
			for relay := range relays {
				relay.killProcess()
			}
			run.borrowInBothRegions()
		})
	}
}

func TestNodesRestartWhileAZoneIsDown(t *testing.T) {
	t.Parallel()
	const zoneSize = 4
	for name, variant := range map[string]struct {
		regionCount int
		restarted   func(servers []*node) []*node
	}{
		"last node of a zone":   {1, func(servers []*node) []*node { return servers[zoneSize-1 : zoneSize] }},
		"in a cut-off region":   {3, func(servers []*node) []*node { return servers[zoneSize-1 : zoneSize] }},
		"two zones after power": {1, func(servers []*node) []*node { return servers }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newClockRun(t, variant.regionCount, func(s *scenario) {
				s.cluster.ShardCount = zoneSize
				setZoneSize(s.cluster, zoneSize)
			})
			r.openAccounts()
			r.setBlockedCount(regionUS, 1)
			home := r.regions[regionUS]
			r.stopZone(r.listZoneServers(home.servers[zoneSize]))
			r.runFor(2 * time.Second)
			for _, target := range variant.restarted(home.servers) {
				target.cutPower()
				target.startProcess()
			}
			r.runFor(rerouteTimeout)
			for index := range 4 * zoneSize {
				r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.account-%d", "currency": "USD"}}`, index)
			}
		})
	}
}
