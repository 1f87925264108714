package outbox

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/turn"
)

func TestNoticesReachAllNodesAtOnceAndThenInTurn(t *testing.T) {
	const nodeCount = 195
	context := turn.NewContext(configtest.NewCluster(65, nodeCount, 3, "us"), 0, turn.Tuning{}, nil, slog.New(slog.DiscardHandler))
	messages, noticeTime := New(NewEnvironment(context), nil), new(time.Duration)
	countNotices := func() (counts []int, total int) {
		for index := range nodeCount {
			count := len(messages.GetEnvelope(config.NewNodeID(0, index), false).LeaderNotices)
			counts, total = append(counts, count), total+count
		}
		return counts, total
	}
	messages.AnnounceLeadership(0, 1, noticeTime)
	counts, previousTotal := countNotices()
	require.NotContains(t, counts, 0)
	for context.Now < context.GetNoticeInterval() {
		context.Now += 5 * time.Millisecond
		messages.AnnounceLeadership(0, 1, noticeTime)
		var total int
		counts, total = countNotices()
		require.LessOrEqual(t, total-previousTotal, 1)
		previousTotal = total
	}
	for _, count := range counts {
		require.Equal(t, 2, count)
	}
}
