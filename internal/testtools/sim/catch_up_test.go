package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

const testPartitionDuration = 4 * time.Second

// startCatchUpRun runs retail traffic with a threshold that testPartitionDuration exceeds.
func startCatchUpRun(t *testing.T) *scriptedRun {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 1000, Rate: 300}, func(s *scenario) {
		s.cluster = newCluster(s.topology.Regions, 2, func() int { return 3 })
		s.tuning.NetChangeThreshold = 2 << 10
		s.tuning.NetChangeAge = time.Nanosecond
	})
	r.runLoad(time.Second)
	return r
}

func (r *scriptedRun) unblockLinks() {
	for from := range r.network.links {
		for to := range r.network.links[from] {
			r.network.links[from][to].blocked = 0
		}
	}
}

func (r *scriptedRun) isolateRegion(region int) {
	for peer := range r.regions {
		if peer != region {
			r.blockLinks(region, peer)
		}
	}
}

func (s *simulation) sumCounter(name string) (sum uint64) {
	for _, target := range s.nodes {
		if target.process != nil {
			sum += target.process.host.GetCounters()[name]
		}
	}
	return sum
}

// runUntilCaughtUp runs the load until every shard has applied a cut of every origin from after the call.
func (r *scriptedRun) runUntilCaughtUp() time.Duration {
	healedAt, lag := r.now, time.Hour
	for lag >= r.now-healedAt && r.now-healedAt < convergenceLimit {
		r.runLoad(50 * time.Millisecond)
		lag = 0
		for _, target := range r.nodes {
			target.process.host.Submit(&wire.Request{Operation: wire.Operation_STATUS}, 0, func(_ int, response *wire.Response) {
				for _, peer := range response.Status.Peers {
					lag = max(lag, time.Duration(peer.LagSeconds*float64(time.Second)))
				}
			})
		}
	}
	return r.now - healedAt
}

func TestEveryShapeOfPartitionConvergesByNetChanges(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for name, test := range map[string]struct {
		partition func(r *scriptedRun)
		// heal runs after all links have been unblocked.
		heal    func(r *scriptedRun)
		counter string
	}{
		"one region out": {partition: func(r *scriptedRun) { r.isolateRegion(regionAP) }},
		"three groups": {partition: func(r *scriptedRun) {
			r.isolateRegion(regionAP)
			r.blockLinks(regionUS, regionSA, regionAF)
			r.blockLinks(regionEU, regionSA, regionAF)
		}},
		"all apart": {partition: func(r *scriptedRun) {
			for region := range r.regions {
				r.isolateRegion(region)
			}
		}},
		"reachable only through another": {
			partition: func(r *scriptedRun) { r.isolateRegion(regionAP) },
			heal:      func(r *scriptedRun) { r.blockLinks(regionAP, regionUS, regionSA, regionAF) },
			counter:   "nets_relayed",
		},
		"every leader restarts in the partition": {partition: func(r *scriptedRun) {
			r.isolateRegion(regionAP)
			r.runLoad(testPartitionDuration)
			for _, target := range r.nodes {
				target.cutPower()
				target.startProcess()
			}
		}},
		"flapping": {partition: func(r *scriptedRun) { r.isolateRegion(regionAP) }, heal: func(r *scriptedRun) {
			for range 3 {
				r.runLoad(300 * time.Millisecond)
				r.isolateRegion(regionAP)
				r.runLoad(700 * time.Millisecond)
				r.unblockLinks()
			}
			require.Positive(r.t, r.sumCounter("nets_staged"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := startCatchUpRun(t)
			test.partition(r)
			r.runLoad(testPartitionDuration)
			if r.unblockLinks(); test.heal != nil {
				test.heal(r)
			}
			healedAt, elapsed := r.now-r.loadStart, r.runUntilCaughtUp()
			t.Logf("balances agree %v after the heal", elapsed)
			require.Less(t, elapsed, 2*time.Second)
			r.runLoad(time.Second)
			r.finishRun()
			for _, sample := range r.samples {
				require.False(t, sample.sentAt > healedAt+time.Second &&
					sample.class == checker.ClassFalseRefusal, "payment sent at %v", sample.sentAt)
			}
			r.waitForConvergence()
			for _, counter := range []string{"nets_applied", "backfill_bytes_proposed", test.counter} {
				require.True(t, counter == "" || r.sumCounter(counter) > 0, counter)
			}
			require.Zero(t, r.sumCounter("stream_forks"))
		})
	}
}

// readFeed returns how often the feed of region lists each payment, and whether its last page claims more.
func (r *scriptedRun) readFeed(region int) (counts map[string]int, hasMore bool) {
	counts = map[string]int{}
	for position := new(wire.Position); ; {
		page := r.callNode(r.drawServer(region), &wire.Request{
			Operation: wire.Operation_LIST_CHANGES, PageSize: 1000, Position: position,
		}).GetFeed()
		require.NotNil(r.t, page)
		if len(page.Payments) == 0 {
			return counts, page.HasMore
		}
		for _, payment := range page.DecodePayments() {
			counts[payment.Id]++
		}
		position = &wire.Position{FeedPositions: page.Positions}
	}
}

func TestIncompleteHistoryNeverLooksComplete(t *testing.T) {
	r := startCatchUpRun(t)
	r.isolateRegion(regionAP)
	r.sendPayment(pb.PaymentKind_deposit, 0, regionUS, 1)
	netted, accountID := r.samples[len(r.samples)-1], r.traffic.getAccountID(0)
	r.runLoad(testPartitionDuration)
	r.unblockLinks()
	countAppliedNetChanges := func() (count uint64) {
		for _, target := range r.nodes {
			if target.id.Region() == regionAP {
				count += target.process.host.GetCounters()["nets_applied"]
			}
		}
		return count
	}
	for healTime, initialCount := r.now, countAppliedNetChanges(); countAppliedNetChanges() == initialCount; r.runFor(catchUpPollInterval) {
		require.Less(t, r.now-healTime, catchUpPollTimeout)
	}
	r.isolateRegion(regionAP)
	r.runFor(2 * time.Second)

	call := func(request *wire.Request) *wire.Response { return r.callNode(r.drawServer(regionAP), request) }
	for _, operation := range []wire.Operation{wire.Operation_LIST_ENTRIES, wire.Operation_GET_STATEMENT} {
		response := call(&wire.Request{Operation: operation, Account: accountID, PageSize: 10})
		require.Equal(t, wire.Code_UNAVAILABLE, response.Code)
		require.Contains(t, response.Message, "is being backfilled")
	}
	lookup := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: accountID, PaymentId: netted.ID}
	require.Contains(t, call(lookup).Message, "region us, which owns")
	token := []uint64{uint64(epoch.Add(r.loadStart + testPartitionDuration).UnixNano()), 0, 0, 0, 0}
	require.Contains(t, call(&wire.Request{Operation: wire.Operation_LIST_CHANGES, PageSize: 10, Token: token}).Message,
		"is being backfilled")
	counts, hasMore := r.readFeed(regionAP)
	require.True(t, hasMore)
	require.Zero(t, counts[netted.ID])

	r.unblockLinks()
	r.finishRun()
	r.waitForConvergence()
	require.Equal(t, wire.Code_OK, call(lookup).Code)
	expected, _ := r.readFeed(regionUS)
	counts, hasMore = r.readFeed(regionAP)
	require.False(t, hasMore)
	require.Equal(t, 1, counts[netted.ID])
	require.Equal(t, expected, counts)
}

func TestFaultsInterruptEveryPhaseOfCatchUp(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	remaining := slices.Clone(catchUpPhases)
	for seed := uint64(1); len(remaining) > 0; seed++ {
		require.Less(t, seed, uint64(100), "no fault interrupted %v", remaining)
		result := Run(Options{Seed: seed, Faults: []string{"catch_up"}, Duration: 3 * time.Second})
		require.NoError(t, result.Err, "seed %d", seed)
		remaining = slices.DeleteFunc(remaining, func(phase catchUpPhase) bool {
			return result.Counters["sim_crashes_during_"+phase.name]+result.Counters["sim_partitions_during_"+phase.name] > 0
		})
	}
}

// A debit that waits for a catch-up is repeated by its router, and the repetition may be the call that succeeds.
func TestDebitThatWaitedForAnotherRegionIsNotReportedAsLocal(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("circular")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 100, Rate: 500}, useOneShard)
	r.isolateRegion(regionAP)
	r.runLoad(testPartitionDuration)
	r.unblockLinks()
	r.runLoad(3 * time.Second)
	r.finishRun()
	for _, sample := range r.samples {
		require.True(t, sample.isCrossRegion || sample.latency < 100*time.Millisecond, "payment sent at %v took %v", sample.sentAt,
			sample.latency)
	}
}

func TestNewLeaderHasTheNetChangeReadyAndResumesATransfer(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 20_000, Rate: 2000}, func(s *scenario) {
		useOneShard(s)
		// Staging a net change then takes longer than the 20 ms until the crash.
		s.tuning.NetChangeThreshold, s.tuning.NetChangeBatchSize = 2<<10, 256
	})
	r.isolateRegion(regionAP)
	r.runLoad(2 * testPartitionDuration)
	r.unblockLinks()
	var leader *node
	for leader == nil {
		// Another region's node may be returned for the same poll.
		require.NotNil(t, r.waitForCounterIncrease("net_bytes_received"))
		for _, target := range r.regions[regionAP].servers {
			if target.process.host.GetCounters()["net_bytes_received"] >= 20<<10 {
				leader = target
			}
		}
	}
	r.runFor(20 * time.Millisecond)
	leader.cutPower()
	r.runLoad(time.Second)
	leader.startProcess()
	require.Less(t, r.runUntilCaughtUp(), 2*time.Second)
	// The other regions account for one each, and the counters of the old leader are lost.
	require.Greater(t, r.sumCounter("nets_ready"), uint64(len(r.regions)-1))
	require.Positive(t, r.sumCounter("nets_resumed"))
	r.client.waitForCalls()
	r.waitForConvergence()
	require.Empty(t, r.checker.Check().Violations)
}

func TestRelayHasTheNetChangesOfOtherOriginsReady(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for name, injectFault := range map[string]func(r *scriptedRun, servers []*node){
		"elections in the partition": func(r *scriptedRun, servers []*node) {
			for _, target := range servers {
				target.pausedUntil = r.now + time.Second
				r.runLoad(1500 * time.Millisecond)
			}
		},
		"restart of the region": func(r *scriptedRun, servers []*node) {
			for _, target := range servers {
				target.cutPower()
				target.startProcess()
			}
			r.runLoad(testPartitionDuration)
		},
		"restart of the returning region too": func(r *scriptedRun, servers []*node) {
			for _, target := range slices.Concat(servers, r.regions[regionAP].servers) {
				target.cutPower()
				target.startProcess()
			}
			r.runLoad(testPartitionDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startCatchUpRun(t)
			r.isolateRegion(regionAP)
			r.runLoad(testPartitionDuration)
			injectFault(r, r.regions[regionEU].servers)
			r.unblockLinks()
			r.blockLinks(regionAP, regionUS, regionSA, regionAF)
			require.Less(t, r.runUntilCaughtUp(), 2*time.Second)
			require.GreaterOrEqual(t, r.sumCounter("relayed_nets_ready"), uint64(3*r.cluster.ShardCount))
			r.finishRun()
			r.waitForConvergence()
		})
	}
}

// NetChangeBatchSize is so small that summing the backlog again takes several seconds.
func TestRestartedPreferredLeaderLeadsOnceItHasItsSums(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for name, test := range map[string]struct {
		damageFile func(disk *memfs.FS, name string)
		isLoaded   bool
	}{
		"stored sums":  {func(*memfs.FS, string) {}, true},
		"damaged sums": {func(disk *memfs.FS, name string) { disk.GetContent(name)[len(disk.GetContent(name))/2] ^= 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := workload.Load("retail")
			require.NoError(t, err)
			r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 100, Rate: 500}, func(s *scenario) {
				useOneShard(s)
				s.tuning.NetChangeThreshold, s.tuning.NetChangeBatchSize = 2<<10, 32
			})
			r.runLoad(2 * time.Second)
			r.isolateRegion(regionAP)
			r.runLoad(4 * testPartitionDuration)
			preferredLeader := r.regions[regionEU].servers[0]
			preferredLeader.cutPower()
			names, err := preferredLeader.disk.List()
			require.NoError(t, err)
			for _, name := range names {
				if _, kind, _ := checkpoint.ParseFileName(name); kind == checkpoint.FileSums && len(preferredLeader.disk.GetContent(name)) > 0 {
					test.damageFile(preferredLeader.disk, name)
				}
			}
			r.runFor(time.Second)
			initialCount := r.sumCounter("leadership_handovers")
			preferredLeader.startProcess()
			r.runFor(6 * time.Second)
			require.Equal(t, test.isLoaded, preferredLeader.process.host.GetCounter("sums_loaded") == defaultRegionCount-1)
			require.Equal(t, test.isLoaded, r.sumCounter("leadership_handovers") > initialCount)
			r.runFor(30 * time.Second)
			require.Equal(t, initialCount+1, r.sumCounter("leadership_handovers"))

			r.unblockLinks()
			r.blockLinks(regionAP, regionUS, regionSA, regionAF)
			r.client.waitForCalls()
			r.waitForConvergence()
			require.Empty(t, r.checker.Check().Violations)
			r.runFor(testPartitionDuration)
			names, err = preferredLeader.disk.List()
			require.NoError(t, err)
			require.NotRegexp(t, "sums-", names)
		})
	}
}

// One receiver commits slowly, so the sender's next leader or a relay hears of no staged net change, and sends another.
func TestElectionAtTheSenderCausesNoDiscard(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for _, diskDelay := range []time.Duration{300 * time.Millisecond, 450 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(diskDelay.String(), func(t *testing.T) {
			r := startCatchUpRun(t)
			r.isolateRegion(regionAP)
			r.runLoad(testPartitionDuration)
			r.unblockLinks()
			for _, target := range r.regions[regionSA].nodes {
				target.slowDiskDelay, target.slowDiskUntil = diskDelay, r.now+3*time.Second
			}
			servers, senderIndex := r.regions[regionAP].servers, -1
			for senderIndex < 0 {
				require.Less(t, r.now-r.loadStart, time.Minute)
				r.runLoad(2 * time.Millisecond)
				senderIndex = slices.IndexFunc(servers, func(target *node) bool {
					return target.process.host.GetCounters()["nets_sent"] >= defaultRegionCount-1
				})
			}
			r.runLoad(100 * time.Millisecond)
			servers[senderIndex].pausedUntil = r.now + time.Second
			require.Less(t, r.runUntilCaughtUp(), convergenceLimit)
			r.runLoad(time.Second)
			require.Greater(t, r.sumCounter("nets_sent"), r.sumCounter("nets_applied"))
			require.Zero(t, r.sumCounter("nets_discarded"))
			r.finishRun()
			r.waitForConvergence()
		})
	}
}
