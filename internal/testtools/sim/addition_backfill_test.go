package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// backfillFixture has the account us.shop, and adds its last region, from which it withholds the history before the seed.
type backfillFixture struct {
	retirementFixture
	run      *scriptedRun
	addition *additionOperator
}

func startBackfillFixture(t *testing.T, regionCount, shardCount int) backfillFixture {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 50, Rate: 1, RegionCount: regionCount, ShardCount: shardCount, AddsRegion: true}, func(*scenario) {})
	f := backfillFixture{retirementFixture{apiFixture{r.simulation, t}}, r, r.operator.addition}
	f.addition.withholdsBackfill = true
	f.confirmWrites(regionUS, `create_account {id: "us.shop" currency: "USD" opening_balance: 100}`)
	return f
}

func (f backfillFixture) openAddedRegion() {
	f.addition.startAddition()
	f.addition.waitForState(config.RegionOpen)
	f.runFor(3 * time.Second)
}

func (f backfillFixture) finishBackfill() {
	f.addition.withholdsBackfill = false
	f.runFor(5 * time.Second)
	require.True(f.t, f.addition.hasSeededHistory())
}

func (f backfillFixture) requireUnavailable(text string) {
	result := f.executeOperation(f.addition.region, text)
	require.EqualValues(f.t, codes.Unavailable, result.GetError().GetCode(), "%s: %v", text, result)
}

func (f backfillFixture) lacksHistory(shard, origin int) bool {
	return f.regions[f.addition.region].servers[0].process.host.GetLedger(shard).History.LacksSeededHistory(origin)
}

func TestAddedRegionCountsForTwoRegionsOnlyWithTheHistoryOfAllShardsAndOrigins(t *testing.T) {
	for name, isMissing := range map[string]func(isOwnShard bool, origin int) bool{
		"other shard":  func(isOwnShard bool, _ int) bool { return !isOwnShard },
		"other origin": func(_ bool, origin int) bool { return origin == regionEU },
	} {
		t.Run(name, func(t *testing.T) {
			f := startBackfillFixture(t, 3, 2)
			ownShard := f.regions[regionUS].servers[0].process.host.GetShard("us.shop")
			f.addition.isBackfillExempt = func(shard, origin int) bool { return !isMissing(shard == ownShard, origin) }
			f.openAddedRegion()
			require.False(t, f.lacksHistory(ownShard, regionUS))
			require.False(t, f.addition.hasSeededHistory())

			f.run.blockLinks(regionEU, regionUS, regionSA)
			const durable = `withdraw {account_id: "us.shop" id: "us.durable" amount: 1 durability: two_regions}`
			require.Equal(t, pb.ErrorCause_not_replicated, f.executeOperation(regionUS, durable).GetError().GetDetails().GetCause())
			f.finishBackfill()
			require.Equal(t, []string{"us", "sa"}, f.executeOperation(regionUS, durable).GetWrite().GetReplicatedRegions())
		})
	}
}

func TestAddedRegionDoesNotPayARepeatDuringItsBackfill(t *testing.T) {
	f := startBackfillFixture(t, 3, 1)
	const format = `deposit {account_id: "us.shop" id: "%s.rrn-17" amount: 5 match_any_region: true}`
	f.confirmWrites(regionUS, fmt.Sprintf(format, "us"))
	f.openAddedRegion()
	f.requireUnavailable(fmt.Sprintf(format, "sa"))
	f.confirmWrites(regionSA, fmt.Sprintf(format, "us"))
	f.finishBackfill()
	require.Equal(t, "us.rrn-17", f.executeOperation(regionSA, fmt.Sprintf(format, "sa")).GetWrite().GetId())
	f.requireBalance(regionSA, "us.shop", 105)
}

func TestAddedRegionIssuesNoFeedCursorDuringItsBackfill(t *testing.T) {
	f := startBackfillFixture(t, 3, 1)
	f.openAddedRegion()
	readLatest := func() wire.Code {
		request := new(wire.Request)
		require.NoError(t, f.regions[regionSA].converter.ConvertListChanges(&pb.ListChangesRequest{Cursor: "latest"}, request))
		return f.callNode(f.drawServer(regionSA), request).Code
	}
	require.Equal(t, wire.Code_UNAVAILABLE, readLatest())
	f.finishBackfill()
	require.Equal(t, wire.Code_OK, readLatest())
}

func TestAddedRegionDescribesAFreezeDuringItsBackfill(t *testing.T) {
	f := startBackfillFixture(t, 3, 1)
	f.confirmWrites(regionUS, `freeze_account {account_id: "us.shop" id: "us.case" reference: "court order 17"}`)
	f.confirmWrites(regionEU, `freeze_account {account_id: "us.shop" id: "eu.case"}`)
	f.openAddedRegion()
	const read = `get_account {id: "us.shop"}`
	expected := f.executeOperation(regionUS, read).GetAccount().GetFreezes()
	require.Equal(t, "court order 17", expected[0].GetReference())
	require.Equal(t, fmt.Sprint(expected), fmt.Sprint(f.executeOperation(regionSA, read).GetAccount().GetFreezes()))
}

func TestAddedRegionDoesNotRefuseTheUnfreezeOfAnInheritedIDDuringItsBackfill(t *testing.T) {
	f := startBackfillFixture(t, 4, 1)
	f.startRetirement(regionSA, regionEU).waitUntilFinished()
	f.confirmWrites(regionUS, `freeze_account {account_id: "us.shop" id: "sa.case"}`, `unfreeze_account {account_id: "us.shop" id: "us.first" freeze_id: "sa.case"}`)
	f.addition.isBackfillExempt = func(_, origin int) bool { return origin != regionEU }
	f.openAddedRegion()
	require.False(t, f.lacksHistory(0, regionSA))
	const second = `unfreeze_account {account_id: "us.shop" id: "ap.second" freeze_id: "sa.case"}`
	f.requireUnavailable(second)
	f.finishBackfill()
	f.confirmWrites(regionAP, second)
}

func TestSecondRegionIsCommittedOnlyAfterItsBackfill(t *testing.T) {
	f := startBackfillFixture(t, 2, 2)
	f.addition.isBackfillExempt = func(shard, _ int) bool { return shard == 0 }
	f.addition.startAddition()
	f.runFor(15 * time.Second)
	require.Equal(t, config.RegionJoining, f.addition.getState())
	require.Contains(t, f.addition.unmetCondition, "shard 1 of region eu is fetching the earlier history")
	f.finishBackfill()
	f.addition.waitForState(config.RegionOpen)
}

// The commit skips the wait for the backfill, as the previous release did.
func TestRestoreFailsBeforeTheFenceIfOnlyAnAddedRegionWithoutTheHistorySurvives(t *testing.T) {
	f := startBackfillFixture(t, 2, 1)
	f.addition.startAddition()
	f.addition.waitForState(config.RegionJoining)
	f.runFor(10 * time.Second)
	committed := f.cluster.NewSuccessor()
	committed.SetRegionState(regionEU, config.RegionMember)
	f.addition.sendChange(committed)
	f.runFor(time.Second)
	f.addition.waitForState(config.RegionOpen)
	restoreRun{f.simulation, t}.destroyRegion(regionUS)
	err := f.catchFailure(func() { f.restoreRegion(regionUS, nil) })
	require.ErrorContains(t, err, "pass a backup or disk from after that addition")
	require.Zero(t, f.cluster.CountRestores())
}

func TestAuditIsFinalWithoutARetiredOrUncommittedRegion(t *testing.T) {
	f := startBackfillFixture(t, 3, 2)
	isAuditFinal := func(delay time.Duration) bool {
		request := &pb.GetAuditRequest{Time: timestamppb.New(epoch.Add(f.now))}
		f.runFor(delay)
		return executeRead(f.apiFixture, regionUS, request, (*server.Converter).ConvertGetAudit, (*server.Converter).RenderAudit).GetFinal()
	}
	f.addition.startAddition()
	f.addition.waitForState(config.RegionJoining)
	require.True(t, isAuditFinal(5*time.Second))
	f.addition.stopState, f.addition.abortTime = config.RegionAborted, f.now
	f.addition.waitForState(config.RegionAborted)
	for _, target := range f.regions[regionSA].nodes {
		target.killProcess()
		target.isAbsent = true
	}
	require.True(t, isAuditFinal(5*time.Second))

	f.run.blockLinks(regionEU, regionUS)
	require.False(t, isAuditFinal(5*time.Second))
	f.run.changeLinkBlocks(-1, regionEU, []int{regionUS})
	f.startRetirement(regionEU, regionUS).waitUntilFinished()
	f.runFor(time.Second)
	require.True(t, isAuditFinal(5*time.Second))
}
