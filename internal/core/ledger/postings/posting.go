// Package postings defines postings and the other records of a stream, with their stored encodings. It has no state.
package postings

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// Kind is the type of a stream record. The values are stored.
type Kind uint8

// Each comment gives the layout of Posting.Detail. A new kind takes the next value, up to 255, and needs an entry in traitsByKind.
const (
	KindMarker            Kind = 1  // not a posting; see AppendMarker
	KindOpening           Kind = 2  // the currency (2 bytes), optionally rights regions (see splitOpeningDetail), then a share list
	KindDeposit           Kind = 3  // empty
	KindWithdrawal        Kind = 4  // empty
	KindDebit             Kind = 5  // a payee list
	KindCredit            Kind = 6  // the payer's ID
	KindGrant             Kind = 7  // a share list
	KindHold              Kind = 8  // the timeout in nanoseconds, then a payee list
	KindCapture           Kind = 9  // the hold's name, HoldOptions, then optionally a payee list
	KindVoid              Kind = 10 // the hold's name, then HoldOptions unless they are 0
	KindExpiry            Kind = 11 // the hold's name
	KindRefund            Kind = 12 // the original payment's name, then a payee list of its payer
	KindFreeze            Kind = 13 // empty
	KindUnfreezeAll       Kind = 14 // empty; the unfreeze of cluster versions 2 and 3
	KindEscape            Kind = 15 // not a kind; see KindMask
	KindSummaryCredit     Kind = 18 // a SummaryDetail
	KindSummaryDebit      Kind = 19 // a SummaryDetail
	KindRecorded          Kind = 20 // an encoded posting, which has no effect; see recordWrite
	KindSummaryDeposit    Kind = 22 // a SummaryDetail; see markExternalSummaries
	KindSummaryWithdrawal Kind = 23 // a SummaryDetail
	KindUnfreeze          Kind = 24 // empty, or the origin (1 byte) and the name of a freeze
	KindAdjustment        Kind = 25 // the hold's name, then the timeout in nanoseconds or 0
	KindRightsChange      Kind = 28 // one region index per byte
	KindHint              Kind = 29 // the region (1 byte), then the duration in seconds
	KindClosure           Kind = 30 // the successor's ID
)

// The first byte of an encoded posting holds its Kind, its nameEncoding, and whether flags follow Amount. For a
// Kind above KindEscape it holds KindEscape, and the Kind is the byte after the timestamp.
const (
	KindMask          = 0x0f
	hasFlagsBit       = 0x10
	NameEncodingShift = 5
	// DeclaredHashBit marks a record of a dense replacement whose running hash is given, not computed.
	DeclaredHashBit = 0x80
)

// HeaderSize covers the kind and the timestamp, which start every stream record.
const HeaderSize = 9

const currencySize = 2

// Posting is one change to one account, made in one origin region, or the refusal of one. Its slices point into the
// buffer that it was decoded from.
type Posting struct {
	Kind      Kind
	LocalOnly bool
	// OpensFrozen marks an opening that a freeze with the same timestamp follows. It has no effect of its own.
	OpensFrozen bool
	// CrossRegion marks a write that waited for another region. It is not part of the body. Cluster version 5.
	CrossRegion bool
	// MatchAnyRegion marks a write whose name identifies it under every prefix. It is not part of the body. Cluster version 6.
	MatchAnyRegion bool
	// Role is set on the postings that result from a restore.
	Role RepairRole
	// MatchedRegion is set in a match record; see IsMatch.
	MatchedRegion uint8
	// Refusal is set on a refused payment, which has no effect and no Account.
	Refusal   pb.Reason
	Timestamp cut.Timestamp
	Account   AccountKey
	Amount    int64
	// WholeAmount is, with RoleCompletion, the amount of the write.
	WholeAmount int64
	// PaymentName is the payment's ID without its prefix, which is the origin. Openings and grants have none.
	PaymentName Name
	Detail      []byte
	// AccountID is stored in openings and refusals only.
	AccountID []byte
	// Annotation is opaque client data that is part of the payment's body.
	Annotation []byte
	// Derived is what the ledger worked out, and is not part of the body: the Progress of a hold or
	// follow-up, the source of a credit that no transfer made (see GetSource), and the freezes that are lifted (see Freeze).
	// That of a refusal is its GetAmountLimit.
	Derived []byte
	// Author names the API token that made the write (see AppendAuthor). It is not part of the body.
	Author []byte
	// Transaction is set in the parts of a transaction, and in some of its credits; see AppendTransaction. Cluster version 6.
	Transaction []byte
	// PreviousTimestamp is set in a posting with IsOrdered that arrives in its origin during a reservation on its account. It is the highest
	// timestamp of those before it since the account last had no reservation, or else 1. It is not part of the body. Cluster version 7.
	PreviousTimestamp cut.Timestamp
}

// AppendTo appends the encoded posting to buffer.
func (p *Posting) AppendTo(buffer []byte) []byte { return p.AppendFields(buffer, true) }

// AppendFields is AppendTo, but omits the timestamp of a Write, which has none yet.
func (p *Posting) AppendFields(buffer []byte, hasTimestamp bool) []byte {
	kindIndex, timestamp := len(buffer), cut.Timestamp(0)
	if buffer = append(buffer, byte(min(p.Kind, KindEscape))); hasTimestamp {
		buffer, timestamp = binary.LittleEndian.AppendUint64(buffer, p.Timestamp), p.Timestamp
	}
	if p.Kind > KindEscape {
		buffer = append(buffer, byte(p.Kind))
	}
	buffer, encoding := p.PaymentName.appendTo(buffer, timestamp)
	buffer[kindIndex] |= byte(encoding) << NameEncodingShift
	buffer = codec.AppendBytes(buffer, p.Detail)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.Account)), uint64(p.Amount))
	flags := p.getFlags()
	if flags == 0 {
		return buffer
	}
	buffer[kindIndex] |= hasFlagsBit
	buffer = p.appendFlags(buffer, flags)
	if flags&flagRefusal != 0 {
		if buffer = append(buffer, byte(ToStoredReason(p.Refusal))); p.IsMatch() {
			buffer = append(buffer, p.MatchedRegion)
		}
	}
	if flags&flagAccountID != 0 {
		buffer = codec.AppendBytes(buffer, p.AccountID)
	}
	if flags&flagAnnotation != 0 {
		buffer = codec.AppendBytes(buffer, p.Annotation)
	}
	if flags&flagDerived != 0 {
		buffer = codec.AppendBytes(buffer, p.Derived)
	}
	if flags&flagRole != 0 {
		buffer = binary.AppendUvarint(append(buffer, byte(p.Role)), uint64(p.WholeAmount))
	}
	if flags&flagAuthor != 0 {
		buffer = codec.AppendBytes(buffer, p.Author)
	}
	if flags&flagTransaction != 0 {
		buffer = codec.AppendBytes(buffer, p.Transaction)
	}
	if flags&flagPreviousTimestamp != 0 {
		buffer = binary.AppendUvarint(buffer, p.PreviousTimestamp)
	}
	return buffer
}

// ReadFields decodes what AppendFields wrote, and fails the reader if it is malformed.
func (p *Posting) ReadFields(reader *codec.Reader, hasTimestamp bool) {
	*p = Posting{}
	first := reader.ReadUint8()
	if p.Kind = Kind(first & KindMask); hasTimestamp {
		p.Timestamp = reader.ReadUint64()
	}
	if p.Kind == KindEscape {
		p.Kind = readEscapedKind(reader)
	}
	p.PaymentName.readFrom(reader, NameEncoding(first&^DeclaredHashBit>>NameEncodingShift), p.Timestamp)
	p.Detail = reader.ReadBytes()
	p.Account = AccountKey(reader.ReadUvarint(math.MaxUint32))
	p.Amount = int64(reader.ReadUvarint(math.MaxInt64))
	var flags postingFlags
	if first&hasFlagsBit != 0 {
		flags = p.readFlags(reader)
	}
	p.LocalOnly, p.OpensFrozen, p.CrossRegion = flags&flagLocalOnly != 0, flags&flagOpensFrozen != 0, flags&flagCrossRegion != 0
	if p.MatchAnyRegion = flags&flagMatchAnyRegion != 0; flags&flagRefusal != 0 {
		if p.Refusal = ReadReason(reader); p.IsMatch() {
			p.MatchedRegion = uint8(reader.ReadUvarint(config.MaxRegions - 1))
		}
	}
	if flags&flagAccountID != 0 {
		p.AccountID = reader.ReadBytes()
	}
	if flags&flagAnnotation != 0 {
		p.Annotation = reader.ReadBytes()
	}
	if flags&flagDerived != 0 {
		p.Derived = reader.ReadBytes()
	}
	if flags&flagRole != 0 {
		p.Role, p.WholeAmount = RepairRole(reader.ReadUvarint(uint64(RoleUnreserved))), int64(reader.ReadUvarint(math.MaxInt64))
	}
	if flags&flagAuthor != 0 {
		p.Author = reader.ReadBytes()
	}
	if flags&flagTransaction != 0 {
		p.Transaction = reader.ReadBytes()
	}
	if flags&flagPreviousTimestamp != 0 {
		p.PreviousTimestamp = reader.ReadUvarint(math.MaxUint64)
	}
	if p.Kind <= KindMarker || (p.Kind == KindOpening && len(p.Detail) < currencySize) {
		reader.Fail()
	}
}

func readEscapedKind(reader *codec.Reader) Kind {
	kind := Kind(reader.ReadUint8())
	if kind <= KindEscape {
		reader.Fail()
	} else if int(kind) >= len(traitsByKind) {
		reader.FailWith(fmt.Errorf("posting kind %d is %w", kind, version.ErrUnsupported))
	}
	return kind
}

// Decode replaces p with the posting in payload.
func (p *Posting) Decode(payload []byte) error {
	if p.decodePlain(payload) {
		return nil
	}
	reader := codec.NewReader(payload)
	p.ReadFields(&reader, true)
	if reader.HasMore() {
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode posting of %d bytes: %w", len(payload), err)
	}
	return nil
}

// IsRefused reports whether p records a refusal.
func (p *Posting) IsRefused() bool { return p.Refusal != pb.Reason_none }

// IsRequested reports whether a client's request made p, so that a retry must find it.
func (p *Posting) IsRequested() bool {
	return p.Kind.hasTrait(traitRequested) && !p.IsPlacementOnly()
}

// HasSameBody reports whether p and other, which have the same ID, stand for the same request.
func (p *Posting) HasSameBody(other *Posting) bool {
	if len(p.Transaction) > 0 || len(other.Transaction) > 0 {
		return hasSameLegs(p.Transaction, other.Transaction) && p.LocalOnly == other.LocalOnly && bytes.Equal(p.Annotation, other.Annotation)
	}
	if (p.Kind != other.Kind && (!p.Kind.IsUnfreeze() || !other.Kind.IsUnfreeze())) ||
		p.Amount != other.Amount || p.LocalOnly != other.LocalOnly || p.OpensFrozen != other.OpensFrozen ||
		!bytes.Equal(p.Annotation, other.Annotation) {
		return false
	}
	if p.Kind == KindOpening {
		return p.GetCurrency() == other.GetCurrency() && bytes.Equal(p.GetRightsRegions(), other.GetRightsRegions())
	}
	return bytes.Equal(p.Detail, other.Detail)
}

// GetCurrency returns the currency of the opening p.
func (p *Posting) GetCurrency() money.Currency {
	return money.Currency(binary.LittleEndian.Uint16(p.Detail))
}

// GetBalanceChange returns what p adds to its account's balance.
func (p *Posting) GetBalanceChange() int64 {
	switch p.Kind {
	case KindOpening, KindDeposit, KindCredit, KindSummaryCredit, KindSummaryDeposit:
		return p.Amount
	case KindWithdrawal, KindDebit, KindCapture, KindRefund, KindSummaryDebit, KindSummaryWithdrawal:
		return -p.Amount
	default:
		return 0
	}
}

// VisitChanges calls visit with each addition to a region's share and held amount that p stands for. These are all of
// a posting's effects on an account that commute by addition.
func (p *Posting) VisitChanges(origin int, visit func(region int, share, held int64)) {
	addShare := func(region int, amount int64) { visit(region, amount, 0) }
	switch p.Kind {
	case KindOpening:
		_, shareList := splitOpeningDetail(p.Detail)
		VisitShareList(shareList, addShare)
	case KindGrant:
		visit(origin, -p.Amount, 0)
		VisitShareList(p.Detail, addShare)
	case KindHold:
		visit(origin, -p.Amount, p.Amount)
	case KindCapture, KindVoid, KindExpiry, KindAdjustment:
		share := p.getNetReleased()
		visit(origin, share, p.GetBalanceChange()-share)
	case KindSummaryCredit, KindSummaryDebit, KindSummaryDeposit, KindSummaryWithdrawal:
		held := p.GetSummaryDetail().Held
		visit(origin, p.GetBalanceChange()-held, held)
	default:
		visit(origin, p.GetBalanceChange(), 0)
	}
}

// AppendOpeningDetail appends the Detail of an opening whose balance is split into shares, by region.
func AppendOpeningDetail(buffer []byte, currency money.Currency, shares []int64, rightsRegions ...byte) []byte {
	if buffer = binary.LittleEndian.AppendUint16(buffer, uint16(currency)); len(rightsRegions) > 0 {
		buffer = codec.AppendBytes(append(buffer, openingRegionsTag), rightsRegions)
	}
	return AppendShareList(buffer, shares)
}

// AppendShareList appends the positive elements of amounts, each after its region.
func AppendShareList(buffer []byte, amounts []int64) []byte {
	for region, amount := range amounts {
		if amount > 0 {
			buffer = binary.AppendUvarint(append(buffer, byte(region)), uint64(amount))
		}
	}
	return buffer
}

// VisitShareList decodes the result of AppendShareList.
func VisitShareList(list []byte, visit func(region int, amount int64)) {
	for reader := codec.NewReader(list); reader.HasMore(); {
		visit(int(reader.ReadUvarint(config.MaxRegions-1)), int64(reader.ReadUvarint(math.MaxInt64)))
	}
}

// AppendPayeeList appends the Detail of a debit. The last amount is implied by the debit's.
func AppendPayeeList(buffer []byte, payees []*pb.Payee) []byte {
	for index, payee := range payees {
		buffer = codec.AppendBytes(buffer, payee.To)
		if index < len(payees)-1 {
			buffer = binary.AppendUvarint(buffer, uint64(payee.Amount))
		}
	}
	return buffer
}

// VisitPayees calls visit with each payee of a debit, hold, capture or refund.
func (p *Posting) VisitPayees(visit func(accountID []byte, amount int64)) {
	reader := codec.NewReader(p.Detail)
	switch p.Kind {
	case KindDebit:
	case KindHold:
		reader.ReadUvarint(math.MaxInt64)
	case KindRefund:
		reader.ReadBytes()
	case KindCapture:
		p.visitCapturePayees(visit)
		return
	default:
		return
	}
	visitPayeeList(reader.GetUnread(), p.Amount, visit)
}

// visitPayeeList decodes the result of AppendPayeeList for payees whose amounts sum to total.
func visitPayeeList(list []byte, total int64, visit func(accountID []byte, amount int64)) {
	for reader, remaining := codec.NewReader(list), total; reader.HasMore(); {
		accountID, amount := reader.ReadBytes(), remaining
		if reader.HasMore() {
			amount = int64(reader.ReadUvarint(uint64(remaining)))
		}
		remaining -= amount
		visit(accountID, amount)
	}
}

// GetPayees returns the payees of a debit, hold, capture or refund.
func (p *Posting) GetPayees() []*pb.Payee {
	var payees []*pb.Payee
	p.VisitPayees(func(accountID []byte, amount int64) {
		payees = append(payees, &pb.Payee{To: string(accountID), Amount: amount})
	})
	return payees
}

// GetTimestamp returns the timestamp of an encoded posting, or the origin's component of an encoded marker.
func GetTimestamp(payload []byte) cut.Timestamp { return binary.LittleEndian.Uint64(payload[1:]) }
