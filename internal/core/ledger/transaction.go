package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// A write with a Posting.Transaction is one of the two steps of a transaction; see package transaction.
//
//   - With a Reservation, it is checked like a withdrawal, but adds a reservation instead of a posting. Its refusal is not recorded.
//   - Without one, it is the decision. It records its Refusal, or else posts the first payer's part and issues all other records.
//     Payees then has the accounts of legs.ListAccounts.

// Reservation turns a Write into a request to reserve from MinimumAmount up to its Amount.
type Reservation struct {
	ID uint64
	// DeciderID is the transaction's first payer.
	DeciderID     []byte
	MinimumAmount int64
	// IsInEffect marks the replay of a part whose transaction has survived, so that it is only recorded.
	IsInEffect bool
	Shortfall
}

// Shortfall allows a reservation of less than its Write.Amount. The zero value allows none.
type Shortfall struct {
	// The reservation needs the lesser of TargetAmount and the sum of the shares in RegionMask, which includes this region, but at least its MinimumAmount.
	TargetAmount int64
	RegionMask   uint32
	// RightsUnreachable means that other regions may have more.
	RightsUnreachable bool
}

// ReservationResult is the part of a Result that only a reservation and a Blocked write have.
type ReservationResult struct {
	Amount            int64
	RightsUnreachable bool
	// AmountLimit is the Posting.Derived of the refusal.
	AmountLimit []byte
	// RemovalCount is, for Blocked, the argument for reservations.Table.HasRemovalSince.
	RemovalCount uint64
}

// The flags of an encoded Reservation.
const (
	reservationIsPresent = 1 << iota
	reservationIsInEffect
	reservationRightsUnreachable
)

func (r *Reservation) appendTo(entry []byte) []byte {
	if r == nil {
		return append(entry, 0)
	}
	flags := uint8(reservationIsPresent)
	if r.IsInEffect {
		flags |= reservationIsInEffect
	}
	if r.RightsUnreachable {
		flags |= reservationRightsUnreachable
	}
	entry = codec.AppendBytes(binary.LittleEndian.AppendUint64(append(entry, flags), r.ID), r.DeciderID)
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(entry, uint64(r.MinimumAmount)), uint64(r.TargetAmount)), uint64(r.RegionMask))
}

func readReservation(reader *codec.Reader) *Reservation {
	flags := reader.ReadUint8()
	if flags == 0 {
		return nil
	}
	return &Reservation{
		reader.ReadUint64(), reader.ReadBytes(), int64(reader.ReadUvarint(math.MaxInt64)), flags&reservationIsInEffect != 0,
		Shortfall{int64(reader.ReadUvarint(math.MaxInt64)), uint32(reader.ReadUvarint(math.MaxUint32)), flags&reservationRightsUnreachable != 0},
	}
}

// AppendRelease appends the command that removes the reservation id, which no decision may use. It needs version.V6.
func AppendRelease(entry []byte, account postings.AccountKey, paymentName string, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(codec.AppendBytes(binary.AppendUvarint(append(entry, commandRelease), uint64(account)), paymentName), id)
}

func (l *Ledger) applyRelease(reader *codec.Reader) {
	account, name := postings.AccountKey(reader.ReadUvarint(math.MaxUint32)), postings.NewName(reader.ReadBytes())
	if id, stored := reader.ReadUint64(), l.Reservations.Find(account, &name); stored != nil && stored.Id == id {
		l.Reservations.Remove(account, &name)
		l.Restores.ObserveRelease(account)
	}
}

// getSpendableShare returns the part of the local share that no transaction has reserved.
func (l *Ledger) getSpendableShare(key postings.AccountKey) money.Sum {
	return l.Reservations.SubtractReserved(key, l.Accounts.GetLocalShare(key, l.Accounts.GetRow(key)))
}

func (l *Ledger) newBlockedResult(key postings.AccountKey) Result {
	return Result{Outcome: Blocked, Account: key, Reservation: &ReservationResult{RemovalCount: l.Reservations.CountRemovals()}}
}

// answerReservedID adds the result of a write on an existing account if a reservation there has its ID, and reports whether it did.
// A decision passes the reservations that name its account, since no other decision can use them afterwards.
func (l *Ledger) answerReservedID(write *Write) bool {
	stored := l.Reservations.Find(write.Account, &write.PaymentName)
	switch {
	case stored == nil, write.IsTransactionPart() && write.Reservation == nil && stored.DeciderId == string(write.AccountID):
		return false
	case write.Reservation != nil && write.Reservation.ID == stored.Id:
		l.results = append(l.results, Result{Timestamp: l.clock, Reservation: &ReservationResult{Amount: stored.Amount, RightsUnreachable: stored.RightsUnreachable}})
	default:
		l.results = append(l.results, l.newBlockedResult(write.Account))
	}
	return true
}

// prepareTransaction is checkWrite for either step. Its PaidAmount is the part of a reservation that the share need not fund.
func (l *Ledger) prepareTransaction(write *Write, exists bool) Result {
	reservation := write.Reservation
	if reservation == nil {
		return Result{Refusal: write.Refusal}
	}
	debit := *write
	if debit.Kind, debit.Payees = postings.KindWithdrawal, nil; exists && reservation.RegionMask != 0 {
		debit.Amount = max(reservation.MinimumAmount, min(reservation.TargetAmount, l.SumShares(write.Account, reservation.RegionMask)))
	}
	if debit.Amount == 0 {
		debit.Reserve = 0
	}
	result := l.checkWrite(&debit, write.Account, exists)
	switch {
	case result.Outcome != Decided:
		result.PaidAmount = write.Amount - debit.Amount
	case result.Refusal != pb.Reason_none:
		result.Reservation = &ReservationResult{AmountLimit: slices.Clone(l.encodeAmountLimit(&debit, &result))}
	default:
		amount := max(debit.Amount, min(write.Amount, l.getSpendableShare(write.Account).AddAmount(-write.Reserve).Clamp()))
		// A local_only transaction asks no other region, and any of them may have confirmed a credit that this one has not applied.
		isUnreachable := reservation.RightsUnreachable || write.LocalOnly
		result.Reservation = &ReservationResult{Amount: amount, RightsUnreachable: isUnreachable && amount < write.Amount}
	}
	return result
}

// addReservation is postWrite for a decided reservation. The decision is dated after result.Timestamp, and so after its funding.
// From version.V7 it also stores an amount of 0, so that a freeze or closure of that payer waits for the decision.
func (l *Ledger) addReservation(write *Write, result Result) error {
	if result.Timestamp = l.clock; result.Refusal == pb.Reason_none && (result.Reservation.Amount > 0 || l.version >= version.V7) {
		l.Reservations.Add(&wire.StoredReservation{
			Id: write.Reservation.ID, Account: uint32(write.Account), PaymentName: write.PaymentName.String(), DeciderId: string(write.Reservation.DeciderID),
			Amount: result.Reservation.Amount, RightsUnreachable: result.Reservation.RightsUnreachable, Timestamp: l.clock,
		})
	}
	return l.addResult(result)
}

// issueTransaction is issueCredits for the decision whose first part was just posted. This shard issues every record, since only
// its closed timestamp keeps a cut from passing them.
func (l *Ledger) issueTransaction(write *Write) error {
	transaction := write.DecodeTransaction()
	accounts := legs.ListAccounts(transaction.Legs)
	if len(accounts) != len(write.Payees) {
		return fmt.Errorf("%w: transaction %q has %d accounts and %d keys", postings.ErrInvariant, write.PaymentName, len(accounts), len(write.Payees))
	}
	l.Reservations.Remove(write.Account, &write.PaymentName)
	reachedShards := append(make([]int, 0, legs.MaxPayers), l.getActingShard())
	for _, record := range write.ListTransactionRecords(transaction, l.clock, 0)[1:] {
		owner := write.Payees[legs.FindAccount(accounts, record.OwnerID)]
		if record.Account = owner.Key; !slices.Contains(reachedShards, owner.Shard) {
			reachedShards = append(reachedShards, owner.Shard)
		} else if record.Kind == postings.KindCredit {
			record.Transaction, record.LocalOnly, record.MatchAnyRegion = nil, false, false
		}
		if owner.Shard == l.getActingShard() {
			l.settleReservation(&record.Posting)
		}
		if err := l.issueRecord(&record.Posting, owner.Shard); err != nil {
			return err
		}
	}
	return nil
}

// settleReservation removes the reservation that funds posting, if that is a part of a transaction.
func (l *Ledger) settleReservation(posting *postings.Posting) {
	if posting.IsTransactionPart() {
		l.Reservations.Remove(posting.Account, &posting.PaymentName)
	}
}
