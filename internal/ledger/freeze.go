package ledger

import (
	"encoding/binary"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
)

// Freeze identifies a freeze of an account.
//
// An account is frozen while it has a freeze that nothing has lifted. An unfreeze stores, as a freeze list in
// Posting.Derived, the freezes that it lifts, which its region had applied. Cuts deliver those first everywhere, so no
// clock decides the result, and a concurrent freeze stays. The first release stored no list; see freezeRegister.
type Freeze struct {
	Origin    int
	Timestamp cut.Timestamp
	// Name is the freeze's ID without the prefix of Origin.
	Name string
}

const (
	// freezeListFormat starts every freeze list, so that an empty one differs from none. The value is stored.
	freezeListFormat = 1
	// refusesAtLimitFormat is the Derived of a freeze command that is refused at maxFreezesPerOrigin. A command of cluster
	// version 3 has freezeListFormat, and lifts the newest freeze of its region instead. The value is stored.
	refusesAtLimitFormat = 2
	// maxFreezesPerOrigin bounds an account's list.
	maxFreezesPerOrigin = 64
)

// RefuseAtFreezeLimit makes the freeze w lift no other. It needs cluster version 4.
func (w *Write) RefuseAtFreezeLimit() { w.Derived = []byte{refusesAtLimitFormat} }

// AppendUnfreezeDetail appends the Detail of an unfreeze that names a freeze.
func AppendUnfreezeDetail(buffer []byte, origin int, freezeName string) []byte {
	return append(append(buffer, byte(origin)), freezeName...)
}

// GetNamedFreeze returns the freeze that the request of p named, without its timestamp, if p is such an unfreeze.
func (p *Posting) GetNamedFreeze() (named Freeze, isNamed bool) {
	if p.Kind != KindUnfreeze || len(p.Detail) == 0 {
		return Freeze{}, false
	}
	return Freeze{Origin: int(p.Detail[0]), Name: string(p.Detail[1:])}, true
}

func encodeFreezeList(freezes []Freeze) []byte {
	list := []byte{freezeListFormat}
	for _, freeze := range freezes {
		list = codec.AppendBytes(binary.LittleEndian.AppendUint64(append(list, byte(freeze.Origin)), freeze.Timestamp), freeze.Name)
	}
	return list
}

func decodeFreezeList(list []byte) (freezes []Freeze) {
	for reader := codec.NewReader(list[min(1, len(list)):]); reader.HasMore(); {
		freezes = append(freezes, Freeze{int(reader.ReadUvarint(config.MaxRegions - 1)), reader.ReadUint64(), string(reader.ReadBytes())})
	}
	return freezes
}

func (k Kind) changesFreezes() bool { return k == KindFreeze || k.isUnfreeze() }

func (k Kind) isUnfreeze() bool { return k == KindUnfreeze || k == KindUnfreezeAll }

// IsTimeOrderedFreeze reports whether p is a confirmed freeze or unfreeze of the first release.
func (p *Posting) IsTimeOrderedFreeze() bool {
	return p.Kind.changesFreezes() && !p.IsRefused() && len(p.Derived) == 0
}

// GetLiftedFreezes returns the freezes that p lifts.
func (p *Posting) GetLiftedFreezes() []Freeze {
	if !p.Kind.changesFreezes() {
		return nil
	}
	return decodeFreezeList(p.Derived)
}

// ListFreezes returns the freezes of an account that nothing has lifted, oldest first.
func (l *Ledger) ListFreezes(key AccountKey) (freezes []Freeze, err error) {
	if l.accounts.freezeRegisters[key].frozen {
		freezes, err = l.listTimeOrderedFreezes(key)
	}
	freezes = slices.Concat(freezes, decodeFreezeList(l.accounts.freezeLists[key]))
	slices.SortFunc(freezes, compareFreezes)
	return freezes, err
}

func (r *Record) getFreeze() Freeze { return Freeze{r.origin, r.Timestamp, r.PaymentName.String()} }

// prepareFreezeChange is checkWrite for a freeze or unfreeze. It also sets the freezes that write lifts.
func (l *Ledger) prepareFreezeChange(write *Write, exists bool) (Result, error) {
	if !exists || (len(write.Derived) == 0 && write.Kind != KindUnfreeze) {
		return l.checkWrite(write, write.Account, exists), nil
	}
	var lifted []Freeze
	var result Result
	var err error
	switch write.Kind {
	case KindFreeze:
		lifted = slices.DeleteFunc(decodeFreezeList(l.accounts.freezeLists[write.Account]),
			func(freeze Freeze) bool { return freeze.Origin != l.options.Region })
		if lifted = lifted[min(len(lifted), maxFreezesPerOrigin-1):]; len(lifted) > 0 && write.Derived[0] == refusesAtLimitFormat {
			result.Refusal = pb.Reason_too_many_freezes
		}
	case KindUnfreezeAll:
		lifted, err = l.listFreezesOfVersion3(write.Account)
	default:
		lifted, result.Refusal, err = l.selectFreeze(write)
	}
	write.Derived = encodeFreezeList(lifted)
	return result, err
}

// selectFreeze returns the one freeze that unfreeze lifts, or none if there is nothing left to lift, or a refusal.
func (l *Ledger) selectFreeze(unfreeze *Write) ([]Freeze, pb.Reason, error) {
	freezes, err := l.ListFreezes(unfreeze.Account)
	named, isNamed := unfreeze.GetNamedFreeze()
	if isNamed {
		freezes = slices.DeleteFunc(freezes, func(freeze Freeze) bool { return freeze.Origin != named.Origin || freeze.Name != named.Name })
	} else if len(freezes) > 1 {
		return nil, pb.Reason_freeze_id_required, err
	}
	if err != nil || !isNamed || len(freezes) > 0 {
		return freezes, pb.Reason_none, err
	}
	var record Record
	found, err := l.FindPayment(unfreeze.AccountID, named.Origin, []byte(named.Name), &record)
	if !found || record.Kind != KindFreeze || record.IsRefused() {
		return nil, pb.Reason_freeze_not_found, err
	}
	return nil, pb.Reason_none, err
}

// applyFreezeChange must be called once with each confirmed freeze and unfreeze, in causal order, after record has
// become the newest posting of account.
func (l *Ledger) applyFreezeChange(record *Record, account row) error {
	freezes, liftsUnlisted := decodeFreezeList(l.accounts.freezeLists[record.Account]), false
	for _, lifted := range record.GetLiftedFreezes() {
		liftsUnlisted = liftsUnlisted || !slices.Contains(freezes, lifted)
		freezes = slices.DeleteFunc(freezes, func(freeze Freeze) bool { return freeze == lifted })
	}
	if record.Kind == KindFreeze && !record.IsTimeOrderedFreeze() {
		freezes = append(freezes, record.getFreeze())
	}
	register, err := l.computeFreezeRegister(record, liftsUnlisted)
	l.accounts.setFreezes(record.Account, account, register, freezes)
	return err
}

func (t *accountTable) setFreezes(key AccountKey, account row, register freezeRegister, freezes []Freeze) {
	account[2] &^= rowFrozen | rowHasFreezeList
	delete(t.freezeLists, key)
	if len(freezes) > 0 {
		account[2] |= rowFrozen | rowHasFreezeList
		t.freezeLists[key] = encodeFreezeList(freezes)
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
func (t *accountTable) appendImageFreezes(block []byte, key AccountKey, account row) []byte {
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

func (t *accountTable) loadImageFreezes(reader *codec.Reader, key AccountKey, account row) {
	if account[2]&(rowHasFreezeRegister|rowHasFreezeList) == 0 {
		return
	}
	var register freezeRegister
	var freezes []Freeze
	if account[2]&rowHasFreezeRegister != 0 {
		register = freezeRegister{reader.ReadUint64(), reader.ReadUint8(), account[2]&rowFrozen != 0}
	}
	if account[2]&rowHasFreezeList != 0 {
		freezes, register.frozen = decodeFreezeList(reader.ReadBytes()), reader.ReadUint8() == 1
	}
	t.setFreezes(key, account, register, freezes)
}
