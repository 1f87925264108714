package router

import (
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// TimingSampleInterval is the number of clients' writes, and of their reads, per one whose stages are measured.
const TimingSampleInterval = 16

// timingSampler counts writes and reads apart, since a client that alternates them would otherwise have only one kind sampled.
type timingSampler struct{ writeCount, readCount uint32 }

func (s *timingSampler) sampleRequest(request *wire.Request) bool {
	count := &s.readCount
	if request.IsWrite() {
		count = &s.writeCount
	}
	*count++
	return *count%TimingSampleInterval == 0
}

// sendClientCall sends the first attempt of a call whose response goes to a client as it is.
func (r *Router) sendClientCall(call *pendingCall) {
	call.isTimed = r.timingSampler.sampleRequest(call.request) && r.turn.ClusterVersion >= version.V6
	r.sendCall(call)
}

// newCallTimes returns nil unless the call is sampled.
func (c *pendingCall) newCallTimes() *wire.CallTimes {
	if !c.isTimed {
		return nil
	}
	return new(wire.CallTimes)
}
