// Package freezes derives which freezes of an account are in force.
package freezes

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Resolver derives which freezes of an account are in force. For those of the first release, that takes its history.
type Resolver struct {
	accounts *accounts.Table
	history  *history.Store
	index    *lookup.Index
}

// NewResolver returns the resolver of the accounts in table.
func NewResolver(table *accounts.Table, store *history.Store, index *lookup.Index) Resolver {
	return Resolver{accounts: table, history: store, index: index}
}

// ListFreezes returns the freezes of an account that nothing has lifted, oldest first.
func (r *Resolver) ListFreezes(key postings.AccountKey) (freezes []postings.Freeze, err error) {
	if r.accounts.GetFreezeRegister(key).Frozen {
		freezes, err = r.listTimeOrderedFreezes(key)
	}
	freezes = slices.Concat(freezes, r.accounts.GetFreezeList(key))
	slices.SortFunc(freezes, postings.CompareFreezes)
	return freezes, err
}

// ApplyFreezeChange must be called once with each confirmed freeze and unfreeze, in causal order, after record has
// become the newest posting of account.
func (r *Resolver) ApplyFreezeChange(record *postings.Record, account accounts.Row) error {
	freezes, liftsUnlisted := r.accounts.GetFreezeList(record.Account), false
	for _, lifted := range record.GetLiftedFreezes() {
		liftsUnlisted = liftsUnlisted || !slices.Contains(freezes, lifted)
		freezes = slices.DeleteFunc(freezes, func(freeze postings.Freeze) bool { return freeze == lifted })
	}
	if record.Kind == postings.KindFreeze && !record.IsTimeOrderedFreeze() {
		freezes = append(freezes, record.GetFreeze())
	}
	register, err := r.computeFreezeRegister(record, liftsUnlisted)
	r.accounts.SetFreezes(record.Account, account, register, freezes)
	return err
}
