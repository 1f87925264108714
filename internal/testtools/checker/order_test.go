package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func newWithdrawal(account AccountIndex, amount int64, isLocalOnly bool) Write {
	return Write{Kind: pb.PaymentKind_withdrawal, Account: account, Amount: amount, LocalOnly: isLocalOnly}
}

func TestRealTimeOrder(t *testing.T) {
	type step func(f fixture)
	write := func(body Write, region int, sentAt, answeredAt time.Duration, outcome Outcome) step {
		return func(f fixture) { f.recordPayment(body, newAttempt(region, sentAt, answeredAt), outcome) }
	}
	read := func(kind ReadKind, region int, sentAt, answeredAt time.Duration, balance int64) step {
		return func(f fixture) { f.RecordBalance(kind, alice, newAttempt(region, sentAt, answeredAt), balance) }
	}
	credit, slowCredit := write(newDeposit(alice, 50), us, 10, 20, Confirmed), write(newDeposit(alice, 50), us, 10, 90, Confirmed)
	debit := write(newWithdrawal(alice, 30, false), us, 30, 40, Confirmed)
	slowDebit := write(newWithdrawal(alice, 70, false), us, 10, 90, Confirmed)
	exceedSearchLimit := func(f fixture) {
		for range maxUncertainCount + 1 {
			f.recordPayment(newDeposit(alice, 1), newAttempt(us, 2, 3), Unknown)
		}
	}
	staticRights := func(f fixture) { f.options.StaticRights = true }
	localRefusal := write(newWithdrawal(alice, 50, true), us, 30, 40, RightsUnavailable)
	for _, test := range []struct {
		name     string
		steps    []step
		expected Rule
	}{
		{"credit without the later debit", []step{credit, debit, read(AccountRead, us, 5, 50, 150)}, ""},
		{"debit without the earlier credit", []step{credit, debit, read(AccountRead, us, 5, 50, 70)}, RuleReadOrder},
		{"the same on a busy account", []step{exceedSearchLimit, credit, debit, read(AccountRead, us, 5, 50, 70)}, RuleReadOrder},
		{"the same in entries", []step{credit, debit, read(EntriesRead, us, 5, 50, 70)}, RuleReadOrder},
		{"the same beside a concurrent debit", []step{slowDebit, credit, debit, read(AccountRead, us, 5, 50, 70)}, RuleReadOrder},
		{"the same in a snapshot", []step{credit, debit, read(SnapshotRead, us, 5, 50, 70)}, ""},
		{"the same in another region", []step{credit, debit, read(AccountRead, eu, 5, 50, 70)}, ""},
		{"credit without the earlier debit", []step{
			exceedSearchLimit, debit, write(newDeposit(alice, 50), us, 45, 48, Confirmed), read(AccountRead, us, 5, 50, 150),
		}, RuleReadOrder},
		{"balance of no subset", []step{slowCredit, read(AccountRead, us, 20, 30, 120)}, RuleReadOrder},
		{"stale statement", []step{credit, read(StatementRead, us, 30, 40, 100)}, RuleStatement},

		{"credit disappears", []step{slowCredit, read(AccountRead, us, 20, 30, 150), read(SnapshotRead, us, 31, 40, 100)}, RuleMonotonicRead},
		{"debit disappears", []step{slowDebit, read(SnapshotRead, eu, 20, 30, 30), read(AccountRead, eu, 31, 40, 100)}, RuleMonotonicRead},
		{"concurrent reads differ", []step{slowCredit, read(AccountRead, us, 20, 30, 150), read(AccountRead, us, 30, 40, 100)}, ""},
		{"regions differ", []step{slowCredit, read(AccountRead, us, 20, 30, 150), read(AccountRead, eu, 31, 40, 100)}, ""},
		{"credit disappears beside a concurrent debit", []step{
			slowCredit, slowDebit, read(AccountRead, us, 20, 30, 150), read(AccountRead, us, 31, 40, 100),
		}, RuleReadOrder},
		{"concurrent reads disagree on the order", []step{
			slowCredit, slowDebit, read(AccountRead, us, 20, 40, 150), read(AccountRead, us, 20, 40, 30),
		}, RuleReadOrder},

		{"refusal counts a debit without the earlier credit", []step{
			credit, debit, write(newWithdrawal(alice, 100, false), us, 5, 50, InsufficientFunds),
		}, RuleFalseRefusal},
		{"the same refusal in another region", []step{credit, debit, write(newWithdrawal(alice, 100, false), eu, 5, 50, InsufficientFunds)}, ""},
		{"refusal lacks a credit that was read", []step{
			slowCredit, read(AccountRead, us, 20, 30, 150), write(newWithdrawal(alice, 150, false), eu, 31, 50, InsufficientFunds),
		}, RuleFalseRefusal},

		{"local_only lacks a confirmed credit", []step{staticRights, credit, localRefusal}, RuleLocalRefusal},
		{"local_only after a possible push", []step{credit, localRefusal}, ""},
		{"local_only beside a concurrent credit", []step{staticRights, slowCredit, localRefusal}, ""},
		{"local_only after a credit elsewhere", []step{staticRights, write(newDeposit(alice, 50), eu, 10, 20, Confirmed), localRefusal}, ""},
		{"local_only after a possible grant", []step{
			staticRights, credit, write(newWithdrawal(alice, 500, false), eu, 35, 60, InsufficientFunds), localRefusal,
		}, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			for _, record := range test.steps {
				record(f)
			}
			if report := f.Check(); test.expected == "" {
				require.Empty(t, report.Violations)
			} else {
				require.Equal(t, []Rule{test.expected}, getRules(report), report.Violations)
			}
		})
	}
}

// Operations execute in sequence, and each is recorded with a random interval around its instant.
func TestLinearizableHistoriesHaveNoViolation(t *testing.T) {
	for seed := range uint64(500) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture()
		maxWidth, maxAmount := 1+random.Int64N(12), 1+random.Int64N(1<<random.IntN(10))
		var balance int64
		var lastWrite WriteIndex
		for now := time.Duration(100); now < 300; now++ {
			attempt := newAttempt(us, now-time.Duration(random.Int64N(maxWidth)), now+time.Duration(random.Int64N(maxWidth)))
			switch amount, action := 1+random.Int64N(maxAmount), random.IntN(4); {
			case action == 0:
				balance, lastWrite = balance+amount, f.recordPayment(newDeposit(bob, amount), attempt, Confirmed)
			case action == 1 && amount > balance:
				f.recordPayment(newWithdrawal(bob, amount, false), attempt, InsufficientFunds)
			case action == 1 && random.IntN(10) == 0:
				f.recordPayment(newWithdrawal(bob, amount, false), attempt, Unknown)
				balance -= amount * random.Int64N(2)
			case action == 1:
				balance, lastWrite = balance-amount, f.recordPayment(newWithdrawal(bob, amount, false), attempt, Confirmed)
			default:
				attempt.Token = lastWrite * WriteIndex(random.IntN(2))
				f.RecordBalance(ReadKind(random.IntN(len(readKinds))), bob, attempt, balance)
			}
		}
		require.Empty(t, f.Check().Violations, "seed %d", seed)
	}
}
