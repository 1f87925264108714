package wire

import (
	"slices"
	"time"
)

// CallSlotBits is the number of low bits of a call's ID that hold its slot in the caller's router.
const CallSlotBits = 24

// GetCallSlot returns the slot in the ID of a call. No other call of that router has it until the call has ended there.
func GetCallSlot(id uint64) int { return int(id & (1<<CallSlotBits - 1)) }

// RemoveExpiredCalls subtracts from the timeout of each call what it has waited since the envelope was sent. It removes those that have
// no time left, and returns their number. now is on the receiver's monotonic clock.
func (e *Envelope) RemoveExpiredCalls(now time.Duration) int {
	delayMs, count := (now - time.Duration(e.CallReceiverTime)).Milliseconds(), len(e.Calls)
	if e.CallReceiverTime == 0 || delayMs <= 0 {
		return 0
	}
	e.Calls = slices.DeleteFunc(e.Calls, func(call *Call) bool {
		call.TimeoutMs = uint32(max(0, int64(call.TimeoutMs)-delayMs))
		return call.TimeoutMs == 0
	})
	return count - len(e.Calls)
}
