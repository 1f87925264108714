// Package checker verifies EscrowDB's promises from what clients sent and received.
//
// It knows only the public API, and has no clock or socket. A caller records its traffic with the Record
// methods, calls Verify once the load has stopped and the faults are healed, and then calls Check for the report.
//
// All times are offsets on one monotonic clock. A send time must be taken before the request leaves and an answer
// time after the answer arrives; a wider interval only weakens the checks. Records may arrive out of time order.
// Amounts are summed in 64 bits, so the turnover of one account must stay below 2^63.
package checker

import (
	"fmt"
	"maps"
	"time"
)

// AccountIndex identifies an account of this run. The caller assigns indexes densely from 0.
type AccountIndex uint32

// WriteIndex identifies a recorded write. Indexes are consecutive from 1; 0 means no write.
type WriteIndex uint32

// maxRegionCount is the width of a regionMask.
const maxRegionCount = 16

type regionMask uint16

// Options configures a Checker.
type Options struct {
	// Regions lists at most 16 region names. Everywhere else a region is an index into it.
	Regions []string
	// AddedRegions are opened during the run. They get no request, but may have rights.
	AddedRegions []string
	// GetAccountID returns the ID of an account. The checker stores no account IDs.
	GetAccountID func(AccountIndex) string
	// DeadlineSlack is the time past a request's timeout that is allowed for transport and scheduling.
	DeadlineSlack time.Duration
	// Exclusive states that the cluster holds only this run's accounts, so that the final audit's counts
	// are known exactly.
	Exclusive bool
	// WorkerCount is the number of goroutines among which Check divides the accounts. With 0 or 1 it starts none.
	// Above 1, GetAccountID must be safe for concurrent use.
	WorkerCount int
	// AllAccountsOpen states that every account is open before the first read, even if another Checker has its opening.
	AllAccountsOpen bool
	// StaticRights states that rights move only for a debit that borrows, as with the policies even and shortfall. It
	// enables RuleLocalRefusal.
	StaticRights bool
}

// Checker holds the record of one run. It is not safe for concurrent use.
//
// Recording appends pointer-free records, 48 bytes per write and 40 per read, and applies the checks that need no
// other record. Check then groups the records by account and sweeps each account's events in time order.
type Checker struct {
	options Options

	writes     chunkedList[writeRecord]
	legs       []Leg
	repeats    []repeatRecord
	pendingIDs pendingIDs
	terms      map[WriteIndex]Terms
	// appliedTimes has the time of the first answer that listed a region as having applied a write.
	appliedTimes map[appliedKey]time.Duration
	// closures lists those of each account, refused ones included.
	closures map[AccountIndex][]WriteIndex
	// openings is indexed by AccountIndex.
	openings []WriteIndex

	reads          chunkedList[readRecord]
	accountSets    []accountSet
	advances       []advanceRecord
	listings       []listingRecord
	audits         []auditRecord
	healthyPeriods []period
	finalBalances  map[AccountIndex][]finalBalance
	messages       []*Message
	// successors is indexed by retired region.
	successors map[int]int

	// violations holds what recording and Verify found. Check adds its findings to a copy.
	violations violationList
}

type period struct{ start, end time.Duration }

// New returns an empty Checker. It panics if options.Regions has no entry or more than 16.
func New(options Options) *Checker {
	if len(options.Regions) == 0 || len(options.Regions) > maxRegionCount {
		panic(fmt.Sprintf("checker: Regions has %d entries, expected 1 to %d", len(options.Regions), maxRegionCount))
	}
	return &Checker{
		options: options, pendingIDs: pendingIDs{}, violations: newViolationList(),
		terms: map[WriteIndex]Terms{}, appliedTimes: map[appliedKey]time.Duration{}, finalBalances: map[AccountIndex][]finalBalance{},
		successors: map[int]int{}, closures: map[AccountIndex][]WriteIndex{},
	}
}

// RecordHealthyPeriod states that all links and shards worked from start to end. A false rights_unavailable for a
// debit that was sent and answered within one such period is a violation, unless it set local_only.
func (c *Checker) RecordHealthyPeriod(start, end time.Duration) {
	c.healthyPeriods = append(c.healthyPeriods, period{start, end})
}

// Rule names one check.
type Rule string

// The rules that a Violation can name.
const (
	RuleSingleOutcome    Rule = "single_outcome"
	RuleConflict         Rule = "conflict"
	RuleDeadline         Rule = "deadline"
	RuleValidAnswer      Rule = "valid_answer"
	RuleOverdraft        Rule = "overdraft"
	RuleNegative         Rule = "negative_amount"
	RuleReadBounds       Rule = "read_bounds"
	RuleMonotonicRead    Rule = "monotonic_read"
	RuleReadOrder        Rule = "read_order"
	RuleSessionToken     Rule = "session_token"
	RuleSessionMonotonic Rule = "session_monotonic"
	RuleSessionLag       Rule = "session_lag"
	RuleFalseNotFound    Rule = "false_not_found"
	RuleFalseRefusal     Rule = "false_refusal"
	RuleLocalRefusal     Rule = "local_refusal"
	RuleLiveness         Rule = "liveness"
	RuleConservation     Rule = "conservation"
	RuleAuditCount       Rule = "audit_count"
	RuleHistory          Rule = "history"
	RuleConvergence      Rule = "convergence"
	RuleFinalBalance     Rule = "final_balance"
	RuleFinalRights      Rule = "final_rights"
	RuleFollowUp         Rule = "follow_up"
	RuleFreeze           Rule = "freeze"
	RuleStatement        Rule = "statement"
	RuleFeed             Rule = "feed"
)

// Violation is one broken promise.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Message string `json:"message"`
}

// String returns the rule and the message.
func (v Violation) String() string { return string(v.Rule) + ": " + v.Message }

// maxExamplesPerRule bounds the memory of a run in which everything fails. One rule's examples never displace another's.
const maxExamplesPerRule = 100

type violationList struct {
	counts   map[Rule]int
	examples []Violation
}

func (l *violationList) addViolation(rule Rule, format string, arguments ...any) {
	if l.counts[rule] < maxExamplesPerRule {
		l.examples = append(l.examples, Violation{rule, fmt.Sprintf(format, arguments...)})
	}
	l.counts[rule]++
}

func newViolationList() violationList { return violationList{counts: map[Rule]int{}} }

func (l *violationList) merge(other violationList) {
	exampleCounts := maps.Clone(l.counts)
	for _, example := range other.examples {
		if exampleCounts[example.Rule]++; exampleCounts[example.Rule] <= maxExamplesPerRule {
			l.examples = append(l.examples, example)
		}
	}
	for rule, count := range other.counts {
		l.counts[rule] += count
	}
}

func (l *violationList) getTotalCount() (total int) {
	for _, count := range l.counts {
		total += count
	}
	return total
}

// Report is the result of Check.
type Report struct {
	ViolationCount       int
	ViolationCountByRule map[Rule]int
	// Violations holds the first 100 of each rule.
	Violations []Violation
	// The counts below are of all writes but openings, by Class.
	ConfirmedCount, JustifiedRefusalCount, FalseRefusalCount, UnknownCount int
}

// Class is the verdict on one write.
type Class uint8

// A refusal for lack of funds or rights is false if the opening balance, plus the credits confirmed before the first
// attempt, less every other debit sent before the answer and not refused, covered the debit.
const (
	ClassUnknown Class = iota
	ClassConfirmed
	ClassJustifiedRefusal
	ClassFalseRefusal
)

const chunkBits = 12

// chunkedList is an append-only list that never copies its items, so growth needs no second copy of the record.
type chunkedList[T any] struct {
	chunks []*[1 << chunkBits]T
	length int
}

func (l *chunkedList[T]) append(item T) {
	if l.length>>chunkBits == len(l.chunks) {
		l.chunks = append(l.chunks, new([1 << chunkBits]T))
	}
	*l.get(l.length) = item
	l.length++
}

func (l *chunkedList[T]) get(index int) *T {
	return &l.chunks[index>>chunkBits][index&(1<<chunkBits-1)]
}
