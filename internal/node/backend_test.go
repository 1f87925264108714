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
			for range laterCount {
				submitRequests(backend, 1, time.Minute)
			}
			require.Equal(t, wire.Code_TIMEOUT, receiveValue(t, responses).Code)
			require.Equal(t, expected, time.Since(startTime), "%d later requests", laterCount)
		})
	}
}
