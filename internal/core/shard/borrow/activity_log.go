package borrow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
)

// maxLoggedSum keeps the arithmetic on a log's sums from overflowing.
const maxLoggedSum = 1 << 60

// activityLog lists this region's recent postings of one watched account, and bounds what they had added to its balance.
//
// A credit that a waiting debit spends at once never raised the balance, although the two are separate postings. So a debit takes
// effect early, from when it is on its way to the log and the local share covers it. That never yields a lower sum than the postings
// themselves reach afterwards, since reads and statements show their order.
type activityLog struct {
	// entries is in order of application. The first stands for all earlier postings too, and has their highest timestamp.
	entries []activityEntry
}

// activityEntry describes the period from one posting to the next.
type activityEntry struct {
	// position is the shard's arrival count with the posting. A transfer's credit may have a lower timestamp than earlier postings.
	position  uint64
	timestamp cut.Timestamp
	applyTime time.Duration
	// sum is that of the log's changes, including this posting's.
	sum int64
	// earlyDebits is the sum of the later debits that take effect with this posting, and share the least local share of the period.
	earlyDebits, share int64
}

// reset forgets the postings up to position, whose highest timestamp is latest.
func (l *activityLog) reset(position uint64, latest cut.Timestamp) {
	l.entries = append(l.entries[:0], activityEntry{position: position, timestamp: latest})
}

func (l *activityLog) getLast() *activityEntry { return &l.entries[len(l.entries)-1] }

// addPosting returns false, and adds nothing, if the sum would exceed maxLoggedSum.
func (l *activityLog) addPosting(activity *ledger.Activity, position uint64, now time.Duration) bool {
	last := l.getLast()
	sum := money.AddSaturating(last.sum, activity.Change)
	if sum > maxLoggedSum || sum < -maxLoggedSum {
		return false
	}
	last.share = min(last.share, activity.Share) // A grant to a peer may have lowered it.
	l.entries = append(l.entries, activityEntry{
		position: position, timestamp: activity.Timestamp, applyTime: now, sum: sum,
		share: min(money.AddSaturating(activity.Share, activity.Change), maxLoggedSum),
	})
	return true
}

// addIncomingGrant notes that the share before the next posting no longer shows how far grants to peers have lowered it.
func (l *activityLog) addIncomingGrant() { l.getLast().share = 0 }

// findIndex returns the index of the last entry up to position, or -1.
func (l *activityLog) findIndex(position uint64) int {
	index, _ := slices.BinarySearchFunc(l.entries, position+1, func(entry activityEntry, target uint64) int {
		return cmp.Compare(entry.position, target)
	})
	return index - 1
}

// getEarlyDebits returns the sum of the debits after position that take effect before it, as far as the log shows.
func (l *activityLog) getEarlyDebits(position uint64) int64 {
	if index := l.findIndex(position); index >= 0 {
		lowest := slices.MinFunc(l.entries[index:], func(a, b activityEntry) int { return cmp.Compare(a.sum, b.sum) })
		return min(l.entries[index].earlyDebits, l.entries[index].sum-lowest.sum)
	}
	return 0
}

// advanceDebit lets the debit at position take effect as early as it can. It arrived at the arrival count arrivalPosition.
func (l *activityLog) advanceDebit(position, arrivalPosition uint64) {
	index := l.findIndex(position)
	if index <= 0 || l.entries[index].position != position {
		return
	}
	amount := l.entries[index-1].sum - l.entries[index].sum
	for index--; index >= 0 && l.entries[index].position > arrivalPosition && l.entries[index].share-l.entries[index].earlyDebits >= amount; index-- {
		l.entries[index].earlyDebits += amount
	}
}

// getRise returns the most by which the postings' effect on the balance can have exceeded that of those up to the timestamp seen,
// at an instant when all of these were applied, and none after endPosition. It returns false if the log does not reach back to seen.
func (l *activityLog) getRise(seen cut.Timestamp, endPosition uint64) (rise int64, isKnown bool) {
	if l.entries[0].timestamp > seen {
		return 0, false
	}
	first, seenSum := 0, l.entries[0].sum
	for index := 1; index < len(l.entries); index++ {
		if l.entries[index].timestamp <= seen {
			first, seenSum = index, money.AddSaturating(seenSum, l.entries[index].sum-l.entries[index-1].sum)
		}
		if seenSum > maxLoggedSum || seenSum < -maxLoggedSum {
			return 0, false
		}
	}
	highest, lowestSum := int64(math.MinInt64), int64(math.MaxInt64)
	for index, entry := range slices.Backward(l.entries[first:]) {
		if lowestSum = min(lowestSum, entry.sum); index == 0 || entry.position <= endPosition {
			highest = max(highest, entry.sum-entry.earlyDebits, lowestSum)
		}
	}
	return highest - seenSum, true
}

// dropBefore forgets the periods that ended before applyTime.
func (l *activityLog) dropBefore(applyTime time.Duration) {
	for len(l.entries) > 1 && l.entries[1].applyTime < applyTime {
		l.entries[1].timestamp = max(l.entries[0].timestamp, l.entries[1].timestamp)
		l.entries = l.entries[1:]
	}
}
