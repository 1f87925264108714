package importer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowFollowsTheCapacityOfALink(t *testing.T) {
	const rowCount, roundTrip = 100_000, 100 * time.Millisecond
	for _, rowTime := range []time.Duration{2 * time.Millisecond, 20 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			w, startTime := newSendWindow(), time.Now()
			idleTime := startTime
			for range rowCount {
				w.acquireRows(1)
				if idleTime.Before(time.Now()) {
					idleTime = time.Now()
				}
				idleTime = idleTime.Add(rowTime)
				latency := time.Until(idleTime) + roundTrip
				require.Less(t, latency, time.Second)
				time.AfterFunc(latency, func() { w.releaseRow(latency) })
			}
			require.Less(t, time.Since(startTime), rowCount*rowTime+time.Second)
		})
	}
}
