package accounts

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// MaxHintedAccounts is the number of accounts with hints from which a shard's leader accepts a hint for no other.
	MaxHintedAccounts = 1 << 16
	// maxHintExpiriesPerCut bounds the work of one cut.
	maxHintExpiriesPerCut = 256
	// hintRetentionInterval is how often an expired hint is checked while an earlier one may still arrive.
	hintRetentionInterval = cut.Timestamp(time.Minute)
	// hintFenceLifetime is how long a fence is valid, and therefore the least time for which a hint is stored.
	hintFenceLifetime = cut.Timestamp(time.Minute)
)

// Hint announces an account's debits in a region. Hints decide no outcome, so replicas may drop an expired one at different times.
type Hint struct {
	Region int
	// Amount is the expected total of the debits, or 0 if that is unknown.
	Amount int64
	// SpentAmount is the part of Amount that debits have used up. Regions may differ in it, since a debit can arrive before a
	// concurrent hint, or within a net change.
	SpentAmount int64
	Deadline    cut.Timestamp
	// checkTime is the key in Table.hintExpiries.
	checkTime cut.Timestamp
	// The highest timestamp and origin of an account's hints for a region holds.
	timestamp cut.Timestamp
	origin    int
}

func decodeHint(r *postings.Record) Hint {
	reader := codec.NewReader(r.Detail)
	return Hint{
		Region: int(reader.ReadUvarint(config.MaxRegions - 1)), Amount: r.Amount,
		Deadline: r.Timestamp + reader.ReadUvarint(math.MaxUint32)*uint64(time.Second), timestamp: r.Timestamp, origin: r.Origin,
	}
}

type hintExpiry struct {
	checkTime cut.Timestamp
	account   postings.AccountKey
	region    int
}

func newHintExpiries() *btree.BTreeG[hintExpiry] {
	const degree = 16
	return btree.NewG(degree, func(a, b hintExpiry) bool {
		return cmp.Or(cmp.Compare(a.checkTime, b.checkTime), cmp.Compare(a.account, b.account), cmp.Compare(a.region, b.region)) < 0
	})
}

func (t *Table) findHint(key postings.AccountKey, region int) (Hint, bool) {
	for _, hint := range t.hints[key] {
		if hint.Region == region {
			return hint, true
		}
	}
	return Hint{}, false
}

// setHint replaces the account's hint for hint.Region, and has it checked at checkTime.
func (t *Table) setHint(key postings.AccountKey, hint Hint, checkTime cut.Timestamp) {
	t.removeHint(key, hint.Region)
	t.GetRow(key)[2] |= rowHasHints
	hint.checkTime, t.hasPlacements = checkTime, true
	t.hints[key] = append(t.hints[key], hint)
	t.hintExpiries.ReplaceOrInsert(hintExpiry{checkTime, key, hint.Region})
}

func (t *Table) removeHint(key postings.AccountKey, region int) {
	if hint, found := t.findHint(key, region); found {
		t.hintExpiries.Delete(hintExpiry{hint.checkTime, key, region})
		t.hints[key] = slices.DeleteFunc(t.hints[key], func(other Hint) bool { return other == hint })
	}
	if len(t.hints[key]) == 0 {
		t.GetRow(key)[2] &^= rowHasHints
		delete(t.hints, key)
	}
}

func (t *Table) applyHint(key postings.AccountKey, hint Hint) {
	earlier, _ := t.findHint(key, hint.Region)
	if t.logHintChange(hintChange{key, hint, earlier}); hint.canReplace(earlier) && hint.Region < t.regionCount {
		t.setHint(key, hint, hint.Deadline)
	}
}

func (h Hint) canReplace(other Hint) bool {
	return cmp.Or(cmp.Compare(h.timestamp, other.timestamp), cmp.Compare(h.origin, other.origin)) >= 0
}

// spendHint counts a debit against its account's hint for the debit's origin.
func (t *Table) spendHint(record *postings.Record) {
	hints := t.hints[record.Account]
	for index := range hints {
		if hint := &hints[index]; hint.Region == record.Origin && record.Timestamp > hint.timestamp {
			hint.SpentAmount += min(max(0, -record.GetShareChange()), hint.Amount-hint.SpentAmount)
		}
	}
}

// ExpireHints drops the hints that have expired at the time now. One stays until cutFloor, the lowest component of the cut, covers
// its timestamp, since it may have replaced a hint that is yet to arrive, and until the fences that it has invalidated have expired.
func (t *Table) ExpireHints(now, cutFloor cut.Timestamp, onExpiry func(key postings.AccountKey)) {
	for range maxHintExpiriesPerCut {
		next, found := t.hintExpiries.Min()
		if !found || next.checkTime > now {
			return
		}
		hint, _ := t.findHint(next.account, next.region)
		if hint.timestamp <= cutFloor && hint.timestamp+hintFenceLifetime <= now {
			t.removeHint(next.account, next.region)
		} else {
			t.setHint(next.account, hint, now+hintRetentionInterval)
		}
		if hint.checkTime == hint.Deadline {
			onExpiry(next.account)
		}
	}
}

// IsHintFenceCurrent reports whether the account is known to have had no hint for region since the shard's clock was fence.
func (t *Table) IsHintFenceCurrent(key postings.AccountKey, region int, fence, now cut.Timestamp) bool {
	hint, _ := t.findHint(key, region)
	return fence > 0 && hint.timestamp <= fence && now < fence+hintFenceLifetime
}

// FindHintAfterFence returns the account's hint for region and its timestamp, if origin posted it after a fence that has not expired.
func (t *Table) FindHintAfterFence(key postings.AccountKey, region, origin int, fence, now cut.Timestamp) (Hint, cut.Timestamp, bool) {
	hint, _ := t.findHint(key, region)
	return hint, hint.timestamp, fence > 0 && hint.timestamp > fence && hint.origin == origin && now < fence+hintFenceLifetime
}

// HasRoomForHint reports whether a hint for an account keeps the shard within MaxHintedAccounts.
func (t *Table) HasRoomForHint(key postings.AccountKey) bool {
	return len(t.hints) < MaxHintedAccounts || t.hints[key] != nil
}
