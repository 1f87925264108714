package rebuild_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

func TestRepeatedWritesReproduceTheLostState(t *testing.T) {
	for name, payments := range ListRepeatedWrites() {
		writes := append(ListOpenings(), payments...)
		for survivingCount := range writes {
			t.Run(fmt.Sprintf("%s/%d", name, survivingCount), func(t *testing.T) {
				c := NewCluster(t)
				c.RequireConfirmed(US, writes[:survivingCount]...)
				lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
				c.RequireConfirmed(US, writes[survivingCount:]...)
				c.RestoreRegion(lengths)
				c.RestartReplica(US, 0)
				c.RequireConfirmed(US, writes...)
				c.RequireConfirmed(US, writes...)

				reference := NewCluster(t)
				reference.RequireConfirmed(US, writes...)
				require.Equal(t, reference.DescribeAccounts(Payer, NearPayee, FarPayee), c.DescribeAccounts(Payer, NearPayee, FarPayee))
				c.Now += cut.Timestamp(2 * HoldTimeout)
				c.ExpireHolds(US, 10)
				require.Zero(t, c.GetAccount(US, Payer).Held)
				require.Zero(t, c.GetReplica(US, Payer).Holds.CountOpenHolds())
			})
		}
	}
}

// Openings and deposits come first, since a retry that lacks funds is refused for good.
func TestRepeatsThatAreLostAgainPayOnce(t *testing.T) {
	writes, payments := ListOpenings(), ListRepeatedWrites()
	for _, name := range []string{"funding", "transfer", "several payees", "final capture", "void", "refund", "open capture"} {
		writes = append(writes, payments[name]...)
	}
	reference := NewCluster(t)
	reference.RequireConfirmed(US, writes...)
	expected := reference.DescribeAccounts(Payer, NearPayee, FarPayee)
	for seed := range uint64(100) {
		c, random := NewCluster(t), rand.New(rand.NewPCG(seed, 0))
		for range 3 {
			sentCount := random.IntN(len(writes) + 1)
			survivingCount := random.IntN(sentCount + 1)
			c.RequireConfirmed(US, writes[:survivingCount]...)
			lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
			c.RequireConfirmed(US, writes[survivingCount:sentCount]...)
			c.RestoreRegion(lengths)
		}
		c.RequireConfirmed(US, writes...)
		require.Equal(t, expected, c.DescribeAccounts(Payer, NearPayee, FarPayee), "seed %d", seed)
	}
}

func TestRepeatedHoldKeepsItsCaptures(t *testing.T) {
	hold, capture := NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "first", "hold", 30, true)
	c := LoseShardDuring(t, hold, capture)
	c.RequireConfirmed(US, hold)
	c.RequireOutcome(US, NewCapture(Payer, "second", "hold", 21, true), pb.Reason_amount_exceeds_hold)
	c.RequireConfirmed(US, NewCapture(Payer, "third", "hold", 20, true))
	c.RequireBalance(US, FarPayee, 150, 0)
}

func TestHoldRepeatedAfterItsFinalCaptureStaysClosed(t *testing.T) {
	hold, capture := NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "first", "hold", 30, false)
	c := LoseShardDuring(t, hold, capture)
	c.RequireConfirmed(US, capture, hold, hold, capture)
	c.RequireOutcome(US, NewCapture(Payer, "second", "hold", 1, true), pb.Reason_hold_closed)
	c.RequireBalance(US, Payer, 970, 0)
	require.Zero(t, c.GetReplica(US, Payer).Holds.CountOpenHolds())
}

func TestLostRefundLeavesTheRemainderRefundable(t *testing.T) {
	c := LoseShardDuring(t, ListRepeatedWrites()["refund"]...)
	c.RequireOutcome(US, NewRefund(Payer, "r2", FarPayee, "sale", 40, 26), pb.Reason_amount_exceeds_payment)
	c.RequireConfirmed(US, NewRefund(Payer, "r3", FarPayee, "sale", 40, 25))
}

func TestRepeatThatContradictsTheSurvivingPartIsAConflict(t *testing.T) {
	c := LoseShardDuring(t, NewSplitTransfer(7, 11), NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "c", "hold", 30, true))
	requireConflicts := func(writes ...ledger.Write) {
		for index, result := range c.ApplyWrites(US, writes...) {
			require.Equal(t, ledger.Conflict, result.Outcome, "write %d", index)
		}
	}
	requireConflicts(NewSplitTransfer(7, 12), NewTransfer(Payer, "split", NearPayee, 7), NewHold(Payer, "hold", FarPayee, 29),
		NewHold(Payer, "hold", NearPayee, 50), NewCapture(Payer, "c", "hold", 31, true), NewTransfer(Payer, "c", FarPayee, 30))
	c.RequireConfirmed(US, NewSplitTransfer(7, 11), NewHold(Payer, "hold", FarPayee, 50))
	requireConflicts(NewSplitTransfer(8, 11), NewHold(Payer, "hold", FarPayee, 51))
}

func TestRestoreAdoptsTheLostCutThatOpenedAPayee(t *testing.T) {
	c, remotePayee := NewCluster(t), FindIDOnShard("eu.payee", 1)
	c.RequireConfirmed(US, NewOpening(Payer, 100))
	c.RequireConfirmed(EU, NewOpening(remotePayee, 0, 5))
	next, lost := cut.Cut{Number: 1, Vector: c.ApplyCut(EU)}, c.Replicas[US][1]
	rebuilder := rebuild.Rebuilder{Ledger: lost.Ledger}
	require.NoError(t, rebuilder.ReplayRecords(EU, c.ReadStream(EU, 1)))
	c.ApplyEntry(lost, ledger.AppendCut(nil, &next, RegionCount))
	c.RequireConfirmed(US, NewTransfer(Payer, "a", remotePayee, 30))
	c.RestoreRegion(StreamLengths{WholeStream, 0})
	c.DescribeAccounts()
	c.RequireBalance(EU, remotePayee, 35, 0)
}
