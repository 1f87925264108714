package walltime

import (
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// A gateway needs the time only to expire API tokens while its own clock is behind, and so only a lower bound. It takes that from
// its leaders, who have checked it, without an exchange. So it is no clock source, and sends no message for the time.

// FillGatewayEnvelope adds to an envelope for a gateway the time with which GetClockLag compares this node's clock.
func (a *Agreement) FillGatewayEnvelope(envelope *wire.Envelope, now time.Duration) {
	envelope.WallTime = int64(getTimestamp(a.getReference(), now))
}

// AdoptLeaderTime takes, on a gateway, what FillGatewayEnvelope has added. A delay only lowers that time, so the highest one holds,
// until the drift of the monotonic clock may matter.
func (a *Agreement) AdoptLeaderTime(envelope *wire.Envelope, now time.Duration) {
	if low := epoch(envelope.WallTime) - now; envelope.WallTime > 0 && (low >= a.floor || now-a.adoptionTime >= sampleLifetime) {
		a.agreed, a.floor, a.adoptionTime = low, low, now
	}
}
