package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFurtherReadersOfTheFeedReadNoHistory(t *testing.T) {
	const arrivalCount = 100
	f := newReaderFixture(t)
	for index := 1; index < arrivalCount; index++ {
		require.NoError(t, f.Ledger.Apply(appendOpening(nil, index)))
	}
	readPage := func(position feedPosition) (payments [][]byte, positions []feedPosition) {
		operation := f.newOperation(0)
		operation.PageSize, operation.PageStart = arrivalCount, position
		f.reader.ReplyWithArrivals(operation)
		f.runTick()
		page := f.responses[len(f.responses)-1].Feed
		return page.Payments, page.Positions
	}
	payments, positions := readPage(0)
	require.Len(t, payments, arrivalCount)
	for _, expectedReadCount := range []int{arrivalCount, arrivalCount + 60} {
		laterPayments, laterPositions := readPage(positions[40])
		require.Equal(t, payments[40:], laterPayments)
		require.Equal(t, positions[40:], laterPositions)
		require.EqualValues(t, expectedReadCount, f.Turn.Counters["feed_arrivals_read"])
		f.Turn.Now += feedCacheLifetime
		f.runTick()
	}
}

func TestFeedCacheFollowsTheForemostReaderWithinItsSize(t *testing.T) {
	var cache feedCache
	for _, index := range []uint64{0, 1, 50, 2, 51, 3, 52, 53} {
		cache.addArrival(index, feedArrival{payment: make([]byte, 20), nextPosition: index + 1}, 3*(cachedArrivalOverhead+20))
	}
	var cachedIndexes []uint64
	for index := range uint64(60) {
		if arrival, found := cache.findArrival(index); found {
			require.Equal(t, index+1, arrival.nextPosition)
			cachedIndexes = append(cachedIndexes, index)
		}
	}
	require.Equal(t, []uint64{51, 52, 53}, cachedIndexes)
}
