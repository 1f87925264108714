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
	require.Equal(t, maxUnansweredOperations, window.getSize(now.Add(windowLifetime)))
}

func TestBacklogIsSentNewestFirst(t *testing.T) {
	target, start := newNode(&Client{options: Options{AttemptTimeout: 2 * time.Second}}, 0, "us-1", nil), time.Now()
	target.failure.Store(nil)
	target.window = sendWindow{size: 1, expiryTime: start.Add(time.Hour)}
	for index := range 4 {
		require.True(t, target.enqueueOperations([]*operation{{index: index, call: &call{ctx: t.Context()}}}, start))
	}
	takeIndex := func(now time.Time) int {
		target.unansweredCount = 0
		attempts, _ := target.takeUnsent(nil, now)
		require.Len(t, attempts, 1)
		return attempts[0].operation.index
	}
	require.Equal(t, 0, takeIndex(start))
	require.Equal(t, 3, takeIndex(start.Add(time.Second)))
	require.Equal(t, 2, takeIndex(start.Add(time.Second)))
}
