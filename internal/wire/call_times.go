package wire

import (
	"math"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// StampDepartures records now in the sampled calls and replies of an envelope that is about to be sent.
func (e *Envelope) StampDepartures(now time.Duration) {
	for _, call := range e.Calls {
		if call.Times != nil {
			call.Times.CallSent = int64(now)
		}
	}
	for _, reply := range e.Replies {
		if reply.Times != nil {
			reply.Times.ReplySent = int64(now)
		}
	}
}

// StampArrival records that the leader has received the call. Like the next two methods, it accepts a nil t.
func (t *CallTimes) StampArrival(now time.Duration) *CallTimes {
	if t != nil {
		t.Arrived, t.Proposed, t.Applied = int64(now), int64(now), int64(now)
	}
	return t
}

// StampCommit records that the leader has applied the entry of a write, which it proposed at proposeTime.
func (t *CallTimes) StampCommit(proposeTime, now time.Duration) {
	if t != nil {
		t.Proposed, t.Applied = int64(proposeTime), int64(now)
	}
}

// StampAnswer records that the leader has the response.
func (t *CallTimes) StampAnswer(now time.Duration) *CallTimes {
	if t != nil {
		t.Answered = int64(now)
	}
	return t
}

// ComputeTiming returns the stages of a call that its router started at startTime, and whose reply has arrived now.
func (t *CallTimes) ComputeTiming(startTime, now time.Duration) *pb.Timing {
	timing := &pb.Timing{
		RoundUs: ToMicroseconds(t.Proposed - t.Arrived), ReplicationUs: ToMicroseconds(t.Applied - t.Proposed),
		BarrierUs: ToMicroseconds(t.Answered - t.Applied),
	}
	if t.CallSent == 0 { // The leader is on the router's node, so they have one clock.
		timing.GatewayUs = ToMicroseconds(t.Arrived - int64(startTime))
	} else {
		timing.GatewayUs = ToMicroseconds(t.CallSent - int64(startTime))
		timing.ForwardUs = ToMicroseconds(int64(now) - t.CallSent - (t.ReplySent - t.Arrived))
	}
	return timing
}

// ToMicroseconds converts nanoseconds to the value of a stage, and saturates at both ends.
func ToMicroseconds[T ~int64](nanoseconds T) uint32 {
	return uint32(min(max(nanoseconds/1000, 0), math.MaxUint32))
}
