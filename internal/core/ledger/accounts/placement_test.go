package accounts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newPlacedOpening(regions ...byte) ledger.Write {
	return NewWrite(postings.KindOpening, Alice, "", 200, postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), []int64{100, 100}, regions...))
}

func newRightsChange(name string, regions ...byte) ledger.Write {
	return NewWrite(postings.KindRightsChange, Alice, name, 0, regions)
}

func newHint(region int, amount int64, durationSeconds uint32) ledger.Write {
	return NewWrite(postings.KindHint, Alice, "", amount, postings.AppendHintDetail(nil, region, durationSeconds))
}

func formatPlacement(placement accounts.Placement) string {
	var amounts [RegionCount]any
	for _, hint := range placement.Hints {
		amounts[hint.Region] = hint.Amount - hint.SpentAmount
	}
	return fmt.Sprintf("%d %v", placement.Regions.GetRegions(), amounts)
}

// requirePlacement replicates, and checks both regions live, from an account image, and from a replay of the history.
func requirePlacement(c *Cluster, expected string) {
	c.T.Helper()
	VisitRecoveredStates(c, func(region int) {
		require.Equal(c.T, expected, formatPlacement(c.GetReplica(region, Alice).Accounts.GetPlacement(c.GetKey(region, Alice),
			c.GetReplica(region, Alice).GetClock())))
	})
}

func TestRightsRegionsAreStoredAndConverge(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, newPlacedOpening(EU, US), newPlacedOpening(EU, US))
	requirePlacement(c, "[1 0] [<nil> <nil>]")
	for _, conflicting := range []ledger.Write{newPlacedOpening(US, EU), newPlacedOpening()} {
		require.Equal(t, ledger.Conflict, c.ApplyWrites(US, conflicting)[0].Outcome)
	}

	c.RequireConfirmed(US, newRightsChange("a", US))
	c.RequireConfirmed(EU, newRightsChange("b", EU))
	requirePlacement(c, "[1] [<nil> <nil>]")
	c.RequireConfirmed(EU, newRightsChange("c", EU, US))
	c.RequireConfirmed(US, NewFreeze("f"), newRightsChange("d"), newRightsChange("a", US))
	requirePlacement(c, "[] [<nil> <nil>]")
	require.Equal(t, ledger.Conflict, c.ApplyWrites(US, newRightsChange("a", EU))[0].Outcome)
	c.RequireOutcome(US, NewWrite(postings.KindRightsChange, "us.unknown", "e", 0, nil), pb.Reason_account_not_found)
}

func TestHintsAreStoredUntilReplacedOrExpired(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, newPlacedOpening(), newHint(US, 50, 60))
	c.Replicate()
	c.RequireConfirmed(US, newHint(EU, 10, 600))
	c.RequireConfirmed(EU, newHint(EU, 0, 60))
	c.GrantRights(US, Alice, 5)
	c.RequireConfirmed(US, NewWrite(postings.KindWithdrawal, Alice, "w1", 30, nil))
	c.RequireConfirmed(EU, NewWrite(postings.KindWithdrawal, Alice, "w2", 30, nil))
	requirePlacement(c, "[] [20 0]")
	c.RequireConfirmed(US, NewWrite(postings.KindWithdrawal, Alice, "w3", 30, nil), newPlacedOpening())
	requirePlacement(c, "[] [0 0]")
	c.Now += cut.Timestamp(time.Minute)
	requirePlacement(c, "[] [<nil> <nil>]")
	c.Replicate()
	table := &c.GetReplica(US, Alice).Accounts
	require.Zero(t, table.CountHintEntries())
}

func TestNetChangeCarriesPlacementsAndAuthors(t *testing.T) {
	origin, receiver := NewShard(t, 0), NewShard(t, 1)
	change := newRightsChange("a", EU)
	change.Author = postings.AppendAuthor(nil, "operations", "")
	for _, write := range []ledger.Write{newPlacedOpening(US), change, newHint(EU, 10, 60)} {
		origin.MustApply(ledger.AppendWrite(nil, &write))
	}
	origin.ApplyNextCut(origin.GetClock(), 0)
	origin.ApplyNextCut(origin.GetClock(), 0)
	receiver.StageNetChange(origin.BuildNetChange(0), 100)
	origin.ApplyNextCut(origin.GetClock(), 0)
	receiver.ReceiveRecords(origin)
	receiver.ApplyNextCut(origin.History.GetCut().Vector[0], 0)
	require.Equal(t, 1, receiver.History.CountAppliedNetChanges())
	require.Equal(t, "[1] [<nil> 10]", formatPlacement(receiver.Accounts.GetPlacement(0, receiver.GetClock())))
	var record postings.Record
	_, err := receiver.Index.FindPayment([]byte(Alice), US, []byte("a"), &record)
	require.NoError(t, err)
	require.Equal(t, change.Author, record.Author)
}

func TestReplayedRightsChangeDoesNotUndoALaterOne(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, newPlacedOpening())
	c.Replicate()
	lost := c.LoseWrites(newRightsChange("a", US), newRightsChange("b", US, EU))
	c.RequireReplay(pb.ReplayOutcome_applied, lost[0])
	requirePlacement(c, "[0] [<nil> <nil>]")
	c.RequireConfirmed(EU, newRightsChange("c", EU))
	c.RequireReplay(pb.ReplayOutcome_applied, lost[1])
	c.RequireReplay(pb.ReplayOutcome_skipped, lost...)
	requirePlacement(c, "[1] [<nil> <nil>]")
}

func TestScanFindsSharesOutsideRightsRegions(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, newPlacedOpening(EU))
	c.Replicate()
	for region, expectedCount := range []int{US: 1, EU: 0} {
		count := 0
		require.False(t, c.Replicas[region][ids.GetShard(Alice, ShardCount)].Accounts.ScanPlacements(new(accounts.PlacementScan), 2,
			func(postings.AccountKey) { count++ }))
		require.Equal(t, expectedCount, count)
	}
}

func TestRetryUnderAnotherTokenKeepsTheFirstAuthor(t *testing.T) {
	c := NewCluster(t)
	for _, write := range []ledger.Write{newPlacedOpening(), NewWrite(postings.KindDeposit, Alice, "d", 1, nil), NewFreeze("f")} {
		for _, name := range []string{"first", "second"} {
			write.Author = postings.AppendAuthor(nil, name, "")
			tokenName, replayTokenName := postings.DecodeAuthor(c.RequireOutcome(US, write, pb.Reason_none).Author)
			require.Equal(t, [2]string{"first", ""}, [2]string{tokenName, replayTokenName})
		}
	}
}
