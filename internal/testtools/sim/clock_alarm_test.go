package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestClockAlarmIsRaisedOnlyForALastingLead(t *testing.T) {
	const alarm = "the wall clock is ahead of the other nodes, and is clamped"
	r := startCatchUpRun(t)
	target := r.regions[regionUS].servers[0]
	getAlarms := func() []string {
		return r.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).Status.Alarms
	}
	// Messages that were queued during a pause look like a short lead.
	target.clockOffset += time.Minute
	r.runFor(5 * time.Second)
	target.clockOffset -= time.Minute
	r.runFor(time.Second)
	require.Positive(t, r.sumCounter("clock_clamps"))
	require.NotContains(t, getAlarms(), alarm)

	target.clockOffset += time.Minute
	r.runFor(15 * time.Second)
	require.Contains(t, getAlarms(), alarm)
}
