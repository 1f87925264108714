package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The clocks of us are slightly ahead, and it is lost after it has sent a net change, but before the marker with which eu could adopt that.
func TestRestoreDiscardsAStagedNetChangeThatIsDatedAfterTheFence(t *testing.T) {
	t.Parallel()
	f := startAPIFixture(t, "us", "eu", func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 512, time.Nanosecond })
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	loss.setClockOffset(240 * time.Millisecond)
	f.confirmWrites(regionUS, `create_account {id: "us.a" currency: "USD"}`)
	f.runFor(2 * time.Second)
	loss.changeIsolation(1)
	f.runFor(testPartitionDuration)
	for index := range 50 {
		f.confirmWrites(regionUS, fmt.Sprintf(`deposit {account_id: "us.a" id: "us.%d" amount: 1}`, index))
	}
	loss.changeIsolation(-1)
	require.Contains(t, f.regions[regionUS].nodes, f.waitForCounterIncrease("nets_sent"))
	f.runFor(time.Millisecond)
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	receiver := f.waitForCounterIncrease("nets_staged")
	f.runFor(100 * time.Millisecond)
	staged, isStaged := receiver.process.host.GetLedger(0).History.GetStagedNetChange(regionUS)
	require.True(t, isStaged, "invalid fixture: eu has adopted the net change")

	f.operator.clockError = -time.Second
	require.NoError(t, f.catchFailure(func() { f.restoreRegion(regionUS, nil) }))
	require.False(t, f.cluster.Regions[regionUS].Restore.IsBeforeRestore(staged.Floor), "invalid fixture: the lost period includes the net change")
}
