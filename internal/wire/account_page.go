package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
)

// The numbers of ListAccountsResponse.accounts, and of the fields of AccountBalance.
const accountsField, accountIDField, currencyField, balanceField = 1, 1, 2, 3

// AppendAccount adds an escrowdb.v1.AccountBalance to the page, without an allocation of its own.
func (p *AccountPage) AppendAccount(accountID []byte, currency money.Currency, balance money.Sum) {
	var buffer [money.MaxDecimalLength]byte
	fields := [...][]byte{accountIDField - 1: accountID, currencyField - 1: []byte(currency.String()), balanceField - 1: balance.AppendDecimal(buffer[:0])}
	size := 0
	for index, value := range fields {
		size += protowire.SizeTag(protowire.Number(index+1)) + protowire.SizeBytes(len(value))
	}
	encoded := protowire.AppendVarint(protowire.AppendTag(p.Accounts, accountsField, protowire.BytesType), uint64(size))
	for index, value := range fields {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, protowire.Number(index+1), protowire.BytesType), value)
	}
	p.Accounts, p.AccountCount = encoded, p.AccountCount+1
}

// DecodeAccounts returns the page's accounts. Nodes have encoded them, so it panics if one is malformed.
func (p *AccountPage) DecodeAccounts() []*pb.AccountBalance {
	var decoded pb.ListAccountsResponse
	if err := decoded.UnmarshalVT(p.GetAccounts()); err != nil {
		panic(fmt.Errorf("a page of accounts: %w", err))
	}
	return decoded.Accounts
}

// EncodePartition returns nil for the zero value.
func EncodePartition(partition ids.Partition) *Partition {
	if partition.Count == 0 {
		return nil
	}
	return &Partition{Index: uint32(partition.Index), Count: uint32(partition.Count)}
}

// Decode inverts EncodePartition. It gives the zero value for an index that is not below the count.
func (p *Partition) Decode() ids.Partition {
	if p.GetIndex() >= p.GetCount() {
		return ids.Partition{}
	}
	return ids.Partition{Index: int(p.Index), Count: int(p.Count)}
}
