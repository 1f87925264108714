package router

import (
	"cmp"
	"fmt"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// readFeed serves a page of the region's change feed.
//
// The feed is the shards' arrival logs, and its cursor is one position in each. A payment is listed where its
// requested posting arrived, so it appears once, whenever it was merged. Shards keep no state for readers.
//
// The restore of any region ends every cursor, since its consumer may have read lost writes in that region's feed earlier.
func (r *Router) readFeed(request *wire.Request, deadline time.Duration, done func(response *wire.Response)) {
	shardCount, restoreCount := r.turn.ShardCount, r.turn.Cluster.CountRestores()
	if len(request.Position.GetFeedPositions()) > 0 && request.Position.RestoreCount != restoreCount {
		done(wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("cursor has restore_count %d, and the cluster has %d: a region was restored; "+
			"discard what the feed gave, and rebuild it from the empty cursor", request.Position.RestoreCount, restoreCount)))
		return
	}
	shards, requests := make([]int, shardCount), make([]*wire.Request, shardCount)
	for shard := range shards {
		shards[shard], requests[shard] = shard, &wire.Request{
			Operation: wire.Operation_READ_ARRIVALS, Token: request.Token, Position: &wire.Position{FeedStart: request.Position.GetFeedStart()},
			PageSize: (request.PageSize + uint32(shardCount) - 1) / uint32(shardCount),
		}
		if positions := request.Position.GetFeedPositions(); len(positions) == shardCount {
			requests[shard].PageStart = positions[shard]
		}
	}
	r.CallAll(shards, requests, deadline, func(responses []*wire.Response) {
		page := mergeFeedPages(responses, int(request.PageSize))
		page.RestoreCount = restoreCount
		done(&wire.Response{Feed: page})
	}, done)
}

// mergeFeedPages takes at most pageSize payments and about wire.MaxPageBytes from the fronts of the shards' pages, oldest first.
func mergeFeedPages(responses []*wire.Response, pageSize int) *wire.FeedPage {
	merged, takenCounts := new(wire.FeedPage), make([]int, len(responses))
	for byteCount := 0; len(merged.Payments) < pageSize && byteCount < wire.MaxPageBytes; {
		var oldest *pb.Payment
		var oldestShard int
		for shard, response := range responses {
			if remainder := response.Feed.GetPayments()[takenCounts[shard]:]; len(remainder) > 0 && (oldest == nil || isOlder(remainder[0], oldest)) {
				oldest, oldestShard = remainder[0], shard
			}
		}
		if oldest == nil {
			break
		}
		merged.Payments = append(merged.Payments, oldest)
		byteCount += oldest.SizeVT()
		takenCounts[oldestShard]++
	}
	for shard, response := range responses {
		merged.Positions = append(merged.Positions, response.Feed.Positions[takenCounts[shard]])
		merged.HasMore = merged.HasMore || response.Feed.HasMore || takenCounts[shard] < len(response.Feed.Payments)
	}
	return merged
}

func isOlder(a, b *pb.Payment) bool {
	return cmp.Or(cmp.Compare(a.Time.GetSeconds(), b.Time.GetSeconds()), cmp.Compare(a.Time.GetNanos(), b.Time.GetNanos())) < 0
}
