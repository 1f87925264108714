package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

func newNamedUnfreeze(name string, freezeOrigin int, freezeName string) Write {
	return newWrite(postings.KindUnfreeze, alice, name, 0, postings.AppendUnfreezeDetail(nil, freezeOrigin, freezeName))
}

func newUnfreezeAll(name string) Write {
	return newWrite(postings.KindUnfreezeAll, alice, name, 0, nil)
}
func newFreeze(name string) Write   { return newWrite(postings.KindFreeze, alice, name, 0, nil) }
func newUnfreeze(name string) Write { return newWrite(postings.KindUnfreeze, alice, name, 0, nil) }

// applyTimeOrdered commits write as the first release encoded it, and requires the posting that it made.
func (c *testCluster) applyTimeOrdered(region int, write Write) {
	target := c.getReplica(region, alice)
	c.applyEntry(target, append(write.AppendFields(append(c.startEntry(), commandWrite), false), 0, 0))
	var record postings.Record
	require.NoError(c.t, target.History.ReadArrival(target.History.GetArrivalCount()-1, &record))
	expected := postings.Posting{Kind: write.Kind, Timestamp: target.GetClock(), Account: c.getKey(region, alice), PaymentName: write.PaymentName}
	require.Equal(c.t, expected.AppendTo(nil), record.AppendTo(nil))
}

// visitRecoveredStates replicates, and calls check for both regions live, from an account image, and from a replay of the history.
func (c *testCluster) visitRecoveredStates(check func(region int)) {
	for index := range 25 {
		c.requireConfirmed(us, newWrite(postings.KindDeposit, alice, fmt.Sprint(c.now, index), 1, nil))
	}
	c.replicate()
	writeImage := func(region, shard int) {
		target := c.replicas[region][shard]
		for target.Files.images.current.GetStart() < target.History.GetArrivalCount() {
			require.NoError(c.t, target.Files.RunBackgroundWork())
			require.NoError(c.t, target.scheduler.RunAll())
		}
	}
	for region := range testRegionCount {
		for _, prepare := range []func(region, shard int){writeImage, c.restartReplica, c.replaceReplica} {
			prepare(region, ids.GetShard(alice, testShardCount))
			check(region)
		}
	}
}

func (c *testCluster) requireFreezes(expectedNames ...string) {
	c.t.Helper()
	c.visitRecoveredStates(func(region int) {
		freezes, err := c.getReplica(region, alice).Freezes.ListFreezes(c.getKey(region, alice))
		require.NoError(c.t, err)
		var names []string
		for _, freeze := range freezes {
			names = append(names, freeze.Name)
		}
		require.ElementsMatch(c.t, expectedNames, names)
		require.Equal(c.t, len(expectedNames) > 0, c.getAccount(region, alice).Frozen)
	})
}

func TestUnfreezeOfVersion3LiftsOnlyTheFreezesThatItsRegionHasApplied(t *testing.T) {
	for freezingRegion := range testRegionCount {
		c := newFundedCluster(t)
		c.requireConfirmed(us, newFreeze("a"))
		c.requireConfirmed(eu, newFreeze("b"))
		c.requireFreezes("a", "b")

		c.requireConfirmed(freezingRegion, newFreeze("earlier"))
		c.requireConfirmed(1-freezingRegion, newUnfreezeAll("u1"))
		c.requireFreezes("earlier")
		c.requireConfirmed(1-freezingRegion, newUnfreezeAll("u1"))
		c.requireFreezes("earlier")

		c.requireConfirmed(1-freezingRegion, newUnfreezeAll("u2"))
		c.requireConfirmed(freezingRegion, newFreeze("later"))
		c.requireFreezes("later")
		c.requireConfirmed(1-freezingRegion, newUnfreezeAll("u3"))
		c.requireFreezes()
	}
}

func TestFreezesOfTheFirstReleaseKeepTheirMeaning(t *testing.T) {
	for laterRegion := range testRegionCount {
		c := newFundedCluster(t)
		c.applyTimeOrdered(1-laterRegion, newFreeze("f1"))
		c.applyTimeOrdered(laterRegion, newUnfreezeAll("u1"))
		c.requireFreezes()

		c.requireConfirmed(1-laterRegion, newFreeze("new"))
		c.applyTimeOrdered(laterRegion, newUnfreezeAll("u2"))
		c.requireFreezes("new")

		c.applyTimeOrdered(1-laterRegion, newUnfreezeAll("u3"))
		c.applyTimeOrdered(laterRegion, newFreeze("f2"))
		for index := range 2 * blockSize {
			c.requireConfirmed(us, newWrite(postings.KindDeposit, alice, fmt.Sprint(index), 1, nil))
		}
		c.requireFreezes("new", "f2")

		c.applyTimeOrdered(1-laterRegion, newFreeze("f3"))
		c.requireConfirmed(laterRegion, newUnfreezeAll("u4"))
		c.requireFreezes("f3")
		c.requireConfirmed(laterRegion, newUnfreezeAll("u5"))
		c.requireFreezes()
	}
}

func TestFreezeOfVersion3ReplacesTheNewestAtTheLimit(t *testing.T) {
	c, expected := newFundedCluster(t), []string{"remote", "last"}
	c.requireConfirmed(eu, newFreeze("remote"))
	c.replicate()
	for index := range 2 * postings.MaxFreezesPerOrigin {
		if c.requireConfirmed(us, newFreeze(fmt.Sprint(index))); index < postings.MaxFreezesPerOrigin-1 {
			expected = append(expected, fmt.Sprint(index))
		}
	}
	c.requireConfirmed(us, newFreeze("last"))
	c.requireFreezes(expected...)
	c.requireOutcome(us, newTransfer(alice, "t", bob, 1), pb.Reason_account_frozen)
	c.requireConfirmed(us, newUnfreezeAll("u"))
	c.requireFreezes()
}

func TestUnfreezeKeepsAFirstReleaseFreezeThatItsRegionHadNotApplied(t *testing.T) {
	for unfreezingRegion := range testRegionCount {
		c := newFundedCluster(t)
		c.applyTimeOrdered(1-unfreezingRegion, newFreeze("unapplied"))
		c.applyTimeOrdered(unfreezingRegion, newFreeze("applied"))
		c.requireConfirmed(unfreezingRegion, newUnfreeze("u1"))
		c.requireFreezes("unapplied")
		c.requireConfirmed(unfreezingRegion, newUnfreeze("u2"))
		c.requireFreezes()
	}
}

func TestFreezesOfTheFirstReleaseAreLiftedSeparately(t *testing.T) {
	c := newFundedCluster(t)
	c.applyTimeOrdered(eu, newFreeze("lifted"))
	c.applyTimeOrdered(us, newUnfreezeAll("u0"))
	for _, name := range []string{"court", "card", "fraud"} {
		c.applyTimeOrdered(us, newFreeze(name))
	}
	c.requireFreezes("court", "card", "fraud")
	c.requireOutcome(us, newUnfreeze("u1"), pb.Reason_freeze_id_required)
	c.requireConfirmed(us, newNamedUnfreeze("u2", us, "fraud"))
	c.requireFreezes("court", "card")
	c.requireConfirmed(us, newNamedUnfreeze("u3", us, "court"))
	c.requireConfirmed(eu, newNamedUnfreeze("u4", us, "card"))
	c.requireFreezes()
}

func TestUnfreezeOfVersion3StillLiftsEarlierFreezesOfTheFirstRelease(t *testing.T) {
	c := newFundedCluster(t)
	c.applyTimeOrdered(eu, newFreeze("unapplied"))
	c.applyTimeOrdered(us, newFreeze("earlier"))
	c.applyTimeOrdered(us, newFreeze("latest"))
	c.requireConfirmed(us, newFreeze("listed"), newUnfreezeAll("u"))
	var record postings.Record
	_, err := c.getReplica(us, alice).Index.FindPayment([]byte(alice), us, []byte("u"), &record)
	require.NoError(t, err)
	lifted := record.GetLiftedFreezes()
	require.Len(t, lifted, 2)
	require.Equal(t, []string{"latest", "listed"}, []string{lifted[0].Name, lifted[1].Name})
	c.requireFreezes()

	// A retry after the upgrade has the same body.
	c.requireConfirmed(us, newFreeze("new"), newUnfreeze("u"))
	c.requireFreezes("new")
}

func TestUnfreezeLiftsOnlyTheNamedFreeze(t *testing.T) {
	c := newFundedCluster(t)
	c.requireConfirmed(us, newFreeze("case"))
	c.requireConfirmed(eu, newFreeze("case"), newFreeze("card"))
	c.requireFreezes("case", "case", "card")
	c.requireOutcome(us, newUnfreeze("ambiguous"), pb.Reason_freeze_id_required)
	c.requireOutcome(us, newNamedUnfreeze("unknown", us, "card"), pb.Reason_freeze_not_found)
	c.requireOutcome(us, newNamedUnfreeze("other-kind", us, "ambiguous"), pb.Reason_freeze_not_found)

	c.requireConfirmed(us, newNamedUnfreeze("u1", eu, "card"), newNamedUnfreeze("u2", eu, "case"))
	c.requireConfirmed(eu, newNamedUnfreeze("concurrent", eu, "card"))
	c.requireFreezes("case")
	c.requireConfirmed(us, newNamedUnfreeze("already-lifted", eu, "case"))
	c.requireOutcome(us, newUnfreeze("ambiguous"), pb.Reason_freeze_id_required)
	for _, changed := range []Write{newNamedUnfreeze("u2", us, "case"), newUnfreeze("u2")} {
		require.Equal(t, Conflict, c.applyWrites(us, changed)[0].Outcome)
	}
	c.requireFreezes("case")
	c.requireConfirmed(eu, newUnfreeze("only"), newUnfreeze("none"))
	c.requireFreezes()
}

func TestFreezeAtTheLimitIsRefusedAndLiftsNothing(t *testing.T) {
	c, expected := newFundedCluster(t), []string(nil)
	for index := range postings.MaxFreezesPerOrigin + 1 {
		freeze := newFreeze(fmt.Sprint(index))
		if freeze.RefuseAtFreezeLimit(); index == postings.MaxFreezesPerOrigin {
			c.requireOutcome(us, freeze, pb.Reason_too_many_freezes)
		} else {
			c.requireConfirmed(us, freeze)
			expected = append(expected, fmt.Sprint(index))
		}
	}
	c.requireFreezes(expected...)
}
