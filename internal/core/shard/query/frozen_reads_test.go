package query

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
)

func TestReadsOfAnAccountWithManyFreezesArePaced(t *testing.T) {
	const readCount, readsPerTick = 1000, freezesPerTick / postings.MaxFreezesPerOrigin
	c := ledgertest.NewFundedCluster(t)
	for index := range postings.MaxFreezesPerOrigin {
		freeze := ledgertest.NewFreeze(fmt.Sprint("freeze-", index))
		freeze.RefuseAtFreezeLimit()
		c.RequireConfirmed(ledgertest.US, freeze)
	}
	f, servedCount := newReaderOf(t, c.GetReplica(ledgertest.US, ledgertest.Alice).Ledger), 0
	serve := func(*call.Operation) { servedCount++ }
	startRead := func(callID uint64, accountID string) {
		operation := f.newOperation(callID)
		if operation.Account = accountID; !f.reader.DeferAccountRead(operation, serve) {
			serve(operation)
		}
	}
	for callID := range uint64(readCount) {
		startRead(callID, ledgertest.Alice)
	}
	require.Equal(t, readsPerTick, servedCount)
	startRead(readCount-1, ledgertest.Alice)
	startRead(readCount, ledgertest.Bob)
	require.Equal(t, readsPerTick+1, servedCount, "another account does not wait")
	for range readCount / readsPerTick {
		previousCount := servedCount
		f.runTick()
		require.LessOrEqual(t, servedCount-previousCount, readsPerTick)
	}
	require.Equal(t, readCount+1, servedCount, "a repeated call is queued once")

	first, err := f.reader.describeFreezes(ledgertest.Alice)
	require.NoError(t, err)
	second, _ := f.reader.describeFreezes(ledgertest.Alice)
	require.Same(t, first[0], second[0], "a freeze is looked up once")
}
