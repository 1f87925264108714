package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// startDepositBurst sends a leader more deposits at once than its queue holds. The result counts their outcomes as they arrive.
func (r *clockRun) startDepositBurst() map[string]int {
	r.options.RouteToLeaders = true
	outcomeCounts := map[string]int{}
	for range 68_000 {
		r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 1), func(outcome string) { outcomeCounts[outcome]++ })
	}
	return outcomeCounts
}

func TestLeaderWithAFullQueueOfWritesTakesAFreeze(t *testing.T) {
	r := startClockRun(t, 1)
	outcomeCounts := r.startDepositBurst()
	require.Equal(t, "none", r.getOutcome(regionUS, `{"freeze_account": {"account_id": "us.payer", "id": "us.freeze"}}`))
	require.Positive(t, outcomeCounts["ResourceExhausted"])
}

func TestEveryDepositOfABurstIsAccepted(t *testing.T) {
	r := startClockRun(t, 1)
	outcomeCounts := r.startDepositBurst()
	r.runFor(time.Second)
	require.Positive(t, outcomeCounts["none"])
	knownbugs.ExpectFailure(t, "k30-overload-rejects-deposits", func(t require.TestingT) { require.Zero(t, outcomeCounts["ResourceExhausted"]) })
}
