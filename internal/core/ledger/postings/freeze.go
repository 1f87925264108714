package postings

import (
	"cmp"
	"encoding/binary"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// GetNamedFreeze returns the freeze that the request of p named, without its timestamp, if p is such an unfreeze.
func (p *Posting) GetNamedFreeze() (named Freeze, isNamed bool) {
	if p.Kind != KindUnfreeze || len(p.Detail) == 0 {
		return Freeze{}, false
	}
	return Freeze{Origin: int(p.Detail[0]), Name: string(p.Detail[1:])}, true
}

// ChangesFreezes reports whether k is a freeze or unfreeze.
func (k Kind) ChangesFreezes() bool { return k == KindFreeze || k.IsUnfreeze() }

// RestrictsDebits reports whether k makes its account refuse debits.
func (k Kind) RestrictsDebits() bool { return k == KindFreeze || k == KindClosure }

// IsUnfreeze reports whether k is an unfreeze of any cluster version.
func (k Kind) IsUnfreeze() bool { return k == KindUnfreeze || k == KindUnfreezeAll }

// IsTimeOrderedFreeze reports whether p is a confirmed freeze or unfreeze of the first release.
func (p *Posting) IsTimeOrderedFreeze() bool {
	return p.Kind.ChangesFreezes() && !p.IsRefused() && len(p.Derived) == 0
}

// GetLiftedFreezes returns the freezes that p lifts.
func (p *Posting) GetLiftedFreezes() []Freeze {
	if !p.Kind.ChangesFreezes() || p.IsRefused() {
		return nil
	}
	return DecodeFreezeList(p.Derived)
}

// GetFreeze returns the identity of the freeze r.
func (r *Record) GetFreeze() Freeze { return Freeze{r.Origin, r.Timestamp, r.PaymentName.String()} }

// Freeze identifies a freeze of an account.
//
// An account is frozen while it has a freeze that nothing has lifted. An unfreeze stores, as a freeze list in
// Posting.Derived, the freezes that it lifts, which its region had applied. Cuts deliver those first everywhere, so no
// clock decides the result, and a concurrent freeze stays. The first release stored no list; see FreezeRegister.
type Freeze struct {
	Origin    int
	Timestamp cut.Timestamp
	// Name is the freeze's ID without the prefix of Origin.
	Name string
}

const (
	// freezeListFormat starts every freeze list, so that an empty one differs from none. The value is stored.
	freezeListFormat = 1
	// RefusesAtLimitFormat is the Derived of a freeze command that is refused at MaxFreezesPerOrigin. A command of cluster
	// version 3 has freezeListFormat, and lifts the newest freeze of its region instead. The value is stored.
	RefusesAtLimitFormat = 2
	// MaxFreezesPerOrigin bounds an account's list.
	MaxFreezesPerOrigin = 64
)

// AppendUnfreezeDetail appends the Detail of an unfreeze that names a freeze.
func AppendUnfreezeDetail(buffer []byte, origin int, freezeName string) []byte {
	return append(append(buffer, byte(origin)), freezeName...)
}

// EncodeFreezeList returns the stored form of freezes, which is never empty.
func EncodeFreezeList(freezes []Freeze) []byte {
	list := []byte{freezeListFormat}
	for _, freeze := range freezes {
		list = codec.AppendBytes(binary.LittleEndian.AppendUint64(append(list, byte(freeze.Origin)), freeze.Timestamp), freeze.Name)
	}
	return list
}

// DecodeFreezeList is the inverse of EncodeFreezeList. It also accepts an empty list.
func DecodeFreezeList(list []byte) (freezes []Freeze) {
	for reader := codec.NewReader(list[min(1, len(list)):]); reader.HasMore(); {
		freezes = append(freezes, Freeze{int(reader.ReadUvarint(config.MaxRegions - 1)), reader.ReadUint64(), string(reader.ReadBytes())})
	}
	return freezes
}

// CountFreezeList returns the length of the result of DecodeFreezeList, without its allocations.
func CountFreezeList(list []byte) (count int) {
	for reader := codec.NewReader(list[min(1, len(list)):]); reader.HasMore(); count++ {
		_, _, _ = reader.ReadUint8(), reader.ReadUint64(), reader.ReadBytes()
	}
	return count
}

// CompareFreezes orders by timestamp, and then by origin.
func CompareFreezes(a, b Freeze) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Origin, b.Origin))
}
