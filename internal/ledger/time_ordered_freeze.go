package ledger

import (
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// freezeRegister stands for the freezes and unfreezes of the first release, which are time-ordered: such an unfreeze
// lifts each such freeze that precedes it by (timestamp, origin). The account images of that release hold only this
// register, so the individual freezes are read from the history.
type freezeRegister struct {
	// timestamp and origin are those of the account's last time-ordered freeze or unfreeze.
	timestamp cut.Timestamp
	origin    uint8
	// frozen means that the account has a time-ordered freeze that nothing has lifted.
	frozen bool
}

func (r freezeRegister) compare(timestamp cut.Timestamp, origin int) int {
	return postings.CompareFreezes(postings.Freeze{Origin: int(r.origin), Timestamp: r.timestamp}, postings.Freeze{Origin: origin, Timestamp: timestamp})
}

// computeFreezeRegister returns the register of an account after record, its newest posting. liftsUnlisted means that
// record lifts a freeze that is not in the account's freeze list.
func (r *FreezeResolver) computeFreezeRegister(record *postings.Record, liftsUnlisted bool) (freezeRegister, error) {
	register := r.accounts.getFreezeRegister(record.Account)
	if !record.IsTimeOrderedFreeze() && (!liftsUnlisted || !register.frozen) {
		return register, nil
	}
	delete(r.accounts.timeOrderedFreezes, record.Account)
	if record.IsTimeOrderedFreeze() && register.compare(record.Timestamp, record.Origin) < 0 {
		return freezeRegister{record.Timestamp, uint8(record.Origin), record.Kind == postings.KindFreeze}, nil
	}
	freezes, err := r.listTimeOrderedFreezes(record.Account)
	register.frozen = len(freezes) > 0
	return register, err
}

// listTimeOrderedFreezes returns the time-ordered freezes of an account that nothing has lifted. The caller must not
// modify the result, which is cached, since it takes a read of all the account's postings.
func (r *FreezeResolver) listTimeOrderedFreezes(key postings.AccountKey) ([]postings.Freeze, error) {
	if cached, found := r.accounts.timeOrderedFreezes[key]; found {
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
	r.accounts.timeOrderedFreezes[key] = freezes
	return freezes, nil
}

// listFreezesOfVersion3 returns what a KindUnfreezeAll command stores: the latest time-ordered freeze, and then the
// account's freeze list in its order of arrival.
func (r *FreezeResolver) listFreezesOfVersion3(key postings.AccountKey) ([]postings.Freeze, error) {
	freezes := r.accounts.getFreezeList(key)
	if !r.accounts.getFreezeRegister(key).frozen {
		return freezes, nil
	}
	timeOrdered, err := r.listTimeOrderedFreezes(key)
	if len(timeOrdered) > 0 {
		freezes = slices.Insert(freezes, 0, slices.MaxFunc(timeOrdered, postings.CompareFreezes))
	}
	return freezes, err
}

// visitFreezeChanges calls visit with the freezes and unfreezes that an account with a time-ordered one includes, newest first.
func (r *FreezeResolver) visitFreezeChanges(key postings.AccountKey, visit func(record *postings.Record)) error {
	if r.history.archive.countSegments() == 0 {
		return r.index.visitPostings(key, 1, r.accounts.GetPostingCount(key), func(_ uint64, record *postings.Record) {
			if record.Kind.ChangesFreezes() {
				visit(record)
			}
		})
	}
	for _, change := range slices.Backward(r.history.archive.freezeChanges[key]) {
		if postings.Link(change.Link) <= r.accounts.getRow(key).getNewest() {
			record := postings.Record{Arrival: postings.Arrival{Origin: int(change.Origin)}}
			if err := record.Decode(change.Posting); err != nil {
				return err
			}
			visit(&record)
		}
	}
	return nil
}

// retainFreezeChanges copies what visitFreezeChanges reads into the replicated state, before the first segment is sealed.
func (r *FreezeResolver) retainFreezeChanges() error {
	for _, key := range r.accounts.listFreezeRegisterKeys() {
		var changes []*wire.FreezeChange
		// Any link after that of the account's previous posting orders the change.
		if err := r.visitFreezeChanges(key, func(record *postings.Record) { changes = append(changes, newFreezeChange(record, record.Previous+1)) }); err != nil {
			return err
		}
		slices.Reverse(changes)
		r.history.archive.freezeChanges[key] = changes
	}
	return nil
}

// retainFreezeChange is called with each later posting that may be a freeze or unfreeze.
func (a *archiveState) retainFreezeChange(record *postings.Record, self postings.Link) {
	if changes := a.freezeChanges[record.Account]; record.IsTimeOrderedFreeze() || (record.Kind.ChangesFreezes() && changes != nil) {
		a.freezeChanges[record.Account] = append(changes, newFreezeChange(record, self))
	}
}

func newFreezeChange(record *postings.Record, self postings.Link) *wire.FreezeChange {
	return &wire.FreezeChange{Account: uint32(record.Account), Link: uint64(self), Origin: uint32(record.Origin), Posting: record.AppendTo(nil)}
}
