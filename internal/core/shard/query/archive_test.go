package query

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

func newReaderOf(t *testing.T, state *ledger.Ledger) *readerFixture {
	f := &readerFixture{Fixture: shardtest.NewFixture(t, ledgertest.RegionCount, 1)}
	f.reader = NewReader(NewEnvironment(f.Turn), state, func(_ *call.Operation, response *wire.Response) { f.responses = append(f.responses, response) })
	return f
}

func TestEveryPageOfHoldsRequiresTheWholeHistory(t *testing.T) {
	origin, receiver := ledgertest.NewOrigin(t, 1), ledgertest.NewShard(t, 1)
	origin.OpenAccount(1000)
	for range 3 {
		origin.MustApply(ledger.AppendWrite(nil, new(origin.NewWrite(postings.KindHold, 10))))
	}
	timestamp := origin.PostRandomly(0)
	receiver.ReceiveRecords(origin.Shard)
	receiver.ApplyNextCut(timestamp, 0)
	f := newReaderOf(t, receiver.Ledger)
	startPage := func(callID uint64, position *wire.ListingPosition) {
		operation := f.newOperation(callID)
		operation.Account, operation.PageSize, operation.Listing = "us.account-0", 1, position
		f.reader.ReplyWithHolds(operation)
	}
	startPage(0, nil)
	f.runTick()
	next := f.responses[0].Listing.Next
	require.NotNil(t, next)

	f.Turn.HistoryReads.RunSlice(f.Turn.Now, 0)
	startPage(1, next)
	require.Len(t, f.responses, 1, "the page waits for the budget")
	origin.PostRandomly(50)
	receiver.StageNetChange(origin.BuildNetChange(receiver.History.GetStreamEnd(0).Offset), 1000)
	timestamp = origin.PostRandomly(0)
	receiver.ReceiveRecords(origin.Shard)
	receiver.ApplyNextCut(timestamp, 0)
	startPage(2, next)
	f.runTick()
	require.Len(t, f.responses, 3)
	for _, response := range f.responses[1:] {
		require.Equal(t, wire.Code_UNAVAILABLE, response.Code, "%v", response)
	}
}

// archivedReader is a Reader of the shard of ledgertest.Alice in us.
type archivedReader struct {
	*readerFixture
	cluster *ledgertest.ArchivingCluster
	// ticksPerRound is the latency of the store.
	ticksPerRound int
}

func newArchivedReader(cluster *ledgertest.ArchivingCluster) *archivedReader {
	return &archivedReader{newReaderOf(cluster.T, cluster.GetShard(ledgertest.US).Ledger), cluster, 1}
}

// serveRequests starts one call of serve per request, and returns the responses that precede timeout.
func (r *archivedReader) serveRequests(serve func(*call.Operation), timeout time.Duration, requests ...*wire.Request) []*wire.Response {
	r.responses = nil
	deadline := r.Turn.Now + timeout
	for index, request := range requests {
		serve(&call.Operation{Request: request, CallID: uint64(r.Turn.Now) + uint64(index), Deadline: deadline})
	}
	for tickCount := 0; len(r.responses) < len(requests) && r.Turn.Now < deadline; tickCount++ {
		if r.runTick(); tickCount%r.ticksPerRound == 0 {
			r.cluster.Stores[ledgertest.US].RunRound()
		}
		r.cluster.GetShard(ledgertest.US).History.GetArchive().Tick(r.Turn.Now)
	}
	return r.responses
}

func TestLaterPageOfHoldsTakesNoStateFromAnotherRegion(t *testing.T) {
	c := ledgertest.NewArchivingCluster(t)
	for index := range 3 {
		c.RequireResult(ledgertest.NewHold(ledgertest.Alice, fmt.Sprint("hold-", index), ledgertest.Shop, 10))
	}
	ledgertest.AddDeposits(c, 60)
	c.Replicate()
	c.ArchiveHistory(ledgertest.US)
	r := newArchivedReader(c)
	first := r.serveRequests(r.reader.ReplyWithHolds, time.Second, &wire.Request{Account: ledgertest.Alice, PageSize: 1})[0]
	request := &wire.Request{Account: ledgertest.Alice, PageSize: 10, Listing: first.Listing.Next}
	require.Len(t, r.serveRequests(r.reader.ReplyWithHolds, time.Second, request)[0].Listing.Holds, 2)

	c.RequireResult(ledgertest.NewCapture(ledgertest.Alice, "capture", "hold-1", 10, false))
	ledgertest.AddDeposits(c, 10) // A segment is deleted only once that frees more than the image of the open holds takes.
	c.Replicate()
	c.ArchiveHistory(ledgertest.US)
	c.Replicate()
	c.ConnectPeer()
	// The lookup leaves the answers of the peer for the capture in the leader's memory.
	c.Stores[ledgertest.US].IsDown = true
	require.NoError(t, c.RepeatAfterMisses(func() error {
		_, err := c.GetShard(ledgertest.US).Index.FindHold([]byte(ledgertest.Alice), ledgertest.US, []byte("hold-1"), new(lookup.Hold))
		return err
	}))
	c.Stores[ledgertest.US].IsDown = false
	require.Len(t, r.serveRequests(r.reader.ReplyWithHolds, time.Second, request)[0].Listing.Holds, 2)
}

func TestPagesOfHoldsAndOfTheFeedEndBeforeTheirTimeout(t *testing.T) {
	c := ledgertest.NewArchivingCluster(t)
	c.RequireResult(ledgertest.NewHold(ledgertest.Alice, "oldest", ledgertest.Shop, 10))
	for range 40 {
		ledgertest.AddDeposits(c, 50)
		c.ArchiveHistory(ledgertest.US)
	}
	r := newArchivedReader(c)
	r.ticksPerRound = int(50 * time.Millisecond / timing.TickInterval)
	servePage := func(serve func(*call.Operation), request *wire.Request) *wire.Response {
		c.ClearCache(ledgertest.US)
		responses := r.serveRequests(serve, 2*time.Second, request)
		require.Len(t, responses, 1, "the page has timed out")
		return responses[0]
	}
	holdCount, pageCount := 0, 0
	for request := (&wire.Request{Account: ledgertest.Alice, PageSize: 10}); pageCount == 0 || request.Listing != nil; pageCount++ {
		page := servePage(r.reader.ReplyWithHolds, request).Listing
		holdCount, request.Listing = holdCount+len(page.Holds), page.Next
	}
	require.Equal(t, 1, holdCount)
	require.Greater(t, pageCount, 1)

	r.ticksPerRound *= 8
	depositCount, request := 0, &wire.Request{PageSize: 10000}
	for hasMore := true; hasMore; {
		page := servePage(r.reader.ReplyWithArrivals, request).Feed
		for _, payment := range page.DecodePayments() {
			if payment.Kind == pb.PaymentKind_deposit {
				depositCount++
			}
		}
		hasMore, request.PageStart = page.HasMore, page.Positions[len(page.Positions)-1]
	}
	require.Equal(t, 40*50, depositCount)
}

func TestPageOfAStatementEndsBeforeItsTimeout(t *testing.T) {
	c := ledgertest.NewArchivingCluster(t)
	const segmentCount, entriesPerSegment, depositsPerEntry = 20, 50, 16
	filler := ledgertest.NewOpening(ledgertest.FindIDOnShard("us.filler-", c.GetShard(ledgertest.US).GetShard()))
	c.RequireConfirmed(ledgertest.US, filler)
	// Each entry is on another page of the archive.
	for range segmentCount {
		for index := range entriesPerSegment * depositsPerEntry {
			deposit := ledgertest.NewDeposit(fmt.Sprintf("%064d", c.Now), 1)
			if index%depositsPerEntry > 0 {
				deposit.AccountID, deposit.Annotation = filler.AccountID, annotation.Encode("", map[string]string{"note": strings.Repeat("x", 1000)})
			}
			c.RequireResult(deposit)
		}
		c.Replicate()
		c.ArchiveHistory(ledgertest.US)
	}
	r := newArchivedReader(c)
	r.ticksPerRound = int(100 * time.Millisecond / timing.TickInterval)
	for _, isNewestFirst := range []bool{false, true} {
		listEntries := func(timeout time.Duration) (entries []string, pageCount int) {
			request := &wire.Request{Account: ledgertest.Alice, PageSize: 1000, NewestFirst: isNewestFirst, Statement: new(wire.StatementQuery)}
			for ; request.Statement != nil; pageCount++ {
				c.ClearCache(ledgertest.US)
				responses := r.serveRequests(r.reader.StartStatement, timeout, request)
				require.Len(t, responses, 1, "the page has timed out")
				page := responses[0].Statement
				for _, entry := range page.Statement.Entries {
					entries = append(entries, fmt.Sprint(entry.PaymentId, entry.GetBalance(), page.Statement.OpeningBalance, page.Statement.ClosingBalance))
				}
				request.Statement = page.Next
			}
			return entries, pageCount
		}
		expected, fullPageCount := listEntries(time.Hour)
		require.GreaterOrEqual(t, len(expected), segmentCount*entriesPerSegment)
		entries, pageCount := listEntries(2 * time.Second)
		require.Equal(t, expected, entries)
		require.Greater(t, pageCount, fullPageCount)
	}
}

func TestPageOfRefundsEndsBeforeItsTimeout(t *testing.T) {
	const refundCount = 900
	c := ledgertest.NewArchivingCluster(t)
	ledgertest.AddDeposits(c, refundCount)
	for index := range refundCount {
		c.RequireResult(ledgertest.NewRefund(ledgertest.Alice, fmt.Sprint("refund-", index), ledgertest.Shop, "order", refundCount, 1))
		if index%50 == 49 {
			c.ArchiveHistory(ledgertest.US)
		}
	}
	r := newArchivedReader(c)
	r.ticksPerRound = int(200 * time.Millisecond / timing.TickInterval)
	request := &wire.Request{Account: ledgertest.Alice, Payees: []*pb.Payee{{To: ledgertest.Shop}}, Terms: &wire.Terms{RelatedId: "us.order"}, PageSize: 1000}
	for hasMore := true; hasMore; {
		c.ClearCache(ledgertest.US)
		responses := r.serveRequests(r.reader.ReplyWithRefunds, 2*time.Second, request)
		require.Len(t, responses, 1, "the page has timed out")
		for _, refund := range responses[0].Listing.Refunds {
			require.Equal(t, fmt.Sprint("us.refund-", request.PageStart), refund.Id)
			request.PageStart++
		}
		hasMore = responses[0].Listing.Next != nil
	}
	require.EqualValues(t, refundCount, request.PageStart)
}

func TestConcurrentReadsCompleteWithACacheOfOnePage(t *testing.T) {
	const depositCount, accountCount, readerCount = 600, 200, 4
	c := ledgertest.NewArchivingCluster(t)
	snapshot := &wire.Request{Position: &wire.Position{Cut: []uint64{math.MaxUint64, math.MaxUint64}, ArrivalCount: math.MaxUint32}}
	for index := range accountCount {
		opening := ledgertest.NewOpening(ledgertest.FindIDOnShard(fmt.Sprintf("us.account-%d-", index), c.GetShard(ledgertest.US).GetShard()))
		opening.Annotation = annotation.Encode(strings.Repeat("r", 200), nil)
		c.RequireConfirmed(ledgertest.US, opening)
		snapshot.Accounts = append(snapshot.Accounts, string(opening.AccountID))
		if ledgertest.AddDeposits(c, depositCount/accountCount); index%50 == 49 {
			c.ArchiveHistory(ledgertest.US)
		}
	}
	r := newArchivedReader(c)
	serveConcurrently := func(serve func(*call.Operation), request *wire.Request) []*wire.Response {
		c.ClearCache(ledgertest.US)
		c.GetShard(ledgertest.US).History.GetArchive().SetSize(0)
		responses := r.serveRequests(serve, time.Minute, slices.Repeat([]*wire.Request{request}, readerCount)...)
		require.Len(t, responses, readerCount)
		return responses
	}
	for _, newestFirst := range []bool{false, true} {
		for _, response := range serveConcurrently(r.reader.ReplyWithEntries, &wire.Request{Account: ledgertest.Alice, PageSize: 1000, NewestFirst: newestFirst}) {
			require.Len(t, response.Entries, 1+depositCount)
		}
	}
	for _, response := range serveConcurrently(r.reader.StartStatement, &wire.Request{Account: ledgertest.Alice, PageSize: 1000}) {
		require.Len(t, response.Statement.Statement.Entries, 1+depositCount)
	}
	for _, response := range serveConcurrently(r.reader.ReplyWithSnapshot, snapshot) {
		require.Len(t, response.Accounts, accountCount, response.Code)
		for index, account := range response.Accounts {
			require.Equal(t, snapshot.Accounts[index], account.Id)
			require.NotEmpty(t, account.Annotation)
		}
	}
	require.Less(t, c.Stores[ledgertest.US].RoundCount, accountCount, "the openings of a snapshot are fetched together")
}

// ClearCache stands for the other snapshots, which evict the openings that an attempt has fetched.
func TestRetryOfASnapshotContinuesItsScan(t *testing.T) {
	c := ledgertest.NewArchivingCluster(t)
	snapshot := &wire.Request{Position: &wire.Position{Cut: []uint64{math.MaxUint64, math.MaxUint64}, ArrivalCount: math.MaxUint32}}
	for index := range 200 {
		opening := ledgertest.NewOpening(ledgertest.FindIDOnShard(fmt.Sprintf("us.account-%d-", index), c.GetShard(ledgertest.US).GetShard()))
		opening.Annotation = annotation.Encode(strings.Repeat("r", 200), nil)
		c.RequireConfirmed(ledgertest.US, opening)
		snapshot.Accounts = append(snapshot.Accounts, string(opening.AccountID))
		if ledgertest.AddDeposits(c, 3); index%20 == 19 {
			c.ArchiveHistory(ledgertest.US)
		}
	}
	r := newArchivedReader(c)
	r.ticksPerRound = int(200 * time.Millisecond / timing.TickInterval)
	serveAttempt := func(timeout time.Duration) []*wire.Response {
		c.ClearCache(ledgertest.US)
		return r.serveRequests(r.reader.ReplyWithSnapshot, timeout, snapshot)
	}
	startTime := r.Turn.Now
	require.Len(t, serveAttempt(time.Minute)[0].Accounts, len(snapshot.Accounts))
	timeout := (r.Turn.Now - startTime) / 2
	var responses []*wire.Response
	for range 10 {
		responses = append(responses, serveAttempt(timeout)...)
	}
	knownbugs.ExpectFailure(t, "concurrent-batch-gets-livelock", func(t require.TestingT) { require.NotEmpty(t, responses) })
}

func TestPageOfEntriesEndsBeforeItsTimeout(t *testing.T) {
	c := ledgertest.NewArchivingCluster(t)
	for range 60 {
		ledgertest.AddDeposits(c, 15)
		c.ArchiveHistory(ledgertest.US)
	}
	r := newArchivedReader(c)
	r.ticksPerRound = int(100 * time.Millisecond / timing.TickInterval)
	for _, newestFirst := range []bool{false, true} {
		paymentIDs, pageCount := map[string]int{}, 0
		for request := (&wire.Request{Account: ledgertest.Alice, PageSize: 1000, NewestFirst: newestFirst}); pageCount == 0 || request.PageStart != 0; pageCount++ {
			c.ClearCache(ledgertest.US)
			responses := r.serveRequests(r.reader.ReplyWithEntries, 2*time.Second, request)
			require.Len(t, responses, 1, "page %d has timed out", pageCount)
			for _, entry := range responses[0].Entries {
				paymentIDs[entry.PaymentId]++
				require.Equal(t, 1, paymentIDs[entry.PaymentId])
			}
			request.PageStart = responses[0].NextPageStart
		}
		require.Len(t, paymentIDs, 1+60*15)
		require.Greater(t, pageCount, 1)
	}
}

func TestHistoryReadDoesNotReadFilesInTheEventLoop(t *testing.T) {
	c := ledgertest.NewFundedCluster(t)
	for index := range 200 {
		c.RequireConfirmed(ledgertest.US, ledgertest.NewDeposit(fmt.Sprintf("%064d", index), 1))
	}
	c.RestartReplica(ledgertest.US, c.GetReplica(ledgertest.US, ledgertest.Alice).GetShard())
	state := c.GetReplica(ledgertest.US, ledgertest.Alice).Ledger
	f, initialCount := newReaderOf(t, state), state.History.CountFileReads()
	operation := f.newOperation(0)
	operation.Account = ledgertest.Alice
	f.reader.ReplyWithEntries(operation)
	f.runTick()
	require.Len(t, f.responses, 1)
	knownbugs.ExpectFailure(t, "k22-disk-reads-block-the-event-loop", func(t require.TestingT) { require.Equal(t, initialCount, state.History.CountFileReads()) })
}
