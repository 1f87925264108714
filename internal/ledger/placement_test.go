package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/version"
)

func newPlacedOpening(regions ...byte) Write {
	return newWrite(postings.KindOpening, alice, "", 200, postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), []int64{100, 100}, regions...))
}

func newRightsChange(name string, regions ...byte) Write {
	return newWrite(postings.KindRightsChange, alice, name, 0, regions)
}

func newHint(region int, amount int64, durationSeconds uint32) Write {
	return newWrite(postings.KindHint, alice, "", amount, postings.AppendHintDetail(nil, region, durationSeconds))
}

func formatPlacement(placement Placement) string {
	var amounts [testRegionCount]any
	for _, hint := range placement.Hints {
		amounts[hint.Region] = hint.Amount - hint.SpentAmount
	}
	return fmt.Sprintf("%d %v", placement.Regions.GetRegions(), amounts)
}

// requirePlacement replicates, and checks both regions live, from an account image, and from a replay of the history.
func (c *testCluster) requirePlacement(expected string) {
	c.t.Helper()
	c.visitRecoveredStates(func(region int) {
		require.Equal(c.t, expected, formatPlacement(c.getReplica(region, alice).Accounts.GetPlacement(c.getKey(region, alice), c.getReplica(region, alice).GetClock())))
	})
}

func TestRightsRegionsAreStoredAndConverge(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, newPlacedOpening(eu, us), newPlacedOpening(eu, us))
	c.requirePlacement("[1 0] [<nil> <nil>]")
	for _, conflicting := range []Write{newPlacedOpening(us, eu), newPlacedOpening()} {
		require.Equal(t, Conflict, c.applyWrites(us, conflicting)[0].Outcome)
	}

	c.requireConfirmed(us, newRightsChange("a", us))
	c.requireConfirmed(eu, newRightsChange("b", eu))
	c.requirePlacement("[1] [<nil> <nil>]")
	c.requireConfirmed(eu, newRightsChange("c", eu, us))
	c.requireConfirmed(us, newFreeze("f"), newRightsChange("d"), newRightsChange("a", us))
	c.requirePlacement("[] [<nil> <nil>]")
	require.Equal(t, Conflict, c.applyWrites(us, newRightsChange("a", eu))[0].Outcome)
	c.requireOutcome(us, newWrite(postings.KindRightsChange, "us.unknown", "e", 0, nil), pb.Reason_account_not_found)
}

func TestHintsAreStoredUntilReplacedOrExpired(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, newPlacedOpening(), newHint(us, 50, 60))
	c.replicate()
	c.requireConfirmed(us, newHint(eu, 10, 600))
	c.requireConfirmed(eu, newHint(eu, 0, 60))
	c.grantRights(us, alice, 5)
	c.requireConfirmed(us, newWrite(postings.KindWithdrawal, alice, "w1", 30, nil))
	c.requireConfirmed(eu, newWrite(postings.KindWithdrawal, alice, "w2", 30, nil))
	c.requirePlacement("[] [20 0]")
	c.requireConfirmed(us, newWrite(postings.KindWithdrawal, alice, "w3", 30, nil), newPlacedOpening())
	c.requirePlacement("[] [0 0]")
	c.now += cut.Timestamp(time.Minute)
	c.requirePlacement("[] [<nil> <nil>]")
	c.replicate()
	table := &c.getReplica(us, alice).Accounts
	require.Zero(t, len(table.hints)+table.hintExpiries.Len())
}

func TestNetChangeCarriesPlacementsAndAuthors(t *testing.T) {
	origin, receiver := newTestShard(t, 0), newTestShard(t, 1)
	change := newRightsChange("a", eu)
	change.Author = postings.AppendAuthor(nil, "operations", "")
	for _, write := range []Write{newPlacedOpening(us), change, newHint(eu, 10, 60)} {
		origin.mustApply(AppendWrite(nil, &write))
	}
	origin.applyNextCut(origin.clock, 0)
	origin.applyNextCut(origin.clock, 0)
	receiver.stageNet(origin.buildNet(0), 100)
	origin.applyNextCut(origin.clock, 0)
	receiver.receiveRecords(origin)
	receiver.applyNextCut(origin.History.cut.Vector[0], 0)
	require.Equal(t, 1, receiver.History.CountAppliedNets())
	require.Equal(t, "[1] [<nil> 10]", formatPlacement(receiver.Accounts.GetPlacement(0, receiver.GetClock())))
	var record postings.Record
	_, err := receiver.Index.FindPayment([]byte(alice), us, []byte("a"), &record)
	require.NoError(t, err)
	require.Equal(t, change.Author, record.Author)
}

func TestReplayedRightsChangeDoesNotUndoALaterOne(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, newPlacedOpening())
	c.replicate()
	lost := c.loseWrites(newRightsChange("a", us), newRightsChange("b", us, eu))
	c.requireReplay(pb.ReplayOutcome_applied, lost[0])
	c.requirePlacement("[0] [<nil> <nil>]")
	c.requireConfirmed(eu, newRightsChange("c", eu))
	c.requireReplay(pb.ReplayOutcome_applied, lost[1])
	c.requireReplay(pb.ReplayOutcome_skipped, lost...)
	c.requirePlacement("[1] [<nil> <nil>]")
}

func TestScanFindsSharesOutsideRightsRegions(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, newPlacedOpening(eu))
	c.replicate()
	for region, expectedCount := range []int{us: 1, eu: 0} {
		count := 0
		require.False(t, c.replicas[region][ids.GetShard(alice, testShardCount)].Accounts.ScanPlacements(new(PlacementScan), 2, func(postings.AccountKey) { count++ }))
		require.Equal(t, expectedCount, count)
	}
}

func TestRetryUnderAnotherTokenKeepsTheFirstAuthor(t *testing.T) {
	c := newTestCluster(t)
	for _, write := range []Write{newPlacedOpening(), newWrite(postings.KindDeposit, alice, "d", 1, nil), newFreeze("f")} {
		for _, name := range []string{"first", "second"} {
			write.Author = postings.AppendAuthor(nil, name, "")
			tokenName, replayTokenName := postings.DecodeAuthor(c.requireOutcome(us, write, pb.Reason_none).Author)
			require.Equal(t, [2]string{"first", ""}, [2]string{tokenName, replayTokenName})
		}
	}
}

func TestPlacementsAndAuthorsNeedVersion4(t *testing.T) {
	deposit := newWrite(postings.KindDeposit, alice, "d", 1, nil)
	deposit.Author = postings.AppendAuthor(nil, "name", "")
	for _, write := range []Write{newPlacedOpening(us), newRightsChange("a"), newHint(us, 0, 1), deposit} {
		require.Equal(t, version.V4, GetCommandVersion(AppendWrite(nil, &write)))
	}
	require.Equal(t, version.Negotiated, GetCommandVersion(AppendWrite(nil, new(newPlacedOpening()))))
}
