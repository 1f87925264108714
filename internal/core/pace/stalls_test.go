package pace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayDoesNotReportTheStallsThatItsOwnLoadMayCause(t *testing.T) {
	var pacer Pacer
	runPeriods := func(count int, utilization, stallShare float64) uint32 {
		for range count {
			pacer.SetNodeState(NodeState{IsGateway: true, Utilization: utilization, StallShare: stallShare})
		}
		advice := pacer.ObserveBatch(new(Stream), 0, 0)
		return advice.GetStallPercent()
	}
	require.EqualValues(t, 12, runPeriods(10, 0.7, 0.125))
	require.Zero(t, runPeriods(10, 1, 0.125), "at the quota")
	require.EqualValues(t, 25, runPeriods(1, 0.6, 0.25), "more than a quota takes")
	require.Zero(t, runPeriods(3, 0.6, 0.125), "the share still covers the time at the quota")
	require.EqualValues(t, 12, runPeriods(quotaPeriodCount, 0.6, 0.125))
}
