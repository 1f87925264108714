package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// The excess debits outlast contentionDelay, so every region treats the account as overdrawn.
func TestExcessDebitsOfTheLenderStarveNoCoveredDebit(t *testing.T) {
	const balance, roundCount = 100_000_000, 100
	r := newClockRun(t, 3)
	for _, from := range r.nodes {
		for _, to := range r.nodes {
			if from.id.Region() != to.id.Region() {
				r.network.links[from.index][to.index].delay = 170 * time.Millisecond
			}
		}
	}
	r.waitUntilRecovered()
	r.requireWrite(regionUS, pb.Reason_none,
		`{"create_account": {"id": "us.payer", "currency": "USD", "opening_balance": %d, "rights_regions": ["us"]}}`, balance)
	r.runFor(3 * time.Second)
	outcomeCounts := map[string]int{}
	for round := range roundCount {
		for region := range r.regions {
			r.startOperation(region, r.formatPayment("deposit", region, 100), func(string) {})
		}
		r.startOperation(regionEU, r.formatPayment("withdraw", regionEU, 300), func(outcome string) { outcomeCounts[outcome]++ })
		if round%2 == 0 {
			r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 2*balance), func(outcome string) {
				require.Equal(t, "insufficient_funds", outcome)
			})
		}
		r.runFor(100 * time.Millisecond)
	}
	r.client.waitForCalls()
	require.Equal(t, map[string]int{"none": roundCount}, outcomeCounts)
}
