package credit

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// UnknownKey stands for a payee whose key has not been resolved. It counts as watched.
const UnknownKey = ^postings.AccountKey(0)

// watchList is a source's copy of the accounts that another shard's Barrier watches. The zero value watches all.
type watchList struct {
	// adopted is the newest round of the newest term.
	adopted *wire.CreditRound
}

func (w *watchList) isWatched(key postings.AccountKey) bool {
	_, found := slices.BinarySearch(w.adopted.GetWatchedKeys(), uint32(key))
	return found || w.adopted == nil || key == UnknownKey
}

// adoptRound reports whether round may be answered by the source's leader of sourceTerm.
//
// An earlier leader of the source may have answered a round that this one has not seen. A sender that has passed a quorum
// round since sourceTerm began has that round's watches, or was elected after their holder.
func (w *watchList) adoptRound(round *wire.CreditRound, sourceTerm uint64) bool {
	if round.SourceTerm < sourceTerm || round.Term < w.adopted.GetTerm() {
		return false
	}
	if round.Term > w.adopted.GetTerm() || round.Round > w.adopted.GetRound() {
		w.adopted = round
	}
	return true
}
