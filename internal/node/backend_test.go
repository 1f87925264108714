package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestRequestTimesOutEarlierWhileManyArePending(t *testing.T) {
	for laterCount, expected := range map[int]time.Duration{
		0: 2 * time.Second, 1000: 1900 * time.Millisecond, 8000: 1500 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			backend, startTime := &backend{inbox: newInbox()}, time.Now()
			go backend.expireRequests(t.Context())
			responses := submitRequests(backend, 1, 2*time.Second)
			freeze, freezeTimes := &wire.Request{Operation: wire.Operation_FREEZE, TimeoutMs: 2000}, make(chan time.Duration, 1)
			backend.Submit([]*wire.Request{freeze}, func(int, *wire.Response) { freezeTimes <- time.Since(startTime) })
			for range laterCount {
				submitRequests(backend, 1, time.Minute)
			}
			require.Equal(t, wire.Code_TIMEOUT, receiveValue(t, responses).Code)
			require.Equal(t, expected, time.Since(startTime), "%d later requests", laterCount)
			require.Equal(t, 2*time.Second, receiveValue(t, freezeTimes))
		})
	}
}
