package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Cluster is the blocking client that Verify uses. Each call is one attempt; Verify retries.
type Cluster interface {
	// Execute sends at most VerifyOptions.BatchSize operations to a region concurrently, and returns one result for each, in
	// their order. It may overwrite their tags. A nil result means that no answer arrived.
	Execute(region int, operations []*pb.Operation) []*pb.Result
	ListEntries(region int, request *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error)
	GetAudit(region int) (*pb.Audit, error)
	// Now returns the time on the clock of the record.
	Now() time.Duration
	Sleep(duration time.Duration)
}

// VerifyBatchSize is the default of VerifyOptions.BatchSize.
const VerifyBatchSize = 1000

const (
	retryInterval      = 50 * time.Millisecond
	entryPageSize      = 1000
	defaultSampleCount = 100
	defaultStepTimeout = 30 * time.Second
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// SampleCount is the number of accounts that are read in every region, listed and emptied. Default 100.
	// Half are drawn uniformly and half in proportion to their payments.
	SampleCount int
	// BalanceCount limits how many further accounts are read, each in one region. Default: all.
	BalanceCount int
	// HistoryCount limits how many of the sampled accounts are listed. Default: all. The account with the most entries is listed too.
	HistoryCount int
	// BatchSize is the limit on operations in one call of Cluster.Execute.
	BatchSize int
	// StepTimeout bounds the retries of one request, and the wait for convergence. Default 30 s.
	StepTimeout time.Duration
	Seed        uint64
	// IsConcurrent overlaps the requests to different regions, and the listings. Cluster must then be safe for concurrent use.
	IsConcurrent bool
	// HasEarlierHistory states that each recorded opening stands for the entries that its account had before the run.
	HasEarlierHistory bool
	// UnrecordedAccountCount further accounts are open. No request of the record may name one.
	UnrecordedAccountCount int
}

type verifier struct {
	*Checker
	VerifyOptions
	cluster Cluster
	// balances and entryCounts are indexed by AccountIndex.
	balances    []int64
	entryCounts []uint32
}

// Verify is the final verification. Call it when no other client writes to the cluster and all faults are healed.
// It waits for convergence, resolves unknown outcomes, and compares balances and history with the record. A lost grant
// leaves those intact, so it then withdraws each sampled account's balance outside its home region, and requires one
// more cent to be refused in every region. These withdrawals join the record, and Check reports the violations.
//
// It returns the time at which all regions were first seen equal, before its own retries, and whether they converged.
func (c *Checker) Verify(cluster Cluster, options VerifyOptions) (convergedAt time.Duration, converged bool) {
	v := c.newVerifier(cluster, options)
	audit := v.waitForConvergence()
	convergedAt = cluster.Now()
	if audit != nil && (len(c.pendingIDs) > 0 || len(c.terms) > 0) {
		if audit = nil; v.settleWrites() {
			audit = v.waitForConvergence()
		}
	}
	if audit == nil {
		return 0, false
	}
	v.verifyAuditCounts(audit)
	v.replayRecord()
	sample := v.drawSample()
	v.verifyAllBalances()
	v.verifySample(sample)
	v.verifyRights(sample)
	if audit = v.waitForConvergence(); audit != nil {
		v.verifyAuditCounts(audit)
	}
	return convergedAt, true
}

// ResolveUnknownOutcomes is the step of Verify that retries every write without a final answer, and voids the open
// holds. If an outcome stays unknown, it records a violation and returns false.
func (c *Checker) ResolveUnknownOutcomes(cluster Cluster, options VerifyOptions) bool {
	return c.newVerifier(cluster, options).settleWrites()
}

// WaitForConvergence is the step of Verify that returns the audit on which all regions agree. If there is none, it
// records a violation and returns nil.
func (c *Checker) WaitForConvergence(cluster Cluster, options VerifyOptions) *pb.Audit {
	return c.newVerifier(cluster, options).waitForConvergence()
}

// WaitForEqualBalances is WaitForConvergence for the balances only, which agree before a history is backfilled.
func (c *Checker) WaitForEqualBalances(cluster Cluster, options VerifyOptions) bool {
	return c.newVerifier(cluster, options).waitForAudits(haveEqualBalances) != nil
}

func (c *Checker) newVerifier(cluster Cluster, options VerifyOptions) *verifier {
	options.SampleCount = cmp.Or(options.SampleCount, defaultSampleCount)
	options.StepTimeout = cmp.Or(options.StepTimeout, defaultStepTimeout)
	return &verifier{Checker: c, VerifyOptions: options, cluster: cluster}
}

// retryUntil calls try until it returns true or StepTimeout has passed.
func (v *verifier) retryUntil(try func() bool) bool {
	for deadline := v.cluster.Now() + v.StepTimeout; !try(); v.cluster.Sleep(retryInterval) {
		if v.cluster.Now() > deadline {
			return false
		}
	}
	return true
}

// executeAll sends an operation per item, retrying each until its outcome is not Unknown.
func executeAll[T any](v *verifier, region int, items []T, build func(T) *pb.Operation, handle func(T, Attempt, *pb.Result)) bool {
	region = v.getDecider(region)
	for chunk := range slices.Chunk(items, cmp.Or(v.BatchSize, VerifyBatchSize)) {
		var lastResult *pb.Result
		done := v.retryUntil(func() bool {
			operations := make([]*pb.Operation, len(chunk))
			for index, item := range chunk {
				operations[index] = build(item)
			}
			attempt := Attempt{Region: region, SentAt: v.cluster.Now()}
			results := v.cluster.Execute(region, operations)
			attempt.AnsweredAt = v.cluster.Now()
			var remaining []T
			for index, item := range chunk {
				if ParseResult(results[index]) == Unknown {
					remaining, lastResult = append(remaining, item), results[index]
				} else {
					handle(item, attempt, results[index])
				}
			}
			chunk = remaining
			return len(chunk) == 0
		})
		if !done {
			v.violations.addViolation(RuleLiveness, "%d operations in %s have no final answer after %v, among them {%v}: %v",
				len(chunk), v.options.Regions[region], v.StepTimeout, build(chunk[len(chunk)-1]), lastResult)
			return false
		}
	}
	return true
}

// resolvePendingWrites retries every write without a final answer in its owner region.
func (v *verifier) resolvePendingWrites() bool {
	byOwner := make([][]WriteIndex, len(v.options.Regions))
	for _, index := range v.pendingIDs.listIndexes() {
		owner := v.getDecider(int(v.getWrite(index).owner))
		byOwner[owner] = append(byOwner[owner], index)
	}
	hasFailed := false
	v.runTasks(len(byOwner), func(region int) {
		resolved := !hasFailed && executeAll(v, region, byOwner[region],
			func(index WriteIndex) *pb.Operation { return v.BuildOperation(v.getPendingWrite(index)) },
			func(index WriteIndex, attempt Attempt, result *pb.Result) {
				v.RecordResult(index, attempt, result)
			})
		hasFailed = hasFailed || !resolved
	})
	return len(v.pendingIDs) == 0
}

func (v *verifier) waitForConvergence() *pb.Audit {
	return v.waitForAudits(func(a, b *pb.Audit) bool { return proto.Equal(a, b) })
}

// haveEqualBalances compares audits without the second half of their digests, which covers the history.
func haveEqualBalances(a, b *pb.Audit) bool {
	dropHistory := func(audit *pb.Audit) *pb.Audit {
		audit = proto.CloneOf(audit)
		audit.Digest = audit.Digest[:len(audit.Digest)/2]
		return audit
	}
	return proto.Equal(dropHistory(a), dropHistory(b))
}

type auditAnswer struct {
	attempt Attempt
	audit   *pb.Audit
	err     error
}

func (v *verifier) requestAudit(region int) auditAnswer {
	sentAt := v.cluster.Now()
	region = v.getDecider(region)
	audit, err := v.cluster.GetAudit(region)
	return auditAnswer{Attempt{Region: region, SentAt: sentAt, AnsweredAt: v.cluster.Now()}, audit, err}
}

func (v *verifier) requestAllAudits() []auditAnswer {
	answers := make([]auditAnswer, len(v.options.Regions))
	v.runTasks(len(answers), func(region int) { answers[region] = v.requestAudit(region) })
	return answers
}

func (v *verifier) waitForAudits(areEqual func(a, b *pb.Audit) bool) *pb.Audit {
	var first *pb.Audit
	var difference string
	converged := v.retryUntil(func() bool {
		getAnswer := v.requestAudit
		if v.IsConcurrent {
			answers := v.requestAllAudits()
			getAnswer = func(region int) auditAnswer { return answers[region] }
		}
		for region, name := range v.options.Regions {
			answer := getAnswer(region)
			if answer.err != nil {
				difference = fmt.Sprintf("audit in %s: %v", name, answer.err)
				return false
			}
			v.RecordAudit(answer.attempt, answer.audit)
			if region == 0 {
				first = answer.audit
			} else if !areEqual(first, answer.audit) {
				difference = fmt.Sprintf("%s has {%v}, %s has {%v}", v.options.Regions[0], first, name, answer.audit)
				return false
			}
		}
		return true
	})
	if !converged {
		v.violations.addViolation(RuleConvergence, "after %v: %s", v.StepTimeout, difference)
		return nil
	}
	return first
}

// replayRecord computes the expected state.
func (v *verifier) replayRecord() {
	v.balances, v.entryCounts = make([]int64, len(v.openings)), make([]uint32, len(v.openings))
	v.divideAccounts(func(accounts accountRange) {
		for index := range v.writes.length {
			write := v.writes.get(index)
			v.visitPostings(write, func(account AccountIndex, amount int64) {
				if accounts.contains(account) && amount != 0 && write.outcome == Confirmed {
					v.balances[account] += amount
					v.entryCounts[account]++
				}
			})
		}
	})
}

// verifyAuditCounts compares the converged audit with the record.
func (v *verifier) verifyAuditCounts(audit *pb.Audit) {
	accountCount, paymentCount := uint64(v.UnrecordedAccountCount), uint64(0)
	for index := range v.writes.length {
		write := v.writes.get(index)
		if write.outcome != Confirmed {
			continue
		}
		if write.getKind() == pb.PaymentKind_opening {
			accountCount++
		} else if write.isCounted() {
			paymentCount++
		}
	}
	tooFew := audit.GetAccountCount() < accountCount || audit.GetPaymentCount() < paymentCount
	tooMany := audit.GetAccountCount() > accountCount || audit.GetPaymentCount() > paymentCount
	if tooFew || tooMany && v.options.Exclusive {
		v.violations.addViolation(RuleAuditCount, "final audit has %d accounts and %d payments, the record has %d and %d",
			audit.GetAccountCount(), audit.GetPaymentCount(), accountCount, paymentCount)
	}
}

func (v *verifier) isOpen(account AccountIndex) bool {
	opening := v.getOpening(account)
	return opening != nil && opening.outcome == Confirmed
}

func (v *verifier) drawSample() []AccountIndex {
	random := rand.New(rand.NewPCG(v.Seed, 0))
	sample := map[AccountIndex]bool{}
	for draw := range min(v.SampleCount, len(v.openings)) {
		account := AccountIndex(draw)
		if v.SampleCount < len(v.openings) {
			account = AccountIndex(random.IntN(len(v.openings)))
			for v.UnrecordedAccountCount > 0 && account > 0 && !v.isOpen(account) {
				account--
			}
			if draw%2 == 0 && v.writes.length > 0 {
				account = v.writes.get(random.IntN(v.writes.length)).account
			}
		}
		if v.isOpen(account) {
			sample[account] = true
		}
	}
	accounts := slices.Sorted(maps.Keys(sample))
	random.Shuffle(len(accounts), func(a, b int) { accounts[a], accounts[b] = accounts[b], accounts[a] })
	return accounts
}

// verifyAllBalances reads each account in one region. Equal digests extend the result to the other regions.
func (v *verifier) verifyAllBalances() {
	stride := 1
	if v.BalanceCount > 0 {
		stride = max(1, len(v.openings)/v.BalanceCount)
	}
	v.runTasks(len(v.options.Regions), func(region int) {
		var accounts []AccountIndex
		for index := region * stride; index < len(v.openings); index += stride * len(v.options.Regions) {
			if v.isOpen(AccountIndex(index)) {
				accounts = append(accounts, AccountIndex(index))
			}
		}
		v.verifyBalances(region, accounts)
	})
}

// verifySample reads the accounts in every region, and there lists the first HistoryCount and the account with the most entries.
func (v *verifier) verifySample(sample []AccountIndex) {
	listed := slices.Clone(sample[:min(len(sample), cmp.Or(v.HistoryCount, len(sample)))])
	if len(sample) > 0 {
		hottest := AccountIndex(slices.Index(v.entryCounts, slices.Max(v.entryCounts)))
		if v.isOpen(hottest) && !slices.Contains(listed, hottest) {
			listed = append(listed, hottest)
		}
	}
	var tasks []func()
	for region := range v.options.Regions {
		if v.isRetired(region) {
			continue
		}
		tasks = append(tasks, func() { v.verifyBalances(region, sample) })
		for _, account := range listed {
			tasks = append(tasks, func() { v.verifyHistory(region, account) })
		}
	}
	v.runTasks(len(tasks), func(index int) { tasks[index]() })
}

func (v *verifier) verifyBalances(region int, accounts []AccountIndex) {
	executeAll(v, region, accounts,
		func(account AccountIndex) *pb.Operation {
			request := &pb.GetAccountRequest{Id: v.options.GetAccountID(account)}
			return &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: request}}
		},
		func(account AccountIndex, attempt Attempt, result *pb.Result) {
			state := result.GetAccount()
			if state != nil {
				v.RecordRead(account, attempt, state)
			}
			if state.GetBalance() != strconv.FormatInt(v.balances[account], 10) || state.GetHeld() != "0" {
				v.violations.addViolation(RuleFinalBalance, "%s in %s: expected balance %d with nothing held, got {%v}",
					v.options.GetAccountID(account), v.options.Regions[region], v.balances[account], result)
			}
		})
}

// verifyHistory requires the expected number of entries. Check shows that they are distinct confirmed writes.
func (v *verifier) verifyHistory(region int, account AccountIndex) {
	expectedCount := int(v.entryCounts[account])
	attempt := Attempt{Region: region, SentAt: v.cluster.Now()}
	request := &pb.ListEntriesRequest{AccountId: v.options.GetAccountID(account), PageSize: entryPageSize}
	var entries []*pb.Entry
	for len(entries) <= expectedCount || v.HasEarlierHistory {
		var page *pb.ListEntriesResponse
		var err error
		if !v.retryUntil(func() bool { page, err = v.cluster.ListEntries(region, request); return err == nil }) {
			v.violations.addViolation(RuleLiveness, "entries of %s in %s: %v", request.GetAccountId(), v.options.Regions[region], err)
			return
		}
		for _, entry := range page.GetEntries() {
			if entry.GetAmount() != 0 {
				entries = append(entries, entry)
			}
		}
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			break
		}
	}
	attempt.AnsweredAt = v.cluster.Now()
	if v.HasEarlierHistory {
		entries = v.mergeEarlierEntries(account, entries)
	}
	v.RecordEntries(account, attempt, entries)
	if len(entries) != expectedCount {
		v.violations.addViolation(RuleHistory, "%s has %d entries in %s, expected %d",
			request.GetAccountId(), len(entries), v.options.Regions[region], expectedCount)
	}
}

// mergeEarlierEntries replaces the entries that precede the expected number of this run's by one opening with their sum.
// A missing or repeated entry of this run moves that boundary, so the opening then differs from the recorded one.
func (v *verifier) mergeEarlierEntries(account AccountIndex, entries []*pb.Entry) []*pb.Entry {
	ownCount := int(v.entryCounts[account])
	if v.getOpening(account).amount != 0 {
		ownCount--
	}
	opening := &pb.Entry{Kind: pb.PaymentKind_opening, PaymentId: v.options.GetAccountID(account)}
	for ; len(entries) > ownCount; entries = entries[1:] {
		opening.Amount += entries[0].GetAmount()
	}
	if opening.GetAmount() == 0 {
		return entries
	}
	return append([]*pb.Entry{opening}, entries...)
}

func (v *verifier) verifyRights(sample []AccountIndex) {
	wasFrozen := map[AccountIndex]bool{}
	for index := range v.writes.length {
		if write := v.writes.get(index); write.getKind() == pb.PaymentKind_freeze {
			wasFrozen[write.account] = true
		}
	}
	if !v.verifyClosedAccounts() {
		return
	}
	sample = slices.DeleteFunc(slices.Clone(sample), func(account AccountIndex) bool { return wasFrozen[account] || v.isClosed(account) })
	regionCount := len(v.options.Regions)
	for region := range regionCount {
		var writes []Write
		for _, account := range sample {
			offset := 1 + int(account)%max(1, regionCount-1)
			if (int(v.getOpening(account).owner)+offset)%regionCount == region && v.balances[account] > 0 {
				writes = append(writes, v.newWithdrawal(region, "balance", account, v.balances[account]))
			}
		}
		if !v.requireOutcome(region, writes, Confirmed) {
			return
		}
	}
	for region := range regionCount {
		var writes []Write
		for _, account := range sample {
			writes = append(writes, v.newWithdrawal(region, "excess", account, 1))
		}
		if !v.requireOutcome(region, writes, InsufficientFunds) {
			return
		}
	}
}

func (v *verifier) newWithdrawal(region int, purpose string, account AccountIndex, amount int64) Write {
	id := fmt.Sprintf("%s.verify-%s-%d", v.options.Regions[region], purpose, v.writes.length)
	if v.HasEarlierHistory { // An earlier run with the same seed has used that ID on the same account.
		id += fmt.Sprintf("-%d", v.cluster.Now())
	}
	return Write{Kind: pb.PaymentKind_withdrawal, ID: id, Account: account, Amount: amount}
}

// requireOutcome executes writes, and reports whether all of them got a final answer.
func (v *verifier) requireOutcome(region int, writes []Write, expected Outcome) bool {
	first := WriteIndex(v.writes.length + 1)
	for _, write := range writes {
		v.RecordWrite(write, v.cluster.Now())
	}
	resolved := v.resolvePendingWrites()
	for index := first; index < first+WriteIndex(len(writes)); index++ {
		if outcome := v.GetOutcome(index); outcome != expected && outcome != Unknown {
			v.violations.addViolation(RuleFinalRights, "%s: expected %s in %s", v.describeWrite(index), expected, v.options.Regions[region])
		}
	}
	return resolved
}
