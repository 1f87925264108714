package ledger

import "woodhaven.example/escrowdb/internal/prefetch"

// A cache miss costs more than the rest of a posting. The functions here prefetch what the next few commands will need,
// so that the misses overlap. They change no state (journal/single-machine-performance.md).

// PrefetchBatchSize is the number of accounts that are fetched from memory together.
const PrefetchBatchSize = 32

// prefetchRow prefetches the row of key, if that is an account.
func (l *Ledger) prefetchRow(key AccountKey) {
	if l.accounts.contains(key) {
		prefetch.LoadValue(&l.accounts.getRow(key)[0])
	}
}

// PrefetchRows prefetches the rows of accounts.
func (l *Ledger) PrefetchRows(keys []AccountKey) {
	for _, key := range keys {
		l.prefetchRow(key)
	}
}

// visitPrefetched loads the accounts of records, and then calls visit with each until one fails.
func (l *Ledger) visitPrefetched(records []Record, visit func(record *Record) error) error {
	for index := range records {
		l.prefetchRow(records[index].Account)
	}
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
	table *accountTable
	hash  uint32
	key   AccountKey
	found bool
}

// Add gathers an account of l, unless PrefetchBatchSize are gathered already.
func (p *Prefetcher) Add(l *Ledger, accountID []byte) {
	if p.count < len(p.lookups) {
		p.lookups[p.count] = prefetchedLookup{table: &l.accounts, hash: hashAccountID(accountID)}
		l.accounts.keys.prefetchHomeSlot(p.lookups[p.count].hash)
		p.count++
	}
}

// Load prefetches the rows, then the IDs of the gathered accounts, and empties p.
func (p *Prefetcher) Load() {
	lookups := p.lookups[:p.count]
	for index := range lookups {
		lookup := &lookups[index]
		if lookup.key, lookup.found = lookup.table.keys.find(lookup.hash, func(AccountKey) bool { return true }); lookup.found {
			prefetch.LoadValue(&lookup.table.getRow(lookup.key)[0])
		}
	}
	for _, lookup := range lookups {
		if lookup.found {
			position := lookup.table.getRow(lookup.key)[2] & idPositionMask
			prefetch.LoadValue(&lookup.table.idChunks[position/idChunkSize][position%idChunkSize])
		}
	}
	p.count = 0
}

// prefetchWrites loads the accounts and index slots of writes.
func (l *Ledger) prefetchWrites(writes []Write) {
	var prefetcher Prefetcher
	var indexHashes [PrefetchBatchSize]uint64
	for index := range writes {
		prefetcher.Add(l, writes[index].AccountID)
		indexHashes[index] = newPaymentKey(shortenIDHash(prefetcher.lookups[index].hash), l.options.Region, &writes[index].PaymentName).Hash
	}
	l.index.Prefetch(indexHashes[:len(writes)])
	prefetcher.Load()
}
