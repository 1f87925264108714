package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// No checkpoint completes during the stall, so the write-ahead log must keep every entry.
func TestStalledHistoryWritesLoseNothingInPowerLoss(t *testing.T) {
	t.Parallel()
	const accountCount = 500
	r := startRollbackRun(t, 3, 1)
	killProcesses(r.eu...)
	for _, target := range r.us {
		target.laneStalls[storage.LaneHistory].count++
	}
	callForEachAccount := func(operation wire.Operation) {
		for index := range accountCount {
			request := &wire.Request{Operation: operation, Account: fmt.Sprint("us.stalled-", index), Currency: "USD"}
			require.Equal(t, wire.Code_OK, r.callNode(r.us[0], request).GetCode())
		}
	}
	callForEachAccount(wire.Operation_OPEN)
	require.NotEmpty(t, r.us[0].process.lanes[storage.LaneHistory])
	for _, target := range r.us {
		target.cutPower()
		target.laneStalls[storage.LaneHistory] = laneStall{}
	}
	startProcesses(r.us...)
	r.runFor(3 * time.Second)
	callForEachAccount(wire.Operation_GET_ACCOUNT)
}
