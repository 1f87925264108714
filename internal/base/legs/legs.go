// Package legs computes the payers, the order and the amounts of a transaction's legs. It has no state.
//
// Each payer's legs form its part. A part takes effect as one transfer of that payer, under the transaction's ID.
package legs

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
)

// Limits on one transaction.
const (
	MaxLegs   = 32
	MaxPayers = 8
)

// ListPayers returns the distinct payers in the order of their first legs. The shard of the first one decides the transaction.
func ListPayers(legs []*pb.LegOutcome) (payerIDs []string) {
	for _, leg := range legs {
		if !slices.Contains(payerIDs, leg.From) {
			payerIDs = append(payerIDs, leg.From)
		}
	}
	return payerIDs
}

// ListAccounts returns the distinct payers and payees in the order of their first legs, without amounts.
func ListAccounts(legs []*pb.LegOutcome) (accounts []*pb.Payee) {
	for _, leg := range legs {
		for _, accountID := range [...]string{leg.From, leg.To} {
			if FindAccount(accounts, accountID) < 0 {
				accounts = append(accounts, &pb.Payee{To: accountID})
			}
		}
	}
	return accounts
}

// ListChangedAccounts is ListAccounts for the legs that have moved money.
func ListChangedAccounts(legs []*pb.LegOutcome) []*pb.Payee {
	return ListAccounts(slices.DeleteFunc(slices.Clone(legs), func(leg *pb.LegOutcome) bool { return leg.Amount == 0 }))
}

// FindAccount returns the index of accountID in accounts, or -1.
func FindAccount(accounts []*pb.Payee, accountID string) int {
	return slices.IndexFunc(accounts, func(account *pb.Payee) bool { return account.To == accountID })
}

// ListPayees returns the part of payerID: what its legs have moved to each payee, and the sum of that.
func ListPayees(legs []*pb.LegOutcome, payerID string) (payees []*pb.Payee, sum int64) {
	for _, leg := range legs {
		if leg.From != payerID || leg.Amount == 0 {
			continue
		}
		if index := FindAccount(payees, leg.To); index >= 0 {
			payees[index].Amount += leg.Amount
		} else {
			payees = append(payees, &pb.Payee{To: leg.To, Amount: leg.Amount})
		}
		sum += leg.Amount
	}
	return payees, sum
}

// FindDependency returns the index of a leg of payerID that is the remainder of a leg whose payer satisfies isPending, or -1.
func FindDependency(legs []*pb.LegOutcome, payerID string, isPending func(payerID string) bool) int {
	return slices.IndexFunc(legs, func(leg *pb.LegOutcome) bool {
		return leg.From == payerID && leg.RemainderOf != nil && isPending(legs[*leg.RemainderOf].From)
	})
}

// HasRemainder reports whether any leg is the remainder of a leg of payerID.
func HasRemainder(legs []*pb.LegOutcome, payerID string) bool {
	return slices.ContainsFunc(legs, func(leg *pb.LegOutcome) bool { return leg.RemainderOf != nil && legs[*leg.RemainderOf].From == payerID })
}

// SortPayers orders the payers so that each follows those whose remainders it pays. If they form a cycle, it returns the index of a leg
// that waits for it instead, which is otherwise -1.
func SortPayers(legs []*pb.LegOutcome) (sorted []string, cyclicLeg int) {
	pending := ListPayers(legs)
	isPending := func(payerID string) bool { return slices.Contains(pending, payerID) }
	for len(pending) > 0 {
		index := slices.IndexFunc(pending, func(payerID string) bool { return FindDependency(legs, payerID, isPending) < 0 })
		if index < 0 {
			return nil, FindDependency(legs, pending[0], isPending)
		}
		sorted = append(sorted, pending[index])
		pending = slices.Delete(pending, index, index+1)
	}
	return sorted, -1
}

// GetTarget returns what the leg at index moves if its payer has enough. That of a remainder needs the amounts of the legs that it follows.
func GetTarget(legs []*pb.LegOutcome, index int) int64 {
	if source := legs[index].RemainderOf; source != nil {
		return GetTarget(legs, int(*source)) - legs[*source].Amount
	}
	return legs[index].RequestedAmount
}

// Demand is the range of the sum of one payer's legs.
type Demand struct{ Minimum, Maximum int64 }

// ComputeDemand sums GetTarget over the legs of payerID. The minimum omits those with up_to. Both sums saturate.
func ComputeDemand(legs []*pb.LegOutcome, payerID string) (demand Demand) {
	for index, leg := range legs {
		if leg.From == payerID {
			target := GetTarget(legs, index)
			if demand.Maximum = money.AddSaturating(demand.Maximum, target); !leg.UpTo {
				demand.Minimum = money.AddSaturating(demand.Minimum, target)
			}
		}
	}
	return demand
}

// DistributeAmount sets the amounts of the legs of payerID, whose Demand includes sum. The legs with up_to get, in their order, what the
// others leave.
func DistributeAmount(legs []*pb.LegOutcome, payerID string, sum int64) {
	spare := sum - ComputeDemand(legs, payerID).Minimum
	for index, leg := range legs {
		if leg.From != payerID {
			continue
		}
		if leg.Amount = GetTarget(legs, index); leg.UpTo {
			leg.Amount = min(leg.Amount, spare)
			spare -= leg.Amount
		}
	}
}

// FindUncoveredLeg returns the index of the first leg of payerID without up_to at which their sum exceeds limit. If there is none, it
// returns that of the payer's first leg.
func FindUncoveredLeg(legs []*pb.LegOutcome, payerID string, limit int64) int {
	for index, leg := range legs {
		if leg.From == payerID && !leg.UpTo {
			if limit -= GetTarget(legs, index); limit < 0 {
				return index
			}
		}
	}
	return slices.IndexFunc(legs, func(leg *pb.LegOutcome) bool { return leg.From == payerID })
}

// CopyRequest returns a transaction with the legs of source, and no outcome.
func CopyRequest(source *pb.Transaction) *pb.Transaction {
	copied, slab := &pb.Transaction{Legs: make([]*pb.LegOutcome, len(source.Legs))}, make([]pb.LegOutcome, len(source.Legs))
	for index, leg := range source.Legs {
		slab[index] = pb.LegOutcome{From: leg.From, To: leg.To, RequestedAmount: leg.RequestedAmount, UpTo: leg.UpTo, RemainderOf: leg.RemainderOf}
		copied.Legs[index] = &slab[index]
	}
	return copied
}
