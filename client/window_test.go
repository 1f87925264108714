package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowSettlesAtTheNodesLimit(t *testing.T) {
	const nodeLimit = 1000
	var window sendWindow
	now := time.Now()
	for round := range 50 {
		size := window.getSize(now)
		if round > 0 {
			require.InDelta(t, nodeLimit, size, nodeLimit/acceptedPerIncrease)
		}
		window.observeResults(now, size, min(size, nodeLimit), max(0, size-nodeLimit))
	}
	require.Less(t, window.getBacklogSize(now.Add(windowDoublingTime)), nodeLimit)
	require.Equal(t, maxUnansweredOperations, window.getSize(now.Add(10*windowDoublingTime)))
	require.Equal(t, maxUnansweredOperations, window.getBacklogSize(now.Add(1000*time.Hour)))
}
