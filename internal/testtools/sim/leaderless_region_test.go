package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Each attempt of such a debit that reaches the borrower costs a proposal and a watch.
func TestRetriesOfADebitThatNeedsALeaderlessRegionAreNotQueued(t *testing.T) {
	t.Parallel()
	const debitCount = 20
	r := &clockRun{simulation: startAPIFixture(t, "us", "eu").simulation, t: t}
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.payer", "currency": "USD", "opening_balance": 100}}`)
	r.runFor(15 * time.Second)
	stopped := r.regions[regionEU].servers[:2]
	for _, target := range stopped {
		target.killProcess()
	}
	r.runFor(6 * time.Second)

	outcomeCounts := map[string]int{}
	var repeatDebit func(debit string)
	repeatDebit = func(debit string) {
		r.startOperation(regionUS, debit, func(outcome string) {
			if outcomeCounts[outcome]++; outcome == "Unavailable" || outcome == "DeadlineExceeded" {
				r.scheduleAfter(250*time.Millisecond, func() { repeatDebit(debit) })
			}
		})
	}
	for range debitCount {
		repeatDebit(r.formatPayment("withdraw", regionUS, 1000))
	}
	r.runFor(9 * time.Second)
	t.Logf("%d debits queued, %d visits, outcomes %v", r.sumCounter("debits_queued"), r.sumCounter("debit_visits"), outcomeCounts)
	require.EqualValues(t, debitCount, r.sumCounter("debits_queued"))
	require.Less(t, r.sumCounter("debit_visits"), uint64(15*debitCount))
	require.Equal(t, []string{"Unavailable"}, slices.Collect(maps.Keys(outcomeCounts)))

	// A retry is decided as soon as local funds cover it, or the region has a leader again.
	r.requireWrite(regionUS, pb.Reason_none, "%s", r.formatPayment("deposit", regionUS, 1000))
	r.runFor(time.Second)
	require.Equal(t, 1, outcomeCounts["none"], fmt.Sprint(outcomeCounts))
	for _, target := range stopped {
		target.startProcess()
	}
	r.runFor(5 * time.Second)
	require.Equal(t, debitCount-1, outcomeCounts["insufficient_funds"], fmt.Sprint(outcomeCounts))
}
