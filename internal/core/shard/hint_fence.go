package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxFenceLead is the most by which a fence exceeds the shard's clock. Fences repeat only if that many are issued while the clock stands still.
	maxFenceLead = 1 << 16
	// maxPostedHints bounds hintFences.posted. A hint whose predecessor is forgotten gets a new fence.
	maxPostedHints = 4096
)

// hintFences orders the hints for one account and region.
//
// A sender uses a fence only if it still waited when that was issued. So of two hints, the one with the higher fence was not abandoned
// before the other began, and may take effect last. Every hint is dated after all fences that were issued before its proposal.
type hintFences struct {
	// last is at least every fence of this and earlier leaders.
	last cut.Timestamp
	// posted has the last hint that this leader has committed, by account and region.
	posted map[hintTarget]postedHint
	// waiters wait for the commit of a hint with a higher fence.
	waiters waitqueue.Queue[*call.Operation]
}

type hintTarget struct {
	key    postings.AccountKey
	region uint32
}

type postedHint struct{ fence, timestamp cut.Timestamp }

func newHintFences(clock cut.Timestamp) hintFences {
	return hintFences{last: clock + maxFenceLead, posted: map[hintTarget]postedHint{}}
}

func (f *hintFences) issueFence(clock cut.Timestamp) cut.Timestamp {
	f.last = min(max(f.last+1, clock), clock+maxFenceLead)
	return f.last
}

// checkHintFence reports whether a hint with a fence may be posted, which it may if all hints since that fence have lower ones. Otherwise it
// takes over the operation. The hint succeeds without a posting if a hint has been committed during its call that is equal, or has a higher
// fence and so replaces it. If the order is unknown, it may be a delayed attempt, and gets a new fence, which only a waiting sender will use.
func (l *Leader) checkHintFence(operation *call.Operation, key postings.AccountKey) bool {
	hint, fence, clock := operation.Hint, operation.Hint.GetFence(), l.ledger.GetClock()
	isIssued := fence <= l.hintFences.last
	mayPost := isIssued && l.ledger.Accounts.IsHintFenceCurrent(key, int(hint.Region), fence, clock)
	if stored, timestamp, found := l.ledger.Accounts.FindHintAfterFence(key, int(hint.Region), l.turn.Region, fence, clock); found && isIssued {
		posted := l.hintFences.posted[hintTarget{key, hint.Region}]
		isOrdered := posted.timestamp == timestamp && posted.fence != 0
		isEqual := stored.Amount == hint.Amount && stored.Deadline-timestamp == uint64(hint.DurationSeconds)*uint64(time.Second)
		if isOrdered && posted.fence > fence || !isOrdered && isEqual {
			l.reply(operation, &wire.Response{Origin: uint32(l.turn.Region), Timestamp: timestamp})
			return false
		}
		mayPost = isOrdered && posted.fence < fence
	}
	for index := 0; index < len(l.proposed) && mayPost; index++ {
		if other := l.proposed[index]; other.Hint != nil && other.Hint.Region == hint.Region && other.Account == operation.Account {
			if other.Hint.GetFence() > fence {
				l.hintFences.waiters.AddItem(operation, operation.Deadline)
				return false
			}
			mayPost = other.Hint.GetFence() != 0 && other.Hint.GetFence() < fence
		}
	}
	if !mayPost {
		l.reply(operation, &wire.Response{HintFence: l.hintFences.issueFence(clock)})
	}
	return mayPost
}

// observePostedHint takes a hint that the last entry has posted at timestamp.
func (l *Leader) observePostedHint(operation *call.Operation, timestamp cut.Timestamp) {
	if len(l.hintFences.posted) >= maxPostedHints {
		clear(l.hintFences.posted)
	}
	key, _ := l.ledger.Accounts.FindAccount([]byte(operation.Account))
	l.hintFences.posted[hintTarget{key, operation.Hint.GetRegion()}] = postedHint{operation.Hint.GetFence(), timestamp}
}

// resumeHintWaiters is called after each entry, once its writes have left l.proposed.
func (l *Leader) resumeHintWaiters() { l.hintFences.waiters.ResumeAll(l.turn.Now, l.proposeHint) }
