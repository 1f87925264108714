package ledger

import (
	"cmp"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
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
	return compareFreezes(Freeze{Origin: int(r.origin), Timestamp: r.timestamp}, Freeze{Origin: origin, Timestamp: timestamp})
}

func compareFreezes(a, b Freeze) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Origin, b.Origin))
}

// computeFreezeRegister returns the register of an account after record, its newest posting. liftsUnlisted means that
// record lifts a freeze that is not in the account's freeze list.
func (l *Ledger) computeFreezeRegister(record *Record, liftsUnlisted bool) (freezeRegister, error) {
	register := l.accounts.freezeRegisters[record.Account]
	if !record.IsTimeOrderedFreeze() && (!liftsUnlisted || !register.frozen) {
		return register, nil
	}
	delete(l.accounts.timeOrderedFreezes, record.Account)
	if record.IsTimeOrderedFreeze() && register.compare(record.Timestamp, record.origin) < 0 {
		return freezeRegister{record.Timestamp, uint8(record.origin), record.Kind == KindFreeze}, nil
	}
	freezes, err := l.listTimeOrderedFreezes(record.Account)
	register.frozen = len(freezes) > 0
	return register, err
}

// listTimeOrderedFreezes returns the time-ordered freezes of an account that nothing has lifted. The caller must not
// modify the result, which is cached, since it takes a read of all the account's postings.
func (l *Ledger) listTimeOrderedFreezes(key AccountKey) ([]Freeze, error) {
	if cached, found := l.accounts.timeOrderedFreezes[key]; found {
		return cached, nil
	}
	var freezes []Freeze
	var liftedUntil Freeze
	liftingKinds := map[Freeze]Kind{}
	err := l.visitFreezeChanges(key, func(record *Record) {
		for _, lifted := range record.GetLiftedFreezes() {
			if liftingKinds[lifted] != KindUnfreezeAll {
				liftingKinds[lifted] = record.Kind
			}
		}
		if record.IsTimeOrderedFreeze() && record.Kind == KindFreeze {
			freezes = append(freezes, record.getFreeze())
		} else if record.IsTimeOrderedFreeze() && compareFreezes(record.getFreeze(), liftedUntil) > 0 {
			liftedUntil = record.getFreeze()
		}
	})
	if err != nil {
		return nil, err
	}
	// In cluster version 3, the latest time-ordered freeze stood for the earlier ones too.
	for _, freeze := range freezes {
		if liftingKinds[freeze] == KindUnfreezeAll && compareFreezes(freeze, liftedUntil) > 0 {
			liftedUntil = freeze
		}
	}
	freezes = slices.DeleteFunc(freezes, func(freeze Freeze) bool { return liftingKinds[freeze] != 0 || compareFreezes(freeze, liftedUntil) <= 0 })
	l.accounts.timeOrderedFreezes[key] = freezes
	return freezes, nil
}

// listFreezesOfVersion3 returns what a KindUnfreezeAll command stores: the latest time-ordered freeze, and then the
// account's freeze list in its order of arrival.
func (l *Ledger) listFreezesOfVersion3(key AccountKey) ([]Freeze, error) {
	freezes := decodeFreezeList(l.accounts.freezeLists[key])
	if !l.accounts.freezeRegisters[key].frozen {
		return freezes, nil
	}
	timeOrdered, err := l.listTimeOrderedFreezes(key)
	if len(timeOrdered) > 0 {
		freezes = slices.Insert(freezes, 0, slices.MaxFunc(timeOrdered, compareFreezes))
	}
	return freezes, err
}

// visitFreezeChanges calls visit with the freezes and unfreezes that an account with a time-ordered one includes, newest first.
func (l *Ledger) visitFreezeChanges(key AccountKey, visit func(record *Record)) error {
	if l.archive.countSegments() == 0 {
		return l.visitPostings(key, 1, l.GetPostingCount(key), func(_ uint64, record *Record) {
			if record.Kind.changesFreezes() {
				visit(record)
			}
		})
	}
	for _, change := range slices.Backward(l.archive.freezeChanges[key]) {
		if link(change.Link) <= l.accounts.getRow(key).getNewest() {
			record := Record{arrival: arrival{origin: int(change.Origin)}}
			if err := record.Decode(change.Posting); err != nil {
				return err
			}
			visit(&record)
		}
	}
	return nil
}

// retainFreezeChanges copies what visitFreezeChanges reads into the replicated state, before the first segment is sealed.
func (l *Ledger) retainFreezeChanges() error {
	for _, key := range slices.Sorted(maps.Keys(l.accounts.freezeRegisters)) {
		var changes []*wire.FreezeChange
		// Any link after that of the account's previous posting orders the change.
		if err := l.visitFreezeChanges(key, func(record *Record) { changes = append(changes, newFreezeChange(record, record.previous+1)) }); err != nil {
			return err
		}
		slices.Reverse(changes)
		l.archive.freezeChanges[key] = changes
	}
	return nil
}

// retainFreezeChange is called with each later posting that may be a freeze or unfreeze.
func (a *archiveState) retainFreezeChange(record *Record, self link) {
	if changes := a.freezeChanges[record.Account]; record.IsTimeOrderedFreeze() || (record.Kind.changesFreezes() && changes != nil) {
		a.freezeChanges[record.Account] = append(changes, newFreezeChange(record, self))
	}
}

func newFreezeChange(record *Record, self link) *wire.FreezeChange {
	return &wire.FreezeChange{Account: uint32(record.Account), Link: uint64(self), Origin: uint32(record.origin), Posting: record.AppendTo(nil)}
}
