package audit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// The rows change without postings, as they would by damage. Every audit must equal one that has no cache.
func TestRepeatedAuditsReadEveryStoredBalance(t *testing.T) {
	const regionCount, maxPlainShare = 5, math.MaxUint64 / (config.MaxRegions * accounts.RowsPerChunk)
	random, table := rand.New(rand.NewPCG(1, 2)), accounts.NewTable(0, regionCount)
	for index := range regionCount*accounts.RowsPerChunk - 20 {
		table.Add(index%regionCount, fmt.Appendf(nil, "us.account-%d", index), 1)
	}
	auditor := NewAuditor(&table, new(history.Store))
	amounts := []money.Sum{{}, {Low: 1}, {Low: math.MaxUint32}, {Low: 1 << 32}, {Low: maxPlainShare}, {Low: math.MaxInt64}, {High: 1}}
	currencies := []money.Currency{money.PackCurrency("USD"), money.PackCurrency("EUR")}
	for round := range 30 {
		for range 200 {
			owner := random.IntN(5)
			if random.IntN(50) == 0 {
				table.Add(owner, []byte{byte(round), byte(random.Uint32()), byte(random.Uint32())}, currencies[random.IntN(2)])
			}
			key := postings.NewAccountKey(owner, table.GetCounts()[owner]-1-random.IntN(100))
			set := table.SetStoredShare
			if random.IntN(10) == 0 {
				set = table.SetHeld
			}
			set(key, table.GetRow(key), random.IntN(2)*4, amounts[random.IntN(len(amounts))])
		}
		audit := auditor.StartAudit(Snapshot{})
		audit.accountCounts[0] -= random.IntN(10) // An audit at an earlier cut has fewer accounts than the cache.
		var digest uint64
		sums := map[money.Currency]money.Sum{}
		for owner, count := range audit.accountCounts {
			for counter := range count {
				key := postings.NewAccountKey(owner, counter)
				account := table.GetAccount(key)
				balance := account.GetBalance()
				sums[account.Currency] = sums[account.Currency].Add(balance)
				digest += postings.MixHash(postings.MixHash(xxhash.Sum64(table.GetAccountID(key)), balance.Low), uint64(balance.High)<<16|uint64(account.Currency))
			}
		}
		result, err := audit.RunStep(math.MaxInt)
		require.NoError(t, err)
		require.Equal(t, digest, result.BalanceDigest, "round %d", round)
		require.Equal(t, sums, audit.balances.BalanceSums, "round %d", round)
	}
}
