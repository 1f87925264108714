package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func formatCapture(holdID, id string) string {
	return fmt.Sprintf(`{"capture_hold": {"account_id": "us.payer", "hold_id": %q, "id": %q, "amount": 1, "keep_open": true}}`, holdID, id)
}

func TestHoldExpiresWhileItsShardHasNoQuorum(t *testing.T) {
	t.Parallel()
	for survivorIndex := range 3 {
		t.Run(fmt.Sprint(survivorIndex), func(t *testing.T) {
			r := startClockRun(t, 3)
			r.setBlockedCount(regionUS, 1)
			r.runFor(12 * time.Second)
			hold := r.createHold(regionUS, 5*time.Second)
			for index, target := range r.regions[regionUS].servers {
				if index != survivorIndex {
					target.pausedUntil = r.now + 15*time.Second
				}
			}
			// The entry of this deposit commits after the pause.
			for range 6 {
				r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 1), func(string) {})
			}
			r.runFor(16 * time.Second)
			require.Equal(t, "hold_expired", r.getOutcome(regionUS, formatCapture(hold, "us.capture")))
		})
	}
}

func TestRestartedRegionConfirmsNoCaptureThatIsOverdueByItsClock(t *testing.T) {
	r := startClockRun(t, 3)
	dueHold, longHold := r.createHold(regionUS, time.Minute), r.createHold(regionUS, 2*time.Hour)
	require.Equal(t, "none", r.getOutcome(regionUS, formatCapture(dueHold, "us.early")))
	r.setBlockedCount(regionUS, 1)
	r.restartRegion(regionUS, time.Hour)
	r.runFor(5 * time.Second)

	require.Equal(t, "Unavailable", r.getOutcome(regionUS, formatCapture(dueHold, "us.late")))
	require.Equal(t, "Unavailable", r.getOutcome(regionUS,
		fmt.Sprintf(`{"adjust_hold": {"account_id": "us.payer", "hold_id": %q, "id": "us.extension", "amount": 10, "timeout": "60s"}}`, dueHold)))
	require.Equal(t, "none", r.getOutcome(regionUS, formatCapture(dueHold, "us.early")), "a retry keeps its answer")
	require.Equal(t, "none", r.getOutcome(regionUS, formatCapture(longHold, "us.in-time")))
	require.Equal(t, "none", r.getOutcome(regionUS, formatCapture(r.createHold(regionUS, time.Minute), "us.new")), "its date lags too")
	r.requireHoldState(dueHold, pb.HoldState_open)

	r.setBlockedCount(regionUS, 0)
	r.runFor(convergenceLimit)
	require.Equal(t, "hold_expired", r.getOutcome(regionUS, formatCapture(dueHold, "us.late")))
}

func TestRestartedRegionWithAClockAheadExpiresNoHold(t *testing.T) {
	r := startClockRun(t, 3)
	hold := r.createHold(regionUS, time.Hour)
	r.setBlockedCount(regionUS, 1)
	addClockOffset(r.regions[regionUS].nodes, largeClockError)
	r.restartRegion(regionUS, time.Second)
	require.Equal(t, "Unavailable", r.getOutcome(regionUS, formatCapture(hold, "us.capture")))
	r.setBlockedCount(regionUS, 0)
	r.runFor(convergenceLimit)
	require.Equal(t, "none", r.getOutcome(regionUS, formatCapture(hold, "us.capture")))
}

func TestCaptureIsDecidedWithoutAMajorityOfRightClocks(t *testing.T) {
	r := startClockRun(t, 3)
	hold := r.createHold(regionUS, time.Hour)
	addClockOffset(r.regions[regionUS].nodes, largeClockError)
	addClockOffset(r.regions[regionEU].nodes, -largeClockError)
	r.restartRegion(regionUS, time.Second)
	r.runFor(convergenceLimit)
	outcome := r.getOutcome(regionUS, formatCapture(hold, "us.capture"))
	require.Contains(t, []string{"none", "Unavailable"}, outcome)
	knownbugs.ExpectFailure(t, "capture-needs-right-clocks", func(t require.TestingT) { require.Equal(t, "none", outcome) })
}

func TestCorrectingAClockThatIsBehindBlocksNoCapture(t *testing.T) {
	r := startClockRun(t, 3)
	r.setBlockedCount(regionSA, 1)
	addClockOffset(r.regions[regionSA].nodes, -largeClockError)
	r.runFor(time.Second)
	earlierHold := r.createHold(regionSA, time.Hour)
	addClockOffset(r.regions[regionSA].nodes, largeClockError)
	r.runFor(time.Second)
	for _, holdID := range []string{earlierHold, r.createHold(regionSA, time.Hour)} {
		require.Equal(t, "none", r.getOutcome(regionSA, formatCapture(holdID, r.newID(regionSA))))
	}
}
