package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// In each case, alice has 100 and pays up to 120 to a shop, and bob has 50 and pays the remainder.
func TestCheckTransaction(t *testing.T) {
	const shop = AccountIndex(3)
	newAnswer := func(amounts ...int64) *pb.Transaction {
		answer := new(pb.Transaction)
		for index, amount := range amounts {
			answer.Legs = append(answer.Legs, &pb.LegOutcome{From: getTestAccountID(AccountIndex(index)), To: getTestAccountID(shop), Amount: amount})
		}
		return answer
	}
	refusal := newAnswer(0, 0)
	refusal.RefusedLeg = new(uint32(0))
	for name, test := range map[string]struct {
		outcome      Outcome
		answers      []*pb.Transaction
		bobsBalance  int64
		expectedRule Rule
	}{
		"correct, and retried":        {Confirmed, []*pb.Transaction{newAnswer(100, 20), newAnswer(100, 20)}, 30, ""},
		"retry with other amounts":    {Confirmed, []*pb.Transaction{newAnswer(100, 20), newAnswer(99, 21)}, 30, RuleTransaction},
		"wrong remainder":             {Confirmed, []*pb.Transaction{newAnswer(100, 19)}, 31, RuleTransaction},
		"shortfall despite funds":     {Confirmed, []*pb.Transaction{newAnswer(90, 30)}, 20, RuleTransaction},
		"more than the balance":       {Confirmed, []*pb.Transaction{newAnswer(101, 19)}, 31, RuleOverdraft},
		"second payer is not debited": {Confirmed, []*pb.Transaction{newAnswer(100, 20)}, 50, RuleReadBounds},
		"refusal without a leg":       {AccountFrozen, []*pb.Transaction{newAnswer(0, 0)}, 50, RuleTransaction},
		"refusal of a leg with up_to": {InsufficientFunds, []*pb.Transaction{refusal}, 50, RuleFalseRefusal},
	} {
		f, attempt := newFixture(), newAttempt(us, 10, 20)
		f.RecordAnswer(f.RecordWrite(Write{Kind: pb.PaymentKind_opening, ID: getTestAccountID(shop), Account: shop, Currency: "USD"}, 0), newAttempt(us, 0, 1), Confirmed)
		f.recordPayment(newDeposit(bob, 50), newAttempt(us, 2, 3), Confirmed)
		index := f.RecordWrite(NewTransaction("us.t",
			TransactionLeg{From: alice, To: shop, Amount: 120, UpTo: true}, TransactionLeg{From: bob, To: shop, RemainderOf: 1}), attempt.SentAt)
		for _, answer := range test.answers {
			f.RecordLegs(index, test.outcome, answer)
			f.RecordAnswer(index, attempt, test.outcome)
		}
		f.RecordRead(bob, newAttempt(us, 30, 40), newState(test.bobsBalance))
		if report := f.Check(); test.expectedRule == "" {
			require.Empty(t, report.Violations, name)
		} else {
			require.Contains(t, getRules(report), test.expectedRule, name)
		}
	}
}

// In each case, alice has 100, and her leg with up_to of 120 is refused with rights_unavailable.
func TestCheckUnreachableRightsOfALegWithUpTo(t *testing.T) {
	const shop = AccountIndex(3)
	for name, test := range map[string]struct {
		hasRemainder, isHealthy, isLocalOnly bool
		expectedRule                         Rule
	}{
		"remainder in a partition":   {hasRemainder: true},
		"remainder on healthy links": {hasRemainder: true, isHealthy: true, expectedRule: RuleLiveness},
		"remainder with local_only":  {hasRemainder: true, isLocalOnly: true, expectedRule: RuleTransaction},
		"sweep in a partition":       {expectedRule: RuleTransaction},
		"sweep on healthy links":     {isHealthy: true, expectedRule: RuleTransaction},
	} {
		f, attempt := newFixture(), newAttempt(us, 10, 20)
		f.RecordAnswer(f.RecordWrite(Write{Kind: pb.PaymentKind_opening, ID: getTestAccountID(shop), Account: shop, Currency: "USD"}, 0), newAttempt(us, 0, 1), Confirmed)
		legs, answer := []TransactionLeg{{From: alice, To: shop, Amount: 120, UpTo: true}}, &pb.Transaction{RefusedLeg: new(uint32(0))}
		if test.hasRemainder {
			legs = append(legs, TransactionLeg{From: bob, To: shop, RemainderOf: 1})
		}
		for _, leg := range legs {
			answer.Legs = append(answer.Legs, &pb.LegOutcome{From: getTestAccountID(leg.From), To: getTestAccountID(leg.To)})
		}
		if test.isHealthy {
			f.RecordHealthyPeriod(0, attempt.AnsweredAt)
		}
		write := NewTransaction("us.t", legs...)
		write.LocalOnly = test.isLocalOnly
		index := f.RecordWrite(write, attempt.SentAt)
		f.RecordLegs(index, RightsUnavailable, answer)
		f.RecordAnswer(index, attempt, RightsUnavailable)
		if report := f.Check(); test.expectedRule == "" {
			require.Empty(t, report.Violations, name)
		} else {
			require.Contains(t, getRules(report), test.expectedRule, name)
		}
	}
}
