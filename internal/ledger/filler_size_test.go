package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
)

// shortAccountIDs are on both shards. Short IDs and names make the lost records as small as they can be.
var shortAccountIDs = []string{"us.a", "us.b", "us.c", "us.d", "us.e", "us.f", "us.g", "us.h"}

func newShortIDCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	for _, accountID := range shortAccountIDs {
		c.requireConfirmed(us, newOpening(accountID, math.MaxInt64/2, 0))
		c.requireConfirmed(us, newHold(accountID, "held", "us.a", math.MaxInt64/4))
	}
	c.replicate()
	return c
}

// requireExactRestore loses all records since the last replicate, and restores us. It then loses all but backfilledCount records
// of the filler, and restores us again.
func (c *testCluster) requireExactRestore(accountIDs []string, backfilledCount int) {
	expected := map[string]money.Sum{}
	for _, accountID := range accountIDs {
		expected[accountID] = new(c.getAccount(us, accountID)).GetBalance()
	}
	nets := c.sendAsNetsUntil(c.getStreamLengths())
	c.rebuildFromNets(nets, 0)
	c.restoreFromNets(nets, backfilledCount)
	require.Empty(c.t, c.restoreRegion(streamLengths{wholeStream, wholeStream}), "repairs of a restore without loss")
	c.describeAccounts()
	for accountID, balance := range expected {
		for region := range testRegionCount {
			require.Equal(c.t, balance, new(c.getAccount(region, accountID)).GetBalance(), "%s in region %d", accountID, region)
		}
	}
}

func TestGapOfOneDepositIsRestored(t *testing.T) {
	for nameLength := 1; nameLength <= 40; nameLength++ {
		for _, amount := range []int64{1, 128, math.MaxInt64} {
			c := newShortIDCluster(t)
			c.requireConfirmed(us, newWrite(postings.KindDeposit, "us.a", fmt.Sprintf("%0*d", nameLength, 0), amount, nil))
			c.requireExactRestore(shortAccountIDs, 0)
		}
	}
}

func TestGapOfEverySmallSizeIsRestored(t *testing.T) {
	const maxWriteCount = 24
	for seed := range uint64(1200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random, accountIDs := newShortIDCluster(t), rand.New(rand.NewPCG(seed, 0)), shortAccountIDs
			// Most seeds use few kinds, since the spare bytes of one kind would hide the lack of another.
			kinds := random.Perm(9)[:1+random.IntN(4)]
			for index := range 1 + seed%maxWriteCount {
				from, to := accountIDs[random.IntN(len(accountIDs))], accountIDs[random.IntN(len(accountIDs))]
				name, amount := string(rune('a'+index)), 1+random.Int64N(1<<(7*(1+random.IntN(8))))
				switch kinds[random.IntN(len(kinds))] {
				case 0:
					accountIDs = append(accountIDs[:len(accountIDs):len(accountIDs)], fmt.Sprint("us.", index))
					c.requireConfirmed(us, newOpening(accountIDs[len(accountIDs)-1], 0, 0))
				case 1:
					c.requireConfirmed(us, newWrite(postings.KindFreeze, "us.h", name, 0, nil))
				case 2:
					c.requireConfirmed(us, newWrite(postings.KindDeposit, from, name, amount, nil))
				case 3:
					c.applyWrites(us, newWrite(postings.KindWithdrawal, from, name, amount, nil))
				case 4:
					c.applyWrites(us, newTransfer(from, name, to, amount))
				case 5:
					c.grantRights(us, from, amount)
				case 6:
					c.applyWrites(us, newHold(from, name, to, amount))
				case 7:
					c.applyWrites(us, newCapture(from, name, "held", amount, amount%2 == 0))
				default:
					c.applyWrites(us, newVoid(from, name, "held"))
				}
			}
			c.requireExactRestore(accountIDs, random.IntN(6))
		})
	}
}
