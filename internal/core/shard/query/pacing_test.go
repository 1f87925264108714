package query

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

func appendOpening(entry []byte, index int) []byte {
	return ledger.AppendWrite(entry, &ledger.Write{Posting: postings.Posting{
		Kind: postings.KindOpening, AccountID: fmt.Append(nil, "us.", index), Amount: 1,
		Detail: postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), []int64{1}),
	}})
}

func TestAuditsBypassTheBudgetOnlyToMeetTheirDeadlines(t *testing.T) {
	const accountCount, timeout = 10 * audit.AuditStepSize, 30 * time.Second
	f := shardtest.NewFixture(t, 1, 1)
	var entry []byte
	for index := range accountCount {
		entry = appendOpening(entry, index)
	}
	require.NoError(t, f.Ledger.Apply(entry))
	runAudits := func(auditCount int, share float64) time.Duration {
		startTime, replyCount := f.Turn.Now, 0
		auditor := NewAuditor(NewEnvironment(f.Turn), f.Ledger, func(_ *call.Operation, response *wire.Response) {
			require.EqualValues(t, accountCount, response.ShardAudit.GetAccountCount())
			replyCount++
		})
		position := &wire.Position{Cut: []uint64{math.MaxUint64}, ArrivalCount: accountCount}
		for callID := range uint64(auditCount) {
			auditor.StartAudit(&call.Operation{Request: &wire.Request{Position: position}, CallID: callID, Deadline: startTime + timeout})
		}
		for ; replyCount < auditCount && f.Turn.Now < startTime+timeout; f.Turn.Now += timing.TickInterval {
			auditor.Tick()
			f.Turn.Background.RunSlice(f.Turn.Now, share)
		}
		return f.Turn.Now - startTime
	}
	runAudits(1, 1) // The first audit takes more steps, since it fills the digest cache.
	require.Less(t, runAudits(1, 0.05), 10*timing.TickInterval)
	for _, auditCount := range []int{1, 4} {
		require.InDelta(t, 14, runAudits(auditCount, 0).Seconds(), 1, "%d audits without a budget", auditCount)
	}
}

func TestAuditStartsOnlyOnceItsPositionIsApplied(t *testing.T) {
	f := shardtest.NewFixture(t, 1, 1)
	auditor := NewAuditor(NewEnvironment(f.Turn), f.Ledger, nil)
	for callID, position := range []*wire.Position{{CutNumber: 1}, {ArrivalCount: 1}, {}} {
		auditor.StartAudit(&call.Operation{Request: &wire.Request{Position: position}, CallID: uint64(callID), Deadline: f.Turn.Now + time.Minute})
	}
	auditor.Tick()
	require.Len(t, auditor.ListRunning(), 1)
	require.EqualValues(t, 2, auditor.ListRunning()[0].CallID)
}

// readerFixture is a Reader of one account, whose budget is empty until runTick.
type readerFixture struct {
	*shardtest.Fixture
	reader    *Reader
	responses []*wire.Response
}

func newReaderFixture(t *testing.T) *readerFixture {
	f := &readerFixture{Fixture: shardtest.NewFixture(t, 1, 1)}
	f.reader = NewReader(NewEnvironment(f.Turn), f.Ledger, func(_ *call.Operation, response *wire.Response) {
		f.responses = append(f.responses, response)
	})
	require.NoError(t, f.Ledger.Apply(appendOpening(nil, 0)))
	return f
}

func (f *readerFixture) newOperation(callID uint64) *call.Operation {
	return &call.Operation{Request: &wire.Request{Account: "us.0", PageSize: 10}, CallID: callID, Deadline: f.Turn.Now + time.Second}
}

func (f *readerFixture) runTick() {
	f.Turn.Now += timing.TickInterval
	f.reader.Tick()
	f.Turn.HistoryReads.RunSlice(f.Turn.Now, 0.2)
}

func TestQueuedReadsOfAnAccountOmitLaterPostings(t *testing.T) {
	f := newReaderFixture(t)
	newestFirst := f.newOperation(0)
	newestFirst.NewestFirst = true
	f.reader.ReplyWithEntries(newestFirst)
	f.reader.ReplyWithEntries(f.newOperation(1))
	f.reader.StartStatement(f.newOperation(2))
	require.Empty(t, f.responses)
	key, _ := f.Ledger.Accounts.FindAccount([]byte("us.0"))
	require.NoError(t, f.Ledger.Apply(ledger.AppendWrite(nil, &ledger.Write{Posting: postings.Posting{
		Kind: postings.KindDeposit, AccountID: []byte("us.0"), PaymentName: postings.NewName([]byte("later")), Amount: 1,
	}})))
	require.EqualValues(t, 2, f.Ledger.Accounts.GetPostingCount(key))
	f.runTick()
	require.Len(t, f.responses, 3)
	for _, response := range f.responses {
		require.Len(t, append(response.Entries, response.Statement.GetStatement().GetEntries()...), 1)
		require.Zero(t, response.NextPageStart)
	}

	f.reader.ReplyWithEntries(f.newOperation(3))
	require.Len(t, f.responses, 4, "a read within the budget waits for no tick")
	require.Len(t, f.responses[3].Entries, 2)
}

func TestHistoryReadQueueIsPacedAndBounded(t *testing.T) {
	f := newReaderFixture(t)
	for callID := range uint64(2 * maxQueuedReads) {
		f.reader.ReplyWithArrivals(f.newOperation(callID / 2))
	}
	require.Empty(t, f.responses, "a repeated call is queued once")
	f.reader.ReplyWithArrivals(f.newOperation(maxQueuedReads))
	require.Equal(t, wire.Code_OVERLOADED, f.responses[0].Code)

	f.responses = nil
	f.runTick()
	require.NotEmpty(t, f.responses)
	require.LessOrEqual(t, len(f.responses), 20)

	f.responses = nil
	f.Turn.Now += time.Second
	f.runTick()
	require.Empty(t, f.responses, "expired reads are dropped")
}

func TestFeedPageSpansSeveralSteps(t *testing.T) {
	const arrivalCount = 3 * maxArrivalsPerFeedStep
	f := newReaderFixture(t)
	var entry []byte
	for index := 1; index < arrivalCount; index++ {
		entry = appendOpening(entry, index)
	}
	require.NoError(t, f.Ledger.Apply(entry))
	operation := f.newOperation(0)
	operation.PageSize = 2 * arrivalCount
	f.reader.ReplyWithArrivals(operation)
	require.True(t, f.reader.continueReads())
	require.Empty(t, f.responses)
	require.NoError(t, f.Ledger.Apply(appendOpening(nil, arrivalCount)))
	f.runTick()
	require.Len(t, f.responses[0].Feed.Payments, arrivalCount)
	require.False(t, f.responses[0].Feed.HasMore, "an arrival after the first step belongs to the next page")
}

func TestOnlyAFewLargePagesRunAtOnce(t *testing.T) {
	const stepCount, feedID = 3, maxQueuedReads - 1
	f := newReaderFixture(t)
	var runningCount, maxRunningCount int
	var finishedIDs []uint64
	for callID := range uint64(maxQueuedReads) {
		operation, stepIndex := f.newOperation(callID), 0
		if operation.PageSize = 1000; callID != feedID {
			operation.Operation = wire.Operation_GET_STATEMENT
		}
		f.reader.scheduleRead(operation, func() (bool, error) {
			if stepIndex++; stepIndex == 1 && callID != feedID {
				runningCount++
				maxRunningCount = max(maxRunningCount, runningCount)
			} else if stepIndex == stepCount {
				runningCount, finishedIDs = runningCount-1, append(finishedIDs, callID)
			}
			return stepIndex < stepCount, nil
		})
	}
	for f.reader.continueReads() {
	}
	require.Len(t, finishedIDs, maxQueuedReads)
	require.LessOrEqual(t, maxRunningCount, maxLargePages)
	require.Less(t, slices.Index(finishedIDs, feedID), stepCount*maxLargePages, "another read must not wait for the queued pages")
}
