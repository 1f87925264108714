package ledger

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/money"
)

// summaryDetail is the Detail of a summary: a posting that stands for the lost postings of one account; see BuildFiller.
type summaryDetail struct {
	// held moves from the origin's share to its held amount.
	held int64
	// paymentCount and inflows are added to the audit's totals. One summary carries those of all accounts, less what
	// each KindSummaryDeposit and KindSummaryWithdrawal implies: one payment, and its amount.
	paymentCount int64
	inflows      map[money.Currency]money.Sum
}

// encodeFields omits trailing fields that are zero.
func (d *summaryDetail) encodeFields() (detail []byte) {
	hasTotals := d.paymentCount != 0 || len(d.inflows) > 0
	if hasTotals || d.held != 0 {
		detail = binary.AppendVarint(detail, d.held)
	}
	if hasTotals {
		detail = binary.AppendVarint(detail, d.paymentCount)
	}
	for _, currency := range slices.Sorted(maps.Keys(d.inflows)) {
		detail = appendSum(binary.AppendUvarint(detail, uint64(currency)), d.inflows[currency])
	}
	return detail
}

func (p *Posting) getSummaryDetail() (detail summaryDetail) {
	reader := codec.NewReader(p.Detail)
	if reader.HasMore() {
		detail.held = reader.ReadVarint()
	}
	if reader.HasMore() {
		detail.paymentCount, detail.inflows = reader.ReadVarint(), map[money.Currency]money.Sum{}
	}
	for reader.HasMore() {
		currency := money.Currency(reader.ReadUvarint(math.MaxUint16))
		detail.inflows[currency] = readSum(&reader)
	}
	if p.isExternal() {
		detail.paymentCount++
	}
	return detail
}

// GetSummaryHeld returns what a summary adds to its account's held amount.
func (p *Posting) GetSummaryHeld() int64 { return p.getSummaryDetail().held }

// IsHoldStateUnknown reports whether a summary may include follow-ups of hold, and no later one has closed it. The restore
// voids such a hold, and a region may show it before that void arrives.
func (l *Ledger) IsHoldStateUnknown(hold *Hold) bool {
	last := hold.Last.GetProgress()
	isClosedByRestore := hold.Last.isRestoreVoid() || hold.Last.Role == RoleUnreserved
	return hold.Role == RoleRecorded || (hold.Timestamp <= l.GetSummaryTimestamp(hold.origin) && (last.Remaining > 0 || isClosedByRestore))
}

// IsSummary reports whether p stands for lost postings.
func (p *Posting) IsSummary() bool { return p.Kind.isSummary() }

func (k Kind) isSummary() bool {
	return k == KindSummaryCredit || k == KindSummaryDebit || k == KindSummaryDeposit || k == KindSummaryWithdrawal
}

func isEncodedSummary(payload []byte) bool {
	return Kind(payload[0]&kindMask) == kindEscape && len(payload) > headerSize && Kind(payload[headerSize]).isSummary()
}

// addSummaryTotals adds the totals of a summary to inflows if sign is 1, and subtracts them if sign is -1. It returns the
// change of the payment count.
func addSummaryTotals[Key money.Currency | inflowKey](inflows map[Key]money.Sum, summary *Posting, sign int64) int64 {
	detail := summary.getSummaryDetail()
	for currency, inflow := range detail.inflows {
		if sign < 0 {
			inflow = negateSum(inflow)
		}
		inflows[Key(currency)] = inflows[Key(currency)].Add(inflow)
	}
	return sign * detail.paymentCount
}

func negateSum(sum money.Sum) money.Sum {
	return money.Sum{High: ^sum.High, Low: ^sum.Low}.AddAmount(1)
}

// GetSummaryTimestamp returns the timestamp of the last summary in the stream of origin, or 0. No cut of origin between
// the start of the lost postings and that timestamp is a consistent state.
func (l *Ledger) GetSummaryTimestamp(origin int) cut.Timestamp {
	return l.origins[origin].summaryTimestamp
}
