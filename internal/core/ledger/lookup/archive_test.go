package lookup_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive/archivetest"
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

// archiveWritesOfEachKind archives deposits with every form of ID, and a refusal, in both regions. It returns their results.
func archiveWritesOfEachKind(c *ArchivingCluster) (writes []ledger.Write, results []ledger.Result) {
	for round := range 4 {
		// These IDs are on time, one and two segments late, older than the ledger, and future-dated.
		for _, shift := range []time.Duration{0, -1500 * time.Millisecond, -3500 * time.Millisecond, -time.Minute, time.Hour} {
			for _, name := range mintTimeOrderedNames(c.Now + uint64(shift) + uint64(round)*uint64(time.Millisecond)) {
				writes = append(writes, NewDeposit(name, 1))
			}
		}
		writes = append(writes, NewDeposit(fmt.Sprint("plain-", round), 1), NewTransfer(Alice, fmt.Sprint("refused-", round), "nobody", 1))
		for _, write := range writes[len(results):] {
			results = append(results, c.RequireResult(write))
		}
		AddDeposits(c, 20)
		c.Replicate()
		c.ArchiveHistory(EU)
		c.Now -= 2 * cut.Timestamp(time.Second)
		c.ArchiveHistory(US)
	}
	c.Replicate()
	return writes, results
}

func requireSameResults(c *ArchivingCluster, writes []ledger.Write, expected []ledger.Result) {
	c.T.Helper()
	arrivalCount := c.GetShard(US).History.GetArrivalCount()
	for index, write := range writes {
		require.Equal(c.T, expected[index], c.RequireResult(write), "retry of %s", write.PaymentName)
		write.Amount++
		require.Equal(c.T, ledger.Conflict, c.RequireResult(write).Outcome, "conflict of %s", write.PaymentName)
	}
	require.Equal(c.T, arrivalCount, c.GetShard(US).History.GetArrivalCount())
}

func TestArchivedIDsAreDecidedOnce(t *testing.T) {
	c := NewArchivingCluster(t)
	writes, results := archiveWritesOfEachKind(c)
	requireSameResults(c, writes, results)
	c.RestartReplica(US, c.GetShard(US).GetShard())
	requireSameResults(c, writes, results)
	c.ReplaceReplica(US, c.GetShard(US).GetShard())
	require.False(t, c.GetShard(US).Index.HasCompleteFilter())
	c.FinishBackgroundWork(US)
	requireSameResults(c, writes, results)
}

func TestArchivedIDsAreDecidedByAPeerWhileTheStoreIsDown(t *testing.T) {
	c := NewArchivingCluster(t)
	writes, results := archiveWritesOfEachKind(c)
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	_, err := c.ProposeWrite(writes[0])
	require.ErrorIs(t, err, archivetest.ErrDown)
	c.ConnectPeer()
	requireSameResults(c, writes, results)

	unused := NewDeposit(mintTimeOrderedNames(results[0].Timestamp + uint64(50*time.Millisecond))[0], 1)
	requireSameResults(c, []ledger.Write{unused}, []ledger.Result{c.RequireResult(unused)})
}

func TestLatePartOfATransactionIsReadFromAPeerWhileTheStoreIsDown(t *testing.T) {
	c := NewArchivingCluster(t)
	payerID, target := "us.payer", c.GetShard(US)
	for c.GetReplica(US, payerID) == target {
		payerID += "x"
	}
	decider := c.GetReplica(US, payerID)
	c.RequireConfirmed(US, NewOpening(payerID, 1))
	decision := NewTransfer(payerID, "late", Bob, 1)
	decision.Transaction = postings.AppendTransaction(nil, &pb.Transaction{Legs: []*pb.LegOutcome{
		{From: payerID, To: Bob, RequestedAmount: 1, Amount: 1, Currency: "USD"}, {From: Alice, To: Bob, RequestedAmount: 1, Amount: 1, Currency: "USD"},
	}}, 0, true)
	for _, account := range legs.ListAccounts(decision.DecodeTransaction().Legs) {
		decision.Payees = append(decision.Payees, ledger.Payee{Shard: c.GetReplica(US, account.To).GetShard(), Key: c.GetKey(US, account.To)})
	}
	c.ApplyEntry(decider, ledger.AppendWrite(c.StartEntry(), &decision))
	// The part arrives after a seal whose clock is past its timestamp.
	c.ArchiveSegment(US)
	c.ApplyEntry(target, ledger.AppendCredits(nil, decider.GetShard(), decider.GetCreditBacklog(target.GetShard()).Batch))
	c.ArchiveHistory(US)
	c.Replicate()
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	c.ConnectPeer()
	var found bool
	require.NoError(t, c.RepeatAfterMisses(func() (err error) {
		found, err = target.Index.FindPayment([]byte(Alice), US, []byte("late"), new(postings.Record))
		return err
	}))
	require.True(t, found)
}

func TestHoldOfAnotherRegionIsReadFromAPeerWhileTheStoreIsDown(t *testing.T) {
	c := NewArchivingCluster(t)
	c.RequireConfirmed(EU, NewHold(Alice, "hold", Bob, 10), NewCapture(Alice, "part", "hold", 3, true))
	c.Replicate()
	AddDeposits(c, 5)
	c.ArchiveHistory(US)
	c.Replicate()
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	c.ConnectPeer()
	var hold lookup.Hold
	require.NoError(t, c.RepeatAfterMisses(func() error {
		_, err := c.GetShard(US).Index.FindHold([]byte(Alice), EU, []byte("hold"), &hold)
		return err
	}))
	require.EqualValues(t, 3, hold.GetCaptured())
}

func TestNewPaymentsDoNotReadTheArchive(t *testing.T) {
	c := NewArchivingCluster(t)
	archiveWritesOfEachKind(c)
	c.ClearCache(US)
	for _, name := range slices.Concat(mintTimeOrderedNames(c.Now), mintTimeOrderedNames(uint64(time.Minute)), []string{"new"}) {
		require.True(t, new(c.RequireResult(NewDeposit(name, 1))).IsConfirmed())
	}
	require.Zero(t, c.Stores[US].RoundCount)
}

func TestTimeOrderedIDsStayOutOfTheFilter(t *testing.T) {
	c := NewArchivingCluster(t)
	for _, name := range append(mintTimeOrderedNames(c.Now), "plain") {
		c.RequireResult(NewDeposit(name, 1))
	}
	c.ArchiveHistory(US)
	objects := c.GetShard(US).History.Archive.GetEnd(2).Objects
	require.Equal(t, []uint64{4, 1}, []uint64{objects.IndexEntryCount, objects.FilterKeyCount})
}

func TestOpenHoldsSettleWhileTheStoreIsDown(t *testing.T) {
	c := NewArchivingCluster(t)
	names := []string{mintTimeOrderedNames(c.Now)[0], "voided", "expired"}
	for _, name := range names {
		c.RequireResult(NewHold(Alice, name, Bob, 10))
		c.RequireResult(NewCapture(Alice, "part-"+name, name, 1, true))
	}
	AddDeposits(c, 100)
	c.ArchiveHistory(US)
	entryCount := c.GetShard(US).Index.CountRetainedEntries()
	require.Positive(t, entryCount)
	c.RestartReplica(US, c.GetShard(US).GetShard())
	c.ReplaceReplica(US, c.GetShard(US).GetShard())
	// The retention scan in FinishBackgroundWork would read the entries that the image lacks from the store.
	require.Equal(t, entryCount, c.GetShard(US).Index.CountRetainedEntries())
	c.FinishBackgroundWork(US)
	c.ClearCache(US)
	c.Stores[US].IsDown = true

	require.Equal(t, pb.Reason_amount_exceeds_hold, c.RequireResult(NewCapture(Alice, "too-much", names[0], 10, false)).Refusal)
	require.True(t, new(c.RequireResult(NewCapture(Alice, "rest", names[0], 9, false))).IsConfirmed())
	require.True(t, new(c.RequireResult(NewVoid(Alice, "void", "voided"))).IsConfirmed())
	c.Now += uint64(HoldTimeout)
	target := c.GetShard(US)
	entry, _, err := target.AppendDueExpiries(c.StartEntry(), c.Now, 10, target.History.GetArchiveProgress().Horizon)
	require.NoError(t, err)
	c.ApplyEntry(target, entry)
	require.Zero(t, c.GetAccount(US, Alice).Held)
	require.Zero(t, target.Index.CountRetainedEntries())

	c.Stores[US].IsDown = false
	require.Equal(t, pb.Reason_hold_closed, c.RequireResult(NewCapture(Alice, "late", names[0], 1, false)).Refusal)
}

// TestArchivedStatementTakesFewRoundTrips spreads an account over one segment per posting. An answer within 1 s may take 25 of 40 ms.
func TestArchivedStatementTakesFewRoundTrips(t *testing.T) {
	c, random := NewArchivingCluster(t), rand.New(rand.NewPCG(1, 0))
	target, key := c.GetShard(US), c.GetKey(US, Alice)
	var sorted []postings.Record
	for round := range 3000 {
		c.RequireConfirmed(round%RegionCount, NewDeposit(fmt.Sprintf("%0128d", round), 1+random.Int64N(9)))
		c.Replicate()
		var added []postings.Record
		require.NoError(t, c.RepeatAfterMisses(func() (err error) {
			added, err = target.Index.ListPostings(key, uint64(len(sorted)+1), math.MaxInt32)
			return err
		}))
		sorted = append(sorted, added...)
		c.ArchiveHistory(US)
	}
	sorted = slices.DeleteFunc(sorted, func(record postings.Record) bool { return !record.IsEntry() })
	slices.SortFunc(sorted, func(a, b postings.Record) int { return a.GetSortKey().Compare(b.GetSortKey()) })
	for attempt := range 20 {
		first := random.IntN(len(sorted)-500) * min(attempt, 1)
		period := sorted[first : first+200+random.IntN(len(sorted)-first-200)]
		query := listing.StatementQuery{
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
		c.ClearCache(US)
		page := c.ReadStatement(US, query)
		for _, record := range page.Records {
			actual = append(actual, record.GetSortKey())
		}
		require.Equal(t, []money.Sum{opening, closing}, []money.Sum{page.Opening, page.Closing})
		require.Equal(t, expected[:query.Limit], actual)
		require.Less(t, c.Stores[US].RoundCount, 25)
	}
}

// At version 5, each carries the postings of its hold.
func TestExpiriesOfArchivedHoldsFormSmallEntries(t *testing.T) {
	const holdCount = 100
	c := newUnarchivedCluster(t, version.V5)
	c.ArchiveHistory(US)
	for index := range holdCount {
		hold := NewHold(Alice, fmt.Sprint("hold-", index), Bob, 1)
		hold.Annotation = make([]byte, 2000)
		require.True(t, new(c.RequireResult(hold)).IsConfirmed())
	}
	AddDeposits(c, 100)
	c.ArchiveHistory(US)
	c.Now += uint64(HoldTimeout)
	target, entryCount := c.GetShard(US), 0
	for ; target.Holds.CountOpenHolds() > 0; entryCount++ {
		entry, _, err := target.AppendDueExpiries(c.StartEntry(), c.Now, holdCount, target.History.GetArchiveProgress().Horizon)
		require.NoError(t, err)
		require.Less(t, len(entry), 70<<10)
		require.Less(t, entryCount, holdCount)
		c.ApplyEntry(target, entry)
	}
	require.Greater(t, entryCount, 1)
}

func TestPrunedHoldHasItsLastFollowUpFromEveryBase(t *testing.T) {
	for seed := range uint64(8) {
		c, random := NewArchivingCluster(t), rand.New(rand.NewPCG(seed, 0))
		c.RequireResult(NewDeposit("funds", 10_000))
		state := c.GetShard(US)
		baseOffsets := []uint64{state.History.GetOwnLength()}
		c.RequireResult(NewHold(Alice, "hold", Shop, 1000))
		for sequence := uint64(1); sequence <= 300; sequence++ {
			write := NewCapture(Alice, fmt.Sprint("change-", sequence), "hold", 1, true)
			if random.IntN(70) == 0 {
				write = NewWrite(postings.KindAdjustment, Alice, fmt.Sprint("change-", sequence), 1000, postings.AppendAdjustmentDetail(nil, "hold", HoldTimeout))
				baseOffsets = append(baseOffsets, state.History.GetOwnLength())
			}
			write.Annotation = annotation.Encode("", map[string]string{"note": strings.Repeat("x", 900)})
			require.Equal(t, pb.Reason_none, c.RequireResult(write).Refusal)
			if sequence%25 > 0 {
				continue
			}
			c.ArchiveHistory(US)
			for index, offset := range baseOffsets {
				// Only a replaced deadline may need the store.
				c.ClearCache(US)
				c.Stores[US].IsDown = index == len(baseOffsets)-1
				require.NoError(t, c.RepeatAfterMisses(func() error {
					hold, err := state.Index.ReadOwnHold(offset)
					require.True(t, err != nil || hold.Last.GetSequence() == sequence, "seed %d, base %d, sequence %d", seed, index, sequence)
					return err
				}))
			}
			var hold lookup.Hold
			_, err := state.Index.FindHold([]byte(Alice), US, []byte("hold"), &hold)
			require.NoError(t, err)
			require.Equal(t, sequence, hold.Last.GetSequence())
			c.Stores[US].IsDown = false
			c.ClearCache(US)
		}
	}
}
