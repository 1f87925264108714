// Package reservations holds the parts of a shard's local shares that undecided transactions may debit.
package reservations

import (
	"cmp"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// Table is replicated within a shard's Raft group, but is no part of its history. A reservation changes no share, so no read, other
// region or restore sees it. It only keeps other writes from spending its amount, and from using its ID on its account.
type Table struct {
	byID     map[paymentID]*wire.StoredReservation
	accounts map[postings.AccountKey]accountState
	// restrictedCount is the number of reservations with a RestrictionTimestamp.
	restrictedCount int
	// removalCount is not stored.
	removalCount uint64
}

type paymentID struct {
	account postings.AccountKey
	packed  ids.PackedName
	text    string
}

type accountState struct {
	sum              money.Sum
	reservationCount int
	// latestTimestamp is the StoredReservation.LatestTimestamp, which only ListAll updates.
	latestTimestamp cut.Timestamp
	// removalCount is that of the Table after the account's last removal, or at the first of its present reservations.
	removalCount uint64
}

func newPaymentID(account postings.AccountKey, name *postings.Name) paymentID {
	return paymentID{account, name.Packed, string(name.Text)}
}

// IsEmpty is cheap enough for every write.
func (t *Table) IsEmpty() bool { return len(t.byID) == 0 }

// Find returns the reservation of an account under a payment's name, or nil. The caller must not modify it.
func (t *Table) Find(account postings.AccountKey, name *postings.Name) *wire.StoredReservation {
	if _, hasAny := t.accounts[account]; !hasAny {
		return nil
	}
	return t.byID[newPaymentID(account, name)]
}

// HasAccount reports whether account has a reservation.
func (t *Table) HasAccount(account postings.AccountKey) bool {
	_, hasAny := t.accounts[account]
	return hasAny
}

// ListDeciders returns the DeciderId of each reservation of account, in ascending order.
func (t *Table) ListDeciders(account postings.AccountKey) (deciderIDs []string) {
	for id, stored := range t.byID {
		if id.account == account {
			deciderIDs = append(deciderIDs, stored.DeciderId)
		}
	}
	slices.Sort(deciderIDs)
	return deciderIDs
}

// SubtractReserved returns share less the account's reservations.
func (t *Table) SubtractReserved(account postings.AccountKey, share money.Sum) money.Sum {
	if state, hasAny := t.accounts[account]; hasAny {
		return share.Add(postings.NegateSum(state.sum))
	}
	return share
}

// Add stores reservation, whose amount may be 0. Its account must have none with its name.
func (t *Table) Add(reservation *wire.StoredReservation) {
	if t.byID == nil {
		t.byID, t.accounts = map[paymentID]*wire.StoredReservation{}, map[postings.AccountKey]accountState{}
	}
	if reservation.RestrictionTimestamp != 0 {
		t.restrictedCount++
	}
	account := postings.AccountKey(reservation.Account)
	state, hasAny := t.accounts[account]
	if state.sum, state.reservationCount = state.sum.AddAmount(reservation.Amount), state.reservationCount+1; !hasAny {
		state.removalCount = t.removalCount
	}
	state.latestTimestamp = max(state.latestTimestamp, reservation.LatestTimestamp)
	t.byID[newPaymentID(account, new(postings.NewName([]byte(reservation.PaymentName))))], t.accounts[account] = reservation, state
}

// Remove deletes the reservation of an account under a payment's name, if there is one.
func (t *Table) Remove(account postings.AccountKey, name *postings.Name) {
	reservation := t.Find(account, name)
	if reservation == nil {
		return
	}
	delete(t.byID, newPaymentID(account, name))
	if t.removalCount++; reservation.RestrictionTimestamp != 0 {
		t.restrictedCount--
	}
	if state := t.accounts[account]; state.reservationCount == 1 {
		delete(t.accounts, account)
	} else {
		t.accounts[account] = accountState{state.sum.AddAmount(-reservation.Amount), state.reservationCount - 1, state.latestTimestamp, t.removalCount}
	}
}

// CountRemovals returns the argument for a later HasRemovalSince.
func (t *Table) CountRemovals() uint64 { return t.removalCount }

// HasRemovalSince reports whether an account that had reservations at removalCount has lost one since.
func (t *Table) HasRemovalSince(account postings.AccountKey, removalCount uint64) bool {
	state, hasAny := t.accounts[account]
	return !hasAny || state.removalCount > removalCount
}

// ListAll returns the reservations in the order of their accounts and names. The caller must not modify them.
func (t *Table) ListAll() []*wire.StoredReservation {
	for id, stored := range t.byID {
		stored.LatestTimestamp = t.accounts[id.account].latestTimestamp
	}
	return slices.SortedFunc(maps.Values(t.byID), func(a, b *wire.StoredReservation) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.PaymentName, b.PaymentName))
	})
}

// ReplaceAll is the inverse of ListAll.
func (t *Table) ReplaceAll(stored []*wire.StoredReservation) {
	*t = Table{}
	for _, reservation := range stored {
		t.Add(reservation)
	}
}
