package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// By default, a balance of 15,000 stays at home.
func TestFailoverRegionServesASmallAccountWhileItsHomeIsDown(t *testing.T) {
	r := newClockRun(t, 3, func(s *scenario) { s.cluster.FailoverRegions = map[string]string{"us": "eu"} })
	r.waitUntilRecovered()
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.payer", "currency": "USD", "opening_balance": 15000}}`)
	r.runFor(time.Second)
	r.setBlockedCount(regionUS, 1)
	require.Equal(t, "none", r.getOutcome(regionEU, r.formatPayment("withdraw", regionEU, 2500)))
}
