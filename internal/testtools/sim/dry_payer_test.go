package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The payer's 1,000 are spread over the regions, so some debits borrow. Thousands of others wait for a barrier at any time.
func TestDebitsOfADryPayerCostFewVisitsEach(t *testing.T) {
	const debitsPerMillisecond, duration = 20, 600 * time.Millisecond
	r := startClockRun(t, 3)
	r.options.RouteToLeaders = true
	outcomeCounts, longestWait := map[string]int{}, time.Duration(0)
	for range duration.Milliseconds() {
		for range debitsPerMillisecond {
			sendTime := r.now
			r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 1), func(outcome string) {
				outcomeCounts[outcome]++
				longestWait = max(longestWait, r.now-sendTime)
			})
		}
		r.runFor(time.Millisecond)
	}
	r.client.waitForCalls()
	require.Equal(t, map[string]int{"none": 1000, "insufficient_funds": debitsPerMillisecond*int(duration.Milliseconds()) - 1000}, outcomeCounts)
	visitsPerDebit := float64(r.sumCounter("debit_visits")) / float64(r.sumCounter("debits_queued"))
	t.Logf("%.1f visits per debit, and the longest wait was %v", visitsPerDebit, longestWait)
	require.Less(t, visitsPerDebit, 20.0)
	require.Less(t, longestWait, 1200*time.Millisecond)
}
