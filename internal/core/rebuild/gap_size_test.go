package rebuild_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// shortAccountIDs are on both shards. Short IDs and names make the lost records as small as they can be.
var shortAccountIDs = []string{"us.a", "us.b", "us.c", "us.d", "us.e", "us.f", "us.g", "us.h"}

func newShortIDCluster(t *testing.T) *Cluster {
	c := NewCluster(t)
	for _, accountID := range shortAccountIDs {
		c.RequireConfirmed(US, NewOpening(accountID, math.MaxInt64/2, 0))
		c.RequireConfirmed(US, NewHold(accountID, "held", "us.a", math.MaxInt64/4))
	}
	c.Replicate()
	return c
}

func TestGapOfOneDepositIsRestored(t *testing.T) {
	for nameLength := 1; nameLength <= 40; nameLength++ {
		for _, amount := range []int64{1, 128, math.MaxInt64} {
			c := newShortIDCluster(t)
			c.RequireConfirmed(US, NewWrite(postings.KindDeposit, "us.a", fmt.Sprintf("%0*d", nameLength, 0), amount, nil))
			c.RequireExactRestore(shortAccountIDs, 0)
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
					c.RequireConfirmed(US, NewOpening(accountIDs[len(accountIDs)-1], 0, 0))
				case 1:
					c.RequireConfirmed(US, NewWrite(postings.KindFreeze, "us.h", name, 0, nil))
				case 2:
					c.RequireConfirmed(US, NewWrite(postings.KindDeposit, from, name, amount, nil))
				case 3:
					c.ApplyWrites(US, NewWrite(postings.KindWithdrawal, from, name, amount, nil))
				case 4:
					c.ApplyWrites(US, NewTransfer(from, name, to, amount))
				case 5:
					c.GrantRights(US, from, amount)
				case 6:
					c.ApplyWrites(US, NewHold(from, name, to, amount))
				case 7:
					c.ApplyWrites(US, NewCapture(from, name, "held", amount, amount%2 == 0))
				default:
					c.ApplyWrites(US, NewVoid(from, name, "held"))
				}
			}
			c.RequireExactRestore(accountIDs, random.IntN(6))
		})
	}
}
