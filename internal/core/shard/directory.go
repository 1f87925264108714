package shard

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/shard/payeetable"
)

// payeeCacheGeneration is the number of payees in each of the cache's two generations.
const payeeCacheGeneration = 1 << 15

// payeeCache keeps the recently used payees that the payee table lacks. Its entries stay valid for the same reason as the table's.
type payeeCache struct{ recent, older map[string]cachedPayee }

// cachedPayee has a checksum, so that an entry which memory has damaged is a miss.
type cachedPayee struct {
	ledger.Payee
	checksum uint64
}

func computePayeeChecksum(accountID string, payee ledger.Payee) uint64 {
	return postings.MixHash(xxhash.Sum64String(accountID), uint64(payee.Shard)) ^ (uint64(payee.Currency)<<32 | uint64(payee.Key))
}

func (c *payeeCache) find(accountID string) (ledger.Payee, bool) {
	cached, isRecent := c.recent[accountID]
	found := isRecent
	if !isRecent {
		cached, found = c.older[accountID]
	}
	if !found || cached.checksum != computePayeeChecksum(accountID, cached.Payee) {
		return ledger.Payee{}, false
	}
	if !isRecent {
		c.add(accountID, cached.Payee)
	}
	return cached.Payee, true
}

func (c *payeeCache) add(accountID string, payee ledger.Payee) {
	if c.recent == nil || len(c.recent) >= payeeCacheGeneration {
		c.recent, c.older = map[string]cachedPayee{}, c.recent
	}
	// accountID points into a whole message, which the cache must not keep alive.
	c.recent[strings.Clone(accountID)] = cachedPayee{payee, computePayeeChecksum(accountID, payee)}
}

// Directory resolves payees for the leaders of one node.
type Directory struct {
	*payeetable.Exchange
	turn payeetable.Environment
	// replicas is indexed by shard, and nil for those that the node lacks.
	replicas []*Replica
	cache    payeeCache
}

// NewDirectory returns a Directory that reads replicas, whose elements may change.
func NewDirectory(environment payeetable.Environment, replicas []*Replica) *Directory {
	return &Directory{turn: environment, replicas: replicas}
}

// SetReplicas replaces the slice of NewDirectory.
func (d *Directory) SetReplicas(replicas []*Replica) { d.replicas = replicas }

// ObserveShardCount is called when the node's shard count has risen.
func (d *Directory) ObserveShardCount() {
	d.cache = payeeCache{}
	d.AddShards()
}

// findReplica returns the node's replica with the accounts of shard, which may be an attached one of its child, or nil.
func (d *Directory) findReplica(shard int) *Replica {
	for ; shard < len(d.replicas); shard += d.turn.ShardCount {
		if replica := d.replicas[shard]; replica != nil && replica.CountShards() == d.turn.ShardCount {
			return replica
		}
	}
	return nil
}

// StartExchange creates the payee table. It must precede every other call.
func (d *Directory) StartExchange(messages *outbox.Outbox) {
	d.Exchange = payeetable.NewExchange(d.turn, messages, func(shard int) *ledger.Ledger {
		if replica := d.findReplica(shard); replica != nil {
			return replica.Ledger
		}
		return nil
	})
}

// findPayee resolves a payee without a message. Existence, key and currency never change, so any replica will do.
//
// It raises observedClock past the payee's opening, so that no cut holds the credit without the opening.
func (d *Directory) findPayee(accountID string) (ledger.Payee, bool) {
	shard := d.turn.GetShard(accountID)
	if replica := d.findReplica(shard); replica != nil && replica.Files.IsCurrent() {
		if key, found := replica.Accounts.FindAccount([]byte(accountID)); found {
			d.turn.ObservedClock = max(d.turn.ObservedClock, replica.GetClock())
			return ledger.Payee{Shard: shard, Key: key, Currency: replica.Accounts.GetCurrency(key)}, true
		}
	}
	if key, currency, found := d.GetTable().FindAccount(accountID); found {
		return ledger.Payee{Shard: shard, Key: key, Currency: currency}, true
	}
	return d.cache.find(accountID)
}
