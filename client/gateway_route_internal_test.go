package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeavyClientIgnoresTheAdviceUntilItsRateHalves(t *testing.T) {
	for shardCount, heavyOperationCount := range map[int64]int64{0: 6000, 1: 6000, 4: 6000, 16: 24_000} {
		now := time.Unix(1, 0)
		route := &gatewayRoute{hasAnswer: true, rateTime: now}
		route.shardCount.Store(shardCount)
		// usesGatewaysAfter runs one ratePeriod with operationCount operations, and a leader's advice in its middle and at its end.
		usesGatewaysAfter := func(operationCount int64) bool {
			route.operationCount.Add(operationCount)
			for range 2 {
				now = now.Add(ratePeriod / 2)
				route.isAdvised.Store(true)
				route.chooseRoute(new(node), now)
			}
			return route.isActive.Load()
		}
		require.False(t, usesGatewaysAfter(heavyOperationCount))
		for range 5 {
			require.False(t, usesGatewaysAfter(heavyOperationCount/2))
		}
		require.True(t, usesGatewaysAfter(heavyOperationCount/2-1))
	}
}
