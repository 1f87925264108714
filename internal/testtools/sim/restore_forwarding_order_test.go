package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// restoreUSAndFenceEU returns the amounts before the loss. It waits for replayDelay, while the clock of us continues from source.
func (h *closureHistory) restoreUSAndFenceEU(source *backup.Archive, replayDelay time.Duration) map[string][2]int64 {
	expected := h.readAllAmounts()
	h.cutPowerOfRegions(regionUS, regionEU)
	clear(h.termWinners)
	h.restoreLostRegions(h.lost, []int{regionEU}, []*backup.Archive{source})
	h.runFor(replayDelay)
	return expected
}

// The second loss starts between two runs of the first replay. The answer to the retry has a timestamp of the first run.
func TestSecondRestoreAfterARetryOfAReplayedWrite(t *testing.T) {
	for _, hasRetry := range []bool{false, true} {
		t.Run(fmt.Sprint(hasRetry), func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				h.isolateUS()
				h.confirmWrite("deposit", shopID, "us.unrelated", "amount: 1")
				h.confirmClosure(closedID, "us.first", firstSuccessorID)
				h.confirmWrite("deposit", closedID, "us.early", "amount: 100")
				h.confirmClosure(closedID, "us.second", secondSuccessorID)
				expected := h.loseUS()
				require.Empty(t, h.replayWithout("us.early"))
				h.isolateUS()
				require.Empty(t, h.requireAmountsAfterOpening(expected))
				if hasRetry {
					h.confirmWrite("deposit", shopID, "us.unrelated", "amount: 1")
				}
				h.confirmWrite("deposit", shopID, "us.late", "amount: 1")
				expected = h.loseUS()
				require.Empty(t, h.replayRecord().Problems)
				h.openRegions()
				h.runFor(3 * time.Second)
				require.Equal(t, expected, h.readAllAmounts())
			})
		})
	}
}

// The transfer funds the successor's withdrawal, so the plan must not forward its money for that withdrawal.
func TestReplayFundsAChainOfDebitsWhileARegionIsFenced(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmClosure(predecessorID, "us.earlier", closedID)
		h.runFor(2 * time.Second)
		source := h.takeBackup()
		h.confirmWrite("deposit", predecessorID, "us.salary", "amount: 100")
		h.confirmWrite("transfer", closedID, "us.purchase", "amount: 60 to: %q", shopID)
		h.confirmWrite("withdraw", shopID, "us.cash", "amount: 50")
		h.confirmClosure(closedID, "us.closure", shopID)
		expected := h.restoreUSAndFenceEU(source, 10*time.Second)
		require.Empty(t, h.replayRecord().Problems)
		require.Equal(t, expected, h.readAllAmounts())
	})
}

// Without a majority of the regions, the clock of us is behind. After the shorter delay, the replay's timestamps precede those of the record.
func TestReplayWithALaggingClockForwardsUnderTheEarlierClosure(t *testing.T) {
	const idleDuration = 20 * time.Second
	for _, replayDelay := range []time.Duration{idleDuration / 2, 2 * idleDuration} {
		t.Run(replayDelay.String(), func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				h.confirmClosure(closedID, "us.first", firstSuccessorID)
				h.runFor(2 * time.Second)
				source := h.takeBackup()
				h.confirmWrite("deposit", closedID, "us.deposit", "amount: 100")
				h.confirmClosure(closedID, "us.second", secondSuccessorID)
				h.runFor(idleDuration)
				h.confirmWrite("freeze_account", closedID, "us.freeze", "")
				h.confirmWrite("unfreeze_account", closedID, "us.unfreeze", `freeze_id: "us.freeze"`)
				expected := h.restoreUSAndFenceEU(source, replayDelay)
				require.Empty(t, h.replayRecord().Problems)
				require.Equal(t, expected, h.readAllAmounts())
			})
		})
	}
}

// In this history, a confirmed withdrawal spends money that a closed account has forwarded.
func TestReplayOfRandomClosuresWhileARegionIsFenced(t *testing.T) {
	t.Parallel()
	h := &closureHistory{successorIDs: map[string][]string{}, jointLoss: &jointLoss{
		restoreRun: restoreRun{newSimulation(Options{Seed: 32}), t}, balances: map[string]int64{}, held: map[string]int64{}, frozenCounts: map[string]int{},
	}}
	h.lost, h.payingRegions, h.restrictingRegions = []int{regionUS}, []int{regionUS}, []int{regionUS}
	require.NoError(t, h.catchFailure(func() {
		h.startTwoRegions(3, rightsInUS)
		h.runSteps(6, func() {})
		h.runFor(2 * time.Second)
		source := h.takeBackup()
		h.runSteps(24, func() {})
		h.finishSteps()
		h.restoreUSAndFenceEU(source, 10*time.Second)
		problems := h.replayRecord().Problems
		knownbugs.ExpectFailure(t, "fenced-replay-leaves-debit-unfunded", func(t require.TestingT) { require.Empty(t, problems) })
	}))
}
