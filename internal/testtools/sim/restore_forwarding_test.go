package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The accounts of the scripted histories, which are those of closureHistory.
const (
	closedID, firstSuccessorID, secondSuccessorID = "us.account-0", "us.account-1", "us.account-2"
	shopID, predecessorID                         = "us.account-3", "us.account-4"
)

// runClosureScript starts two regions with empty accounts. Without rightsRegions, their money may be in both.
func runClosureScript(t *testing.T, rightsRegions string, script func(h *closureHistory)) {
	runClosureScriptOn(t, config.ReplicaCount, rightsRegions, script)
}

func runClosureScriptOn(t *testing.T, nodeCount int, rightsRegions string, script func(h *closureHistory)) {
	t.Parallel()
	h := &closureHistory{jointLoss: &jointLoss{restoreRun: restoreRun{newSimulation(Options{Seed: 1}), t}, lost: []int{regionUS}}}
	require.NoError(t, h.catchFailure(func() {
		h.startTwoRegions(nodeCount, rightsRegions)
		script(h)
	}))
}

const rightsInUS = `rights_regions: "us"`

// confirmWrite sends a write to the region of its ID, and waits for the forwarding.
func (h *closureHistory) confirmWrite(kind, accountID, id, format string, arguments ...any) {
	prefix, _ := ids.Split(id)
	region, _ := h.cluster.FindRegion(prefix)
	text := fmt.Sprintf(`%s {account_id: %q id: %q %s}`, kind, accountID, id, fmt.Sprintf(format, arguments...))
	require.Equal(h.t, 1, h.runWrites([]jointWrite{{region, text, func() {}}}), text)
	h.runFor(closureStepInterval)
}

func (h *closureHistory) confirmClosure(accountID, id, successorID string) {
	h.confirmWrite("close_account", accountID, id, "successor: %q", successorID)
}

func (h *closureHistory) isolateUS() {
	h.runFor(2 * time.Second)
	h.setPartitioned(true)
}

// loseUS ends the result of isolateUS, and returns the amounts before the loss.
func (h *closureHistory) loseUS(sources ...*backup.Archive) map[string][2]int64 {
	expected := h.readAllAmounts()
	h.loseAndRestore(h.lost, sources...)
	h.waitUntilRecovered()
	return expected
}

func (h *closureHistory) loseBothRegions(source *backup.Archive) map[string][2]int64 {
	expected := h.readAllAmounts()
	h.lost = []int{regionUS, regionEU}
	h.cutPowerOfRegions(h.lost...)
	clear(h.termWinners)
	h.restoreLostRegions(h.lost, nil, []*backup.Archive{source})
	h.waitUntilRecovered()
	return expected
}

// replayWithout replays the record without the line of one write, and returns the outcome and the ID of each listed write.
func (h *closureHistory) replayWithout(id string) (problems []string) {
	whole := h.filterRecord(func(line []byte) bool { return !strings.Contains(string(line), fmt.Sprintf("%q", id)) })
	for _, problem := range h.replayRecord().Problems {
		problems = append(problems, problem.Outcome+" "+problem.ID)
	}
	h.record.Reset()
	h.record.Write(whole)
	return problems
}

// requireAmountsAfterOpening requires that the whole record replays, twice, and returns the accounts of the inferred forwarding transfers.
func (h *closureHistory) requireAmountsAfterOpening(expected map[string][2]int64) (inferredIDs []string) {
	require.Empty(h.t, h.replayRecord().Problems)
	report := h.replayRecord()
	require.Empty(h.t, report.Problems)
	h.openRegions()
	h.runFor(3 * time.Second)
	require.Equal(h.t, expected, h.readAllAmounts())
	for _, forwarding := range report.InferredForwardings {
		inferredIDs = append(inferredIDs, forwarding.Account)
	}
	return inferredIDs
}

func TestReplayCountsMoneyThatReturnsThroughAClosure(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmWrite("deposit", firstSuccessorID, "us.savings", "amount: 50")
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.isolateUS()
		h.confirmWrite("deposit", closedID, "us.salary", "amount: 100")
		h.confirmWrite("transfer", firstSuccessorID, "us.purchase", "amount: 150 to: %q", shopID)
		h.confirmWrite("transfer", shopID, "us.return", "amount: 150 to: %q", closedID)
		h.confirmWrite("withdraw", firstSuccessorID, "us.cash", "amount: 50")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

// runSpentCredit forwards a deposit to the first successor, which spends it, and then names the second.
func (h *closureHistory) runSpentCredit(closureID string) {
	h.confirmClosure(closedID, closureID, firstSuccessorID)
	h.isolateUS()
	h.confirmWrite("deposit", closedID, "us.deposit", "amount: 700")
	h.confirmWrite("withdraw", firstSuccessorID, "us.cash", "amount: 600")
	h.confirmClosure(closedID, "us.second", secondSuccessorID)
}

func TestReplayForwardsUnderAClosureThatTheRecordLacks(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.runSpentCredit("eu.first")
		h.confirmWrite("freeze_account", closedID, "us.freeze", "")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

func TestSecondReplayForwardsAnAddedCreditUnderItsClosure(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.runSpentCredit("us.first")
		expected := h.loseUS()
		require.Equal(t, []string{"unfunded us.cash"}, h.replayWithout("us.deposit"))
		require.Empty(t, h.requireAmountsAfterOpening(expected))
	})
}

// The first run forwards the money of a debit that its record lacks, and takes a missing credit from a frozen account.
func TestSecondReplayReversesWhatTheFirstHasForwarded(t *testing.T) {
	for _, missingID := range []string{"us.cash", "us.funding", "us.freeze"} {
		t.Run(missingID, func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				h.confirmWrite("deposit", closedID, "us.savings", "amount: 100")
				h.confirmClosure(predecessorID, "us.earlier", shopID)
				h.isolateUS()
				h.confirmWrite("withdraw", closedID, "us.cash", "amount: 60")
				h.confirmClosure(closedID, "us.closure", firstSuccessorID)
				h.confirmWrite("freeze_account", closedID, "us.freeze", "")
				h.confirmWrite("deposit", closedID, "us.late", "amount: 5")
				h.confirmWrite("freeze_account", predecessorID, "eu.freeze", "")
				h.confirmWrite("deposit", predecessorID, "us.salary", "amount: 30")
				h.confirmWrite("deposit", shopID, "us.funding", "amount: 20")
				h.confirmWrite("withdraw", shopID, "us.rent", "amount: 20")
				expected := h.loseUS()
				// No debit has spent the salary, which therefore follows the freeze of eu.
				expected[predecessorID], expected[shopID] = expected[shopID], expected[predecessorID]
				require.Empty(t, h.replayWithout(missingID))
				require.NotEqual(t, expected, h.readAllAmounts())
				require.Empty(t, h.requireAmountsAfterOpening(expected))
			})
		})
	}
}

func TestReplayKeepsTheMoneyOfAHoldThatTheRestoreHasReleased(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmWrite("deposit", closedID, "us.savings", "amount: 700")
		h.confirmWrite("create_hold", closedID, "us.hold", "amount: 700 to: %q timeout {seconds: 900}", shopID)
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.isolateUS()
		for number := range 5 {
			h.confirmWrite("deposit", closedID, fmt.Sprint("us.summarized-", number), "amount: 1")
		}
		h.summarizeBacklog()
		h.confirmWrite("freeze_account", closedID, "us.freeze", "")
		h.confirmWrite("capture_hold", closedID, "us.capture", `hold_id: "us.hold" amount: 600`)
		expected := h.loseUS()
		require.Zero(t, h.readAmounts(closedID)[1])
		require.Empty(t, h.requireAmountsAfterOpening(expected))
	})
}

// The first run forwards the money of a released hold, whose capture returns to the successor through another closure.
func TestSecondReplayFundsTheCaptureOfAReleasedHold(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmWrite("deposit", closedID, "us.savings", "amount: 100")
		h.confirmWrite("create_hold", closedID, "us.hold", "amount: 100 to: %q timeout {seconds: 900}", predecessorID)
		h.confirmClosure(predecessorID, "us.earlier", closedID)
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.isolateUS()
		for number := range 5 {
			h.confirmWrite("deposit", closedID, fmt.Sprint("us.summarized-", number), "amount: 1")
		}
		h.summarizeBacklog()
		h.confirmWrite("capture_hold", closedID, "us.capture", `hold_id: "us.hold" amount: 80`)
		h.confirmWrite("withdraw", firstSuccessorID, "us.cash", "amount: 105")
		expected := h.loseUS()
		require.Empty(t, h.replayWithout("us.hold"))
		require.Empty(t, h.requireAmountsAfterOpening(expected))
	})
}

// The hold needs forwarded money, and what its expiry releases funds the successor.
func TestReplayFundsAHoldThatHasExpiredOnAClosedAccount(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmClosure(predecessorID, "us.earlier", closedID)
		h.isolateUS()
		h.confirmWrite("deposit", predecessorID, "us.salary", "amount: 100")
		h.confirmWrite("create_hold", closedID, "us.hold", "amount: 100 to: %q timeout {seconds: 3}", shopID)
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.runFor(4 * time.Second)
		h.confirmWrite("withdraw", firstSuccessorID, "us.cash", "amount: 80")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

func TestReplayForwardsTheShareOfADrainingRegion(t *testing.T) {
	runClosureScript(t, `rights_regions: "eu"`, func(h *closureHistory) {
		h.confirmWrite("deposit", closedID, "eu.savings", "amount: 5000")
		h.runFor(2 * time.Second)
		source := h.takeBackup()
		h.startDrainingEU()
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.runFor(2 * time.Second)
		h.confirmWrite("withdraw", firstSuccessorID, "us.cash", "amount: 5000")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseBothRegions(source)))
	})
}

func TestReplayLeavesWhatAClosedAccountOwesAnotherRegion(t *testing.T) {
	runClosureScript(t, "", func(h *closureHistory) {
		h.confirmClosure(predecessorID, "us.earlier", closedID)
		h.confirmWrite("deposit", closedID, "us.savings", "amount: 400")
		h.runFor(2 * time.Second)
		source := h.takeBackup()
		h.confirmWrite("deposit", predecessorID, "eu.salary", "amount: 1600")
		h.confirmWrite("transfer", closedID, "eu.purchase", "amount: 2000 to: %q", shopID)
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.confirmWrite("transfer", shopID, "us.return", "amount: 2000 to: %q", closedID)
		h.confirmWrite("withdraw", firstSuccessorID, "eu.cash", "amount: 2000")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseBothRegions(source)))
	})
}

func TestReplayPassesNoFreezeThatWasLiftedInTheOutage(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		accountIDs := []string{closedID, predecessorID}
		for _, accountID := range accountIDs {
			h.confirmClosure(accountID, "us.closure", firstSuccessorID)
			h.confirmWrite("freeze_account", accountID, "eu.freeze", "")
		}
		h.isolateUS()
		h.confirmWrite("deposit", closedID, "us.deposit", "amount: 700")
		h.confirmWrite("deposit", predecessorID, "us.deposit", "amount: 50")
		h.confirmClosure(closedID, "eu.second", secondSuccessorID)
		h.confirmWrite("freeze_account", predecessorID, "eu.second", "")
		for _, accountID := range accountIDs {
			h.confirmWrite("unfreeze_account", accountID, "eu.unfreeze", `freeze_id: "eu.freeze"`)
		}
		expected := h.loseUS()
		expected[closedID], expected[secondSuccessorID] = expected[secondSuccessorID], expected[closedID]
		require.Empty(t, h.requireAmountsAfterOpening(expected))
	})
}

// us gets the closure only together with the freeze, so it has forwarded nothing in between.
func TestReplayForwardsUnderNoClosureThatItsRegionHadLacked(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.isolateUS()
		h.confirmClosure(closedID, "eu.closure", firstSuccessorID)
		h.confirmWrite("deposit", closedID, "us.deposit", "amount: 700")
		h.confirmWrite("freeze_account", closedID, "eu.freeze", "")
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

func (h *closureHistory) findAccountOnOtherShard(accountID string, excludedIDs ...string) string {
	return h.accountIDs[slices.IndexFunc(h.accountIDs, func(otherID string) bool {
		return ids.GetShard(otherID, h.cluster.ShardCount) != ids.GetShard(accountID, h.cluster.ShardCount) && !slices.Contains(excludedIDs, otherID)
	})]
}

// copyShardOf extends the stream of us in source, on the shard of one account.
func (h *closureHistory) copyShardOf(accountID string, source *backup.Archive) {
	source.RecordRestores(h.cluster)
	_, err := restorePeers{h.simulation}.FetchStream(source, backup.StreamCopy{Shard: ids.GetShard(accountID, h.cluster.ShardCount)})
	require.NoError(h.t, err)
}

// The payer's shard survives, so the restore repairs the credit.
func TestReplayForwardsNoRepairedCreditPastAnEarlierFreeze(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		payerID := h.findAccountOnOtherShard(closedID, firstSuccessorID)
		h.confirmWrite("deposit", payerID, "us.savings", "amount: 50")
		h.confirmClosure(closedID, "us.closure", firstSuccessorID)
		h.runFor(time.Second)
		source := h.takeBackup()
		h.isolateUS()
		h.confirmWrite("freeze_account", closedID, "us.freeze", "")
		h.confirmWrite("transfer", payerID, "us.transfer", "amount: 50 to: %q", closedID)
		h.copyShardOf(payerID, source)
		expected := h.loseUS(source)
		require.Equal(t, expected, h.readAllAmounts())
		require.Empty(t, h.requireAmountsAfterOpening(expected))
	})
}

// The shard of the second successor survives, so the restore repairs a transfer that follows a lost one.
func TestReplayRepeatsATransferThatPrecedesARepairedOne(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		secondID := h.findAccountOnOtherShard(closedID)
		firstID := h.findAccountOnOtherShard(secondID, closedID)
		h.confirmClosure(closedID, "us.first", firstID)
		h.runFor(time.Second)
		source := h.takeBackup()
		h.isolateUS()
		h.confirmWrite("deposit", closedID, "us.early", "amount: 87")
		h.confirmClosure(closedID, "us.second", secondID)
		h.confirmWrite("deposit", closedID, "us.late", "amount: 54")
		h.copyShardOf(secondID, source)
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS(source)))
	})
}

// The shard of the first successor, which has nodes of its own, stalls for longer than the timeout of a lookup while the replay forwards.
func TestReplayForwardsAfterAStallOfTheSuccessorsShard(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for offset := time.Duration(0); offset < 60*time.Millisecond; offset += 5 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			runClosureScriptOn(t, 2*config.ReplicaCount, rightsInUS, func(h *closureHistory) {
				successorID := h.findAccountOnOtherShard(closedID, secondSuccessorID)
				h.isolateUS()
				h.confirmClosure(closedID, "us.first", successorID)
				h.confirmWrite("deposit", closedID, "us.deposit", "amount: 100")
				h.confirmClosure(closedID, "us.second", secondSuccessorID)
				expected, stallCount := h.loseUS(), 0
				h.beforeBatch = func(batch []*pb.AnsweredWrite) {
					if batch[0].GetIsForwarding() {
						stallCount++
						h.scheduleAfter(offset, func() { h.delayShard(successorID, 2*time.Second) })
						h.scheduleAfter(offset+2*time.Second, func() { h.delayShard(successorID, -2*time.Second) })
					}
				}
				require.Empty(t, h.requireAmountsAfterOpening(expected))
				require.Equal(t, 1, stallCount)
			})
		})
	}
}

// delayShard delays what the replicas of an account's shard in us send.
func (h *closureHistory) delayShard(accountID string, delay time.Duration) {
	us := h.regions[regionUS]
	for _, id := range us.placement[ids.GetShard(accountID, h.cluster.ShardCount)] {
		for _, target := range us.servers {
			if source := us.nodes[id.Index()]; source != target {
				h.network.links[source.index][target.index].addDelay(delay)
			}
		}
	}
}

// The account table has the last four closures, and each page of the history 128 postings.
func TestReplayReadsEveryClosureFromTheHistory(t *testing.T) {
	runClosureScript(t, rightsInUS, func(h *closureHistory) {
		h.confirmClosure(closedID, "eu.first", firstSuccessorID)
		h.isolateUS()
		var deposits []jointWrite
		for round := range 6 {
			for range 50 {
				deposits = append(deposits, jointWrite{regionUS, fmt.Sprintf(`deposit {account_id: %q id: %q amount: 1}`, closedID, h.mintID(regionUS)), func() {}})
			}
			h.runWrites(deposits[50*round:])
			h.runFor(closureStepInterval)
			h.confirmClosure(closedID, h.mintID(regionUS), h.accountIDs[2+round%5])
		}
		require.Empty(t, h.requireAmountsAfterOpening(h.loseUS()))
	})
}

// us either gets the freeze of eu before the deposit or does not. Nothing that survives differs, so one replay cannot be exact for both.
func TestReplayOfAnUnspentCreditAfterAConcurrentFreeze(t *testing.T) {
	for _, receivesFreeze := range []bool{true, false} {
		t.Run(fmt.Sprint(receivesFreeze), func(t *testing.T) {
			runClosureScript(t, rightsInUS, func(h *closureHistory) {
				h.confirmClosure(closedID, "us.closure", firstSuccessorID)
				h.isolateUS()
				changeIncomingLinks := func(change int) {
					for _, source := range h.regions[regionEU].nodes {
						for _, target := range h.regions[regionUS].nodes {
							if receivesFreeze {
								h.network.links[source.index][target.index].blocked += change
							}
						}
					}
				}
				changeIncomingLinks(-1)
				h.confirmWrite("freeze_account", closedID, "eu.freeze", "")
				h.confirmWrite("deposit", closedID, "us.deposit", "amount: 100")
				changeIncomingLinks(1)
				expected := h.loseUS()
				require.Equal(t, receivesFreeze, expected[closedID][0] == 100)
				require.Empty(t, h.replayRecord().Problems)
				actual := h.readAllAmounts()
				if require.EqualValues(t, 100, actual[closedID][0]); !receivesFreeze {
					knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Equal(t, expected, actual) })
				}
			})
		})
	}
}
