package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
)

func TestSnapshotsAndSessionReadsCountNoOverdueHoldInAMassExpiry(t *testing.T) {
	t.Parallel()
	const holdCount, timeout, step = 6000, 10 * time.Second, 100 * time.Millisecond
	f := startAPIFixture(t, "us", "eu", useOneShard)
	createHold := func(accountID string, index int) *pb.Operation {
		return &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
			AccountId: accountID, Id: fmt.Sprint("us.hold-", index), To: "us.shop", Amount: 1, Timeout: durationpb.New(timeout),
		}}}
	}
	for _, accountID := range []string{"us.shop", "us.bulk", "us.a", "us.b", "us.c"} {
		f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 100000}`, accountID))
	}
	var holds []*pb.Operation
	for index := range holdCount {
		holds = append(holds, createHold("us.bulk", index))
	}
	f.confirmOperations(regionUS, holds...)
	f.confirmOperations(regionUS, createHold("us.a", 0), createHold("us.b", 0), createHold("us.c", 0))
	for endTime := f.now + timeout + 3*step; f.now < endTime; f.runFor(step) { // Payments make the expiry paced.
		f.confirmWrites(regionUS, fmt.Sprintf(`deposit {account_id: "us.shop" id: %q amount: 1}`, f.mintOrderedID(regionUS)))
	}

	session := executeRead(f, regionUS, &pb.GetAccountRequest{Id: "us.a", Consistency: pb.Consistency_session},
		(*server.Converter).ConvertGetAccount, (*server.Converter).RenderAccount)
	snapshot := executeRead(f, regionUS, &pb.BatchGetAccountsRequest{Ids: []string{"us.b", "us.c"}},
		(*server.Converter).ConvertBatchGetAccounts, (*server.Converter).RenderAccounts)
	require.Greater(t, f.regions[regionUS].servers[0].process.host.GetLedger(0).Holds.CountOpenHolds(), holdCount/8, "the other holds are still open")
	require.Equal(t, []string{"0", "0", "0"}, []string{session.Held, snapshot.Accounts[0].Held, snapshot.Accounts[1].Held})
}

func TestRegionThatRestartsWhileCutOffConfirmsOnlyExcessCapturesAfterTheDeadline(t *testing.T) {
	t.Parallel()
	const timeout = 12 * time.Second
	for _, downtime := range []time.Duration{2 * time.Second, 5 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			r := startClockRun(t, 3)
			r.setBlockedCount(regionUS, 1)
			hold := r.createHold(regionUS, timeout)
			deadline := r.now + timeout
			r.restartRegion(regionUS, downtime)
			r.runFor(deadline - r.now - time.Second)
			require.Equal(t, "none", r.getOutcome(regionUS, formatCapture(hold, "us.in-time")))
			r.runFor(deadline - r.now + 300*time.Millisecond)
			require.Equal(t, "none", r.getOutcome(regionUS, fmt.Sprintf(
				`{"capture_hold": {"account_id": "us.payer", "hold_id": %q, "id": "us.excess", "amount": 1, "keep_open": true, "allow_excess": true}}`, hold)))
			for index := 0; r.now < deadline+downtime+3*time.Second; index++ {
				for _, request := range []string{
					`{"capture_hold": {"account_id": "us.payer", "hold_id": %q, "id": %q, "amount": 1}}`,
					`{"capture_hold": {"account_id": "us.payer", "hold_id": %q, "id": %q, "amount": 1, "match_any_region": true}}`,
					`{"capture_hold": {"account_id": "us.payer", "hold_id": %q, "id": %q, "payees": [{"to": "us.shop", "amount": 1}]}}`,
					`{"adjust_hold": {"account_id": "us.payer", "hold_id": %q, "id": %q, "amount": 9}}`,
				} {
					require.Contains(t, []string{"Unavailable", "hold_expired"}, r.getOutcome(regionUS, fmt.Sprintf(request, hold, r.newID(regionUS))), request)
				}
				if r.runFor(200 * time.Millisecond); index < len(r.regions[regionUS].servers) { // One of these restarts changes the leader.
					r.regions[regionUS].servers[index].cutPower()
					r.regions[regionUS].servers[index].startProcess()
					r.waitUntilRecovered()
				}
			}
		})
	}
}
