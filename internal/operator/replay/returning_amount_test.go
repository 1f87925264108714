package replay

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// A hold of 100 has a timeout of 10 s and a capture of 40. A returning_amount above what it has released would be advanced without funding.
func TestReturningAmountOfAHoldIsOnlyWhatItHasReleased(t *testing.T) {
	formatRequest := func(request string, timestamp time.Duration) string {
		return fmt.Sprintf(`{"request":%s,"answer":%s}`, request, formatConfirmation(int(timestamp)))
	}
	for name, test := range map[string]struct {
		keepsOpen      bool
		withdrawalTime time.Duration
		expected       int64
	}{
		"ended by the capture":      {withdrawalTime: 3 * time.Second, expected: 60},
		"open at the last debit":    {keepsOpen: true, withdrawalTime: 3 * time.Second, expected: 0},
		"expired at the last debit": {keepsOpen: true, withdrawalTime: 12 * time.Second, expected: 60},
	} {
		writes := parseLines(t,
			formatRequest(`{"create_hold":{"account_id":"us.a","id":"eu.hold","to":"us.b","amount":"100","timeout":"10s"}}`, time.Second),
			formatRequest(fmt.Sprintf(`{"capture_hold":{"account_id":"us.a","id":"eu.capture","hold_id":"eu.hold","amount":"40","keep_open":%t}}`, test.keepsOpen), 2*time.Second),
			formatLine("withdraw", "us.cash", 60, formatConfirmation(int(test.withdrawalTime))))
		hold, histories := writes[0], listHoldHistories(writes)
		require.Len(t, histories, 1, name)
		debits := listUnfundedDebits(writes[:2], map[writeKey]*holdHistory{hold.getKey(): histories[0]}, map[string]*Write{"us.a": writes[2]}, nil)
		require.NoError(t, (&replayer{cluster: testCluster}).setReturningAmounts(debits))
		require.NotNil(t, hold.message.ReturningAmount, name)
		require.Equal(t, test.expected, hold.message.GetReturningAmount(), name)
	}
}

// The record lacks two deposits. The later credit would repay an advance for the withdrawal, but cannot be replayed itself.
func TestCreditWhoseFundingTheRecordLacksJustifiesNoAdvance(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{
		newDeposit(ledgertest.Payer, "salary", 500), newWithdrawal("rent", 1500), newDeposit(ledgertest.FarPayee, "wire", 700),
		newTransfer(ledgertest.FarPayee, "relay", ledgertest.NearPayee, 700), newTransfer(ledgertest.NearPayee, "gift", ledgertest.Payer, 700),
	}, holdLoss{})
	f.dropLines("salary")
	f.dropLines("wire")
	require.Equal(t, []string{"unfunded us.rent", "unfunded us.relay", "unfunded us.gift"}, f.replayRecord())
	require.Zero(t, f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.CountDebtors())
}

func TestCaptureAboveTheRecordedTotalOfItsHoldReturnsNothing(t *testing.T) {
	for amount, expectedCount := range map[int]int{25: 1, 26: 0} {
		writes := parseLines(t,
			`{"request":{"create_hold":{"account_id":"us.a","id":"us.hold","to":"us.b","amount":"25"}},"answer":`+formatConfirmation(1)+`}`,
			fmt.Sprintf(`{"request":{"capture_hold":{"account_id":"us.a","id":"us.capture","hold_id":"us.hold","amount":"%d"}},"answer":%s}`, amount, formatConfirmation(2)))
		debits := listUnfundedDebits(writes[1:], map[writeKey]*holdHistory{writes[0].getKey(): listHoldHistories(writes)[0]}, map[string]*Write{"us.a": writes[1]}, nil)
		require.Len(t, debits[0].credits, expectedCount, "a capture of %d", amount)
	}
}

// The withdrawal of eu has survived, and has taken what the expiry of the lost hold of us had released.
func TestHoldThatHasExpiredBeforeASurvivingDebitReturnsItsAmount(t *testing.T) {
	cluster := testCluster.Clone()
	for region, after := range []uint64{1e9, 9e9} {
		cluster.Regions[region].Restore = config.Restore{Count: 1, State: config.RestoreClosed, LostPeriods: []config.LostPeriod{{After: after, Until: 10e9}}}
	}
	writes, err := Parse(cluster, "record", strings.NewReader(`
{"request": {"create_hold": {"account_id": "us.a", "id": "us.h", "to": "us.b", "amount": 100, "timeout": "1s"}}, "answer": {"status": "confirmed", "timestamp": 2000000000}}
{"request": {"withdraw": {"account_id": "us.a", "id": "eu.w", "amount": 60}}, "answer": {"status": "confirmed", "timestamp": 5000000000}}`))
	require.NoError(t, err)
	report, err := Run(t.Context(), cluster, []int{0, 1}, writes, func(_ context.Context, _ int, batch []*pb.AnsweredWrite) (results []*pb.ReplayResult, _ error) {
		for _, write := range batch {
			outcome := pb.ReplayOutcome_skipped
			if write.Answer == nil {
				outcome = pb.ReplayOutcome_unanswered
			} else if write.Request.GetCreateHold() != nil && write.HoldRemaining == nil && write.GetReturningAmount() != 100 {
				outcome = pb.ReplayOutcome_unfunded
			}
			results = append(results, &pb.ReplayResult{Outcome: outcome, ClosedAccountPage: new(pb.ClosedAccountPage)})
		}
		return results, nil
	})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
}
