package query

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

func (f *readerFixture) startAccountPage(callID uint64, cutOff cut.Timestamp) {
	operation := f.newOperation(callID)
	operation.CutOff, operation.AccountRange = &wire.CutOff{Timestamp: cutOff}, &wire.AccountRange{LastHash: math.MaxUint64}
	f.reader.ReplyWithAccounts(operation)
}

func (f *readerFixture) applyDeposits(t *testing.T, count int, amount int64) {
	var entry []byte
	for index := range count {
		entry = ledger.AppendWrite(entry, &ledger.Write{Posting: postings.Posting{
			Kind: postings.KindDeposit, AccountID: []byte("us.0"), Amount: amount,
			PaymentName: postings.NewName(fmt.Append(nil, f.Ledger.History.GetArrivalCount(), "-", index)),
		}})
	}
	require.NoError(t, f.Ledger.Apply(entry))
}

// listBalances returns the accounts of the last response.
func (f *readerFixture) listBalances() (lines []string) {
	for _, account := range f.responses[len(f.responses)-1].AccountPage.DecodeAccounts() {
		lines = append(lines, fmt.Sprint(account.Id, " ", account.Currency, " ", account.Balance))
	}
	return lines
}

func TestPastBalanceAndItsLaterPostingsMayExceedInt64(t *testing.T) {
	f := newReaderFixture(t)
	f.applyDeposits(t, 2, math.MaxInt64)
	cutOff := f.Ledger.GetClock()
	require.NoError(t, f.Ledger.Apply(appendOpening(nil, 1)))
	for callID := range uint64(2) {
		f.applyDeposits(t, 3, math.MaxInt64)
		f.startAccountPage(callID, cutOff)
		f.runTick()
		require.Equal(t, []string{"us.0 USD 18446744073709551615"}, f.listBalances())
	}
}

func TestScanOfLaterPostingsContinuesAfterAnEmptyPage(t *testing.T) {
	f := newReaderFixture(t)
	cutOff := f.Ledger.GetClock()
	f.applyDeposits(t, 2*arrivalsPerAccountStep+1, 1)
	f.startAccountPage(0, cutOff)
	require.True(t, f.reader.continueReads())
	f.Turn.Now += 600 * time.Millisecond
	require.False(t, f.reader.continueReads())
	require.Empty(t, f.listBalances())
	require.Equal(t, new(uint32(0)), f.responses[0].AccountPage.NextKey)

	f.startAccountPage(1, cutOff)
	require.False(t, f.reader.continueReads())
	require.Equal(t, []string{"us.0 USD 1"}, f.listBalances())
	require.Nil(t, f.responses[1].AccountPage.NextKey)
}

func TestFurtherCutOffEvictsNoScanInProgress(t *testing.T) {
	f := newReaderFixture(t)
	cutOff := f.Ledger.GetClock()
	f.applyDeposits(t, arrivalsPerAccountStep+100, 1)
	for index := range uint64(maxCutOffCount + 1) {
		f.startAccountPage(index, cutOff+index)
	}
	for len(f.reader.reads) > 0 {
		f.reader.continueReads()
	}
	require.Len(t, f.responses, maxCutOffCount+1)
	require.Equal(t, wire.Code_OVERLOADED, f.responses[0].Code)

	f.startAccountPage(0, cutOff+maxCutOffCount)
	f.runTick()
	require.Equal(t, []string{fmt.Sprint("us.0 USD ", 1+maxCutOffCount)}, f.listBalances())
	require.Len(t, f.reader.balanceCache, maxCutOffCount)
	f.Turn.Now += pastBalancesLifetime
	f.runTick()
	require.Empty(t, f.reader.balanceCache)
}
