package sim

import (
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const (
	closedAccountCount = 6
	quietAccountCount  = 40
	lateAccountCount   = 30
	typicalAmount      = 1000
)

// accountRange is the accounts from start to below end.
type accountRange struct{ start, end checker.AccountIndex }

func (r accountRange) contains(account checker.AccountIndex) bool {
	return r.start <= account && account < r.end
}

// randomTraffic is the traffic that a seed draws. Most of it is transfers between thin accounts from every region,
// which makes rights move, sent in bursts so that the nodes batch their work. The rest exists to make checks tight.
type randomTraffic struct {
	s          *simulation
	accountIDs []string
	// paymentCounts numbers each account's plain payment IDs, so that different accounts use equal IDs.
	paymentCounts []int
	// estimates holds each account's opening balance, plus confirmed transfers to it, less unrefused transfers from it.
	estimates []int64
	// closed accounts pay only each other. quiet accounts rarely have concurrent payments, so their reads have exact
	// bounds. late accounts are used before, while and after they are opened, and some have another currency.
	closed, quiet, busy, late accountRange
	// card accounts use holds, refunds and freezes.
	card accountRange
	// exchange accounts have only pairs of equal legs; see exchangeAccountCount.
	exchange accountRange
	// closing accounts get closures, except for the last few; see sendClosureProbe.
	closing      accountRange
	closingCount int
	// funders pay payees, which spend each credit as soon as it is confirmed.
	funders, payees accountRange
	closedSet       []checker.AccountIndex
	nextLate        checker.AccountIndex

	burstInterval time.Duration
	meanBurstSize int
	// blindShare of the busy accounts' transfers have an amount that ignores the estimates.
	blindShare float64
	// hasPauses leaves periods with only the payees' traffic. On a busy shard, a later posting soon makes a barrier cover
	// a missing credit by accident.
	hasPauses bool
}

func newRandomTraffic(s *simulation) *randomTraffic {
	t := &randomTraffic{s: s, burstInterval: drawLogUniform(s.random, 20*time.Millisecond, 200*time.Millisecond)}
	addAccounts := func(name string, count int) accountRange {
		start := len(t.accountIDs)
		for index := range count {
			t.accountIDs = append(t.accountIDs, fmt.Sprintf("%s.%s%d", drawElement(s.random, s.listServingRegionNames()...), name, index))
		}
		return accountRange{checker.AccountIndex(start), checker.AccountIndex(len(t.accountIDs))}
	}
	busyCount := drawLogUniform(s.random, 2000, 5000)
	if t.blindShare = 0.01; s.random.drawChance(0.2) {
		busyCount, t.blindShare = drawLogUniform(s.random, 2, 500), s.random.Float64()
	}
	t.closed, t.quiet = addAccounts("closed", closedAccountCount), addAccounts("quiet", quietAccountCount)
	t.hasPauses = s.random.drawChance(0.2)
	t.card, t.exchange = addAccounts("card", cardAccountCount), addAccounts("exchange", exchangeAccountCount)
	t.funders, t.payees = addAccounts("funder", funderAccountCount), addAccounts("payee", payeeAccountCount)
	t.closing = addAccounts("closing", closingAccountCount)
	if s.options.Seed%repeatSeedInterval < repeatSeedCount && !s.options.SkipsVerification {
		s.client.repeats = &repeatTraffic{randomTraffic: t, accounts: addAccounts("scheme", schemeAccountCount)}
	}
	t.busy, t.late = addAccounts("busy", busyCount), addAccounts("late", lateAccountCount)
	if s.operator.addition != nil {
		t.planAddedAccounts(s.operator.addition)
	}
	t.nextLate, t.paymentCounts, t.estimates = t.late.start, make([]int, len(t.accountIDs)), make([]int64, len(t.accountIDs))
	t.closedSet = t.closed.listAccounts()
	rate := min(float64(drawLogUniform(s.random, 2500, 6000)), 200+3*float64(busyCount))
	t.meanBurstSize = max(1, int(rate*t.burstInterval.Seconds()))
	s.logger.Info("traffic", "busy_accounts", busyCount, "rate", rate, "burst_interval", t.burstInterval)
	return t
}

// planAddedAccounts appends late accounts of the added region, which the traffic uses and opens once that is open.
func (t *randomTraffic) planAddedAccounts(addition *additionOperator) {
	for index := range lateAccountCount {
		t.accountIDs = append(t.accountIDs, fmt.Sprintf("%s.added%d", addition.settings.Name, index))
	}
	addition.onOpen = func() {
		t.s.client.drawsDurability = true
		t.nextLate, t.late.end = t.late.end, checker.AccountIndex(len(t.accountIDs))
		for ; t.s.client.isLoading && t.nextLate < t.late.end-lateAccountCount/2; t.nextLate++ {
			t.sendPayment(t.drawOpening(t.nextLate, "USD"))
		}
	}
}

func (t *randomTraffic) getAccountID(account checker.AccountIndex) string {
	return t.accountIDs[account]
}

func (t *randomTraffic) drawAccount(from accountRange) checker.AccountIndex {
	return from.start + checker.AccountIndex(t.s.random.IntN(int(from.end-from.start)))
}

func (t *randomTraffic) drawRegion() int { return t.s.drawMemberRegion() }

// drawPrefixRegion may return a retired region.
func (t *randomTraffic) drawPrefixRegion() int { return t.s.random.IntN(t.s.countServingRegions()) }

func (t *randomTraffic) drawAmount() int64 { return 1 + t.s.random.Int64N(2*typicalAmount) }

func (t *randomTraffic) drawOpening(account checker.AccountIndex, currency string) checker.Write {
	return checker.Write{
		Kind: pb.PaymentKind_opening, ID: t.accountIDs[account], Account: account, Currency: currency,
		Amount: drawElement[int64](t.s.random, 0, 2, 3, 4, 5, 25, 30, 40) * typicalAmount,
	}
}

func (t *randomTraffic) listOpenings() (openings []checker.Write) {
	for account := range t.late.start {
		openings = append(openings, t.drawOpening(account, "USD"))
		if t.funders.contains(account) {
			openings[account].Amount = funderBalance
		} else if t.payees.contains(account) {
			openings[account].Amount = getPayeeBalance(account)
		}
		t.estimates[account] = openings[account].Amount
	}
	return openings
}

func (t *randomTraffic) startLoad() {
	t.s.checker.DeclareAccountSet(t.closedSet)
	t.s.client.drawsDurability = t.s.countServingRegions() > 1 // Otherwise the durability two_regions is invalid.
	firstHalf, _ := t.splitExchangeAccounts()
	t.s.checker.DeclareAccountSet(firstHalf.listAccounts())
	feed := &feedReader{s: t.s, region: t.s.getLastingRegion(t.drawRegion())}
	t.s.client.feedReaders = append(t.s.client.feedReaders, feed)
	feed.followDuringLoad()
	feed.books = &bookReader{randomTraffic: t, feed: feed}
	feed.books.sendReads()
	t.sendBurst()
	t.sendPayeeBurst()
	t.s.client.repeats.startMessages()
}

func (t *randomTraffic) sendBurst() {
	random := t.s.random
	for range random.IntN(2*t.meanBurstSize + 1) {
		t.sendBusyTransfer()
	}
	for range 1 + int(t.burstInterval/(8*time.Millisecond)) {
		t.sendProbe()
		if random.drawChance(0.3) {
			t.sendCardProbe()
		}
		if random.drawChance(0.6) {
			t.sendTransactionProbe()
		}
		if random.drawChance(0.35) {
			t.sendClosureProbe()
		}
		if random.drawChance(0.08) {
			t.sendPlacementProbe()
		}
	}
	delay := random.drawUniform(2 * t.burstInterval)
	if t.hasPauses && random.drawChance(2*t.burstInterval.Seconds()) {
		delay += time.Second
	}
	t.s.client.scheduleArrival(delay, t.sendBurst)
}

// sendBusyTransfer mostly pays out all that the payer is known to have, which takes a grant from every other region
// that holds a share.
func (t *randomTraffic) sendBusyTransfer() {
	write := t.drawTransfer(t.busy, t.busy)
	legCount := int64(max(1, len(write.Legs)))
	legAmount := t.estimates[write.Account] / legCount
	switch {
	case t.s.random.drawChance(t.blindShare):
	case legAmount <= 0:
		return
	default:
		write.Amount = legAmount * legCount
		for index := range write.Legs {
			write.Legs[index].Amount = legAmount
		}
	}
	t.sendPayment(write)
}

// updateEstimates is called at a write's first final answer.
func (t *randomTraffic) updateEstimates(write *checker.Write, outcome checker.Outcome) {
	switch {
	case write.Kind != pb.PaymentKind_transfer:
	case outcome != checker.Confirmed:
		t.estimates[write.Account] += write.Amount
	case len(write.Legs) == 0:
		t.estimates[write.Payee] += write.Amount
	default:
		for _, leg := range write.Legs {
			t.estimates[leg.Payee] += leg.Amount
		}
	}
}

// sendProbe sends one request of the kinds other than a transfer between busy accounts.
func (t *randomTraffic) sendProbe() {
	random, client, from := t.s.random, t.s.client, reader{region: t.drawRegion()}
	anyAccount := t.drawAccount(drawElement(random, t.quiet, t.busy, t.late))
	switch draw := random.IntN(100); {
	case draw < 20:
		t.sendPayment(t.drawTransfer(t.closed, t.closed))
	case draw < 45:
		t.sendPayment(t.drawTransfer(t.quiet, t.quiet))
	case draw < 50:
		t.sendPayment(t.drawTransfer(drawElement(random, t.quiet, t.late), t.late))
	case draw < 65:
		kind := drawElement(random, pb.PaymentKind_deposit, pb.PaymentKind_withdrawal)
		t.sendPayment(checker.Write{Kind: kind, Account: anyAccount, Amount: t.drawAmount()})
	case draw < 69 && t.nextLate < t.late.end:
		opening := t.drawOpening(t.nextLate, drawElement(random, "USD", "USD", "EUR"))
		opening.Terms = drawElement(random, nil, t.drawRightsTerms())
		t.sendPayment(opening)
		t.nextLate++
	case draw < 88:
		from.allowPendingCredits = draw >= 85
		client.readAccount(from, anyAccount, t.accountIDs[anyAccount])
	case draw < 97:
		client.readSnapshot(from, t.closedSet, t.accountIDs[t.closed.start:t.closed.end])
	default:
		client.readAudit(from)
	}
}

func (t *randomTraffic) drawTransfer(payers, payees accountRange) checker.Write {
	random := t.s.random
	write := checker.Write{Kind: pb.PaymentKind_transfer, Account: t.drawAccount(payers), LocalOnly: random.drawChance(0.03)}
	for len(write.Legs) == 0 || len(write.Legs) < int(payees.end-payees.start)-1 && random.drawChance(0.8/float64(len(write.Legs))) {
		leg := checker.Leg{Payee: t.drawAccount(payees), Amount: t.drawAmount()}
		if leg.Payee != write.Account && !slices.ContainsFunc(write.Legs, func(other checker.Leg) bool { return other.Payee == leg.Payee }) {
			write.Legs, write.Amount = append(write.Legs, leg), write.Amount+leg.Amount
		}
	}
	if write.Payee = write.Legs[0].Payee; len(write.Legs) == 1 {
		write.Legs = nil
	}
	return write
}

// sendPayment gives write an ID, unless it is an opening, and sends it, sometimes twice and sometimes to a region
// that does not own the ID.
func (t *randomTraffic) sendPayment(write checker.Write) *payment {
	s, random := t.s, t.s.random
	if write.ID == "" {
		t.paymentCounts[write.Account]++
		if owner := t.drawPrefixRegion(); random.drawChance(0.8) {
			write.ID = s.mintOrderedID(owner)
		} else {
			write.ID = fmt.Sprintf("%s.p%d", s.scenario.topology.Regions[owner], t.paymentCounts[write.Account])
		}
	}
	if write.Kind == pb.PaymentKind_transfer {
		t.estimates[write.Account] -= write.Amount
	}
	probeShare := 0.5
	if t.busy.contains(write.Account) {
		probeShare = 0.03
	}
	sent, region := s.client.recordPayment(write), s.getOwner(write.ID)
	if random.drawChance(probeShare / 4) {
		region = t.drawRegion()
	}
	t.sendAttempts(sent, region, probeShare)
	if random.drawChance(probeShare / 3) {
		s.client.scheduleLoad(drawLogUniform(random, time.Millisecond, 4*time.Second),
			func() { t.sendAttempts(sent, t.drawRegion(), probeShare) })
	}
	return sent
}

// sendAttempts follows the final answer with a request that depends on it, with probability probeShare.
func (t *randomTraffic) sendAttempts(sent *payment, region int, probeShare float64) {
	random, timeout := t.s.random, server.DefaultTimeout
	if random.drawChance(0.05) {
		timeout = drawLogUniform[time.Duration](random, 1, 1000) * time.Millisecond
	}
	t.s.client.sendPayment(sent, region, timeout, func(outcome checker.Outcome) {
		if sent.finalAnswerCount == 1 {
			t.updateEstimates(&sent.Write, outcome)
		}
		if t.s.client.isLoading && random.drawChance(probeShare) {
			t.sendFollowUp(sent, region, outcome)
		}
	})
}

func (t *randomTraffic) sendFollowUp(sent *payment, region int, outcome checker.Outcome) {
	random, client := t.s.random, t.s.client
	account, from := t.drawFollowedAccount(sent), reader{region: region}
	if outcome == checker.Confirmed && random.drawChance(0.4) {
		from = reader{region: t.drawRegion(), after: sent}
	}
	switch draw := random.IntN(100); {
	case draw < 10 && (sent.Amount > 0 || sent.IsTransaction()):
		t.sendChangedBody(sent)
	case draw < 25 && sent.Kind != pb.PaymentKind_opening:
		t.sendLookup(sent)
	case draw < 35 && account < t.late.start:
		client.listEntries(from, account, t.accountIDs[account], int32(drawLogUniform(random, 5, server.MaxPageSize)))
	case draw >= 80 && draw < 92 && outcome == checker.Confirmed:
		t.startSession(account, from.region, sent)
	case draw < 60 && account < t.closed.end:
		client.readSnapshot(from, t.closedSet, t.accountIDs[t.closed.start:t.closed.end])
	default:
		from.allowPendingCredits = draw >= 92 || sent.IsTransaction() && draw%2 == 0
		client.readAccount(from, account, t.accountIDs[account])
	}
}

func (t *randomTraffic) sendChangedBody(sent *payment) {
	changed := sent.Write
	if changed.Amount, changed.Legs = changed.Amount+1, nil; sent.IsTransaction() {
		changed.Terms = &checker.Terms{Legs: slices.Clone(sent.Terms.Legs)}
		// Once a restore has lost the original, the changed body is a new write. It must then keep the sum of the exchange accounts too.
		if changed.Terms.Legs[0].Amount++; t.exchange.contains(sent.Account) {
			changed.Terms.Legs[1].Amount++
		}
	}
	operation := t.s.checker.BuildOperation(changed)
	t.s.sendOperation(t.drawRegion(), operation, "", server.DefaultTimeout, func(attempt checker.Attempt, result *pb.Result) {
		t.s.checker.RecordChangedBody(sent.index, attempt, checker.ParseResult(result))
	})
}

// sendLookup reads the payment's outcome in a random region, and after a confirmation its payee there.
func (t *randomTraffic) sendLookup(sent *payment) {
	region := t.drawRegion()
	t.lookUpPayment(sent, region, func(outcome checker.Outcome) {
		if outcome == checker.Confirmed && sent.Kind == pb.PaymentKind_transfer && t.s.client.isLoading {
			t.s.client.readAccount(reader{region: region}, sent.Payee, t.accountIDs[sent.Payee])
		}
	})
}

func (t *randomTraffic) lookUpPayment(sent *payment, region int, answered func(checker.Outcome)) {
	request := &pb.GetPaymentRequest{AccountId: t.accountIDs[sent.Account], PaymentId: sent.ID}
	operation := &pb.Operation{Request: &pb.Operation_GetPayment{GetPayment: request}}
	t.s.sendOperation(region, operation, "", server.DefaultTimeout, func(attempt checker.Attempt, result *pb.Result) {
		outcome := checker.ParseResult(result)
		t.s.checker.RecordLegs(sent.index, outcome, result.GetPayment().GetTransaction())
		t.s.checker.RecordLookup(sent.index, attempt, outcome)
		if outcome == checker.Confirmed {
			sent.token = result.GetPayment().GetConsistencyToken()
		}
		answered(outcome)
	})
}
