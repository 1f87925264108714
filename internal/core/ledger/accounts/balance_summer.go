package accounts

import (
	"math"
	"runtime"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// maxPlainShare keeps the sum of a chunk's shares within 64 bits.
const maxPlainShare = math.MaxUint64 / (config.MaxRegions * RowsPerChunk)

// digestCache holds the digest that the first rows of a chunk have with the given balances.
//
// Hashing an account costs several times as much as reading its row. So an audit reads every stored balance, but hashes only
// those that differ from the cache. No write needs to invalidate it, and it cannot hide a damaged balance (journal/audit-cost.md).
type digestCache struct {
	balances []uint32
	digest   uint64
	// foreignCount rows have the balance 0, and no part in digest.
	foreignCount int
}

// getDigestCache returns the cache of a chunk, with the balances of exactly its first rowCount rows. Stubs have none.
func (t *Table) getDigestCache(owner, chunk, rowCount int) *digestCache {
	for len(t.digestCaches[owner]) <= chunk {
		t.digestCaches[owner] = append(t.digestCaches[owner], digestCache{})
	}
	cache := &t.digestCaches[owner][chunk]
	if len(cache.balances) > rowCount || cache.balances == nil {
		*cache = digestCache{balances: make([]uint32, 0, rowCount)}
	}
	for len(cache.balances) < rowCount {
		key := postings.NewAccountKey(owner, chunk*RowsPerChunk+t.stubChunks[owner][chunk].findPosition(len(cache.balances)))
		account := t.GetRow(key)
		if t.IsForeign(key) {
			clear(account[rowHeaderWords:]) // The row then takes the fast path.
			cache.balances, cache.foreignCount = append(cache.balances, 0), cache.foreignCount+1
			continue
		}
		balance, _ := account.sumShares()
		cache.balances = append(cache.balances, uint32(balance))
		cache.digest += hashBalance(xxhash.Sum64(t.getID(key)), account.GetCurrency(), money.Sum{Low: uint64(uint32(balance))})
	}
	return cache
}

// hashBalance leaves the shares out of the digest, since rights may move while balances agree.
func hashBalance(idHash uint64, currency money.Currency, balance money.Sum) uint64 {
	return postings.MixHash(postings.MixHash(idHash, balance.Low), uint64(balance.High)<<16|uint64(currency))
}

// sumShares returns the wrapping sum and the bitwise OR of the share words.
func (r Row) sumShares() (sum, union uint64) {
	for _, word := range r[rowHeaderWords:] {
		sum, union = sum+word, union|word
	}
	return sum, union
}

// sumPlainRows sums the first rows of words while they have currency, the cached balance, no held amount and no posting
// after floor. It returns their number.
func sumPlainRows(words []uint64, rowWords int, cached []uint32, currency money.Currency, floor uint64) (total uint64, count int) {
	const plainMask = math.MaxUint16<<heldMaskShift | math.MaxUint16<<currencyShift
	plainWord := uint64(currency) << currencyShift
	if rowWords == 8 { // Unrolled for five regions, which halves the time.
		for ; count < len(cached) && len(words) >= 8; count, words = count+1, words[8:] {
			balance, union := words[3]+words[4]+words[5]+words[6]+words[7], words[3]|words[4]|words[5]|words[6]|words[7]
			if balance != uint64(cached[count]) || union > maxPlainShare || words[2]&plainMask != plainWord || words[0]&linkMask > floor {
				break
			}
			total += balance
		}
		return total, count
	}
	for ; count < len(cached); count, words = count+1, words[rowWords:] {
		balance, union := Row(words[:rowWords]).sumShares()
		if balance != uint64(cached[count]) || union > maxPlainShare || words[2]&plainMask != plainWord || words[0]&linkMask > floor {
			break
		}
		total += balance
	}
	return total, count
}

// hashCost is the cost of hashing one account, in units of reading one account's row.
const hashCost = 8

// BalanceSummer sums and hashes the balances of a table for an audit, a chunk at a time.
type BalanceSummer struct {
	table *Table
	// corrections applies to the accounts with a posting after the first floor arrivals.
	floor uint64
	// Corrections undoes the uncovered postings of accounts that are not yet visited.
	Corrections map[postings.AccountKey]money.Sum
	// BalanceSums is complete after FinishRun.
	BalanceSums map[money.Currency]money.Sum
	// runSum is the sum of the latest consecutive accounts in runCurrency, which balanceSums does not include yet.
	runCurrency   money.Currency
	runSum        money.Sum
	AccountCount  uint64
	BalanceDigest uint64
}

// NewSummer returns a summer of a snapshot that covers the first floor arrivals.
func (t *Table) NewSummer(floor uint64) BalanceSummer {
	return BalanceSummer{table: t, floor: floor, Corrections: map[postings.AccountKey]money.Sum{}, BalanceSums: map[money.Currency]money.Sum{}}
}

// AddChunk adds the rowCount accounts from start on, which starts a chunk. It returns its cost, in units of reading one row.
func (s *BalanceSummer) AddChunk(start Iterator, rowCount int) (cost int) {
	table, owner, first := s.table, start.Owner, start.Counter
	if cost = rowCount; table.IsFolding() {
		table.FoldAccounts(postings.NewAccountKey(owner, first), rowCount)
		cost += rowCount * hashCost
	}
	if len(table.digestCaches[owner]) <= first/RowsPerChunk {
		cost += rowCount * hashCost
	}
	words, stubs := table.rowChunks[owner][first/RowsPerChunk], table.stubChunks[owner][first/RowsPerChunk]
	if rowCount = stubs.countRows(rowCount); rowCount == 0 {
		return cost
	}
	cache := table.getDigestCache(owner, first/RowsPerChunk, rowCount)
	var irregular [RowsPerChunk]uint16
	currency := Row(words).GetCurrency()
	total, irregularCount := uint64(0), 0
	for index := 0; index < rowCount; index++ {
		sum, count := sumPlainRows(words[index*table.rowWords:], table.rowWords, cache.balances[index:], currency, s.floor)
		if total, index = total+sum, index+count; index < rowCount {
			irregular[irregularCount], irregularCount = uint16(index), irregularCount+1
		}
	}
	s.addBalance(currency, money.Sum{Low: total})

	touched := 0
	for _, index := range irregular[:irregularCount] { // The cache misses of the IDs overlap.
		touched += len(table.getID(postings.NewAccountKey(owner, first+stubs.findPosition(int(index)))))
	}
	runtime.KeepAlive(touched)
	for _, index := range irregular[:irregularCount] {
		s.addIrregularAccount(postings.NewAccountKey(owner, first+stubs.findPosition(int(index))), cache, &cache.balances[index])
	}
	s.AccountCount, s.BalanceDigest = s.AccountCount+uint64(rowCount-cache.foreignCount), s.BalanceDigest+cache.digest
	return cost + irregularCount*hashCost
}

// addIrregularAccount adds an account's balance, and corrects its part of cache.digest: in the cache if the balance fits there.
func (s *BalanceSummer) addIrregularAccount(key postings.AccountKey, cache *digestCache, cached *uint32) {
	if s.table.IsForeign(key) {
		return
	}
	account := s.table.GetRow(key)
	balance, currency := s.table.GetBalance(key, account), account.GetCurrency()
	if uint64(account.GetNewest()) > s.floor {
		balance = balance.Add(s.Corrections[key])
	}
	s.addBalance(currency, balance)
	if balance == (money.Sum{Low: uint64(*cached)}) {
		return
	}
	idHash := xxhash.Sum64(s.table.getID(key))
	change := hashBalance(idHash, currency, balance) - hashBalance(idHash, currency, money.Sum{Low: uint64(*cached)})
	if balance.High == 0 && balance.Low <= math.MaxUint32 {
		*cached, cache.digest = uint32(balance.Low), cache.digest+change
	} else {
		s.BalanceDigest += change
	}
}

func (s *BalanceSummer) addBalance(currency money.Currency, balance money.Sum) {
	if currency != s.runCurrency {
		s.FinishRun()
		s.runCurrency = currency
	}
	s.runSum = s.runSum.Add(balance)
}

// FinishRun adds the pending sum of the last currency to BalanceSums.
func (s *BalanceSummer) FinishRun() {
	if s.runCurrency != 0 {
		s.BalanceSums[s.runCurrency] = s.BalanceSums[s.runCurrency].Add(s.runSum)
	}
	s.runSum = money.Sum{}
}
