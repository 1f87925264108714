package router

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const defaultReceiveLimit = 4 << 20

// Each shard returns at least one payment, whatever its share of the page's bytes.
func TestFeedPageOfManyShardsFitsTheDefaultReceiveLimit(t *testing.T) {
	responses := make([]*wire.Response, config.MaxShardCount)
	for shard := range responses {
		payment := &pb.Payment{Reference: strings.Repeat("r", 4500)}
		responses[shard] = &wire.Response{Feed: &wire.FeedPage{Payments: []*pb.Payment{payment}, Positions: []uint64{0, 1}}}
	}
	page := mergeFeedPages(responses, 10000)
	require.Less(t, page.SizeVT(), defaultReceiveLimit)
	require.True(t, page.HasMore)
	var advancedCount uint64
	for _, position := range page.Positions {
		advancedCount += position
	}
	require.Len(t, page.Payments, int(advancedCount))
}
