package server

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *service) CreateTransaction(ctx context.Context, message *pb.CreateTransactionRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertCreateTransaction, s.converter.RenderWrite)
}

// ConvertCreateTransaction converts to a TRANSACTION request.
func (c *Converter) ConvertCreateTransaction(source *pb.CreateTransactionRequest, target *wire.Request) error {
	target.Operation, target.PaymentId, target.LocalOnly = wire.Operation_TRANSACTION, source.GetId(), source.GetLocalOnly()
	if err := c.validateID("id", target.PaymentId); err != nil {
		return err
	}
	if count := len(source.Legs); count == 0 || count > legs.MaxLegs {
		return newFieldError("legs length", count, "expected 1 to %d", legs.MaxLegs)
	}
	list, slab := make([]*pb.LegOutcome, len(source.Legs)), make([]pb.LegOutcome, len(source.Legs))
	for index, leg := range source.Legs {
		slab[index] = pb.LegOutcome{From: leg.GetFrom(), To: leg.GetTo(), RequestedAmount: leg.GetAmount(), UpTo: leg.GetUpTo()}
		if list[index] = &slab[index]; leg != nil {
			list[index].RemainderOf = leg.RemainderOf
		}
		if err := c.validateLastLeg(list[:index+1]); err != nil {
			return err
		}
	}
	if _, index := legs.SortPayers(list); index >= 0 {
		return newLegError(index, "remainder_of", *list[index].RemainderOf, "a payer's amounts cannot depend on its own, directly or through other payers")
	}
	target.Account, target.Terms = list[0].From, &wire.Terms{Transaction: &pb.Transaction{Legs: list}, MatchAnyRegion: source.MatchAnyRegion}
	return convertCommonFields(source, target)
}

func newLegError(index int, field string, value any, format string, arguments ...any) error {
	return newFieldError(fmt.Sprintf("legs[%d].%s", index, field), value, format, arguments...)
}

// validateLastLeg checks the last element of list, given that the others are valid.
func (c *Converter) validateLastLeg(list []*pb.LegOutcome) error {
	index := len(list) - 1
	leg, earlier := list[index], list[:index]
	if err := c.checkID(leg.From); err != nil {
		return keepRegionCount(err, newLegError(index, "from", leg.From, "%v", err))
	}
	if err := c.checkID(leg.To); err != nil {
		return keepRegionCount(err, newLegError(index, "to", leg.To, "%v", err))
	}
	source := leg.RemainderOf
	switch {
	case leg.To == leg.From:
		return newLegError(index, "to", leg.To, "the payee must differ from the payer")
	case index >= legs.MaxPayers && len(legs.ListPayers(list)) > legs.MaxPayers:
		return newLegError(index, "from", leg.From, "the limit is %d payers", legs.MaxPayers)
	case source == nil && leg.RequestedAmount <= 0:
		return newLegError(index, "amount", leg.RequestedAmount, "must be positive")
	case source == nil:
	case leg.RequestedAmount != 0:
		return newLegError(index, "amount", leg.RequestedAmount, "set either amount or remainder_of")
	case *source >= uint32(index) || !earlier[*source].UpTo:
		return newLegError(index, "remainder_of", *source, "expected the index of an earlier leg with up_to")
	case slices.ContainsFunc(earlier, func(other *pb.LegOutcome) bool { return other.RemainderOf != nil && *other.RemainderOf == *source }):
		return newLegError(index, "remainder_of", *source, "an earlier leg already moves that remainder")
	}
	// No leg has an amount yet, so each remainder has its highest target.
	if !leg.UpTo && legs.GetTarget(list, index) > math.MaxInt64-legs.ComputeDemand(earlier, leg.From).Minimum {
		return newLegError(index, "amount", legs.GetTarget(list, index), "the sum over the legs of payer %q can exceed %d", leg.From, int64(math.MaxInt64))
	}
	return nil
}

// convertTransactionAnswer adds to the replay of a transaction the outcome in the answer of source. Only legs with up_to need one.
func convertTransactionAnswer(source *pb.AnsweredWrite, target *wire.Request) error {
	transaction, answered := target.Terms.Transaction, source.Answer.GetTransaction()
	list := transaction.Legs
	if source.Answer.Status == pb.Status_refused {
		if index := answered.GetRefusedLeg(); int(index) >= len(list) {
			return newFieldError("answer.transaction.refused_leg", index, "expected less than %d", len(list))
		}
		transaction.RefusedLeg = cmp.Or(answered, new(pb.Transaction)).RefusedLeg
		return nil
	}
	if count := len(answered.GetLegs()); count != len(list) && (count > 0 || slices.ContainsFunc(list, (*pb.LegOutcome).GetUpTo)) {
		return newFieldError("answer.transaction.legs length", count, "expected the %d legs that the transaction was confirmed with", len(list))
	}
	for index, leg := range list {
		targetAmount := legs.GetTarget(list, index)
		_, earlierSum := legs.ListPayees(list[:index], leg.From)
		if leg.Amount = targetAmount; len(answered.GetLegs()) > 0 {
			leg.Amount = answered.Legs[index].GetAmount()
		}
		if leg.Amount < 0 || leg.Amount > min(targetAmount, math.MaxInt64-earlierSum) || !leg.UpTo && leg.Amount != targetAmount {
			return newFieldError(fmt.Sprintf("answer.transaction.legs[%d].amount", index), leg.Amount, "expected %d, or less with up_to", targetAmount)
		}
	}
	transaction.RightsUnreachable, target.Replay.ReturningAmounts = answered.GetRightsUnreachable(), source.ReturningAmounts.GetByPayer()
	for payerID, amount := range target.Replay.ReturningAmounts {
		if amount < 0 || !slices.Contains(legs.ListPayers(list), payerID) {
			return newFieldError("returning_amounts", payerID, "expected payers of the transaction, with amounts of at least 0")
		}
	}
	return nil
}
