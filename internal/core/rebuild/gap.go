package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Gap is a range of one origin's stream on one shard whose records survive nowhere, and which ends where a net change does.
//
// BuildReplacement replaces the lost records with a replacement: other records of the same total size, the same effect and the same
// final running hash. So the stream is whole again, and needs no special case anywhere: a region that has applied the net
// change backfills the replacement as history, and any other replays it.
type Gap struct {
	origin, regionCount int
	netChange           *netchange.NetChange
	// start is the cursor after the surviving records.
	start  stream.Cursor
	sums   map[netchange.Cell]money.Sum
	totals netchange.Totals
	// isForeignID and isForeignKey are nil unless OmitForeignAccounts has been called.
	isForeignID  func(accountID []byte) bool
	isForeignKey func(key postings.AccountKey) bool
	// omitsDigest means that the result of BuildReplacement has no NameDigest.
	omitsDigest bool
	// DigestPosting is set by BuildReplacement if its result has no room for the names. A Rebuilder appends it to the stream.
	DigestPosting *postings.Posting
}

// NewGap returns the gap of the whole range of a complete net change.
func NewGap(origin, regionCount int, netChange *netchange.NetChange) (*Gap, error) {
	g := &Gap{origin: origin, regionCount: regionCount, netChange: netChange, start: netChange.RangeStart, totals: netChange.Totals.Clone()}
	var err error
	g.sums, err = netChange.SumCells(2 * regionCount)
	return g, err
}

// OmitForeignAccounts must precede RemoveRecords in a shard that has been split. Its net changes omit the sums and totals of those accounts.
func (g *Gap) OmitForeignAccounts(shards ids.ShardMap, shard int, openings OpeningTable) {
	g.isForeignID = func(accountID []byte) bool { return shards.GetShardOfHash(xxhash.Sum64(accountID)) != shard }
	g.isForeignKey = func(key postings.AccountKey) bool {
		opening, found := openings[key]
		return found && shards.GetShardOfHash(opening.idHash) != shard
	}
}

func (g *Gap) isForeign(posting *postings.Posting) bool {
	if g.isForeignID != nil && posting.IsRefused() {
		return g.isForeignID(posting.AccountID)
	}
	return g.isForeignKey != nil && g.isForeignKey(posting.Account)
}

// removeForeignAccounts returns the openings of the shard's own accounts, since only those may carry the totals. A net change from before the
// split also has sums of the others.
func (g *Gap) removeForeignAccounts(openings OpeningTable) OpeningTable {
	if g.isForeignKey == nil {
		return openings
	}
	maps.DeleteFunc(g.sums, func(cell netchange.Cell, _ money.Sum) bool {
		key, _ := netchange.SplitCell(cell, 2*g.regionCount)
		return g.isForeignKey(key)
	})
	own := maps.Clone(openings)
	maps.DeleteFunc(own, func(key postings.AccountKey, _ openingEntry) bool { return g.isForeignKey(key) })
	return own
}

// RemoveRecords shortens the gap by surviving records at its start.
func (g *Gap) RemoveRecords(records []byte) error {
	g.start = g.start.Advance(records)
	return postings.VisitStreamPostings(records, func(posting *postings.Posting) {
		if g.isForeign(posting) {
			return
		}
		if g.totals.Names != nil {
			g.totals.Names.AddPosting(posting, -1)
		}
		if posting.IsRefused() || !posting.IsSummable() {
			return
		}
		first := netchange.GetFirstCell(posting.Account, 2*g.regionCount)
		posting.VisitChanges(g.origin, func(region int, share, held int64) {
			shareCell, heldCell := first+netchange.Cell(region), first+netchange.Cell(g.regionCount+region)
			g.sums[shareCell], g.sums[heldCell] = g.sums[shareCell].AddAmount(-share), g.sums[heldCell].AddAmount(-held)
		})
		if posting.IsSummary() {
			g.totals.PaymentCount += postings.AddSummaryTotals(g.totals.Inflows, posting, -1)
		} else if posting.IsPayment() {
			g.totals.PaymentCount--
		}
		if key := netchange.AccountInflow + netchange.InflowKey(posting.Account); posting.IsExternal() {
			g.totals.Inflows[key] = g.totals.Inflows[key].AddAmount(-posting.GetBalanceChange())
		}
	})
}

// listNameDigests returns the forms of the gap's NameDigest, the most exact first. The last is nil.
func (g *Gap) listNameDigests() []*postings.NameDigest {
	names := g.totals.Names
	if names == nil || (names.PaymentCount == 0 && !names.HasNames() && !names.HasAdvances()) {
		return []*postings.NameDigest{nil}
	}
	bounds := names.Clone()
	bounds.OmitsBuckets = true
	return []*postings.NameDigest{names, bounds, nil}
}

// newDigestPosting returns the Gap.DigestPosting for postingList, which lacks the buckets.
func (g *Gap) newDigestPosting(postingList []postings.Posting) *postings.Posting {
	names, index := g.totals.Names.Clone(), slices.IndexFunc(postingList, func(posting postings.Posting) bool { return posting.IsSummary() })
	if names == nil || !names.HasNames() || index < 0 {
		return nil
	}
	names.AdvanceCount, names.DebtChanges = 0, nil
	return postings.NewDigestPosting(&postingList[index], names)
}

// OpeningTable describes the openings of one shard, by account.
type OpeningTable map[postings.AccountKey]openingEntry

type openingEntry struct {
	timestamp cut.Timestamp
	currency  money.Currency
	idHash    uint64
}

// AddRecords adds the openings among whole stream records.
func (t OpeningTable) AddRecords(records []byte) error {
	return postings.VisitStreamPostings(records, func(posting *postings.Posting) {
		if posting.Kind == postings.KindOpening && !posting.IsRefused() {
			t[posting.Account] = openingEntry{posting.Timestamp, posting.GetCurrency(), xxhash.Sum64(posting.AccountID)}
		}
	})
}

// AddNetChange adds the openings that netChange carries.
func (t OpeningTable) AddNetChange(netChange *netchange.NetChange) error {
	return stream.VisitRecords(netChange.Records, func(payload []byte) error {
		if payload[0] != netchange.RecordPosting {
			return nil
		}
		_, record := netchange.SplitPostingRecord(payload)
		return t.AddRecords(record)
	})
}

// BuildReplacement returns the records that replace those of the gap. openings has those of the surviving records of all origins,
// and receives the gap's. lastCut is the last marker before the gap, and nextCut the first after it.
func (g *Gap) BuildReplacement(openings OpeningTable, lastCut, nextCut *cut.Cut) ([]byte, error) {
	var kept []keptRecord
	err := stream.VisitRecords(g.netChange.Records, func(payload []byte) error {
		if payload[0] != netchange.RecordPosting {
			return nil
		}
		offset, record := netchange.SplitPostingRecord(payload)
		if offset >= g.start.Offset {
			kept = append(kept, keptRecord{offset, record})
		}
		return openings.AddRecords(record)
	})
	if err != nil {
		return nil, err
	}
	openings = g.removeForeignAccounts(openings)
	buildRecords := func(names *postings.NameDigest, isDense bool, spread totalsSpread) ([]byte, error) {
		postings := g.listPostings()
		// A gap of only markers hides no write. A summary would make the state of every open hold unknown.
		if g.totals.Floor > lastCut.Vector[g.origin] {
			if postings, err = g.addTotals(postings, openings, nextCut, names, isDense); err != nil {
				return nil, err
			}
			if spread >= spreadOnlyInflows {
				postings = spreadInflows(postings, openings)
			}
			if spread == spreadInflowsAndDebts {
				postings = spreadDebts(postings)
			}
		}
		if names != g.totals.Names {
			g.DigestPosting = g.newDigestPosting(postings)
		}
		layout := replacementLayout{Backlog: stream.Backlog{Batch: stream.Batch{Start: g.start}}, pending: postings, isDense: isDense}
		return layout.buildRecords(kept, g.netChange.RangeEnd)
	}
	for _, names := range g.listNameDigests() {
		spreads := []totalsSpread{spreadNothing, spreadOnlyInflows}
		if names != nil && len(names.DebtChanges) > 0 {
			spreads = append(spreads, spreadInflowsAndDebts)
		}
		for _, spread := range spreads {
			for _, isDense := range []bool{false, true} {
				var records []byte
				if records, err = buildRecords(names, isDense, spread); !errors.Is(err, errGapTooShort) {
					g.omitsDigest = names == nil
					return records, err
				}
			}
		}
	}
	return nil, err
}

// GetUnknownAdvanceBound returns the gap's last timestamp if the result of BuildReplacement may sum an advance or a repayment like any
// payment, so that a rebuild would derive wrong debts. Otherwise it returns 0.
func (g *Gap) GetUnknownAdvanceBound() cut.Timestamp {
	if names := g.totals.Names; !g.omitsDigest || g.totals.PaymentCount == 0 || (names != nil && !names.HasAdvances()) {
		return 0
	}
	return g.totals.Floor
}

// listPostings returns postings with the gap's effect on the accounts. The origin's own accounts come last, in the order of
// their openings, which may be in the gap.
func (g *Gap) listPostings() (postingList []postings.Posting) {
	keys := map[postings.AccountKey]bool{}
	for target := range g.sums {
		key, _ := netchange.SplitCell(target, 2*g.regionCount)
		keys[key] = true
	}
	getRank := func(key postings.AccountKey) int {
		return (key.GetOwner() + g.regionCount - g.origin - 1) % g.regionCount
	}
	for _, key := range slices.SortedFunc(maps.Keys(keys), func(a, b postings.AccountKey) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a, b)) }) {
		postingList = append(postingList, g.listAccountPostings(key)...)
	}
	return postingList
}

// listAccountPostings puts the postings that raise the origin's share first, so that it is never negative.
func (g *Gap) listAccountPostings(key postings.AccountKey) []postings.Posting {
	var raising, lowering []postings.Posting
	addPosting := func(kind postings.Kind, amount int64, detail []byte, raisesShare bool) {
		// No cut at or past the floor lacks a cause of the lost postings, and no region has adopted one below it.
		posting := postings.Posting{Kind: kind, Timestamp: g.totals.Floor, Account: key, Amount: amount, Detail: detail}
		if raisesShare {
			raising = append(raising, posting)
		} else {
			lowering = append(lowering, posting)
		}
	}
	first := netchange.GetFirstCell(key, 2*g.regionCount)
	held := g.sums[first+netchange.Cell(g.regionCount+g.origin)]
	balance, granted, grantedTotal := held, make([]int64, g.regionCount), int64(0)
	addGrant := func() {
		if grantedTotal > 0 {
			addPosting(postings.KindGrant, grantedTotal, postings.AppendShareList(nil, granted), false)
		}
		granted, grantedTotal = make([]int64, g.regionCount), 0
	}
	for region := range g.regionCount {
		share := g.sums[first+netchange.Cell(region)]
		if balance = balance.Add(share); region == g.origin {
			continue
		}
		for _, amount := range postings.SplitSum(share) {
			if amount > math.MaxInt64-grantedTotal {
				addGrant()
			}
			granted[region], grantedTotal = amount, grantedTotal+amount
		}
	}
	addGrant()
	heldChanges := postings.SplitSum(held)
	for _, amount := range postings.SplitSum(balance) {
		var detail postings.SummaryDetail
		// With equal signs, the change of the share cannot overflow.
		if len(heldChanges) > 0 && (heldChanges[0] < 0) == (amount < 0) {
			detail.Held, heldChanges = heldChanges[0], heldChanges[1:]
		}
		if amount > 0 {
			addPosting(postings.KindSummaryCredit, amount, detail.EncodeFields(), amount > detail.Held)
		} else {
			addPosting(postings.KindSummaryDebit, -amount, detail.EncodeFields(), amount > detail.Held)
		}
	}
	for _, amount := range heldChanges {
		addPosting(postings.KindSummaryCredit, 0, (&postings.SummaryDetail{Held: amount}).EncodeFields(), amount < 0)
	}
	return append(raising, lowering...)
}

// addTotals stores names and the gap's change of the audit's totals in the first summary. If postings has none, it adds one, which also
// marks the gap for MayBeSummarized.
func (g *Gap) addTotals(postingList []postings.Posting, openings OpeningTable, nextCut *cut.Cut, names *postings.NameDigest, isDense bool,
) ([]postings.Posting, error) {
	index := slices.IndexFunc(postingList, func(posting postings.Posting) bool { return posting.IsSummary() })
	for owner := 0; index < 0 && owner < g.regionCount; owner++ {
		key := postings.NewAccountKey(owner, 0)
		opening, found := openings[key]
		if found && opening.timestamp <= g.totals.Floor && (owner == g.origin || opening.timestamp <= nextCut.Vector[owner]) {
			postingList, index = append(postingList, postings.Posting{Kind: postings.KindSummaryCredit, Timestamp: g.totals.Floor, Account: key}), len(postingList)
		}
	}
	if index < 0 {
		return postingList, nil // The origin knew no account of the shard.
	}
	detail := postingList[index].GetSummaryDetail()
	detail.PaymentCount, detail.Inflows, detail.Names = g.totals.PaymentCount, map[money.Currency]money.Sum{}, names
	for key, inflow := range g.totals.Inflows {
		currency := money.Currency(key)
		if key >= netchange.AccountInflow {
			opening, found := openings[postings.AccountKey(key)]
			if !found {
				return nil, fmt.Errorf("a net change has an inflow to account %d, whose opening is in no source", postings.AccountKey(key))
			}
			currency = opening.currency
		}
		detail.Inflows[currency] = detail.Inflows[currency].Add(inflow)
	}
	if isDense {
		markExternalSummaries(postingList, openings, &detail)
	}
	maps.DeleteFunc(detail.Inflows, func(_ money.Currency, inflow money.Sum) bool { return inflow == money.Sum{} })
	postingList[index].Detail = detail.EncodeFields()
	return postingList, nil
}

// totalsSpread says which of a gap's totals leave its first summary.
type totalsSpread int

const (
	spreadNothing totalsSpread = iota
	spreadOnlyInflows
	spreadInflowsAndDebts
)

// spreadDebts moves each debt from the first summary's digest to that of a further summary without an amount, which is shorter than the
// posting of an advance or a repayment.
func spreadDebts(postingList []postings.Posting) []postings.Posting {
	index := slices.IndexFunc(postingList, func(posting postings.Posting) bool { return posting.IsSummary() })
	if index < 0 {
		return postingList
	}
	first := &postingList[index]
	detail, further := first.GetSummaryDetail(), []postings.Posting(nil)
	for _, key := range slices.Sorted(maps.Keys(detail.Names.DebtChanges)) {
		debt := postings.SummaryDetail{Names: &postings.NameDigest{DebtChanges: map[postings.AccountKey]int64{key: detail.Names.DebtChanges[key]}}}
		further = append(further, postings.Posting{Kind: postings.KindSummaryCredit, Timestamp: first.Timestamp, Account: first.Account, Detail: debt.EncodeFields()})
	}
	if detail.Names.DebtChanges = nil; first.IsExternal() {
		detail.PaymentCount-- // Its kind implies one payment.
	}
	first.Detail = detail.EncodeFields()
	return slices.Insert(postingList, index+1, further...)
}

// spreadInflows moves each inflow from the first summary to one in its currency, or to a further one without an amount. The spaces
// between the kept records of a gap may be too small for all currencies at once.
func spreadInflows(postingList []postings.Posting, openings OpeningTable) []postings.Posting {
	first := slices.IndexFunc(postingList, func(posting postings.Posting) bool { return posting.IsSummary() })
	if first < 0 {
		return postingList
	}
	setInflows := func(summary *postings.Posting, inflows map[money.Currency]money.Sum) {
		detail := summary.GetSummaryDetail()
		if detail.Inflows = inflows; summary.IsExternal() {
			detail.PaymentCount-- // Its kind implies one payment.
		}
		summary.Detail = detail.EncodeFields()
	}
	inflows := postingList[first].GetSummaryDetail().Inflows
	setInflows(&postingList[first], nil)
	for index := range postingList {
		currency := openings[postingList[index].Account].currency
		if inflow, found := inflows[currency]; found && postingList[index].IsSummary() {
			setInflows(&postingList[index], map[money.Currency]money.Sum{currency: inflow})
			delete(inflows, currency)
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(inflows)) {
		summary := postings.Posting{Kind: postings.KindSummaryCredit, Timestamp: postingList[first].Timestamp, Account: postingList[first].Account}
		setInflows(&summary, map[money.Currency]money.Sum{currency: inflows[currency]})
		postingList = slices.Insert(postingList, first+1, summary)
	}
	return postingList
}

// maxSearchedSummaries is the number of summaries of one currency whose subsets markExternalSummaries tries. The rest follow the last.
const maxSearchedSummaries = 14

// moveTransfersToFront looks for one or two of summaries without which the rest sum to inflow, and makes them the first ones.
func moveTransfersToFront(summaries []*postings.Posting, inflow money.Sum) {
	transferred := postings.NegateSum(inflow)
	for _, summary := range summaries {
		transferred = transferred.AddAmount(summary.GetBalanceChange())
	}
	// The index 0 under the change 0 serves the case of one summary.
	indexByChange := map[money.Sum]int{{}: 0}
	for index, summary := range summaries {
		if earlier, found := indexByChange[transferred.AddAmount(-summary.GetBalanceChange())]; found && index > 0 {
			summaries[0], summaries[earlier] = summaries[earlier], summaries[0]
			summaries[1], summaries[index] = summary, summaries[1]
			return
		}
		indexByChange[money.NewSum(summary.GetBalanceChange())] = index
	}
}

// markExternalSummaries changes the kind of the summaries whose amounts best explain the inflows in totals, and subtracts
// them from totals. A gap with one record per account, which has no spare bytes, then has no inflow left to store.
func markExternalSummaries(postingList []postings.Posting, openings OpeningTable, totals *postings.SummaryDetail) {
	byCurrency := map[money.Currency][]*postings.Posting{}
	for index := range postingList {
		if posting := &postingList[index]; posting.IsSummary() && posting.Amount > 0 && len(posting.Detail) == 0 {
			currency := openings[posting.Account].currency
			byCurrency[currency] = append(byCurrency[currency], posting)
		}
	}
	for currency, summaries := range byCurrency {
		moveTransfersToFront(summaries, totals.Inflows[currency])
		changes := make([]money.Sum, min(len(summaries), maxSearchedSummaries))
		for index, summary := range summaries {
			bit := min(index, len(changes)-1)
			changes[bit] = changes[bit].AddAmount(-summary.GetBalanceChange())
		}
		inflow, bestSubset, bestCost := totals.Inflows[currency], 0, math.MaxInt
		for subset := range 1 << len(changes) {
			remainder := inflow
			for bit, change := range changes {
				if subset>>bit&1 == 1 {
					remainder = remainder.Add(change)
				}
			}
			// Among equal sizes, the larger subset explains more of the payment count.
			cost := -bits.OnesCount(uint(subset))
			if remainder != (money.Sum{}) {
				cost += len(postings.AppendSum(nil, remainder)) * maxSearchedSummaries
			}
			if cost < bestCost {
				totals.Inflows[currency], bestSubset, bestCost = remainder, subset, cost
			}
		}
		for index, summary := range summaries {
			if bestSubset>>min(index, len(changes)-1)&1 == 1 {
				summary.Kind += postings.KindSummaryDeposit - postings.KindSummaryCredit
				totals.PaymentCount--
			}
		}
	}
}
