package archive

import (
	"slices"
	"time"
)

// maxPendingChecks bounds the requests of a Check.
const maxPendingChecks = 8

// Check confirms that a Store has every object of some segments. It reads the last page of each, and repeats that until it is valid.
type Check struct {
	store  Store
	onRead func(id ObjectID, err error)
	// The objects in failed wait until retryTime, and delay those in unread.
	unread, failed []checkedObject
	pendingCount   int
	retryTime      time.Duration

	// Err is the error of the last read that has failed, or nil if none has.
	Err error
}

type checkedObject struct {
	segment *Segment
	id      ObjectID
}

// StartCheck returns a Check that calls onRead, unless it is nil, with the result of each read.
func StartCheck(store Store, onRead func(id ObjectID, err error), segments ...Segment) *Check {
	c := &Check{store: store, onRead: onRead}
	for _, segment := range segments {
		for _, id := range segment.ListObjects() {
			c.unread = append(c.unread, checkedObject{&segment, id})
		}
	}
	c.startReads()
	return c
}

// IsComplete reports whether every object has been read.
func (c *Check) IsComplete() bool { return len(c.unread)+len(c.failed)+c.pendingCount == 0 }

// Tick repeats the failed reads.
func (c *Check) Tick(now time.Duration) {
	if len(c.failed) > 0 && now < c.retryTime {
		return
	}
	if c.retryTime = now + RetryDelay; len(c.failed) > 0 {
		c.unread, c.failed = slices.Concat(c.failed, c.unread), nil
		c.startReads()
	}
}

func (c *Check) startReads() {
	for ; len(c.unread) > 0 && len(c.failed) == 0 && c.pendingCount < maxPendingChecks; c.unread = c.unread[1:] {
		object := c.unread[0]
		c.pendingCount++
		lastPage := (object.segment.GetPayloadSize(object.id) - 1) / pagePayloadSize
		object.segment.readPages(c.store, object.id, lastPage, 1, func(_ []byte, err error) {
			if c.pendingCount--; err != nil {
				c.failed, c.Err = append(c.failed, object), err
			}
			if c.onRead != nil {
				c.onRead(object.id, err)
			}
			c.startReads()
		})
	}
}
