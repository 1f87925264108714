package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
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
	measureWithdrawal := func() time.Duration {
		startTime := r.now
		r.getOutcome(regionEU, fmt.Sprintf(`{"withdraw": {"account_id": %q, "id": %q, "amount": 10}}`, accountIDs[0], r.newID(regionEU)))
		return r.now - startTime
	}
	r.runFor(time.Second)
	require.Less(t, measureWithdrawal(), 30*time.Millisecond)
	r.startOperation(regionEU, fmt.Sprintf(`{"withdraw": {"account_id": %q, "id": "eu.large", "amount": 19000}}`, accountIDs[0]), func(string) {})
	r.runFor(100 * time.Millisecond)
	latency := measureWithdrawal()
	knownbugs.ExpectFailure(t, "stalled-borrow-blocks-local-debits", func(t require.TestingT) { require.Less(t, latency, 30*time.Millisecond) })
}
