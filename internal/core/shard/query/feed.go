package query

import (
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxArrivalsPerFeedStep bounds one step to about a millisecond.
	maxArrivalsPerFeedStep = 1024
	// Each page waits for a quorum, so it must be able to hold many rounds' arrivals.
	maxArrivalsPerFeedPage = 16 * maxArrivalsPerFeedStep
)

// feedScan is a page of the feed under construction.
type feedScan struct {
	page *wire.FeedPage
	// position is that of the next arrival, and endIndex the index at which the scan stops.
	position       feedPosition
	endIndex       uint64
	remainingBytes int
}

// feedPosition is an index into a shard's arrival log, above a checksum of the arrival before it. The checksum
// exposes a cursor from before the region was restored or rebuilt, which would otherwise skip or repeat payments.
type feedPosition = uint64

const (
	feedChecksumBits = 20
	// wideFeedFlag marks a position whose index is too high for feedChecksumBits. It has the wideFeedChecksumBits that remain.
	wideFeedFlag         = 1 << 63
	wideFeedChecksumBits = 63 - postings.LinkBits
)

func newFeedPosition(index uint64, previous *postings.Record) feedPosition {
	key := previous.GetSortKey()
	checksum := (key.Timestamp + key.Offset) * 0x9e3779b97f4a7c15
	if index >= wideFeedFlag>>feedChecksumBits {
		return wideFeedFlag | index<<wideFeedChecksumBits | checksum>>(64-wideFeedChecksumBits)
	}
	return index<<feedChecksumBits | checksum>>(64-feedChecksumBits)
}

func getFeedIndex(position feedPosition) uint64 {
	if position >= wideFeedFlag {
		return (position - wideFeedFlag) >> wideFeedChecksumBits
	}
	return position >> feedChecksumBits
}

// getFeedPosition returns the position of an index that is at most the arrival count.
func (r *Reader) getFeedPosition(index uint64) (_ feedPosition, err error) {
	var previous postings.Record
	if index > 0 {
		err = r.ledger.History.ReadPostingAt(index-1, &previous)
	}
	return newFeedPosition(index, &previous), err
}

// ReplyWithArrivals lists the confirmed payments in a range of the arrival log. Page size 0 asks for the log's end.
func (r *Reader) ReplyWithArrivals(operation *call.Operation) {
	var scan *feedScan
	var firstPosition feedPosition
	r.schedulePage(operation, func() (hasMore bool, err error) {
		if scan == nil {
			if scan, err = r.startFeedScan(operation); scan == nil {
				return false, err
			}
			firstPosition = scan.position
		}
		return r.continueFeedScan(operation, scan)
	}, func() bool {
		hasProgress := scan != nil && scan.position != firstPosition
		if hasProgress {
			r.sendFeedPage(operation, scan)
		}
		return hasProgress
	})
}

// startFeedScan returns nil after an error, or if it has rejected operation.
func (r *Reader) startFeedScan(operation *call.Operation) (*feedScan, error) {
	index, arrivalCount := getFeedIndex(operation.PageStart), r.ledger.History.GetArrivalCount()
	startTimestamp := operation.Position.GetFeedStart()
	skipsToStart := operation.PageStart == 0 && startTimestamp > 0
	if skipsToStart {
		index = r.ledger.History.FindTimeFloor(startTimestamp - 1)
	}
	if operation.PageSize == 0 || index > arrivalCount {
		index = arrivalCount
	}
	position, err := r.getFeedPosition(index)
	if err != nil {
		return nil, err
	}
	if operation.PageSize > 0 && !skipsToStart && position != operation.PageStart {
		r.reply.SendFailure(operation, wire.Code_RESTORED, "the history of shard %d has been replaced since cursor was issued; "+
			"discard what the feed gave, and rebuild it from the empty cursor", r.shard)
		return nil, nil
	}
	// A token promises that the client's payments are listed, which netted ones are not yet.
	for origin, timestamp := range operation.Token[:min(len(operation.Token), r.turn.RegionCount)] {
		if missing := r.ledger.History.GetMissingHistory(origin); missing.Size > 0 && timestamp > missing.Timestamp && !r.RequireHistory(operation) {
			return nil, nil
		}
	}
	_, isIncomplete := r.ledger.History.FindIncompleteOrigin()
	endIndex := min(arrivalCount, index+maxArrivalsPerFeedPage)
	return &feedScan{
		page: &wire.FeedPage{HasMore: endIndex < arrivalCount || isIncomplete}, position: position, endIndex: endIndex,
		remainingBytes: wire.MaxPageBytes / r.turn.ShardCount,
	}, nil
}

func (r *Reader) continueFeedScan(operation *call.Operation, scan *feedScan) (hasMore bool, err error) {
	page, index := scan.page, getFeedIndex(scan.position)
	r.feedCache.useTime = r.turn.Now
	var record postings.Record
	for stepEnd := index + maxArrivalsPerFeedStep; index < scan.endIndex && len(page.Payments) < int(operation.PageSize) &&
		scan.remainingBytes > 0; {
		if index == stepEnd {
			return true, nil
		}
		arrival, err := r.readFeedArrival(index, &record)
		if err != nil {
			return false, err
		}
		if arrival.payment != nil && arrival.timestamp >= operation.Position.GetFeedStart() {
			page.Payments, page.Positions = append(page.Payments, arrival.payment), append(page.Positions, scan.position)
			scan.remainingBytes -= len(arrival.payment)
		}
		index++
		scan.position = arrival.nextPosition
	}
	r.sendFeedPage(operation, scan)
	return false, nil
}

// readFeedArrival may use record as a buffer.
func (r *Reader) readFeedArrival(index uint64, record *postings.Record) (feedArrival, error) {
	if arrival, found := r.feedCache.findArrival(index); found {
		return arrival, nil
	}
	if err := r.ledger.History.ReadPostingAt(index, record); err != nil {
		return feedArrival{}, err
	}
	r.turn.Counters["feed_arrivals_read"]++
	arrival := feedArrival{timestamp: record.Timestamp, nextPosition: newFeedPosition(index+1, record)}
	if !record.IsRefused() && record.Kind != postings.KindCredit && record.Kind != postings.KindRecorded && !record.IsPlacementOnly() &&
		(record.Amount > 0 || !record.IsRestatement()) && (record.Kind != postings.KindGrant || record.GetFeedCorrection() != 0) &&
		!r.ledger.Accounts.IsForeign(record.Account) {
		arrival.payment = wire.Marshal(r.DescribePayment(record))
	}
	r.feedCache.addArrival(index, arrival, feedCacheSize/r.turn.ShardCount)
	return arrival, nil
}

func (r *Reader) sendFeedPage(operation *call.Operation, scan *feedScan) {
	page := scan.page
	page.Positions, page.HasMore = append(page.Positions, scan.position), page.HasMore || getFeedIndex(scan.position) < scan.endIndex
	r.reply(operation, &wire.Response{Feed: page})
}
