package lookup

import (
	"errors"

	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	// One step of VerifyKeys looks up this many postings in the memtables, and in the runs, where each takes a read of a file.
	memtablePostingsPerStep = 256
	runPostingsPerStep      = 16
)

// VerifyKeys looks up the IDs of some local postings, and returns a storage.DamageError if Keys lacks one. Consecutive calls cycle through
// the memtables. sample is uniformly distributed, and selects the postings of the runs. The ledger must be current.
//
// The runs differ between replicas, so each replica compares its index with its history, which the fingerprint covers.
func (x *Index) VerifyKeys(sample uint64) error {
	start, end := x.history.CountArchivedArrivals(x.history.Archive.DeletedCount), x.history.GetArrivalCount()
	// Index values are links, which count from 1.
	runEnd := min(max(x.Keys.GetCoveredLimit(), start+1)-1, end)
	if x.verifiedCount < runEnd || x.verifiedCount >= end {
		x.verifiedCount = runEnd
	}
	first := x.verifiedCount
	x.verifiedCount = min(first+memtablePostingsPerStep, end)
	if err := x.verifyArrivals(first, x.verifiedCount); err != nil || runEnd <= start {
		return err
	}
	first = start + sample%(runEnd-start)/runPostingsPerStep*runPostingsPerStep
	return x.verifyArrivals(first, min(first+runPostingsPerStep, runEnd))
}

func (x *Index) verifyArrivals(first, end uint64) (indexErr error) {
	link := first
	err := x.history.ScanArrivals(first, end-first, func(record *postings.Record) error {
		if link++; record.Kind == postings.KindCredit || !record.IsRequested() || x.accounts.IsForeignPosting(&record.Posting) {
			return nil
		}
		accountID := record.AccountID
		if !record.IsRefused() {
			accountID = x.accounts.GetAccountID(record.Account)
		}
		indexErr = x.Keys.VerifyEntry(NewLocalPaymentKey(accounts.HashID(accountID), record.Origin, &record.PaymentName).IndexKey, link)
		return indexErr
	})
	if indexErr == nil && errors.Is(err, storage.ErrCorrupt) {
		return nil // The scrub repairs the history, without stopping the replica.
	}
	return archive.IgnoreMiss(err)
}
