package listing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

const (
	// blockSize is the number of postings per cached rangeSummary. A block ends at an anchor.
	blockSize = 2 * lookup.AnchorInterval
	// maxCachedSummaries is the size at which a SummaryCache is emptied: about 24 MiB, for 100 million postings.
	maxCachedSummaries = 400_000
)

// rangeSummary bounds the timestamps of the entries among consecutive postings of an account, and has their sum.
type rangeSummary struct {
	earliest, latest cut.Timestamp
	change           money.Sum
}

func (s *rangeSummary) contains(timestamp cut.Timestamp) bool {
	return s.earliest <= timestamp && timestamp <= s.latest
}

// SummaryCache keeps the block summaries of the accounts whose statements were read. The zero value is empty.
type SummaryCache struct{ summaries map[blockID]rangeSummary }

type blockID struct {
	account postings.AccountKey
	number  uint32
}

// StatementQuery selects one page of a statement.
type StatementQuery struct {
	Account postings.AccountKey
	// PostingCount fixes the statement to the account's first postings, so that later pages agree with the first.
	PostingCount uint64
	// The period includes Start and excludes End.
	Start, End cut.Timestamp
	// First is where the page starts. Its timestamp is in the period, or equals Start.
	First postings.SortKey
	// NewestFirst selects the entries before First, in descending order. First may then equal End.
	NewestFirst bool
	// Limit is the most records to return. With 0, only the balances are computed.
	Limit int
}

// Statement computes one page of an account's entries in timestamp order. It runs in steps, between which the ledger
// may change.
//
// An account's chain is in order of arrival, which is timestamp order except for replication lag and late merges. So most
// ranges of the chain lie wholly on one side of any timestamp, and their summaries stand in for them. A page divides and reads
// only the ranges that contain a boundary or one of its entries. Subtotals summarize a range without a read of its postings. Where
// there are none, the first statement of an account summarizes each block, which costs ordinary payments nothing.
type Statement struct {
	// Opening, BeforePage and Closing are the balances before Start, First and End.
	Opening, BeforePage, Closing money.Sum
	// Records holds the page's entries, in order.
	Records []*postings.Record

	reader *Reader
	query  StatementQuery
	cache  *SummaryCache
	// All of required must be processed. inner lies between First and the end of the listing, in its order if isSorted is set.
	required, inner []postingRange
	isSorted        bool
}

// postingRange is the postings from the ordinal first to last.
type postingRange struct {
	first, last uint64
	// The change is unknown if latest is math.MaxUint64.
	rangeSummary
	// openingBalance precedes first. It is set for the action splitAtSubtotals.
	openingBalance int64
	action         rangeAction
	// isCounted means that the balances include the range, and that the listing has all its entries.
	isCounted bool
	// isLagging means that earliest is a loose bound, as during a partition. The summaries of the blocks are exact, and cached.
	isLagging bool
}

type rangeAction uint8

const (
	splitAtSubtotals rangeAction = iota
	splitAtBlock
	summarizeBlock
	readPostings
)

// StartStatement starts a page of a statement.
func (r *Reader) StartStatement(query StatementQuery, cache *SummaryCache) *Statement {
	whole := postingRange{first: 1, last: query.PostingCount, rangeSummary: rangeSummary{latest: math.MaxUint64}}
	return &Statement{reader: r, query: query, cache: cache, required: []postingRange{whole}}
}

const (
	// fileReadCost is the cost of a read from the page cache, in units of decoding one posting.
	fileReadCost = 32
	// maxSplitCount is the most parts of one split at subtotals, which are fetched at the same time.
	maxSplitCount = 16
	// A range is lagging if its floor was maxFloorLag behind the clock. Up to maxLaggingRangeSize, it is split at blocks.
	maxFloorLag         = uint64(10 * time.Second)
	maxLaggingRangeSize = 4 * blockSize
)

// RunStep decodes about budget postings, or fewer if they take file reads, and reports whether the page is complete. It may be
// called again after an archive.Miss. It continues with other ranges after one, so that they are fetched at the same time.
func (s *Statement) RunStep(budget int) (done bool, err error) {
	firstReadCount := s.reader.history.CountFileReads()
	var missed []postingRange
	var missedEntryCount uint64
	for budget > fileReadCost*(s.reader.history.CountFileReads()-firstReadCount) && archive.IgnoreMiss(err) == nil {
		next, found := s.takeRange(missedEntryCount)
		if !found {
			done = err == nil
			break
		}
		cost, rangeErr := s.processRange(next)
		if budget -= cost; rangeErr != nil {
			missed, err = append(missed, next), archive.SelectError(err, rangeErr)
		}
		if rangeErr != nil && next.isCounted {
			missedEntryCount += next.last - next.first + 1
		}
	}
	for _, unfinished := range slices.Backward(missed) {
		s.addRange(unfinished)
	}
	return done, err
}

// CountSettledRecords returns how many of Records are the first of the page, whatever the remaining ranges hold. It is 0 until the
// balances are complete.
func (s *Statement) CountSettledRecords() int {
	count := len(s.Records)
	for _, remaining := range slices.Concat(s.required, s.inner) {
		if !remaining.isCounted {
			return 0
		}
		for key := s.getLeadingKey(&remaining); count > 0 && s.compareKeys(s.Records[count-1].GetSortKey(), key) >= 0; {
			count--
		}
	}
	return count
}

// takeRange removes the next range to process. missedEntryCount entries of the listing are being fetched.
func (s *Statement) takeRange(missedEntryCount uint64) (next postingRange, found bool) {
	if count := len(s.required); count > 0 {
		next, s.required = s.required[count-1], s.required[:count-1]
		return next, true
	}
	if !s.isSorted {
		s.isSorted = true
		slices.SortStableFunc(s.inner, func(a, b postingRange) int {
			return cmp.Or(s.compareKeys(s.getLeadingKey(&a), s.getLeadingKey(&b)), s.compareKeys(postings.SortKey{Offset: a.first}, postings.SortKey{Offset: b.first}))
		})
	}
	if len(s.inner) == 0 || missedEntryCount > uint64(s.query.Limit) || !s.canPageInclude(s.getLeadingKey(&s.inner[0])) {
		return next, false
	}
	next, s.inner = s.inner[0], s.inner[1:]
	return next, true
}

func (s *Statement) addRange(added postingRange) {
	if added.isCounted && (added.action == splitAtSubtotals || added.action == readPostings) {
		s.inner, s.isSorted = append(s.inner, added), false
	} else {
		s.required = append(s.required, added)
	}
}

// addSummarizedRange counts a range that contains no boundary, and keeps it if it may have an entry of the listing.
func (s *Statement) addSummarizedRange(added postingRange) {
	if !added.isCounted && !added.contains(s.query.Start) && !added.contains(s.query.First.Timestamp) && !added.contains(s.query.End) {
		if added.isCounted = s.addChange(postings.SortKey{Timestamp: added.earliest}, added.change); !added.isCounted {
			return
		}
	}
	s.addRange(added)
}

// processRange changes nothing if it fails.
func (s *Statement) processRange(next postingRange) (cost int, _ error) {
	size := next.last + 1 - next.first
	switch {
	case next.action == splitAtSubtotals && size > history.SubtotalInterval && (!next.isLagging || size > maxLaggingRangeSize):
		return maxSplitCount, s.splitAtSubtotals(next)
	case next.action == splitAtSubtotals && size > history.SubtotalInterval, next.action == splitAtBlock:
		next.action = splitAtBlock
		block := next
		if block.last, block.action = min(next.last, (next.first+blockSize-1)/blockSize*blockSize), summarizeBlock; block.last < next.last {
			next.first = block.last + 1
			s.addRange(next)
		}
		if block.last+1-block.first < blockSize {
			block.action = readPostings
		}
		s.addRange(block)
		return 0, nil
	case next.action == summarizeBlock:
		return s.summarizeBlock(next)
	default:
		return int(size), s.readRange(next)
	}
}

func (s *Statement) splitAtSubtotals(whole postingRange) (err error) {
	interval := uint64(history.SubtotalInterval)
	for whole.last-whole.first >= maxSplitCount*interval {
		interval *= lookup.AnchorInterval / history.SubtotalInterval
	}
	var ends []history.Subtotal
	for ordinal := (whole.first + interval - 1) / interval * interval; ordinal < whole.last; ordinal += interval {
		end, findErr := s.reader.index.FindSubtotal(s.query.Account, ordinal)
		if err = archive.SelectError(err, findErr); end.Link != 0 && end.Balance >= 0 {
			ends = append(ends, end)
		}
	}
	if err != nil {
		return err
	}
	if len(ends) == 0 {
		whole.action = splitAtBlock
		s.addRange(whole)
		return nil
	}
	for _, end := range ends {
		part, change := whole, end.Balance-whole.openingBalance
		part.last, part.latest, part.change = end.Ordinal, min(whole.latest, end.Clock), money.NewSum(change)
		s.addSummarizedRange(part)
		whole.first, whole.earliest = end.Ordinal+1, max(whole.earliest, end.Floor+1)
		whole.openingBalance, whole.change = end.Balance, whole.change.AddAmount(-change)
		whole.isLagging = end.Clock > end.Floor+maxFloorLag
	}
	s.addSummarizedRange(whole)
	return nil
}

func (s *Statement) summarizeBlock(block postingRange) (cost int, err error) {
	id := blockID{s.query.Account, uint32(block.last / blockSize)}
	summary, isCached := s.cache.summaries[id]
	if cost = 1; !isCached {
		cost, summary = blockSize, rangeSummary{earliest: math.MaxUint64}
		err = s.reader.index.VisitPostings(s.query.Account, block.first, block.last, func(_ uint64, record *postings.Record) {
			if record.IsEntry() {
				summary.earliest, summary.latest = min(summary.earliest, record.Timestamp), max(summary.latest, record.Timestamp)
				summary.change = summary.change.AddAmount(record.GetBalanceChange())
			}
		})
	}
	if err != nil {
		return cost, err
	}
	if s.cache.summaries == nil || len(s.cache.summaries) > maxCachedSummaries {
		s.cache.summaries = map[blockID]rangeSummary{}
	}
	s.cache.summaries[id], block.rangeSummary, block.action = summary, summary, readPostings
	s.addSummarizedRange(block)
	return cost, nil
}

// compareKeys compares in the order of the listing.
func (s *Statement) compareKeys(a, b postings.SortKey) int {
	if s.query.NewestFirst {
		return b.Compare(a)
	}
	return a.Compare(b)
}

// getLeadingKey returns a key that precedes all entries of a range in the order of the listing.
func (s *Statement) getLeadingKey(postingList *postingRange) postings.SortKey {
	if s.query.NewestFirst {
		return postings.SortKey{Timestamp: postingList.latest + 1}
	}
	return postings.SortKey{Timestamp: postingList.earliest}
}

// addChange adds a change at key to the balances that include it, and reports whether the listing has key from First on.
func (s *Statement) addChange(key postings.SortKey, change money.Sum) bool {
	if key.Timestamp >= s.query.End {
		return false
	}
	s.Closing = s.Closing.Add(change)
	if key.Compare(s.query.First) >= 0 {
		return !s.query.NewestFirst
	}
	if s.BeforePage = s.BeforePage.Add(change); key.Timestamp < s.query.Start {
		s.Opening = s.Opening.Add(change)
		return false
	}
	return s.query.NewestFirst
}

func (s *Statement) canPageInclude(key postings.SortKey) bool {
	return len(s.Records) < s.query.Limit || (len(s.Records) > 0 && s.compareKeys(key, s.Records[len(s.Records)-1].GetSortKey()) <= 0)
}

// readRange merges the entries of a range into the page.
func (s *Statement) readRange(postingList postingRange) error {
	records, err := s.reader.index.ListPostings(s.query.Account, postingList.first, int(postingList.last+1-postingList.first))
	for index := range records {
		record := &records[index]
		if record.IsEntry() && (postingList.isCounted || s.addChange(record.GetSortKey(), money.NewSum(record.GetBalanceChange()))) {
			s.Records = append(s.Records, record.Clone())
		}
	}
	slices.SortFunc(s.Records, func(a, b *postings.Record) int { return s.compareKeys(a.GetSortKey(), b.GetSortKey()) })
	s.Records = slices.Delete(s.Records, min(len(s.Records), s.query.Limit), len(s.Records))
	return err
}
