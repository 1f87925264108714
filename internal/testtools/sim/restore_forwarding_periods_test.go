package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The record of the second replay reaches back to the first lost period, in which the account got the same successor twice.
func TestSecondRestoreRepeatsNoForwardingTransferOfTheFirst(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.isolateUS()
		h.confirmClosure(closedID, "us.first", firstSuccessorID)
		h.confirmWrite("deposit", closedID, "us.early", "amount: 100")
		h.confirmClosure(closedID, "us.repeated", firstSuccessorID)
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
		h.isolateUS()
		h.confirmClosure(closedID, "us.second", secondSuccessorID)
		h.confirmWrite("deposit", closedID, "us.late", "amount: 70")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

// The hold expires in the first outage, and eu then freezes the account. The second loss may include the first replay.
func TestSecondRestoreForwardsNothingInTheFirstOutage(t *testing.T) {
	for _, losesReplay := range []bool{false, true} {
		t.Run(fmt.Sprint(losesReplay), func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				h.confirmWrite("deposit", closedID, "us.savings", "amount: 100")
				h.confirmWrite("create_hold", closedID, "us.hold", "amount: 100 to: %q timeout {seconds: 10}", shopID)
				h.confirmClosure(closedID, "us.closure", firstSuccessorID)
				h.isolateUS()
				h.confirmWrite("deposit", shopID, "us.early", "amount: 1")
				h.cutPowerOfRegions(regionUS)
				h.runFor(10 * time.Second)
				h.confirmWrite("freeze_account", closedID, "eu.freeze", "")
				h.setPartitioned(false)
				h.restoreLostRegions(h.lost, nil, nil)
				if h.waitUntilRecovered(); losesReplay {
					h.isolateUS()
				}
				require.Empty(t, h.replayRecord().Problems)
				h.openRegions()
				if h.runFor(3 * time.Second); !losesReplay {
					h.isolateUS()
				}
				h.confirmWrite("deposit", shopID, "us.late", "amount: 1")
				require.Equal(t, [2]int64{100, 0}, h.readAmounts(closedID))
				require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
			})
		})
	}
}

func TestSecondRestoreForwardsUnderAClosureOfTheFirstLostPeriod(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.isolateUS()
		h.confirmWrite("deposit", shopID, "us.unrelated", "amount: 1")
		h.confirmClosure(closedID, "eu.first", firstSuccessorID)
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
		h.confirmWrite("deposit", closedID, "us.early", "amount: 100")
		h.isolateUS()
		h.confirmWrite("deposit", closedID, "us.late", "amount: 70")
		h.confirmClosure(closedID, "us.second", secondSuccessorID)
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

func TestSecondRestoreThatLosesTheReplayForwardsUnderAnAppliedClosure(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.isolateUS()
		h.confirmWrite("deposit", shopID, "us.unrelated", "amount: 1")
		h.confirmClosure(closedID, "eu.first", firstSuccessorID)
		expected := h.loseUS()
		h.isolateUS()
		require.Empty(t, h.requireAmountsAfterOpening(expected))
		h.confirmWrite("deposit", closedID, "us.late", "amount: 70")
		h.confirmClosure(closedID, "us.second", secondSuccessorID)
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

// The second loss starts within the first replay: before a further run adds a write, or between the last write and the forwarding transfer.
func TestSecondRestoreLosesAPartOfAnOpenedReplay(t *testing.T) {
	for _, lostPart := range []string{"write", "transfer"} {
		t.Run(lostPart, func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				h.isolateUS()
				h.confirmWrite("deposit", shopID, "us.unrelated", "amount: 1")
				h.confirmClosure(closedID, "us.first", firstSuccessorID)
				h.confirmWrite("deposit", closedID, "us.early", "amount: 100")
				h.confirmClosure(closedID, "us.other", predecessorID)
				if lostPart == "write" {
					h.confirmClosure(closedID, "us.repeated", firstSuccessorID)
				}
				expected := h.loseUS()
				if lostPart == "write" {
					require.Empty(t, h.replayWithout("us.unrelated"))
					h.isolateUS()
				} else {
					h.beforeBatch = func(batch []*pb.AnsweredWrite) {
						if batch[0].GetIsForwarding() {
							h.beforeBatch = nil
							h.isolateUS()
						}
					}
				}
				require.Empty(t, h.requireAmountsAfterOpening(expected))
				h.confirmClosure(closedID, "us.second", secondSuccessorID)
				h.confirmWrite("deposit", closedID, "us.late", "amount: 70")
				require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
			})
		})
	}
}

func TestReplayKeepsTheMoneyOfADebitWhileARegionIsFenced(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmClosure(predecessorID, "us.earlier", closedID)
		h.runFor(2 * time.Second)
		source := h.takeBackup()
		h.confirmWrite("deposit", predecessorID, "us.salary", "amount: 100")
		h.confirmWrite("withdraw", closedID, "us.cash", "amount: 60")
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		expected := h.readAllAmounts()
		h.cutPowerOfRegions(regionUS, regionEU)
		clear(h.termWinners)
		h.restoreLostRegions(h.lost, []int{regionEU}, []*backup.Archive{source})
		h.runFor(10 * time.Second)
		require.True(t, h.cluster.HasFencedRegion())
		for range 2 {
			require.Empty(t, h.replayRecord().Problems)
			require.Equal(t, expected, h.readAllAmounts())
		}
	})
}

// The freeze either overtakes the forwarding or does not, which no answer shows. A debit of the successor proves the transfer.
func TestReplayListsWhatItForwardsFromAFrozenAccount(t *testing.T) {
	for _, scenario := range []string{"kept", "forwarded", "spent"} {
		t.Run(scenario, func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				successorID := h.findAccountOnOtherShard(closedID)
				h.confirmClosure(closedID, "us.closure", successorID)
				h.isolateUS()
				deposit := fmt.Sprintf(`deposit {account_id: %q id: "us.deposit" amount: 100}`, closedID)
				if h.runWrite(regionUS, deposit, func() {}); scenario != "kept" {
					h.runFor(closureStepInterval)
				}
				h.confirmWrite("freeze_account", closedID, "us.freeze", "")
				expectedList := []replay.UnprovenForwarding{{Region: "us", Account: closedID, Successor: successorID, Amount: 100, FreezeID: "us.freeze"}}
				if scenario == "spent" {
					h.confirmWrite("withdraw", successorID, "us.cash", "amount: 1")
					expectedList = nil
				}
				expected := h.loseUS()
				require.Equal(t, scenario == "kept", expected[closedID][0] == 100)
				for range 2 {
					report := h.replayRecord()
					require.Empty(t, report.Problems)
					require.Equal(t, expectedList, report.UnprovenForwardings)
				}
				if actual := h.readAllAmounts(); scenario == "kept" {
					knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Equal(t, expected, actual) })
				} else {
					require.Equal(t, expected, actual)
				}
			})
		})
	}
}
