package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The backfill takes about 6 s. One write is sent at the heal, and one after the net change has been built.
func TestDurableWriteAtAHealDoesNotWaitForTheBackfill(t *testing.T) {
	r := newClockRun(t, 2, func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 8<<10, time.Nanosecond })
	r.openAccounts()
	r.setBlockedCount(regionEU, 1)
	r.runFor(2 * time.Second)
	var deposits []*pb.Operation
	for range 4000 {
		request := &pb.DepositRequest{AccountId: "us.shop", Id: r.newID(regionUS), Amount: 1, Metadata: map[string]string{"note": strings.Repeat("x", 1000)}}
		deposits = append(deposits, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: request}})
	}
	blockingCluster{r.simulation}.Execute(regionUS, deposits)
	r.runFor(time.Second)

	const deposit = `{"deposit": {"account_id": "us.shop", "id": %q, "amount": 1, "durability": "two_regions"}}`
	r.setBlockedCount(regionEU, 0)
	r.sendText(regionUS, time.Second, deposit, "us.early")
	require.NotNil(t, r.waitForCounterIncrease("nets_applied"))
	r.awaitWrite(r.sendText(regionUS, time.Second, deposit, "us.late"))
	retry := r.awaitResult(r.sendText(regionUS, time.Second, deposit, "us.early"))
	knownbugs.ExpectFailure(t, "new-two-regions-write-waits-for-backfill", func(t require.TestingT) { require.Nil(t, retry.GetError()) })
}
