package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
)

// The disk thread pauses with its process, so the event loop may resume before the sync ends.
func TestPauseOfTheProcessIsNoStallOfItsDisk(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 3, 1)
	target := r.us[0]
	target.laneStalls[storage.LaneWAL].count++
	r.executeOperation(regionUS, `{"deposit": {"account_id": "us.account-0", "id": "us.deposit", "amount": 1}}`)
	target.pausedUntil = r.now + 3*time.Second
	r.runFor(3*time.Second + 100*time.Millisecond)
	require.NotContains(t, target.getStatus().GetAlarms(), "the disk is stalled")
	r.runFor(1500 * time.Millisecond)
	require.Contains(t, target.getStatus().GetAlarms(), "the disk is stalled")
}
