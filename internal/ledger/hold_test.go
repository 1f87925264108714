package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestHeldMoneyCannotBeSpentOrGranted(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newHold(alice, "h", shop, 90))
	c.grantRights(us, alice, 100)
	c.replicate()
	c.requireBalance(eu, alice, 150, 90)
	require.EqualValues(t, 60, c.getAccount(eu, alice).Shares[eu].Clamp())
	debit := newTransfer(alice, "p", bob, 61)
	debit.Refusal = pb.Reason_insufficient_funds
	c.requireOutcome(eu, debit, pb.Reason_insufficient_funds)
}

func TestCapturesInParts(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newHold(alice, "h", shop, 90))
	require.Equal(t, shop, string(c.requireOutcome(us, newCapture(alice, "a", "h", 40, true), pb.Reason_none).PayeeID))
	c.requireBalance(us, alice, 110, 50)
	c.requireOutcome(us, newCapture(alice, "b", "h", 51, true), pb.Reason_amount_exceeds_hold)
	c.requireConfirmed(us, newCapture(alice, "c", "h", 20, false))
	c.requireOutcome(us, newCapture(alice, "d", "h", 1, false), pb.Reason_hold_closed)
	c.requireOutcome(us, newVoid(alice, "e", "h"), pb.Reason_hold_closed)
	c.replicate()
	c.requireBalance(eu, alice, 90, 0)
	c.requireBalance(eu, shop, 60, 0)
	require.Zero(t, c.getReplica(us, alice).Holds.CountOpenHolds())

	var hold Hold
	found, err := c.getReplica(eu, alice).Index.FindHold([]byte(alice), us, []byte("h"), &hold)
	require.NoError(t, err)
	require.True(t, found)
	require.EqualValues(t, 30, hold.Last.GetProgress().Released)
}

func TestOnlyAConfirmedHoldCanBeCaptured(t *testing.T) {
	c := newFundedCluster(t)
	refused := newHold(alice, "refused", shop, 101)
	refused.LocalOnly = true
	c.requireOutcome(us, refused, pb.Reason_rights_unavailable)
	c.requireConfirmed(us, newTransfer(alice, "transfer", shop, 1), newHold(alice, "h", shop, 1))
	c.replicate()
	for _, holdName := range []string{"refused", "transfer", "absent"} {
		c.requireOutcome(us, newCapture(alice, "c-"+holdName, holdName, 1, false), pb.Reason_hold_not_found)
	}
	c.requireOutcome(eu, newVoid(alice, "v", "h"), pb.Reason_hold_not_found)
	c.requireOutcome(us, newVoid("us.absent", "v", "h"), pb.Reason_hold_not_found)
}

func TestExpiryRacesWithCaptures(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newHold(alice, "early", shop, 30), newHold(alice, "late", shop, 40), newCapture(alice, "a", "late", 5, true))
	target := c.getReplica(us, alice)
	expiries := c.appendDueExpiries(target, nil, c.now+cut.Timestamp(testHoldTimeout), 10)
	c.applyEntry(target, expiries)
	c.requireBalance(us, alice, 145, 65)

	c.requireConfirmed(us, newCapture(alice, "b", "early", 30, false))
	c.now += cut.Timestamp(testHoldTimeout)
	c.requireOutcome(us, newCapture(alice, "c", "late", 5, true), pb.Reason_hold_expired)
	c.requireBalance(us, alice, 115, 0)
	c.applyEntry(target, expiries)
	c.requireOutcome(us, newVoid(alice, "d", "late"), pb.Reason_hold_expired)
	c.requireOutcome(us, newVoid(alice, "e", "early"), pb.Reason_hold_closed)
	c.requireBalance(us, alice, 115, 0)
}

func TestManyHoldsSurviveAFuzzyImageAndExpireInBatches(t *testing.T) {
	const holdCount, batchSize = 3*accountsPerStep + 10, 1000
	c := newFundedCluster(t)
	c.requireConfirmed(us, newWrite(postings.KindDeposit, bob, "d", holdCount, nil))
	holds := make([]Write, holdCount)
	for index := range holds {
		holds[index] = newHold(bob, fmt.Sprint(index), shop, 1)
	}
	c.applyWrites(us, holds...)
	target := c.getReplica(us, bob)
	require.NoError(t, target.Files.RunBackgroundWork())
	// The image has copied the first hold, and not yet the last.
	c.requireConfirmed(us, newVoid(bob, "a", "0"), newVoid(bob, "b", fmt.Sprint(holdCount-1)), newHold(bob, "new", shop, 1))
	for target.Files.images.current == nil {
		require.NoError(t, target.Files.RunBackgroundWork())
		require.NoError(t, target.scheduler.RunAll())
	}
	c.restartReplica(us, target.options.Shard)

	target, c.now = c.getReplica(us, bob), c.now+cut.Timestamp(testHoldTimeout)
	for remaining := holdCount - 1; remaining > 0; remaining -= batchSize {
		require.Equal(t, remaining, target.Holds.CountOpenHolds())
		c.requireBalance(us, bob, holdCount, int64(remaining))
		c.expireHolds(us, batchSize)
	}
	require.False(t, target.HasDueHold(c.now))
	c.requireBalance(us, bob, holdCount, 0)
}

// BenchmarkExpireHolds opens a million holds with one deadline, and times their expiry in the leader's batch size.
func BenchmarkExpireHolds(b *testing.B) {
	const holdCount, batchSize = 1_000_000, 512
	for b.Loop() {
		b.StopTimer()
		c := newTestCluster(b)
		shard := c.getReplica(us, bob).options.Shard
		target := openTestReplica(b, Options{RegionCount: testRegionCount, Shard: shard, ShardCount: testShardCount}, memfs.New(), nil, nil)
		c.replicas[us][shard] = target
		c.requireConfirmed(us, newOpening(bob, holdCount), newOpening(shop))
		for batch := range slices.Chunk(make([]Write, holdCount), batchSize) {
			for index := range batch {
				batch[index] = newHold(bob, fmt.Sprint(target.Holds.CountOpenHolds()+index), shop, 1)
			}
			c.applyWrites(us, batch...)
			require.NoError(b, target.scheduler.RunAll())
		}
		c.now += cut.Timestamp(2 * testHoldTimeout)
		b.StartTimer()
		for target.Holds.CountOpenHolds() > 0 {
			c.expireHolds(us, batchSize)
			require.NoError(b, target.scheduler.RunAll())
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*holdCount), "ns/hold")
}
