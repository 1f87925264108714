package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// countContendedOutcomes has three regions send writeRate deposits, withdrawals and transfers per second to accounts with low balances.
func countContendedOutcomes(t *testing.T, accountCount, writeRate int) (outcomeCounts map[string]int) {
	const durationSeconds = 10
	r := startClockRun(t, 3)
	for account := range accountCount {
		r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.a%d", "currency": "USD", "opening_balance": 3000}}`, account)
	}
	r.runFor(time.Second)
	outcomeCounts = map[string]int{}
	for range writeRate * durationSeconds {
		region, account, amount := r.random.IntN(len(r.regions)), r.random.IntN(accountCount), 125+r.random.Int64N(2000)
		kind, payee := "transfer", fmt.Sprintf(`, "to": "us.a%d"`, (account+1+r.random.IntN(accountCount-1))%accountCount)
		if percent := r.random.IntN(100); percent < 15 {
			kind, payee = "deposit", ""
		} else if percent < 35 {
			kind, payee = "withdraw", ""
		}
		write := fmt.Sprintf(`{%q: {"account_id": "us.a%d", "id": %q, "amount": %d%s}}`, kind, account, r.newID(region), amount, payee)
		r.startOperation(region, write, func(outcome string) { outcomeCounts[outcome]++ })
		r.runFor(time.Second / time.Duration(writeRate))
	}
	r.client.waitForCalls()
	require.Greater(t, outcomeCounts["insufficient_funds"], 100)
	return outcomeCounts
}

func TestTwelveContendedAccountsDecideNearlyEveryDebit(t *testing.T) {
	require.Less(t, countContendedOutcomes(t, 12, 150)["DeadlineExceeded"], 4, "of 1,500 writes")
}

func TestTwoContendedAccountsDecideEveryDebit(t *testing.T) {
	timeoutCount := countContendedOutcomes(t, 2, 1000)["DeadlineExceeded"]
	knownbugs.ExpectFailure(t, "overdrawn-account-never-refuses", func(t require.TestingT) { require.Zero(t, timeoutCount) })
}
