// Package waitqueue holds the requests that wait for a condition, each until its deadline.
package waitqueue

import "time"

// Queue keeps its items in the order of their addition. Every item leaves it once: accepted by Poll, or expired. The callbacks may
// use the queue, and a nested call sees only the items added since the outer one began. The zero value is empty.
type Queue[T any] struct {
	// OnExpiry, if set, is called with each item whose deadline has passed.
	OnExpiry func(item T)

	entries []entry[T]
	// spare is an empty slice, which saves a Poll an allocation.
	spare []entry[T]
	// firstDeadline is the lowest deadline in entries.
	firstDeadline time.Duration
}

type entry[T any] struct {
	item     T
	deadline time.Duration
}

// maxSpareCapacity lets the garbage collector take the memory of a burst.
const maxSpareCapacity = 1 << 12

// AddItem appends an item that expires at deadline.
func (q *Queue[T]) AddItem(item T, deadline time.Duration) {
	if len(q.entries) == 0 || deadline < q.firstDeadline {
		q.firstDeadline = deadline
	}
	q.entries = append(q.entries, entry[T]{item, deadline})
}

// CountItems returns the number of waiting items.
func (q *Queue[T]) CountItems() int { return len(q.entries) }

// Poll expires the items that are due at now, and removes those of the others for which tryFinish returns true.
func (q *Queue[T]) Poll(now time.Duration, tryFinish func(item T) bool) {
	if len(q.entries) == 0 {
		return
	}
	polled, keptCount := q.entries, 0
	q.entries, q.spare = q.spare, nil
	var firstDeadline time.Duration
	for _, next := range polled {
		if now >= next.deadline {
			if q.OnExpiry != nil {
				q.OnExpiry(next.item)
			}
		} else if !tryFinish(next.item) {
			if keptCount == 0 || next.deadline < firstDeadline {
				firstDeadline = next.deadline
			}
			polled[keptCount] = next
			keptCount++
		}
	}
	clear(polled[keptCount:])
	unused := polled
	if keptCount > 0 {
		if unused = q.entries; len(unused) == 0 || firstDeadline < q.firstDeadline {
			q.firstDeadline = firstDeadline
		}
		q.entries = polled[:keptCount]
		q.entries = append(q.entries, unused...)
		clear(unused)
	}
	if cap(unused) <= maxSpareCapacity {
		q.spare = unused[:0]
	}
}

// ResumeAll is Poll for items that resume adds again if they must go on waiting.
func (q *Queue[T]) ResumeAll(now time.Duration, resume func(item T)) {
	q.Poll(now, func(item T) bool {
		resume(item)
		return true
	})
}

// ExpireItems expires the items that are due at now. It takes constant time if there is none.
func (q *Queue[T]) ExpireItems(now time.Duration) {
	if now >= q.firstDeadline {
		q.Poll(now, func(T) bool { return false })
	}
}
