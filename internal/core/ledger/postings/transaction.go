package postings

import (
	"bytes"
	"encoding/binary"
	"math"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// A transaction is stored as one KindDebit for each payer, its part, and their ordinary credits. All have one timestamp, and the
// shard of the first payer issues all. Each part has the whole transaction in Posting.Transaction, and so has the first record of
// any other shard. A restore can therefore complete a transaction of which any record survives.
//
//	Posting.Transaction: TransactionFlags | requested legs | amounts, if confirmed | currencies, if confirmed | refused leg + 1

// TransactionFlags start a Posting.Transaction. The values are stored.
type TransactionFlags uint8

const (
	// TransactionDelivered marks every record but the first payer's part. Like a credit, it may follow later postings in its stream.
	TransactionDelivered TransactionFlags = 1 << iota
	// TransactionRepaired marks a record that a restore has posted.
	TransactionRepaired
	transactionRightsUnreachable
)

// AppendTransaction appends a Posting.Transaction. It has amounts only if isConfirmed.
func AppendTransaction(buffer []byte, transaction *pb.Transaction, flags TransactionFlags, isConfirmed bool) []byte {
	if transaction.GetRightsUnreachable() {
		flags |= transactionRightsUnreachable
	}
	var requestStorage, amountStorage, currencyStorage [128]byte
	request, amounts, currencies := requestStorage[:0], amountStorage[:0], currencyStorage[:0]
	for _, leg := range transaction.GetLegs() {
		var options uint8
		if leg.RemainderOf != nil {
			options = uint8(*leg.RemainderOf+1) << 1
		}
		if leg.UpTo {
			options |= 1
		}
		request = codec.AppendBytes(codec.AppendBytes(request, leg.From), leg.To)
		if request = append(binary.AppendUvarint(request, uint64(leg.RequestedAmount)), options); isConfirmed {
			amounts = binary.AppendUvarint(amounts, uint64(leg.Amount))
		}
		if isConfirmed && leg.Currency != "" {
			currencies = binary.AppendUvarint(currencies, uint64(money.PackCurrency(leg.Currency)))
		}
	}
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(append(buffer, byte(flags)), request), amounts), currencies)
	if transaction == nil || transaction.RefusedLeg == nil {
		return append(buffer, 0)
	}
	return append(buffer, byte(*transaction.RefusedLeg+1))
}

// DecodeTransaction returns the transaction that p stores, or nil.
func (p *Posting) DecodeTransaction() *pb.Transaction {
	if len(p.Transaction) == 0 {
		return nil
	}
	reader := codec.NewReader(p.Transaction)
	transaction := &pb.Transaction{RightsUnreachable: TransactionFlags(reader.ReadUint8())&transactionRightsUnreachable != 0}
	request, amounts, currencies := codec.NewReader(reader.ReadBytes()), codec.NewReader(reader.ReadBytes()), codec.NewReader(reader.ReadBytes())
	for request.HasMore() {
		leg := &pb.LegOutcome{From: string(request.ReadBytes()), To: string(request.ReadBytes()), RequestedAmount: int64(request.ReadUvarint(math.MaxInt64))}
		options := request.ReadUint8()
		if leg.UpTo = options&1 != 0; options > 1 {
			leg.RemainderOf = new(uint32(options>>1 - 1))
		}
		if amounts.HasMore() {
			leg.Amount = int64(amounts.ReadUvarint(math.MaxInt64))
		}
		if currencies.HasMore() {
			leg.Currency = money.Currency(currencies.ReadUvarint(math.MaxUint16)).String()
		}
		transaction.Legs = append(transaction.Legs, leg)
	}
	if number := reader.ReadUint8(); number > 0 {
		transaction.RefusedLeg = new(uint32(number - 1))
	}
	return transaction
}

// HasTransactionFlag reports whether p stores a transaction with flag.
func (p *Posting) HasTransactionFlag(flag TransactionFlags) bool {
	return len(p.Transaction) > 0 && TransactionFlags(p.Transaction[0])&flag != 0
}

// IsDelivered reports whether p was issued by a write on another account, and so may follow later postings in its stream.
func (p *Posting) IsDelivered() bool {
	return p.Kind == KindCredit || p.HasTransactionFlag(TransactionDelivered)
}

// IsTransactionPart reports whether p is a payer's part of a transaction, or the refusal of one.
func (p *Posting) IsTransactionPart() bool { return len(p.Transaction) > 0 && p.Kind == KindDebit }

// IsOrdered reports whether the feed may list p, which must then follow the parts with lower timestamps on its account.
func (p *Posting) IsOrdered() bool {
	return !p.IsRefused() && p.Kind != KindCredit && p.Kind != KindGrant
}

// IsLatePart reports whether p is a part that has reached its account after a posting with IsOrdered and a higher timestamp.
func (p *Posting) IsLatePart() bool {
	return p.PreviousTimestamp > p.Timestamp && p.IsTransactionPart()
}

// hasSameLegs reports whether two transactions request the same legs, and have moved the same amounts if both are confirmed.
func hasSameLegs(first, second []byte) bool {
	if len(first) == 0 || len(second) == 0 {
		return false
	}
	firstReader, secondReader := codec.NewReader(first[1:]), codec.NewReader(second[1:])
	if !bytes.Equal(firstReader.ReadBytes(), secondReader.ReadBytes()) {
		return false
	}
	firstAmounts, secondAmounts := firstReader.ReadBytes(), secondReader.ReadBytes()
	return len(firstAmounts) == 0 || len(secondAmounts) == 0 || bytes.Equal(firstAmounts, secondAmounts)
}

// omitOutcome returns the start of a Posting.Transaction, which hasSameLegs takes for one without amounts.
func omitOutcome(transaction []byte) []byte {
	if len(transaction) == 0 {
		return nil
	}
	reader := codec.NewReader(transaction[1:])
	return append(codec.AppendBytes([]byte{0}, reader.ReadBytes()), 0)
}

// TransactionRecord is a part or a credit of a confirmed transaction, without its Account.
type TransactionRecord struct {
	Posting
	// OwnerID is the account of the posting. PayerID is the same for a part.
	OwnerID, PayerID string
	Currency         money.Currency
}

// ListTransactionRecords returns the first payer's part, the other parts that move money, and then the credits. p is any record
// that stores transaction. Every result stores it too, with flags.
func (p *Posting) ListTransactionRecords(transaction *pb.Transaction, timestamp cut.Timestamp, flags TransactionFlags) []TransactionRecord {
	flags |= TransactionFlags(p.Transaction[0]) & transactionRightsUnreachable
	delivered := append([]byte{byte(flags | TransactionDelivered)}, p.Transaction[1:]...)
	var parts, credits []TransactionRecord
	for _, leg := range transaction.Legs {
		if hasPart(parts, leg.From) {
			continue
		}
		payees, sum := legs.ListPayees(transaction.Legs, leg.From)
		part := TransactionRecord{OwnerID: leg.From, PayerID: leg.From, Currency: money.PackCurrency(leg.Currency), Posting: Posting{
			Kind: KindDebit, LocalOnly: p.LocalOnly, Timestamp: timestamp, Amount: sum, PaymentName: p.PaymentName,
			Detail: AppendPayeeList(nil, payees), Annotation: p.Annotation, Transaction: delivered, MatchAnyRegion: p.MatchAnyRegion,
		}}
		if len(parts) == 0 {
			part.Transaction = append([]byte{byte(flags)}, p.Transaction[1:]...)
		} else if sum == 0 {
			continue
		}
		parts = append(parts, part)
		for _, payee := range payees {
			credit := TransactionRecord{part.NewCredit([]byte(leg.From), timestamp), payee.To, leg.From, part.Currency}
			credit.Amount, credit.LocalOnly, credit.MatchAnyRegion, credit.Transaction = payee.Amount, p.LocalOnly, p.MatchAnyRegion, delivered
			credits = append(credits, credit)
		}
	}
	return append(parts, credits...)
}

func hasPart(parts []TransactionRecord, payerID string) bool {
	for index := range parts {
		if parts[index].PayerID == payerID {
			return true
		}
	}
	return false
}
