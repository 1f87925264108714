package ledger

import (
	"cmp"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/money"
)

// IsEntry reports whether p appears in its account's entries and statements.
func (p *Posting) IsEntry() bool { return p.Kind == KindOpening || p.GetBalanceChange() != 0 }

// SortKey orders postings by timestamp, identically in every region.
type SortKey struct {
	Timestamp cut.Timestamp
	Origin    int
	Offset    uint64
}

// GetSortKey returns the position of r in timestamp order.
func (r *Record) GetSortKey() SortKey { return SortKey{r.Timestamp, r.origin, r.offset} }

func (k SortKey) compare(other SortKey) int {
	return cmp.Or(cmp.Compare(k.Timestamp, other.Timestamp), cmp.Compare(k.Origin, other.Origin), cmp.Compare(k.Offset, other.Offset))
}

const (
	// blockSize is the number of postings per blockSummary. A block ends at an anchor.
	blockSize = 2 * anchorInterval
	// maxCachedSummaries is the size at which a SummaryCache is emptied: 16 MiB, for 134 million postings.
	maxCachedSummaries = 1 << 19
)

// blockSummary describes the entries among blockSize consecutive postings of an account.
type blockSummary struct {
	earliest, latest cut.Timestamp
	change           money.Sum
}

func (s *blockSummary) contains(timestamp cut.Timestamp) bool {
	return s.earliest <= timestamp && timestamp <= s.latest
}

// SummaryCache keeps the block summaries of the accounts whose statements were read. The zero value is empty.
type SummaryCache struct {
	byAccount    map[AccountKey]*[]blockSummary
	summaryCount int
}

func (c *SummaryCache) getSummaries(key AccountKey, blockCount int) *[]blockSummary {
	summaries := c.byAccount[key]
	if summaries != nil {
		return summaries
	}
	if c.byAccount == nil || c.summaryCount > maxCachedSummaries {
		*c = SummaryCache{byAccount: map[AccountKey]*[]blockSummary{}}
	}
	if summaries = new([]blockSummary); blockCount > 0 {
		c.byAccount[key] = summaries
	}
	return summaries
}

// StatementQuery selects one page of a statement.
type StatementQuery struct {
	Account AccountKey
	// PostingCount fixes the statement to the account's first postings, so that later pages agree with the first.
	PostingCount uint64
	// The period includes Start and excludes End.
	Start, End cut.Timestamp
	// First is where the page starts. Its timestamp is in the period, or equals Start.
	First SortKey
	// NewestFirst selects the entries before First, in descending order. First may then equal End.
	NewestFirst bool
	// Limit is the most records to return. With 0, only the balances are computed.
	Limit int
}

// Statement computes one page of an account's entries in timestamp order. It runs in steps, between which the ledger
// may change.
//
// An account's chain is in order of arrival, which is timestamp order except for replication lag and late merges. So
// most blocks of the chain lie wholly on one side of any timestamp, and their summaries stand in for them. A page
// reads only the blocks that contain a boundary or one of its entries. The summaries are computed by the first
// statement of an account, and cost ordinary payments nothing.
type Statement struct {
	// Opening, BeforePage and Closing are the balances before Start, First and End.
	Opening, BeforePage, Closing money.Sum
	// Records holds the page's entries, in order.
	Records []*Record

	ledger    *Ledger
	query     StatementQuery
	cache     *SummaryCache
	summaries *[]blockSummary
	isPlanned bool
	// boundaryBlocks must all be read. innerBlocks lie between First and the end of the listing, in its order.
	boundaryBlocks, innerBlocks []int
}

// StartStatement starts a page of a statement.
func (l *Ledger) StartStatement(query StatementQuery, cache *SummaryCache) *Statement {
	return &Statement{ledger: l, query: query, cache: cache, summaries: cache.getSummaries(query.Account, int(query.PostingCount/blockSize))}
}

// fileReadCost is the cost of a read from the page cache, in units of decoding one posting.
const fileReadCost = 32

// RunStep decodes about budget postings, or fewer if they take file reads, and reports whether the page is complete.
// It may be called again after an archive.Miss.
func (s *Statement) RunStep(budget int) (done bool, err error) {
	firstReadCount := s.ledger.countFileReads()
	for ; budget > fileReadCost*(s.ledger.countFileReads()-firstReadCount) && err == nil; budget -= blockSize {
		switch {
		case len(*s.summaries) < int(s.query.PostingCount/blockSize):
			err = s.summarizeNextBlock()
		case !s.isPlanned:
			s.planReads()
		case len(s.boundaryBlocks) > 0:
			if err = s.readBlock(s.boundaryBlocks[0], true); err == nil {
				s.boundaryBlocks = s.boundaryBlocks[1:]
			}
		case len(s.innerBlocks) > 0 && s.canPageInclude(s.getLeadingKey(s.innerBlocks[0])):
			if err = s.readBlock(s.innerBlocks[0], false); err == nil {
				s.innerBlocks = s.innerBlocks[1:]
			}
		default:
			return true, nil
		}
	}
	return false, err
}

func (s *Statement) summarizeNextBlock() error {
	summary, skipped := blockSummary{earliest: math.MaxUint64}, uint64(len(*s.summaries))*blockSize
	err := s.ledger.visitPostings(s.query.Account, skipped+1, skipped+blockSize, func(_ uint64, record *Record) {
		if record.IsEntry() {
			summary.earliest, summary.latest = min(summary.earliest, record.Timestamp), max(summary.latest, record.Timestamp)
			summary.change = summary.change.AddAmount(record.GetBalanceChange())
		}
	})
	if err != nil {
		return err
	}
	*s.summaries = append(*s.summaries, summary)
	s.cache.summaryCount++
	return nil
}

func (s *Statement) planReads() {
	s.isPlanned = true
	query := &s.query
	summaries := (*s.summaries)[:query.PostingCount/blockSize]
	for block := range summaries {
		summary := &summaries[block]
		if summary.contains(query.Start) || summary.contains(query.First.Timestamp) || summary.contains(query.End) {
			s.boundaryBlocks = append(s.boundaryBlocks, block)
		} else if s.addChange(SortKey{Timestamp: summary.earliest}, summary.change) {
			s.innerBlocks = append(s.innerBlocks, block)
		}
	}
	if query.PostingCount%blockSize != 0 {
		s.boundaryBlocks = append(s.boundaryBlocks, len(summaries))
	}
	slices.SortFunc(s.innerBlocks, func(a, b int) int { return s.compareKeys(s.getLeadingKey(a), s.getLeadingKey(b)) })
}

// compareKeys compares in the order of the listing.
func (s *Statement) compareKeys(a, b SortKey) int {
	if s.query.NewestFirst {
		return b.compare(a)
	}
	return a.compare(b)
}

// getLeadingKey returns a key that precedes all entries of a block in the order of the listing.
func (s *Statement) getLeadingKey(block int) SortKey {
	if s.query.NewestFirst {
		return SortKey{Timestamp: (*s.summaries)[block].latest + 1}
	}
	return SortKey{Timestamp: (*s.summaries)[block].earliest}
}

// addChange adds a change at key to the balances that include it, and reports whether the listing has key from First on.
func (s *Statement) addChange(key SortKey, change money.Sum) bool {
	if key.Timestamp >= s.query.End {
		return false
	}
	s.Closing = s.Closing.Add(change)
	if key.compare(s.query.First) >= 0 {
		return !s.query.NewestFirst
	}
	if s.BeforePage = s.BeforePage.Add(change); key.Timestamp < s.query.Start {
		s.Opening = s.Opening.Add(change)
		return false
	}
	return s.query.NewestFirst
}

func (s *Statement) canPageInclude(key SortKey) bool {
	return len(s.Records) < s.query.Limit || (len(s.Records) > 0 && s.compareKeys(key, s.Records[len(s.Records)-1].GetSortKey()) <= 0)
}

// readBlock merges a block's entries into the page. Those of a boundary block are not in the balances yet.
func (s *Statement) readBlock(block int, isBoundary bool) error {
	skipped := uint64(block) * blockSize
	records, err := s.ledger.ListPostings(s.query.Account, skipped+1, int(min(blockSize, s.query.PostingCount-skipped)))
	for index := range records {
		record := &records[index]
		if record.IsEntry() && (!isBoundary || s.addChange(record.GetSortKey(), money.NewSum(record.GetBalanceChange()))) {
			s.Records = append(s.Records, record)
		}
	}
	slices.SortFunc(s.Records, func(a, b *Record) int { return s.compareKeys(a.GetSortKey(), b.GetSortKey()) })
	s.Records = s.Records[:min(len(s.Records), s.query.Limit)]
	return err
}
