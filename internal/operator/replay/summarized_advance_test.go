package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// loseFunding leaves the payer with a debt of 900, which three lost deposits of 400 repay.
func (f *ledgerFixture) loseFunding() {
	var steps []*pb.Operation
	for index := range 3 {
		steps = append(steps, newDeposit(ledgertest.Payer, fmt.Sprint("salary-", index), 400))
	}
	f.loseSteps(append(steps, newTransfer(ledgertest.Payer, "order", ledgertest.FarPayee, 1900)), holdLoss{keepsCredits: true})
	f.addLostPeriod()
	require.EqualValues(f.T, 900, f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.GetDebt(f.GetKey(ledgertest.US, ledgertest.Payer)))
}

// The second restore summarizes the advance or not, and any of its repayments. The first record lacks some of the deposits.
func TestDebtOfAnAdvanceSurvivesASummary(t *testing.T) {
	for seed := range uint64(*holdSeedCount / 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newLedgerFixture(t), rand.New(rand.NewPCG(seed, 6))
			f.loseFunding()
			record := f.record
			if random.IntN(2) == 0 {
				f.Replicate()
			}
			for index := range 3 {
				if random.IntN(2) == 0 {
					f.dropLines(fmt.Sprint("salary-", index))
				}
			}
			f.replayRecord()
			later := newDeposit(ledgertest.Payer, "a-later-deposit-whose-record-has-room-for-the-digest", 5)
			f.runSteps(later)
			f.record = slices.Concat(record, f.record[len(f.record)-2:])
			f.RestoreFromNetChanges(f.SendAsNetChanges(), random.IntN(4))
			f.addLostPeriod()
			for range 2 {
				require.Subset(t, []string{"ambiguous us.order"}, f.replayRecord())
				require.False(t, f.isRestricted())
				f.DescribeAccounts()
				f.RequireBalance(ledgertest.EU, ledgertest.Payer, 305, 0)
				f.RequireBalance(ledgertest.EU, ledgertest.FarPayee, 1900, 0)
				f.RestoreRegion(f.GetStreamLengths())
			}
		})
	}
}

// Each space between two openings has room for the debts of only a few accounts.
func TestDebtsOfManyAdvancesSurviveASummaryWithOpenings(t *testing.T) {
	const debtorCount, debt = 200, 900_000
	for _, backfilledCount := range []int{0, 7} {
		f := newLedgerFixture(t)
		getAccountID := func(prefix string, index int) string {
			return ledgertest.FindIDOnShard(fmt.Sprintf("us.%s-%d-", prefix, index), 0)
		}
		for index := range debtorCount {
			f.recordOperations(newOpening(getAccountID("debtor", index), 0))
		}
		f.Replicate()
		replica := f.GetReplica(ledgertest.US, ledgertest.Payer)
		for index := range debtorCount {
			accountID := getAccountID("debtor", index)
			f.recordOperations(newOpening(getAccountID("new", index), 0))
			timestamp := f.recordOperations(newDeposit(accountID, "a-deposit-whose-record-has-room-for-a-summary", 5)).Timestamp
			for _, posting := range []postings.Posting{
				{Kind: postings.KindDeposit, Role: postings.RoleAdvance, Amount: debt, PaymentName: postings.NewName([]byte("restore-advance"))},
				{Kind: postings.KindGrant, Amount: debt + 5, Detail: postings.AppendShareList(nil, []int64{0, debt + 5})},
			} {
				posting.Account, posting.Timestamp = f.GetKey(ledgertest.US, accountID), timestamp
				require.NoError(t, replica.AppendPosting(&posting))
			}
		}
		f.RestoreFromNetChanges(f.SendAsNetChanges(), backfilledCount)
		for index := range debtorCount {
			key := f.GetKey(ledgertest.US, getAccountID("debtor", index))
			require.EqualValues(t, debt, f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.GetDebt(key), "debtor %d", index)
		}
		require.True(t, f.isRestricted())
		var expected []string // No write of the record repays the advances.
		for index := range debtorCount {
			expected = append(expected, "unpaid_advance "+getAccountID("debtor", index))
		}
		require.ElementsMatch(t, expected, f.replayRecord())
		require.False(t, f.isRestricted())
	}
}
