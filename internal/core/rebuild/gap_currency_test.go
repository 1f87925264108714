package rebuild_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func newCurrencyOpening(accountID string, currencyIndex int) ledger.Write {
	opening := NewOpening(accountID, 0)
	code := fmt.Sprintf("Q%c%c", 'A'+currencyIndex/26, 'A'+currencyIndex%26)
	opening.Detail = postings.AppendOpeningDetail(nil, money.PackCurrency(code), nil)
	return opening
}

// Every account is opened in the gap, so the spaces between its kept records are small.
func TestGapWithManyCurrenciesIsRestored(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := NewCluster(t), rand.New(rand.NewPCG(seed, 0))
			currencyCount, nameLength := 1+random.IntN(60), 1+random.IntN(12)
			var accountIDs []string
			for index := range currencyCount {
				accountIDs = append(accountIDs, fmt.Sprint("us.m", index))
				c.RequireConfirmed(US, newCurrencyOpening(accountIDs[index], index))
			}
			c.Replicate()
			for index := range 1 + random.IntN(120) {
				accountID, merchantID, amount := fmt.Sprint("us.c", index), accountIDs[index%currencyCount], 2+random.Int64N(100_000)
				getName := func(letter string) string { return fmt.Sprintf("%*s", nameLength, letter) }
				accountIDs = append(accountIDs, accountID)
				c.RequireConfirmed(US, newCurrencyOpening(accountID, index%currencyCount), NewWrite(postings.KindDeposit, accountID, getName("d"), amount, nil))
				switch random.IntN(3) {
				case 0:
					c.RequireConfirmed(US, NewHold(accountID, getName("h"), merchantID, amount/2))
				case 1:
					c.RequireConfirmed(US, NewTransfer(accountID, getName("t"), merchantID, amount))
				default:
				}
			}
			c.RequireExactRestore(accountIDs, random.IntN(40))
		})
	}
}

func TestGapOfShortRecordsWithoutAMarkerIsRestored(t *testing.T) {
	for _, creditCount := range []int{0, 1, 2, 4} {
		require.NoError(t, buildShortReplacement(t, creditCount), "%d credits", creditCount)
	}
	err := buildShortReplacement(t, 3)
	knownbugs.ExpectFailure(t, "k18-restore-fails-summaries-do-not-fit", func(t require.TestingT) { require.NoError(t, err) })
}

// buildShortReplacement replaces a gap in which each of many accounts has one record with a name of one letter: a deposit, or one of creditCount credits.
func buildShortReplacement(t *testing.T, creditCount int) error {
	c := NewCluster(t)
	var accountIDs []string
	for index := range 40 {
		accountIDs = append(accountIDs, FindIDOnShard(fmt.Sprintf("us.%d-", index), 0))
		c.RequireConfirmed(US, newCurrencyOpening(accountIDs[index], 0))
	}
	payerID := FindIDOnShard("us.", 1)
	c.RequireConfirmed(US, newCurrencyOpening(payerID, 0), NewWrite(postings.KindDeposit, payerID, "d", 1<<60, nil))
	c.Replicate()
	lastCut, markerEnd := *c.Replicas[US][0].History.GetCut(), c.GetStreamLengths()[0]
	for index, accountID := range accountIDs {
		if amount := int64(1)<<55 + int64(index)<<40; index >= 30 && index < 30+creditCount {
			c.RequireConfirmed(US, NewTransfer(payerID, string(rune('A'+index-30)), accountID, amount))
		} else {
			c.RequireConfirmed(US, NewWrite(postings.KindDeposit, accountID, "d", amount, nil))
		}
	}
	netChange := c.SendAsNetChangesUntil(c.GetStreamLengths())[0]
	gap, err := rebuild.NewGap(US, RegionCount, netChange)
	require.NoError(t, err)
	// The backfill has delivered the marker before the payments.
	require.NoError(t, gap.RemoveRecords(c.ReadStream(US, 0)[netChange.RangeStart.Offset:markerEnd]))
	openings := rebuild.OpeningTable{}
	require.NoError(t, openings.AddRecords(c.ReadStream(US, 0)))
	_, err = gap.BuildReplacement(openings, &lastCut, c.Replicas[US][0].History.GetCut())
	return err
}
