package checker

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// ReadKind is the request that showed a balance.
type ReadKind uint8

// All kinds but SnapshotRead, PendingCreditsRead and SessionRead are linearizable within a region. A snapshot is the state at a cut,
// which orders concurrent postings by timestamp. A PendingCreditsRead may lack confirmed credits from other accounts.
const (
	AccountRead ReadKind = iota
	SnapshotRead
	EntriesRead
	StatementRead
	PendingCreditsRead
	SessionRead
)

var readKinds = [...]struct {
	name       string
	boundsRule Rule
}{
	{"read", RuleReadBounds}, {"snapshot", RuleReadBounds}, {"entry listing", RuleHistory}, {"statement", RuleStatement},
	{"read with allow_pending_credits", RuleReadBounds}, {"session read", RuleSessionLag},
}

type readRecord struct {
	sentAt, answeredAt time.Duration
	balance            int64
	account            AccountIndex
	token              WriteIndex
	previous           ReadIndex
	region             uint8
	kind               ReadKind
}

func (c *Checker) describeRead(read *readRecord) string {
	return fmt.Sprintf("%s in %s from %v to %v with token of write %d has balance %d",
		readKinds[read.kind].name, c.options.Regions[read.region], read.sentAt, read.answeredAt, read.token, read.balance)
}

// accountSet is checked as one account whose postings are each write's net effect on the members.
type accountSet struct {
	members []AccountIndex
	sums    []readRecord
}

type advanceRecord struct {
	accountID   string
	amount      int64
	restoreTime time.Duration
}

type listingRecord struct {
	attempt Attempt
	account AccountIndex
	// amounts is keyed by getEntryKey.
	amounts map[uint64]int64
}

type auditRecord struct {
	attempt      Attempt
	paymentCount uint64
}

// RecordRead records a successful GetAccount.
func (c *Checker) RecordRead(account AccountIndex, attempt Attempt, state *pb.Account) {
	c.checkDeadline(attempt)
	c.recordState(AccountRead, account, attempt, state)
}

// RecordPendingCreditsRead records a successful GetAccount with allow_pending_credits.
func (c *Checker) RecordPendingCreditsRead(account AccountIndex, attempt Attempt, state *pb.Account) {
	c.checkDeadline(attempt)
	c.recordState(PendingCreditsRead, account, attempt, state)
}

// RecordReadError records a read of an account that returned an error.
func (c *Checker) RecordReadError(account AccountIndex, attempt Attempt, outcome Outcome) {
	c.checkDeadline(attempt)
	if outcome == Unknown || outcome == NotFound && !c.options.AllAccountsOpen && !c.isOpenBefore(account, attempt.SentAt) {
		return
	}
	rule := RuleValidAnswer
	if outcome == NotFound {
		rule = RuleFalseNotFound
	}
	c.violations.addViolation(rule, "read of %s in %s at %v: %s",
		c.options.GetAccountID(account), c.options.Regions[attempt.Region], attempt.SentAt, outcome)
}

// getOpening returns the opening of an account, or nil.
func (c *Checker) getOpening(account AccountIndex) *writeRecord {
	if int(account) >= len(c.openings) || c.openings[account] == 0 {
		return nil
	}
	return c.getWrite(c.openings[account])
}

func (c *Checker) isOpenBefore(account AccountIndex, at time.Duration) bool {
	opening := c.getOpening(account)
	return opening != nil && opening.outcome == Confirmed && opening.answeredAt < at
}

// recordState checks that the parts of an account add up, and records its balance.
func (c *Checker) recordState(kind ReadKind, account AccountIndex, attempt Attempt, state *pb.Account) int64 {
	report := func(rule Rule, problem string) {
		c.violations.addViolation(rule, "read of %s in %s at %v: %s: %v",
			c.options.GetAccountID(account), c.options.Regions[attempt.Region], attempt.SentAt, problem, state)
	}
	parseAmount := func(text string) int64 {
		amount, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			report(RuleValidAnswer, err.Error())
		} else if amount < 0 {
			report(RuleNegative, "negative amount "+text)
		}
		return amount
	}
	balance, held, available := parseAmount(state.GetBalance()), parseAmount(state.GetHeld()), parseAmount(state.GetAvailable())
	var shareSum int64
	for _, regions := range [...][]string{c.options.Regions, c.options.AddedRegions} {
		for _, region := range regions {
			if share, found := state.GetRights()[region]; found {
				shareSum += parseAmount(share)
			}
		}
	}
	if shareSum != available || available+held != balance {
		report(RuleConservation, "rights, available, held and balance do not add up")
	}
	if problem := c.recordClosureState(kind, account, attempt, state.GetClosure()); problem != "" {
		report(RuleClosure, problem)
	}
	c.RecordBalance(kind, account, attempt, balance)
	return balance
}

// RecordBalance records only the current balance that a read showed: for EntriesRead the sum of all entries.
func (c *Checker) RecordBalance(kind ReadKind, account AccountIndex, attempt Attempt, balance int64) {
	c.reserveAccount(account)
	c.reads.append(newReadRecord(kind, account, attempt, balance))
}

// RecordClosingBalance records the first page of a statement that was requested without end_time.
func (c *Checker) RecordClosingBalance(account AccountIndex, attempt Attempt, statement *pb.Statement) {
	balance, err := strconv.ParseInt(statement.GetClosingBalance(), 10, 64)
	if err != nil {
		c.violations.addViolation(RuleValidAnswer, "closing_balance of %s: %v", c.options.GetAccountID(account), err)
		return
	}
	c.RecordBalance(StatementRead, account, attempt, balance)
}

func newReadRecord(kind ReadKind, account AccountIndex, attempt Attempt, balance int64) readRecord {
	return readRecord{attempt.SentAt, attempt.AnsweredAt, balance, account, attempt.Token, 0, uint8(attempt.Region), kind}
}

// DeclareAccountSet makes RecordSnapshot also check the sum of every snapshot of exactly these distinct accounts,
// in this order. Transfers within the set must not change the sum, so that of a closed set is checked exactly.
func (c *Checker) DeclareAccountSet(accounts []AccountIndex) {
	for _, account := range accounts {
		c.reserveAccount(account)
	}
	c.accountSets = append(c.accountSets, accountSet{members: slices.Clone(accounts)})
}

// RecordAdvance states that a restore has deposited amount into an account at restoreTime, which the ledger may withdraw again. Only
// the sums of account sets allow for it.
func (c *Checker) RecordAdvance(accountID string, amount int64, restoreTime time.Duration) {
	c.advances = append(c.advances, advanceRecord{accountID, amount, restoreTime})
}

// RecordSnapshot records a successful BatchGetAccounts.
func (c *Checker) RecordSnapshot(accounts []AccountIndex, attempt Attempt, states []*pb.Account) {
	c.checkDeadline(attempt)
	if len(states) != len(accounts) {
		c.violations.addViolation(RuleValidAnswer, "snapshot in %s at %v has %d accounts, expected %d",
			c.options.Regions[attempt.Region], attempt.SentAt, len(states), len(accounts))
		return
	}
	var sum int64
	for index, account := range accounts {
		sum += c.recordState(SnapshotRead, account, attempt, states[index])
	}
	for index := range c.accountSets {
		if set := &c.accountSets[index]; slices.Equal(set.members, accounts) {
			set.sums = append(set.sums, newReadRecord(SnapshotRead, 0, attempt, sum))
		}
	}
}

// RecordAudit records a successful GetAudit.
func (c *Checker) RecordAudit(attempt Attempt, audit *pb.Audit) {
	c.checkDeadline(attempt)
	for _, total := range audit.GetTotals() {
		sum, valid := new(big.Int).SetString(total.GetBalanceSum(), 10)
		if !valid || sum.Sign() < 0 || total.GetBalanceSum() != total.GetNetInflow() {
			c.violations.addViolation(RuleConservation, "audit in %s at %v: %s has balance_sum %s and net_inflow %s",
				c.options.Regions[attempt.Region], attempt.SentAt, total.GetCurrency(), total.GetBalanceSum(), total.GetNetInflow())
		}
	}
	c.audits = append(c.audits, auditRecord{attempt, audit.GetPaymentCount()})
}

// RecordEntries records all pages of an account's entries. The attempt spans from the first request to the last answer.
func (c *Checker) RecordEntries(account AccountIndex, attempt Attempt, entries []*pb.Entry) {
	accountID := c.options.GetAccountID(account)
	amounts := make(map[uint64]int64, len(entries))
	var balance int64
	for _, entry := range entries {
		balance += entry.GetAmount()
		decidingAccountID := accountID
		if hasPayee(entry.GetKind()) && entry.GetAmount() > 0 {
			decidingAccountID = entry.GetCounterparty()
		}
		key := getEntryKey(xxhash.Sum64String(entry.GetPaymentId()), decidingAccountID)
		if _, duplicate := amounts[key]; duplicate {
			c.violations.addViolation(RuleHistory, "entries of %s in %s list %s twice",
				accountID, c.options.Regions[attempt.Region], entry.GetPaymentId())
		}
		if entry.GetAmount() != 0 {
			amounts[key] = entry.GetAmount()
		}
	}
	c.RecordBalance(EntriesRead, account, attempt, balance)
	c.listings = append(c.listings, listingRecord{attempt, account, amounts})
}

// getEntryKey identifies a payment, whose ID is unique only within the account that decides it.
func getEntryKey(idHash uint64, decidingAccountID string) uint64 {
	return idHash + 2*xxhash.Sum64String(decidingAccountID)
}
