package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/archive/archivetest"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
)

// mintTimeOrderedNames returns a name of the SDK, a UUIDv7 and a ULID.
func mintTimeOrderedNames(now cut.Timestamp) []string {
	milliseconds, ulidTime := now/uint64(time.Millisecond), ""
	for shift := 45; shift >= 0; shift -= 5 {
		ulidTime += string("0123456789ABCDEFGHJKMNPQRSTVWXYZ"[milliseconds>>shift&31])
	}
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(now)), func() uint64 { return now }))
	return []string{name, fmt.Sprintf("%08x-%04x-7000-8000-000000000000", milliseconds>>16, milliseconds&0xffff), ulidTime + "TSV4RRFFQ69G5FAV"}
}

func newDeposit(name string, amount int64) Write {
	return newWrite(postings.KindDeposit, alice, name, amount, nil)
}

// addDeposits adds about 100 bytes of history each. Only whole blocks of 4 KiB are deleted.
func (c *archivingCluster) addDeposits(count int) {
	for range count {
		c.requireResult(newDeposit(fmt.Sprintf("%064d", c.now), 1))
	}
}

// archiveWritesOfEachKind archives deposits with every form of ID, and a refusal, in both regions. It returns their results.
func (c *archivingCluster) archiveWritesOfEachKind() (writes []Write, results []Result) {
	for round := range 4 {
		// These IDs are on time, one and two segments late, older than the ledger, and future-dated.
		for _, shift := range []time.Duration{0, -1500 * time.Millisecond, -3500 * time.Millisecond, -time.Minute, time.Hour} {
			for _, name := range mintTimeOrderedNames(c.now + uint64(shift) + uint64(round)*uint64(time.Millisecond)) {
				writes = append(writes, newDeposit(name, 1))
			}
		}
		writes = append(writes, newDeposit(fmt.Sprint("plain-", round), 1), newTransfer(alice, fmt.Sprint("refused-", round), "nobody", 1))
		for _, write := range writes[len(results):] {
			results = append(results, c.requireResult(write))
		}
		c.addDeposits(20)
		c.replicate()
		c.archiveHistory(eu)
		c.now -= 2 * cut.Timestamp(time.Second)
		c.archiveHistory(us)
	}
	c.replicate()
	return writes, results
}

func (c *archivingCluster) requireSameResults(writes []Write, expected []Result) {
	c.t.Helper()
	arrivalCount := c.getShard(us).History.GetArrivalCount()
	for index, write := range writes {
		require.Equal(c.t, expected[index], c.requireResult(write), "retry of %s", write.PaymentName)
		write.Amount++
		require.Equal(c.t, Conflict, c.requireResult(write).Outcome, "conflict of %s", write.PaymentName)
	}
	require.Equal(c.t, arrivalCount, c.getShard(us).History.GetArrivalCount())
}

func TestArchivedIDsAreDecidedOnce(t *testing.T) {
	c := newArchivingCluster(t)
	writes, results := c.archiveWritesOfEachKind()
	c.requireSameResults(writes, results)
	c.restartReplica(us, c.getShard(us).GetShard())
	c.requireSameResults(writes, results)
	c.replaceReplica(us, c.getShard(us).GetShard())
	require.False(t, c.getShard(us).Index.HasCompleteFilter())
	c.finishBackgroundWork(us)
	c.requireSameResults(writes, results)
}

func TestArchivedIDsAreDecidedByAPeerWhileTheStoreIsDown(t *testing.T) {
	c := newArchivingCluster(t)
	writes, results := c.archiveWritesOfEachKind()
	c.clearCache(us)
	c.stores[us].IsDown = true
	_, err := c.proposeWrite(writes[0])
	require.ErrorIs(t, err, archivetest.ErrDown)
	c.connectPeer()
	c.requireSameResults(writes, results)

	unused := newDeposit(mintTimeOrderedNames(results[0].Timestamp + uint64(50*time.Millisecond))[0], 1)
	c.requireSameResults([]Write{unused}, []Result{c.requireResult(unused)})
}

func TestHoldOfAnotherRegionIsReadFromAPeerWhileTheStoreIsDown(t *testing.T) {
	c := newArchivingCluster(t)
	c.requireConfirmed(eu, newHold(alice, "hold", bob, 10), newCapture(alice, "part", "hold", 3, true))
	c.replicate()
	c.addDeposits(5)
	c.archiveHistory(us)
	c.replicate()
	c.clearCache(us)
	c.stores[us].IsDown = true
	c.connectPeer()
	var hold Hold
	require.NoError(t, c.repeatAfterMisses(func() error {
		_, err := c.getShard(us).Index.FindHold([]byte(alice), eu, []byte("hold"), &hold)
		return err
	}))
	require.EqualValues(t, 3, hold.GetCaptured())
}

func TestNewPaymentsDoNotReadTheArchive(t *testing.T) {
	c := newArchivingCluster(t)
	c.archiveWritesOfEachKind()
	c.clearCache(us)
	for _, name := range slices.Concat(mintTimeOrderedNames(c.now), mintTimeOrderedNames(uint64(time.Minute)), []string{"new"}) {
		require.True(t, new(c.requireResult(newDeposit(name, 1))).isConfirmed())
	}
	require.Zero(t, c.stores[us].RoundCount)
}

func TestTimeOrderedIDsStayOutOfTheFilter(t *testing.T) {
	c := newArchivingCluster(t)
	for _, name := range append(mintTimeOrderedNames(c.now), "plain") {
		c.requireResult(newDeposit(name, 1))
	}
	c.archiveHistory(us)
	objects := c.getShard(us).History.archive.getEnd(2).Objects
	require.Equal(t, []uint64{4, 1}, []uint64{objects.IndexEntryCount, objects.FilterKeyCount})
}

func TestOpenHoldsSettleWhileTheStoreIsDown(t *testing.T) {
	c := newArchivingCluster(t)
	names := []string{mintTimeOrderedNames(c.now)[0], "voided", "expired"}
	for _, name := range names {
		c.requireResult(newHold(alice, name, bob, 10))
		c.requireResult(newCapture(alice, "part-"+name, name, 1, true))
	}
	c.addDeposits(100)
	c.archiveHistory(us)
	c.restartReplica(us, c.getShard(us).GetShard())
	c.replaceReplica(us, c.getShard(us).GetShard())
	c.finishBackgroundWork(us)
	c.clearCache(us)
	c.stores[us].IsDown = true

	require.Equal(t, pb.Reason_amount_exceeds_hold, c.requireResult(newCapture(alice, "too-much", names[0], 10, false)).Refusal)
	require.True(t, new(c.requireResult(newCapture(alice, "rest", names[0], 9, false))).isConfirmed())
	require.True(t, new(c.requireResult(newVoid(alice, "void", "voided"))).isConfirmed())
	c.now += uint64(testHoldTimeout)
	target := c.getShard(us)
	entry, err := target.AppendDueExpiries(c.startEntry(), c.now, 10, target.History.GetArchiveProgress().Horizon)
	require.NoError(t, err)
	c.applyEntry(target, entry)
	require.Zero(t, c.getAccount(us, alice).Held)
	require.Empty(t, target.Index.retainedHolds.byHash)
	require.Empty(t, target.Index.retainedHolds.hashByOffset)

	c.stores[us].IsDown = false
	require.Equal(t, pb.Reason_hold_closed, c.requireResult(newCapture(alice, "late", names[0], 1, false)).Refusal)
}

func TestRestartKeepsOnlyRecentCatalogRecordsInMemory(t *testing.T) {
	c := newArchivingCluster(t)
	for range 20 {
		c.addDeposits(5)
		c.archiveHistory(us)
	}
	require.Len(t, c.getShard(us).History.archive.recent, 2)
	c.restartReplica(us, c.getShard(us).GetShard())
	require.Len(t, c.getShard(us).History.archive.recent, 2)
	require.Empty(t, c.getShard(us).History.archive.older)
}

// TestArchivedStatementTakesFewRoundTrips spreads an account over one segment per posting. An answer within 1 s may take 25 of 40 ms.
func TestArchivedStatementTakesFewRoundTrips(t *testing.T) {
	c, random := newArchivingCluster(t), rand.New(rand.NewPCG(1, 0))
	target, key := c.getShard(us), c.getKey(us, alice)
	var sorted []postings.Record
	for round := range 3000 {
		c.requireConfirmed(round%testRegionCount, newDeposit(fmt.Sprintf("%0128d", round), 1+random.Int64N(9)))
		c.replicate()
		var added []postings.Record
		require.NoError(t, c.repeatAfterMisses(func() (err error) {
			added, err = target.Index.ListPostings(key, uint64(len(sorted)+1), math.MaxInt32)
			return err
		}))
		sorted = append(sorted, added...)
		c.archiveHistory(us)
	}
	sorted = slices.DeleteFunc(sorted, func(record postings.Record) bool { return !record.IsEntry() })
	slices.SortFunc(sorted, func(a, b postings.Record) int { return a.GetSortKey().Compare(b.GetSortKey()) })
	for attempt := range 20 {
		first := random.IntN(len(sorted)-500) * min(attempt, 1)
		period := sorted[first : first+200+random.IntN(len(sorted)-first-200)]
		query := StatementQuery{
			Account: key, PostingCount: target.Accounts.GetPostingCount(key), Start: period[0].Timestamp, End: period[len(period)-1].Timestamp + 1,
			Limit: 101, NewestFirst: attempt%2 == 1,
		}
		var opening, closing money.Sum
		var expected, actual []postings.SortKey
		for _, record := range sorted {
			if record.Timestamp < query.End {
				closing = closing.AddAmount(record.GetBalanceChange())
			}
			if record.Timestamp < query.Start {
				opening = closing
			} else if record.Timestamp < query.End {
				expected = append(expected, record.GetSortKey())
			}
		}
		if query.First.Timestamp = query.Start; query.NewestFirst {
			query.First.Timestamp = query.End
			slices.Reverse(expected)
		}
		c.clearCache(us)
		page := c.readStatement(us, query)
		for _, record := range page.Records {
			actual = append(actual, record.GetSortKey())
		}
		require.Equal(t, []money.Sum{opening, closing}, []money.Sum{page.Opening, page.Closing})
		require.Equal(t, expected[:query.Limit], actual)
		require.Less(t, c.stores[us].RoundCount, 25)
	}
}
