package workload

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
)

// Kind is what an operation does.
type Kind string

// The kinds of operation.
const (
	Transfer   Kind = "transfer"
	Deposit    Kind = "deposit"
	Withdrawal Kind = "withdrawal"
	Read       Kind = "read"
)

// IsPayment reports whether the kind is that of a write.
func (k Kind) IsPayment() bool {
	return k == Transfer || k == Deposit || k == Withdrawal || k == Hold || k == Transaction || k.IsFollowUp()
}

// Operation is one request of a workload.
type Operation struct {
	// At is the scheduled time, from the start of the run.
	At   time.Duration
	Kind Kind
	// Sequence numbers the payments of all parts together. A retry or a read has the number of its payment.
	Sequence uint64
	// Class indexes Workload.ListClassNames.
	Class int
	// Account is the index of the account that is debited, deposited to or read.
	Account int
	// Payee is the index of the account that a transfer credits.
	Payee int
	// SecondPayer is the index of the other account that a transaction debits.
	SecondPayer int
	Amount      int64
	// Region is the index of the region that receives the request.
	Region int
	// Owner is the index of the region that owns the payment's ID. It differs from Region only in a retry.
	Owner int
	// IsRetry marks a duplicate of the earlier payment with the same Sequence. It must be sent with the same ID.
	IsRetry bool
	// HasRetry marks a payment that a retry will follow. A runner need not keep the IDs of other payments.
	HasRetry bool
	// HasFollowUp marks a hold or capture that a capture, void or refund with the same Sequence, Account and Payee will
	// follow.
	HasFollowUp bool
	IsLocalOnly bool
	Reaction    Reaction
}

// Part selects one of Count disjoint subsets of a workload's operations. The zero value selects all operations.
// A class's payments are divided by the customer's hash, like shards, so that a part sends to only its share of the shard
// leaders. A hot account's payments are divided by sequence number.
type Part struct {
	Index, Count int
	// Region, if not empty, selects only the payments that arrive there, with their reads and retries in any region.
	Region string
	// SpansShards divides the customers independently of their shards, so that every part sends to all leaders.
	SpansShards bool
}

// HasAccount reports whether part opens an account, when each region's accounts are divided by index. That needs no ID.
func (w *Workload) HasAccount(part Part, index int) bool {
	return index%max(part.Count, 1) == part.Index && part.hasRegion(w, w.GetHome(index))
}

func (p *Part) hasCustomer(w *Workload, index int) bool {
	if p.Count > 1 && p.SpansShards {
		return int(crc32.ChecksumIEEE([]byte(w.GetAccountID(index)))%uint32(p.Count)) == p.Index
	}
	return p.Count <= 1 || ids.GetShard(w.GetAccountID(index), p.Count) == p.Index
}

func (p *Part) hasRegion(w *Workload, region int) bool {
	return p.Region == "" || p.Region == w.options.Regions[region]
}

// Generator produces an endless sequence of operations with Poisson arrivals, ordered by time.
//
// Every part draws all the arrivals and drops those of the other parts. The parts' union is therefore exactly the
// undivided workload, and all parts agree on when a hot account is depleted, without communicating.
type Generator struct {
	workload *Workload
	part     Part
	random   source
	// rates holds the payments per second of each class, then of each hot account group, and then the reads per second
	// of each group in polledGroups.
	rates        []float64
	rateSum      float64
	classes      []classState
	hotGroups    []hotGroupState
	polledGroups []*accountGroup
	pollCount    int
	nextArrival  float64 // Seconds.
	sequence     uint64
	pending      operationQueue
}

type classState struct {
	payer, payee, secondPayer selector
	regions                   []float64
	// spendClass is the Class of the spends, if the class has any.
	spendClass int
}

// selector draws account indexes for a Selection.
type selector struct {
	firstIndex int
	ranks      zipf
}

func (w *Workload) newSelector(selection Selection) selector {
	if selection == (Selection{}) {
		return selector{}
	}
	group := w.groups[w.spec.findPopulation(selection.Population)]
	return selector{firstIndex: group.firstIndex, ranks: newZipf(group.count, selection.Zipf)}
}

func (s *selector) drawAccount(random *source) int { return s.firstIndex + s.ranks.drawRank(random) }

// NewGenerator returns a generator of the given part's operations, from time 0.
func (w *Workload) NewGenerator(part Part) (*Generator, error) {
	if part == (Part{}) {
		part.Count = 1
	}
	if part.Index < 0 || part.Index >= part.Count {
		return nil, fmt.Errorf("part index is %d, expected 0 to %d", part.Index, part.Count-1)
	}
	if part.Region != "" && !slices.Contains(w.options.Regions, part.Region) {
		return nil, fmt.Errorf("part region is %q, expected one of %v", part.Region, w.options.Regions)
	}
	g := &Generator{workload: w, part: part, random: w.trafficSeed}
	var weightSum float64
	for _, class := range w.spec.Classes {
		weightSum += class.Weight
	}
	spendClass := len(w.ListClassNames()) - len(w.spec.listSpendClassNames())
	for _, class := range w.spec.Classes {
		g.rates = append(g.rates, w.classRate*(class.Weight/weightSum))
		g.classes = append(g.classes, classState{
			payer: w.newSelector(class.Payer), payee: w.newSelector(class.Payee), secondPayer: w.newSelector(class.SecondPayer),
			regions: resolveWeights(class.Regions, w.options.Regions), spendClass: spendClass,
		})
		if class.OnConfirmation.Spend != (PayeeSpends{}) {
			spendClass++
		}
	}
	for index, rate := range w.hotRates {
		g.rates = append(g.rates, rate)
		g.hotGroups = append(g.hotGroups, w.newHotGroupState(index))
	}
	for index, hot := range w.spec.HotAccounts {
		if group := &w.groups[len(w.spec.Populations)+index]; hot.ReadRate > 0 {
			g.rates, g.polledGroups = append(g.rates, hot.ReadRate*float64(group.count)), append(g.polledGroups, group)
		}
	}
	for _, rate := range g.rates {
		g.rateSum += rate
	}
	g.nextArrival = g.random.drawExponential() / g.rateSum
	return g, nil
}

// GenerateOperation returns the next operation.
func (g *Generator) GenerateOperation() Operation {
	for {
		const maxSeconds = math.MaxInt64 / 2 / float64(time.Second)
		at := time.Duration(min(g.nextArrival, maxSeconds) * float64(time.Second))
		if len(g.pending.entries) > 0 && g.pending.entries[0].operation.At <= at {
			return g.pending.popOperation()
		}
		g.nextArrival += g.random.drawExponential() / g.rateSum
		switch index := g.random.drawWeightedIndex(g.rates); {
		case index < len(g.classes):
			g.generateClassPayment(index, at)
		case index < len(g.classes)+len(g.hotGroups):
			g.generateHotPayment(index-len(g.classes), at)
		default:
			g.generateHotRead(g.polledGroups[index-len(g.classes)-len(g.hotGroups)], at)
		}
	}
}

// generateHotRead queues a read of HotAccount.ReadRate, if it belongs to this part.
func (g *Generator) generateHotRead(group *accountGroup, at time.Duration) {
	account := group.firstIndex + g.random.drawIndex(group.count)
	region := g.workload.GetHome(account)
	if g.pollCount++; g.pollCount%g.part.Count == g.part.Index && g.part.hasRegion(g.workload, region) {
		g.pending.pushOperation(Operation{At: at, Kind: Read, Account: account, Region: region})
	}
}

func (g *Generator) generateClassPayment(classIndex int, at time.Duration) {
	class, state := &g.workload.spec.Classes[classIndex], &g.classes[classIndex]
	payment := Operation{At: at, Kind: class.Kind, Class: classIndex, Amount: class.Amount.drawAmount(&g.random)}
	if class.Kind == Deposit {
		payment.Account = state.payee.drawAccount(&g.random)
	} else {
		payment.Account = state.payer.drawAccount(&g.random)
	}
	if class.Kind == Transfer || class.Kind == Hold || class.Kind == Transaction {
		for payment.Payee = payment.Account; payment.Payee == payment.Account; {
			payment.Payee = state.payee.drawAccount(&g.random)
		}
	}
	if class.Kind == Transaction {
		g.drawSecondPayer(&state.secondPayer, &payment)
	}
	switch {
	case class.AtPayeeHome:
		payment.Region = g.workload.GetHome(payment.Payee)
	case class.Regions != nil:
		payment.Region = g.random.drawWeightedIndex(state.regions)
	case g.random.drawBool(class.AwayShare):
		payment.Region = g.random.drawOtherIndex(len(state.regions), g.workload.GetHome(payment.Account))
	default:
		payment.Region = g.workload.getLocation(payment.Account, at)
	}
	isInPart := g.part.hasRegion(g.workload, payment.Region) && g.part.hasCustomer(g.workload, payment.Account)
	g.schedulePayment(payment, class.Reads, class.Retries, isInPart)
}

// schedulePayment numbers payment. If isInPart, it queues it with its reads and its retry.
func (g *Generator) schedulePayment(payment Operation, reads Reads, retries Retries, isInPart bool) {
	payment.Sequence, payment.Owner = g.sequence, payment.Region
	g.sequence++
	if !isInPart {
		return
	}
	// A source per payment keeps g.random identical in all parts.
	random := deriveSource(g.workload.trafficSeed, payment.Sequence)
	drawRegion := func(otherRegionShare float64) int {
		if random.drawBool(otherRegionShare) {
			return random.drawOtherIndex(len(g.workload.options.Regions), payment.Region)
		}
		return payment.Region
	}
	scheduleRead := func(at time.Duration) {
		g.pending.pushOperation(Operation{
			At: at, Kind: Read, Sequence: payment.Sequence, Class: payment.Class, Account: payment.Account,
			Region: drawRegion(reads.OtherRegionShare),
		})
	}
	if random.drawBool(reads.BeforeShare) {
		scheduleRead(payment.At)
		payment.At += reads.Delay
	}
	payment.HasRetry, payment.HasFollowUp = random.drawBool(retries.Share), payment.Kind == Hold
	payment.Reaction = g.drawReaction(&payment, &random)
	g.pending.pushOperation(payment)
	if random.drawBool(reads.AfterShare) {
		scheduleRead(payment.At + reads.Delay)
	}
	if payment.HasRetry {
		retry := payment
		retry.IsRetry, retry.HasRetry, retry.Region = true, false, drawRegion(retries.OtherRegionShare)
		retry.At += time.Duration(random.drawFloat() * float64(retries.MaxDelay))
		g.pending.pushOperation(retry)
	}
	if payment.HasFollowUp {
		g.scheduleSettlement(payment, &random)
	}
}

// operationQueue is a heap ordered by time and then by insertion. It changes length itself and calls heap.Fix, because
// heap.Push and heap.Pop allocate for every element.
type operationQueue struct {
	entries   []queueEntry
	pushCount uint64
}

type queueEntry struct {
	operation Operation
	order     uint64
}

func (q *operationQueue) pushOperation(operation Operation) {
	q.entries = append(q.entries, queueEntry{operation, q.pushCount})
	q.pushCount++
	heap.Fix(q, len(q.entries)-1)
}

func (q *operationQueue) popOperation() Operation {
	operation, lastIndex := q.entries[0].operation, len(q.entries)-1
	q.entries[0] = q.entries[lastIndex]
	if q.entries = q.entries[:lastIndex]; lastIndex > 0 {
		heap.Fix(q, 0)
	}
	return operation
}

func (q *operationQueue) Len() int       { return len(q.entries) }
func (q *operationQueue) Swap(i, j int)  { q.entries[i], q.entries[j] = q.entries[j], q.entries[i] }
func (q *operationQueue) Push(entry any) { q.entries = append(q.entries, entry.(queueEntry)) }

func (q *operationQueue) Pop() any {
	entry := q.entries[len(q.entries)-1]
	q.entries = q.entries[:len(q.entries)-1]
	return entry
}

func (q *operationQueue) Less(i, j int) bool {
	a, b := &q.entries[i], &q.entries[j]
	return a.operation.At < b.operation.At || (a.operation.At == b.operation.At && a.order < b.order)
}
