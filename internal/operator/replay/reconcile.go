package replay

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// getFollowedHold returns the key of the hold that an adjustment, capture or void names. Its id is empty for any other write.
func (w *Write) getFollowedHold() writeKey {
	request := w.message.Request
	holdID := cmp.Or(request.GetAdjustHold().GetHoldId(), request.GetCaptureHold().GetHoldId(), request.GetVoidHold().GetHoldId())
	return writeKey{account: w.Account, id: holdID}
}

// closesHold reports whether w is a confirmed void or final capture.
func (w *Write) closesHold() bool {
	capture := w.message.Request.GetCaptureHold()
	return w.message.Answer.Status == pb.Status_confirmed && (w.message.Request.GetVoidHold() != nil || (capture != nil && !capture.KeepOpen))
}

// holdHistory is what a record knows of one confirmed hold.
type holdHistory struct {
	hold *Write
	// followUps has the first answer to each adjustment, capture and void, in the order of their timestamps.
	followUps []*Write
	// deadlineWrite is the last confirmed adjustment with a timeout, or else hold.
	deadlineWrite *Write
	// adjusted is nil without a confirmed adjustment.
	adjusted *pb.AdjustedHold
	// isOverdue means that its hold_deadline precedes the restore, so that its reconciliation will expire it. Only indexAnswered sets it.
	isOverdue bool
}

// listHoldHistories takes answered writes in the order of their timestamps. Its result is in the order of the deadlines.
func listHoldHistories(writes []*Write) (histories []*holdHistory) {
	followUps, isSeen := map[writeKey][]*Write{}, map[writeKey]bool{}
	for _, write := range writes {
		switch hold := write.getFollowedHold(); {
		case isSeen[write.getKey()]:
		case hold.id != "":
			followUps[hold] = append(followUps[hold], write)
		case write.holdDeadline != 0:
			histories = append(histories, &holdHistory{hold: write, deadlineWrite: write})
		}
		isSeen[write.getKey()] = true
	}
	for _, history := range histories {
		history.followUps = followUps[history.hold.getKey()]
		for _, write := range history.followUps {
			request := write.message.Request.GetAdjustHold()
			if request == nil || write.message.Answer.Status != pb.Status_confirmed {
				continue
			}
			history.adjusted = cmp.Or(history.adjusted, new(pb.AdjustedHold))
			if history.adjusted.Amount, history.adjusted.AmountTimestamp = request.Amount, write.timestamp; request.Timeout != nil {
				history.adjusted.Timeout, history.adjusted.Timestamp, history.deadlineWrite = request.Timeout, write.timestamp, write
			}
		}
	}
	slices.SortStableFunc(histories, func(a, b *holdHistory) int { return cmp.Compare(a.getDeadline(), b.getDeadline()) })
	return histories
}

// indexHoldHistories returns the result of listHoldHistories by the key of the hold.
func indexHoldHistories(writes []*Write) map[writeKey]*holdHistory {
	histories := map[writeKey]*holdHistory{}
	for _, history := range listHoldHistories(writes) {
		histories[history.hold.getKey()] = history
	}
	return histories
}

// getDeadline returns the time before which the hold cannot have expired.
func (h *holdHistory) getDeadline() uint64 { return h.deadlineWrite.holdDeadline }

// getAmount returns the hold's total after its confirmed adjustments.
func (h *holdHistory) getAmount() int64 {
	return cmp.Or(h.adjusted.GetAmount(), h.hold.message.Request.GetCreateHold().GetAmount())
}

// mayFollowExpiry reports whether the confirmed followUp is after the deadline, and is one that an expired hold accepts.
func (h *holdHistory) mayFollowExpiry(followUp *Write) bool {
	request := followUp.message.Request
	return followUp.timestamp >= h.getDeadline() && (request.GetVoidHold() != nil || request.GetCaptureHold().GetAllowExcess())
}

// computeSettlement sums the follow-ups. endTimestamp is the last one in the record of the hold's region.
func (h *holdHistory) computeSettlement(endTimestamp uint64) *pb.HoldSettlement {
	settlement := &pb.HoldSettlement{State: pb.HoldState_open}
	// If the timestamp of a hold may have lagged, nothing tells whether it had expired by the end of the record.
	if h.deadlineWrite.message.Answer.HoldDeadline == nil && h.getDeadline() <= endTimestamp {
		settlement.State = pb.HoldState_expired
	}
	for _, write := range h.followUps {
		answer := write.message.Answer
		switch {
		case answer.Reason == pb.Reason_hold_expired && settlement.State == pb.HoldState_open:
			settlement.State = pb.HoldState_expired
		case answer.Status != pb.Status_confirmed:
		case h.mayFollowExpiry(write):
			settlement.CapturedAfterExpiry = money.AddSaturating(settlement.CapturedAfterExpiry, write.capturedAmount)
		default:
			settlement.CapturedAfterExpiry = 0 // The hold was still open.
		}
		if answer.Status == pb.Status_confirmed {
			settlement.Captured = money.AddSaturating(settlement.Captured, write.capturedAmount)
		}
		if write.closesHold() && write.capturedAmount == 0 {
			settlement.State = pb.HoldState_voided
		} else if write.closesHold() {
			settlement.State = pb.HoldState_captured
		}
	}
	unlisted, listed := h.splitFollowUps()
	for _, write := range listed {
		settlement.FollowUpIds = append(settlement.FollowUpIds, write.ID)
	}
	settlement.UnlistedCount = uint32(min(len(unlisted), server.MaxUnlistedCount))
	return settlement
}

// splitFollowUps returns the confirmed captures and adjustments, of which a settlement has the IDs of the last server.MaxFollowUpIDs.
func (h *holdHistory) splitFollowUps() (unlisted, listed []*Write) {
	// Without its exact timestamp, a summarized capture has no order among the surviving ones.
	writes := slices.DeleteFunc(slices.Clone(h.followUps), func(write *Write) bool {
		return write.message.Answer.Status != pb.Status_confirmed || write.message.Answer.Timestamp == 0 || write.message.Request.GetVoidHold() != nil
	})
	start := max(0, len(writes)-server.MaxFollowUpIDs)
	return writes[:start], writes[start:]
}

// collectUnreplayedNames returns the names that the record's own writes may leave in a summary's digest. That has no accounts or regions.
func collectUnreplayedNames(answered, unanswered []*Write, problems []Problem) map[string]bool {
	names := map[string]bool{}
	addNames := func(write *Write) {
		for _, id := range []string{write.ID, write.getFollowedHold().id} {
			_, name := ids.Split(id)
			names[name] = true
		}
	}
	for _, write := range answered {
		if write.message.Answer.Timestamp == 0 {
			addNames(write)
		}
	}
	for _, write := range unanswered {
		addNames(write)
	}
	for _, problem := range problems {
		addNames(problem.Write)
	}
	return names
}

// precedesEarlierRestore reports whether a summary may include what an earlier restore or its replay has posted for hold. No record has that.
func precedesEarlierRestore(cluster *config.Cluster, hold *Write) bool {
	periods := cluster.Regions[hold.region].Restore.LostPeriods
	return len(periods) > 1 && hold.timestamp <= periods[len(periods)-2].Until
}

// listReconciliations returns a replay with hold_remaining for each confirmed hold of answered that is not among problems. The ledger
// then expires the hold if it is overdue, reopens it if only the restore has closed it, and corrects its totals.
func listReconciliations(cluster *config.Cluster, answered, unanswered []*Write, problems []Problem) (reconciliations []*Write) {
	unreplayedNames := collectUnreplayedNames(answered, unanswered, problems)
	isProblem, isUncertain, endTimestamps := map[writeKey]bool{}, map[writeKey]bool{}, map[int]uint64{}
	for _, problem := range problems {
		// An unfunded or lost follow-up is not in effect, but any other may be. A hold whose void is lost stays released.
		isLost := problem.Outcome == pb.ReplayOutcome_lost.String() && problem.operation != wire.Operation_VOID
		if isProblem[problem.getKey()] = true; problem.Outcome != pb.ReplayOutcome_unfunded.String() && !isLost {
			isUncertain[problem.getFollowedHold()] = true
		}
	}
	for _, write := range answered {
		endTimestamps[write.region] = max(endTimestamps[write.region], write.timestamp)
	}
	replayed := slices.DeleteFunc(slices.Clone(answered), func(write *Write) bool { return isProblem[write.getKey()] })
	// The expiries come first, since they may fund the others.
	for _, history := range listHoldHistories(replayed) {
		reconciliation, request, answer := *history.hold, history.hold.message.Request, proto.CloneOf(history.hold.message.Answer)
		answer.HoldDeadline = history.deadlineWrite.message.Answer.HoldDeadline
		var settlement *pb.HoldSettlement
		var remaining int64
		// Without a settlement, a hold_remaining of 0 only expires the hold.
		if !isUncertain[reconciliation.getKey()] {
			settlement = history.computeSettlement(endTimestamps[reconciliation.region])
			_, name := ids.Split(reconciliation.ID)
			settlement.HasAllAnswers = !unreplayedNames[name] && !precedesEarlierRestore(cluster, history.hold)
		}
		if settlement.GetState() == pb.HoldState_open && settlement.CapturedAfterExpiry == 0 {
			remaining = max(0, history.getAmount()-settlement.Captured)
		}
		reconciliation.timestamp, reconciliation.mayNeedFunds = endTimestamps[reconciliation.region], remaining > 0
		reconciliation.message = &pb.AnsweredWrite{
			Request: request, Answer: answer, HoldRemaining: &remaining, AdjustedHold: history.adjusted, HoldSettlement: settlement,
		}
		reconciliation.unlistedFollowUps, _ = history.splitFollowUps()
		reconciliations = append(reconciliations, &reconciliation)
	}
	return reconciliations
}
