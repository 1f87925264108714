package postings

import "woodhaven.example/escrowdb/internal/base/config"

// AccountKey addresses an account within its shard, identically in every region: the owner region in the low 4 bits,
// and above them a counter that the owner assigns.
type AccountKey uint32

const (
	// OwnerBits is the number of bits of a region's index.
	OwnerBits = 4
	// MaxAccountsPerOwner is the limit on the accounts that one region opens on one shard.
	MaxAccountsPerOwner = 1 << (32 - OwnerBits)
)

// NewAccountKey returns the key that the region owner assigns to its account with the given counter.
func NewAccountKey(owner, counter int) AccountKey { return AccountKey(counter<<OwnerBits | owner) }

// GetOwner returns the index of the region that opened the account.
func (k AccountKey) GetOwner() int { return int(k & (config.MaxRegions - 1)) }

// GetCounter returns the number of accounts that the owner opened on the shard before k.
func (k AccountKey) GetCounter() int { return int(k >> OwnerBits) }

// GetSuccessor returns the key that the owner of k assigns after k. The first key of an owner is its index.
func (k AccountKey) GetSuccessor() AccountKey { return k + 1<<OwnerBits }
