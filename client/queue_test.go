package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newFilledQueue returns a queue of count attempts. The call of the attempt with tag i started at Unix second i.
func newFilledQueue(count int) *sendQueue {
	queue := new(sendQueue)
	for tag := range count {
		queue.addAttempt(attempt{uint64(tag), &operation{call: &call{startTime: time.Unix(int64(tag), 0)}}}, time.Time{})
	}
	return queue
}

func (q *sendQueue) takeTags(limit, backlogLimit int) (tags []uint64) {
	for _, taken := range q.takeAttempts(nil, limit, backlogLimit) {
		tags = append(tags, taken.tag)
	}
	return tags
}

func TestQueueWithoutBacklogKeepsOrder(t *testing.T) {
	queue := newFilledQueue(3)
	require.Empty(t, queue.takeTags(-1, -1))
	require.Equal(t, []uint64{0, 1}, queue.takeTags(2, 0))
	require.Equal(t, []uint64{2}, queue.takeTags(2, 0))
	require.True(t, queue.isEmpty())
}

func TestBacklogYieldsToRecentAttempts(t *testing.T) {
	queue := newFilledQueue(6)
	queue.moveToBacklog(time.Unix(4, 0))
	require.Equal(t, []uint64{5}, queue.takeTags(1, 1))
	require.Equal(t, []uint64{4, 3}, queue.takeTags(100, 2))
	require.Empty(t, queue.takeTags(100, 0))
	require.Equal(t, []uint64{0, 1, 2}, queue.takeTags(100, 100))
}

func TestBacklogKeepsAShareOfAFullWindow(t *testing.T) {
	queue := newFilledQueue(1000)
	queue.moveToBacklog(time.Unix(500, 0))
	for range 10 * (recentPerBacklogAttempt + 1) {
		require.Len(t, queue.takeTags(1, 0), 1)
	}
	require.Len(t, queue.backlog, 490)
}
