package postings

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
)

// SummaryDetail is the Detail of a summary: a posting that stands for the lost postings of one account; see BuildReplacement.
type SummaryDetail struct {
	// Held moves from the origin's share to its held amount.
	Held int64
	// PaymentCount and inflows are added to the audit's totals. One summary carries those of all accounts, less what
	// each KindSummaryDeposit and KindSummaryWithdrawal implies: one payment, and its amount.
	PaymentCount int64
	Inflows      map[money.Currency]money.Sum
	// Names describes the lost writes of all accounts. One summary of a replacement has it, and further ones may have its DebtChanges.
	Names *NameDigest
}

// nameDigestTag precedes SummaryDetail.Names in the position of a currency, which is never 0.
const nameDigestTag = 0

// EncodeFields omits trailing fields that are zero.
func (d *SummaryDetail) EncodeFields() (detail []byte) {
	hasTotals := d.PaymentCount != 0 || len(d.Inflows) > 0 || d.Names != nil
	if hasTotals || d.Held != 0 {
		detail = binary.AppendVarint(detail, d.Held)
	}
	if hasTotals {
		detail = binary.AppendVarint(detail, d.PaymentCount)
	}
	for _, currency := range slices.Sorted(maps.Keys(d.Inflows)) {
		detail = AppendSum(binary.AppendUvarint(detail, uint64(currency)), d.Inflows[currency])
	}
	if d.Names != nil {
		detail = d.Names.AppendTo(append(detail, nameDigestTag))
	}
	return detail
}

// GetSummaryDetail decodes the Detail of the summary p.
func (p *Posting) GetSummaryDetail() (detail SummaryDetail) {
	reader := codec.NewReader(p.Detail)
	if reader.HasMore() {
		detail.Held = reader.ReadVarint()
	}
	if reader.HasMore() {
		detail.PaymentCount, detail.Inflows = reader.ReadVarint(), map[money.Currency]money.Sum{}
	}
	for reader.HasMore() {
		if currency := money.Currency(reader.ReadUvarint(math.MaxUint16)); currency == nameDigestTag {
			detail.Names = ReadNameDigest(&reader)
		} else {
			detail.Inflows[currency] = ReadSum(&reader)
		}
	}
	if p.IsExternal() {
		detail.PaymentCount++
	}
	return detail
}

// GetSummaryHeld returns what a summary adds to its account's held amount.
func (p *Posting) GetSummaryHeld() int64 { return p.GetSummaryDetail().Held }

// IsSummary reports whether p stands for lost postings.
func (p *Posting) IsSummary() bool { return p.Kind.isSummary() }

func (k Kind) isSummary() bool {
	return k == KindSummaryCredit || k == KindSummaryDebit || k == KindSummaryDeposit || k == KindSummaryWithdrawal
}

// IsEncodedSummary is IsSummary for an encoded posting.
func IsEncodedSummary(payload []byte) bool {
	return Kind(payload[0]&KindMask) == KindEscape && len(payload) > HeaderSize && Kind(payload[HeaderSize]).isSummary()
}

// AddSummaryTotals adds the totals of a summary to inflows if sign is 1, and subtracts them if sign is -1. It returns the
// change of the payment count.
func AddSummaryTotals[Key money.Currency | uint64](inflows map[Key]money.Sum, summary *Posting, sign int64) int64 {
	detail := summary.GetSummaryDetail()
	for currency, inflow := range detail.Inflows {
		if sign < 0 {
			inflow = NegateSum(inflow)
		}
		inflows[Key(currency)] = inflows[Key(currency)].Add(inflow)
	}
	return sign * detail.PaymentCount
}

// GetFeedCorrection returns the amount of a feed correction, or 0 if p is none.
//
// The feed lists a payment's credits as the payees of its debit, but a summary covers one shard. So it includes credits
// that a surviving debit lists too, and hides the debits of credits that survive. A feed correction is the difference for one
// account. It is stored as a grant of nothing, which has no effect at any cluster version, with the amount in Derived. From version.V7, its
// GetFeedTimestamp follows.
func (p *Posting) GetFeedCorrection() int64 {
	if p.Kind != KindGrant {
		return 0
	}
	amount, _ := binary.Varint(p.Derived)
	return amount
}

// NewFeedCorrection returns one without a timestamp. periodEnd is that of the summarized period whose changes it corrects.
func NewFeedCorrection(account AccountKey, amount int64, periodEnd uint64) *Posting {
	return &Posting{Kind: KindGrant, Account: account, Derived: binary.LittleEndian.AppendUint64(binary.AppendVarint(nil, amount), periodEnd)}
}

// GetFeedTimestamp returns the timestamp by which the feed selects p.
func (p *Posting) GetFeedTimestamp() uint64 {
	if p.GetFeedCorrection() != 0 {
		if _, size := binary.Varint(p.Derived); len(p.Derived) == size+8 {
			return binary.LittleEndian.Uint64(p.Derived[size:])
		}
	}
	return p.Timestamp
}

// NewDigestPosting returns a grant of nothing, without a timestamp, whose Derived has a feed correction of 0 and the names for which
// summary has no room.
func NewDigestPosting(summary *Posting, names *NameDigest) *Posting {
	return &Posting{Kind: KindGrant, Account: summary.Account, Derived: names.AppendTo(binary.LittleEndian.AppendUint64([]byte{0}, summary.Timestamp))}
}

// SplitDigestPosting returns the timestamp of the summary and the encoded names if p is from NewDigestPosting, and otherwise no names.
func (p *Posting) SplitDigestPosting() (summaryTimestamp uint64, names []byte) {
	if p.Kind != KindGrant || len(p.Derived) <= 1+8 || p.Derived[0] != 0 {
		return 0, nil
	}
	return binary.LittleEndian.Uint64(p.Derived[1:]), p.Derived[1+8:]
}
