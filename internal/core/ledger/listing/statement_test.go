package listing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// addRandomHistory adds postings to alice in both regions, which merge rarely.
func addRandomHistory(c *Cluster, random *rand.Rand, count int) {
	for range count {
		region, name := random.IntN(RegionCount), fmt.Sprint(random.Uint64())
		switch draw := random.IntN(1000); {
		case draw < 2:
			c.Replicate()
		case draw < 500:
			c.RequireConfirmed(region, NewWrite(postings.KindDeposit, Alice, name, 1+random.Int64N(9), nil))
		case draw < 600:
			c.GrantRights(region, Alice, 1)
		default:
			c.ApplyWrites(region, NewTransfer(Alice, name, Bob, 1+random.Int64N(12)))
		}
	}
}

func listAllPostings(t *testing.T, target *Replica, key postings.AccountKey) []postings.Record {
	records, err := target.Index.ListPostings(key, 1, int(target.Accounts.GetPostingCount(key)))
	require.NoError(t, err)
	return records
}

func TestPagesNeitherSkipNorRepeatUnderWrites(t *testing.T) {
	c, random := NewFundedCluster(t), rand.New(rand.NewPCG(1, 0))
	addRandomHistory(c, random, 2000)
	target, key := c.GetReplica(US, Alice), c.GetKey(US, Alice)
	var paged []postings.Record
	for {
		page, err := target.Index.ListPostings(key, uint64(len(paged)+1), 1+random.IntN(200))
		if require.NoError(t, err); len(page) == 0 {
			break
		}
		paged = append(paged, page...)
		if len(paged) < 1000 {
			addRandomHistory(c, random, 20)
			c.Replicate()
		}
	}
	require.Greater(t, len(paged), 10*lookup.AnchorInterval)
	require.Equal(t, listAllPostings(t, target, key), paged)
}

func TestStatementsMatchASortOfTheHistory(t *testing.T) {
	c, random := NewFundedCluster(t), rand.New(rand.NewPCG(2, 0))
	var caches [RegionCount]listing.SummaryCache
	for round := range 60 {
		addRandomHistory(c, random, 100)
		region := round % RegionCount
		target, key := c.GetReplica(region, Alice), c.GetKey(region, Alice)
		sorted := slices.DeleteFunc(listAllPostings(t, target, key), func(record postings.Record) bool { return !record.IsEntry() })
		slices.SortFunc(sorted, func(a, b postings.Record) int { return a.GetSortKey().Compare(b.GetSortKey()) })
		drawTime := func() cut.Timestamp { return sorted[random.IntN(len(sorted))].Timestamp + random.Uint64N(2) }
		start, end := drawTime(), drawTime()
		start, end = min(start, end), max(start, end)
		query := listing.StatementQuery{
			Account: key, PostingCount: target.Accounts.GetPostingCount(key), Start: start, End: end, First: postings.SortKey{Timestamp: start},
			Limit: 2 + random.IntN(600),
		}

		var opening, closing money.Sum
		var expected, actual []postings.SortKey
		for _, record := range sorted {
			if record.Timestamp < end {
				closing = closing.AddAmount(record.GetBalanceChange())
				require.GreaterOrEqual(t, closing.Clamp(), int64(0), "running balance")
			}
			if record.Timestamp < start {
				opening = closing
			} else if record.Timestamp < end {
				expected = append(expected, record.GetSortKey())
			}
		}
		balance := opening
		for hasMore := true; hasMore; {
			page := target.Listings.StartStatement(query, &caches[region])
			for done := false; !done; addRandomHistory(c, random, 1) {
				var err error
				done, err = page.RunStep(2 * listing.BlockSize)
				require.NoError(t, err)
			}
			require.Equal(t, []money.Sum{opening, balance, closing}, []money.Sum{page.Opening, page.BeforePage, page.Closing})
			if hasMore = len(page.Records) == query.Limit; hasMore {
				query.First, page.Records = page.Records[query.Limit-1].GetSortKey(), page.Records[:query.Limit-1]
			}
			for _, record := range page.Records {
				actual, balance = append(actual, record.GetSortKey()), balance.AddAmount(record.GetBalanceChange())
			}
		}
		require.Equal(t, expected, actual, "round %d", round)

		query.NewestFirst, query.First, actual = true, postings.SortKey{Timestamp: end}, nil
		for hasMore := true; hasMore; {
			page := target.Listings.StartStatement(query, &caches[region])
			done, err := page.RunStep(math.MaxInt)
			require.NoError(t, err)
			require.True(t, done)
			require.Equal(t, []money.Sum{opening, balance, closing}, []money.Sum{page.Opening, page.BeforePage, page.Closing})
			for _, record := range page.Records {
				query.First = record.GetSortKey()
				actual, balance = append(actual, query.First), balance.AddAmount(-record.GetBalanceChange())
			}
			hasMore = len(page.Records) == query.Limit
		}
		slices.Reverse(actual)
		require.Equal(t, expected, actual, "round %d with NewestFirst", round)
	}
}

func TestStatementPageReadsFewBlocksOnceSummarized(t *testing.T) {
	c := NewFundedCluster(t)
	for index := range 40 * listing.BlockSize {
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Bob, fmt.Sprint(index), 1, nil))
	}
	target, key := c.GetReplica(US, Bob), c.GetKey(US, Bob)
	query := listing.StatementQuery{Account: key, PostingCount: target.Accounts.GetPostingCount(key), End: c.Now + 1, Limit: 100}
	var cache listing.SummaryCache
	for attempt, expectedDone := range []bool{false, false, true, true} {
		done, err := target.Listings.StartStatement(query, &cache).RunStep([]int{20, 20, 5, 5}[attempt] * listing.BlockSize)
		require.NoError(t, err)
		require.Equal(t, expectedDone, done, "attempt %d", attempt)
	}
}
