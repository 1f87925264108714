package call

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxRegistrySlot bounds the memory per caller. The repeats of calls in higher slots are served like new calls.
const maxRegistrySlot = 1 << 17

// Registry knows the calls from the region's nodes that are being served, so that their repeats cost nothing. It may only have calls that
// are answered or expire without a repeat. The zero value is empty.
type Registry struct {
	// callers is indexed by node, and then by wire.GetCallSlot. A router reuses its slots, so that is as long as its most calls in flight.
	callers [][]registeredCall
}

type registeredCall struct {
	id       uint64
	deadline time.Duration
}

// AddCall returns false if the call is being served already.
func (r *Registry) AddCall(from config.NodeID, received *wire.Call, now time.Duration) bool {
	slot := wire.GetCallSlot(received.Id)
	if slot >= maxRegistrySlot {
		return true
	}
	if missingCount := from.Index() + 1 - len(r.callers); missingCount > 0 {
		r.callers = append(r.callers, make([][]registeredCall, missingCount)...)
	}
	if missingCount := slot + 1 - len(r.callers[from.Index()]); missingCount > 0 {
		r.callers[from.Index()] = append(r.callers[from.Index()], make([]registeredCall, missingCount)...)
	}
	entry := &r.callers[from.Index()][slot]
	if entry.id == received.Id && now < entry.deadline {
		return false
	}
	*entry = registeredCall{received.Id, now + time.Duration(received.TimeoutMs)*time.Millisecond}
	return true
}

// RemoveCall takes any operation that is being answered. Its reply may be lost, so its next repeat is served.
func (r *Registry) RemoveCall(operation *Operation) {
	index, slot := operation.Caller.Node.Index(), wire.GetCallSlot(operation.CallID)
	if index < len(r.callers) && slot < len(r.callers[index]) && r.callers[index][slot].id == operation.CallID {
		r.callers[index][slot] = registeredCall{}
	}
}
