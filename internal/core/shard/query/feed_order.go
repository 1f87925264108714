package query

import (
	"cmp"
	"errors"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// The part of a transaction has the timestamp of its decision, but reaches a later payer's shard afterwards. It is late if that account has
// had a posting with a higher timestamp meanwhile. The feed lists a late part of this region at the first such posting, and not at its own
// arrival. So it has the region's writes on one account in the order of their timestamps, and no write waits for that.
//
// Only a posting that was made during a reservation can precede a late part, and has a PreviousTimestamp. For such a posting, the feed reads
// ahead in the region's stream, up to the first marker that covers it.

const (
	// lookaheadStepSize bounds one step to about a millisecond.
	lookaheadStepSize = 256 << 10
	// lookaheadReadSize is about the size of a busy shard's stream between two markers.
	lookaheadReadSize = 16 << 10
	maxLookaheads     = 8
	// maxLateParts bounds the count in a valid feedPosition, far above the reservations that one account can have.
	maxLateParts = 1 << 16
)

var (
	// errStepFull ends a scan of the arrivals, which the next step continues.
	errStepFull = errors.New("the step has read lookaheadStepSize bytes")
	// errPartPending ends a page before a posting that a part on its way may have to precede.
	errPartPending = errors.New("a part of a transaction may be pending")
)

// lookahead has the late parts in a range of the region's stream. It outlasts a page, since the range covers any period without cuts.
type lookahead struct {
	startOffset, endOffset uint64
	// closedTimestamp is that of the last marker before endOffset, or 0.
	closedTimestamp cut.Timestamp
	// parts are in ascending order of timestamp.
	parts map[postings.AccountKey][]latePart
}

type latePart struct {
	offset    uint64
	timestamp cut.Timestamp
}

// selectLookahead returns one that includes offset or ends there, and makes it the most recently used.
func (r *Reader) selectLookahead(offset uint64) *lookahead {
	var selected *lookahead
	if index := slices.IndexFunc(r.lookaheads, func(other *lookahead) bool { return other.startOffset <= offset && offset <= other.endOffset }); index >= 0 {
		selected = r.lookaheads[index]
		r.lookaheads = slices.Delete(r.lookaheads, index, index+1)
	} else {
		selected = &lookahead{startOffset: offset, endOffset: offset, parts: map[postings.AccountKey][]latePart{}}
	}
	r.lookaheads = slices.Insert(r.lookaheads[:min(len(r.lookaheads), maxLookaheads-1)], 0, selected)
	return selected
}

// advanceStart drops the parts before offset, once those are from a good part of the range.
func (l *lookahead) advanceStart(offset uint64) {
	if offset-l.startOffset < max(lookaheadStepSize, l.endOffset-offset) {
		return
	}
	l.startOffset = offset
	for account, parts := range l.parts {
		if l.parts[account] = slices.DeleteFunc(parts, func(part latePart) bool { return part.offset < offset }); len(l.parts[account]) == 0 {
			delete(l.parts, account)
		}
	}
}

// findPart returns the index of the first of parts with at least timestamp.
func findPart(parts []latePart, timestamp cut.Timestamp) int {
	index, _ := slices.BinarySearchFunc(parts, timestamp, func(part latePart, target cut.Timestamp) int { return cmp.Compare(part.timestamp, target) })
	return index
}

// addRecords takes the whole stream records at endOffset.
func (l *lookahead) addRecords(records []byte) error {
	var posting postings.Posting
	for payload, size := stream.SplitRecord(records); size > 0; payload, size = stream.SplitRecord(records) {
		if postings.IsMarker(payload) {
			l.closedTimestamp = max(l.closedTimestamp, postings.GetTimestamp(payload))
		} else if !postings.IsPadding(payload) {
			if err := posting.Decode(payload); err != nil {
				return err
			}
			if parts := l.parts[posting.Account]; posting.IsLatePart() {
				l.parts[posting.Account] = slices.Insert(parts, findPart(parts, posting.Timestamp+1), latePart{l.endOffset, posting.Timestamp})
			}
		}
		records, l.endOffset = records[size:], l.endOffset+uint64(size)
	}
	return nil
}

// listLateParts returns those that the feed lists just before record, which must satisfy precedesLateParts.
func (r *Reader) listLateParts(scan *feedScan, record *postings.Record) ([]latePart, error) {
	ahead := r.selectLookahead(record.Offset)
	ahead.advanceStart(record.Offset)
	for span := r.ledger.History.GetSpan(r.turn.Region, ahead.endOffset); ahead.closedTimestamp < record.Timestamp; {
		if ahead.endOffset == span.GetEnd().Offset {
			if r.ledger.Reservations.HasReservationBefore(record.Account, record.Timestamp) {
				return nil, errPartPending
			}
			break
		}
		if scan.lookaheadSize >= lookaheadStepSize {
			return nil, errStepFull
		}
		records, err := stream.ReadRecords(&span, ahead.endOffset, lookaheadReadSize)
		if scan.lookaheadSize += len(records); err == nil {
			err = ahead.addRecords(records)
		}
		if err != nil {
			return nil, err
		}
	}
	parts := ahead.parts[record.Account]
	parts = parts[findPart(parts, record.PreviousTimestamp):findPart(parts, record.Timestamp)]
	// The first posting of a series of reservations follows the parts of all earlier series.
	return slices.DeleteFunc(slices.Clone(parts), func(part latePart) bool { return part.offset < record.Offset }), nil
}

// precedesLateParts reports whether the feed may list late parts at the arrival of record.
func (r *Reader) precedesLateParts(record *postings.Record) bool {
	return record.PreviousTimestamp != 0 && record.Origin == r.turn.Region && !record.IsLatePart()
}

// prependLateParts makes arrival, which is that of record, start with its late parts.
func (r *Reader) prependLateParts(scan *feedScan, arrival *feedArrival, record *postings.Record) error {
	parts, err := r.listLateParts(scan, record)
	for _, part := range slices.Backward(parts) {
		late := postings.Record{Arrival: postings.Arrival{Origin: record.Origin, Offset: part.offset}}
		if err := r.ledger.History.LoadPosting(&late); err != nil {
			return err
		}
		*arrival = feedArrival{
			payment: scan.encodePayment(r.describePaymentIn(&scan.payment, &late)), timestamp: late.Timestamp, nextPosition: arrival.nextPosition, duplicate: new(*arrival),
		}
	}
	return err
}

// isListedEarlier reports whether record is a late part that an earlier arrival lists. Only a restore can have replaced that by a summary.
func (r *Reader) isListedEarlier(record *postings.Record) (bool, error) {
	if !record.IsLatePart() || record.Origin != r.turn.Region {
		return false, nil
	}
	if r.ledger.History.GetSummaryTimestamp(record.Origin) == 0 {
		return true, nil
	}
	for earlier := (postings.Record{Arrival: record.Arrival}); earlier.Previous != 0; {
		if err := r.ledger.History.ReadRecord(earlier.Previous, &earlier); err != nil {
			return false, err
		}
		if r.precedesLateParts(&earlier) && earlier.PreviousTimestamp <= record.Timestamp {
			return earlier.Timestamp > record.Timestamp, nil
		}
	}
	return false, nil
}
