package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShardWarnsAndThenTakesNoWriteBeforeItsHistoryIsFull(t *testing.T) {
	t.Parallel()
	f := startAPIFixture(t, "us", "eu", func(s *scenario) { s.tuning.ArrivalLimit = 32 })
	f.confirmWrites(regionUS, `create_account {id: "us.payer" currency: "USD" rights_regions: "us"}`)
	r := &clockRun{simulation: f.simulation, t: t}
	first := r.formatPayment("deposit", regionUS, 1)
	require.Equal(t, "none", r.getOutcome(regionUS, first))
	for postingCount := 2; postingCount < 30; postingCount++ {
		r.runFor(50 * time.Millisecond)
		require.Equal(t, postingCount >= 16, len(r.listAlarms(regionUS)) > 0, "%d postings", postingCount)
		require.Equal(t, "none", r.getOutcome(regionUS, r.formatPayment("deposit", regionUS, 1)))
	}
	r.runFor(time.Second)
	require.Contains(t, fmt.Sprint(r.listAlarms(regionUS)), "shard 0 has used 93 percent of its history's capacity")
	for region := range r.regions {
		require.Equal(t, "Unavailable", r.getOutcome(region, r.formatPayment("deposit", region, 1)))
	}
	require.Equal(t, "none", r.getOutcome(regionUS, first), "a retry keeps its answer")
	require.EqualValues(t, "29", r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetBalance())
}
