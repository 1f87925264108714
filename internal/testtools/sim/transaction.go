package sim

import (
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// exchangeAccountCount accounts have only transactions of two equal legs, one from the first half to the second, and one back. The sum of the
// first half is therefore constant in every snapshot, unless one has a leg without the other.
const exchangeAccountCount = 8

// sweepAmount exceeds every balance.
const sweepAmount = 1 << 40

func (t *randomTraffic) splitExchangeAccounts() (first, second accountRange) {
	middle := (t.exchange.start + t.exchange.end) / 2
	return accountRange{t.exchange.start, middle}, accountRange{middle, t.exchange.end}
}

func (r accountRange) listAccounts() (accounts []checker.AccountIndex) {
	for account := r.start; account < r.end; account++ {
		accounts = append(accounts, account)
	}
	return accounts
}

func (r accountRange) getSuffix(count checker.AccountIndex) accountRange {
	return accountRange{r.end - count, r.end}
}

// sendTransactionProbe sends a transaction, or a snapshot of the exchange accounts. Before the upgrade, a few are sent for their error.
func (t *randomTraffic) sendTransactionProbe() {
	random := t.s.random
	if t.s.cluster.GetClusterVersion() < version.V6 && !random.drawChance(0.1) {
		return
	}
	first, second := t.splitExchangeAccounts()
	switch draw := random.IntN(100); {
	case draw < 25:
		t.s.client.readSnapshot(reader{region: t.drawRegion()}, first.listAccounts(), t.accountIDs[first.start:first.end])
	case draw < 45:
		amount := t.drawAmount()
		t.sendTransaction([]checker.TransactionLeg{
			{From: t.drawAccount(first), To: t.drawAccount(second), Amount: amount}, {From: t.drawAccount(second), To: t.drawAccount(first), Amount: amount},
		})
	case draw < 47:
		account := t.drawAccount(t.card.getSuffix(2))
		freeze := t.sendRestrictionDuringTransaction(checker.Write{Kind: pb.PaymentKind_freeze, Account: account})
		t.s.client.scheduleLoad(time.Second, func() {
			t.sendPayment(checker.Write{Kind: pb.PaymentKind_unfreeze, Account: account, Terms: &checker.Terms{RelatedID: freeze.ID, Related: freeze.index}})
		})
	case draw < 95:
		accounts := drawElement(random, t.quiet, t.quiet, t.busy, t.busy, t.card, t.closed)
		t.sendTransaction(t.drawLegs(accounts, accounts))
	default:
		t.sendTransaction(t.drawLegs(drawElement(random, t.quiet, t.late), t.late))
	}
}

// sendRestrictionDuringTransaction sends a freeze or closure while a transaction has reserved money of its account, and waits for the
// proof of another payer's shortfall. The answer is followed by a read in the region of the transaction.
func (t *randomTraffic) sendRestrictionDuringTransaction(restriction checker.Write) *payment {
	s, region, payee := t.s, t.drawRegion(), t.drawAccount(t.card)
	if payee == restriction.Account {
		payee = t.card.start
	}
	list := []checker.TransactionLeg{{From: restriction.Account, To: payee, Amount: 1}}
	for len(list) < 3 {
		if payer := t.drawAccount(t.quiet); payer != list[len(list)-1].From {
			list = append(list, checker.TransactionLeg{From: payer, To: t.drawAccount(t.busy), UpTo: true, RemainderOf: len(list)})
		}
	}
	list[1].Amount, list[1].RemainderOf = sweepAmount, 0
	t.sendPayment(checker.NewTransaction(s.mintOrderedID(region), list...))
	restriction.ID = s.mintOrderedID(t.drawRegion())
	sent := s.client.recordPayment(restriction)
	s.client.scheduleLoad(s.random.drawUniform(30*time.Millisecond), func() {
		s.client.sendPayment(sent, s.getOwner(sent.ID), server.DefaultTimeout, func(checker.Outcome) {
			if s.client.isLoading {
				s.client.readAccount(reader{region: region}, sent.Account, t.accountIDs[sent.Account])
			}
		})
	})
	return sent
}

// drawLegs returns a valid list. A payer takes a remainder only in its first leg, so no payers form a cycle.
func (t *randomTraffic) drawLegs(payers, payees accountRange) (list []checker.TransactionLeg) {
	random, count := t.s.random, drawElement(t.s.random, 1, 2, 2, 2, 3, 4, drawLogUniform(t.s.random, 4, legs.MaxLegs))
	var payerList []checker.AccountIndex
	for len(list) < count {
		leg := checker.TransactionLeg{From: t.drawAccount(payers), To: t.drawAccount(payees), Amount: 1 + t.drawAmount()/int64(count), UpTo: random.drawChance(0.3)}
		if len(payerList) == legs.MaxPayers || len(payerList) > 0 && random.drawChance(0.2) {
			leg.From = drawElement(random, payerList...)
		}
		if leg.From == leg.To {
			continue
		}
		if leg.UpTo {
			leg.Amount = drawElement(random, leg.Amount, 4*t.drawAmount(), 20*t.drawAmount(), sweepAmount)
		}
		if !slices.Contains(payerList, leg.From) {
			if payerList = append(payerList, leg.From); len(list) > 0 && list[len(list)-1].UpTo && random.drawChance(0.7) {
				leg.Amount, leg.RemainderOf = 0, len(list)
			}
		}
		list = append(list, leg)
	}
	return list
}

// sendTransaction also sends lookups and refunds of one of its parts, which race with it.
func (t *randomTraffic) sendTransaction(list []checker.TransactionLeg) {
	s, owner := t.s, t.drawPrefixRegion()
	write := checker.NewTransaction(s.mintOrderedID(owner), list...)
	if write.LocalOnly = s.random.drawChance(0.15); s.random.drawChance(0.2) {
		write.ID = fmt.Sprintf("%s.t%d", s.scenario.topology.Regions[owner], len(s.client.payments))
	}
	sent, leg := t.sendPayment(write), drawElement(s.random, list...)
	if leg.UpTo || leg.RemainderOf > 0 || t.exchange.contains(leg.From) || leg.To >= t.late.start || !s.random.drawChance(0.3) {
		return
	}
	part := &payment{
		Write: checker.Write{Kind: write.Kind, ID: write.ID, Account: leg.From, Payee: leg.To, Amount: leg.Amount},
		index: s.checker.GetPartIndex(sent.index, leg.From),
	}
	s.client.scheduleLoad(drawLogUniform(s.random, 5*time.Millisecond, time.Second), func() { t.sendLookup(part) })
	t.scheduleFollowUps(part)
}

// drawFollowedAccount returns any account of a transaction, and otherwise its payer or mostly its payee.
func (t *randomTraffic) drawFollowedAccount(sent *payment) checker.AccountIndex {
	switch random := t.s.random; {
	case sent.IsTransaction():
		leg := drawElement(random, sent.Terms.Legs...)
		return drawElement(random, leg.From, leg.To)
	case sent.Kind == pb.PaymentKind_transfer && random.drawChance(0.6):
		return sent.Payee
	default:
		return sent.Account
	}
}

func (s *simulation) countTransaction(outcome checker.Outcome, answer *pb.Transaction) {
	s.counters["sim_transaction_"+outcome.String()]++
	for index, leg := range answer.GetLegs() {
		if outcome == checker.Confirmed && leg.Amount < legs.GetTarget(answer.Legs, index) {
			s.counters["sim_transaction_shortfalls"]++
		}
	}
	if answer.GetRightsUnreachable() {
		s.counters["sim_transaction_rights_unreachable"]++
	}
}
