package client

import "time"

// attempt is an operation on one node. The node echoes tag in its result.
type attempt struct {
	tag       uint64
	operation *operation
}

const slotBits = 32

// attemptTable maps tags to operations without hashing. A tag is a slot's index and its generation, which rises when
// the slot is freed, so the late result of an abandoned attempt matches nothing.
type attemptTable struct {
	slots []attempt
	// expiryTimes has, by slot, the earlier of the attempt's due time and its call's deadline. Reading those from the
	// operations would cost two cache misses each.
	expiryTimes []time.Time
	freeSlots   []uint32
	// sentReadCount is the number of operations with isSentRead, plus that of abandonedReads, which has the tags of the removed ones
	// that the node has yet to answer.
	sentReadCount  int
	abandonedReads map[uint64]bool
}

func (t *attemptTable) isEmpty() bool { return len(t.freeSlots) == len(t.slots) }

func (t *attemptTable) add(pending *operation) attempt {
	if len(t.freeSlots) == 0 {
		t.freeSlots = append(t.freeSlots, uint32(len(t.slots)))
		t.slots, t.expiryTimes = append(t.slots, attempt{tag: uint64(len(t.slots))}), append(t.expiryTimes, time.Time{})
	}
	last := len(t.freeSlots) - 1
	slot := &t.slots[t.freeSlots[last]]
	t.freeSlots = t.freeSlots[:last]
	slot.operation, t.expiryTimes[uint32(slot.tag)] = pending, pending.dueTime
	if pending.call.deadline.Before(pending.dueTime) {
		t.expiryTimes[uint32(slot.tag)] = pending.call.deadline
	}
	return *slot
}

func (t *attemptTable) markSentRead(pending *operation) {
	pending.isSentRead = true
	t.sentReadCount++
}

func (t *attemptTable) contains(tag uint64) bool {
	index := uint64(uint32(tag))
	return index < uint64(len(t.slots)) && t.slots[index].tag == tag && t.slots[index].operation != nil
}

// remove returns the operation with the given tag, or nil.
func (t *attemptTable) remove(tag uint64) *operation {
	if !t.contains(tag) {
		return nil
	}
	slot := &t.slots[uint32(tag)]
	pending := slot.operation
	if pending.isSentRead {
		if t.abandonedReads == nil {
			t.abandonedReads = map[uint64]bool{}
		}
		pending.isSentRead, t.abandonedReads[tag] = false, true
	}
	*slot = attempt{tag: tag + 1<<slotBits}
	t.freeSlots = append(t.freeSlots, uint32(tag))
	return pending
}

// removeAnswered is remove for a tag whose result has arrived.
func (t *attemptTable) removeAnswered(tag uint64) *operation {
	if t.contains(tag) {
		if pending := t.slots[uint32(tag)].operation; pending.isSentRead {
			pending.isSentRead = false
			t.sentReadCount--
		}
	} else if t.abandonedReads[tag] {
		delete(t.abandonedReads, tag)
		t.sentReadCount--
	}
	return t.remove(tag)
}

// clearAbandonedReads is called for a new stream, which answers none of them.
func (t *attemptTable) clearAbandonedReads() {
	t.sentReadCount, t.abandonedReads = t.sentReadCount-len(t.abandonedReads), nil
}

// removeExpired removes and returns the operations whose expiry time has come. earliest is that of the others, or zero.
func (t *attemptTable) removeExpired(now time.Time) (removed []*operation, earliest time.Time) {
	for index, slot := range t.slots {
		switch expiryTime := t.expiryTimes[index]; {
		case slot.operation == nil:
		case !now.Before(expiryTime):
			removed = append(removed, t.remove(slot.tag))
		case earliest.IsZero() || expiryTime.Before(earliest):
			earliest = expiryTime
		}
	}
	return removed, earliest
}

// removeFunc removes and returns the operations that match.
func (t *attemptTable) removeFunc(matches func(*operation) bool) (removed []*operation) {
	if t.isEmpty() {
		return nil
	}
	for _, slot := range t.slots {
		if slot.operation != nil && matches(slot.operation) {
			removed = append(removed, t.remove(slot.tag))
		}
	}
	return removed
}
