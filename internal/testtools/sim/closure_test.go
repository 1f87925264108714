package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/replay"
)

func (r *clockRun) closeAccount(region int, accountID, successorID string) *pb.WriteResponse {
	r.t.Helper()
	answer := r.executeOperation(region, `{"close_account": {"account_id": %q, "id": %q, "successor": %q}}`, accountID, r.newID(region), successorID).GetWrite()
	require.Equal(r.t, "none", answer.GetReason().String())
	return answer
}

// requireBalancesEverywhere takes the balances of us.payer, us.shop and us.other.
func (r *clockRun) requireBalancesEverywhere(expected ...string) {
	r.t.Helper()
	for region := range r.regions {
		var balances []string
		for _, accountID := range []string{"us.payer", "us.shop", "us.other"} {
			balances = append(balances, r.executeOperation(region, `{"get_account": {"id": %q}}`, accountID).GetAccount().GetBalance())
		}
		require.Equal(r.t, expected, balances, "region %d", region)
	}
}

// newClosureRun has 1000 of us.payer in us, and as many in eu, which is cut off.
func newClosureRun(t *testing.T) *clockRun {
	r := newClockRun(t, 2)
	r.waitUntilRecovered()
	for _, accountID := range []string{"us.payer", "us.shop", "us.other"} {
		r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": %q, "currency": "USD"}}`, accountID)
	}
	r.runFor(time.Second)
	r.setBlockedCount(regionEU, 1)
	r.depositFunds(regionUS)
	r.depositFunds(regionEU)
	return r
}

func TestConcurrentClosuresEndWithTheLaterSuccessor(t *testing.T) {
	r := newClosureRun(t)
	require.Equal(t, []string{"eu"}, r.closeAccount(regionUS, "us.payer", "us.shop").GetRegions().GetPending())
	later := r.closeAccount(regionEU, "us.payer", "us.other")
	r.setBlockedCount(regionEU, 0)
	r.runFor(convergenceLimit)
	r.depositFunds(regionUS)
	r.runFor(time.Second)
	r.requireBalancesEverywhere("0", "1000", "2000")
	closure := r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetClosure()
	require.Equal(t, later.GetId(), closure.GetId())
	require.Equal(t, []string{"us", "eu"}, closure.GetRegions().GetApplied())
}

func TestCycleOfClosuresKeepsItsMoneyUntilAnotherSuccessor(t *testing.T) {
	r := newClosureRun(t)
	r.closeAccount(regionUS, "us.payer", "us.shop")
	r.closeAccount(regionEU, "us.shop", "us.payer")
	r.setBlockedCount(regionEU, 0)
	r.runFor(convergenceLimit)
	r.requireBalancesEverywhere("0", "2000", "0")
	require.Contains(t, r.listAlarms(regionUS), `the closed account "us.shop" keeps its balance, since its successor "us.payer" is closed in turn, `+
		"and leads back to it; close it again with another successor")
	r.closeAccount(regionUS, "us.shop", "us.other")
	r.runFor(2 * time.Second)
	r.requireBalancesEverywhere("0", "0", "2000")
}

func TestFrozenAccountForwardsOnlyAfterItsUnfreeze(t *testing.T) {
	r := newClosureRun(t)
	r.setBlockedCount(regionEU, 0)
	r.requireWrite(regionUS, pb.Reason_none, `{"freeze_account": {"account_id": "us.payer", "id": "us.freeze"}}`)
	r.closeAccount(regionUS, "us.payer", "us.shop")
	r.runFor(convergenceLimit)
	r.requireBalancesEverywhere("2000", "0", "0")
	r.requireWrite(regionEU, pb.Reason_none, `{"unfreeze_account": {"account_id": "us.payer", "id": "eu.unfreeze"}}`)
	r.runFor(time.Second)
	r.requireBalancesEverywhere("0", "2000", "0")
}

// The closure of eu survives, and us applies it before the replay of a debit that it had confirmed without it.
func TestClosedRegionKeepsAShareForItsLostDebits(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t, `deposit {account_id: "us.b" id: "us.funding" amount: 100}`)
	f.confirmWrites(regionEU, `close_account {account_id: "us.b" id: "eu.closure" successor: "us.a"}`)
	lost := f.confirmWrite(`withdraw {account_id: "us.b" id: "us.lost" amount: 30}`)
	f.loseAndRestore()
	require.Equal(t, "us.a", f.readAccount("us.b").GetClosure().GetSuccessor())
	require.Empty(t, f.replayLines(lost))
	f.openRegion(regionUS)
	f.runFor(2 * time.Second)
	require.Equal(t, "9070", f.readAccount("us.a").Balance)
}

func TestSummarizedForwardingTransferNeedsNoReplay(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	writes := []*replayedWrite{
		f.confirmWrite(`deposit {account_id: "us.b" id: "us.first" amount: 100}`),
		f.confirmWrite(`close_account {account_id: "us.b" id: "us.closure" successor: "us.a"}`),
		f.confirmWrite(`deposit {account_id: "us.b" id: "us.second" amount: 5}`),
	}
	f.summarizeAndRestore()
	require.True(t, f.hasUnreplayedWrites())
	require.Empty(t, f.replayLines(writes...))
	require.False(t, f.hasUnreplayedWrites())
	require.Equal(t, "9105", f.readAccount("us.a").Balance)
}

var lateRestrictions = map[string]string{
	"closure": `close_account {account_id: "us.closed" id: "eu.closure" successor: "us.a"}`,
	"freeze":  `freeze_account {account_id: "us.closed" id: "eu.freeze"}`,
}

func startClosedReplayFixture(t *testing.T) replayFixture {
	return startReplayFixture(t, `create_account {id: "us.closed" currency: "USD"}`, `close_account {account_id: "us.closed" id: "us.closure" successor: "us.b"}`)
}

// confirmForwardedDeposit deposits 100 to us.closed, and withdraws 70 of that from its successor.
func (f replayFixture) confirmForwardedDeposit() []*replayedWrite {
	deposit := f.confirmWrite(`deposit {account_id: "us.closed" id: "us.deposit" amount: 100}`)
	f.runFor(time.Second)
	return []*replayedWrite{deposit, f.confirmWrite(`withdraw {account_id: "us.b" id: "us.debit" amount: 70}`)}
}

// A credit after the restriction is subject to it, also in a second replay.
func TestReplayForwardsEarlierCreditsWithoutAnotherRegionsRestriction(t *testing.T) {
	t.Parallel()
	for name, restriction := range lateRestrictions {
		for _, laterAmount := range []int{0, 5} {
			t.Run(fmt.Sprint(name, laterAmount), func(t *testing.T) {
				t.Parallel()
				f := startClosedReplayFixture(t)
				writes := f.confirmForwardedDeposit()
				f.runFor(time.Second)
				f.confirmWrites(regionEU, restriction)
				if f.runFor(time.Second); laterAmount > 0 {
					writes = append(writes, f.confirmWrite(fmt.Sprintf(`deposit {account_id: "us.closed" id: "us.later" amount: %d}`, laterAmount)))
				}
				f.loseAndRestore()
				for range 2 {
					require.Empty(t, f.replayLines(writes...))
					require.Equal(t, "30", f.readAccount("us.b").Balance)
					require.Equal(t, fmt.Sprint(laterAmount), f.readAccount("us.closed").Balance)
				}
			})
		}
	}
}

// requireReplayedBalances replays twice, since the second run must forward nothing more.
func (f replayFixture) requireReplayedBalances(writes []*replayedWrite, expected map[string]string) {
	for range 2 {
		require.Empty(f.t, f.replayLines(writes...))
		for accountID, balance := range expected {
			require.Equal(f.t, balance, f.readAccount(accountID).Balance, accountID)
		}
	}
}

// Only the debit shows that us had not applied the restriction of eu when it took the deposit. The other 30 are subject to it.
func TestReplayOfACreditAfterARestrictionThatItsRegionHadNotApplied(t *testing.T) {
	t.Parallel()
	for name, restriction := range lateRestrictions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startClosedReplayFixture(t)
			f.confirmWrites(regionEU, restriction)
			writes := f.confirmForwardedDeposit()
			f.loseAndRestore()
			f.requireReplayedBalances(writes, map[string]string{"us.a": "9000", "us.b": "0", "us.closed": "30"})
		})
	}
}

// The record has the region's own closure and restriction, so the 30 that no debit has spent are forwarded too.
func TestReplayForwardsAllCreditsBeforeALostRestriction(t *testing.T) {
	t.Parallel()
	for name, restriction := range lateRestrictions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReplayFixture(t, `create_account {id: "us.closed" currency: "USD"}`)
			closure := f.confirmWrite(`close_account {account_id: "us.closed" id: "us.closure" successor: "us.b"}`)
			writes := append(f.confirmForwardedDeposit(), closure, f.confirmWrite(strings.Replace(restriction, `"eu.`, `"us.late-`, 1)))
			f.loseAndRestore()
			f.requireReplayedBalances(writes, map[string]string{"us.a": "9000", "us.b": "30", "us.closed": "0"})
		})
	}
}

// The record starts after the closure, so only the ledger shows that the freeze has ended a forwarding.
func TestReplayOfALostFreezeWhoseClosureHasNoLine(t *testing.T) {
	t.Parallel()
	f := startClosedReplayFixture(t)
	writes := append(f.confirmForwardedDeposit(), f.confirmWrite(`freeze_account {account_id: "us.closed" id: "us.freeze"}`))
	f.loseAndRestore()
	require.Empty(t, f.replayLines(writes...))
	require.Equal(t, "30", f.readAccount("us.b").Balance)
}

// Each case has the writes of us before its isolation, and then the lost ones. eu makes its restriction at the element late.
func TestReplayForwardsWhatLostDebitsHadSpent(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	const (
		closure = `close_account {account_id: "us.closed" id: "us.closure" successor: "us.b"}`
		deposit = `deposit {account_id: "us.closed" id: "us.deposit" amount: 100}`
		debit   = `withdraw {account_id: "us.b" id: "us.debit" amount: 100}`
		opening = `create_account {id: "us.c" currency: "USD"}`
		late    = "restriction"
	)
	for name, test := range map[string]struct{ setup, lost []string }{
		"lost closure": {nil, []string{closure, deposit, debit, late}},
		"hold": {[]string{`deposit {account_id: "us.closed" id: "us.first" amount: 40}`}, []string{
			`create_hold {account_id: "us.closed" id: "us.hold" to: "us.a" amount: 40 timeout {seconds: 900}}`, closure, deposit, debit, late,
		}},
		"predecessor": {[]string{opening, `close_account {account_id: "us.c" id: "us.earlier" successor: "us.closed"}`, closure}, []string{
			`deposit {account_id: "us.c" id: "us.deposit" amount: 100}`, debit, late,
		}},
		"chain": {[]string{opening, closure, `close_account {account_id: "us.b" id: "us.next" successor: "us.c"}`}, []string{
			late, deposit, `transfer {account_id: "us.c" id: "us.debit" to: "us.a" amount: 100}`,
		}},
		"capture": {[]string{closure}, []string{
			late, deposit, `create_hold {account_id: "us.b" id: "us.hold" to: "us.a" amount: 100 timeout {seconds: 900}}`,
			`capture_hold {account_id: "us.b" id: "us.capture" hold_id: "us.hold" amount: 100}`,
		}},
	} {
		for restrictionName, restriction := range lateRestrictions {
			t.Run(name+"/"+restrictionName, func(t *testing.T) {
				t.Parallel()
				f := startReplayFixture(t, append([]string{`create_account {id: "us.closed" currency: "USD"}`}, test.setup...)...)
				var writes []*replayedWrite
				for _, text := range test.lost {
					if text == late {
						f.confirmWrites(regionEU, restriction)
					} else {
						writes = append(writes, f.confirmWrite(text))
					}
					f.runFor(time.Second)
				}
				expected := map[string]string{}
				for _, accountID := range []string{"us.a", "us.b", "us.closed"} {
					expected[accountID] = f.readAccount(accountID).Balance
				}
				f.loseAndRestore()
				f.requireReplayedBalances(writes, expected)
			})
		}
	}
}

// The disks of us have its history until long after the restriction, which it has not applied all the same.
func TestReplayPassesARestrictionFromBeforeTheLostPeriod(t *testing.T) {
	t.Parallel()
	f := startClosedReplayFixture(t)
	f.confirmWrites(regionEU, lateRestrictions["freeze"])
	f.runFor(3 * time.Second)
	earlier := restoreRun{simulation: f.simulation, t: t}.takeBackup()
	writes := f.confirmForwardedDeposit()
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, []*backup.Archive{earlier})
	period := f.cluster.Regions[regionUS].Restore.LostPeriods[0]
	require.Greater(t, period.After, period.AppliedUntil+uint64(2*time.Second))
	f.requireReplayedBalances(writes, map[string]string{"us.b": "0", "us.closed": "30"})
}

// The table keeps four closures of an account.
func TestReplayForwardsUnderTheFirstOfFiveClosures(t *testing.T) {
	t.Parallel()
	f := startClosedReplayFixture(t)
	for number := range 4 {
		f.confirmWrites(regionEU, fmt.Sprintf(`close_account {account_id: "us.closed" id: "eu.closure-%d" successor: "us.a"}`, number))
	}
	writes := f.confirmForwardedDeposit()
	f.loseAndRestore()
	f.requireReplayedBalances(writes, map[string]string{"us.b": "0", "us.closed": "30"})
}

// The record lacks the deposit that has funded the debit.
func TestReplayPassesNoRestrictionThatItsRegionHadApplied(t *testing.T) {
	t.Parallel()
	const (
		closure = `close_account {account_id: "us.closed" id: "us.closure" successor: "us.b"}`
		freeze  = `freeze_account {account_id: "us.closed" id: "us.freeze"}`
	)
	for name, test := range map[string]struct{ setup, lost []string }{
		"freeze":      {[]string{closure, freeze}, nil},
		"closure":     {[]string{closure, `close_account {account_id: "us.closed" id: "us.second" successor: "us.a"}`}, nil},
		"lost freeze": {nil, []string{freeze, closure}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReplayFixture(t, append([]string{`create_account {id: "us.closed" currency: "USD"}`}, test.setup...)...)
			var writes []*replayedWrite
			for _, text := range append(test.lost, `deposit {account_id: "us.closed" id: "us.deposit" amount: 100}`) {
				writes = append(writes, f.confirmWrite(text))
			}
			f.confirmWrite(`deposit {account_id: "us.b" id: "us.unrecorded" amount: 70}`)
			writes = append(writes, f.confirmWrite(`withdraw {account_id: "us.b" id: "us.debit" amount: 70}`))
			f.loseAndRestore()
			require.Equal(t, []string{"unfunded us.debit"}, f.replayLines(writes...))
		})
	}
}

// The record lacks the deposit that has funded the debit, so the replay takes its amount from the frozen account.
func TestReplayListsWhatItForwardsPastAFreeze(t *testing.T) {
	t.Parallel()
	for _, losesResponses := range []bool{false, true} {
		f := startClosedReplayFixture(t)
		f.confirmWrites(regionEU, lateRestrictions["freeze"])
		writes := []*replayedWrite{f.confirmWrite(`deposit {account_id: "us.closed" id: "us.deposit" amount: 100}`)}
		f.confirmWrite(`deposit {account_id: "us.b" id: "us.unrecorded" amount: 70}`)
		writes = append(writes, f.confirmWrite(`withdraw {account_id: "us.b" id: "us.debit" amount: 70}`))
		f.loseAndRestore()
		report := f.replayWithReport(writes, func(batch []*pb.AnsweredWrite) []*pb.ReplayResult {
			if losesResponses && batch[0].GetIsForwarding() {
				f.loss.replayBatch(batch)
			}
			return f.loss.replayBatch(batch)
		})
		require.Empty(t, report.Problems)
		require.Equal(t, []replay.InferredForwarding{{Region: "us", Account: "us.closed", Successor: "us.b", Amount: 70, DeficitAccount: "us.b"}}, report.InferredForwardings)
		require.Equal(t, "30", f.readAccount("us.closed").Balance)

		f.openRegion(regionUS)
		f.confirmWrite(`deposit {account_id: "us.b" id: "us.found" amount: 70}`)
		f.confirmWrite(`transfer {account_id: "us.b" id: "us.reversal" to: "us.closed" amount: 70}`)
		f.runFor(time.Second)
		require.Equal(t, "100", f.readAccount("us.closed").Balance)
	}
}

// A restored region gets the postings that the others have made during its outage only after its start.
func TestReplayWaitsForTheRestrictionsOfTheOutage(t *testing.T) {
	t.Parallel()
	f := startClosedReplayFixture(t)
	writes := f.confirmForwardedDeposit()
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	f.loss.changeIsolation(-1)
	f.confirmWrites(regionEU, lateRestrictions["freeze"])
	f.restoreRegion(regionUS, nil)
	require.Empty(t, f.replayLines(writes...))
	require.Equal(t, "30", f.readAccount("us.b").Balance)
}
