package query

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
)

const (
	// feedCacheSize is divided among the shards. It holds about a second of the feed at 100,000 payments/s.
	feedCacheSize = 32 << 20
	// cachedArrivalOverhead is the size of a feedArrival, with the spare capacity of its slice.
	cachedArrivalOverhead = 96
	// feedCacheLifetime is how long the cache outlasts its last reader.
	feedCacheLifetime = 10 * time.Second
)

// feedArrival is what the feed needs of one arrival.
type feedArrival struct {
	// payment is an encoded pb.Payment, or nil if the feed does not list the arrival. Responses share it.
	payment   []byte
	timestamp cut.Timestamp
	// nextPosition is the position after the arrival.
	nextPosition feedPosition
	// duplicate is the next change of the same arrival, or nil: its late parts precede it, and its duplicates follow. Only the first needs nextPosition.
	duplicate *feedArrival
}

func (a *feedArrival) getSize() int {
	if a == nil {
		return 0
	}
	return cachedArrivalOverhead + len(a.payment) + a.duplicate.getSize()
}

// feedCache keeps the last arrivals that the foremost reader has read, so that each further reader costs a copy (journal/feed-readers.md).
// An arrival and its description never change.
type feedCache struct {
	firstIndex uint64
	arrivals   []feedArrival
	size       int
	useTime    time.Duration
}

func (c *feedCache) findArrival(index uint64) (_ feedArrival, found bool) {
	if index < c.firstIndex || index-c.firstIndex >= uint64(len(c.arrivals)) {
		return feedArrival{}, false
	}
	return c.arrivals[index-c.firstIndex], true
}

// addArrival ignores an arrival that the cache has, or that is older.
func (c *feedCache) addArrival(index uint64, arrival feedArrival, sizeLimit int) {
	if index < c.firstIndex+uint64(len(c.arrivals)) {
		return
	}
	if index > c.firstIndex+uint64(len(c.arrivals)) {
		c.firstIndex, c.arrivals, c.size = index, nil, 0
	}
	c.arrivals, c.size = append(c.arrivals, arrival), c.size+arrival.getSize()
	for c.size > sizeLimit {
		c.size -= c.arrivals[0].getSize()
		c.arrivals[0], c.arrivals = feedArrival{}, c.arrivals[1:]
		c.firstIndex++
	}
}

func (c *feedCache) dropIfUnused(now time.Duration) {
	if now-c.useTime >= feedCacheLifetime {
		*c = feedCache{useTime: now}
	}
}
