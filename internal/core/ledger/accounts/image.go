package accounts

import (
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// AppendImageAccount appends an account to a block of an image that covers regionCount regions.
func (t *Table) AppendImageAccount(block []byte, key postings.AccountKey, regionCount int) []byte {
	account := t.GetRow(key)
	if t.IsForeign(key) { // An empty ID marks a stub.
		block = binary.AppendUvarint(append(block, byte(key.GetOwner()), 0), uint64(account.GetIDHash()))
		return appendImageChain(block, account)
	}
	block = codec.AppendBytes(append(block, byte(key.GetOwner())), t.getID(key))
	block = binary.AppendUvarint(block, uint64(account.GetCurrency()))
	block = appendImageChain(block, account)
	for region := range regionCount {
		word := account[rowHeaderWords+region]
		if block = binary.AppendUvarint(block, word); word == wideShare {
			block = postings.AppendSum(block, t.GetStoredShare(key, account, region))
		}
	}
	block = binary.AppendUvarint(block, account[2]/rowAnnotated)
	for region := range regionCount {
		if account.getHeldMask()&(1<<region) != 0 {
			block = postings.AppendSum(block, t.getHeld(key, account, region))
		}
	}
	return t.appendImageClosure(t.appendImagePlacement(t.appendImageFreezes(block, key, account), key, account), key, account)
}

func appendImageChain(block []byte, account Row) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(block, uint64(account.GetNewest())), account.GetPostingCount())
}

func loadImageChain(reader *codec.Reader, account Row, arrivalCount uint64) {
	account.setNewest(postings.Link(reader.ReadUvarint(arrivalCount)), reader.ReadUvarint(arrivalCount))
}

// LoadImageAccount adds the account of owner that AppendImageAccount has encoded, after its first byte. It is not findable until RebuildKeys.
func (t *Table) LoadImageAccount(reader *codec.Reader, owner, regionCount int, arrivalCount uint64) error {
	if owner >= regionCount || regionCount > t.regionCount {
		return codec.ErrMalformed
	}
	key, accountID := t.GetNextKey(owner), reader.ReadBytes()
	if len(accountID) > math.MaxUint8 {
		return codec.ErrMalformed
	} else if len(accountID) == 0 {
		var loaded stub
		Row(loaded[:]).setIDHash(uint32(reader.ReadUvarint(1<<(2*halfHashBits) - 1)))
		loadImageChain(reader, loaded[:], arrivalCount)
		t.appendStub(owner, loaded)
		return nil
	}
	t.addRow(owner, accountID, money.Currency(reader.ReadUvarint(math.MaxUint16)))
	account := t.GetRow(key)
	loadImageChain(reader, account, arrivalCount)
	for region := range regionCount {
		if account[rowHeaderWords+region] = reader.ReadUvarint(wideShare); account[rowHeaderWords+region] == wideShare {
			t.SetStoredShare(key, account, region, postings.ReadSum(reader))
		}
	}
	account[2] |= reader.ReadUvarint(math.MaxUint64/rowAnnotated) * rowAnnotated
	for region := range regionCount {
		if account.getHeldMask()&(1<<region) != 0 {
			t.SetHeld(key, account, region, postings.ReadSum(reader))
		}
	}
	t.loadImageFreezes(reader, key, account)
	t.loadImagePlacement(reader, key, account)
	t.loadImageClosure(reader, key, account)
	return nil
}
