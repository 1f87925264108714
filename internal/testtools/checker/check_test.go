package checker

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	us, eu, ap                 = 0, 1, 2
	alice, bob, euros, missing = AccountIndex(0), AccountIndex(1), AccountIndex(2), AccountIndex(3)
)

var testRegions = []string{"us", "eu", "ap"}

func getTestAccountID(account AccountIndex) string { return fmt.Sprintf("us.a%d", account) }

// fixture has alice with 100 USD, bob with 0 USD and euros with 0 EUR, all open at time 1.
type fixture struct{ *Checker }

func newFixture() fixture {
	f := fixture{New(Options{Regions: testRegions, GetAccountID: getTestAccountID, DeadlineSlack: 5, Exclusive: true})}
	for _, write := range []Write{{Account: alice, Amount: 100, Currency: "USD"}, {Account: bob, Currency: "USD"}, {Account: euros, Currency: "EUR"}} {
		write.Kind, write.ID = pb.PaymentKind_opening, getTestAccountID(write.Account)
		f.RecordAnswer(f.RecordWrite(write, 0), newAttempt(us, 0, 1), Confirmed)
	}
	return f
}

func newAttempt(region int, sentAt, answeredAt time.Duration) Attempt {
	return Attempt{Region: region, SentAt: sentAt, AnsweredAt: answeredAt}
}

func newTransfer(payer, payee AccountIndex, amount int64) Write {
	return Write{Kind: pb.PaymentKind_transfer, Account: payer, Payee: payee, Amount: amount}
}

func newDeposit(account AccountIndex, amount int64) Write {
	return Write{Kind: pb.PaymentKind_deposit, Account: account, Amount: amount}
}

func newState(balance int64) *pb.Account {
	text := strconv.FormatInt(balance, 10)
	return &pb.Account{Balance: text, Available: text, Held: "0", Rights: map[string]string{"us": text}}
}

// recordPayment records a write with the ID <region>.p<index>, and one attempt.
func (f fixture) recordPayment(write Write, attempt Attempt, outcome Outcome) WriteIndex {
	write.ID = fmt.Sprintf("%s.p%d", testRegions[attempt.Region], f.writes.length+1)
	index := f.RecordWrite(write, attempt.SentAt)
	f.RecordAnswer(index, attempt, outcome)
	return index
}

// recordSumAfterAdvance records an advance of 5 to account, and only the sum of a snapshot of alice and bob.
func (f fixture) recordSumAfterAdvance(account AccountIndex, restoreTime time.Duration, sum int64) {
	f.DeclareAccountSet([]AccountIndex{alice, bob})
	f.RecordAdvance(getTestAccountID(account), 5, restoreTime)
	f.accountSets[0].sums = append(f.accountSets[0].sums, newReadRecord(SnapshotRead, 0, newAttempt(1, time.Minute, time.Minute), sum))
}

func getRules(report Report) []Rule {
	var rules []Rule
	for _, violation := range report.Violations {
		if len(rules) == 0 || rules[len(rules)-1] != violation.Rule {
			rules = append(rules, violation.Rule)
		}
	}
	return rules
}

// Every case starts from the fixture and one transfer of 30 from alice to bob, confirmed in us from time 10 to 20.
func TestCheck(t *testing.T) {
	const paid = WriteIndex(4)
	later := newAttempt(us, 30, 40)
	laterInEU := newAttempt(eu, 30, 40)
	withToken := Attempt{Region: eu, SentAt: 30, AnsweredAt: 40, Token: paid}
	credit := &pb.Entry{PaymentId: "us.p4", Counterparty: "us.a0", Amount: 30, Kind: pb.PaymentKind_transfer}
	pair := []AccountIndex{alice, bob}
	cases := []struct {
		name     string
		record   func(f fixture)
		expected Rule
	}{
		{"same outcome on retry", func(f fixture) { f.RecordAnswer(paid, laterInEU, Confirmed) }, ""},
		{"second outcome", func(f fixture) { f.RecordAnswer(paid, laterInEU, InsufficientFunds) }, RuleSingleOutcome},
		{"second outcome in lookup", func(f fixture) { f.RecordLookup(paid, later, RightsUnavailable) }, RuleSingleOutcome},
		{"lookup not found", func(f fixture) { f.RecordLookup(paid, laterInEU, NotFound) }, RuleFalseNotFound},
		{"concurrent lookup not found", func(f fixture) { f.RecordLookup(paid, newAttempt(us, 15, 30), NotFound) }, ""},
		{"conflict for same body", func(f fixture) { f.RecordAnswer(paid, later, Conflict) }, RuleConflict},
		{"changed body conflicts", func(f fixture) { f.RecordChangedBody(paid, later, Conflict) }, ""},
		{"changed body confirmed", func(f fixture) { f.RecordChangedBody(paid, later, Confirmed) }, RuleConflict},
		{"invalid answer", func(f fixture) { f.RecordAnswer(paid, later, Invalid) }, RuleValidAnswer},
		{"answer within slack", func(f fixture) { f.RecordAnswer(paid, Attempt{AnsweredAt: 15, Timeout: 10}, Unknown) }, ""},
		{"late answer", func(f fixture) { f.RecordAnswer(paid, Attempt{AnsweredAt: 16, Timeout: 10}, Unknown) }, RuleDeadline},
		{"answer delayed by client", func(f fixture) { f.RecordAnswer(paid, Attempt{AnsweredAt: 18, Timeout: 10, ClientDelay: 3}, Unknown) }, ""},
		{"late despite client delay", func(f fixture) { f.RecordAnswer(paid, Attempt{AnsweredAt: 19, Timeout: 10, ClientDelay: 3}, Unknown) }, RuleDeadline},

		{"exact balance spent", func(f fixture) { f.recordPayment(newTransfer(alice, bob, 70), laterInEU, Confirmed) }, ""},
		{"overdraft", func(f fixture) { f.recordPayment(newTransfer(alice, bob, 71), laterInEU, Confirmed) }, RuleOverdraft},
		{"overdraft repaid later", func(f fixture) {
			f.recordPayment(newTransfer(alice, bob, 71), later, Confirmed)
			f.recordPayment(newDeposit(alice, 500), newAttempt(us, 41, 50), Confirmed)
		}, RuleOverdraft},
		{"debit funded by unknown credit", func(f fixture) {
			f.recordPayment(newDeposit(alice, 1), later, Unknown)
			f.recordPayment(newTransfer(alice, bob, 71), later, Confirmed)
		}, ""},
		{"debit funded by refused credit", func(f fixture) {
			f.recordPayment(newTransfer(bob, alice, 31), later, InsufficientFunds)
			f.recordPayment(newTransfer(alice, missing, 1), later, AccountNotFound)
			f.recordPayment(Write{Kind: pb.PaymentKind_withdrawal, Account: alice, Amount: 71}, later, Confirmed)
		}, RuleOverdraft},

		{"stale payer", func(f fixture) { f.RecordRead(alice, later, newState(100)) }, RuleReadBounds},
		{"stale payee", func(f fixture) { f.RecordRead(bob, later, newState(0)) }, RuleReadBounds},
		{"concurrent stale read", func(f fixture) { f.RecordRead(bob, newAttempt(us, 20, 30), newState(0)) }, ""},
		{"read from the future", func(f fixture) { f.RecordRead(bob, newAttempt(us, 5, 9), newState(30)) }, RuleReadBounds},
		{"credit applied twice", func(f fixture) { f.RecordRead(bob, laterInEU, newState(60)) }, RuleReadBounds},
		{"pending credit allowed", func(f fixture) { f.RecordPendingCreditsRead(bob, later, newState(0)) }, ""},
		{"pending debit", func(f fixture) { f.RecordPendingCreditsRead(alice, later, newState(100)) }, RuleReadBounds},
		{"pending credits above the sent credits", func(f fixture) { f.RecordPendingCreditsRead(bob, later, newState(31)) }, RuleReadBounds},
		{"pending deposit", func(f fixture) {
			f.recordPayment(newDeposit(bob, 5), newAttempt(us, 21, 22), Confirmed)
			f.RecordPendingCreditsRead(bob, later, newState(0))
		}, RuleReadBounds},
		{"observed credit is pending again", func(f fixture) {
			f.RecordRead(bob, newAttempt(us, 21, 22), newState(30))
			f.RecordPendingCreditsRead(bob, later, newState(0))
		}, RuleMonotonicRead},
		{"stale payee after a pending credit", func(f fixture) {
			f.RecordPendingCreditsRead(bob, newAttempt(us, 21, 22), newState(0))
			f.RecordRead(bob, later, newState(0))
		}, RuleReadBounds},
		{"stale read elsewhere", func(f fixture) { f.RecordRead(bob, laterInEU, newState(0)) }, ""},
		{"stale read with token", func(f fixture) { f.RecordRead(bob, withToken, newState(0)) }, RuleReadBounds},
		{"stale read after retry elsewhere", func(f fixture) {
			f.RecordAnswer(paid, newAttempt(eu, 21, 22), Confirmed)
			f.RecordRead(bob, laterInEU, newState(0))
		}, RuleReadBounds},
		{"token and retry count once", func(f fixture) {
			f.RecordAnswer(paid, newAttempt(eu, 21, 22), Confirmed)
			f.RecordRead(bob, withToken, newState(30))
		}, ""},
		{"stale second payee", func(f fixture) {
			f.recordPayment(Write{Kind: pb.PaymentKind_transfer, Account: bob, Amount: 5, Legs: []Leg{{alice, 5}}}, later, Confirmed)
			f.RecordRead(alice, newAttempt(us, 50, 60), newState(70))
		}, RuleReadBounds},
		{"negative share", func(f fixture) {
			state := newState(70)
			state.Rights = map[string]string{"us": "71", "ap": "-1"}
			f.RecordRead(alice, later, state)
		}, RuleNegative},
		{"shares exceed balance", func(f fixture) {
			state := newState(70)
			state.Rights["eu"] = "1"
			f.RecordRead(alice, later, state)
		}, RuleConservation},
		{"open account not found", func(f fixture) { f.RecordReadError(alice, laterInEU, NotFound) }, RuleFalseNotFound},
		{"missing account not found", func(f fixture) { f.RecordReadError(missing, later, NotFound) }, ""},

		{"whole transfer in snapshot", func(f fixture) {
			f.DeclareAccountSet(pair)
			f.RecordSnapshot(pair, laterInEU, []*pb.Account{newState(70), newState(30)})
		}, ""},
		{"half a transfer in snapshot", func(f fixture) {
			f.DeclareAccountSet(pair)
			f.RecordSnapshot(pair, laterInEU, []*pb.Account{newState(70), newState(0)})
		}, RuleConservation},
		{"advance in snapshot", func(f fixture) { f.recordSumAfterAdvance(alice, 0, 105) }, ""},
		{"more than the advance in snapshot", func(f fixture) { f.recordSumAfterAdvance(alice, 0, 106) }, RuleConservation},
		{"loss despite an advance", func(f fixture) { f.recordSumAfterAdvance(alice, 0, 99) }, RuleConservation},
		{"advance of another account in snapshot", func(f fixture) { f.recordSumAfterAdvance(missing, 0, 105) }, RuleConservation},
		{"advance in snapshot before its restore", func(f fixture) { f.recordSumAfterAdvance(alice, time.Hour, 105) }, RuleConservation},
		{"short snapshot", func(f fixture) { f.RecordSnapshot(pair, later, nil) }, RuleValidAnswer},
		{"unbalanced audit", func(f fixture) {
			f.RecordAudit(laterInEU, &pb.Audit{Totals: []*pb.CurrencyTotal{{BalanceSum: "70", NetInflow: "100"}}})
		}, RuleConservation},
		{"stale audit", func(f fixture) { f.RecordAudit(later, &pb.Audit{}) }, RuleAuditCount},

		{"complete entries", func(f fixture) { f.RecordEntries(bob, later, []*pb.Entry{credit}) }, ""},
		{"stale entries elsewhere", func(f fixture) { f.RecordEntries(bob, laterInEU, nil) }, ""},
		{"missing entry", func(f fixture) { f.RecordEntries(bob, later, nil) }, RuleHistory},
		{"missing entry with token", func(f fixture) { f.RecordEntries(bob, withToken, nil) }, RuleHistory},
		{"duplicate entry", func(f fixture) { f.RecordEntries(bob, later, []*pb.Entry{credit, credit}) }, RuleHistory},
		{"invented entry", func(f fixture) { f.RecordEntries(bob, later, []*pb.Entry{credit, {PaymentId: "us.x", Amount: 1}}) }, RuleHistory},
		{"refused entry", func(f fixture) {
			f.recordPayment(newTransfer(bob, alice, 31), later, InsufficientFunds)
			f.RecordEntries(bob, later, []*pb.Entry{credit, {PaymentId: "us.p5", Amount: -31, Kind: pb.PaymentKind_transfer}})
		}, RuleHistory},

		{"false insufficient_funds", func(f fixture) {
			f.recordPayment(newTransfer(bob, alice, 30), laterInEU,
				InsufficientFunds)
		}, RuleFalseRefusal},
		{"insufficient_funds with concurrent debit", func(f fixture) {
			f.recordPayment(newTransfer(bob, alice, 30), laterInEU, InsufficientFunds)
			f.recordPayment(newTransfer(bob, alice, 1), newAttempt(ap, 39, 90), Unknown)
		}, ""},
		{"false account_not_found", func(f fixture) {
			f.recordPayment(newTransfer(alice, bob, 1), later,
				AccountNotFound)
		}, RuleFalseRefusal},
		{"false currency_mismatch", func(f fixture) {
			f.recordPayment(newTransfer(alice, bob, 1), later,
				CurrencyMismatch)
		}, RuleFalseRefusal},
		{"true currency_mismatch", func(f fixture) { f.recordPayment(newTransfer(alice, euros, 1), later, CurrencyMismatch) }, ""},
		{"confirmed across currencies", func(f fixture) { f.recordPayment(newTransfer(alice, euros, 1), later, Confirmed) }, RuleValidAnswer},
		{"confirmed to missing payee", func(f fixture) {
			f.recordPayment(newTransfer(alice, missing, 1), later,
				Confirmed)
		}, RuleValidAnswer},
		{"refused deposit", func(f fixture) { f.recordPayment(newDeposit(alice, 1), later, RightsUnavailable) }, RuleFalseRefusal},
		{"rights_unavailable on healthy links", func(f fixture) {
			f.RecordHealthyPeriod(0, 100)
			f.recordPayment(newTransfer(alice, bob, 70), laterInEU, RightsUnavailable)
		}, RuleLiveness},
		{"rights_unavailable with local_only", func(f fixture) {
			f.RecordHealthyPeriod(0, 100)
			write := newTransfer(alice, bob, 70)
			write.LocalOnly = true
			f.recordPayment(write, laterInEU, RightsUnavailable)
		}, ""},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture()
			require.Equal(t, paid, f.recordPayment(newTransfer(alice, bob, 30), newAttempt(us, 10, 20), Confirmed))
			testCase.record(f)
			report := f.Check()
			if testCase.expected == "" {
				require.Empty(t, report.Violations)
			} else {
				require.Equal(t, []Rule{testCase.expected}, getRules(report), report.Violations)
			}
			require.Equal(t, report, f.Check())
		})
	}
}

func TestClassification(t *testing.T) {
	f := newFixture()
	f.RecordHealthyPeriod(0, 35)
	attempt := newAttempt(eu, 30, 40)
	expected := map[WriteIndex]Class{
		f.recordPayment(newTransfer(alice, bob, 10), attempt, Confirmed):         ClassConfirmed,
		f.recordPayment(newTransfer(alice, bob, 10), attempt, Unknown):           ClassUnknown,
		f.recordPayment(newTransfer(alice, bob, 80), attempt, RightsUnavailable): ClassFalseRefusal,
		f.recordPayment(newTransfer(alice, bob, 81), attempt, RightsUnavailable): ClassJustifiedRefusal,
	}
	require.Equal(t, Report{
		ViolationCountByRule: map[Rule]int{}, ConfirmedCount: 1, UnknownCount: 1, FalseRefusalCount: 1, JustifiedRefusalCount: 1}, f.Check())
	for index, class := range expected {
		require.Equal(t, class, f.GetClass(index))
	}
}

func TestRecordSizes(t *testing.T) {
	require.EqualValues(t, 48, unsafe.Sizeof(writeRecord{}))
	require.EqualValues(t, 40, unsafe.Sizeof(readRecord{}))
}

// BenchmarkRecordAndCheck costs one transfer and one read per iteration. Half of the transfers pay one account.
func BenchmarkRecordAndCheck(b *testing.B) {
	const accountCount, openingBalance = 1_000_000, 1 << 40
	c := New(Options{Regions: testRegions, GetAccountID: getTestAccountID})
	for account := range AccountIndex(accountCount) {
		write := Write{Kind: pb.PaymentKind_opening, ID: "us.a", Account: account, Amount: openingBalance, Currency: "USD"}
		c.RecordAnswer(c.RecordWrite(write, 0), newAttempt(us, 0, 1), Confirmed)
	}
	random, state := rand.New(rand.NewPCG(1, 1)), newState(openingBalance)
	b.ResetTimer()
	for iteration := range b.N {
		now := time.Duration(iteration + 2)
		write := newTransfer(AccountIndex(1+random.IntN(accountCount-1)), 0, 1)
		write.ID = "us.p"
		if iteration%2 == 0 {
			write.Payee = write.Account - 1
		}
		c.RecordAnswer(c.RecordWrite(write, now), newAttempt(us, now, now+time.Duration(random.IntN(1000))), Confirmed)
		c.RecordRead(write.Payee, newAttempt(eu, now, now+500), state)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N), "record-ns/op")
	require.Zero(b, c.Check().ViolationCount)
}
