package accounts

import (
	"woodhaven.example/escrowdb/internal/base/prefetch"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// A cache miss costs more than the rest of a posting. The functions here load what the next few commands will need in
// loops of independent reads, whose misses overlap. They change no state (journal/single-machine-performance.md).

// PrefetchBatchSize is the number of accounts that are fetched from memory together.
const PrefetchBatchSize = 32

// wordsPerCacheLine is the size of a Row with five regions. Rows of any other size can span two lines.
const wordsPerCacheLine = 8

func (r Row) addToPrefetch(loads *prefetch.Batch) {
	if prefetch.AddValue(loads, &r[0]); len(r) != wordsPerCacheLine {
		prefetch.AddValue(loads, &r[len(r)-1])
	}
}

// PrefetchAccounts loads the rows of records.
func (t *Table) PrefetchAccounts(records []postings.Record) {
	var loads prefetch.Batch
	for index := range records {
		if key := records[index].Account; t.HasAccount(key) && t.stubCount == 0 {
			t.getDenseRow(key).addToPrefetch(&loads)
		} else if t.HasAccount(key) {
			t.getSparseRow(key).addToPrefetch(&loads)
		}
	}
	loads.LoadValues()
}

// VisitPrefetched loads the accounts of records, and then calls visit with each until one fails.
func (t *Table) VisitPrefetched(records []postings.Record, visit func(record *postings.Record) error) error {
	t.PrefetchAccounts(records)
	for index := range records {
		if err := visit(&records[index]); err != nil {
			return err
		}
	}
	return nil
}

// Prefetcher gathers accounts, of any ledgers, that are about to be found by ID. Its zero value is empty.
type Prefetcher struct {
	lookups [PrefetchBatchSize]prefetchedLookup
	count   int
}

type prefetchedLookup struct {
	table *Table
	hash  uint32
	key   postings.AccountKey
	found bool
}

// Add gathers an account of table, unless PrefetchBatchSize are gathered already.
func (p *Prefetcher) Add(table *Table, accountID []byte) {
	if p.count < len(p.lookups) {
		p.lookups[p.count] = prefetchedLookup{table: table, hash: hashAccountID(accountID)}
		p.count++
	}
}

// GetIDHash returns the HashID of the account that was gathered at index.
func (p *Prefetcher) GetIDHash(index int) uint32 { return shortenIDHash(p.lookups[index].hash) }

// GetCandidateKey returns, after Load, the key of the first account with the hash of the one that was gathered at index.
func (p *Prefetcher) GetCandidateKey(index int) (postings.AccountKey, bool) {
	return p.lookups[index].key, p.lookups[index].found
}

// Load loads the slots, then the rows, then the IDs of the gathered accounts, and empties p.
func (p *Prefetcher) Load() {
	var loads prefetch.Batch
	lookups := p.lookups[:p.count]
	for _, lookup := range lookups {
		lookup.table.keys.addHomeSlot(&loads, lookup.hash)
	}
	loads.LoadValues()
	for index := range lookups {
		lookup := &lookups[index]
		lookup.key, lookup.found = lookup.table.keys.find(lookup.hash, func(postings.AccountKey) bool { return true })
		if lookup.found {
			lookup.table.GetRow(lookup.key).addToPrefetch(&loads)
		}
	}
	loads.LoadValues()
	for _, lookup := range lookups {
		if lookup.found && lookup.table.findStub(lookup.key) == nil {
			prefetch.AddValue(&loads, &lookup.table.getStoredID(lookup.key, lookup.table.GetRow(lookup.key))[0])
		}
	}
	loads.LoadValues()
	p.count = 0
}

// PrefetchRows loads the rows of existing accounts.
func (t *Table) PrefetchRows(keys []postings.AccountKey) {
	var loads prefetch.Batch
	for _, key := range keys {
		t.GetRow(key).addToPrefetch(&loads)
	}
	loads.LoadValues()
}

// PrefetchKeySlots loads what FindAccount needs for the IDs of up to PrefetchBatchSize accounts, from the key start on.
func (t *Table) PrefetchKeySlots(start postings.AccountKey) {
	var buffer [PrefetchBatchSize]uint32
	hashes := buffer[:min(len(buffer), t.CountAccountsFrom(start))]
	for index := range hashes {
		hashes[index] = hashAccountID(t.getID(postings.NewAccountKey(start.GetOwner(), start.GetCounter()+index)))
	}
	t.keys.loadHomeSlots(hashes)
}
