package query

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxArrivalsPerFeedStep bounds one step to about a millisecond.
	maxArrivalsPerFeedStep = 1024
	// Each page waits for a quorum, so it must be able to hold many rounds' arrivals.
	maxArrivalsPerFeedPage = 16 * maxArrivalsPerFeedStep
	// maxShortPageArrivals take about as long to list as the packets that would leave them to a follower.
	maxShortPageArrivals = 128
	paymentsPerBuffer    = 128
)

// feedScan is a page of the feed under construction.
type feedScan struct {
	page *wire.FeedPage
	// position is that of the next arrival, and endIndex the index at which the scan stops.
	position feedPosition
	endIndex uint64
	// listedCount is the number of changes of that arrival that precede position.
	listedCount    uint64
	remainingBytes int
	// remainingCount is the number of payments that the page has room for.
	remainingCount int
	startTimestamp cut.Timestamp
	// endTimestamp is the final timestamp at endIndex.
	endTimestamp cut.Timestamp
	// isWhole means that hashes has all accounts. Only the whole feed uses the cache, which a partition would fill with changes that its reader never gets.
	isWhole bool
	hashes  ids.HashRange
	// lookaheadSize is what the present step has read of the stream beyond its arrivals.
	lookaheadSize int
	// payment and buffer serve the encoding of one change after the other.
	payment pb.Payment
	buffer  []byte
}

func (s *feedScan) hasRoom() bool { return s.remainingCount > 0 && s.remainingBytes > 0 }

func (s *feedScan) hasAccount(accountID []byte) bool {
	return s.isWhole || s.hashes.Contains(xxhash.Sum64(accountID))
}

// encodePayment returns a part of a buffer that the page's payments share.
func (s *feedScan) encodePayment(payment *pb.Payment) []byte {
	size := payment.SizeVT()
	if size > len(s.buffer) {
		s.buffer = make([]byte, size*min(paymentsPerBuffer, 1+len(s.page.Payments)))
	}
	encoded := s.buffer[:size:size]
	s.buffer = s.buffer[size:]
	_, _ = payment.MarshalToSizedBufferVT(encoded) // The generated code has no error.
	return encoded
}

// addArrival stays within the arrival if the page has no room for its duplicates.
func (s *feedScan) addArrival(arrival feedArrival) {
	start := s.position ^ s.listedCount
	for change, number := &arrival, uint64(0); change != nil; change, number = change.duplicate, number+1 {
		switch {
		case number < s.listedCount:
		case !s.hasRoom():
			s.position, s.listedCount = start^number, number
			return
		case change.payment != nil && change.timestamp >= s.startTimestamp:
			s.page.Payments, s.page.Positions = append(s.page.Payments, change.payment), append(s.page.Positions, start^number)
			s.remainingCount, s.remainingBytes = s.remainingCount-1, s.remainingBytes-len(change.payment)
		}
	}
	s.position, s.listedCount = arrival.nextPosition, 0
}

// feedPosition is an index into a shard's arrival log, above a checksum of the arrival before it. The checksum
// exposes a cursor from before the region was restored or rebuilt, which would otherwise skip or repeat payments.
// Between the changes of one arrival, which only duplicates and late parts cause, the checksum is XORed with the number of those that precede the position.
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

// IsShortFeedPage reports whether few arrivals follow the position of a READ_ARRIVALS.
func (r *Reader) IsShortFeedPage(operation *call.Operation) bool {
	return operation.PageSize == 0 || r.ledger.History.GetArrivalCount() <= getFeedIndex(operation.PageStart)+maxShortPageArrivals
}

// ReplyWithArrivals lists the confirmed payments in a range of the arrival log. Page size 0 asks for the log's end, as of the
// operation's ArrivalPosition if it has one.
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
	// The history before a seed arrives after the present end of the log, so a cursor would not separate it from later changes.
	if r.ledger.History.LacksAnySeededHistory() && !r.RequireHistory(operation) {
		return nil, nil
	}
	index, arrivalCount := getFeedIndex(operation.PageStart), r.ledger.History.GetArrivalCount()
	if operation.PageSize == 0 && operation.ArrivalPosition > 0 {
		arrivalCount = operation.ArrivalPosition
	}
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
	var listedCount uint64
	if operation.PageSize > 0 && !skipsToStart && position != operation.PageStart {
		listedCount, position = position^operation.PageStart, operation.PageStart
		if isValid, err := r.mayHaveDuplicates(index, listedCount); err != nil {
			return nil, err
		} else if !isValid {
			r.reply.SendFailure(operation, wire.Code_RESTORED, "the history of shard %d has been replaced since cursor was issued", r.shard)
			return nil, nil
		}
	}
	// A token promises that the client's payments are listed, which netted ones are not yet.
	for origin, timestamp := range operation.Token[:min(len(operation.Token), r.turn.RegionCount)] {
		if missing := r.ledger.History.GetMissingHistory(origin); missing.Size > 0 && timestamp > missing.Timestamp && !r.RequireHistory(operation) {
			return nil, nil
		}
	}
	_, isIncomplete := r.ledger.History.FindIncompleteOrigin()
	endIndex := min(arrivalCount, index+maxArrivalsPerFeedPage)
	partition := operation.Position.GetFeedPartition().Decode()
	firstShard, lastShard := partition.GetRanges(r.turn.ShardCount)
	return &feedScan{
		page: &wire.FeedPage{HasMore: endIndex < arrivalCount || isIncomplete}, position: position, listedCount: listedCount, endIndex: endIndex,
		remainingBytes: wire.MaxPageBytes / (lastShard - firstShard + 1), remainingCount: int(operation.PageSize),
		startTimestamp: startTimestamp, endTimestamp: r.ledger.History.FindFinalTimestamp(endIndex), isWhole: partition.Count <= 1, hashes: partition.GetHashes(),
	}, nil
}

// errPageFull ends a scan of the arrivals.
var errPageFull = errors.New("the page is full")

func (r *Reader) continueFeedScan(operation *call.Operation, scan *feedScan) (hasMore bool, err error) {
	index := getFeedIndex(scan.position)
	stepEnd := min(scan.endIndex, index+maxArrivalsPerFeedStep)
	for ; scan.isWhole && index < stepEnd && scan.hasRoom(); index++ {
		r.feedCache.useTime = r.turn.Now
		arrival, found := r.feedCache.findArrival(index)
		if !found {
			break
		}
		scan.addArrival(arrival)
	}
	if scan.lookaheadSize = 0; scan.hasRoom() {
		err = r.ledger.History.ScanArrivalBatches(index, stepEnd-index, func(batch []postings.Record) error { return r.addFeedBatch(scan, batch) })
	}
	switch {
	case errors.Is(err, errStepFull):
		return true, nil
	case errors.Is(err, errPartPending):
		// The leader has waited for a cut that covers such postings from before the request, so the remaining arrivals are later.
		scan.endIndex = getFeedIndex(scan.position)
		scan.endTimestamp = r.ledger.History.FindFinalTimestamp(scan.endIndex)
	case scan.hasRoom() && getFeedIndex(scan.position) < scan.endIndex:
		return true, err
	}
	r.sendFeedPage(operation, scan)
	return false, nil
}

// isListed reports whether the feed has a change for record.
func (r *Reader) isListed(record *postings.Record) bool {
	return !record.IsRefused() && record.Kind != postings.KindCredit && record.Kind != postings.KindRecorded && !record.IsPlacementOnly() &&
		(record.Amount > 0 || !record.IsRestatement()) && (record.Kind != postings.KindGrant || record.GetFeedCorrection() != 0) &&
		!r.ledger.Accounts.IsForeign(record.Account)
}

// addFeedBatch takes the arrivals from the scan's position on.
func (r *Reader) addFeedBatch(scan *feedScan, batch []postings.Record) error {
	var isListed [history.ApplyBatchSize]bool
	keys := make([]postings.AccountKey, 0, history.ApplyBatchSize)
	for index := range batch {
		if isListed[index] = r.isListed(&batch[index]); isListed[index] {
			keys = append(keys, batch[index].Account)
		}
	}
	// The rows and then the IDs are loaded in loops of their own, so that their cache misses overlap.
	r.ledger.Accounts.PrefetchRows(keys)
	var accountIDs [history.ApplyBatchSize][]byte
	for index := range batch {
		if isListed[index] {
			accountIDs[index] = r.ledger.Accounts.GetAccountID(batch[index].Account)
		}
	}
	r.turn.Counters["feed_arrivals_read"] += uint64(len(batch))
	for index := range batch {
		record, arrivalIndex := &batch[index], getFeedIndex(scan.position)
		arrival := feedArrival{timestamp: record.GetFeedTimestamp(), nextPosition: newFeedPosition(arrivalIndex+1, record)}
		if isListed[index] && scan.hasAccount(accountIDs[index]) {
			if isMoved, err := r.isListedEarlier(record); err != nil {
				return err
			} else if !isMoved {
				arrival.payment = scan.encodePayment(r.describePaymentIn(&scan.payment, record))
			}
		}
		if record.MayHaveDuplicate() {
			if err := r.addDuplicates(scan, &arrival, record); err != nil {
				return err
			}
		}
		if r.precedesLateParts(record) && !r.ledger.Accounts.IsForeignPosting(&record.Posting) && scan.hasAccount(r.ledger.Accounts.GetAccountID(record.Account)) {
			if err := r.prependLateParts(scan, &arrival, record); err != nil {
				return err
			}
		}
		if scan.isWhole {
			r.feedCache.addArrival(arrivalIndex, arrival, feedCacheSize/r.turn.ShardCount)
		}
		if scan.addArrival(arrival); !scan.hasRoom() {
			return errPageFull
		}
	}
	return nil
}

func (r *Reader) sendFeedPage(operation *call.Operation, scan *feedScan) {
	page, index := scan.page, getFeedIndex(scan.position)
	if page.Positions, page.FinalTimestamp = append(page.Positions, scan.position), scan.endTimestamp; index < scan.endIndex {
		page.HasMore, page.FinalTimestamp = true, r.ledger.History.FindFinalTimestamp(index)
	}
	// The reader gets no change from before its start, however far it is behind.
	if present := r.ledger.History.FindFinalTimestamp(r.ledger.History.GetArrivalCount()); scan.startTimestamp > 0 {
		page.FinalTimestamp = max(page.FinalTimestamp, min(scan.startTimestamp-1, present))
	}
	r.reply(operation, &wire.Response{Feed: page})
}
