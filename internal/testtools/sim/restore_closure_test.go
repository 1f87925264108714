package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const (
	closureAccountCount = 6
	// closureStepInterval lets a credit pass a whole chain of closed accounts before the next write.
	closureStepInterval = 500 * time.Millisecond
)

// closureHistory draws writes among accounts that get closed and frozen, and loses them.
type closureHistory struct {
	*jointLoss
	// payingRegions decide payments, and restrictingRegions closures, freezes and unfreezes.
	payingRegions, restrictingRegions []int
	isPartitioned                     bool
	// successorIDs has those of all confirmed closures of each account.
	successorIDs map[string][]string
	// concurrentIDs are the accounts that a region has restricted while a lost one was cut off. No record tells when that had applied it.
	concurrentIDs []string
	// concurrentFreezeIDs are those that the other side of the partition lacks.
	concurrentFreezeIDs []string
	expiryTimes         []time.Duration
	mayHaveCycle        bool
}

func (h *closureHistory) startTwoRegions(nodeCount int, rightsRegions string) {
	names := []string{"us", "eu"}
	h.scenario = drawScenario(h.random, h.options)
	h.scenario.topology = &topology.Topology{Regions: names, Links: []topology.Link{{Between: names, RoundTripMillis: 80}}}
	h.scenario.cluster = newCluster(names, 2, func() int { return nodeCount })
	h.scenario.tuning.NetChangeThreshold, h.scenario.tuning.NetChangeAge = 64, time.Nanosecond
	h.startCluster()
	h.waitUntilRecovered()
	h.checker = checker.New(checker.Options{Regions: names})
	for number := range closureAccountCount + 1 {
		h.accountIDs = append(h.accountIDs, fmt.Sprint("us.account-", number))
		h.runWrite(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" %s}`, h.accountIDs[number], rightsRegions), func() {})
	}
	h.runFor(time.Second)
}

func (h *closureHistory) runWrite(region int, text string, apply func()) {
	h.t.Log(h.now, text, h.runWrites([]jointWrite{{region, text, apply}}) > 0)
}

// readAmounts returns the balance and the held amount that us shows.
func (h *closureHistory) readAmounts(accountID string) (amounts [2]int64) {
	account := h.getClient(regionUS).requireAccount(regionUS, accountID)
	for index, text := range []string{account.Balance, account.Held} {
		var err error
		amounts[index], err = strconv.ParseInt(text, 10, 64)
		require.NoError(h.t, err)
	}
	return amounts
}

func (h *closureHistory) readAllAmounts() map[string][2]int64 {
	amounts := map[string][2]int64{}
	for _, accountID := range h.accountIDs {
		amounts[accountID] = h.readAmounts(accountID)
	}
	return amounts
}

// drawAccountPair never returns the last account first, which therefore stays open.
func (h *closureHistory) drawAccountPair() (accountID, otherID string) {
	index := h.random.IntN(closureAccountCount)
	return h.accountIDs[index], h.accountIDs[(index+1+h.random.IntN(closureAccountCount))%len(h.accountIDs)]
}

func (h *closureHistory) runClosure(region int, accountID, successorID string) {
	h.runWrite(region, fmt.Sprintf(`close_account {account_id: %q id: %q successor: %q}`, accountID, h.mintID(region), successorID), func() {
		h.successorIDs[accountID] = append(h.successorIDs[accountID], successorID)
	})
	// The account that has kept the money of a cycle notices its end only at its next attempt.
	if h.mayHaveCycle {
		h.runFor(time.Second)
	}
}

func (h *closureHistory) runRestriction(region int) {
	accountID, successorID := h.drawAccountPair()
	if closedIDs := slices.Sorted(maps.Keys(h.successorIDs)); len(closedIDs) > 0 && h.random.drawChance(0.5) {
		accountID = drawElement(h.random, closedIDs...)
	}
	liftable := slices.IndexFunc(h.freezes, func(freeze jointHold) bool {
		return freeze.region == region || !slices.Contains(h.concurrentFreezeIDs, freeze.id)
	})
	switch choice, id := h.random.IntN(5), h.mintID(region); {
	case choice < 2 && liftable >= 0:
		freeze := h.freezes[liftable]
		accountID, h.freezes = freeze.payerID, slices.Delete(h.freezes, liftable, liftable+1)
		h.runWrite(region, fmt.Sprintf(`unfreeze_account {account_id: %q id: %q freeze_id: %q}`, accountID, id, freeze.id), func() {})
	case choice == 2 || accountID == successorID:
		if h.freezes = append(h.freezes, jointHold{region: region, id: id, payerID: accountID}); h.isPartitioned {
			h.concurrentFreezeIDs = append(h.concurrentFreezeIDs, id)
		}
		h.runWrite(region, fmt.Sprintf(`freeze_account {account_id: %q id: %q}`, accountID, id), func() {})
	default:
		h.runClosure(region, accountID, successorID)
	}
	if h.isPartitioned && (region != regionUS || len(h.lost) > 1) {
		h.concurrentIDs = append(h.concurrentIDs, accountID)
	}
}

// runPayment prefers debits of all that an account has, which only the exact forwarding can fund.
func (h *closureHistory) runPayment(region int) {
	accountID, payeeID := h.drawAccountPair()
	var payerIDs []string
	amounts := h.readAllAmounts()
	for _, payerID := range h.accountIDs {
		if amounts[payerID][0] > amounts[payerID][1] && payerID != payeeID && len(h.successorIDs[payerID]) == 0 {
			payerIDs = append(payerIDs, payerID)
		}
	}
	choice, id := h.random.IntN(12), h.mintID(region)
	if choice < 2 && len(h.openHolds) > 0 {
		hold := h.openHolds[0]
		text := fmt.Sprintf(`void_hold {account_id: %q hold_id: %q id: %q}`, hold.payerID, hold.id, h.mintID(hold.region))
		switch h.openHolds = h.openHolds[1:]; {
		case hold.amount > 1 && h.random.drawChance(0.25):
			hold.amount /= 2
			h.openHolds = append(h.openHolds, hold)
			text = fmt.Sprintf(`adjust_hold {account_id: %q hold_id: %q id: %q amount: %d}`, hold.payerID, hold.id, h.mintID(hold.region), hold.amount)
		case h.random.drawChance(0.7):
			text = h.newCapture(hold).text
		}
		h.runWrite(hold.region, text, func() {})
		return
	}
	if choice < 6 || len(payerIDs) == 0 {
		h.runWrite(region, fmt.Sprintf(`deposit {account_id: %q id: %q amount: %d}`, accountID, id, 1+h.random.IntN(100)), func() {})
		return
	}
	accountID = drawElement(h.random, payerIDs...)
	available := amounts[accountID][0] - amounts[accountID][1]
	amount := drawElement(h.random, available, 1+h.random.Int64N(available))
	switch fields := fmt.Sprintf(`account_id: %q id: %q amount: %d`, accountID, id, amount); {
	case choice < 8:
		h.runWrite(region, "withdraw {"+fields+"}", func() {})
	case choice == 8:
		legs := fmt.Sprintf(`legs {from: %q to: %q amount: %d} legs {from: %q to: %[2]q amount: 1}`, accountID, payeeID, amount-amount/2, drawElement(h.random, payerIDs...))
		h.runWrite(region, fmt.Sprintf("create_transaction {id: %q %s}", id, legs), func() {})
	case choice < 10:
		h.runWrite(region, fmt.Sprintf("transfer {%s to: %q}", fields, payeeID), func() {})
	case h.random.drawChance(0.7):
		h.runWrite(region, fmt.Sprintf("create_hold {%s to: %q timeout {seconds: 9000}}", fields, payeeID), func() {
			h.openHolds = append(h.openHolds, jointHold{region, id, accountID, payeeID, amount})
		})
	default:
		h.expiryTimes = append(h.expiryTimes, h.now+6*time.Second)
		h.runWrite(region, fmt.Sprintf("create_hold {%s to: %q timeout {seconds: 6}}", fields, payeeID), func() {})
	}
}

// waitForExpiries waits until no hold expires within margin.
func (h *closureHistory) waitForExpiries(margin time.Duration) {
	for ; len(h.expiryTimes) > 0 && h.expiryTimes[0] < h.now+margin; h.expiryTimes = h.expiryTimes[1:] {
		h.runFor(max(0, h.expiryTimes[0]+3*closureStepInterval-h.now))
	}
}

func (h *closureHistory) runSteps(count int, afterStep func()) {
	for range count {
		if h.waitForExpiries(2 * closureStepInterval); h.random.drawChance(0.35) {
			h.runRestriction(drawElement(h.random, h.restrictingRegions...))
		} else {
			h.runPayment(drawElement(h.random, h.payingRegions...))
		}
		h.runFor(closureStepInterval)
		afterStep()
	}
}

func (h *closureHistory) setPartitioned(isPartitioned bool) {
	change := -1
	if h.isPartitioned, h.concurrentFreezeIDs = isPartitioned, nil; isPartitioned {
		change = 1
	}
	h.changeIsolation([]int{regionUS}, change)
}

// runSurvivingSteps can leave a cycle of closures. The record may start after them, except for the holds.
func (h *closureHistory) runSurvivingSteps() {
	if h.random.drawChance(0.25) {
		accountID, otherID := h.drawAccountPair()
		if otherID != h.accountIDs[closureAccountCount] {
			h.setPartitioned(true)
			h.runClosure(regionUS, accountID, otherID)
			h.runClosure(regionEU, otherID, accountID)
			h.setPartitioned(false)
			h.runFor(convergenceLimit)
			h.mayHaveCycle = true
		}
	}
	h.runSteps(h.random.IntN(10), func() {})
	if h.runFor(2 * time.Second); h.random.drawChance(0.5) {
		h.filterRecord(func(line []byte) bool { return bytes.Contains(line, []byte("Hold")) })
	}
}

func (h *closureHistory) filterRecord(isKept func(line []byte) bool) (whole []byte) {
	whole = slices.Clone(h.record.Bytes())
	h.record.Reset()
	for line := range bytes.Lines(whole) {
		if isKept(line) {
			h.record.Write(line)
		}
	}
	return whole
}

// finishSteps returns the amounts before the loss. Its last write shows that the lost regions were running until then.
func (h *closureHistory) finishSteps() map[string][2]int64 {
	h.waitForExpiries(time.Minute)
	h.runWrite(regionUS, fmt.Sprintf(`deposit {account_id: %q id: %q amount: 1}`, h.accountIDs[closureAccountCount], h.mintID(regionUS)), func() {})
	h.runFor(time.Second)
	return h.readAllAmounts()
}

// drawSource returns a source, and a function that extends some of its streams, so that the shards lose different periods.
func (h *closureHistory) drawSource() (source *backup.Archive, extend func()) {
	source, probability := h.takeBackup(), drawElement(h.random, 0, 0.08)
	return source, func() { h.copyStreams(source, probability) }
}

// summarizeBacklog interrupts the partition until eu has a net change of us, but not its backfill.
func (h *closureHistory) summarizeBacklog() {
	h.runFor(5 * time.Second)
	h.changeIsolation(h.lost, -1)
	apiFixture{h.simulation, h.t}.waitForCounterIncrease("nets_applied")
	h.changeIsolation(h.lost, 1)
	h.runFor(3 * time.Second)
}

func (h *closureHistory) startDrainingEU() {
	next := h.cluster.NewSuccessor()
	require.NoError(h.t, next.StartRetirement(regionEU, regionUS))
	h.setConfiguration(next)
	h.runFor(2 * time.Second)
}

// loseOneRegion loses us in a partition, perhaps during the backfill of an earlier one. eu restricts accounts meanwhile, and in the outage.
func (h *closureHistory) loseOneRegion() (expected map[string][2]int64) {
	h.lost, h.payingRegions, h.restrictingRegions = []int{regionUS}, []int{regionUS}, []int{regionUS, regionEU}
	h.startTwoRegions(config.ReplicaCount, `rights_regions: "us"`)
	h.runSurvivingSteps()
	h.restrictingRegions = drawElement(h.random, []int{regionUS}, []int{regionUS, regionUS, regionUS, regionEU}, []int{regionUS, regionEU})
	source, extend := h.drawSource()
	if h.setPartitioned(true); h.random.drawChance(0.3) {
		extend = func() {}
		h.runSteps(10, extend)
		h.summarizeBacklog()
	}
	h.runSteps(24, extend)
	expected = h.finishSteps()
	h.cutPowerOfRegions(regionUS)
	concurrentIDs := h.concurrentIDs
	for range h.random.IntN(4) {
		h.runRestriction(regionEU)
	}
	h.concurrentIDs = concurrentIDs
	h.setPartitioned(false)
	h.restoreLostRegions(h.lost, nil, []*backup.Archive{source})
	return expected
}

// loseAllRegions returns both regions to a backup. They may have been partitioned since, or eu may have started to drain.
func (h *closureHistory) loseAllRegions() (expected map[string][2]int64) {
	h.lost = []int{regionUS, regionEU}
	h.payingRegions, h.restrictingRegions = h.lost, h.lost
	h.startTwoRegions(config.ReplicaCount, "")
	h.runSurvivingSteps()
	source, extend := h.drawSource()
	if h.runSteps(12, extend); h.random.drawChance(0.3) {
		h.startDrainingEU()
		h.payingRegions, extend = []int{regionUS}, func() { h.runFor(2 * time.Second) }
	} else if h.random.drawChance(0.3) {
		h.setPartitioned(true)
		h.runSteps(10, func() {})
		h.setPartitioned(false)
		h.runFor(2 * convergenceLimit)
		h.mayHaveCycle = true
	}
	h.runSteps(16, extend)
	expected = h.finishSteps()
	h.cutPowerOfRegions(h.lost...)
	clear(h.termWinners)
	h.restoreLostRegions(h.lost, nil, []*backup.Archive{source})
	return expected
}

// listUndeterminedAccounts returns concurrentIDs with all their successors.
func (h *closureHistory) listUndeterminedAccounts() (accountIDs []string) {
	for pending := slices.Clone(h.concurrentIDs); len(pending) > 0; pending = pending[1:] {
		if !slices.Contains(accountIDs, pending[0]) {
			accountIDs, pending = append(accountIDs, pending[0]), append(pending, h.successorIDs[pending[0]]...)
		}
	}
	return accountIDs
}

// sumUndetermined replaces the balances of accountIDs with their sum.
func sumUndetermined(amounts map[string][2]int64, accountIDs []string) map[string][2]int64 {
	result := maps.Clone(amounts)
	for _, accountID := range accountIDs {
		result["sum"], result[accountID] = [2]int64{result["sum"][0] + amounts[accountID][0]}, [2]int64{0, amounts[accountID][1]}
	}
	return result
}

// loseReplay loses us again, with a part of each shard's replay.
func (h *closureHistory) loseReplay() {
	h.runFor(5 * time.Second)
	source := h.takeBackup()
	h.setPartitioned(true)
	h.beforeBatch = func([]*pb.AnsweredWrite) { h.copyStreams(source, 0.02) }
	h.replayRecord()
	h.beforeBatch = nil
	h.copyStreams(source, 0.5)
	h.loseAndRestore(h.lost, source)
	h.waitUntilRecovered()
}

func (h *closureHistory) requireExactReplay(expected map[string][2]int64) {
	if h.waitUntilRecovered(); h.random.drawChance(0.5) {
		whole := h.filterRecord(func([]byte) bool { return h.random.drawChance(0.8) })
		h.t.Log("the first replay has", h.replayRecord().Counts)
		h.record = *bytes.NewBuffer(whole)
	}
	if len(h.lost) == 1 && h.random.drawChance(0.25) {
		h.loseReplay()
	}
	undeterminedIDs := h.listUndeterminedAccounts()
	var first map[string][2]int64
	for run := range 2 {
		report := h.replayRecord()
		for _, problem := range report.Problems {
			require.Fail(h.t, "the replay lists a write", "%s %s is %s: %s", problem.Account, problem.ID, problem.Outcome, problem.Message)
		}
		for _, forwarding := range report.InferredForwardings {
			require.Contains(h.t, undeterminedIDs, forwarding.Account, "%+v", forwarding)
		}
		h.runFor(time.Second)
		if actual := h.readAllAmounts(); run == 0 {
			first = actual
		} else {
			require.Equal(h.t, first, actual, "the amounts after a repeated replay")
		}
	}
	// An advance of one region stays in the balance until the opening collects it from another.
	if len(h.lost) > 1 {
		h.openRegions()
		h.runFor(3 * time.Second)
		first = h.readAllAmounts()
	}
	require.Equal(h.t, sumUndetermined(expected, undeterminedIDs), sumUndetermined(first, undeterminedIDs))
}

// Every account gets back its balance and its held amount. Where another region's restriction was concurrent, only their sum is determined.
func TestReplayRepeatsTheLostForwardingTransfers(t *testing.T) {
	skipUnlessLongTestsFit(t)
	runJointSeeds(t, 30**restoreSeedCount, func(j *jointLoss) {
		h := &closureHistory{jointLoss: j, successorIDs: map[string][]string{}}
		if j.options.Seed%3 == 0 {
			h.requireExactReplay(h.loseAllRegions())
		} else {
			h.requireExactReplay(h.loseOneRegion())
		}
	})
}
