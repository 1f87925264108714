package accounts

import (
	"math/bits"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// stub is what remains of a foreign row: its first two words. They continue the account's chain, and give the index keys of its postings,
// which the archive's objects from before the split must have for both halves.
type stub [2]uint64

// stubChunk has the stubs of one chunk. Table.rowChunks and Table.idChunks then have only the other accounts, without gaps.
type stubChunk struct {
	bitmap [RowsPerChunk / 64]uint64
	// ranks has the number of stubs before each word of bitmap.
	ranks [RowsPerChunk / 64]uint16
	stubs []stub
}

// locate returns the index of the account at position of the chunk, among the stubs or among the rows. c may be nil.
func (c *stubChunk) locate(position int) (index int, isStub bool) {
	if c == nil {
		return position, false
	} else if position == RowsPerChunk {
		return position - len(c.stubs), false
	}
	word, bit := c.bitmap[position/64], uint64(1)<<(position%64)
	rank := int(c.ranks[position/64]) + bits.OnesCount64(word&(bit-1))
	if word&bit != 0 {
		return rank, true
	}
	return position - rank, false
}

// countRows returns the number of rows among the first accountCount accounts of the chunk. c may be nil.
func (c *stubChunk) countRows(accountCount int) int {
	index, isStub := c.locate(accountCount)
	if isStub {
		return accountCount - index
	}
	return index
}

// findPosition returns the position in the chunk of the row at index. c may be nil.
func (c *stubChunk) findPosition(index int) int {
	if c == nil {
		return index
	}
	wordIndex := index / 64
	for wordIndex+1 < len(c.ranks) && (wordIndex+1)*64-int(c.ranks[wordIndex+1]) <= index {
		wordIndex++
	}
	rowBits := ^c.bitmap[wordIndex]
	for range index - (wordIndex*64 - int(c.ranks[wordIndex])) {
		rowBits &= rowBits - 1
	}
	return wordIndex*64 + bits.TrailingZeros64(rowBits)
}

// addStub requires a position after those of all stubs.
func (c *stubChunk) addStub(position int, added stub) {
	c.bitmap[position/64] |= 1 << (position % 64)
	for index := position/64 + 1; index < len(c.ranks); index++ {
		c.ranks[index]++
	}
	c.stubs = append(c.stubs, added)
}

// getStubChunk returns nil if the chunk of key has no stub.
func (t *Table) getStubChunk(key postings.AccountKey) *stubChunk {
	return t.stubChunks[key.GetOwner()][key.GetCounter()/RowsPerChunk]
}

// findStub returns nil unless the account is a stub.
func (t *Table) findStub(key postings.AccountKey) *stub {
	if t.stubCount > 0 {
		chunk := t.getStubChunk(key)
		if index, isStub := chunk.locate(key.GetCounter() % RowsPerChunk); isStub {
			return &chunk.stubs[index]
		}
	}
	return nil
}

// getSparseRow is GetRow in a table with stubs.
func (t *Table) getSparseRow(key postings.AccountKey) Row {
	chunk := t.getStubChunk(key)
	index, isStub := chunk.locate(key.GetCounter() % RowsPerChunk)
	if isStub {
		copied := make(Row, t.rowWords)
		copy(copied, chunk.stubs[index][:])
		return copied
	}
	return t.rowChunks[key.GetOwner()][key.GetCounter()/RowsPerChunk][index*t.rowWords : (index+1)*t.rowWords]
}

// SetNewest sets the newest posting and the length of the chain of an account, whose row is account.
func (t *Table) SetNewest(key postings.AccountKey, account Row, newest postings.Link, postingCount uint64) {
	account.setNewest(newest, postingCount)
	if t.stubCount == 0 {
		return
	}
	if stored := t.findStub(key); stored != nil {
		*stored = stub(account)
	}
}

// appendStub adds a foreign account with the next key of owner.
func (t *Table) appendStub(owner int, added stub) {
	key := t.takeNextKey(owner)
	chunk := &t.stubChunks[owner][key.GetCounter()/RowsPerChunk]
	if *chunk == nil {
		*chunk = new(stubChunk)
	}
	(*chunk).addStub(key.GetCounter()%RowsPerChunk, added)
	t.stubCount++
}

// compaction is the progress of the pass that follows a split or a load. The zero value is its start.
type compaction struct {
	// next is the first account of the next chunk. The partitions of the key index follow the last.
	next           Iterator
	partitionIndex int
}

// NeedsCompaction reports whether ContinueCompaction has work.
func (t *Table) NeedsCompaction() bool {
	return t.MayHaveForeignAccounts() && t.ownership.compaction.partitionIndex < len(t.keys.partitions)
}

// ContinueCompaction replaces the foreign rows of one chunk by stubs, or else removes the stubs from partitions of the key index with
// about as many keys. The table must have all its keys. No result depends on how far a replica has come.
func (t *Table) ContinueCompaction() {
	pass := &t.ownership.compaction
	if key, found := pass.next.TakeNextKey(t); found {
		pass.next.Counter += RowsPerChunk - 1
		t.compactChunk(key)
		return
	}
	for count := 0; count < RowsPerChunk && pass.partitionIndex < len(t.keys.partitions); pass.partitionIndex++ {
		count += t.keys.partitions[pass.partitionIndex].count
		t.keys.removeKeys(pass.partitionIndex, func(key postings.AccountKey) bool { return t.findStub(key) != nil })
	}
}

// compactChunk takes the first key of a chunk.
func (t *Table) compactChunk(first postings.AccountKey) {
	owner, chunkIndex, accountCount := first.GetOwner(), first.GetCounter()/RowsPerChunk, min(RowsPerChunk, t.CountAccountsFrom(first))
	rows, ids, stubs := make([]uint64, 0, len(t.rowChunks[owner][chunkIndex])), make([]byte, 0, len(t.idChunks[owner][chunkIndex])), new(stubChunk)
	addedCount := 0
	for position, key := 0, first; position < accountCount; position, key = position+1, key.GetSuccessor() {
		if stored := t.findStub(key); stored != nil {
			stubs.addStub(position, *stored)
			continue
		}
		account := t.GetRow(key)
		if t.IsForeign(key) {
			t.deleteAttributes(key, account)
			stubs.addStub(position, stub(account))
			addedCount++
			continue
		}
		size := 1 + len(t.getID(key))
		if account[2]&rowOpenedWithRegions != 0 {
			size += 1 + len(t.getOpeningRegions(key))
		}
		rows = append(rows, account...)
		rows[len(rows)-t.rowWords+2] = account[2]&^idPositionMask | uint64(len(ids))
		ids = append(ids, t.getStoredID(key, account)[:size]...)
	}
	if addedCount == 0 {
		return
	}
	t.rowChunks[owner][chunkIndex], t.idChunks[owner][chunkIndex], t.stubChunks[owner][chunkIndex] = rows, ids, stubs
	t.trimChunk(owner, chunkIndex)
	if t.stubCount += addedCount; chunkIndex < len(t.digestCaches[owner]) {
		t.digestCaches[owner][chunkIndex] = digestCache{}
	}
}

// trimChunk frees the spare capacity of a chunk that has stubs.
func (t *Table) trimChunk(owner, chunkIndex int) {
	rows, ids, stubs := &t.rowChunks[owner][chunkIndex], &t.idChunks[owner][chunkIndex], t.stubChunks[owner][chunkIndex]
	*rows, *ids, stubs.stubs = slices.Clone(*rows), slices.Clone(*ids), slices.Clone(stubs.stubs)
}

// deleteAttributes removes a foreign account from the maps of t. Its hints stay until they expire.
func (t *Table) deleteAttributes(key postings.AccountKey, account Row) {
	for region := range t.regionCount {
		t.SetStoredShare(key, account, region, money.Sum{})
		t.SetHeld(key, account, region, money.Sum{})
	}
	delete(t.freezeRegisters, key)
	delete(t.freezeLists, key)
	delete(t.TimeOrderedFreezes, key)
	delete(t.rightsRegisters, key)
	delete(t.closures.encoded, key)
	t.closures.forwardable.Delete(key)
}
