package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The payer always has at least 1,000. In eu, it takes about 13 deposits of 100 per second, and pays each out at once.
func TestSweepEndsDuringAStreamOfRemoteDepositsAndWithdrawals(t *testing.T) {
	r := startClockRun(t, 2)
	payerID := r.openPlacedAccount(regionEU, 1000)
	r.runFor(time.Second)
	// A sweep can end by chance, if its request for rights arrives between a deposit and its withdrawal.
	confirmedCount := 0
	const sweepCount = 5
	for range sweepCount {
		sweep := r.sendText(regionUS, 5*time.Second, "%s", r.formatSweep(payerID))
		for sweep.Result == nil {
			r.awaitWrite(r.sendText(regionEU, 5*time.Second, `{"deposit": {"account_id": %q, "id": %q, "amount": 100}}`, payerID, r.newID(regionEU)))
			r.awaitWrite(r.sendText(regionEU, 5*time.Second, `{"withdraw": {"account_id": %q, "id": %q, "amount": 100}}`, payerID, r.newID(regionEU)))
			r.runFor(70 * time.Millisecond)
		}
		if sweep.GetWrite().GetStatus().String() != "confirmed" {
			break
		}
		confirmedCount++
		payerID = r.openPlacedAccount(regionEU, 1000)
		r.runFor(time.Second)
	}
	knownbugs.ExpectFailure(t, "remote-deposits-starve-sweep", func(t require.TestingT) {
		require.Equal(t, sweepCount, confirmedCount)
	})
}
