package query

import (
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxArrivalsPerFeedRead bounds one shard's work for one page of the feed to about a millisecond.
const maxArrivalsPerFeedRead = 1024

// feedPosition is an index into a shard's arrival log, above a checksum of the arrival before it. The checksum
// exposes a cursor from before the region was restored or rebuilt, which would otherwise skip or repeat payments.
type feedPosition = uint64

const feedChecksumBits = 20

func newFeedPosition(index uint64, previous *ledger.Record) feedPosition {
	key := previous.GetSortKey()
	return index<<feedChecksumBits | (key.Timestamp+key.Offset)*0x9e3779b97f4a7c15>>(64-feedChecksumBits)
}

// getFeedPosition returns the position of an index that is at most the arrival count.
func (r *Reader) getFeedPosition(index uint64) (_ feedPosition, err error) {
	var previous ledger.Record
	if index > 0 {
		err = r.ledger.ReadArrival(index-1, &previous)
	}
	return newFeedPosition(index, &previous), err
}

// ReplyWithArrivals lists the confirmed payments in a range of the arrival log. Page size 0 asks for the log's end.
func (r *Reader) ReplyWithArrivals(operation *call.Operation) {
	r.scheduleRead(operation, func() (bool, error) { return false, r.sendArrivals(operation) })
}

func (r *Reader) sendArrivals(operation *call.Operation) error {
	index, arrivalCount := operation.PageStart>>feedChecksumBits, r.ledger.GetArrivalCount()
	if operation.PageSize == 0 || index > arrivalCount {
		index = arrivalCount
	}
	position, err := r.getFeedPosition(index)
	if err != nil {
		return err
	}
	if operation.PageSize > 0 && position != operation.PageStart {
		r.reply.SendFailure(operation, wire.Code_RESTORED, "the history of shard %d has been replaced since cursor was issued; "+
			"discard what the feed gave, and rebuild it from the empty cursor", r.shard)
		return nil
	}
	// A token promises that the client's payments are listed, which netted ones are not yet.
	for origin, timestamp := range operation.Token[:min(len(operation.Token), r.turn.RegionCount)] {
		if missing := r.ledger.GetMissingHistory(origin); missing.Size > 0 && timestamp > missing.Timestamp && !r.RequireHistory(operation) {
			return nil
		}
	}
	page, remainingBytes := new(wire.FeedPage), wire.MaxPageBytes/r.turn.ShardCount
	var record ledger.Record
	for end := min(arrivalCount, index+maxArrivalsPerFeedRead); index < end && len(page.Payments) < int(operation.PageSize) &&
		remainingBytes > 0; {
		if err := r.ledger.ReadArrival(index, &record); err != nil {
			return err
		}
		if !record.IsRefused() && record.Kind != ledger.KindCredit && record.Kind != ledger.KindRecorded &&
			(record.Kind != ledger.KindGrant || record.GetFeedCorrection() != 0) {
			payment := r.DescribePayment(&record)
			page.Payments, page.Positions = append(page.Payments, payment), append(page.Positions, position)
			remainingBytes -= payment.SizeVT()
		}
		index++
		position = newFeedPosition(index, &record)
	}
	_, isIncomplete := r.ledger.FindIncompleteOrigin()
	page.Positions, page.HasMore = append(page.Positions, position), index < arrivalCount || isIncomplete
	r.reply(operation, &wire.Response{Feed: page})
	return nil
}
