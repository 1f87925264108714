// Package listing pages through an account's postings, open holds and statements.
package listing

import (
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
)

// Reader starts the listings of a shard's accounts. It changes no state.
type Reader struct {
	accounts *accounts.Table
	history  *history.Store
	index    *lookup.Index
}

// NewReader returns the reader of the accounts in table.
func NewReader(table *accounts.Table, store *history.Store, index *lookup.Index) Reader {
	return Reader{accounts: table, history: store, index: index}
}
