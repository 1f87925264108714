package ledger

import (
	"bytes"

	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// prefetchedWrite has what prefetchWrites has computed for a write, so that its execution need not repeat that.
type prefetchedWrite struct {
	// hasAccount means that account is the key of the write's AccountID, and that indexKey is set.
	hasAccount bool
	account    postings.AccountKey
	indexKey   lookup.Key
}

// prefetchWrites loads the accounts and index slots of writes, and the rows of their first payees.
func (l *Ledger) prefetchWrites(writes []Write) {
	var prefetcher accounts.Prefetcher
	var indexKeys [accounts.PrefetchBatchSize]storage.IndexKey
	payeeKeys := make([]postings.AccountKey, 0, accounts.PrefetchBatchSize)
	for index := range writes {
		write := &writes[index]
		if len(write.Payees) > 0 && write.Payees[0].Shard == l.options.Shard && l.Accounts.HasAccount(write.Payees[0].Key) {
			payeeKeys = append(payeeKeys, write.Payees[0].Key)
		}
		prefetcher.Add(&l.Accounts, write.AccountID)
		write.prefetched.indexKey = lookup.NewLocalPaymentKey(prefetcher.GetIDHash(index), l.options.Region, &write.PaymentName)
		indexKeys[index] = write.prefetched.indexKey.IndexKey
	}
	l.Index.Keys.Prefetch(indexKeys[:len(writes)])
	l.Accounts.PrefetchRows(payeeKeys)
	prefetcher.Load()
	for index := range writes {
		write := &writes[index]
		key, found := prefetcher.GetCandidateKey(index)
		write.prefetched.account, write.prefetched.hasAccount = key, found && bytes.Equal(l.Accounts.GetAccountID(key), write.AccountID)
	}
}

// findWriteAccount is FindAccount for write.AccountID.
func (l *Ledger) findWriteAccount(write *Write) (postings.AccountKey, bool) {
	if write.prefetched.hasAccount {
		return write.prefetched.account, true
	}
	return l.Accounts.FindAccount(write.AccountID)
}

// findEarlierAttempt reads into first the posting of this region that has the ID of write.
func (l *Ledger) findEarlierAttempt(write *Write, first *postings.Record) (bool, error) {
	if write.prefetched.hasAccount && !postings.IsInheritedName(write.PaymentName.Text) {
		return l.Index.FindKeyedPayment(&write.prefetched.indexKey, write.AccountID, &write.PaymentName, first)
	}
	return l.Index.FindNamedPayment(write.AccountID, l.options.Region, &write.PaymentName, first)
}
