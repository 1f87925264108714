package ledger

import (
	"math"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxBoundPostings limits BoundBalance to a few milliseconds.
const maxBoundPostings = 4096

// GetHistoryMark returns the argument for a later BoundBalance, on any replica.
func (l *Ledger) GetHistoryMark() *wire.HistoryMark {
	return &wire.HistoryMark{ArrivalCount: l.History.GetArrivalCount(), NetChangeCount: uint64(l.History.CountAppliedNetChanges())}
}

// BoundBalance returns an upper bound of the sum of an account's shares in regionMask, or math.MaxInt64 if it is unknown. The bound holds
// at every instant after mark whose postings the shard has applied. It is the live sum without the debits that have arrived since mark,
// so it counts money that has come and gone.
func (l *Ledger) BoundBalance(key postings.AccountKey, regionMask uint32, mark *wire.HistoryMark) (int64, error) {
	if uint64(l.History.CountAppliedNetChanges()) != mark.GetNetChangeCount() {
		return math.MaxInt64, nil
	}
	bound := l.SumShares(key, regionMask)
	var record postings.Record
	for next, count := l.Accounts.GetRow(key).GetNewest(), 0; uint64(next) > mark.GetArrivalCount(); next, count = record.Previous, count+1 {
		if err := l.History.ReadRecord(next, &record); err != nil || count == maxBoundPostings {
			return math.MaxInt64, err
		}
		bound = money.AddSaturating(bound, max(0, -record.GetShareChange()))
	}
	return bound, nil
}
