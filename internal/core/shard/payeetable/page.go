package payeetable

import (
	"encoding/binary"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// A page ends at pageAccountCount accounts or pageSize bytes. Inserting it is one step of background work.
	pageAccountCount = 1024
	pageSize         = 16 << 10
	// accountHeaderSize is the size of an account's currency and ID length.
	accountHeaderSize = 3
)

// encodeAccounts returns the accounts of one page from key start on, and the key after them.
func encodeAccounts(state *ledger.Ledger, start postings.AccountKey) (accounts []byte, end postings.AccountKey) {
	count := min(state.Accounts.CountAccountsFrom(start), pageAccountCount)
	accounts = make([]byte, 0, min(pageSize, count*pageSize/pageAccountCount))
	for end = start; count > 0; count, end = count-1, end.GetSuccessor() {
		accountID := state.Accounts.GetAccountID(end)
		if state.Accounts.IsForeign(end) {
			accountID = nil // A restore can give the account another key in its own shard.
		}
		if len(accounts)+accountHeaderSize+len(accountID) > pageSize {
			break
		}
		accounts = binary.LittleEndian.AppendUint16(accounts, uint16(state.Accounts.GetCurrency(end)))
		accounts = append(append(accounts, byte(len(accountID))), accountID...)
	}
	return accounts, end
}

// insertAccounts takes the accounts of a page that begins at key start, up to any truncated one, and adds those of the slice. It returns the
// number that it took, and the key after them.
func (t *Table) insertAccounts(accountList []byte, start postings.AccountKey) (count int, end postings.AccountKey) {
	var buffer [accounts.PrefetchBatchSize]entry
	entries := buffer[:0]
	for end = start; len(accountList) >= accountHeaderSize; count, end = count+1, end.GetSuccessor() {
		size := accountHeaderSize + int(accountList[accountHeaderSize-1])
		if size > len(accountList) {
			break
		}
		if size > accountHeaderSize {
			added := entry{t.hashID(accountList[accountHeaderSize:size]), end, money.Currency(binary.LittleEndian.Uint16(accountList))}
			if t.isInSlice(added.partitionIndex) {
				entries = append(entries, added)
			}
		}
		if accountList = accountList[size:]; len(entries) == len(buffer) {
			t.insertEntries(entries)
			entries = buffer[:0]
		}
	}
	t.insertEntries(entries)
	return count, end
}
