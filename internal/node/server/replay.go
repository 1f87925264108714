package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/wire"
)

// MaxReplayWrites is the limit on the writes of one ReplayWrites call.
const MaxReplayWrites = 1000

// ReplayOrder finds the earlier writes that a replay depends on: those that name one of its accounts, except that the
// credits of an account commute. A write is identified by a Completion, which tells when it has finished.
type ReplayOrder[Completion comparable] struct {
	// lastWrites is, by account, its last write that is no credit, and credits lists its credits since then.
	lastWrites map[string]Completion
	credits    map[string][]Completion
	// captures lists those without a payee in their request, which may credit any account.
	captures []Completion
}

// NewReplayOrder returns an order without writes.
func NewReplayOrder[Completion comparable]() *ReplayOrder[Completion] {
	return &ReplayOrder[Completion]{lastWrites: map[string]Completion{}, credits: map[string][]Completion{}}
}

// AddWrite returns the predecessors of request, of which some may be the zero value.
func (o *ReplayOrder[Completion]) AddWrite(request *wire.Request, finished Completion) (predecessors []Completion) {
	if list := request.Terms.GetTransaction().GetLegs(); len(list) > 0 {
		for _, payerID := range legs.ListPayers(list) {
			part := &wire.Request{Operation: wire.Operation_TRANSFER, Account: payerID}
			part.Payees, _ = legs.ListPayees(list, payerID)
			predecessors = append(predecessors, o.AddWrite(part, finished)...)
		}
		return slices.DeleteFunc(predecessors, func(other Completion) bool { return other == finished })
	}
	predecessors = append(predecessors, o.lastWrites[request.Account])
	for _, payee := range request.Payees {
		predecessors = append(predecessors, o.lastWrites[payee.To])
	}
	switch request.Operation {
	case wire.Operation_WITHDRAW, wire.Operation_TRANSFER, wire.Operation_HOLD, wire.Operation_ADJUST_HOLD, wire.Operation_REFUND:
		predecessors = append(predecessors, o.captures...)
	case wire.Operation_CAPTURE:
		if request.Terms.GetAllowExcess() {
			predecessors = append(predecessors, o.captures...)
		}
		if len(request.Payees) == 0 {
			o.captures = append(o.captures, finished)
		}
	default:
	}
	if request.Operation == wire.Operation_DEPOSIT {
		o.credits[request.Account] = append(o.credits[request.Account], finished)
	} else {
		predecessors = append(predecessors, o.credits[request.Account]...)
		o.lastWrites[request.Account], o.credits[request.Account] = finished, nil
	}
	for _, payee := range request.Payees {
		o.credits[payee.To] = append(o.credits[payee.To], finished)
	}
	return predecessors
}

// ReplayWrites starts each write once its predecessors in ReplayOrder have finished. A retryable error of any write fails
// the call.
func (s *service) ReplayWrites(ctx context.Context, message *pb.ReplayWritesRequest) (*pb.ReplayWritesResponse, error) {
	options := getCallOptions(ctx)
	if err := s.authorizeCall(ctx, config.ScopeAdmin); err != nil {
		return nil, err
	}
	if len(message.Writes) == 0 || len(message.Writes) > MaxReplayWrites {
		return nil, newFieldError("writes length", len(message.Writes), "expected 1 to %d", MaxReplayWrites)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results, order := make([]*pb.ReplayResult, len(message.Writes)), NewReplayOrder[chan struct{}]()
	var group sync.WaitGroup
	for index, write := range message.Writes {
		request := new(wire.Request)
		if err := s.converter.ConvertReplay(write, request); err != nil {
			results[index] = &pb.ReplayResult{Outcome: pb.ReplayOutcome_invalid, Message: status.Convert(err).Message()}
			continue
		}
		request.SetTokenName(options.tokenName)
		finished := make(chan struct{})
		predecessors := order.AddWrite(request, finished)
		group.Go(func() {
			defer close(finished)
			for _, predecessor := range predecessors {
				if predecessor != nil {
					<-predecessor
				}
			}
			if s.checkToken(options) != nil {
				// Unauthenticated would mean that no write of the call was executed.
				cancel(status.Error(codes.Unavailable, "the Authorization token became invalid during the replay; repeat it with a valid one"))
			}
			if ctx.Err() == nil {
				response, err := s.submitAndWait(ctx, request, options.selectTimeout(ctx))
				if results[index] = RenderReplay(response); results[index] == nil {
					cancel(err)
				}
			}
		})
	}
	group.Wait()
	if err := context.Cause(ctx); err != nil {
		if _, isStatus := status.FromError(err); !isStatus {
			err = status.FromContextError(err).Err()
		}
		return nil, err
	}
	return &pb.ReplayWritesResponse{Results: results}, nil
}

// MaxFollowUpIDs limits HoldSettlement.follow_up_ids, and so the lookups of one replayed hold.
const MaxFollowUpIDs = 256

// MaxUnlistedCount limits HoldSettlement.unlisted_count, and so the search for a follow-up that survives after a summary.
const MaxUnlistedCount = 1 << 20

// ConvertReplay converts to the request of the write, with its answer.
func (c *Converter) ConvertReplay(source *pb.AnsweredWrite, target *wire.Request) error {
	if source.GetRestoresMatch() {
		return c.convertMatchReplay(source, target)
	}
	if err := c.convertReplayedRequest(source, target); err != nil {
		return err
	}
	if target.Terms != nil {
		target.Terms.NeedsTwoRegions = false // The record has the client's request, whose durability says nothing about the replay.
	}
	answer, writeID := source.GetAnswer(), target.PaymentId
	if target.Operation == wire.Operation_OPEN {
		writeID = target.Account
	}
	adjusted, settlement := source.GetAdjustedHold(), source.GetHoldSettlement()
	regionNames := source.GetReplayedRegions().GetNames()
	holdAmount := cmp.Or(adjusted.GetAmount(), target.Amount)
	_, isKnownReason := pb.Reason_name[int32(answer.GetReason())]
	switch isRefused := answer.GetStatus() == pb.Status_refused; {
	case target.Operation == wire.Operation_GET_ACCOUNT || target.Operation == wire.Operation_GET_PAYMENT:
		return newFieldError("request", target.Operation, "expected a write")
	case len(regionNames) > len(c.getRunningCluster().ListCommittedRegions()) || slices.ContainsFunc(regionNames, c.isUnknownRegion):
		return newFieldError("replayed_regions.names", regionNames, "expected names of the cluster's regions")
	case len(source.GetReplayedRegions().GetAccountIds()) > MaxReplayWrites:
		return newFieldError("replayed_regions.account_ids length", len(source.ReplayedRegions.AccountIds), "expected at most %d", MaxReplayWrites)
	case source.GetShareForwarding() != nil:
		return status.Error(codes.InvalidArgument, wire.ShareForwardingRejection)
	case source.GetReturningAmount() < 0 || (source.GetReturningAmount() > 0 && source.HoldRemaining != nil):
		return newFieldError("returning_amount", source.GetReturningAmount(), "expected at least 0, and only without hold_remaining")
	case answer == nil && source.HoldRemaining == nil && adjusted == nil && settlement == nil:
		target.Replay = &wire.Replay{IsUnanswered: true, ListsPeriodDigests: source.GetListsPeriodDigests(), ReplayedRegions: source.GetReplayedRegions()}
		target.Replay.ClosedAccountQuery = source.GetClosedAccountQuery()
		return nil
	case answer.GetId() == "" && target.Terms.GetMatchAnyRegion():
		return newFieldError("answer.id", "", "expected the ID in the answer, whose prefix match_any_region may have changed")
	case answer.GetId() != "" && answer.Id != writeID:
		return newFieldError("answer.id", answer.Id, "expected the request's ID %q", writeID)
	case answer.GetStatus() != pb.Status_confirmed && (!isRefused || target.Operation == wire.Operation_OPEN):
		return newFieldError("answer.status", answer.GetStatus(), "expected confirmed, or refused for a payment")
	case !isKnownReason || isRefused == (answer.Reason == pb.Reason_none):
		return newFieldError("answer.reason", answer.Reason, "expected a reason if and only if answer.status is refused")
	case len(answer.GetTokenName()) > MaxReferenceSize || !utf8.ValidString(answer.GetTokenName()):
		return newFieldError("answer.token_name", answer.GetTokenName(), "expected at most %d bytes of UTF-8", MaxReferenceSize)
	case source.HoldRemaining != nil && (isRefused || target.Operation != wire.Operation_HOLD):
		return newFieldError("hold_remaining", *source.HoldRemaining, "expected it only with a confirmed create_hold")
	case adjusted != nil && (source.HoldRemaining == nil || adjusted.Amount <= 0):
		return newFieldError("adjusted_hold.amount", adjusted.Amount, "expected a positive amount, and only with hold_remaining")
	case source.GetHoldRemaining() < 0 || source.GetHoldRemaining() > holdAmount:
		return newFieldError("hold_remaining", source.GetHoldRemaining(), "expected 0 to the hold's amount of %d", holdAmount)
	case settlement != nil && (source.HoldRemaining == nil || settlement.State < pb.HoldState_open || settlement.State > pb.HoldState_expired):
		return newFieldError("hold_settlement.state", settlement.State, "expected open, captured, voided or expired, and only with hold_remaining")
	case settlement.GetCapturedAfterExpiry() < 0 || settlement.GetCapturedAfterExpiry() > settlement.GetCaptured():
		return newFieldError("hold_settlement.captured_after_expiry", settlement.GetCapturedAfterExpiry(), "expected 0 to the captured amount of %d",
			settlement.GetCaptured())
	case len(settlement.GetFollowUpIds()) > MaxFollowUpIDs:
		return newFieldError("hold_settlement.follow_up_ids length", len(settlement.FollowUpIds), "expected at most %d", MaxFollowUpIDs)
	case settlement.GetUnlistedCount() > MaxUnlistedCount:
		return newFieldError("hold_settlement.unlisted_count", settlement.UnlistedCount, "expected at most %d", MaxUnlistedCount)
	case settlement.GetUnlistedCaptured() < 0 || settlement.GetUnlistedCaptured() > settlement.GetCaptured():
		return newFieldError("hold_settlement.unlisted_captured", settlement.UnlistedCaptured, "expected 0 to the captured amount of %d", settlement.Captured)
	}
	for _, followUpID := range settlement.GetFollowUpIds() {
		if err := c.validateID("hold_settlement.follow_up_ids", followUpID); err != nil {
			return err
		}
	}
	if err := validateHoldTimeout("adjusted_hold.timeout", adjusted.GetTimeout()); err != nil {
		return err
	}
	for _, freezeID := range answer.LiftedFreezeIds {
		if err := c.validateID("answer.lifted_freeze_ids", freezeID); err != nil {
			return err
		}
	}
	target.Replay = &wire.Replay{Reason: answer.Reason, Timestamp: answer.Timestamp, LiftedFreezeIds: answer.LiftedFreezeIds}
	target.Replay.TokenName, target.Replay.HoldSettlement, target.Replay.ReturningAmount = answer.GetTokenName(), settlement, source.GetReturningAmount()
	target.Replay.HoldDeadline, target.Replay.HoldRemaining, target.Replay.AdjustedHold = answer.GetHoldDeadline(), source.HoldRemaining, adjusted
	if target.Replay.IsSummarized = source.GetIsSummarized(); target.Operation == wire.Operation_TRANSACTION {
		if err := convertTransactionAnswer(source, target); err != nil {
			return err
		}
	}
	if answer.Timestamp == 0 && answer.Status == pb.Status_confirmed {
		if err := c.ValidateToken("answer.consistency_token", answer.ConsistencyToken); err != nil {
			return err
		}
		ownerName, _ := ids.Split(writeID)
		owner, _ := c.getRunningCluster().FindCommittedRegion(ownerName)
		decider := new(c.getRunningCluster().GetLifecycles()).GetDecider(owner)
		if target.Replay.Timestamp, target.Replay.IsUpperBound = cmp.Or(findTokenTimestamp(answer.ConsistencyToken, decider), findTokenTimestamp(answer.ConsistencyToken, owner)), true; target.Replay.Timestamp == 0 {
			return newFieldError("answer.timestamp", 0, "expected the timestamp or the consistency_token that the write was confirmed with")
		}
	}
	return nil
}

// convertMatchReplay is ConvertReplay for restores_match.
func (c *Converter) convertMatchReplay(source *pb.AnsweredWrite, target *wire.Request) error {
	if err := c.ConvertOperation(source.GetRequest(), target); err != nil {
		return err
	}
	sentPrefix, sentName := ids.Split(target.PaymentId)
	prefix, name := ids.Split(source.GetAnswer().GetId())
	region, isKnown := c.getRunningCluster().FindCommittedRegion(prefix)
	switch {
	case !target.IsWrite() || !target.Terms.GetMatchAnyRegion():
		return newFieldError("restores_match", true, "expected it only for a write with match_any_region")
	case !isKnown || prefix == sentPrefix || name != sentName:
		return newFieldError("answer.id", source.GetAnswer().GetId(), "expected the request's ID %q with the prefix of another region", target.PaymentId)
	}
	target.Terms.NeedsTwoRegions, target.Replay = false, &wire.Replay{MatchedRegion: new(uint32(region))}
	return nil
}

func (c *Converter) isUnknownRegion(name string) bool {
	_, found := c.getRunningCluster().FindCommittedRegion(name)
	return !found
}

// RenderReplay returns the result of a replay, or nil if response is nil or a retryable error.
func RenderReplay(response *wire.Response) *pb.ReplayResult {
	switch {
	case response == nil:
		return nil
	case response.ReplayOutcome == pb.ReplayOutcome_unanswered && response.Code == wire.Code_OK:
		answer := &pb.WriteResponse{Status: pb.Status_confirmed, Reason: response.Reason, Timestamp: cmp.Or(response.WriteTimestamp, response.Timestamp)}
		if answer.Transaction = response.Payment.GetTransaction(); response.Reason != pb.Reason_none {
			answer.Status = pb.Status_refused
		} else if response.HoldDeadline != 0 {
			answer.HoldDeadline = &response.HoldDeadline
		}
		return &pb.ReplayResult{
			Outcome: response.ReplayOutcome, Answer: answer, PeriodDigests: response.PeriodDigests, IsHoldReleased: response.IsHoldReleased,
			UnpaidAdvances: response.UnpaidAdvances, AccountKey: response.AccountKey,
		}
	case response.ReplayOutcome != pb.ReplayOutcome_outcome_unspecified:
		return &pb.ReplayResult{
			Outcome: response.ReplayOutcome, Message: response.Message, PeriodDigests: response.PeriodDigests, SurvivingTimestamp: response.SurvivingTimestamp,
			PaymentChecksum: response.PaymentChecksum, AccountKey: response.AccountKey, UnpaidAdvances: response.UnpaidAdvances,
			ClosedAccountPage: response.ClosedAccountPage,
		}
	case response.Code == wire.Code_OK:
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_skipped}
	case response.Code == wire.Code_CONFLICT:
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_conflict, Message: response.Message}
	case response.Code == wire.Code_RESTORED: // The original payment of a refund is not recorded yet, or an account's owner is fenced.
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_unfunded, Message: response.Message}
	case response.Code == wire.Code_INVALID:
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_invalid, Message: response.Message}
	default:
		return nil
	}
}
