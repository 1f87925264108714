package shard

import (
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

type requestHolder interface{ GetRequest() *wire.Request }

// PrefetchCalls loads what a leader needs for the first accounts.PrefetchBatchSize calls, so that their cache misses overlap.
func PrefetchCalls[Call requestHolder](d *Directory, calls []Call) {
	if len(calls) == 1 {
		return
	}
	var buffer [accounts.PrefetchBatchSize]*wire.Request
	requests := buffer[:min(len(calls), len(buffer))]
	for index := range requests {
		requests[index] = calls[index].GetRequest()
	}
	d.prefetchAccounts(requests)
	for _, replica := range d.replicas {
		if replica != nil && replica.leader != nil && replica.History.Archive.Horizon > 0 {
			replica.leader.prefetchEvidence(requests)
		}
	}
}

// prefetchAccounts loads the payees, and the accounts that are read.
func (d *Directory) prefetchAccounts(requests []*wire.Request) {
	var prefetcher accounts.Prefetcher
	copiedIDs := make([]string, 0, accounts.PrefetchBatchSize)
	for _, request := range requests {
		if request.GetOperation() == wire.Operation_GET_ACCOUNT {
			if replica := d.replicas[d.turn.GetShard(request.Account)]; replica != nil {
				prefetcher.Add(&replica.Accounts, []byte(request.Account))
			}
		}
		for _, payee := range request.GetPayees() {
			if replica := d.replicas[d.turn.GetShard(payee.GetTo())]; replica != nil {
				prefetcher.Add(&replica.Accounts, []byte(payee.GetTo()))
			} else if len(copiedIDs) < cap(copiedIDs) {
				copiedIDs = append(copiedIDs, payee.GetTo())
			}
		}
	}
	prefetcher.Load()
	d.GetTable().PrefetchAccounts(copiedIDs)
}

// prefetchEvidence prepares the lookups of the IDs of the writes on this shard. A time-ordered ID needs none, since it probes no run.
func (l *Leader) prefetchEvidence(requests []*wire.Request) {
	keys := make([]lookup.Key, 0, accounts.PrefetchBatchSize)
	var accountIDs []byte // The keys refer to it, so they need one allocation in all.
	for _, request := range requests {
		_, text := ids.Split(request.GetPaymentId())
		if text == "" || l.turn.GetShard(request.Account) != l.shard {
			continue
		}
		l.nameBuffer = append(l.nameBuffer[:0], text...)
		if name := postings.NewName(l.nameBuffer); !name.Packed.IsValid() {
			if accountIDs == nil {
				accountIDs = make([]byte, 0, len(requests)*len(request.Account))
			}
			accountIDs = append(accountIDs, request.Account...)
			keys = append(keys, lookup.NewPaymentKey(accountIDs[len(accountIDs)-len(request.Account):], l.turn.Region, &name))
		} else if len(keys) == 0 {
			return // A client uses one kind of ID.
		}
	}
	if len(keys) > 0 {
		l.ledger.Index.PrefetchEvidence(keys)
	}
}
