package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// overdraftLoad has each of three regions credit an account with 100 every creditInterval, and debit it twice as often.
type overdraftLoad struct {
	creditInterval, duration time.Duration
	usesTransfers            bool
	// The debits' amounts are uniform from 100 to maxAmount.
	maxAmount int64
}

type answeredDebit struct {
	id                   string
	amount               int64
	sendTime, answerTime time.Duration
	outcome              string
}

type balanceChange struct {
	time   time.Duration
	amount int64
}

// runOverdraft returns the number of debits by outcome. It requires that the balance fell below the amount of each refused debit
// while that was pending, where the others take effect with their commit, and not at any time since they were sent.
func runOverdraft(t *testing.T, load overdraftLoad) (outcomeCounts map[string]int) {
	// commitTime bounds the time from a debit's last proposal to its answer.
	const commitTime = 10 * time.Millisecond
	r := startClockRun(t, 3)
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.source", "currency": "USD", "opening_balance": 1000000000}}`)
	r.runFor(time.Second)
	var debits []answeredDebit
	changes := []balanceChange{{0, 1000}}
	for range load.duration / load.creditInterval {
		for region := range r.regions {
			credit := r.formatPayment("deposit", region, 100)
			if load.usesTransfers {
				credit = fmt.Sprintf(`{"transfer": {"account_id": "us.source", "id": %q, "to": "us.payer", "amount": 100}}`, r.newID(region))
			}
			r.startOperation(region, credit, func(outcome string) {
				require.Equal(t, "none", outcome)
				changes = append(changes, balanceChange{r.now, 100})
			})
			for range 2 {
				id, sendTime, amount := r.newID(region), r.now, 100+r.random.Int64N(load.maxAmount-99)
				r.startOperation(region, fmt.Sprintf(`{"withdraw": {"account_id": "us.payer", "id": %q, "amount": %d}}`, id, amount), func(outcome string) {
					debits = append(debits, answeredDebit{id, amount, sendTime, r.now, outcome})
				})
				r.runFor(load.creditInterval / 6)
			}
		}
	}
	r.client.waitForCalls()
	r.runFor(time.Second)
	for _, debit := range debits {
		if debit.outcome == "none" || debit.outcome == "DeadlineExceeded" && r.findPayment(debit.id).GetStatus() == pb.Status_confirmed {
			changes = append(changes, balanceChange{max(debit.sendTime, debit.answerTime-commitTime), -debit.amount})
		}
	}

	slices.SortStableFunc(changes, func(a, b balanceChange) int { return cmp.Compare(a.time, b.time) })
	finalBalance := r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetBalance()
	require.Equal(t, fmt.Sprint(finalBalance), fmt.Sprint(findLowestBalance(changes, r.now, r.now)))
	outcomeCounts = map[string]int{}
	for _, debit := range debits {
		if outcomeCounts[debit.outcome]++; debit.outcome == "insufficient_funds" {
			require.Less(t, findLowestBalance(changes, debit.sendTime, debit.answerTime), debit.amount, "%+v", debit)
		}
	}
	return outcomeCounts
}

func (r *clockRun) findPayment(paymentID string) *pb.Payment {
	lookup := &pb.Operation{Request: &pb.Operation_GetPayment{GetPayment: &pb.GetPaymentRequest{AccountId: "us.payer", PaymentId: paymentID}}}
	return blockingCluster{r.simulation}.Execute(r.getOwner(paymentID), []*pb.Operation{lookup})[0].GetPayment()
}

// findLowestBalance returns the lowest running sum of changes, which are in order of time, from startTime to endTime.
func findLowestBalance(changes []balanceChange, startTime, endTime time.Duration) (lowest int64) {
	var balance int64
	for _, change := range changes {
		if balance += change.amount; change.time <= startTime {
			lowest = balance
		} else if change.time <= endTime {
			lowest = min(lowest, balance)
		}
	}
	return lowest
}

func TestOverdrawnAccountOfAllRegionsRefusesItsExcessDebits(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for _, load := range []overdraftLoad{
		{200 * time.Millisecond, 15 * time.Second, false, 100},
		{40 * time.Millisecond, 6 * time.Second, true, 100},
		{2 * time.Millisecond, 3 * time.Second, true, 100},
	} {
		t.Run(load.creditInterval.String(), func(t *testing.T) {
			creditCount := 3 * int(load.duration/load.creditInterval)
			require.Equal(t, map[string]int{"none": creditCount + 10, "insufficient_funds": creditCount - 10}, runOverdraft(t, load))
		})
	}
}

// countOverdraftOutcomes has each of two regions credit an account with 100, and debit it twice as often. The debits have a timeout of 5 s.
func (r *clockRun) countOverdraftOutcomes(regions ...int) (outcomeCounts map[pb.Reason]int) {
	outcomeCounts = map[pb.Reason]int{}
	for range 200 {
		for _, region := range regions {
			r.startOperation(region, r.formatPayment("deposit", region, 100), func(string) {})
			for range 2 {
				debit := &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: "us.payer", Id: r.newID(region), Amount: 100}}}
				r.sendOperation(region, debit, "", 5*time.Second, func(_ checker.Attempt, result *pb.Result) {
					require.Nil(r.t, result.GetError())
					outcomeCounts[result.GetWrite().GetReason()]++
				})
				r.runFor(10 * time.Millisecond)
			}
		}
	}
	r.client.waitForCalls()
	return outcomeCounts
}

func TestOverdrawnAccountRefusesItsExcessDebitsInAPartition(t *testing.T) {
	r := startClockRun(t, 3)
	r.setBlockedCount(regionSA, 1)
	outcomeCounts := r.countOverdraftOutcomes(regionUS, regionEU)
	require.Zero(t, outcomeCounts[pb.Reason_insufficient_funds])
	require.GreaterOrEqual(t, outcomeCounts[pb.Reason_none], 400)
}

func TestOverdrawnAccountRefusesItsExcessDebitsOverASlowPath(t *testing.T) {
	r := startClockRun(t, 2)
	for _, from := range r.regions[regionUS].nodes {
		for _, to := range r.regions[regionEU].nodes {
			r.network.links[from.index][to.index].delay, r.network.links[to.index][from.index].delay = 250*time.Millisecond, 250*time.Millisecond
		}
	}
	r.runFor(3 * time.Second)
	require.Equal(t, map[pb.Reason]int{pb.Reason_none: 410, pb.Reason_insufficient_funds: 390}, r.countOverdraftOutcomes(regionUS, regionEU))
}

// Expecting more local credits, us borrows for few debits at a time. The payments in eu make it send balance queries meanwhile.
func TestDebitIsNotRefusedOnABoundFromBeforeADeposit(t *testing.T) {
	const debitCount = 60
	r := startClockRun(t, 4)
	r.requireWrite(regionAP, pb.Reason_none, `{"create_account": {"id": "ap.payer", "currency": "USD", "opening_balance": 30000}}`)
	r.runFor(time.Second)
	formatPayment := func(kind string, region int, amount int64) string {
		return strings.Replace(r.formatPayment(kind, region, amount), "us.payer", "ap.payer", 1)
	}
	runCycle := func(region int, amount int64) {
		require.Equal(t, "none", r.getOutcome(region, formatPayment("deposit", region, amount)))
		require.Equal(t, "none", r.getOutcome(region, formatPayment("withdraw", region, amount)))
	}
	for range 20 {
		runCycle(regionUS, 100_000)
		r.runFor(20 * time.Millisecond)
	}
	confirmedCount := 0
	var sendDebit func(debit string)
	sendDebit = func(debit string) {
		r.startOperation(regionUS, debit, func(outcome string) {
			if outcome == "DeadlineExceeded" {
				sendDebit(debit)
				return
			}
			require.Equal(t, "none", outcome)
			confirmedCount++
		})
	}
	for range debitCount {
		sendDebit(formatPayment("withdraw", regionUS, 1000))
	}
	for endTime := r.now + 1200*time.Millisecond; r.now < endTime; {
		runCycle(regionEU, 3001)
	}
	require.Equal(t, "none", r.getOutcome(regionAP, formatPayment("deposit", regionAP, 40_000)))
	require.Less(t, confirmedCount, 30, "the balance has covered a debit so far")
	r.runUntil(time.Minute, func() bool { return confirmedCount == debitCount })
	require.Equal(t, debitCount, confirmedCount)
}

// startContention keeps crediting and debiting us.payer with 3,000 in us and eu, and calls sendExcessDebit ten times a second.
func (r *clockRun) startContention(duration time.Duration, sendExcessDebit func()) {
	r.requireWrite(regionUS, pb.Reason_none, `{"deposit": {"account_id": "us.shop", "id": "us.funds", "amount": 100000000}}`)
	r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": "us.shop", "id": "eu.funds", "amount": 100000000}}`)
	var runCycle func(region int)
	runCycle = func(region int) { // A transfer's credit does not lower a drawdown, so only a bound can refuse.
		transfer := fmt.Sprintf(`{"transfer": {"account_id": "us.shop", "id": %q, "to": "us.payer", "amount": 3000}}`, r.newID(region))
		r.startOperation(region, transfer, func(string) {
			r.startOperation(region, r.formatPayment("withdraw", region, 3000), func(string) {
				r.scheduleAfter(10*time.Millisecond, func() { runCycle(region) })
			})
		})
	}
	runCycle(regionUS)
	runCycle(regionEU)
	for delay := time.Duration(0); delay < duration; delay += 100 * time.Millisecond {
		r.scheduleAfter(delay, sendExcessDebit)
	}
}

// The local credits exceed the balance, but other debits spend them.
func TestCoveredDebitBorrowsIdleRightsOfAContendedAccount(t *testing.T) {
	r := startClockRun(t, 4)
	r.startContention(8*time.Second, func() { r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 11_001), func(string) {}) })
	r.runFor(2 * time.Second)
	require.Equal(t, "none", r.getOutcome(regionAP, r.formatPayment("deposit", regionAP, 4000)))
	startTime := r.now
	require.Equal(t, "none", r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 5000)))
	require.Less(t, r.now-startTime, time.Second)
}

// Debits wait in eu too, and those that it pays spend only its new credits.
func TestCoveredDebitBorrowsIdleRightsOfAnOverdrawnRegion(t *testing.T) {
	r := startClockRun(t, 4)
	r.startContention(8*time.Second, func() {
		for _, region := range []int{regionUS, regionEU} {
			r.startOperation(region, r.formatPayment("withdraw", region, 13_001), func(string) {})
		}
	})
	r.runFor(2 * time.Second)
	require.Equal(t, "none", r.getOutcome(regionEU, r.formatPayment("deposit", regionEU, 4000)))
	require.Equal(t, "none", r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 5000)))
}

func TestAmountLimitOfAContendedAccountIncludesEarlierDeposits(t *testing.T) {
	const duration = 8 * time.Second
	r := startClockRun(t, 4)
	var depositCount int64
	depositCounts := map[string]int64{}
	for delay := time.Duration(0); delay < duration; delay += 25 * time.Millisecond {
		r.scheduleAfter(delay, func() {
			r.startOperation(regionAP, r.formatPayment("deposit", regionAP, 1), func(string) { depositCount++ })
		})
	}
	r.startContention(duration, func() {
		id := r.newID(regionUS)
		depositCounts[id] = depositCount
		r.startOperation(regionUS, fmt.Sprintf(`{"withdraw": {"account_id": "us.payer", "id": %q, "amount": 7500}}`, id), func(string) {})
	})
	for range 4 { // The stream from ap then has a gap, while its answers arrive.
		r.runFor(1700 * time.Millisecond)
		r.setBlockedCount(regionAP, 1)
		r.runFor(300 * time.Millisecond)
		r.setBlockedCount(regionAP, 0)
	}
	r.runFor(2 * time.Second)
	limitCount := 0
	for _, id := range slices.Sorted(maps.Keys(depositCounts)) {
		if refusal := r.findPayment(id); refusal.GetReason() == pb.Reason_insufficient_funds && refusal.AmountLimit != nil {
			require.GreaterOrEqual(t, refusal.GetAmountLimit()%1000, depositCounts[id])
			limitCount++
		}
	}
	require.Greater(t, limitCount, len(depositCounts)/2)
}

// Each region keeps a remainder that is too small for its next debit, so the balance covers the smaller debits nearly always.
func TestOverdrawnAccountDecidesDebitsOfMixedAmounts(t *testing.T) {
	outcomeCounts := runOverdraft(t, overdraftLoad{40 * time.Millisecond, 6 * time.Second, false, 300})
	require.Greater(t, outcomeCounts["insufficient_funds"], 100)
	require.Less(t, outcomeCounts["DeadlineExceeded"], 200, "of 900 debits")
	knownbugs.ExpectFailure(t, "overdrawn-account-never-refuses", func(t require.TestingT) { require.Zero(t, outcomeCounts["DeadlineExceeded"]) })
}

// With one balance query per round trip, 181 time out.
func TestOverdrawnAccountTestsManyInstantsForARefusal(t *testing.T) {
	require.Less(t, runOverdraft(t, overdraftLoad{40 * time.Millisecond, 15 * time.Second, false, 1000})["DeadlineExceeded"], 120, "of 2,250 debits")
}
