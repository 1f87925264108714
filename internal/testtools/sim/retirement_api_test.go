package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// retirementFixture is an apiFixture of us, eu and sa, with the accounts sa.a, sa.b and us.c.
type retirementFixture struct{ apiFixture }

func startRetirementFixture(t *testing.T) retirementFixture {
	t.Parallel()
	f := retirementFixture{startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.topology.Regions = append(s.topology.Regions, "sa")
		for _, name := range []string{"us", "eu"} {
			s.topology.Links = append(s.topology.Links, topology.Link{Between: []string{name, "sa"}, RoundTripMillis: 120})
		}
		s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 64, time.Nanosecond
		useOneShard(s)
	})}
	f.checker, f.client.firstAccountID = checker.New(checker.Options{Regions: f.scenario.topology.Regions}), "sa.a"
	f.confirmWrites(regionSA, `create_account {id: "sa.a" currency: "USD" opening_balance: 1000}`, `create_account {id: "sa.b" currency: "USD"}`)
	f.confirmWrites(regionUS, `create_account {id: "us.c" currency: "USD" opening_balance: 1000}`)
	f.runFor(time.Second)
	return f
}

func (f retirementFixture) startRetirement(region, successor int) *retirementOperator {
	f.operator.retirement = &retirementOperator{s: f.simulation, region: region, successor: successor}
	f.operator.retirement.startRetirement()
	return f.operator.retirement
}

func (f retirementFixture) retireRegion(region, successor int) {
	f.startRetirement(region, successor).waitUntilFinished()
	f.operator.retirement.verifyRetirement()
}

func (f retirementFixture) executeOperation(region int, text string) *pb.Result {
	operation := new(pb.Operation)
	require.NoError(f.t, prototext.Unmarshal([]byte(text), operation))
	return blockingCluster{f.simulation}.Execute(region, []*pb.Operation{operation})[0]
}

func (f retirementFixture) requireRefusal(region int, text string, expected pb.Reason) {
	result := f.executeOperation(region, text)
	require.Equal(f.t, expected.String(), result.GetWrite().GetReason().String(), "%s: %v", text, result)
}

func (f retirementFixture) requireBalance(region int, accountID string, expected int64) {
	f.runFor(time.Second)
	require.Equal(f.t, fmt.Sprint(expected), f.executeOperation(region, fmt.Sprintf(`get_account {id: %q}`, accountID)).GetAccount().GetBalance(), accountID)
}

func TestSuccessorsAnswerTheRetriesAndFollowUpsOfARetiredRegion(t *testing.T) {
	f := startRetirementFixture(t)
	writes := []string{
		`create_account {id: "sa.a" currency: "USD" opening_balance: 1000}`,
		`transfer {account_id: "sa.a" id: "sa.pay" to: "sa.b" amount: 100}`,
		`refund {account_id: "sa.b" id: "sa.refund" payer: "sa.a" payment_id: "sa.pay" amount: 30}`,
		`create_hold {account_id: "us.c" id: "sa.hold" to: "sa.b" amount: 50}`,
		`capture_hold {account_id: "us.c" hold_id: "sa.hold" id: "sa.capture" amount: 20}`,
		`void_hold {account_id: "sa.a" hold_id: "sa.late" id: "sa.void" allow_missing: true}`,
	}
	const overdraft = `withdraw {account_id: "sa.a" id: "sa.large" amount: 5000}`
	f.confirmWrites(regionSA, writes...)
	f.requireRefusal(regionSA, overdraft, pb.Reason_insufficient_funds)
	token := f.executeOperation(regionSA, writes[1]).GetWrite().GetConsistencyToken()

	// The second retirement leaves one region, which inherits from both.
	for round, step := range [][2]int{{regionSA, regionEU}, {regionEU, regionUS}} {
		f.retireRegion(step[0], step[1])
		writes = append(writes,
			fmt.Sprintf(`refund {account_id: "sa.b" id: "sa.refund-%d" payer: "sa.a" payment_id: "sa.pay" amount: 30}`, round),
			fmt.Sprintf(`deposit {account_id: "sa.a" id: "sa.deposit-%d" amount: 5000}`, round),
			// The successor's own ID with the same name is another one.
			fmt.Sprintf(`withdraw {account_id: "sa.a" id: "%s.pay" amount: 1}`, f.scenario.topology.Regions[step[1]]),
			fmt.Sprintf(`create_account {id: "sa.new-%d" currency: "USD" opening_balance: 7}`, round))
		f.confirmWrites(regionUS, writes...)
		f.confirmWrites(step[1], writes...)
		f.requireRefusal(regionUS, overdraft, pb.Reason_insufficient_funds)
		f.requireRefusal(regionUS, fmt.Sprintf(`refund {account_id: "sa.b" id: "sa.excess-%d" payer: "sa.a" payment_id: "sa.pay" amount: 41}`, round), pb.Reason_amount_exceeds_payment)
		f.requireRefusal(regionUS, fmt.Sprintf(`capture_hold {account_id: "us.c" hold_id: "sa.hold" id: "sa.again-%d" amount: 1}`, round), pb.Reason_hold_closed)
		f.requireRefusal(regionUS, `create_hold {account_id: "sa.a" id: "sa.late" to: "sa.b" amount: 1}`, pb.Reason_hold_closed)
		require.NotNil(t, f.executeOperation(regionUS, `transfer {account_id: "sa.a" id: "sa.pay" to: "sa.b" amount: 101}`).GetError(), "a reused ID")
		require.NotNil(t, f.executeOperation(regionUS, `create_account {id: "sa.a" currency: "EUR"}`).GetError(), "a reused account ID")

		count := int64(round + 1)
		f.requireBalance(regionUS, "sa.a", 930+count*(30+5000-1))
		f.requireBalance(regionUS, "sa.b", 90-count*30)
		payment := f.executeOperation(regionUS, fmt.Sprintf(`consistency_token: %q get_payment {account_id: "sa.a" payment_id: "sa.pay"}`, token)).GetPayment()
		require.Equal(t, "sa.pay", payment.GetId())
		refunds := executeRead(f.apiFixture, regionUS, &pb.ListRefundsRequest{AccountId: "sa.a", PaymentId: "sa.pay"},
			(*server.Converter).ConvertListRefunds, (*server.Converter).RenderRefunds)
		var refundIDs []string
		for _, refund := range refunds.GetRefunds() {
			refundIDs = append(refundIDs, refund.GetId())
		}
		require.ElementsMatch(t, []string{"sa.refund", "sa.refund-0", "sa.refund-1"}[:round+2], refundIDs)
	}
	f.confirmWrites(regionUS, `withdraw {account_id: "us.c" id: "us.all" amount: 980 local_only: true}`)
}

func TestFreezeOfARetiredRegionHoldsUntilItIsLifted(t *testing.T) {
	f := startRetirementFixture(t)
	f.confirmWrites(regionSA, `freeze_account {account_id: "sa.a" id: "sa.freeze"}`)
	f.retireRegion(regionSA, regionEU)
	f.requireRefusal(regionEU, `withdraw {account_id: "sa.a" id: "eu.1" amount: 1}`, pb.Reason_account_frozen)
	f.confirmWrites(regionUS, `unfreeze_account {account_id: "sa.a" id: "us.lift" freeze_id: "sa.freeze"}`,
		`freeze_account {account_id: "sa.a" id: "sa.freeze"}`, `withdraw {account_id: "sa.a" id: "eu.2" amount: 1}`,
		`freeze_account {account_id: "sa.a" id: "sa.second"}`)
	f.requireRefusal(regionUS, `withdraw {account_id: "sa.a" id: "us.3" amount: 1}`, pb.Reason_account_frozen)
	f.confirmWrites(regionUS, `unfreeze_account {account_id: "sa.a" id: "sa.lift" freeze_id: "sa.second"}`, `withdraw {account_id: "sa.a" id: "us.4" amount: 1}`)
}

func TestOpenHoldDelaysARetirement(t *testing.T) {
	f := startRetirementFixture(t)
	f.confirmWrites(regionSA, `create_hold {account_id: "sa.a" id: "sa.hold" to: "sa.b" amount: 50}`)
	o := f.startRetirement(regionSA, regionEU)
	f.runFor(5 * time.Second)
	require.Equal(t, config.RegionDraining, o.getState())
	require.Contains(t, o.unmetCondition, "1 open holds")
	const secondHold = `create_hold {account_id: "sa.a" id: "sa.second" to: "sa.b" amount: 5}`
	require.Contains(t, f.executeOperation(regionSA, secondHold).GetError().GetMessage(), "creates no hold")
	// The rights have moved, and the region borrows what its payments need.
	f.confirmWrites(regionEU, `withdraw {account_id: "sa.a" id: "eu.1" amount: 900 local_only: true}`)
	f.confirmWrites(regionSA, `withdraw {account_id: "sa.a" id: "sa.1" amount: 10}`, `capture_hold {account_id: "sa.a" hold_id: "sa.hold" id: "sa.capture" amount: 20}`)
	o.waitUntilFinished()
	f.confirmWrites(regionUS, secondHold, `capture_hold {account_id: "sa.a" hold_id: "sa.second" id: "sa.capture-2" amount: 5}`)
	f.confirmWrites(regionEU, `withdraw {account_id: "sa.a" id: "eu.2" amount: 65 local_only: true}`)
	f.requireBalance(regionUS, "sa.b", 25)
}

// Over slow links, a restarted region gets the timestamps of the others but no agreed time, so its hold expires late by the downtime.
func TestRetirementWaitsForAPostponedHold(t *testing.T) {
	const downtime, linkDelay = 50 * time.Second, 500 * time.Millisecond
	f := startRetirementFixture(t)
	addLinkDelay := func(delay time.Duration) {
		for _, peer := range f.regions[:regionSA] {
			for _, path := range f.listLinksBetween(f.regions[regionSA], peer) {
				path.delay += delay
			}
		}
	}
	for _, target := range f.regions[regionSA].nodes {
		target.cutPower()
	}
	addLinkDelay(linkDelay)
	f.runFor(downtime)
	for _, target := range f.regions[regionSA].nodes {
		target.startProcess()
	}
	f.runFor(restartServiceTime + 5*time.Second)
	f.confirmWrites(regionSA, `create_hold {account_id: "sa.a" id: "sa.hold" to: "sa.b" amount: 50 timeout {seconds: 5}}`)
	addLinkDelay(-linkDelay)
	healTime := f.now
	f.retireRegion(regionSA, regionEU)
	require.Greater(t, f.now-healTime, retirementTimeout)
	f.confirmWrites(regionEU, `withdraw {account_id: "sa.a" id: "eu.1" amount: 1000 local_only: true}`)
}

func TestCommittedRetirementSettlesHoldsAndWaitsForAPartition(t *testing.T) {
	f := startRetirementFixture(t)
	f.confirmWrites(regionSA, `create_hold {account_id: "sa.a" id: "sa.hold" to: "sa.b" amount: 50}`)
	o := f.startRetirement(regionSA, regionEU)
	o.commitTime, o.stopState = f.now, config.RegionStopping
	f.runFor(2 * time.Second)
	f.confirmWrites(regionSA, `capture_hold {account_id: "sa.a" hold_id: "sa.hold" id: "sa.capture" amount: 20}`)
	const deposit = `deposit {account_id: "sa.a" id: "sa.deposit" amount: 1}`
	require.NotNil(t, f.executeOperation(regionSA, deposit).GetError(), "a write after the last hold")
	f.runFor(3 * time.Second)

	// The operator reaches both sides of the partition, so only the final cut is missing.
	isolation := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionSA}}
	isolation.changeIsolation(1)
	o.stopState = config.RegionOpen
	for range 10 {
		f.runFor(500 * time.Millisecond)
		for _, target := range f.nodes {
			p := target.process
			p.enqueueInput(func() { f.operator.applySettings(p, p.host.Cluster.MergeSettings(f.cluster)) })
		}
	}
	require.Equal(t, config.RegionSealed, o.getState())
	require.Contains(t, o.unmetCondition, "lacks history")
	isolation.changeIsolation(-1)
	o.waitUntilFinished()
	f.confirmWrites(regionUS, deposit)
	f.requireBalance(regionUS, "sa.a", 981)
}

func TestRestoredRegionGetsItsLostHoldsBackWhileItDrains(t *testing.T) {
	f := startReplayFixture(t)
	hold := f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 50}`)
	// The retirement has reached only eu.
	next := f.cluster.NewSuccessor()
	require.NoError(t, next.StartRetirement(regionUS, regionEU))
	p := f.drawServer(regionEU).process
	p.enqueueInput(func() { f.operator.applySettings(p, next) })
	f.runFor(time.Second)
	f.loseAndRestore()
	f.requireReplay(pb.ReplayOutcome_applied, hold)
	f.openRegion(regionUS)
	f.confirmWrite(`capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.c" amount: 20}`)
	retirementFixture{f.apiFixture}.startRetirement(regionUS, regionEU).waitUntilFinished()
	f.confirmWrites(regionEU, `withdraw {account_id: "us.a" id: "eu.all" amount: 8980 local_only: true}`)
}

// The final cut could precede the marker that a net change needs.
func TestStoppingRegionCatchesUpWithoutANetChange(t *testing.T) {
	f := startRetirementFixture(t)
	f.confirmWrites(regionSA, `create_hold {account_id: "sa.a" id: "sa.hold" to: "sa.b" amount: 50}`)
	o := f.startRetirement(regionSA, regionEU)
	o.commitTime = f.now
	f.runFor(2 * time.Second)
	countNetChanges := func() (count uint64) {
		for _, target := range f.regions[regionSA].servers {
			count += target.process.host.GetCounters()["nets_sent"]
		}
		return count
	}
	isolation, expected := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionSA}}, countNetChanges()
	isolation.changeIsolation(1)
	for index := range 10 {
		f.confirmWrites(regionSA, fmt.Sprintf(`deposit {account_id: "sa.b" id: "sa.%d" amount: 1}`, index))
	}
	f.runFor(5 * time.Second)
	isolation.changeIsolation(-1)
	f.runFor(2 * time.Second)
	f.requireBalance(regionUS, "sa.b", 10)
	require.Equal(t, expected, countNetChanges())
}

func TestTwoRegionDurabilityNeedsTwoRemainingRegions(t *testing.T) {
	f := startRetirementFixture(t)
	const format = `deposit {account_id: "sa.a" id: "sa.%d" amount: 1 durability: two_regions}`
	f.retireRegion(regionSA, regionEU)
	f.confirmWrites(regionUS, fmt.Sprintf(format, 1))
	f.retireRegion(regionUS, regionEU)
	// The first ID has been executed, so no error may say that it is invalid.
	for _, number := range []int{1, 2} {
		failure := f.executeOperation(regionEU, fmt.Sprintf(format, number)).GetError()
		require.Contains(t, failure.GetMessage(), "only one region")
		require.EqualValues(t, codes.Unavailable, failure.GetCode())
	}
}

func TestMirrorLeavesARetiringRegion(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(3))
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.confirmWrites(regionEU, `void_hold {account_id: "eu.payer" hold_id: "eu.hold" id: "eu.void"}`)
	retirementFixture{f.apiFixture}.startRetirement(regionEU, regionSA).waitUntilFinished()
	f.requireRetriesAndConflicts(regionSA)
	clear(f.regions[regionEU].store.objects)
	f.requireRepairOfDeletedSegments(t)
}

// The tombstone is in the stream of a region with a lower index than the one that refuses the hold.
func TestLateHoldIsDecidedOnceAfterItsTombstonesRegionHasRetiredToo(t *testing.T) {
	f := startRetirementFixture(t)
	f.retireRegion(regionSA, regionUS)
	f.confirmWrites(regionUS, `void_hold {account_id: "sa.a" hold_id: "sa.late" id: "sa.void" allow_missing: true}`)
	f.retireRegion(regionUS, regionEU)
	const hold = `create_hold {account_id: "sa.a" id: "sa.late" to: "sa.b" amount: 1}`
	first := f.executeOperation(regionEU, hold).GetWrite()
	require.Equal(t, pb.Reason_hold_closed, first.GetReason())
	require.Equal(t, first.GetTimestamp(), f.executeOperation(regionEU, hold).GetWrite().GetTimestamp())
	require.NotNil(t, f.executeOperation(regionEU, `create_hold {account_id: "sa.a" id: "sa.late" to: "sa.b" amount: 2}`).GetError(), "a reused ID")
}
