package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// summarizeAndRestore restores us with only summaries of what it has confirmed since it was cut off.
func (f replayFixture) summarizeAndRestore() {
	f.runFor(5 * time.Second)
	f.loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	f.loss.changeIsolation(1)
	f.loseAndRestore()
}

func (f replayFixture) getLookupCodes(region int, id string) [2]wire.Code {
	converter, payment, hold := f.regions[region].converter, new(wire.Request), new(wire.Request)
	require.NoError(f.t, converter.ConvertGetPayment(&pb.GetPaymentRequest{AccountId: "us.a", PaymentId: id}, payment))
	require.NoError(f.t, converter.ConvertGetHold(&pb.GetHoldRequest{AccountId: "us.a", HoldId: id}, hold))
	return [2]wire.Code{f.callNode(f.drawServer(region), payment).GetCode(), f.callNode(f.drawServer(region), hold).GetCode()}
}

func TestUnreplayedPaymentsAreNeitherRepeatedNorDenied(t *testing.T) {
	t.Parallel()
	const survivor = `deposit {account_id: "us.a" id: "us.survivor" amount: 1}`
	f := startReplayFixture(t, survivor, `create_hold {account_id: "us.a" id: "us.early" to: "us.b" amount: 60 timeout {seconds: 900}}`)
	var summarized []*replayedWrite
	var rejected []string
	// A plain ID, a UUIDv4, a UUIDv7 of 2015, one without hyphens, and one with the form of a ULID of the year 3000.
	for _, name := range []string{
		"plain", "9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d", "014aa2ca-b000-7cc3-98c4-dc0c0c07398f", "017f22e279b07cc398c4dc0c0c07398f", "12345678901234567890123456",
	} {
		transfer := fmt.Sprintf(`transfer {account_id: "us.a" id: "us.%s" to: "us.b" amount: 100}`, name)
		summarized, rejected = append(summarized, f.confirmWrite(transfer)), append(rejected, transfer)
	}
	summarized = append(summarized, f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`))
	f.summarizeAndRestore()
	f.openRegion(regionUS)
	f.runFor(5 * time.Second)

	for _, format := range []string{
		`refund {account_id: "us.b" id: %q payer: "us.a" payment_id: "us.plain" amount: 100}`,
		`capture_hold {account_id: "us.a" hold_id: "us.h" id: %q amount: 60}`,
		`capture_hold {account_id: "us.a" hold_id: "us.early" id: %q amount: 60}`,
		`void_hold {account_id: "us.a" hold_id: "us.h" id: %q allow_missing: true}`,
	} {
		rejected = append(rejected, fmt.Sprintf(format, f.mintOrderedID(regionUS)))
	}
	for _, text := range rejected {
		_, result := f.executeWrite(text)
		require.Contains(t, result.GetError().GetMessage(), "replay the rest", "%s: %v", text, result)
	}
	for _, region := range []int{regionUS, regionEU} {
		require.Equal(t, [2]wire.Code{wire.Code_RESTORED, wire.Code_RESTORED}, f.getLookupCodes(region, "us.h"))
		require.Equal(t, [2]wire.Code{wire.Code_NOT_FOUND, wire.Code_NOT_FOUND}, f.getLookupCodes(region, f.mintOrderedID(regionUS)))
	}
	f.confirmWrites(regionUS, survivor, fmt.Sprintf(`deposit {account_id: "us.b" id: %q amount: 7}`, f.mintOrderedID(regionUS)),
		`freeze_account {account_id: "us.b" id: "us.review"}`, `create_account {id: "us.c" currency: "USD"}`)

	f.requireReplay(pb.ReplayOutcome_recorded, summarized...)
	f.confirmWrites(regionUS, append(rejected[:5], `deposit {account_id: "us.b" id: "us.new" amount: 1}`)...)
	require.Equal(t, "508", f.readAccount("us.b").Balance)
	require.Equal(t, [2]wire.Code{wire.Code_NOT_FOUND, wire.Code_NOT_FOUND}, f.getLookupCodes(regionEU, "us.absent"))
}

func TestFeedListsAReplayedFollowUpOfAReleasedHoldOnce(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	hold := f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`)
	f.runFor(5 * time.Second)
	f.loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	f.loss.changeIsolation(1)
	adjustment := f.confirmWrite(`adjust_hold {account_id: "us.a" hold_id: "us.h" id: "us.raise" amount: 70}`)
	f.loseAndRestore()
	f.requireReplay(pb.ReplayOutcome_recorded, hold)
	f.requireReplay(pb.ReplayOutcome_applied, adjustment)
	reconciliation := hold.getAnsweredWrite()
	reconciliation.HoldRemaining, reconciliation.HoldSettlement = new(int64(0)), &pb.HoldSettlement{State: pb.HoldState_expired}
	require.Equal(t, pb.ReplayOutcome_applied, f.loss.replayBatch([]*pb.AnsweredWrite{reconciliation})[0].Outcome)
	f.runFor(time.Second)
	counts := map[string]int{}
	for _, change := range executeRead(f.apiFixture, regionUS, &pb.ListChangesRequest{PageSize: 100},
		(*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges).Changes {
		counts[change.Id]++
	}
	require.Equal(t, [2]int{0, 1}, [2]int{counts["us.h"], counts["us.raise"]}, "the summary stands for the hold")
}

func TestReplayThatNamesALostAccountOfAFencedRegionIsUnfunded(t *testing.T) {
	t.Parallel()
	regions := []string{"us", "eu", "sa"}
	f := replayFixture{apiFixture: startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.topology.Regions = regions
		s.topology.Links = append(s.topology.Links, s.topology.Links[0], s.topology.Links[0])
		s.topology.Links[1].Between, s.topology.Links[2].Between = regions[1:], []string{"us", "sa"}
		useOneShard(s)
	})}
	f.checker, f.loss = checker.New(checker.Options{Regions: regions}), &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	f.confirmWrites(regionUS, `create_account {id: "us.a" currency: "USD" opening_balance: 9000}`)
	f.runFor(time.Second)
	survivor := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionEU}}
	survivor.changeIsolation(1)
	f.confirmWrites(regionSA, `create_account {id: "sa.b" currency: "USD"}`)
	lost := []*replayedWrite{
		f.confirmWrite(`transfer {account_id: "us.a" id: "us.gift" to: "sa.b" amount: 10}`), f.confirmWrite(`deposit {account_id: "sa.b" id: "us.d" amount: 10}`),
	}
	for _, region := range []int{regionUS, regionSA} {
		for _, target := range f.regions[region].nodes {
			target.cutPower()
		}
	}
	survivor.changeIsolation(-1)
	merged, remove := f.openArchive()
	defer remove()
	planner := f.newRestorePlanner(merged, nil, []int{regionUS}, regionSA)
	f.gatherAndFence(planner)
	f.rebuildRegion(planner, regionUS)
	f.runFor(5 * time.Second)
	f.requireReplay(pb.ReplayOutcome_unfunded, lost...)
}

func TestLaterRestoreRejectsNoIDFromAfterTheFirst(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	formatDeposit := func() string {
		return fmt.Sprintf(`deposit {account_id: "us.a" id: %q amount: 1}`, f.mintOrderedID(regionUS))
	}
	summarized := formatDeposit()
	f.confirmWrite(summarized)
	f.summarizeAndRestore()
	f.openRegion(regionUS)
	f.runFor(5 * time.Second)
	unsent := formatDeposit()
	f.runFor(time.Second)
	f.loss.changeIsolation(1)
	f.loseAndRestore()
	f.openRegion(regionUS)
	f.confirmWrite(unsent)
	_, result := f.executeWrite(summarized)
	require.Contains(t, result.GetError().GetMessage(), "replay the rest")
}

func (f replayFixture) requireUnknownOutcome(text string) {
	_, result := f.executeWrite(text)
	require.Contains(f.t, result.GetError().GetMessage(), "replay the rest", "%s: %v", text, result)
}

func formatUnitDeposit(id string) string {
	return fmt.Sprintf(`deposit {account_id: "us.a" id: %q amount: 1}`, id)
}

func TestRestrictedShardRejectsOnlyTheUnreplayedIDs(t *testing.T) {
	t.Parallel()
	const leadTime = 30 * time.Second
	f := startReplayFixture(t)
	now := time.Unix(0, int64(f.confirmWrite(`freeze_account {account_id: "us.b" id: "us.review"}`).answer.Timestamp))
	mintID := func(lead time.Duration, random uint64) string {
		return ids.MintOrdered("us", now.Add(lead), func() uint64 { return random })
	}
	unreplayed := []string{formatUnitDeposit("us.plain"), formatUnitDeposit(mintID(leadTime, 1)), formatUnitDeposit(mintID(24*time.Hour, 1))}
	for _, text := range unreplayed {
		f.confirmWrite(text)
	}
	const overdraft = `withdraw {account_id: "us.a" id: "us.overdraft" amount: 9004 local_only: true}`
	_, result := f.executeWrite(overdraft)
	require.Equal(t, pb.Status_refused, result.GetWrite().GetStatus())
	f.summarizeAndRestore()
	// An earlier release leaves this state, instead of config.RestoreRestricted.
	f.setConfiguration(f.cluster.NewRestoreSuccessor(config.RestoreOpen, regionUS))
	f.runFor(leadTime)
	for _, text := range append(unreplayed, overdraft) {
		f.requireUnknownOutcome(text)
	}
	f.confirmWrites(regionUS, formatUnitDeposit("us.new"), formatUnitDeposit(mintID(0, 2)), formatUnitDeposit(f.mintOrderedID(regionUS)))
	require.Equal(t, "9006", f.readAccount("us.a").Balance)
}

// A net change of version.V4 does not describe its names, so no time in an ID proves that it is new.
func TestSummaryOfAnEarlierVersionAdmitsOnlyTheSuffixOfTheRestore(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	f.omitNameDigests()
	summarized := f.confirmWrite(formatUnitDeposit("us.summarized"))
	f.summarizeAndRestore()
	f.setConfiguration(f.cluster.NewRestoreSuccessor(config.RestoreOpen, regionUS))
	suffix := fmt.Sprintf("-%d", f.cluster.Regions[regionUS].Restore.GetID())
	for _, id := range []string{"us.summarized", "us.new", f.mintOrderedID(regionUS)} {
		_, result := f.executeWrite(formatUnitDeposit(id))
		require.Contains(t, result.GetError().GetMessage(), suffix)
	}
	_, result := f.executeWrite(formatUnitDeposit(f.mintOrderedID(regionUS)))
	knownbugs.ExpectFailure(t, "k01-accept-unreplayed-pays-twice", func(t require.TestingT) { require.Nil(t, result.GetError()) })
	f.confirmWrite(formatUnitDeposit("us.new" + suffix))
	// The command first marks the region, which an earlier release has left open.
	f.setConfiguration(f.cluster.NewRestoreSuccessor(config.RestoreRestricted, regionUS))
	f.requireReplay(pb.ReplayOutcome_recorded, summarized)
	f.confirmWrites(regionUS, formatUnitDeposit("us.summarized"), formatUnitDeposit("us.new"))
	require.Equal(t, "9003", f.readAccount("us.a").Balance)
}
