package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// eu uses all 100 of us.a for a while, and us then withdraws what is left. Both are lost, and us is restored and replayed while eu is fenced.
func TestReplayBeforeTheRestoreOfAFencedRegionLeavesItsTemporaryDebitsFunded(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	const (
		hold     = `create_hold {account_id: "us.a" id: "eu.hold" to: "us.b" amount: %d timeout {seconds: 2}}`
		transfer = `transfer {account_id: "us.a" id: "eu.out" to: "us.b" amount: 100}`
	)
	for name, test := range map[string]struct {
		writes []string
		// The record lacks the deposit of 100 if isIncomplete is set.
		isIncomplete            bool
		withdrawn, payeeBalance int64
	}{
		"expired hold":        {writes: []string{fmt.Sprintf(hold, 100)}, withdrawn: 100},
		"partly captured":     {writes: []string{fmt.Sprintf(hold, 100), `capture_hold {account_id: "us.a" id: "eu.capture" hold_id: "eu.hold" amount: 40 keep_open: true}`}, withdrawn: 60, payeeBalance: 40},
		"raised hold":         {writes: []string{fmt.Sprintf(hold, 10), `adjust_hold {account_id: "us.a" id: "eu.raise" hold_id: "eu.hold" amount: 100}`, `capture_hold {account_id: "us.a" id: "eu.capture" hold_id: "eu.hold" amount: 40}`}, withdrawn: 60, payeeBalance: 40},
		"debit beside a hold": {writes: []string{fmt.Sprintf(hold, 50), `transfer {account_id: "us.a" id: "eu.out" to: "us.b" amount: 50}`}, withdrawn: 50, payeeBalance: 50},
		"transfer back":       {writes: []string{transfer, `transfer {account_id: "us.b" id: "eu.back" to: "us.a" amount: 60}`}, withdrawn: 60, payeeBalance: 40},
		"refund":              {writes: []string{transfer, `refund {account_id: "us.b" id: "eu.back" payer: "us.a" payment_id: "eu.out" amount: 60}`}, withdrawn: 60, payeeBalance: 40},
		"refunded excess": {writes: []string{fmt.Sprintf(hold, 50), `capture_hold {account_id: "us.a" id: "eu.capture" hold_id: "eu.hold" amount: 100 allow_excess: true}`,
			`refund {account_id: "us.b" id: "eu.back" payer: "us.a" payment_id: "eu.capture" amount: 50}`}, withdrawn: 50, payeeBalance: 50},
		"missing funding": {writes: []string{transfer, `transfer {account_id: "us.b" id: "eu.back" to: "us.a" amount: 60}`}, isIncomplete: true, withdrawn: 60, payeeBalance: 40},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j := &jointLoss{restoreRun: restoreRun{newSimulation(Options{Seed: 1}), t}, lost: []int{0, 1}}
			confirmWrite := func(region int, text string) {
				require.Equal(t, 1, j.runWrites([]jointWrite{{region, text, func() {}}}), text)
			}
			require.NoError(t, j.catchFailure(func() {
				j.startFourRegions()
				confirmWrite(0, `create_account {id: "us.a" currency: "USD"}`)
				confirmWrite(0, `create_account {id: "us.b" currency: "USD"}`)
				j.runFor(2 * time.Second)
				j.changeIsolation(j.lost, 1)
				j.record.Reset()
				confirmWrite(0, `deposit {account_id: "us.a" id: "us.salary" amount: 100}`)
				depositLine := slices.Clone(j.record.Bytes())
				if test.isIncomplete {
					j.record.Reset()
				}
				for _, text := range test.writes {
					confirmWrite(1, text)
				}
				j.runFor(8 * time.Second)
				confirmWrite(0, fmt.Sprintf(`withdraw {account_id: "us.a" id: "us.cash" amount: %d}`, test.withdrawn))
				j.cutPowerOfRegions(j.lost...)
				j.changeIsolation(j.lost, -1)
				j.restoreLostRegions([]int{0}, []int{1}, nil)
				j.runFor(5 * time.Second)
				require.Equal(t, test.isIncomplete, len(j.replayRecord().Problems) > 0)
				j.restoreLostRegions([]int{1}, nil, nil)
				j.waitUntilRecovered()
				if test.isIncomplete {
					report := j.replayRecord()
					require.Equal(t, 3, report.Counts["unfunded"])
					require.Zero(t, report.Counts[replay.UnpaidAdvance])
					j.record.Write(depositLine)
				}
				j.balances = map[string]int64{"us.a": 0, "us.b": test.payeeBalance}
				j.requireCompleteReplay()
			}))
		})
	}
}

// eu holds all 100 of us.a and captures 40, and us withdraws the other 60. At the start of their replay, eu cannot borrow.
func TestReplayInAPartitionIsCompletedAfterTheHeal(t *testing.T) {
	t.Parallel()
	j := &jointLoss{restoreRun: restoreRun{newSimulation(Options{Seed: 1}), t}, lost: []int{0, 1}, balances: map[string]int64{"us.a": 0, "us.b": 40}}
	confirmWrite := func(region int, text string) {
		require.Equal(t, 1, j.runWrites([]jointWrite{{region, text, func() {}}}), text)
	}
	require.NoError(t, j.catchFailure(func() {
		j.startFourRegions()
		confirmWrite(0, `create_account {id: "us.a" currency: "USD"}`)
		confirmWrite(0, `create_account {id: "us.b" currency: "USD"}`)
		j.runFor(2 * time.Second)
		j.changeIsolation(j.lost, 1)
		confirmWrite(0, `deposit {account_id: "us.a" id: "us.salary" amount: 100}`)
		confirmWrite(1, `create_hold {account_id: "us.a" id: "eu.hold" to: "us.b" amount: 100}`)
		confirmWrite(1, `capture_hold {account_id: "us.a" id: "eu.capture" hold_id: "eu.hold" amount: 40}`)
		confirmWrite(0, `withdraw {account_id: "us.a" id: "us.cash" amount: 60}`)
		j.loseAndRestore(j.lost)
		j.waitUntilRecovered()
		j.changeIsolation([]int{1}, 1)
		j.runFor(2 * time.Second)
		j.scheduleAfter(15*time.Second, func() { j.changeIsolation([]int{1}, -1) })
		require.Equal(t, map[string]int{"applied": 4, "skipped": 2}, j.replayRecord().Counts)
		j.requireCompleteReplay()
	}))
}

func TestReplayDoesNotWaitForTheRightsOfAFencedRegion(t *testing.T) {
	t.Parallel()
	const debitCount = 10
	j := &jointLoss{restoreRun: restoreRun{newSimulation(Options{Seed: 1}), t}, lost: []int{0, 1}}
	require.NoError(t, j.catchFailure(func() {
		j.startFourRegions()
		j.runWrites([]jointWrite{{1, `create_account {id: "eu.a" currency: "USD" opening_balance: 1000}`, func() {}}})
		j.runFor(2 * time.Second)
		j.changeIsolation(j.lost, 1)
		j.record.Reset()
		for index := range debitCount {
			j.runWrites([]jointWrite{{0, fmt.Sprintf(`withdraw {account_id: "eu.a" id: "us.cash-%d" amount: 100}`, index), func() {}}})
		}
		j.cutPowerOfRegions(j.lost...)
		j.changeIsolation(j.lost, -1)
		j.restoreLostRegions([]int{0}, []int{1}, nil)
		j.runFor(5 * time.Second)
		startTime := j.now
		require.Equal(t, map[string]int{"unfunded": debitCount}, j.replayRecord().Counts)
		require.Less(t, j.now-startTime, debitCount*500*time.Millisecond, "a wait for an unreachable region takes 1.5 s")
	}))
}
