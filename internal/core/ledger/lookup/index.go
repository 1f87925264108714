// Package lookup finds postings by ID, whether they are local, archived or only in another region.
package lookup

import (
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/replaystate"
	"woodhaven.example/escrowdb/internal/storage"
)

// Index finds postings by payment ID, by the payment that they follow, and by their ordinal in an account: in the local history, in
// the archive, in the evidence of a command, or in another region.
type Index struct {
	region, shard int
	accounts      *accounts.Table
	history       *history.Store
	restores      *replaystate.State

	// Keys maps each Key of the local history to links.
	Keys          *storage.Index
	Filter        idFilter
	RebuiltFilter rebuiltFilter
	evidence      evidence
	RetainedHolds RetainedHolds
	peerLookups   peerLookups
	// verifiedCount is the arrival at which VerifyKeys continues in the memtables.
	verifiedCount uint64

	// candidates is the result of FindCandidates. archivedItems has those that are in deleted segments.
	candidates    []uint64
	archivedItems []evidenceItem
}

// NewIndex returns an index whose files are not open yet.
func NewIndex(region, shard int, table *accounts.Table, store *history.Store, restores *replaystate.State) Index {
	return Index{region: region, shard: shard, accounts: table, history: store, restores: restores}
}
