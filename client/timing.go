package client

import (
	"math"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// recordSendDelays requires the lock of the node that owns the operations of attempts.
func recordSendDelays(attempts []attempt, now time.Time) {
	for _, sent := range attempts {
		sent.operation.sendDelay, sent.operation.wasSent = now.Sub(sent.operation.call.startTime), true
	}
}

// addClientTiming completes the timing of result, if its node has sampled the operation.
func (o *operation) addClientTiming(result *pb.Result) {
	if result.Timing != nil {
		result.Timing.ClientUs = uint32(min(max(o.sendDelay.Microseconds(), 0), math.MaxUint32))
	}
}
