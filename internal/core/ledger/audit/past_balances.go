package audit

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// PastBalances gives the balance of any account at a cut-off: its live balance, less its later postings. It sums those in one sequential
// scan of the arrival log, which only grows, so it stays valid and later needs just the new arrivals. It takes up to 8 bytes per account.
// journal/balances-at-a-time.md has the alternatives.
type PastBalances struct {
	auditor *Auditor
	cutOff  cut.Timestamp
	// examinedCount arrivals have been scanned or skipped.
	examinedCount uint64
	// chunks is indexed by owner and by counter/accounts.RowsPerChunk. It has nil where no account has a later posting.
	chunks [config.MaxRegions][]*correctionChunk
	// overflows holds the part of a correction that exceeds int64.
	overflows  map[postings.AccountKey]money.Sum
	workingSet archive.WorkingSet
}

type correctionChunk struct {
	// corrections has the negated sums of the postings after the cut-off.
	corrections [accounts.RowsPerChunk]int64
	// laterOpenings has a bit for each account that was opened after the cut-off.
	laterOpenings [accounts.RowsPerChunk / 64]uint64
}

// StartPastBalances returns the balances at cutOff, which need ScanArrivals.
func (a *Auditor) StartPastBalances(cutOff cut.Timestamp) *PastBalances {
	return &PastBalances{
		auditor: a, cutOff: cutOff, examinedCount: a.history.FindTimeFloor(cutOff),
		overflows: map[postings.AccountKey]money.Sum{}, workingSet: archive.NewScanWorkingSet(),
	}
}

// GetCutOff returns that of StartPastBalances.
func (p *PastBalances) GetCutOff() cut.Timestamp { return p.cutOff }

// ScanArrivals examines at most limit arrivals, and reports whether it has reached the end of the log.
func (p *PastBalances) ScanArrivals(limit uint64) (isCurrent bool, err error) {
	history := p.auditor.history
	err = history.GetArchive().RunAttempt(&p.workingSet, func() error {
		return history.ScanArrivals(p.examinedCount, min(history.GetArrivalCount()-p.examinedCount, limit), p.examineRecord)
	})
	return p.examinedCount == history.GetArrivalCount(), err
}

func (p *PastBalances) examineRecord(record *postings.Record) error {
	if p.examinedCount++; record.Timestamp <= p.cutOff || record.IsRefused() || !record.IsEntry() || p.auditor.accounts.IsForeign(record.Account) {
		return nil
	}
	chunks, counter := &p.chunks[record.Account.GetOwner()], record.Account.GetCounter()
	if missingCount := counter/accounts.RowsPerChunk + 1 - len(*chunks); missingCount > 0 {
		*chunks = append(*chunks, make([]*correctionChunk, missingCount)...)
	}
	chunk, index := (*chunks)[counter/accounts.RowsPerChunk], counter%accounts.RowsPerChunk
	if chunk == nil {
		chunk = new(correctionChunk)
		(*chunks)[counter/accounts.RowsPerChunk] = chunk
	}
	if record.Kind == postings.KindOpening {
		chunk.laterOpenings[index/64] |= 1 << (index % 64)
	}
	if sum := money.NewSum(chunk.corrections[index]).AddAmount(-record.GetBalanceChange()); sum.FitsInt64() {
		chunk.corrections[index] = sum.Clamp()
	} else {
		chunk.corrections[index], p.overflows[record.Account] = 0, p.overflows[record.Account].Add(sum)
	}
	return nil
}

// GetBalance returns the balance of one of the shard's own accounts, or false if it was opened after the cut-off. It requires a complete
// history, and that the ledger has not changed since ScanArrivals has reached its end.
func (p *PastBalances) GetBalance(key postings.AccountKey) (balance money.Sum, exists bool) {
	table, chunks, counter := p.auditor.accounts, p.chunks[key.GetOwner()], key.GetCounter()
	balance = table.GetBalance(key, table.GetRow(key))
	if counter/accounts.RowsPerChunk >= len(chunks) || chunks[counter/accounts.RowsPerChunk] == nil {
		return balance, true
	}
	chunk, index := chunks[counter/accounts.RowsPerChunk], counter%accounts.RowsPerChunk
	if len(p.overflows) > 0 {
		balance = balance.Add(p.overflows[key])
	}
	return balance.AddAmount(chunk.corrections[index]), chunk.laterOpenings[index/64]&(1<<(index%64)) == 0
}
