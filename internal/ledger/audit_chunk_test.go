package ledger

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
)

// The rows change without postings, as they would by damage. Every audit must equal one that has no cache.
func TestRepeatedAuditsReadEveryStoredBalance(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 2)), newFingerprintLedger(5*rowsPerChunk-20)
	amounts := []money.Sum{{}, {Low: 1}, {Low: math.MaxUint32}, {Low: 1 << 32}, {Low: maxPlainShare}, {Low: math.MaxInt64}, {High: 1}}
	currencies := []money.Currency{money.PackCurrency("USD"), money.PackCurrency("EUR")}
	for round := range 30 {
		for range 200 {
			owner := random.IntN(5)
			if random.IntN(50) == 0 {
				l.Accounts.add(owner, []byte{byte(round), byte(random.Uint32()), byte(random.Uint32())}, currencies[random.IntN(2)])
			}
			key := postings.NewAccountKey(owner, l.Accounts.counts[owner]-1-random.IntN(100))
			set := l.Accounts.setShare
			if random.IntN(10) == 0 {
				set = l.Accounts.setHeld
			}
			set(key, l.Accounts.getRow(key), random.IntN(2)*4, amounts[random.IntN(len(amounts))])
		}
		audit := l.Audits.StartAudit(Snapshot{})
		audit.accountCounts[0] -= random.IntN(10) // An audit at an earlier cut has fewer accounts than the cache.
		var digest uint64
		sums := map[money.Currency]money.Sum{}
		for owner, count := range audit.accountCounts {
			for counter := range count {
				key := postings.NewAccountKey(owner, counter)
				account := l.Accounts.GetAccount(key)
				balance := account.GetBalance()
				sums[account.Currency] = sums[account.Currency].Add(balance)
				digest += postings.MixHash(postings.MixHash(xxhash.Sum64(l.Accounts.GetAccountID(key)), balance.Low), uint64(balance.High)<<16|uint64(account.Currency))
			}
		}
		result, err := audit.RunStep(math.MaxInt)
		require.NoError(t, err)
		require.Equal(t, digest, result.BalanceDigest, "round %d", round)
		require.Equal(t, sums, audit.balances.balanceSums, "round %d", round)
	}
}
