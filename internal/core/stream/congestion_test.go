package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runRoundTrips(window *CongestionWindow, count int, queueDelay time.Duration) {
	for range count {
		window.ObserveQueueDelay(queueDelay)
		window.ObserveConsumed(window.GetSize())
	}
}

func TestWindowDoublesAgainOnceTheBottleneckIsGone(t *testing.T) {
	var window CongestionWindow
	runRoundTrips(&window, 10, time.Second)
	require.Equal(t, minWindowSize, window.GetSize())
	runRoundTrips(&window, 3, 0)
	require.Less(t, window.GetSize(), 2*minWindowSize)
	runRoundTrips(&window, 9, 0)
	require.Equal(t, maxWindowSize, window.GetSize())
}
