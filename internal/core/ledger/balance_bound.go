package ledger

import (
	"math"

	"woodhaven.example/escrowdb/internal/base/config"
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
// at every instant after mark whose postings the shard has applied, and those of this region within the first localArrivalCount arrivals.
//
// At such an instant, each origin had confirmed a prefix of its postings, and perhaps later credits of transfers, which their payers'
// shards confirm. So the bound is the live sum plus each origin's fall from its highest prefix, and counts money that has come and gone.
func (l *Ledger) BoundBalance(key postings.AccountKey, regionMask uint32, mark *wire.HistoryMark, localArrivalCount uint64) (int64, error) {
	if uint64(l.History.CountAppliedNetChanges()) != mark.GetNetChangeCount() {
		return math.MaxInt64, nil
	}
	liveSum := l.SumShares(key, regionMask)
	if liveSum == math.MaxInt64 { // It may be saturated.
		return liveSum, nil
	}
	bound := money.Sum{}.AddAmount(liveSum)
	// falls is, by origin, what undoing its postings from the present record on adds to the sum.
	var falls [config.MaxRegions]money.Sum
	var highestFalls [config.MaxRegions]int64
	var record postings.Record
	for next, count := l.Accounts.GetRow(key).GetNewest(), 0; uint64(next) > mark.GetArrivalCount(); next, count = record.Previous, count+1 {
		if err := l.History.ReadRecord(next, &record); err != nil || count == maxBoundPostings {
			return math.MaxInt64, err
		}
		switch origin := record.Origin; {
		case origin == l.options.Region && uint64(next) > localArrivalCount:
			bound = bound.AddAmount(-record.GetShareChange())
		case record.Kind != postings.KindCredit:
			falls[origin] = falls[origin].AddAmount(-record.GetShareChange())
			highestFalls[origin] = max(highestFalls[origin], falls[origin].Clamp())
		}
	}
	for _, fall := range highestFalls {
		if fall == math.MaxInt64 {
			return fall, nil
		}
		bound = bound.AddAmount(fall)
	}
	return max(0, bound.Clamp()), nil
}
