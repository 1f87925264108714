package router

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/planetscale/vtprotobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/protoscan"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

var paymentTimeField = new(pb.Payment).ProtoReflect().Descriptor().Fields().ByName("time").Number()

// readFeed serves a page of the region's change feed.
//
// The feed is the shards' arrival logs, and its cursor is one position in each. A payment is listed where its
// requested posting arrived, so it appears once, whenever it was merged. Shards keep no state for readers.
//
// A partition is a range of account hashes, so it reads only the shards that overlap it. The positions of the others stay 0.
//
// The restore of any region ends every cursor, since its consumer may have read lost writes in that region's feed earlier.
func (r *Router) readFeed(request *wire.Request, deadline time.Duration, done func(response *wire.Response)) {
	shardCount, restoreCount, lineage := r.turn.ShardCount, r.turn.Cluster.CountRestores(), r.turn.Cluster.GetRestoreLineage()
	if len(request.Position.GetFeedPositions()) > 0 && request.Position.RestoreCount != restoreCount {
		done(wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("cursor has restore_count %d, and the cluster has %d: a region was restored",
			request.Position.RestoreCount, restoreCount)))
		return
	}
	partition := request.Position.GetFeedPartition()
	if err := version.Require(r.turn.ClusterVersion, version.V6, "a partition of the feed"); err != nil && partition != nil {
		done(wire.NewFailure(wire.Code_UNAVAILABLE, err.Error()))
		return
	}
	positions := request.Position.GetFeedPositions()
	if len(positions) > shardCount {
		done(wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("cursor is of %d shards, and this node knows only %d yet", len(positions), shardCount)))
		return
	}
	firstRange, lastRange := partition.Decode().GetRanges(shardCount)
	shards := make([]int, lastRange-firstRange+1)
	collect := newCollector(len(shards), func(responses []*wire.Response) {
		page := mergeFeedPages(responses, int(request.PageSize))
		nextPositions := make([]uint64, shardCount)
		for index, shard := range shards {
			nextPositions[shard] = page.Positions[index]
		}
		page.Positions, page.RestoreCount, page.RestoreLineage = nextPositions, restoreCount, lineage
		done(&wire.Response{Feed: page})
	}, done)
	for index := range shards {
		shards[index] = r.turn.GetShardMap().GetShardOfRange(firstRange + index)
		part := &wire.Request{
			Operation: wire.Operation_READ_ARRIVALS, Token: request.Token,
			Position: &wire.Position{FeedStart: request.Position.GetFeedStart(), FeedPartition: partition},
			PageSize: (request.PageSize + uint32(len(shards)) - 1) / uint32(len(shards)),
		}
		if len(positions) > 0 { // A position from before a split is valid in both halves.
			part.PageStart = positions[shards[index]%len(positions)]
		}
		r.callDelegable(shards[index], part, deadline, index, collect)
	}
}

// mergeFeedPages takes at most pageSize payments and about wire.MaxPageBytes from the fronts of the shards' pages, oldest first.
func mergeFeedPages(responses []*wire.Response, pageSize int) *wire.FeedPage {
	merged, takenCounts := &wire.FeedPage{FinalTimestamp: math.MaxUint64}, make([]int, len(responses))
	nextTimes := make([]int64, len(responses))
	for shard, response := range responses {
		nextTimes[shard] = getFirstTime(response.Feed.GetPayments())
	}
	for byteCount := 0; len(merged.Payments) < pageSize && byteCount < wire.MaxPageBytes; {
		shard := slices.Index(nextTimes, slices.Min(nextTimes))
		remainder := responses[shard].Feed.GetPayments()[takenCounts[shard]:]
		if len(remainder) == 0 {
			break
		}
		merged.Payments, nextTimes[shard] = append(merged.Payments, remainder[0]), getFirstTime(remainder[1:])
		byteCount += len(remainder[0])
		takenCounts[shard]++
	}
	for shard, response := range responses {
		merged.Positions = append(merged.Positions, response.Feed.Positions[takenCounts[shard]])
		merged.HasMore = merged.HasMore || response.Feed.HasMore || takenCounts[shard] < len(response.Feed.Payments)
		merged.FinalTimestamp = min(merged.FinalTimestamp, response.Feed.FinalTimestamp)
		for remainder := response.Feed.Payments[takenCounts[shard]:]; len(remainder) > 0; remainder = remainder[1:] {
			merged.FinalTimestamp = min(merged.FinalTimestamp, uint64(max(getFirstTime(remainder), 1)-1))
		}
	}
	return merged
}

// getFirstTime returns the time of the first of the encoded payments in Unix nanoseconds, or math.MaxInt64 if there is none.
func getFirstTime(payments [][]byte) int64 {
	if len(payments) == 0 {
		return math.MaxInt64
	}
	// The time only orders the page, so a payment that lacks it comes first.
	var stamp timestamppb.Timestamp
	_ = protoscan.VisitElements(payments[0], paymentTimeField, stamp.UnmarshalVT, func([]byte) error { return nil })
	return min(stamp.Seconds*int64(time.Second)+int64(stamp.Nanos), math.MaxInt64-1)
}
