package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Alice has 100. At 1 s, us confirms a deposit of 50 to her, at 5 s a transfer of 30 from her to bob, and at 5.1 s one of 7.
func TestSessionReads(t *testing.T) {
	const deposit, firstTransfer, secondTransfer = WriteIndex(4), WriteIndex(5), WriteIndex(6)
	type read struct {
		account AccountIndex
		region  int
		at      time.Duration
		token   WriteIndex
		balance int64
		// A session read continues the previous one. A linearizable one starts a new session.
		isLinearizable bool
	}
	const soon, late = 5200 * time.Millisecond, 7 * time.Second
	for name, test := range map[string]struct {
		reads    []read
		isBusy   bool
		expected Rule
	}{
		"recent debits may be missing":    {reads: []read{{account: alice, at: soon, balance: 150}}},
		"old deposit is missing":          {reads: []read{{account: alice, at: soon, balance: 100}}, expected: RuleSessionLag},
		"old debits are missing":          {reads: []read{{account: alice, at: late, balance: 150}}, expected: RuleSessionLag},
		"another region may lack them":    {reads: []read{{account: alice, region: eu, at: late, balance: 100}}},
		"balance of no subset":            {reads: []read{{account: alice, at: soon, balance: 149}}, expected: RuleSessionLag},
		"debit before it was sent":        {reads: []read{{account: alice, at: 3 * time.Second, balance: 120}}, expected: RuleSessionLag},
		"old credit may be in flight":     {reads: []read{{account: bob, at: late}}},
		"unless a read has shown it":      {reads: []read{{account: bob, at: soon, balance: 37, isLinearizable: true}, {account: bob, at: late}}, expected: RuleSessionLag},
		"payer has its token":             {reads: []read{{account: alice, at: soon, token: firstTransfer, balance: 120}}},
		"payer lacks its token":           {reads: []read{{account: alice, at: soon, token: firstTransfer, balance: 150}}, expected: RuleSessionToken},
		"the same on a busy account":      {reads: []read{{account: alice, at: soon, token: firstTransfer, balance: 150}}, isBusy: true, expected: RuleSessionToken},
		"payee has only the other credit": {reads: []read{{account: bob, at: soon, token: secondTransfer, balance: 30}}, expected: RuleSessionToken},
		"another region lacks the token":  {reads: []read{{account: alice, region: eu, at: late, token: deposit, balance: 100}}, expected: RuleSessionToken},
		"session advances":                {reads: []read{{account: bob, at: soon, balance: 30}, {account: bob, at: soon + 10, balance: 37}}},
		"session goes back":               {reads: []read{{account: bob, at: soon, balance: 7}, {account: bob, at: soon + 10, balance: 30}}, expected: RuleSessionMonotonic},
		"the same in another region":      {reads: []read{{account: bob, at: soon, balance: 30}, {account: bob, region: eu, at: late}}, expected: RuleSessionMonotonic},
		"the same with many in flight": {
			reads: []read{{account: alice, at: soon, balance: 120}, {account: alice, at: soon + 10, balance: 150}}, isBusy: true, expected: RuleSessionMonotonic,
		},
	} {
		f := newFixture()
		f.recordPayment(newDeposit(alice, 50), newAttempt(us, time.Second-10, time.Second), Confirmed)
		f.recordPayment(newTransfer(alice, bob, 30), newAttempt(us, 5*time.Second-10, 5*time.Second), Confirmed)
		f.recordPayment(newTransfer(alice, bob, 7), newAttempt(us, 5100*time.Millisecond-10, 5100*time.Millisecond), Confirmed)
		for count := 0; test.isBusy && count <= maxUncertainCount; count++ {
			f.recordPayment(newDeposit(alice, 1), newAttempt(us, 2, 3), Unknown)
		}
		var previous ReadIndex
		for _, next := range test.reads {
			attempt, state := Attempt{Region: next.region, SentAt: next.at, AnsweredAt: next.at + 5, Token: next.token}, newState(next.balance)
			if state.ConsistencyToken = new("token"); next.isLinearizable {
				f.RecordRead(next.account, attempt, state)
			} else {
				previous = f.RecordSessionRead(next.account, attempt, previous, state)
			}
		}
		if report := f.Check(); test.expected == "" {
			require.Empty(t, report.Violations, name)
		} else {
			require.Equal(t, []Rule{test.expected}, getRules(report), name)
		}
	}
}
