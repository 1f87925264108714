package shard

import (
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/shard/payeetable"
)

// Directory resolves payees for the leaders of one node.
type Directory struct {
	*payeetable.Exchange
	turn payeetable.Environment
	// replicas is indexed by shard, and nil for those that the node lacks.
	replicas []*Replica
}

// NewDirectory returns a Directory that reads replicas, whose elements may change.
func NewDirectory(environment payeetable.Environment, replicas []*Replica) *Directory {
	return &Directory{turn: environment, replicas: replicas}
}

// SetReplicas replaces the slice of NewDirectory.
func (d *Directory) SetReplicas(replicas []*Replica) { d.replicas = replicas }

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
