package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// RefuseAtFreezeLimit makes the freeze w lift no other. It needs cluster version 4.
func (w *Write) RefuseAtFreezeLimit() { w.Derived = []byte{postings.RefusesAtLimitFormat} }

// ListFreezes returns the freezes of an account that nothing has lifted, oldest first.
func (r *FreezeResolver) ListFreezes(key postings.AccountKey) (freezes []postings.Freeze, err error) {
	if r.accounts.getFreezeRegister(key).frozen {
		freezes, err = r.listTimeOrderedFreezes(key)
	}
	freezes = slices.Concat(freezes, r.accounts.getFreezeList(key))
	slices.SortFunc(freezes, postings.CompareFreezes)
	return freezes, err
}

// prepareFreezeChange is checkWrite for a freeze or unfreeze. It also sets the freezes that write lifts.
func (l *Ledger) prepareFreezeChange(write *Write, exists bool) (Result, error) {
	if !exists || (len(write.Derived) == 0 && write.Kind != postings.KindUnfreeze) {
		return l.checkWrite(write, write.Account, exists), nil
	}
	var lifted []postings.Freeze
	var result Result
	var err error
	switch write.Kind {
	case postings.KindFreeze:
		lifted = slices.DeleteFunc(l.Accounts.getFreezeList(write.Account),
			func(freeze postings.Freeze) bool { return freeze.Origin != l.options.Region })
		if lifted = lifted[min(len(lifted), postings.MaxFreezesPerOrigin-1):]; len(lifted) > 0 && write.Derived[0] == postings.RefusesAtLimitFormat {
			result.Refusal = pb.Reason_too_many_freezes
		}
	case postings.KindUnfreezeAll:
		lifted, err = l.Freezes.listFreezesOfVersion3(write.Account)
	default:
		lifted, result.Refusal, err = l.selectFreeze(write)
	}
	write.Derived = postings.EncodeFreezeList(lifted)
	return result, err
}

// selectFreeze returns the one freeze that unfreeze lifts, or none if there is nothing left to lift, or a refusal.
func (l *Ledger) selectFreeze(unfreeze *Write) ([]postings.Freeze, pb.Reason, error) {
	freezes, err := l.Freezes.ListFreezes(unfreeze.Account)
	named, isNamed := unfreeze.GetNamedFreeze()
	if isNamed {
		freezes = slices.DeleteFunc(freezes, func(freeze postings.Freeze) bool { return freeze.Origin != named.Origin || freeze.Name != named.Name })
	} else if len(freezes) > 1 {
		return nil, pb.Reason_freeze_id_required, err
	}
	if err != nil || !isNamed || len(freezes) > 0 {
		return freezes, pb.Reason_none, err
	}
	var record postings.Record
	found, err := l.Index.FindPayment(unfreeze.AccountID, named.Origin, []byte(named.Name), &record)
	if !found || record.Kind != postings.KindFreeze || record.IsRefused() {
		return nil, pb.Reason_freeze_not_found, err
	}
	return nil, pb.Reason_none, err
}

// applyFreezeChange must be called once with each confirmed freeze and unfreeze, in causal order, after record has
// become the newest posting of account.
func (r *FreezeResolver) applyFreezeChange(record *postings.Record, account row) error {
	freezes, liftsUnlisted := r.accounts.getFreezeList(record.Account), false
	for _, lifted := range record.GetLiftedFreezes() {
		liftsUnlisted = liftsUnlisted || !slices.Contains(freezes, lifted)
		freezes = slices.DeleteFunc(freezes, func(freeze postings.Freeze) bool { return freeze == lifted })
	}
	if record.Kind == postings.KindFreeze && !record.IsTimeOrderedFreeze() {
		freezes = append(freezes, record.GetFreeze())
	}
	register, err := r.computeFreezeRegister(record, liftsUnlisted)
	r.accounts.setFreezes(record.Account, account, register, freezes)
	return err
}

func (t *accountTable) setFreezes(key postings.AccountKey, account row, register freezeRegister, freezes []postings.Freeze) {
	account[2] &^= rowFrozen | rowHasFreezeList
	delete(t.freezeLists, key)
	if len(freezes) > 0 {
		account[2] |= rowFrozen | rowHasFreezeList
		t.freezeLists[key] = postings.EncodeFreezeList(freezes)
	}
	if register.timestamp != 0 {
		account[2] |= rowHasFreezeRegister
		t.freezeRegisters[key] = register
	}
	if register.frozen {
		account[2] |= rowFrozen
	}
}

// appendImageFreezes appends what the flags of account announce. Without a list, rowFrozen is the register's value.
func (t *accountTable) appendImageFreezes(block []byte, key postings.AccountKey, account row) []byte {
	var register freezeRegister
	if account[2]&rowHasFreezeRegister != 0 {
		register = t.freezeRegisters[key]
		block = append(binary.LittleEndian.AppendUint64(block, register.timestamp), register.origin)
	}
	if account[2]&rowHasFreezeList != 0 {
		if block = append(codec.AppendBytes(block, t.freezeLists[key]), 0); register.frozen {
			block[len(block)-1] = 1
		}
	}
	return block
}

func (t *accountTable) loadImageFreezes(reader *codec.Reader, key postings.AccountKey, account row) {
	if account[2]&(rowHasFreezeRegister|rowHasFreezeList) == 0 {
		return
	}
	var register freezeRegister
	var freezes []postings.Freeze
	if account[2]&rowHasFreezeRegister != 0 {
		register = freezeRegister{reader.ReadUint64(), reader.ReadUint8(), account[2]&rowFrozen != 0}
	}
	if account[2]&rowHasFreezeList != 0 {
		freezes, register.frozen = postings.DecodeFreezeList(reader.ReadBytes()), reader.ReadUint8() == 1
	}
	t.setFreezes(key, account, register, freezes)
}

// getFreezeList returns the freezes of an account that nothing has lifted, other than time-ordered ones, in their order of arrival.
func (t *accountTable) getFreezeList(key postings.AccountKey) []postings.Freeze {
	return postings.DecodeFreezeList(t.freezeLists[key])
}

// getFreezeRegister returns the zero value if the account has had no time-ordered freeze or unfreeze.
func (t *accountTable) getFreezeRegister(key postings.AccountKey) freezeRegister {
	return t.freezeRegisters[key]
}

// listFreezeRegisterKeys returns the accounts with a freezeRegister, in ascending order.
func (t *accountTable) listFreezeRegisterKeys() []postings.AccountKey {
	return slices.Sorted(maps.Keys(t.freezeRegisters))
}
