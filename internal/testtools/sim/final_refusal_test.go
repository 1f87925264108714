package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// startOperation sends an operation in JSON. It calls handle with the name of the refusal's reason, of the error's code, or "none".
func (r *clockRun) startOperation(region int, text string, handle func(outcome string)) {
	operation := new(pb.Operation)
	require.NoError(r.t, protojson.Unmarshal([]byte(text), operation))
	r.sendOperation(region, operation, "", server.DefaultTimeout, func(_ checker.Attempt, result *pb.Result) {
		if failure := result.GetError(); failure != nil {
			handle(codes.Code(failure.GetCode()).String())
		} else {
			handle(result.GetWrite().GetReason().String())
		}
	})
}

// getOutcome is startOperation for sequential code.
func (r *clockRun) getOutcome(region int, text string) (outcome string) {
	r.startOperation(region, text, func(answered string) { outcome = answered })
	r.runUntil(time.Minute, func() bool { return outcome != "" })
	return outcome
}

// formatPayment returns a deposit or withdrawal on us.payer with a new ID.
func (r *clockRun) formatPayment(kind string, region int, amount int64) string {
	return fmt.Sprintf(`{%q: {"account_id": "us.payer", "id": %q, "amount": %d}}`, kind, r.newID(region), amount)
}

// startPaymentCycle repeats a deposit and then a withdrawal of the same amount, so the balance never falls below its start.
func (r *clockRun) startPaymentCycle(depositRegion, withdrawalRegion int, amount int64) {
	r.startOperation(depositRegion, r.formatPayment("deposit", depositRegion, amount), func(outcome string) {
		require.Equal(r.t, "none", outcome)
		r.startOperation(withdrawalRegion, r.formatPayment("withdraw", withdrawalRegion, amount), func(outcome string) {
			if outcome == "none" {
				r.startPaymentCycle(depositRegion, withdrawalRegion, amount)
			}
		})
	})
}

func TestDebitIsNotRefusedOnAMixOfOldCreditsAndNewDebits(t *testing.T) {
	const balance = 1_001_000
	r := startClockRun(t, 4)
	require.Equal(t, "none", r.getOutcome(regionEU, r.formatPayment("deposit", regionEU, balance-1000)))
	r.startPaymentCycle(regionAP, regionEU, 100)
	r.runFor(500 * time.Millisecond)
	require.Contains(t, []string{"none", "DeadlineExceeded"}, r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, balance)))
}

func TestDebitIsNotRefusedOnAStaleBarrier(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay <= 400*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			r := startClockRun(t, 4)
			r.depositFunds(regionAP)
			r.scheduleAfter(delay, func() {
				r.startOperation(regionAP, r.formatPayment("deposit", regionAP, 600), func(string) {
					r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 600), func(string) {})
				})
			})
			require.Equal(t, "none", r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 2000)))
		})
	}
}

func TestDebitAboveTheBalanceOfABusyAccountIsRefusedPromptly(t *testing.T) {
	r := startClockRun(t, 4)
	for region := range r.regions {
		r.startPaymentCycle(region, region, 100)
	}
	r.runFor(500 * time.Millisecond)
	for region := range r.regions {
		startTime := r.now
		require.Equal(t, "insufficient_funds", r.getOutcome(region, r.formatPayment("withdraw", region, 2000)))
		require.Less(t, r.now-startTime, 700*time.Millisecond)
	}
}

// Every deposit is spent at once, so each barrier sees debits.
func TestOverdrawnAccountOfOneRegionRefusesItsExcessDebits(t *testing.T) {
	r := startClockRun(t, 3)
	outcomeCounts := map[string]int{}
	for range 200 {
		r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 100), func(string) {})
		for range 2 {
			r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 100), func(outcome string) { outcomeCounts[outcome]++ })
		}
		r.runFor(20 * time.Millisecond)
	}
	r.client.waitForCalls()
	require.Equal(t, map[string]int{"none": 210, "insufficient_funds": 190}, outcomeCounts)
}

func TestLocalOnlyDebitIgnoresTheReserveOfAWaitingDebit(t *testing.T) {
	r := startClockRun(t, 3)
	r.depositFunds(regionEU)
	r.runFor(time.Second)
	r.setBlockedCount(regionUS, 1)
	r.startOperation(regionUS, r.formatPayment("withdraw", regionUS, 2000), func(string) {})
	r.runFor(200 * time.Millisecond)
	r.requireWrite(regionUS, pb.Reason_none, `{"withdraw": {"account_id": "us.payer", "id": "us.small", "amount": 3, "local_only": true}}`)
}
