package payeetable

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

func (r *testRegion) fillAllTables() {
	r.fillsAll = true
	for _, node := range r.nodes {
		node.turn.Tuning.MemorySize = int(r.GetInteger("memory"))
	}
}

func (r *testRegion) openHashedAccounts() {
	first := 0
	for _, state := range r.ledgers {
		first += state.Accounts.CountAccounts()
	}
	for index := range int(r.GetInteger("count")) {
		accountID := fmt.Sprintf("us.%d", first+index)
		r.OpenAccount(r.ledgers[r.requester.turn.GetShard(accountID)], accountID, []int64{0, 0, 0})
	}
}

// resolvePayees requires that a result has the account's key, and that the requester's clock is then past the opening.
func (r *testRegion) resolvePayees() {
	for _, accountID := range r.Command.CmdArgs[0].Vals {
		shard := r.requester.turn.GetShard(accountID)
		logResult := func(payee ledger.Payee, found bool) {
			if r.LogEventf("%s of shard %d: found=%t", accountID, shard, found); found {
				key := r.GetAccountKey(r.ledgers[shard], accountID)
				require.Equal(r.T, ledger.Payee{Shard: shard, Key: key, Currency: r.ledgers[shard].Accounts.GetCurrency(key)}, payee)
				var opening postings.Record
				isOpen, err := r.ledgers[shard].Index.FindPayment([]byte(accountID), 0, nil, &opening)
				require.True(r.T, isOpen, err)
				require.GreaterOrEqual(r.T, r.requester.turn.ObservedClock, opening.Timestamp)
			}
		}
		if payee, found := r.requester.FindPayee(accountID); found || !r.requester.NeedsDelegate(accountID) {
			logResult(payee, found)
		} else {
			r.requester.RequestPayee(r.findNode("s1b").turn.Node, accountID, logResult)
		}
	}
}

func (r *testRegion) logSlices() {
	for _, node := range r.nodes {
		table := node.GetTable()
		r.LogEventf("%s: slice %d of %d, %d entries", node.name, table.slice.home>>(segmentBits-table.slice.depth), 1<<table.slice.depth, table.CountEntries())
	}
}

// logLookups reports whether envelope has a query or an answer.
func (r *testRegion) logLookups(sent sentEnvelope, envelope *wire.Envelope) bool {
	for _, query := range envelope.PayeeQueries {
		r.LogEventf("%s to %s: query %v", sent.from.name, sent.to.name, query.AccountIds)
	}
	for _, answer := range envelope.PayeeAnswers {
		r.LogEventf("%s to %s: found %v, missing %v", sent.from.name, sent.to.name, answer.AccountIds, answer.MissingIds)
	}
	return len(envelope.PayeeQueries)+len(envelope.PayeeAnswers) > 0
}

func TestSliceListsExactlyTheShardsThatOverlapIt(t *testing.T) {
	const sampleCount = 1 << 12
	for _, shards := range []ids.ShardMap{{InitialCount: 1, Count: 1}, {InitialCount: 5, Count: 5}, {InitialCount: 3, Count: 48}, {InitialCount: 64, Count: 64}} {
		for depth := range segmentBits + 1 {
			var holderCounts [segmentCount]int
			for index := 7; index < 7+1<<depth; index++ {
				slice, expected, actual := newNodeSlice(config.NewNodeID(1, index), depth), map[int]bool{}, map[int]bool{}
				for sample := range uint64(sampleCount) {
					if hash := sample << (65 - bits.Len(sampleCount)); slice.hasSegment(getSegment(hash)) {
						expected[shards.GetShardOfHash(hash)] = true
						holderCounts[getSegment(hash)]++
					}
				}
				for shard := range slice.iterateShards(shards) {
					actual[shard] = true
				}
				require.Equal(t, expected, actual, "%v at depth %d", shards, depth)
			}
			for _, count := range holderCounts {
				require.Equal(t, sampleCount/segmentCount, count, "consecutive nodes must have each segment once")
			}
		}
	}
}

func TestCacheIsBoundedAndEvictsNoEntryOfTheSlice(t *testing.T) {
	const accountCount = 400_000
	table := newTestTable(1)
	table.setSlice(hashSlice{home: 9, depth: 2})
	recentHitCount := 0
	for index := range accountCount {
		table.insertEntries([]entry{{table.hashString(formatID(index)), postings.AccountKey(index), 1}})
		if _, _, found := table.FindAccount(formatID(max(0, index-100))); found {
			recentHitCount++
		}
	}
	require.Equal(t, 3<<partitionBits/4*bucketSize, table.GetSize()-table.sliceSize)
	require.Greater(t, recentHitCount, accountCount*99/100)
	for index := range accountCount {
		key, _, found := table.FindAccount(formatID(index))
		if found && int(key) != index || !found && table.isInSlice(table.hashString(formatID(index)).partitionIndex) {
			t.Fatalf("account %d: got key %d and found %t", index, key, found)
		}
	}
}
