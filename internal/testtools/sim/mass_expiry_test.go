package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestMassExpiryIsPacedOnlyWhileAnyRegionHasPayments(t *testing.T) {
	t.Parallel()
	const holdCount, timeout, step = 6000, 10 * time.Second, 100 * time.Millisecond
	const isIdle = -1
	for name, payingRegion := range map[string]int{"idle": isIdle, "payments in its region": regionUS, "payments in another region": regionEU} {
		t.Run(name, func(t *testing.T) {
			r := startClockRun(t, 2)
			r.requireWrite(regionUS, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": "us.funds", "amount": %d}}`, 100*holdCount)
			holds := make([]*pb.Operation, holdCount)
			for index := range holds {
				holds[index] = &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
					AccountId: "us.payer", Id: fmt.Sprint("us.hold-", index), To: "us.shop", Amount: 1, Timeout: durationpb.New(timeout),
				}}}
			}
			startTime := r.now
			blockingCluster{r.simulation}.Execute(regionUS, holds)
			fillDuration := r.now - startTime
			countOpenHolds := func() (count int) {
				for shard := range r.cluster.ShardCount {
					count += r.regions[regionUS].servers[0].process.host.GetLedger(shard).Holds.CountOpenHolds()
				}
				return count
			}
			require.Equal(t, holdCount, countOpenHolds())
			runUntil := func(endTime time.Duration) {
				for ; r.now < endTime; r.runFor(step) {
					if payingRegion != isIdle {
						r.startOperation(payingRegion, r.formatPayment("deposit", payingRegion, 1), func(string) {})
					}
				}
			}
			runUntil(startTime + fillDuration + timeout + 6*step)
			if payingRegion == isIdle {
				require.Zero(t, countOpenHolds())
				return
			}
			require.Greater(t, countOpenHolds(), holdCount/4)
			for index := holdCount - 1; index > 0; index -= holdCount / 3 {
				r.startOperation(regionUS, formatCapture(fmt.Sprint("us.hold-", index), r.newID(regionUS)), func(outcome string) { require.Equal(t, "hold_expired", outcome) })
			}
			runUntil(r.now + 3*time.Second)
			r.client.waitForCalls()
			require.Zero(t, countOpenHolds())
		})
	}
}
