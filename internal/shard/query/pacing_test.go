package query

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/shard/call"
	"woodhaven.example/escrowdb/internal/shard/shardtest"
	"woodhaven.example/escrowdb/internal/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestAuditsBypassTheBudgetOnlyToMeetTheirDeadlines(t *testing.T) {
	const accountCount, timeout = 10 * ledger.AuditStepSize, 30 * time.Second
	f := shardtest.NewFixture(t, 1, 1)
	var entry []byte
	for index := range accountCount {
		entry = ledger.AppendWrite(entry, &ledger.Write{Posting: ledger.Posting{
			Kind: ledger.KindOpening, AccountID: fmt.Append(nil, "us.", index), Amount: 1,
			Detail: ledger.AppendOpeningDetail(nil, money.PackCurrency("USD"), []int64{1}),
		}})
	}
	require.NoError(t, f.Ledger.Apply(entry))
	runAudits := func(auditCount int, share float64) time.Duration {
		startTime, replyCount := f.Turn.Now, 0
		auditor := NewAuditor(f.Turn, f.Ledger, func(_ *call.Operation, response *wire.Response) {
			require.EqualValues(t, accountCount, response.ShardAudit.GetAccountCount())
			replyCount++
		})
		position := &wire.Position{Cut: []uint64{math.MaxUint64}, ArrivalCount: accountCount}
		for callID := range uint64(auditCount) {
			auditor.StartAudit(&call.Operation{Request: &wire.Request{Position: position}, CallID: callID, Deadline: startTime + timeout})
		}
		for ; replyCount < auditCount && f.Turn.Now < startTime+timeout; f.Turn.Now += turn.TickInterval {
			auditor.Tick()
			f.Turn.Background.RunSlice(f.Turn.Now, share)
		}
		return f.Turn.Now - startTime
	}
	runAudits(1, 1) // The first audit takes more steps, since it fills the digest cache.
	require.Less(t, runAudits(1, 0.05), 10*turn.TickInterval)
	for _, auditCount := range []int{1, 4} {
		require.InDelta(t, 14, runAudits(auditCount, 0).Seconds(), 1, "%d audits without a budget", auditCount)
	}
}

func TestAuditStartsOnlyOnceItsPositionIsApplied(t *testing.T) {
	f := shardtest.NewFixture(t, 1, 1)
	auditor := NewAuditor(f.Turn, f.Ledger, nil)
	for callID, position := range []*wire.Position{{CutNumber: 1}, {ArrivalCount: 1}, {}} {
		auditor.StartAudit(&call.Operation{Request: &wire.Request{Position: position}, CallID: uint64(callID), Deadline: f.Turn.Now + time.Minute})
	}
	auditor.Tick()
	require.Len(t, auditor.ListRunning(), 1)
	require.EqualValues(t, 2, auditor.ListRunning()[0].CallID)
}
