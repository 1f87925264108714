package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// A transport dials every node to which it has had a message within 5 s, so at the heal each such pair does a TLS handshake at once.
func TestPartitionLeavesFewLinksToReconnect(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	const nodeCount, shardCount = 12, 4
	spec, err := workload.Parse([]byte(`{name: idle, accounts: 1, rate: 1, populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 3, NodeCount: nodeCount, ShardCount: shardCount, IsSingleCore: true}, func(*scenario) {})
	r.network.observe = nil
	r.isolateRegion(regionSA)
	r.runFor(8 * time.Second)
	peers := map[*node][]*node{}
	r.network.observe = func(sent message) {
		if (sent.from.id.Region() == regionSA) != (sent.to.id.Region() == regionSA) && !slices.Contains(peers[sent.from], sent.to) {
			peers[sent.from], peers[sent.to] = append(peers[sent.from], sent.to), append(peers[sent.to], sent.from)
		}
	}
	r.runFor(5 * time.Second)
	r.unblockLinks()
	r.runFor(2 * time.Second)
	var counts []int
	for _, placement := range r.regions[regionSA].placement[:shardCount] {
		counts = append(counts, len(peers[r.regions[regionSA].nodes[placement[0].Index()]]))
	}
	t.Logf("the leaders of sa reconnect to %v of %d nodes", counts, 2*nodeCount)
	require.LessOrEqual(t, slices.Max(counts), 9)
}

func TestArchiveWaitsForTheCatchUp(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	f := startArchiveFixtureWith(t, func(s *scenario) {
		useRegions(2)(s)
		s.tuning.NetChangeThreshold, s.tuning.NetChangeBatchSize = 8<<10, 4<<10
	})
	links := &clockRun{simulation: f.simulation, t: t}
	links.setBlockedCount(regionEU, 1)
	// The openings make the net change of eu take 4 s.
	var openings []*pb.Operation
	for index := range 2000 {
		request := &pb.CreateAccountRequest{Id: fmt.Sprintf("eu.%060d", index), Currency: "USD"}
		openings = append(openings, &pb.Operation{Request: &pb.Operation_CreateAccount{CreateAccount: request}})
	}
	f.confirmOperations(regionEU, openings...)
	for range 12 {
		f.growHistory()
	}
	f.limitBandwidth(f.regions[regionEU], f.regions[regionUS], 50<<10)
	links.setBlockedCount(regionEU, 0)
	f.runUntil(convergenceLimit, f.getLeaderLedger(regionUS).History.IsAbsorbingNetChanges)
	f.runFor(500 * time.Millisecond)
	var requestCount int
	f.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		require.NoError(t, envelope.UnmarshalVTUnsafe(sent.payload))
		for _, upload := range envelope.SegmentUploads {
			if chunk := upload.MirrorChunk; chunk != nil && !chunk.IsReply && sent.from.id.Region() == regionUS {
				requestCount++
			}
		}
	}
	state := &f.getLeaderLedger(regionUS).History
	before := state.GetArchiveProgress()
	f.writeFiller()
	f.runFor(3 * time.Second)
	require.True(t, state.IsAbsorbingNetChanges())
	require.Zero(t, requestCount)
	require.Equal(t, before.SealedCount, state.GetArchiveProgress().SealedCount)
	f.runFor(6 * time.Second)
	require.Positive(t, requestCount)
	require.Greater(t, state.GetArchiveProgress().SealedCount, before.SealedCount)
}

func TestFoldTakesOnlyItsBudget(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	const accountCount = 3 * 128 * netchange.AdditionsPerBlock
	spec, err := workload.Parse(fmt.Appendf(nil, `{name: idle, accounts: %d, rate: 1, populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`, accountCount))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 2}, func(s *scenario) {
		useOneShard(s)
		s.tuning.BackgroundShare = 0.001 // One step per 100 ms.
	})
	r.network.observe = nil
	r.isolateRegion(regionEU)
	for account := range accountCount {
		if r.sendPayment(pb.PaymentKind_deposit, account, regionUS, 7); account%100 == 0 {
			r.runFor(15 * time.Millisecond)
		}
	}
	r.unblockLinks()
	home := r.regions[regionEU]
	state := home.nodes[home.placement[0][0].Index()].process.host.GetLedger(0)
	r.runUntil(convergenceLimit, state.Accounts.IsFolding)
	r.runFor(100 * time.Millisecond)
	r.readShares(accountCount-1, regionEU, func(shares []int64) { require.Equal(t, []int64{7, 0}, shares) })
	r.client.waitForCalls()
	require.True(t, state.Accounts.IsFolding())
	r.runFor(time.Second)
	require.False(t, state.Accounts.IsFolding())
}
