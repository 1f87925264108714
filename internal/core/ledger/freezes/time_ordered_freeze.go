package freezes

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// computeFreezeRegister returns the register of an account after record, its newest posting. liftsUnlisted means that
// record lifts a freeze that is not in the account's freeze list.
func (r *Resolver) computeFreezeRegister(record *postings.Record, liftsUnlisted bool) (accounts.FreezeRegister, error) {
	register := r.accounts.GetFreezeRegister(record.Account)
	if !record.IsTimeOrderedFreeze() && (!liftsUnlisted || !register.Frozen) {
		return register, nil
	}
	delete(r.accounts.TimeOrderedFreezes, record.Account)
	if record.IsTimeOrderedFreeze() && register.Compare(record.Timestamp, record.Origin) < 0 {
		return accounts.FreezeRegister{Timestamp: record.Timestamp, Origin: uint8(record.Origin), Frozen: record.Kind == postings.KindFreeze}, nil
	}
	freezes, err := r.listTimeOrderedFreezes(record.Account)
	register.Frozen = len(freezes) > 0
	return register, err
}

// listTimeOrderedFreezes returns the time-ordered freezes of an account that nothing has lifted. The caller must not
// modify the result, which is cached, since it takes a read of all the account's postings.
func (r *Resolver) listTimeOrderedFreezes(key postings.AccountKey) ([]postings.Freeze, error) {
	if cached, found := r.accounts.TimeOrderedFreezes[key]; found {
		return cached, nil
	}
	var freezes []postings.Freeze
	var liftedUntil postings.Freeze
	liftingKinds := map[postings.Freeze]postings.Kind{}
	err := r.visitFreezeChanges(key, func(record *postings.Record) {
		for _, lifted := range record.GetLiftedFreezes() {
			if liftingKinds[lifted] != postings.KindUnfreezeAll {
				liftingKinds[lifted] = record.Kind
			}
		}
		if record.IsTimeOrderedFreeze() && record.Kind == postings.KindFreeze {
			freezes = append(freezes, record.GetFreeze())
		} else if record.IsTimeOrderedFreeze() && postings.CompareFreezes(record.GetFreeze(), liftedUntil) > 0 {
			liftedUntil = record.GetFreeze()
		}
	})
	if err != nil {
		return nil, err
	}
	// In cluster version 3, the latest time-ordered freeze stood for the earlier ones too.
	for _, freeze := range freezes {
		if liftingKinds[freeze] == postings.KindUnfreezeAll && postings.CompareFreezes(freeze, liftedUntil) > 0 {
			liftedUntil = freeze
		}
	}
	freezes = slices.DeleteFunc(freezes, func(freeze postings.Freeze) bool {
		return liftingKinds[freeze] != 0 || postings.CompareFreezes(freeze, liftedUntil) <= 0
	})
	r.accounts.TimeOrderedFreezes[key] = freezes
	return freezes, nil
}

// ListFreezesOfVersion3 returns what a KindUnfreezeAll command stores: the latest time-ordered freeze, and then the
// account's freeze list in its order of arrival.
func (r *Resolver) ListFreezesOfVersion3(key postings.AccountKey) ([]postings.Freeze, error) {
	freezes := r.accounts.GetFreezeList(key)
	if !r.accounts.GetFreezeRegister(key).Frozen {
		return freezes, nil
	}
	timeOrdered, err := r.listTimeOrderedFreezes(key)
	if len(timeOrdered) > 0 {
		freezes = slices.Insert(freezes, 0, slices.MaxFunc(timeOrdered, postings.CompareFreezes))
	}
	return freezes, err
}

// visitFreezeChanges calls visit with the freezes and unfreezes that an account with a time-ordered one includes, newest first.
func (r *Resolver) visitFreezeChanges(key postings.AccountKey, visit func(record *postings.Record)) error {
	if !r.history.RetainsFreezeChanges() {
		return r.index.VisitPostings(key, 1, r.accounts.GetPostingCount(key), func(_ uint64, record *postings.Record) {
			if record.Kind.ChangesFreezes() {
				visit(record)
			}
		})
	}
	for _, change := range slices.Backward(r.history.Archive.FreezeChanges[key]) {
		if postings.Link(change.Link) <= r.accounts.GetRow(key).GetNewest() {
			record := postings.Record{Arrival: postings.Arrival{Origin: int(change.Origin)}}
			if err := record.Decode(change.Posting); err != nil {
				return err
			}
			visit(&record)
		}
	}
	return nil
}

// RetainFreezeChanges copies what visitFreezeChanges reads into the replicated state, before the first segment is sealed.
func (r *Resolver) RetainFreezeChanges() (err error) {
	if r.history.RetainsFreezeChanges() {
		return nil
	}
	for _, key := range r.accounts.ListFreezeRegisterKeys() {
		if r.history.Archive.FreezeChanges[key], err = r.ListFreezeChanges(key); err != nil {
			return err
		}
	}
	return nil
}

// ListFreezeChanges returns what visitFreezeChanges reads, oldest first.
func (r *Resolver) ListFreezeChanges(key postings.AccountKey) (changes []*wire.FreezeChange, _ error) {
	// Any link after that of the account's previous posting orders the change.
	err := r.visitFreezeChanges(key, func(record *postings.Record) {
		record.Account = key
		changes = append(changes, history.NewFreezeChange(record, record.Previous+1))
	})
	slices.Reverse(changes)
	return changes, err
}
