package freezes_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newNamedUnfreeze(name string, freezeOrigin int, freezeName string) ledger.Write {
	return NewWrite(postings.KindUnfreeze, Alice, name, 0, postings.AppendUnfreezeDetail(nil, freezeOrigin, freezeName))
}

func newUnfreezeAll(name string) ledger.Write {
	return NewWrite(postings.KindUnfreezeAll, Alice, name, 0, nil)
}
func newUnfreeze(name string) ledger.Write {
	return NewWrite(postings.KindUnfreeze, Alice, name, 0, nil)
}

// applyTimeOrdered commits write as the first release encoded it, and requires the posting that it made.
func applyTimeOrdered(c *Cluster, region int, write ledger.Write) {
	target := c.GetReplica(region, Alice)
	const releasedWriteCommand = 2
	c.ApplyEntry(target, append(write.AppendFields(append(c.StartEntry(), releasedWriteCommand), false), 0, 0))
	var record postings.Record
	require.NoError(c.T, target.History.ReadPostingAt(target.History.GetArrivalCount()-1, &record))
	expected := postings.Posting{Kind: write.Kind, Timestamp: target.GetClock(), Account: c.GetKey(region, Alice), PaymentName: write.PaymentName}
	require.Equal(c.T, expected.AppendTo(nil), record.AppendTo(nil))
}

func requireFreezes(c *Cluster, expectedNames ...string) {
	c.T.Helper()
	VisitRecoveredStates(c, func(region int) {
		freezes, err := c.GetReplica(region, Alice).Freezes.ListFreezes(c.GetKey(region, Alice))
		require.NoError(c.T, err)
		var names []string
		for _, freeze := range freezes {
			names = append(names, freeze.Name)
		}
		require.ElementsMatch(c.T, expectedNames, names)
		require.Equal(c.T, len(expectedNames) > 0, c.GetAccount(region, Alice).Frozen)
	})
}

func TestUnfreezeOfVersion3LiftsOnlyTheFreezesThatItsRegionHasApplied(t *testing.T) {
	for freezingRegion := range RegionCount {
		c := NewFundedCluster(t)
		c.RequireConfirmed(US, NewFreeze("a"))
		c.RequireConfirmed(EU, NewFreeze("b"))
		requireFreezes(c, "a", "b")

		c.RequireConfirmed(freezingRegion, NewFreeze("earlier"))
		c.RequireConfirmed(1-freezingRegion, newUnfreezeAll("u1"))
		requireFreezes(c, "earlier")
		c.RequireConfirmed(1-freezingRegion, newUnfreezeAll("u1"))
		requireFreezes(c, "earlier")

		c.RequireConfirmed(1-freezingRegion, newUnfreezeAll("u2"))
		c.RequireConfirmed(freezingRegion, NewFreeze("later"))
		requireFreezes(c, "later")
		c.RequireConfirmed(1-freezingRegion, newUnfreezeAll("u3"))
		requireFreezes(c)
	}
}

func TestFreezesOfTheFirstReleaseKeepTheirMeaning(t *testing.T) {
	for laterRegion := range RegionCount {
		c := NewFundedCluster(t)
		applyTimeOrdered(c, 1-laterRegion, NewFreeze("f1"))
		applyTimeOrdered(c, laterRegion, newUnfreezeAll("u1"))
		requireFreezes(c)

		c.RequireConfirmed(1-laterRegion, NewFreeze("new"))
		applyTimeOrdered(c, laterRegion, newUnfreezeAll("u2"))
		requireFreezes(c, "new")

		applyTimeOrdered(c, 1-laterRegion, newUnfreezeAll("u3"))
		applyTimeOrdered(c, laterRegion, NewFreeze("f2"))
		for index := range 4 * lookup.AnchorInterval {
			c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, fmt.Sprint(index), 1, nil))
		}
		requireFreezes(c, "new", "f2")

		applyTimeOrdered(c, 1-laterRegion, NewFreeze("f3"))
		c.RequireConfirmed(laterRegion, newUnfreezeAll("u4"))
		requireFreezes(c, "f3")
		c.RequireConfirmed(laterRegion, newUnfreezeAll("u5"))
		requireFreezes(c)
	}
}

func TestFreezeOfVersion3ReplacesTheNewestAtTheLimit(t *testing.T) {
	c, expected := NewFundedCluster(t), []string{"remote", "last"}
	c.RequireConfirmed(EU, NewFreeze("remote"))
	c.Replicate()
	for index := range 2 * postings.MaxFreezesPerOrigin {
		if c.RequireConfirmed(US, NewFreeze(fmt.Sprint(index))); index < postings.MaxFreezesPerOrigin-1 {
			expected = append(expected, fmt.Sprint(index))
		}
	}
	c.RequireConfirmed(US, NewFreeze("last"))
	requireFreezes(c, expected...)
	c.RequireOutcome(US, NewTransfer(Alice, "t", Bob, 1), pb.Reason_account_frozen)
	c.RequireConfirmed(US, newUnfreezeAll("u"))
	requireFreezes(c)
}

func TestUnfreezeKeepsAFirstReleaseFreezeThatItsRegionHadNotApplied(t *testing.T) {
	for unfreezingRegion := range RegionCount {
		c := NewFundedCluster(t)
		applyTimeOrdered(c, 1-unfreezingRegion, NewFreeze("unapplied"))
		applyTimeOrdered(c, unfreezingRegion, NewFreeze("applied"))
		c.RequireConfirmed(unfreezingRegion, newUnfreeze("u1"))
		requireFreezes(c, "unapplied")
		c.RequireConfirmed(unfreezingRegion, newUnfreeze("u2"))
		requireFreezes(c)
	}
}

func TestFreezesOfTheFirstReleaseAreLiftedSeparately(t *testing.T) {
	c := NewFundedCluster(t)
	applyTimeOrdered(c, EU, NewFreeze("lifted"))
	applyTimeOrdered(c, US, newUnfreezeAll("u0"))
	for _, name := range []string{"court", "card", "fraud"} {
		applyTimeOrdered(c, US, NewFreeze(name))
	}
	requireFreezes(c, "court", "card", "fraud")
	c.RequireOutcome(US, newUnfreeze("u1"), pb.Reason_freeze_id_required)
	c.RequireConfirmed(US, newNamedUnfreeze("u2", US, "fraud"))
	requireFreezes(c, "court", "card")
	c.RequireConfirmed(US, newNamedUnfreeze("u3", US, "court"))
	c.RequireConfirmed(EU, newNamedUnfreeze("u4", US, "card"))
	requireFreezes(c)
}

func TestUnfreezeOfVersion3StillLiftsEarlierFreezesOfTheFirstRelease(t *testing.T) {
	c := NewFundedCluster(t)
	applyTimeOrdered(c, EU, NewFreeze("unapplied"))
	applyTimeOrdered(c, US, NewFreeze("earlier"))
	applyTimeOrdered(c, US, NewFreeze("latest"))
	c.RequireConfirmed(US, NewFreeze("listed"), newUnfreezeAll("u"))
	var record postings.Record
	_, err := c.GetReplica(US, Alice).Index.FindPayment([]byte(Alice), US, []byte("u"), &record)
	require.NoError(t, err)
	lifted := record.GetLiftedFreezes()
	require.Len(t, lifted, 2)
	require.Equal(t, []string{"latest", "listed"}, []string{lifted[0].Name, lifted[1].Name})
	requireFreezes(c)

	// A retry after the upgrade has the same body.
	c.RequireConfirmed(US, NewFreeze("new"), newUnfreeze("u"))
	requireFreezes(c, "new")
}

func TestUnfreezeLiftsOnlyTheNamedFreeze(t *testing.T) {
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewFreeze("case"))
	c.RequireConfirmed(EU, NewFreeze("case"), NewFreeze("card"))
	requireFreezes(c, "case", "case", "card")
	c.RequireOutcome(US, newUnfreeze("ambiguous"), pb.Reason_freeze_id_required)
	c.RequireOutcome(US, newNamedUnfreeze("unknown", US, "card"), pb.Reason_freeze_not_found)
	c.RequireOutcome(US, newNamedUnfreeze("other-kind", US, "ambiguous"), pb.Reason_freeze_not_found)

	c.RequireConfirmed(US, newNamedUnfreeze("u1", EU, "card"), newNamedUnfreeze("u2", EU, "case"))
	c.RequireConfirmed(EU, newNamedUnfreeze("concurrent", EU, "card"))
	requireFreezes(c, "case")
	c.RequireConfirmed(US, newNamedUnfreeze("already-lifted", EU, "case"))
	c.RequireOutcome(US, newUnfreeze("ambiguous"), pb.Reason_freeze_id_required)
	for _, changed := range []ledger.Write{newNamedUnfreeze("u2", US, "case"), newUnfreeze("u2")} {
		require.Equal(t, ledger.Conflict, c.ApplyWrites(US, changed)[0].Outcome)
	}
	requireFreezes(c, "case")
	c.RequireConfirmed(EU, newUnfreeze("only"), newUnfreeze("none"))
	requireFreezes(c)
}

func TestFreezeAtTheLimitIsRefusedAndLiftsNothing(t *testing.T) {
	c, expected := NewFundedCluster(t), []string(nil)
	for index := range postings.MaxFreezesPerOrigin + 1 {
		freeze := NewFreeze(fmt.Sprint(index))
		if freeze.RefuseAtFreezeLimit(); index == postings.MaxFreezesPerOrigin {
			c.RequireOutcome(US, freeze, pb.Reason_too_many_freezes)
		} else {
			c.RequireConfirmed(US, freeze)
			expected = append(expected, fmt.Sprint(index))
		}
	}
	requireFreezes(c, expected...)
}
