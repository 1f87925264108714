package archive

import (
	"cmp"
	"errors"
)

// blockingReadAheadSize lets a scan fetch several objects at once.
const blockingReadAheadSize = 4 * MaxObjectSize

// BlockingStore is a Store of an offline tool.
type BlockingStore interface {
	Store
	// WaitForRequests returns after it has called done for every request.
	WaitForRequests()
}

// NewBlockingCache returns a Cache whose Read waits for the store, and returns its error instead of a Miss.
func NewBlockingCache(store BlockingStore) *Cache {
	var fetchErr error
	c := NewCache(store, func(_ string, err error) { fetchErr = cmp.Or(fetchErr, err) })
	c.waitForFetches = func() (err error) {
		store.WaitForRequests()
		clear(c.failedPages)
		err, fetchErr = fetchErr, nil
		return err
	}
	return c
}

// Read returns a range of a segment, which stays valid and must not be modified, or a Miss.
func (c *Cache) Read(location Location, offset uint64, length int) ([]byte, error) {
	data, err := c.readCached(location, offset, length)
	for c.waitForFetches != nil && FindMiss(err) != nil {
		if length >= PageSize {
			c.Prefetch(location, offset, blockingReadAheadSize)
		}
		// A read-ahead may fail without harm.
		fetchErr := c.waitForFetches()
		if data, err = c.readCached(location, offset, length); fetchErr != nil && err != nil {
			_ = c.waitForFetches()
			return nil, fetchErr
		}
	}
	return data, err
}

// ReadSection is Read for a section of the segment that describe returns. A blocking cache first repairs the damaged objects of the
// range from their parity, since no replica runs that would.
func (c *Cache) ReadSection(location Location, offset uint64, length int, describe func() Segment) ([]byte, error) {
	data, err := c.Read(location, offset, length)
	if c.waitForFetches == nil || !IsDamage(err) {
		return data, err
	}
	for index := offset / objectPayloadSize; index < countObjects(offset+uint64(length)); index++ {
		StartRepair(c.store, describe(), ObjectID{location, index}, func(_ uint64, _ int, done func([]byte, error)) {
			done(nil, errors.ErrUnsupported)
		})
		_ = c.waitForFetches() // The next read fails if the repair has.
	}
	return c.Read(location, offset, length)
}
