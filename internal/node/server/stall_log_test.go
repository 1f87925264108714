package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsThatAreReadAfterAStallShareItsDuration(t *testing.T) {
	log, endTime := new(StallLog), time.Now()
	log.recordStallAt(endTime, 64*time.Millisecond)
	log.recordStallAt(endTime.Add(100*time.Millisecond), 50*time.Millisecond)
	for name, test := range map[string]struct {
		readOffset, expectedMean time.Duration
		batchSize                int
	}{
		"single requests":  {0, 32 * time.Millisecond, 1},
		"small batches":    {0, 32 * time.Millisecond, 5},
		"large batches":    {0, 32 * time.Millisecond, 100},
		"before the stall": {-65 * time.Millisecond, 0, 5},
		"between stalls":   {10 * time.Millisecond, 0, 5},
		"the second stall": {100 * time.Millisecond, 25 * time.Millisecond, 5},
	} {
		const requestCount = 400
		var totalWait time.Duration
		totalCount := 0
		for range requestCount / test.batchSize {
			for wait, count := range log.iterateWaits(endTime.Add(test.readOffset), test.batchSize) {
				totalWait, totalCount = totalWait+wait*time.Duration(count), totalCount+count
			}
		}
		require.Equal(t, requestCount, totalCount, name)
		require.Equal(t, test.expectedMean, totalWait/requestCount, name)
	}
}

func TestLatencyIncludesTheWaitToBeRead(t *testing.T) {
	metrics := newRequestMetrics()
	metrics.stalls = new(StallLog)
	// The requests were read an hour ago, in the middle of a stall of two hours.
	metrics.stalls.RecordStall(2 * time.Hour)
	metrics.observeRequests(requestClass{}, time.Hour, readWaitStepCount)
	meanLatency := time.Duration(metrics.getHistogram(requestClass{}).sumNanoseconds.Load() / readWaitStepCount)
	require.InDelta(t, 90, meanLatency.Minutes(), 1)
}
