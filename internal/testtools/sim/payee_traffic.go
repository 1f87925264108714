package sim

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	funderAccountCount = 6
	payeeAccountCount  = 36
	funderBalance      = 1_000_000_000
	// One in staticRightsInterval seeds can check local_only refusals.
	staticRightsInterval = 4
)

// useStaticRights selects, for some seeds, a policy that moves no rights by itself. It reports whether it did.
func (s *simulation) useStaticRights() bool {
	if s.options.Workload != nil || s.options.Seed%staticRightsInterval != 0 || s.isRetiring() {
		return false
	}
	s.scenario.tuning.RightsPolicy = config.RightsEven
	return true
}

// sendPayeeBurst overlaps credits and reads of one payee in its home region. The bursts of one payee rarely overlap, so the
// checker can tell which payments each read includes.
func (t *randomTraffic) sendPayeeBurst() {
	random, client, payee := t.s.random, t.s.client, t.drawAccount(t.payees)
	length := drawLogUniform(random, 10*time.Millisecond, 200*time.Millisecond)
	for range 1 + random.IntN(4) {
		client.scheduleLoad(random.drawUniform(length), func() { t.sendCredit(payee) })
		for range random.IntN(4) {
			client.scheduleLoad(random.drawUniform(2*length), func() { t.readPayee(payee, t.s.getOwner(t.accountIDs[payee])) })
		}
	}
	client.scheduleLoad(random.drawUniform(2*length), func() { t.startSession(payee, t.s.getOwner(t.accountIDs[payee]), nil) })
	client.scheduleArrival(random.drawUniform(60*time.Millisecond), t.sendPayeeBurst)
}

// sendCredit pays payee by a transfer, as the second payee of a transfer, or by a capture.
func (t *randomTraffic) sendCredit(payee checker.AccountIndex) {
	home, other := t.s.getOwner(t.accountIDs[payee]), t.drawAccount(t.funders)
	credit := checker.Write{
		Kind: pb.PaymentKind_transfer, ID: t.s.mintOrderedID(home), Account: t.drawAccount(t.funders), Payee: payee, Amount: t.drawAmount(),
	}
	amount := credit.Amount
	react := func(sent *payment, region int) {
		if t.s.random.drawChance(0.5) {
			t.startSession(payee, region, sent)
		}
		t.readPayee(payee, drawElement(t.s.random, home, region))
		t.spendCredit(payee, amount)
	}
	switch draw := t.s.random.IntN(100); {
	case draw < 15:
		t.sendWithDuplicates(checker.NewHold(credit.ID, credit.Account, payee, amount, time.Hour), func(hold *payment, _ int) {
			t.sendWithDuplicates(hold.NewFollowUp(hold.index, pb.PaymentKind_capture, t.s.mintOrderedID(home), amount), react)
		})
		return
	case draw < 30 && other != credit.Account:
		credit.Legs, credit.Amount = []checker.Leg{{Payee: other, Amount: 1}, {Payee: payee, Amount: amount}}, amount+1
	}
	t.sendWithDuplicates(credit, react)
}

// sendWithDuplicates sometimes forwards write, or races it with a duplicate or a lookup. It calls confirmed at the
// first confirmation during the load.
func (t *randomTraffic) sendWithDuplicates(write checker.Write, confirmed func(sent *payment, region int)) {
	s, isReported := t.s, false
	sent := s.client.recordPayment(write)
	send := func(isLookup bool) {
		region := s.getOwner(write.ID)
		if s.random.drawChance(0.1) {
			region = t.drawRegion()
		}
		handleOutcome := func(outcome checker.Outcome) {
			if outcome == checker.Confirmed && !isReported && s.client.isLoading {
				isReported = true
				confirmed(sent, region)
			}
		}
		if isLookup {
			t.lookUpPayment(sent, region, handleOutcome)
		} else {
			s.client.sendPayment(sent, region, server.DefaultTimeout, handleOutcome)
		}
	}
	if send(false); s.random.drawChance(0.3) {
		s.client.scheduleLoad(drawLogUniform(s.random, time.Millisecond, 50*time.Millisecond), func() { send(s.random.drawChance(0.4)) })
	}
}

// spendCredit sends a debit that a confirmed credit of amount covers.
func (t *randomTraffic) spendCredit(payee checker.AccountIndex, amount int64) {
	random, region := t.s.random, t.s.getOwner(t.accountIDs[payee])
	// A third of the payees never borrow, as checker.RuleLocalRefusal requires.
	debit := checker.Write{Kind: pb.PaymentKind_withdrawal, Account: payee, Amount: workload.GetSpendAmount(amount), LocalOnly: payee%3 == 0}
	if !debit.LocalOnly && payee%2 == 0 {
		region = t.drawRegion()
	}
	if debit.ID = t.s.mintOrderedID(region); random.drawChance(0.3) {
		debit.Kind, debit.Payee = pb.PaymentKind_transfer, t.drawAccount(t.funders)
	}
	t.sendWithDuplicates(debit, func(sent *payment, region int) {
		if t.s.counters["sim_spent_credits"]++; random.drawChance(0.5) {
			t.startSession(payee, region, sent)
		}
	})
}

// getPayeeBalance returns an opening balance. With one, a debit can commit before the credit that it follows.
func getPayeeBalance(payee checker.AccountIndex) int64 {
	if payee%3 == 1 {
		return 2 * typicalAmount
	}
	return 0
}

func (t *randomTraffic) readPayee(payee checker.AccountIndex, region int) {
	kind := drawElement(t.s.random, workload.AccountRead, workload.AccountRead, workload.AccountRead,
		workload.SnapshotRead, workload.EntriesRead, workload.StatementRead)
	t.s.client.readBalance(kind, region, payee, t.accountIDs[payee])
}

// readBalance reads an account without a token.
func (c *client) readBalance(kind workload.ReadKind, region int, account checker.AccountIndex, accountID string) {
	switch from := (reader{region: region}); kind {
	case workload.NoRead:
	case workload.AccountRead:
		c.readAccount(from, account, accountID)
	case workload.SnapshotRead:
		c.readSnapshot(from, []checker.AccountIndex{account}, []string{accountID})
	case workload.EntriesRead:
		c.listEntries(from, account, accountID, server.MaxPageSize)
	case workload.StatementRead:
		converter, request := c.s.regions[region].converter, new(wire.Request)
		requireValid(converter.ConvertGetStatement(&pb.GetStatementRequest{AccountId: accountID, PageSize: 1}, request))
		c.sendRead(from, account, request, func(attempt checker.Attempt, response *wire.Response) {
			c.s.checker.RecordClosingBalance(account, attempt, converter.RenderStatement(request, response))
		})
	}
}
