package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
)

// Freeze identifies a freeze of an account.
//
// An account is frozen while it has a freeze that nothing has lifted. An unfreeze stores, as a freeze list in
// Posting.Derived, the freezes that its region had applied. Cuts deliver those first everywhere, so no clock decides the
// result, and a concurrent freeze stays.
//
// A freeze or unfreeze of the first release has no list. Those are time-ordered: the latest of them decides whether the
// account has one further freeze, which an unfreeze with a list lifts as it does any other.
type Freeze struct {
	Origin    int
	Timestamp cut.Timestamp
	// Name is the freeze's ID without the prefix of Origin.
	Name string
}

const (
	// freezeListFormat starts every freeze list, so that an empty one differs from none. The value is stored.
	freezeListFormat = 1
	// maxFreezesPerOrigin bounds an account's list. A further freeze lifts the newest of its region.
	maxFreezesPerOrigin = 64
)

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

func (k Kind) changesFreezes() bool { return k == KindFreeze || k == KindUnfreeze }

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

// freezeRegister is the last time-ordered freeze or unfreeze of an account, by (timestamp, origin).
type freezeRegister struct {
	timestamp cut.Timestamp
	origin    uint8
	frozen    bool
}

func (r freezeRegister) compare(timestamp cut.Timestamp, origin int) int {
	return cmp.Or(cmp.Compare(r.timestamp, timestamp), cmp.Compare(int(r.origin), origin))
}

// ListFreezes returns the freezes of an account that nothing has lifted.
func (l *Ledger) ListFreezes(key AccountKey) ([]Freeze, error) {
	freezes, register := decodeFreezeList(l.accounts.freezeLists[key]), l.accounts.freezeRegisters[key]
	if !register.frozen {
		return freezes, nil
	}
	// Only the history has the name of a time-ordered freeze.
	for last := l.GetPostingCount(key); last > 0; last -= min(last, blockSize) {
		records, err := l.ListPostings(key, last+1-min(last, blockSize), int(min(last, blockSize)))
		if err != nil {
			return nil, err
		}
		for index := range records {
			if record := &records[index]; record.Kind == KindFreeze && register.compare(record.Timestamp, record.origin) == 0 {
				return slices.Insert(freezes, 0, record.getFreeze()), nil
			}
		}
	}
	return nil, fmt.Errorf("%w: account %d has no freeze at timestamp %d", ErrInvariant, key, register.timestamp)
}

func (r *Record) getFreeze() Freeze { return Freeze{r.origin, r.Timestamp, r.PaymentName.String()} }

// prepareFreezeChange is checkWrite for a freeze or unfreeze. It also sets the freezes that write lifts.
func (l *Ledger) prepareFreezeChange(write *Write, exists bool) (Result, error) {
	if exists && len(write.Derived) > 0 {
		lifted, err := decodeFreezeList(l.accounts.freezeLists[write.Account]), error(nil)
		if write.Kind == KindFreeze {
			lifted = slices.DeleteFunc(lifted, func(freeze Freeze) bool { return freeze.Origin != l.options.Region })
			lifted = lifted[min(len(lifted), maxFreezesPerOrigin-1):]
		} else if lifted, err = l.ListFreezes(write.Account); err != nil {
			return Result{}, err
		}
		write.Derived = encodeFreezeList(lifted)
	}
	return l.checkWrite(write, write.Account, exists), nil
}

// applyFreezeChange must be called once with each confirmed freeze and unfreeze, in causal order.
func (t *accountTable) applyFreezeChange(record *Record, account row) {
	freezes, register := decodeFreezeList(t.freezeLists[record.Account]), t.freezeRegisters[record.Account]
	for _, lifted := range record.GetLiftedFreezes() {
		freezes = slices.DeleteFunc(freezes, func(freeze Freeze) bool { return freeze == lifted })
		register.frozen = register.frozen && register.compare(lifted.Timestamp, lifted.Origin) != 0
	}
	switch {
	case !record.IsTimeOrderedFreeze() && record.Kind == KindFreeze:
		freezes = append(freezes, record.getFreeze())
	case record.IsTimeOrderedFreeze() && register.compare(record.Timestamp, record.origin) < 0:
		register = freezeRegister{record.Timestamp, uint8(record.origin), record.Kind == KindFreeze}
	}
	t.setFreezes(record.Account, account, register, freezes)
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
