package postings

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
)

// StoredReason is the reason of a refusal as postings store it, independent of the API's numbers.
type StoredReason uint8

// The values are stored.
const (
	reasonNone                 StoredReason = 0
	reasonInsufficientFunds    StoredReason = 1
	reasonRightsUnavailable    StoredReason = 2
	reasonAccountNotFound      StoredReason = 3
	reasonCurrencyMismatch     StoredReason = 4
	reasonAccountFrozen        StoredReason = 5
	reasonHoldNotFound         StoredReason = 6
	reasonHoldClosed           StoredReason = 7
	reasonHoldExpired          StoredReason = 8
	reasonAmountExceedsHold    StoredReason = 9
	reasonPaymentNotFound      StoredReason = 10
	ReasonAmountExceedsPayment StoredReason = 11
	reasonFreezeIDRequired     StoredReason = 12
	reasonFreezeNotFound       StoredReason = 13
	reasonTooManyFreezes       StoredReason = 14
	reasonAmountBelowCaptured  StoredReason = 15
	reasonPayeeMismatch        StoredReason = 16
	reasonAccountClosed        StoredReason = 17
	reasonSuccessorClosed      StoredReason = 18
	reasonMatched              StoredReason = 19
)

var apiReasons = [...]pb.Reason{
	reasonNone:                 pb.Reason_none,
	reasonInsufficientFunds:    pb.Reason_insufficient_funds,
	reasonRightsUnavailable:    pb.Reason_rights_unavailable,
	reasonAccountNotFound:      pb.Reason_account_not_found,
	reasonCurrencyMismatch:     pb.Reason_currency_mismatch,
	reasonAccountFrozen:        pb.Reason_account_frozen,
	reasonHoldNotFound:         pb.Reason_hold_not_found,
	reasonHoldClosed:           pb.Reason_hold_closed,
	reasonHoldExpired:          pb.Reason_hold_expired,
	reasonAmountExceedsHold:    pb.Reason_amount_exceeds_hold,
	reasonPaymentNotFound:      pb.Reason_payment_not_found,
	ReasonAmountExceedsPayment: pb.Reason_amount_exceeds_payment,
	reasonFreezeIDRequired:     pb.Reason_freeze_id_required,
	reasonFreezeNotFound:       pb.Reason_freeze_not_found,
	reasonTooManyFreezes:       pb.Reason_too_many_freezes,
	reasonAmountBelowCaptured:  pb.Reason_amount_below_captured,
	reasonPayeeMismatch:        pb.Reason_payee_mismatch,
	reasonAccountClosed:        pb.Reason_account_closed,
	reasonSuccessorClosed:      pb.Reason_successor_closed,
	reasonMatched:              RefusalMatched,
}

// ToStoredReason panics if apiReasons lacks reason, which a test rules out for every value of the API.
func ToStoredReason(reason pb.Reason) StoredReason {
	index := slices.Index(apiReasons[:], reason)
	if index < 0 {
		panic(fmt.Sprintf("reason %s has no stored value", reason))
	}
	return StoredReason(index)
}

// ReadReason reads a StoredReason. An unknown value fails reader with version.ErrUnsupported.
func ReadReason(reader *codec.Reader) pb.Reason {
	stored := StoredReason(reader.ReadUint8())
	if int(stored) >= len(apiReasons) {
		reader.FailWith(fmt.Errorf("refusal reason %d is %w", stored, version.ErrUnsupported))
		return pb.Reason_none
	}
	return apiReasons[stored]
}
