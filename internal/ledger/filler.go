package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

// Gap is a range of one origin's stream on one shard whose records survive nowhere, and which ends where a net change does.
//
// BuildFiller replaces the lost records with a filler: other records of the same total size, the same effect and the same
// final running hash. So the stream is whole again, and needs no special case anywhere: a region that has applied the net
// change backfills the filler as history, and any other replays it.
type Gap struct {
	origin, regionCount int
	net                 *Net
	// start is the cursor after the surviving records.
	start  stream.Cursor
	sums   map[cell]money.Sum
	totals netTotals
}

// NewGap returns the gap of the whole range of a complete net change.
func NewGap(origin, regionCount int, net *Net) (*Gap, error) {
	g := &Gap{origin: origin, regionCount: regionCount, net: net, start: net.RangeStart, sums: map[cell]money.Sum{}, totals: net.totals}
	g.totals.inflows = maps.Clone(net.totals.inflows)
	for _, blocks := range net.runs {
		reader := runReader{rest: net.getBlockRecords(blocks)}
		for reader.readAddition() {
			g.sums[reader.target] = g.sums[reader.target].Add(reader.addition)
		}
		if err := reader.bits.Err(); err != nil {
			return nil, err
		}
	}
	return g, nil
}

// RemoveRecords shortens the gap by surviving records at its start.
func (g *Gap) RemoveRecords(records []byte) error {
	g.start = g.start.Advance(records)
	return VisitStreamPostings(records, func(posting *Posting) {
		if posting.IsRefused() || !posting.isSummable() {
			return
		}
		first := getFirstCell(posting.Account, 2*g.regionCount)
		posting.visitChanges(g.origin, func(region int, share, held int64) {
			shareCell, heldCell := first+cell(region), first+cell(g.regionCount+region)
			g.sums[shareCell], g.sums[heldCell] = g.sums[shareCell].AddAmount(-share), g.sums[heldCell].AddAmount(-held)
		})
		if posting.IsSummary() {
			g.totals.paymentCount += addSummaryTotals(g.totals.inflows, posting, -1)
		} else if posting.isPayment() {
			g.totals.paymentCount--
		}
		if key := accountInflow + inflowKey(posting.Account); posting.isExternal() {
			g.totals.inflows[key] = g.totals.inflows[key].AddAmount(-posting.GetBalanceChange())
		}
	})
}

// VisitStreamPostings calls visit with each posting among whole stream records.
func VisitStreamPostings(records []byte, visit func(posting *Posting)) error {
	var posting Posting
	return stream.VisitRecords(records, func(payload []byte) error {
		if len(payload) >= headerSize && (isMarker(payload) || isPadding(payload)) {
			return nil
		}
		err := posting.Decode(payload)
		if err == nil {
			visit(&posting)
		}
		return err
	})
}

// OpeningTable describes the openings of one shard, by account.
type OpeningTable map[AccountKey]openingEntry

type openingEntry struct {
	timestamp cut.Timestamp
	currency  money.Currency
}

// AddRecords adds the openings among whole stream records.
func (t OpeningTable) AddRecords(records []byte) error {
	return VisitStreamPostings(records, func(posting *Posting) {
		if posting.Kind == KindOpening && !posting.IsRefused() {
			t[posting.Account] = openingEntry{posting.Timestamp, posting.getCurrency()}
		}
	})
}

// BuildFiller returns the records that replace those of the gap. openings has those of the surviving records of all origins,
// and receives the gap's. lastCut is the last marker before the gap, and nextCut the first after it.
func (g *Gap) BuildFiller(openings OpeningTable, lastCut, nextCut *cut.Cut) ([]byte, error) {
	var kept []keptRecord
	err := stream.VisitRecords(g.net.Records, func(payload []byte) error {
		if payload[0] != netPosting {
			return nil
		}
		offset, record := splitNetPosting(payload)
		if offset >= g.start.Offset {
			kept = append(kept, keptRecord{offset, record})
		}
		return openings.AddRecords(record)
	})
	if err != nil {
		return nil, err
	}
	buildRecords := func(isDense bool) ([]byte, error) {
		postings := g.listPostings()
		// A gap of only markers hides no write. A summary would make the state of every open hold unknown.
		if g.totals.floor > lastCut.Vector[g.origin] {
			if postings, err = g.addTotals(postings, openings, nextCut, isDense); err != nil {
				return nil, err
			}
		}
		layout := fillerLayout{Backlog: stream.Backlog{Batch: stream.Batch{Start: g.start}}, pending: postings, isDense: isDense}
		return layout.buildRecords(kept, g.net.RangeEnd)
	}
	if records, err := buildRecords(false); !errors.Is(err, errGapTooShort) {
		return records, err
	}
	return buildRecords(true)
}

// listPostings returns postings with the gap's effect on the accounts. The origin's own accounts come last, in the order of
// their openings, which may be in the gap.
func (g *Gap) listPostings() (postings []Posting) {
	keys := map[AccountKey]bool{}
	for target := range g.sums {
		key, _ := splitCell(target, 2*g.regionCount)
		keys[key] = true
	}
	getRank := func(key AccountKey) int { return (key.GetOwner() + g.regionCount - g.origin - 1) % g.regionCount }
	for _, key := range slices.SortedFunc(maps.Keys(keys), func(a, b AccountKey) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a, b)) }) {
		postings = append(postings, g.listAccountPostings(key)...)
	}
	return postings
}

// listAccountPostings puts the postings that raise the origin's share first, so that it is never negative.
func (g *Gap) listAccountPostings(key AccountKey) []Posting {
	var raising, lowering []Posting
	addPosting := func(kind Kind, amount int64, detail []byte, raisesShare bool) {
		// No cut at or past the floor lacks a cause of the lost postings, and no region has adopted one below it.
		posting := Posting{Kind: kind, Timestamp: g.totals.floor, Account: key, Amount: amount, Detail: detail}
		if raisesShare {
			raising = append(raising, posting)
		} else {
			lowering = append(lowering, posting)
		}
	}
	first := getFirstCell(key, 2*g.regionCount)
	held := g.sums[first+cell(g.regionCount+g.origin)]
	balance, granted, grantedTotal := held, make([]int64, g.regionCount), int64(0)
	addGrant := func() {
		if grantedTotal > 0 {
			addPosting(KindGrant, grantedTotal, appendShareList(nil, granted), false)
		}
		granted, grantedTotal = make([]int64, g.regionCount), 0
	}
	for region := range g.regionCount {
		share := g.sums[first+cell(region)]
		if balance = balance.Add(share); region == g.origin {
			continue
		}
		for _, amount := range splitSum(share) {
			if amount > math.MaxInt64-grantedTotal {
				addGrant()
			}
			granted[region], grantedTotal = amount, grantedTotal+amount
		}
	}
	addGrant()
	heldChanges := splitSum(held)
	for _, amount := range splitSum(balance) {
		var detail summaryDetail
		// With equal signs, the change of the share cannot overflow.
		if len(heldChanges) > 0 && (heldChanges[0] < 0) == (amount < 0) {
			detail.held, heldChanges = heldChanges[0], heldChanges[1:]
		}
		if amount > 0 {
			addPosting(KindSummaryCredit, amount, detail.encodeFields(), amount > detail.held)
		} else {
			addPosting(KindSummaryDebit, -amount, detail.encodeFields(), amount > detail.held)
		}
	}
	for _, amount := range heldChanges {
		addPosting(KindSummaryCredit, 0, (&summaryDetail{held: amount}).encodeFields(), amount < 0)
	}
	return append(raising, lowering...)
}

// splitSum returns the fewest amounts that add up to sum.
func splitSum(sum money.Sum) (amounts []int64) {
	for sum != (money.Sum{}) {
		amount := max(sum.Clamp(), -math.MaxInt64)
		amounts, sum = append(amounts, amount), sum.AddAmount(-amount)
	}
	return amounts
}

// addTotals stores the gap's change of the audit's totals in the first summary. If postings has none, it adds one, which also
// marks the gap for MayBeSummarized.
func (g *Gap) addTotals(postings []Posting, openings OpeningTable, nextCut *cut.Cut, isDense bool) ([]Posting, error) {
	index := slices.IndexFunc(postings, func(posting Posting) bool { return posting.IsSummary() })
	for owner := 0; index < 0 && owner < g.regionCount; owner++ {
		key := newAccountKey(owner, 0)
		opening, found := openings[key]
		if found && opening.timestamp <= g.totals.floor && (owner == g.origin || opening.timestamp <= nextCut.Vector[owner]) {
			postings, index = append(postings, Posting{Kind: KindSummaryCredit, Timestamp: g.totals.floor, Account: key}), len(postings)
		}
	}
	if index < 0 {
		return postings, nil // The origin knew no account of the shard.
	}
	detail := postings[index].getSummaryDetail()
	detail.paymentCount, detail.inflows = g.totals.paymentCount, map[money.Currency]money.Sum{}
	for key, inflow := range g.totals.inflows {
		currency := money.Currency(key)
		if key >= accountInflow {
			opening, found := openings[AccountKey(key)]
			if !found {
				return nil, fmt.Errorf("a net change has an inflow to account %d, whose opening is in no source", AccountKey(key))
			}
			currency = opening.currency
		}
		detail.inflows[currency] = detail.inflows[currency].Add(inflow)
	}
	if isDense {
		markExternalSummaries(postings, openings, &detail)
	}
	maps.DeleteFunc(detail.inflows, func(_ money.Currency, inflow money.Sum) bool { return inflow == money.Sum{} })
	postings[index].Detail = detail.encodeFields()
	return postings, nil
}

// maxSearchedSummaries is the number of summaries of one currency whose subsets markExternalSummaries tries. The rest follow the last.
const maxSearchedSummaries = 14

// markExternalSummaries changes the kind of the summaries whose amounts best explain the inflows in totals, and subtracts
// them from totals. A gap with one record per account, which has no spare bytes, then has no inflow left to store.
func markExternalSummaries(postings []Posting, openings OpeningTable, totals *summaryDetail) {
	byCurrency := map[money.Currency][]*Posting{}
	for index := range postings {
		if posting := &postings[index]; posting.IsSummary() && posting.Amount > 0 && len(posting.Detail) == 0 {
			currency := openings[posting.Account].currency
			byCurrency[currency] = append(byCurrency[currency], posting)
		}
	}
	for currency, summaries := range byCurrency {
		changes := make([]money.Sum, min(len(summaries), maxSearchedSummaries))
		for index, summary := range summaries {
			bit := min(index, len(changes)-1)
			changes[bit] = changes[bit].AddAmount(-summary.GetBalanceChange())
		}
		inflow, bestSubset, bestCost := totals.inflows[currency], 0, math.MaxInt
		for subset := range 1 << len(changes) {
			rest := inflow
			for bit, change := range changes {
				if subset>>bit&1 == 1 {
					rest = rest.Add(change)
				}
			}
			// Among equal sizes, the larger subset explains more of the payment count.
			cost := -bits.OnesCount(uint(subset))
			if rest != (money.Sum{}) {
				cost += len(appendSum(nil, rest)) * maxSearchedSummaries
			}
			if cost < bestCost {
				totals.inflows[currency], bestSubset, bestCost = rest, subset, cost
			}
		}
		for index, summary := range summaries {
			if bestSubset>>min(index, len(changes)-1)&1 == 1 {
				summary.Kind += KindSummaryDeposit - KindSummaryCredit
				totals.paymentCount--
			}
		}
	}
}

// FindFirstMarker returns the first marker among stream records, the last of which may be incomplete.
func FindFirstMarker(records []byte, regionCount int) (marker cut.Cut, found bool, err error) {
	for payload, size := stream.SplitRecord(records); len(payload) >= headerSize; payload, size = stream.SplitRecord(records) {
		if isMarker(payload) {
			marker, err = decodeMarker(payload, regionCount)
			return marker, true, err
		}
		records = records[size:]
	}
	return marker, false, nil
}
