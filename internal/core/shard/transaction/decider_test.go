package transaction_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/shard/transaction"
	"woodhaven.example/escrowdb/internal/wire"
)

// deciderFixture has one transaction, whose first payer is us.a.
type deciderFixture struct {
	*transaction.Decider
	// calls describes those since the last takeCalls. requests and callbacks have each payer's last reservation or bound.
	calls     []string
	requests  map[string]*wire.Request
	callbacks map[string]func(*wire.Response)
	decision  *transaction.Decision
	refusal   pb.Reason
	// lastDeadline is that of the last call.
	lastDeadline time.Duration
}

// startDecider starts a transaction in which us.a pays up to 10, us.b the remainder, and us.c pays 1.
func startDecider(t *testing.T) *deciderFixture {
	f := startDeciderWithLegs(t, []*pb.LegOutcome{
		{From: "us.a", To: "us.x", RequestedAmount: 10, UpTo: true}, {From: "us.b", To: "us.x", RemainderOf: new(uint32(0))}, {From: "us.c", To: "us.x", RequestedAmount: 1},
	})
	require.Equal(t, []string{"RESERVE us.a 10", "RESERVE us.c 1"}, f.takeCalls())
	return f
}

func startDeciderWithLegs(t *testing.T, list []*pb.LegOutcome) *deciderFixture {
	f, turn := &deciderFixture{requests: map[string]*wire.Request{}, callbacks: map[string]func(*wire.Response){}}, shardtest.NewFixture(t, 2, 1).Turn
	f.Decider = transaction.NewDecider(transaction.DeciderOptions{
		Environment: transaction.Environment{Clock: &turn.Clock, Topology: &turn.Topology, Counters: turn.Counters, CallShard: f.recordCall},
		ProposeDecision: func(operation *call.Operation, refusal pb.Reason) bool {
			f.decision, f.refusal = f.GetDecision(operation), refusal
			return true
		},
	})
	f.StartAttempt(&call.Operation{
		Request:        &wire.Request{Account: "us.a", PaymentId: "us.t", Terms: &wire.Terms{Transaction: &pb.Transaction{Legs: list}}},
		ResolvedPayees: make([]ledger.Payee, len(legs.ListAccounts(list))),
	}, "")
	return f
}

func (f *deciderFixture) recordCall(request *wire.Request, deadline time.Duration, done func(*wire.Response)) {
	f.lastDeadline = deadline
	if f.calls = append(f.calls, fmt.Sprint(request.Operation, " ", request.Account, " ", request.Amount)); request.Operation != wire.Operation_RELEASE_RESERVATION {
		f.requests[request.Account], f.callbacks[request.Account] = request, done
	}
}

func (f *deciderFixture) takeCalls() (calls []string) {
	calls, f.calls = f.calls, nil
	return calls
}

func (f *deciderFixture) grantReservation(payerID string, amount int64, clock uint64) {
	f.callbacks[payerID](&wire.Response{Reservation: &wire.ReservationOutcome{Amount: amount, Clock: clock}})
}

// sendBounds answers the pending requests for a mark, and then those for a bound with those in bounds, or else with 0.
func (f *deciderFixture) sendBounds(bounds map[string]int64) {
	f.answerCalls(wire.Operation_GET_HISTORY_MARK, nil)
	f.answerCalls(wire.Operation_BOUND_BALANCE, bounds)
}

func (f *deciderFixture) answerCalls(operation wire.Operation, amounts map[string]int64) {
	var answers []func()
	for payerID, done := range f.callbacks {
		if f.requests[payerID].Operation == operation {
			outcome := &wire.ReservationOutcome{Amount: amounts[payerID], RecentAmount: amounts[payerID]}
			answers = append(answers, func() { done(&wire.Response{Reservation: outcome}) })
		}
	}
	for _, sendAnswer := range answers {
		sendAnswer()
	}
}

func (f *deciderFixture) advanceTime(duration time.Duration) {
	f.Now += duration
	f.SweepAttempts()
}

func TestDeciderDatesTheDecisionAfterEveryReservation(t *testing.T) {
	f := startDecider(t)
	f.grantReservation("us.c", 1, 1<<62)
	require.Nil(t, f.decision)
	f.grantReservation("us.a", 10, 5)
	require.NotNil(t, f.decision)
	require.EqualValues(t, 1<<62, f.ObservedClock)
}

// A partition heals between the two reservations. With the unreachable rights of us.a, us.b might have covered the remainder.
func TestDeciderRefusesTheRemainderOfUnreachableRightsAsUnavailable(t *testing.T) {
	for isUnreachable, expected := range map[bool]pb.Reason{false: pb.Reason_insufficient_funds, true: pb.Reason_rights_unavailable} {
		for _, delay := range []time.Duration{0, time.Second} {
			f := startDecider(t)
			f.callbacks["us.a"](&wire.Response{Reservation: &wire.ReservationOutcome{Amount: 4, RightsUnreachable: isUnreachable}})
			f.advanceTime(delay) // After a second, the attempt has released us.a.
			f.callbacks["us.b"](&wire.Response{Reason: pb.Reason_insufficient_funds})
			f.sendBounds(nil)
			require.Equal(t, expected, f.refusal, "delay %v", delay)
			require.EqualValues(t, 1, f.decision.Transaction.GetRefusedLeg())
		}
	}
}

func TestUnreachableRightsChangeOnlyTheRefusalsOfDependentPayers(t *testing.T) {
	for payerID, expected := range map[string]pb.Reason{"us.c": pb.Reason_rights_unavailable, "us.d": pb.Reason_insufficient_funds} {
		f := startDeciderWithLegs(t, []*pb.LegOutcome{
			{From: "us.a", To: "us.x", RequestedAmount: 10, UpTo: true}, {From: "us.b", To: "us.x", RemainderOf: new(uint32(0)), UpTo: true},
			{From: "us.c", To: "us.x", RemainderOf: new(uint32(1))}, {From: "us.d", To: "us.x", RequestedAmount: 1},
		})
		f.callbacks["us.a"](&wire.Response{Reservation: &wire.ReservationOutcome{Amount: 4, RightsUnreachable: true}})
		f.grantReservation("us.b", 2, 0)
		f.callbacks[payerID](&wire.Response{Reason: pb.Reason_insufficient_funds})
		f.sendBounds(nil)
		require.Equal(t, expected, f.refusal, "payer %s", payerID)
	}
}

// us.a has reserved 4 of 10, and us.b lacks the remainder.
func TestDeciderRefusesARemainderOnlyIfTheBoundsDoNotCoverIt(t *testing.T) {
	for bounds, isRefused := range map[[2]int64]bool{{4, 5}: true, {4, 6}: true, {6, 3}: true, {6, 4}: false, {10, 0}: false, {math.MaxInt64, math.MaxInt64}: false} {
		f := startDecider(t)
		f.grantReservation("us.a", 4, 0)
		f.callbacks["us.b"](&wire.Response{Reason: pb.Reason_insufficient_funds})
		f.answerCalls(wire.Operation_GET_HISTORY_MARK, nil)
		require.Equal(t, []string{
			"RESERVE us.b 6", "RELEASE_RESERVATION us.a 0", "RELEASE_RESERVATION us.c 0", "GET_HISTORY_MARK us.a 0", "BOUND_BALANCE us.a 0", "BOUND_BALANCE us.b 0",
		}, f.takeCalls())
		if f.sendBounds(map[string]int64{"us.a": bounds[0], "us.b": bounds[1]}); isRefused {
			require.Equal(t, pb.Reason_insufficient_funds, f.refusal, "bounds %v", bounds)
		} else {
			require.Equal(t, []string{"RESERVE us.a 10", "RESERVE us.c 1"}, f.takeCalls(), "bounds %v", bounds)
		}
	}
}

func TestDeciderRecomputesARemainderAfterAYield(t *testing.T) {
	f := startDecider(t)
	f.grantReservation("us.a", 10, 0)
	firstID := f.requests["us.a"].Terms.Reservation.Id
	require.True(t, f.IsActive(firstID))
	f.advanceTime(time.Second)
	require.Equal(t, []string{"RELEASE_RESERVATION us.a 0"}, f.takeCalls())
	require.False(t, f.IsActive(firstID))

	f.grantReservation("us.c", 1, 0)
	f.grantReservation("us.a", 4, 0)
	require.Equal(t, []string{"RESERVE us.a 10", "RESERVE us.b 6"}, f.takeCalls())
	f.grantReservation("us.b", 6, 0)
	_, sum := legs.ListPayees(f.decision.Transaction.Legs, "us.b")
	require.EqualValues(t, 6, sum)
}

func TestDeciderKeepsItsReservationsWhileAnswersArrive(t *testing.T) {
	f := startDecider(t)
	for _, payerID := range []string{"us.c", "us.a", "us.b"} {
		f.advanceTime(399 * time.Millisecond)
		f.grantReservation(payerID, map[string]int64{"us.a": 4, "us.b": 6, "us.c": 1}[payerID], 0)
	}
	require.Equal(t, []string{"RESERVE us.b 6"}, f.takeCalls())
	require.EqualValues(t, 2*399, f.requests["us.b"].Terms.Reservation.AgeMs)
	require.NotNil(t, f.decision)
}

func TestDeciderOutlastsItsCallerOnlyAfterAWaitForAnotherRegion(t *testing.T) {
	for _, crossRegion := range []bool{false, true} {
		f := startDecider(t)
		f.advanceTime(time.Second)
		f.callbacks["us.a"](&wire.Response{CrossRegion: crossRegion, Reservation: &wire.ReservationOutcome{Amount: 4}})
		require.Equal(t, []string{"RESERVE us.b 6"}, f.takeCalls())
		require.Equal(t, crossRegion, f.lastDeadline > f.Now)
	}
}
