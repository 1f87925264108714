package credit

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// UnknownKey stands for a payee whose key has not been resolved. It counts as watched.
const UnknownKey = ^postings.AccountKey(0)

const storedKeyLifetime = time.Second

// watchList is a source's copy of the accounts that another shard's Barrier watches. The zero value watches all.
type watchList struct {
	// adopted is the newest round of the newest term.
	adopted *wire.CreditRound
	// stored is the newest list that the shard has proposed, or nil. It includes the keys of every round that any of its leaders has
	// answered, as far as those are still watched, so it stands in for the first round of a term.
	stored *wire.WatchedKeys
	// storeEntryNumber is the number in this term of the entry with stored, or 0 if it is older. storeTime is when it was last replaced.
	storeEntryNumber int
	storeTime        time.Duration
}

func (w *watchList) isWatched(key postings.AccountKey) bool {
	keys := w.stored.GetKeys()
	if w.adopted != nil {
		keys = w.adopted.WatchedKeys
	}
	_, found := slices.BinarySearch(keys, uint32(key))
	return found || w.adopted == nil && w.stored == nil || key == UnknownKey
}

// planStore returns the keys of the adopted list that the stored one lacks, and whether the whole list is to be replaced. A key that is
// no longer watched stays for up to storedKeyLifetime, so that the commands are few and small.
func (w *watchList) planStore(now time.Duration) (missing []uint32, isReplacing bool) {
	if w.adopted == nil || w.stored == nil {
		return nil, w.adopted != nil
	}
	for _, key := range w.adopted.WatchedKeys {
		if _, found := slices.BinarySearch(w.stored.Keys, key); !found {
			missing = append(missing, key)
		}
	}
	return missing, len(w.stored.Keys)+len(missing) > len(w.adopted.WatchedKeys) && now-w.storeTime >= storedKeyLifetime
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
