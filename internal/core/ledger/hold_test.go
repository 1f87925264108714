package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestHeldMoneyCannotBeSpentOrGranted(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewHold(Alice, "h", Shop, 90))
	c.GrantRights(US, Alice, 100)
	c.Replicate()
	c.RequireBalance(EU, Alice, 150, 90)
	require.EqualValues(t, 60, c.GetAccount(EU, Alice).Shares[EU].Clamp())
	debit := NewTransfer(Alice, "p", Bob, 61)
	debit.Refusal = pb.Reason_insufficient_funds
	c.RequireOutcome(EU, debit, pb.Reason_insufficient_funds)
}

func TestCapturesInParts(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewHold(Alice, "h", Shop, 90))
	require.Equal(t, Shop, string(c.RequireOutcome(US, NewCapture(Alice, "a", "h", 40, true), pb.Reason_none).PayeeID))
	c.RequireBalance(US, Alice, 110, 50)
	c.RequireOutcome(US, NewCapture(Alice, "b", "h", 51, true), pb.Reason_amount_exceeds_hold)
	c.RequireConfirmed(US, NewCapture(Alice, "c", "h", 20, false))
	c.RequireOutcome(US, NewCapture(Alice, "d", "h", 1, false), pb.Reason_hold_closed)
	c.RequireOutcome(US, NewVoid(Alice, "e", "h"), pb.Reason_hold_closed)
	c.Replicate()
	c.RequireBalance(EU, Alice, 90, 0)
	c.RequireBalance(EU, Shop, 60, 0)
	require.Zero(t, c.GetReplica(US, Alice).Holds.CountOpenHolds())

	var hold lookup.Hold
	found, err := c.GetReplica(EU, Alice).Index.FindHold([]byte(Alice), US, []byte("h"), &hold)
	require.NoError(t, err)
	require.True(t, found)
	require.EqualValues(t, 30, hold.Last.GetProgress().Released)
}

func TestOnlyAConfirmedHoldCanBeCaptured(t *testing.T) {
	c := NewFundedCluster(t)
	refused := NewHold(Alice, "refused", Shop, 101)
	refused.LocalOnly = true
	c.RequireOutcome(US, refused, pb.Reason_rights_unavailable)
	c.RequireConfirmed(US, NewTransfer(Alice, "transfer", Shop, 1), NewHold(Alice, "h", Shop, 1))
	c.Replicate()
	for _, holdName := range []string{"refused", "transfer", "absent"} {
		c.RequireOutcome(US, NewCapture(Alice, "c-"+holdName, holdName, 1, false), pb.Reason_hold_not_found)
	}
	c.RequireOutcome(EU, NewVoid(Alice, "v", "h"), pb.Reason_hold_not_found)
	c.RequireOutcome(US, NewVoid("us.absent", "v", "h"), pb.Reason_hold_not_found)
}

func TestExpiryRacesWithCaptures(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewHold(Alice, "early", Shop, 30), NewHold(Alice, "late", Shop, 40), NewCapture(Alice, "a", "late", 5, true))
	target := c.GetReplica(US, Alice)
	expiries := c.AppendDueExpiries(target, nil, c.Now+cut.Timestamp(HoldTimeout), 10)
	c.ApplyEntry(target, expiries)
	c.RequireBalance(US, Alice, 145, 65)

	c.RequireConfirmed(US, NewCapture(Alice, "b", "early", 30, false))
	c.Now += cut.Timestamp(HoldTimeout)
	c.RequireOutcome(US, NewCapture(Alice, "c", "late", 5, true), pb.Reason_hold_expired)
	c.RequireBalance(US, Alice, 115, 0)
	c.ApplyEntry(target, expiries)
	c.RequireConfirmed(US, NewVoid(Alice, "d", "late"))
	c.RequireOutcome(US, NewVoid(Alice, "e", "early"), pb.Reason_hold_closed)
	c.RequireBalance(US, Alice, 115, 0)
}

func TestManyHoldsSurviveAFuzzyImageAndExpireInBatches(t *testing.T) {
	const holdCount, batchSize = 3*checkpoint.AccountsPerStep + 10, 1000
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Bob, "d", holdCount, nil))
	holds := make([]ledger.Write, holdCount)
	for index := range holds {
		holds[index] = NewHold(Bob, fmt.Sprint(index), Shop, 1)
	}
	c.ApplyWrites(US, holds...)
	target := c.GetReplica(US, Bob)
	require.NoError(t, target.Files.RunBackgroundWork())
	// The image has copied the first hold, and not yet the last.
	c.RequireConfirmed(US, NewVoid(Bob, "a", "0"), NewVoid(Bob, "b", fmt.Sprint(holdCount-1)), NewHold(Bob, "new", Shop, 1))
	for target.Files.GetImage() == nil {
		require.NoError(t, target.Files.RunBackgroundWork())
		require.NoError(t, target.Scheduler.RunAll())
	}
	c.RestartReplica(US, target.Options.Shard)

	target, c.Now = c.GetReplica(US, Bob), c.Now+cut.Timestamp(HoldTimeout)
	for remaining := holdCount - 1; remaining > 0; remaining -= batchSize {
		require.Equal(t, remaining, target.Holds.CountOpenHolds())
		c.RequireBalance(US, Bob, holdCount, int64(remaining))
		c.ExpireHolds(US, batchSize)
	}
	require.False(t, target.HasDueHold(c.Now))
	c.RequireBalance(US, Bob, holdCount, 0)
}

// BenchmarkExpireHolds opens a million holds with one deadline, and times their expiry in the leader's batch size.
func BenchmarkExpireHolds(b *testing.B) {
	const holdCount, batchSize = 1_000_000, 512
	for b.Loop() {
		b.StopTimer()
		c := NewCluster(b)
		shard := c.GetReplica(US, Bob).Options.Shard
		target := OpenReplica(b, ledger.Options{RegionCount: RegionCount, Shard: shard, ShardCount: ShardCount}, memfs.New(), nil, nil)
		c.Replicas[US][shard] = target
		c.RequireConfirmed(US, NewOpening(Bob, holdCount), NewOpening(Shop))
		for batch := range slices.Chunk(make([]ledger.Write, holdCount), batchSize) {
			for index := range batch {
				batch[index] = NewHold(Bob, fmt.Sprint(target.Holds.CountOpenHolds()+index), Shop, 1)
			}
			c.ApplyWrites(US, batch...)
			require.NoError(b, target.Scheduler.RunAll())
		}
		c.Now += cut.Timestamp(2 * HoldTimeout)
		b.StartTimer()
		for target.Holds.CountOpenHolds() > 0 {
			c.ExpireHolds(US, batchSize)
			require.NoError(b, target.Scheduler.RunAll())
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*holdCount), "ns/hold")
}
