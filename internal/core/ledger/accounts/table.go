// Package accounts holds a shard's accounts in memory: their shares, held amounts, freezes and placements. All of it is a function of
// the history.
package accounts

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Row is an account's fixed-size state. With five regions it is one cache line.
//
//	word 0: high half of the ID's hash (12 bits) | link to the newest arrival (52 bits)
//	word 1: low half of that hash (12 bits) | number of postings (52 bits)
//	word 2: mask of the regions with a held amount (16 bits) | flags (8 bits) | currency (16 bits) | position of the ID in its chunk (24 bits)
//	word 3+r: share of region r, or wideShare
type Row []uint64

const (
	rowHeaderWords = 3
	// wideShare marks a share that exceeds int64 and is stored in Table.wideShares.
	wideShare = 1 << 63

	linkMask       = 1<<postings.LinkBits - 1
	halfHashBits   = 64 - postings.LinkBits
	currencyShift  = 24
	idPositionMask = 1<<currencyShift - 1
	// rowAnnotated means that the opening has an annotation.
	rowAnnotated = 1 << 40
	// rowHasFreezeRegister and rowHasFreezeList mean that the map of that name in Table has the account.
	rowHasFreezeRegister = 1 << 41
	rowFrozen            = 1 << 42
	rowHasFreezeList     = 1 << 43
	// rowOpenedWithRegions means that a list of rights regions follows the ID in idChunks.
	rowOpenedWithRegions = 1 << 44
	// rowHasRightsRegister and rowHasHints mean that the map of that name in Table has the account.
	rowHasRightsRegister = 1 << 45
	rowHasHints          = 1 << 46
	rowPlacementFlags    = rowOpenedWithRegions | rowHasRightsRegister | rowHasHints
	// rowClosed means that Table.closures has the account.
	rowClosed     = 1 << 47
	heldMaskShift = 48
)

// GetNewest returns the link of the account's newest posting.
func (r Row) GetNewest() postings.Link { return postings.Link(r[0] & linkMask) }

// GetCurrency returns the account's currency.
func (r Row) GetCurrency() money.Currency { return money.Currency(r[2] >> currencyShift) }

// GetPostingCount returns the length of the account's chain.
func (r Row) GetPostingCount() uint64 { return r[1] & linkMask }

// GetIDHash returns the HashID of the account's ID.
func (r Row) GetIDHash() uint32 {
	return uint32(r[0]>>postings.LinkBits<<halfHashBits | r[1]>>postings.LinkBits)
}

// setIDHash also empties the chain.
func (r Row) setIDHash(hash uint32) {
	r[0], r[1] = uint64(hash)>>halfHashBits<<postings.LinkBits, uint64(hash)<<postings.LinkBits
}

func (r Row) setNewest(newest postings.Link, postingCount uint64) {
	r[0] = r[0]&^linkMask | uint64(newest)
	r[1] = r[1]&^linkMask | postingCount
}

func hashAccountID(accountID []byte) uint32 { return uint32(xxhash.Sum64(accountID)) }

// shortenIDHash returns the part of an ID's hash that a row stores.
func shortenIDHash(hash uint32) uint32 { return hash >> 8 }

// HashID returns the row.GetIDHash of an account, which need not exist.
func HashID(accountID []byte) uint32 { return shortenIDHash(hashAccountID(accountID)) }

type shareKey struct {
	account postings.AccountKey
	region  int32
}

// RowsPerChunk is the number of rows, and of IDs, that share an allocation, so that growth never copies much.
const RowsPerChunk = 1 << 12

// Table holds a shard's accounts in memory that has no pointer per account, so that the garbage collector's
// work does not depend on their number.
type Table struct {
	region, regionCount, rowWords int
	// rowChunks and counts are indexed by owner.
	rowChunks [config.MaxRegions][][]uint64
	counts    [config.MaxRegions]int
	// idChunks is indexed like rowChunks, and holds each ID after its length.
	idChunks [config.MaxRegions][][]byte
	// addedIDSize is the total length of the IDs of the addedRowCount calls of addRow.
	addedIDSize, addedRowCount int
	// stubChunks is indexed like rowChunks. stubCount is the sum over them.
	stubChunks [config.MaxRegions][]*stubChunk
	stubCount  int
	keys       keyIndex
	// nextRebuilt is the first account that RebuildKeys has not inserted.
	nextRebuilt Iterator
	wideShares  map[shareKey]money.Sum
	// heldAmounts has no zero values.
	heldAmounts     map[shareKey]money.Sum
	freezeRegisters map[postings.AccountKey]FreezeRegister
	freezeLists     map[postings.AccountKey][]byte
	rightsRegisters map[postings.AccountKey]rightsRegister
	hints           map[postings.AccountKey][]Hint
	hintExpiries    *btree.BTreeG[hintExpiry]
	hintLog         []hintChange
	closures        closureTable
	// hasPlacements means that an account has had one of rowPlacementFlags.
	hasPlacements bool
	// TimeOrderedFreezes is the cache of listTimeOrderedFreezes.
	TimeOrderedFreezes map[postings.AccountKey][]postings.Freeze
	// digestCaches is indexed like rowChunks. Only audits use it.
	digestCaches [config.MaxRegions][]digestCache
	ownership    ownership
	folds        []fold
	// foldErr is the error of a fold, which ContinueFold returns.
	foldErr error
}

// NewTable returns the empty table of a replica in region.
func NewTable(region, regionCount int) Table {
	return Table{
		region:             region,
		regionCount:        regionCount,
		rowWords:           rowHeaderWords + regionCount,
		wideShares:         map[shareKey]money.Sum{},
		heldAmounts:        map[shareKey]money.Sum{},
		freezeRegisters:    map[postings.AccountKey]FreezeRegister{},
		freezeLists:        map[postings.AccountKey][]byte{},
		rightsRegisters:    map[postings.AccountKey]rightsRegister{},
		hints:              map[postings.AccountKey][]Hint{},
		hintExpiries:       newHintExpiries(),
		closures:           newClosureTable(),
		TimeOrderedFreezes: map[postings.AccountKey][]postings.Freeze{},
	}
}

// HasAccount reports whether key is the key of an account.
func (t *Table) HasAccount(key postings.AccountKey) bool {
	return key.GetCounter() < t.counts[key.GetOwner()]
}

// GetRow returns the row of an existing account. It may lack a net change that is not folded yet. That of a stub is a copy, which has
// only its chain and the hash of its ID.
func (t *Table) GetRow(key postings.AccountKey) Row {
	if t.stubCount > 0 {
		return t.getSparseRow(key)
	}
	return t.getDenseRow(key)
}

// getDenseRow is GetRow in a table without stubs. Unlike that, it is inlined.
func (t *Table) getDenseRow(key postings.AccountKey) Row {
	start := key.GetCounter() % RowsPerChunk * t.rowWords
	return t.rowChunks[key.GetOwner()][key.GetCounter()/RowsPerChunk][start : start+t.rowWords]
}

// getStoredID returns the bytes of the account's chunk of IDs, from the length of its own on. account is its row.
func (t *Table) getStoredID(key postings.AccountKey, account Row) []byte {
	return t.idChunks[key.GetOwner()][key.GetCounter()/RowsPerChunk][account[2]&idPositionMask:]
}

// getID returns nil for a stub.
func (t *Table) getID(key postings.AccountKey) []byte {
	var stored []byte
	switch {
	case t.stubCount == 0:
		stored = t.getStoredID(key, t.getDenseRow(key))
	case t.findStub(key) == nil:
		stored = t.getStoredID(key, t.getSparseRow(key))
	default:
		return nil
	}
	return stored[1 : 1+int(stored[0])]
}

// FindAccount returns the key of the account with the given ID.
func (t *Table) FindAccount(accountID []byte) (postings.AccountKey, bool) {
	return t.keys.find(hashAccountID(accountID), func(key postings.AccountKey) bool { return bytes.Equal(t.getID(key), accountID) })
}

// GetNextKey returns the key that add will assign next.
func (t *Table) GetNextKey(owner int) postings.AccountKey {
	return postings.NewAccountKey(owner, t.counts[owner])
}

// Add creates an account with no postings.
func (t *Table) Add(owner int, accountID []byte, currency money.Currency) {
	t.keys.insert(t.addRow(owner, accountID, currency))
}

func (t *Table) takeNextKey(owner int) postings.AccountKey {
	key := t.GetNextKey(owner)
	if t.counts[owner]++; key.GetCounter()%RowsPerChunk == 0 {
		t.addChunk(owner)
	}
	return key
}

// addRow is add without making the account findable by ID.
func (t *Table) addRow(owner int, accountID []byte, currency money.Currency) (hash uint32, key postings.AccountKey) {
	key = t.takeNextKey(owner)
	rows := &t.rowChunks[owner][key.GetCounter()/RowsPerChunk]
	*rows = append(*rows, make([]uint64, t.rowWords)...)

	idChunk := &t.idChunks[owner][key.GetCounter()/RowsPerChunk]
	hash = hashAccountID(accountID)
	account := t.GetRow(key)
	account.setIDHash(shortenIDHash(hash))
	account[2] = uint64(currency)<<currencyShift | uint64(len(*idChunk))
	*idChunk = append(append(*idChunk, byte(len(accountID))), accountID...)
	t.addedIDSize, t.addedRowCount = t.addedIDSize+len(accountID), t.addedRowCount+1
	return hash, key
}

// RebuildKeys does one step of making the accounts of an image findable by ID, which covers about limit accounts, and reports whether
// all are. It sizes the index once, and overlaps the cache misses of the inserts.
func (t *Table) RebuildKeys(limit int) (isComplete bool) {
	rowCount := -t.stubCount
	for _, count := range t.counts {
		rowCount += count
	}
	if !t.keys.reserveSlots(rowCount, limit) {
		return false
	}
	var keys [PrefetchBatchSize]postings.AccountKey
	var hashes [PrefetchBatchSize]uint32
	for endCount := min(rowCount, t.keys.count+limit); t.keys.count < endCount; {
		batchSize := min(len(keys), rowCount-t.keys.count)
		for index := 0; index < batchSize; {
			if key, _ := t.nextRebuilt.TakeNextKey(t); t.findStub(key) == nil {
				keys[index], hashes[index] = key, hashAccountID(t.getID(key))
				index++
			}
		}
		t.keys.loadHomeSlots(hashes[:batchSize])
		for index, hash := range hashes[:batchSize] {
			t.keys.insert(hash, keys[index])
		}
	}
	return t.keys.count == rowCount
}

// addChunk preallocates every chunk of owner but the first, so that a small shard stays small. The IDs get a little more room than
// those of the previous chunk took.
func (t *Table) addChunk(owner int) {
	var rows []uint64
	var ids []byte
	if count := len(t.idChunks[owner]); count > 0 {
		if t.stubChunks[owner][count-1] != nil {
			t.trimChunk(owner, count-1)
		}
		size := len(t.idChunks[owner][count-1])
		rows, ids = make([]uint64, 0, RowsPerChunk*t.rowWords), make([]byte, 0, size+size/64)
	}
	t.rowChunks[owner], t.idChunks[owner] = append(t.rowChunks[owner], rows), append(t.idChunks[owner], ids)
	t.stubChunks[owner] = append(t.stubChunks[owner], nil)
}

// GetStoredShare returns the share of region without folding, so it may be negative.
func (t *Table) GetStoredShare(key postings.AccountKey, account Row, region int) money.Sum {
	if word := account[rowHeaderWords+region]; word != wideShare {
		return money.NewSum(int64(word))
	}
	return t.wideShares[shareKey{key, int32(region)}]
}

// SetStoredShare replaces the share of region.
func (t *Table) SetStoredShare(key postings.AccountKey, account Row, region int, share money.Sum) {
	word := &account[rowHeaderWords+region]
	if !share.FitsInt64() || share.Clamp() == math.MinInt64 {
		*word = wideShare
		t.wideShares[shareKey{key, int32(region)}] = share
		return
	}
	if *word == wideShare {
		delete(t.wideShares, shareKey{key, int32(region)})
	}
	*word = share.Low
}

func (r Row) getHeldMask() uint64 { return r[2] >> heldMaskShift }

func (t *Table) getHeld(key postings.AccountKey, account Row, region int) money.Sum {
	if account.getHeldMask()&(1<<region) == 0 {
		return money.Sum{}
	}
	return t.heldAmounts[shareKey{key, int32(region)}]
}

// SetHeld replaces the held amount of region.
func (t *Table) SetHeld(key postings.AccountKey, account Row, region int, held money.Sum) {
	if held == (money.Sum{}) {
		account[2] &^= 1 << (heldMaskShift + region)
		delete(t.heldAmounts, shareKey{key, int32(region)})
		return
	}
	account[2] |= 1 << (heldMaskShift + region)
	t.heldAmounts[shareKey{key, int32(region)}] = held
}

// addChange adds to a region's share and held amount, and reports whether both are still non-negative.
func (t *Table) addChange(key postings.AccountKey, account Row, region int, shareChange, heldChange int64) bool {
	// A wide share, a negative one and an overflow all have the sign bit set.
	if word := &account[rowHeaderWords+region]; heldChange == 0 && int64(*word|(*word+uint64(shareChange))) >= 0 {
		*word += uint64(shareChange)
		return true
	}
	share := t.GetStoredShare(key, account, region).AddAmount(shareChange)
	t.SetStoredShare(key, account, region, share)
	if heldChange == 0 {
		return share.High >= 0
	}
	held := t.getHeld(key, account, region).AddAmount(heldChange)
	t.SetHeld(key, account, region, held)
	return share.High >= 0 && held.High >= 0
}

// CountAccounts returns the number of accounts that can be found by ID. It omits the foreign ones once a compaction has passed.
func (t *Table) CountAccounts() int { return t.keys.count }

// Iterator visits every account once, and tolerates accounts being added between calls.
type Iterator struct{ Owner, Counter int }

// TakeNextKey returns the next key of table, or false after the last.
func (i *Iterator) TakeNextKey(table *Table) (postings.AccountKey, bool) {
	for ; i.Owner < len(table.counts); i.Owner, i.Counter = i.Owner+1, 0 {
		if i.Counter < table.counts[i.Owner] {
			i.Counter++
			return postings.NewAccountKey(i.Owner, i.Counter-1), true
		}
	}
	return 0, false
}

// IsFrozen reports whether the account has a freeze that nothing has lifted.
func (r Row) IsFrozen() bool { return r[2]&rowFrozen != 0 }

// HasPlacement reports whether the account has rights regions or hints.
func (r Row) HasPlacement() bool { return r[2]&rowPlacementFlags != 0 }

// HasHints reports whether the account has a hint, which may have expired.
func (r Row) HasHints() bool { return r[2]&rowHasHints != 0 }

// GetCounts returns the number of accounts by owner.
func (t *Table) GetCounts() [config.MaxRegions]int { return t.counts }

// GetHeldAmounts returns the held amounts of region that are not 0.
func (t *Table) GetHeldAmounts(region int) map[postings.AccountKey]money.Sum {
	amounts := map[postings.AccountKey]money.Sum{}
	for key, held := range t.heldAmounts {
		if int(key.region) == region && !t.IsForeign(key.account) {
			amounts[key.account] = held
		}
	}
	return amounts
}

// IsFull reports whether this region has opened postings.MaxAccountsPerOwner accounts.
func (t *Table) IsFull() bool { return t.counts[t.region] == postings.MaxAccountsPerOwner }

// RemoveAll empties the table.
func (t *Table) RemoveAll() {
	previous := t.ownership
	*t = NewTable(t.region, t.regionCount)
	t.SetShard(previous.shards, previous.shard)
}
