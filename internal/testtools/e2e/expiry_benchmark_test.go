package e2e

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// expiryRegion is a client of one region, with accounts there.
type expiryRegion struct {
	*client.Client
	name                string
	payerIDs, holderIDs []string
	lastHoldID          string
}

func openExpiryRegion(b *testing.B, name string) *expiryRegion {
	const accountCount = 256
	ledger, err := client.New(loadBenchmarkEndpoints(b), client.Options{Region: name, Timeout: time.Minute})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, ledger.Close()) })
	var accountIDs []string
	for range 2 * accountCount {
		accountIDs = append(accountIDs, ledger.MintID())
		_, err := ledger.CreateAccount(b.Context(), accountIDs[len(accountIDs)-1], "USD", 1<<40)
		require.NoError(b, err)
	}
	return &expiryRegion{Client: ledger, name: name, payerIDs: accountIDs[:accountCount], holderIDs: accountIDs[accountCount:]}
}

// createHolds makes at least count holds that are due at deadline. The last one is on the first of holderIDs.
func (r *expiryRegion) createHolds(b *testing.B, count int, deadline time.Time) error {
	const batchSize = 2048
	for ; count > 0; count -= batchSize {
		operations := make([]*pb.Operation, batchSize)
		for index := range operations {
			r.lastHoldID = r.MintID()
			operations[index] = &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
				AccountId: r.holderIDs[(index+1)%len(r.holderIDs)], Id: r.lastHoldID, To: r.payerIDs[0], Amount: 1, Timeout: durationpb.New(time.Until(deadline)),
			}}}
		}
		if _, errs := submitAll(b.Context(), r.Client, operations); errors.Join(errs...) != nil {
			return errors.Join(errs...)
		}
	}
	return nil
}

func (r *expiryRegion) waitForExpiry(b *testing.B) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		snapshot, err := r.BatchGetAccounts(b.Context(), r.holderIDs)
		require.NoError(b, err)
		if !slices.ContainsFunc(snapshot, func(account *pb.Account) bool { return account.GetHeld() != "0" }) {
			return
		}
	}
}

// measureTransfers sends rate transfers per second in each region, in an open loop, while run runs. It reports each region's share within 30 ms.
func measureTransfers(b *testing.B, phase string, regions []*expiryRegion, rate int, run func()) {
	var senders sync.WaitGroup
	var isFinished atomic.Bool
	for _, region := range regions {
		if rate == 0 {
			break
		}
		senders.Go(func() {
			var calls sync.WaitGroup
			var onTimeCount atomic.Int64
			count := 0
			for start := time.Now(); !isFinished.Load(); count++ {
				dueTime := start.Add(time.Duration(count) * time.Second / time.Duration(rate))
				time.Sleep(time.Until(dueTime))
				payerID, payeeID := region.payerIDs[count%len(region.payerIDs)], region.payerIDs[(count+1)%len(region.payerIDs)]
				calls.Go(func() {
					if _, err := region.Transfer(b.Context(), payerID, payeeID, 1); assert.NoError(b, err) && time.Since(dueTime) <= 30*time.Millisecond {
						onTimeCount.Add(1)
					}
				})
			}
			calls.Wait()
			b.ReportMetric(float64(onTimeCount.Load())/float64(count), region.name+"-on-time-"+phase)
		})
	}
	run()
	isFinished.Store(true)
	senders.Wait()
}

func readCountVariable(b *testing.B, name string) int {
	count, err := strconv.Atoi(os.Getenv(name))
	require.NoError(b, err, name)
	return count
}

// BenchmarkMassExpiry runs once, on the cluster that scripts/bench-history.sh starts. It lets the holds of the first regions expire at one
// instant, and reports their rate, and the transfers of all regions before and meanwhile.
func BenchmarkMassExpiry(b *testing.B) {
	const minHoldRate, baselineDuration = 40_000, 10 * time.Second
	var regions []*expiryRegion
	for _, name := range loadBenchmarkEndpoints(b).ListRegions() {
		regions = append(regions, openExpiryRegion(b, name))
	}
	holdCount, rate := readCountVariable(b, "ESCROWDB_HOLD_COUNT"), readCountVariable(b, "ESCROWDB_TRANSFER_RATE")
	holdRegions := regions[:readCountVariable(b, "ESCROWDB_HOLD_REGION_COUNT")]
	deadline := time.Now().Add(time.Duration(holdCount)*time.Second/minHoldRate + baselineDuration + 3*time.Second)
	var creators errgroup.Group
	for _, region := range holdRegions {
		creators.Go(func() error { return region.createHolds(b, holdCount/len(holdRegions), deadline) })
	}
	require.NoError(b, creators.Wait())
	require.Greater(b, time.Until(deadline), baselineDuration, "the cluster took under %d holds per second", minHoldRate)

	time.Sleep(time.Until(deadline) - baselineDuration)
	measureTransfers(b, "before", regions, rate, func() { time.Sleep(time.Until(deadline)) })
	measureTransfers(b, "during", regions, rate, func() {
		if rate > 0 {
			time.Sleep(time.Second)
			_, err := regions[0].CaptureHold(b.Context(), regions[0].holderIDs[0], regions[0].lastHoldID, 1)
			require.ErrorContains(b, err, pb.Reason_hold_expired.String())
		}
		for _, region := range holdRegions {
			region.waitForExpiry(b)
		}
		b.ReportMetric(float64(holdCount)/time.Since(deadline).Seconds(), "expiries/s")
	})
}
