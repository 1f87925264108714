package rebuild_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/ledger/replaystate"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

func TestReplacementHasTheEffectOfTheLostRecords(t *testing.T) {
	for seed := range uint64(200) {
		c, random := NewCluster(t), rand.New(rand.NewPCG(seed, 0))
		accountIDs := []string{"us.old", "eu.old"}
		c.RequireConfirmed(US, NewOpening("us.old", 500, 500))
		c.RequireConfirmed(EU, NewOpening("eu.old", 500, 500))
		c.Replicate()
		var holds []ledger.Write
		for range random.IntN(60) {
			from, to := accountIDs[random.IntN(len(accountIDs))], accountIDs[random.IntN(len(accountIDs))]
			switch amount := 1 + random.Int64N(300); random.IntN(8) {
			case 0:
				accountIDs = append(accountIDs, fmt.Sprint("us.new", len(accountIDs)))
				c.RequireConfirmed(US, NewOpening(accountIDs[len(accountIDs)-1], amount, 9))
			case 1:
				c.RequireConfirmed(US, NewWrite(postings.KindDeposit, from, c.MintName(), []int64{amount, math.MaxInt64}[seed%2], nil))
			case 2:
				c.GrantRights(US, from, amount)
			case 3:
				holds = append(holds, NewHold(from, c.MintName(), to, amount))
				c.ApplyWrites(US, holds[len(holds)-1])
			case 4:
				for _, hold := range holds {
					c.ApplyWrites(US, NewCapture(string(hold.AccountID), c.MintName(), hold.PaymentName.String(), 1+amount/8, amount%4 > 0))
				}
			case 5:
				c.ApplyCut(US)
			default:
				c.ApplyWrites(US, NewTransfer(from, c.MintName(), to, amount))
			}
		}
		netChanges, expected := c.SendAsNetChanges(), map[string]money.Sum{}
		for _, accountID := range accountIDs {
			expected[accountID] = new(c.GetAccount(US, accountID)).GetBalance()
		}
		c.RestoreFromNetChanges(netChanges, random.IntN(20))
		require.Empty(t, c.RestoreRegion(StreamLengths{WholeStream, WholeStream}), "seed %d: repairs of a second restore", seed)
		c.Now += cut.Timestamp(2 * HoldTimeout)
		c.ExpireHolds(US, 100)
		c.DescribeAccounts()
		for _, accountID := range accountIDs {
			for region := range RegionCount {
				records, err := c.GetReplica(region, accountID).Index.ListPostings(c.GetKey(region, accountID), 1, 1000)
				require.NoError(t, err)
				var entrySum money.Sum
				for _, record := range records {
					entrySum = entrySum.AddAmount(record.GetBalanceChange())
				}
				require.Equal(t, expected[accountID], entrySum, "seed %d: entries of %s in region %d", seed, accountID, region)
				require.Equal(t, expected[accountID], new(c.GetAccount(region, accountID)).GetAvailable(), "seed %d: %s", seed, accountID)
			}
		}
	}
}

func TestRestoreFromNetChangesReleasesHoldsAndRejectsOldIDs(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, append(ListOpenings(), NewHold(Payer, "before", FarPayee, 50))...)
	c.Replicate()
	transfer := NewTransfer(Payer, c.MintName(), FarPayee, 100)
	c.RequireConfirmed(US, transfer, NewCapture(Payer, "first", "before", 10, true), NewHold(Payer, "during", FarPayee, 7))
	netChanges := c.SendAsNetChanges()
	c.RequireConfirmed(US, NewCapture(Payer, "second", "before", 10, true), NewHold(Payer, "after", FarPayee, 5))
	require.Equal(t, []rebuild.Repair{
		{ID: fmt.Sprintf("us.restore-%d-0-0", c.Now), Kind: rebuild.RepairVoid, PaymentID: "us.before", AccountID: Payer},
		{ID: fmt.Sprintf("us.restore-%d-0-1", c.Now), Kind: rebuild.RepairVoid, PaymentID: "us.before", AccountID: Payer},
		{ID: fmt.Sprintf("us.restore-%d-0-2", c.Now), Kind: rebuild.RepairRelease, AccountID: Payer, Amount: 37},
	}, c.RestoreFromNetChanges(netChanges, 0))
	c.RestartReplica(US, 0)
	require.Equal(t, ledger.Summarized, c.ApplyWrites(US, transfer)[0].Outcome)
	c.RequireOutcome(US, NewCapture(Payer, "third", "before", 1, true), pb.Reason_hold_closed)
	c.RequireBalance(US, Payer, 880, 5)
	c.Now += cut.Timestamp(2 * replaystate.Version3ClockLead)
	c.RequireConfirmed(US, NewCapture(Payer, c.MintName(), "after", 5, false))
}

func TestReplayedCaptureLeavesASummarizedHoldUnknown(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, append(ListOpenings(), NewHold(Payer, "hold", FarPayee, 50))...)
	c.Replicate()
	c.RequireConfirmed(US, NewCapture(Payer, "summarized", "hold", 10, true))
	netChanges := c.SendAsNetChanges()
	lost := NewCapture(Payer, "lost", "hold", 5, true)
	lost.Answer = &ledger.Answer{Timestamp: c.Now + 1}
	c.RestoreFromNetChanges(netChanges, 0)
	require.Equal(t, pb.ReplayOutcome_applied, c.ReplayWrite(lost))

	var hold lookup.Hold
	source := c.GetReplica(US, Payer)
	_, err := source.Index.FindHold([]byte(Payer), US, []byte("hold"), &hold)
	require.NoError(t, err)
	require.True(t, source.Index.IsHoldStateUnknown(&hold))
}

func TestGapOfOnlyMarkersLeavesHoldsOpen(t *testing.T) {
	c := NewOpenedCluster(t)
	c.Replicate()
	c.RequireConfirmed(US, NewHold(Payer, "hold", FarPayee, 50))
	for range 8 {
		c.ApplyCut(US)
	}
	require.Empty(t, c.RestoreFromNetChanges(c.SendAsNetChanges(), 4))

	var hold lookup.Hold
	source := c.GetReplica(US, Payer)
	_, err := source.Index.FindHold([]byte(Payer), US, []byte("hold"), &hold)
	require.NoError(t, err)
	require.False(t, source.Index.IsHoldStateUnknown(&hold))
	c.RequireConfirmed(US, NewCapture(Payer, "capture", "hold", 50, false))
}
