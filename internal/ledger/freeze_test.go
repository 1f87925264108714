package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ids"
)

func newFreeze(name string) Write   { return newWrite(KindFreeze, alice, name, 0, nil) }
func newUnfreeze(name string) Write { return newWrite(KindUnfreeze, alice, name, 0, nil) }

// applyTimeOrdered commits write as the first release encoded it, and requires the posting that it made.
func (c *testCluster) applyTimeOrdered(region int, write Write) {
	target := c.getReplica(region, alice)
	c.applyEntry(target, append(write.appendFields(append(c.startEntry(), commandWrite), false), 0, 0))
	var record Record
	require.NoError(c.t, target.ReadArrival(target.GetArrivalCount()-1, &record))
	expected := Posting{Kind: write.Kind, Timestamp: target.GetClock(), Account: c.getKey(region, alice), PaymentName: write.PaymentName}
	require.Equal(c.t, expected.AppendTo(nil), record.AppendTo(nil))
}

// requireFreezes replicates, and checks both regions live, from an account image, and from a replay of the history.
func (c *testCluster) requireFreezes(expectedNames ...string) {
	c.t.Helper()
	for index := range 25 {
		c.requireConfirmed(us, newWrite(KindDeposit, alice, fmt.Sprint(c.now, index), 1, nil))
	}
	c.replicate()
	writeImage := func(region, shard int) {
		target := c.replicas[region][shard]
		for target.images.current.GetStart() < target.GetArrivalCount() {
			require.NoError(c.t, target.RunBackgroundWork())
			require.NoError(c.t, target.scheduler.RunAll())
		}
	}
	for region := range testRegionCount {
		for _, prepare := range []func(region, shard int){writeImage, c.restartReplica, c.replaceReplica} {
			prepare(region, ids.GetShard(alice, testShardCount))
			freezes, err := c.getReplica(region, alice).ListFreezes(c.getKey(region, alice))
			require.NoError(c.t, err)
			var names []string
			for _, freeze := range freezes {
				names = append(names, freeze.Name)
			}
			require.ElementsMatch(c.t, expectedNames, names)
			require.Equal(c.t, len(expectedNames) > 0, c.getAccount(region, alice).Frozen)
		}
	}
}

func TestUnfreezeLiftsOnlyTheFreezesThatItsRegionHasApplied(t *testing.T) {
	for freezingRegion := range testRegionCount {
		c := newFundedCluster(t)
		c.requireConfirmed(us, newFreeze("a"))
		c.requireConfirmed(eu, newFreeze("b"))
		c.requireFreezes("a", "b")

		c.requireConfirmed(freezingRegion, newFreeze("earlier"))
		c.requireConfirmed(1-freezingRegion, newUnfreeze("u1"))
		c.requireFreezes("earlier")
		c.requireConfirmed(1-freezingRegion, newUnfreeze("u1"))
		c.requireFreezes("earlier")

		c.requireConfirmed(1-freezingRegion, newUnfreeze("u2"))
		c.requireConfirmed(freezingRegion, newFreeze("later"))
		c.requireFreezes("later")
		c.requireConfirmed(1-freezingRegion, newUnfreeze("u3"))
		c.requireFreezes()
	}
}

func TestFreezesOfTheFirstReleaseKeepTheirMeaning(t *testing.T) {
	for laterRegion := range testRegionCount {
		c := newFundedCluster(t)
		c.applyTimeOrdered(1-laterRegion, newFreeze("f1"))
		c.applyTimeOrdered(laterRegion, newUnfreeze("u1"))
		c.requireFreezes()

		c.requireConfirmed(1-laterRegion, newFreeze("new"))
		c.applyTimeOrdered(laterRegion, newUnfreeze("u2"))
		c.requireFreezes("new")

		c.applyTimeOrdered(1-laterRegion, newUnfreeze("u3"))
		c.applyTimeOrdered(laterRegion, newFreeze("f2"))
		for index := range 2 * blockSize {
			c.requireConfirmed(us, newWrite(KindDeposit, alice, fmt.Sprint(index), 1, nil))
		}
		c.requireFreezes("new", "f2")

		c.applyTimeOrdered(1-laterRegion, newFreeze("f3"))
		c.requireConfirmed(laterRegion, newUnfreeze("u4"))
		c.requireFreezes("f3")
		c.requireConfirmed(laterRegion, newUnfreeze("u5"))
		c.requireFreezes()
	}
}

func TestFreezeListIsBounded(t *testing.T) {
	c, expected := newFundedCluster(t), []string{"remote", "last"}
	c.requireConfirmed(eu, newFreeze("remote"))
	c.replicate()
	for index := range 2 * maxFreezesPerOrigin {
		if c.requireConfirmed(us, newFreeze(fmt.Sprint(index))); index < maxFreezesPerOrigin-1 {
			expected = append(expected, fmt.Sprint(index))
		}
	}
	c.requireConfirmed(us, newFreeze("last"))
	c.requireFreezes(expected...)
	c.requireOutcome(us, newTransfer(alice, "t", bob, 1), pb.Reason_account_frozen)
	c.requireConfirmed(us, newUnfreeze("u"))
	c.requireFreezes()
}
