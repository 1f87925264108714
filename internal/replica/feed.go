package replica

import (
	"cmp"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxArrivalsPerFeedRead bounds one shard's work for one page of the feed to a few milliseconds.
const maxArrivalsPerFeedRead = 4096

// readFeed serves a page of the region's change feed.
//
// The feed is the shards' arrival logs, and its cursor is one position in each. A payment is listed where its
// requested posting arrived, so it appears once, whenever it was merged. Shards keep no state for readers.
func (h *Host) readFeed(request *wire.Request, deadline time.Duration, done func(response *wire.Response)) {
	shardCount := len(h.shards)
	shards, requests := make([]int, shardCount), make([]*wire.Request, shardCount)
	for shard := range shards {
		shards[shard], requests[shard] = shard, &wire.Request{
			Operation: wire.Operation_READ_ARRIVALS, Token: request.Token,
			PageSize: (request.PageSize + uint32(shardCount) - 1) / uint32(shardCount),
		}
		if positions := request.Position.GetFeedPositions(); len(positions) == shardCount {
			requests[shard].PageStart = positions[shard]
		}
	}
	h.callAll(shards, requests, deadline, func(responses []*wire.Response) {
		done(&wire.Response{Feed: mergeFeedPages(responses, int(request.PageSize))})
	}, done)
}

// mergeFeedPages takes at most pageSize payments and about maxPageBytes from the fronts of the shards' pages, oldest first.
func mergeFeedPages(responses []*wire.Response, pageSize int) *wire.FeedPage {
	merged, takenCounts := new(wire.FeedPage), make([]int, len(responses))
	for byteCount := 0; len(merged.Payments) < pageSize && byteCount < maxPageBytes; {
		var oldest *pb.Payment
		var oldestShard int
		for shard, response := range responses {
			if rest := response.Feed.GetPayments()[takenCounts[shard]:]; len(rest) > 0 && (oldest == nil || isOlder(rest[0], oldest)) {
				oldest, oldestShard = rest[0], shard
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

// feedPosition is an index into a shard's arrival log, above a checksum of the arrival before it. The checksum
// exposes a cursor from before the region was restored or rebuilt, which would otherwise skip or repeat payments.
type feedPosition = uint64

const feedChecksumBits = 20

func newFeedPosition(index uint64, previous *ledger.Record) feedPosition {
	key := previous.GetSortKey()
	return index<<feedChecksumBits | (key.Timestamp+key.Offset)*0x9e3779b97f4a7c15>>(64-feedChecksumBits)
}

// getFeedPosition returns the position of an index that is at most the arrival count.
func (l *shardLeader) getFeedPosition(index uint64) feedPosition {
	var previous ledger.Record
	if index > 0 {
		l.host.recordFailure(l.ledger.ReadArrival(index-1, &previous))
	}
	return newFeedPosition(index, &previous)
}

// replyWithArrivals lists the confirmed payments in a range of the arrival log. Page size 0 asks for the log's end.
func (l *shardLeader) replyWithArrivals(operation *operation) {
	position, arrivalCount := operation.PageStart, l.ledger.GetArrivalCount()
	if operation.PageSize == 0 {
		position = l.getFeedPosition(arrivalCount)
	}
	index := position >> feedChecksumBits
	if index > arrivalCount || position != l.getFeedPosition(index) {
		l.replyFailure(operation, wire.Code_INVALID, "invalid cursor: the history of shard %d has been replaced since it was issued; "+
			"read the feed from its start", l.shard)
		return
	}
	// A token promises that the client's payments are listed, which netted ones are not yet.
	for origin, timestamp := range operation.Token[:min(len(operation.Token), l.host.regionCount)] {
		if missing := l.ledger.GetMissingHistory(origin); missing.Size > 0 && timestamp > missing.Timestamp && !l.requireHistory(operation) {
			return
		}
	}
	page, remainingBytes := new(wire.FeedPage), maxPageBytes/len(l.host.shards)
	var record ledger.Record
	for end := min(arrivalCount, index+maxArrivalsPerFeedRead); index < end && len(page.Payments) < int(operation.PageSize) &&
		remainingBytes > 0; {
		if err := l.ledger.ReadArrival(index, &record); err != nil {
			l.host.recordFailure(err)
			return
		}
		if !record.IsRefused() && record.Kind != ledger.KindCredit && record.Kind != ledger.KindGrant {
			payment := l.describePayment(&record)
			page.Payments, page.Positions = append(page.Payments, payment), append(page.Positions, position)
			remainingBytes -= payment.SizeVT()
		}
		index++
		position = newFeedPosition(index, &record)
	}
	_, isIncomplete := l.ledger.FindIncompleteOrigin()
	page.Positions, page.HasMore = append(page.Positions, position), index < arrivalCount || isIncomplete
	l.replyToCaller(operation, &wire.Response{Feed: page})
}
