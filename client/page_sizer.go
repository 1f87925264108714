package client

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// pageSizer adapts the size of consecutive pages to the speed of the link.
type pageSizer struct{ size, limit int32 }

// newPageSizer returns a sizer that starts at its limit, which is requestedSize unless that is 0.
func newPageSizer(requestedSize, maxSize int32) *pageSizer {
	limit := cmp.Or(requestedSize, maxSize)
	return &pageSizer{limit, limit}
}

// readPage repeats read with a smaller size if its timeout has ended the transfer of the page. It raises the size again after a fast page.
func (s *pageSizer) readPage(ctx context.Context, c *Client, read func(pageSize int32) error) error {
	const shrinkFactor, minPageSize = 8, 100
	for ; ; s.size /= shrinkFactor {
		startTime, startSize := time.Now(), c.sumReceivedSizes()
		err := read(s.size)
		if err == nil && time.Since(startTime) < c.options.Timeout/shrinkFactor {
			s.size = min(2*s.size, s.limit)
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || s.size/shrinkFactor < minPageSize ||
			c.sumReceivedSizes()-startSize < 2*minTransferSize {
			return err
		}
	}
}

func (c *Client) sumReceivedSizes() (sum uint64) {
	for _, target := range c.getNodes() {
		sum += target.connection.receivedSize.Load()
	}
	return sum
}
