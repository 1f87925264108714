package ledger

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/version"
)

// storedReason is the reason of a refusal as postings store it, independent of the API's numbers.
type storedReason uint8

const (
	reasonNone                 storedReason = 0
	reasonInsufficientFunds    storedReason = 1
	reasonRightsUnavailable    storedReason = 2
	reasonAccountNotFound      storedReason = 3
	reasonCurrencyMismatch     storedReason = 4
	reasonAccountFrozen        storedReason = 5
	reasonHoldNotFound         storedReason = 6
	reasonHoldClosed           storedReason = 7
	reasonHoldExpired          storedReason = 8
	reasonAmountExceedsHold    storedReason = 9
	reasonPaymentNotFound      storedReason = 10
	reasonAmountExceedsPayment storedReason = 11
	reasonFreezeIDRequired     storedReason = 12
	reasonFreezeNotFound       storedReason = 13
	reasonTooManyFreezes       storedReason = 14
	reasonAmountBelowCaptured  storedReason = 15
	reasonPayeeMismatch        storedReason = 16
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
	reasonAmountExceedsPayment: pb.Reason_amount_exceeds_payment,
	reasonFreezeIDRequired:     pb.Reason_freeze_id_required,
	reasonFreezeNotFound:       pb.Reason_freeze_not_found,
	reasonTooManyFreezes:       pb.Reason_too_many_freezes,
	reasonAmountBelowCaptured:  pb.Reason_amount_below_captured,
	reasonPayeeMismatch:        pb.Reason_payee_mismatch,
}

// toStoredReason panics if apiReasons lacks reason, which a test rules out for every value of the API.
func toStoredReason(reason pb.Reason) storedReason {
	index := slices.Index(apiReasons[:], reason)
	if index < 0 {
		panic(fmt.Sprintf("reason %s has no stored value", reason))
	}
	return storedReason(index)
}

func readReason(reader *codec.Reader) pb.Reason {
	stored := storedReason(reader.ReadUint8())
	if int(stored) >= len(apiReasons) {
		reader.FailWith(fmt.Errorf("refusal reason %d is %w", stored, version.ErrUnsupported))
		return pb.Reason_none
	}
	return apiReasons[stored]
}
