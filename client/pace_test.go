package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIntervalFollowsTheNodeWithinItsLimits(t *testing.T) {
	n := &node{client: &Client{options: Options{BatchInterval: DefaultBatchInterval}}}
	for microseconds, expected := range map[uint32]time.Duration{
		0: DefaultBatchInterval, 3000: 3 * time.Millisecond, math.MaxUint32: MaxBatchInterval,
	} {
		n.paceMicroseconds.Store(microseconds)
		require.Equal(t, expected, n.getBatchInterval())
	}
}
