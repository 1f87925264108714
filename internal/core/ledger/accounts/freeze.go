package accounts

import (
	"encoding/binary"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// SetFreezes replaces the register and the freeze list of an account.
func (t *Table) SetFreezes(key postings.AccountKey, account Row, register FreezeRegister, freezes []postings.Freeze) {
	account[2] &^= rowFrozen | rowHasFreezeList
	delete(t.freezeLists, key)
	if len(freezes) > 0 {
		account[2] |= rowFrozen | rowHasFreezeList
		t.freezeLists[key] = postings.EncodeFreezeList(freezes)
	}
	if register.Timestamp != 0 {
		account[2] |= rowHasFreezeRegister
		t.freezeRegisters[key] = register
	}
	if register.Frozen {
		account[2] |= rowFrozen
	}
}

// appendImageFreezes appends what the flags of account announce. Without a list, rowFrozen is the register's value.
func (t *Table) appendImageFreezes(block []byte, key postings.AccountKey, account Row) []byte {
	var register FreezeRegister
	if account[2]&rowHasFreezeRegister != 0 {
		register = t.freezeRegisters[key]
		block = append(binary.LittleEndian.AppendUint64(block, register.Timestamp), register.Origin)
	}
	if account[2]&rowHasFreezeList != 0 {
		if block = append(codec.AppendBytes(block, t.freezeLists[key]), 0); register.Frozen {
			block[len(block)-1] = 1
		}
	}
	return block
}

func (t *Table) loadImageFreezes(reader *codec.Reader, key postings.AccountKey, account Row) {
	if account[2]&(rowHasFreezeRegister|rowHasFreezeList) == 0 {
		return
	}
	var register FreezeRegister
	var freezes []postings.Freeze
	if account[2]&rowHasFreezeRegister != 0 {
		register = FreezeRegister{reader.ReadUint64(), reader.ReadUint8(), account[2]&rowFrozen != 0}
	}
	if account[2]&rowHasFreezeList != 0 {
		freezes, register.Frozen = postings.DecodeFreezeList(reader.ReadBytes()), reader.ReadUint8() == 1
	}
	t.SetFreezes(key, account, register, freezes)
}

// GetFreezeList returns the freezes of an account that nothing has lifted, other than time-ordered ones, in their order of arrival.
func (t *Table) GetFreezeList(key postings.AccountKey) []postings.Freeze {
	return postings.DecodeFreezeList(t.freezeLists[key])
}

// GetEncodedFreezeList is GetFreezeList without decoding. The caller must not modify the result.
func (t *Table) GetEncodedFreezeList(key postings.AccountKey) []byte { return t.freezeLists[key] }

// CountFreezes returns the number of an account's freezes, or 0 if it does not exist. It includes time-ordered ones once they are cached.
func (t *Table) CountFreezes(accountID string) int {
	if len(t.freezeLists)+len(t.TimeOrderedFreezes) == 0 {
		return 0
	}
	key, found := t.FindAccount([]byte(accountID))
	if !found {
		return 0
	}
	return postings.CountFreezeList(t.freezeLists[key]) + len(t.TimeOrderedFreezes[key])
}

// GetFreezeRegister returns the zero value if the account has had no time-ordered freeze or unfreeze.
func (t *Table) GetFreezeRegister(key postings.AccountKey) FreezeRegister {
	return t.freezeRegisters[key]
}

// ListFreezeRegisterKeys returns the accounts with a FreezeRegister, in ascending order.
func (t *Table) ListFreezeRegisterKeys() []postings.AccountKey {
	return slices.Sorted(maps.Keys(t.freezeRegisters))
}

// FreezeRegister stands for the freezes and unfreezes of the first release, which are time-ordered: such an unfreeze
// lifts each such freeze that precedes it by (timestamp, origin). The account images of that release hold only this
// register, so the individual freezes are read from the history.
type FreezeRegister struct {
	// Timestamp and origin are those of the account's last time-ordered freeze or unfreeze.
	Timestamp cut.Timestamp
	Origin    uint8
	// Frozen means that the account has a time-ordered freeze that nothing has lifted.
	Frozen bool
}

// Compare orders r against a freeze or unfreeze with timestamp and origin.
func (r FreezeRegister) Compare(timestamp cut.Timestamp, origin int) int {
	return postings.CompareFreezes(postings.Freeze{Origin: int(r.Origin), Timestamp: r.Timestamp}, postings.Freeze{Origin: origin, Timestamp: timestamp})
}
