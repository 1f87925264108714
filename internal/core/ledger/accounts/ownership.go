package accounts

import (
	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// ownership tells the accounts of a shard from the foreign ones: those of its relatives, whose rows it has inherited in a split.
//
// A foreign row only reserves its key and continues its chain. Its shares, freezes and placement are meaningless, and differ between replicas.
// A compaction replaces it by a stub, which has no ID or currency either.
type ownership struct {
	shards ids.ShardMap
	shard  int
	// classes caches isForeignID by owner and counter, in 2 bits per account. The IDs are in other cache lines than the rows.
	classes    [config.MaxRegions][]uint8
	compaction compaction
}

const (
	classOwned   = 1
	classForeign = 2
)

// SetShard makes every account foreign that shards does not map to shard.
func (t *Table) SetShard(shards ids.ShardMap, shard int) {
	if shards != t.ownership.shards {
		t.ownership = ownership{shards: shards, shard: shard}
		clear(t.digestCaches[:])
	}
}

// GetShardMap returns that of the last SetShard.
func (t *Table) GetShardMap() ids.ShardMap { return t.ownership.shards }

// MayHaveForeignAccounts reports whether the shard has been split.
func (t *Table) MayHaveForeignAccounts() bool {
	return t.ownership.shards.Count != t.ownership.shards.InitialCount
}

// IsForeignID reports whether an account, which need not exist, belongs to another shard since a split.
func (t *Table) IsForeignID(accountID []byte) bool {
	return t.MayHaveForeignAccounts() && t.ownership.shards.GetShardOfHash(xxhash.Sum64(accountID)) != t.ownership.shard
}

// IsForeign is IsForeignID for an existing account.
func (t *Table) IsForeign(key postings.AccountKey) bool {
	return t.MayHaveForeignAccounts() && t.getClass(key) == classForeign
}

func (t *Table) getClass(key postings.AccountKey) uint8 {
	classes, index, shift := &t.ownership.classes[key.GetOwner()], key.GetCounter()/4, key.GetCounter()%4*2
	if index >= len(*classes) {
		*classes = append(*classes, make([]uint8, t.counts[key.GetOwner()]/4+1-len(*classes))...)
	}
	class := (*classes)[index] >> shift & (classOwned | classForeign)
	if class == 0 {
		if class = classOwned; t.findStub(key) != nil || t.IsForeignID(t.getID(key)) {
			class = classForeign
		}
		(*classes)[index] |= class << shift
	}
	return class
}

// IsForeignPosting is IsForeign for the account of an applied posting, which may be refused.
func (t *Table) IsForeignPosting(posting *postings.Posting) bool {
	if posting.IsRefused() {
		return t.IsForeignID(posting.AccountID)
	}
	return t.IsForeign(posting.Account)
}
