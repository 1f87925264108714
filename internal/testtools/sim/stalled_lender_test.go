package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// One shard of us has no leader, so neither region can borrow from the other.
func TestDebitThatCannotBorrowReservesNoLocalRights(t *testing.T) {
	t.Parallel()
	for _, region := range []int{regionUS, regionEU} {
		t.Run(fmt.Sprint(region), func(t *testing.T) {
			r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
				r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": %q, "id": "eu.deposit", "amount": 10000}}`, accountIDs[0])
				r.runFor(15 * time.Second)
			})
			formatWithdrawal := func(amount int64) string {
				return fmt.Sprintf(`{"withdraw": {"account_id": %q, "id": %q, "amount": %d}}`, accountIDs[0], r.newID(region), amount)
			}
			var repeatDebit func(debit string)
			repeatDebit = func(debit string) {
				r.startOperation(region, debit, func(outcome string) {
					require.Contains(t, []string{"DeadlineExceeded", "Unavailable"}, outcome)
					repeatDebit(debit)
				})
			}
			for range 2 {
				repeatDebit(formatWithdrawal(19000))
				r.runFor(3 * time.Second)
			}
			for range 5 {
				startTime := r.now
				require.Equal(t, "none", r.getOutcome(region, formatWithdrawal(10)))
				require.Less(t, r.now-startTime, 30*time.Millisecond)
				r.runFor(300 * time.Millisecond)
			}
		})
	}
}

func TestDebitThatNeedsAClosedPeerReservesNoLocalRights(t *testing.T) {
	r := startClockRun(t, 2)
	restoreRun{r.simulation, t}.loseRegion()
	r.restoreRegion(regionUS, nil)
	r.waitUntilRecovered()
	r.runFor(2 * time.Second)
	r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": "eu.deposit", "amount": 100}}`)
	r.startOperation(regionEU, r.formatPayment("withdraw", regionEU, 1000), func(string) {})
	r.runFor(100 * time.Millisecond)
	startTime := r.now
	require.Equal(t, "none", r.getOutcome(regionEU, r.formatPayment("withdraw", regionEU, 10)))
	require.Less(t, r.now-startTime, 30*time.Millisecond)
}

// The peer's cuts have stopped, but for less than the 5 s after which it counts as stalled.
func TestDebitReservesNoLocalRightsAtTheStartOfAShardOutage(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
		r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": %q, "id": "eu.deposit", "amount": 10000}}`, accountIDs[0])
		r.runFor(15 * time.Second)
	})
	r.runFor(time.Second)
	require.Less(t, r.measureSmallDebit(regionEU, accountIDs[0], 0), 30*time.Millisecond)
	require.Less(t, r.measureSmallDebit(regionEU, accountIDs[0], 19000), 30*time.Millisecond)
}

// measureSmallDebit starts a withdrawal of largeAmount, if that is not 0, and returns the latency of a later one of 10.
func (r *clockRun) measureSmallDebit(region int, accountID string, largeAmount int64) time.Duration {
	const format = `{"withdraw": {"account_id": %q, "id": %q, "amount": %d}}`
	if largeAmount != 0 {
		r.startOperation(region, fmt.Sprintf(format, accountID, r.newID(region), largeAmount), func(string) {})
		r.runFor(100 * time.Millisecond)
	}
	startTime := r.now
	r.getOutcome(region, fmt.Sprintf(format, accountID, r.newID(region), 10))
	return r.now - startTime
}

// A new leader counts no peer as stalled for 15 s.
func TestDebitReservesNoLocalRightsAfterALeaderChangeInAShardOutage(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
		r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": %q, "id": "eu.deposit", "amount": 10000}}`, accountIDs[0])
		r.runFor(15 * time.Second)
	})
	r.runFor(6 * time.Second)
	r.killPreferredLeader(0)
	require.Less(t, r.measureSmallDebit(regionUS, accountIDs[0], 19000), 30*time.Millisecond)
}

// The last cuts of eu arrive after the large debit, whose request does not reach eu.
func TestDebitFromBeforeAPartitionReservesNoLocalRights(t *testing.T) {
	r := startClockRun(t, 2)
	r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": "eu.deposit", "amount": 1000}}`)
	r.startPaymentCycle(regionEU, regionEU, 1)
	r.runFor(2 * time.Second)
	r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 1990), func(string) {})
	r.runFor(50 * time.Millisecond)
	r.setBlockedCount(regionEU, 1)
	r.runFor(200 * time.Millisecond)
	require.Less(t, r.measureSmallDebit(regionUS, "us.payer", 0), 30*time.Millisecond)
}

// The policy lends no more than is asked, so only the reserve lets the large debit collect its rights.
func TestLargeDebitIsPaidDuringAStreamOfSmallOnes(t *testing.T) {
	r := newClockRun(t, 2)
	r.cluster.RightsPolicy = config.RightsShortfall
	r.openAccounts()
	r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": "eu.deposit", "amount": 100000}}`)
	r.runFor(2 * time.Second)
	for delay := time.Duration(0); delay < 3*time.Second; delay += 5 * time.Millisecond {
		r.scheduleAfter(delay, func() { r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 50), func(string) {}) })
	}
	startTime := r.now
	require.Equal(t, "none", r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 80000)))
	require.Less(t, r.now-startTime, 600*time.Millisecond)
}
