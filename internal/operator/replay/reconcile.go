package replay

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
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

// adjustedHold is the result of the confirmed adjustments of one hold.
type adjustedHold struct {
	*pb.AdjustedHold
	// deadline is the hold_deadline in the answer to the last one with a timeout.
	deadline *uint64
}

// groupAdjustments takes answered writes in the order of their timestamps. Its result is indexed by hold.
func groupAdjustments(writes []*Write) map[writeKey]adjustedHold {
	holds, isSeen := map[writeKey]adjustedHold{}, map[writeKey]bool{}
	for _, write := range writes {
		request, answer := write.message.Request.GetAdjustHold(), write.message.Answer
		if request == nil || answer.Status != pb.Status_confirmed || isSeen[write.getKey()] {
			continue
		}
		hold := holds[write.getFollowedHold()]
		hold.AdjustedHold = cmp.Or(hold.AdjustedHold, new(pb.AdjustedHold))
		if hold.Amount = request.Amount; request.Timeout != nil {
			hold.Timeout, hold.Timestamp, hold.deadline = request.Timeout, write.timestamp, answer.HoldDeadline
		}
		holds[write.getFollowedHold()], isSeen[write.getKey()] = hold, true
	}
	return holds
}

// listReconciliations returns a replay with hold_remaining for each of the holds that is not among problems.
// answered lists the writes that have been replayed. The ledger then expires the hold if it is overdue, and reopens it if only
// the restore has closed it. A hold_remaining of 0 reopens nothing.
func (h unclosedHolds) listReconciliations(answered []*Write, problems []Problem) []*Write {
	captured, staysClosed, isSeen := map[writeKey]int64{}, map[writeKey]bool{}, map[writeKey]bool{}
	for _, problem := range problems {
		// A follow-up with an unknown outcome may be in effect.
		isSeen[problem.getKey()], staysClosed[problem.getFollowedHold()] = true, true
	}
	var holds []*Write
	isUnclosed, lastTimestamps := map[*Write]bool{}, map[int]uint64{}
	for _, list := range h {
		for _, hold := range list {
			isUnclosed[hold] = true
		}
	}
	for _, write := range answered {
		answer, hold := write.message.Answer, write.getFollowedHold()
		lastTimestamps[write.region] = max(lastTimestamps[write.region], write.timestamp)
		switch {
		case isSeen[write.getKey()]:
		case answer.Reason == pb.Reason_hold_expired || write.closesHold():
			staysClosed[hold] = true
		case answer.Status == pb.Status_confirmed && hold.id != "":
			captured[hold] = money.AddSaturating(captured[hold], write.capturedAmount)
		case isUnclosed[write]:
			holds = append(holds, write)
		}
		isSeen[write.getKey()] = true
	}
	// The expiries come first, since they may fund the others.
	slices.SortStableFunc(holds, func(a, b *Write) int { return cmp.Compare(a.holdDeadline, b.holdDeadline) })
	adjustments := groupAdjustments(answered)
	for index, hold := range holds {
		request, answer, reconciliation := hold.message.Request, hold.message.Answer, *hold
		adjusted := adjustments[hold.getKey()]
		if adjusted.GetTimeout() != nil {
			answer = proto.CloneOf(answer)
			answer.HoldDeadline = adjusted.deadline
		}
		remaining := max(0, cmp.Or(adjusted.GetAmount(), request.GetCreateHold().Amount)-captured[hold.getKey()])
		// If the timestamp of a hold may have lagged, nothing tells whether it had expired by the end of the record.
		if staysClosed[hold.getKey()] || (answer.HoldDeadline == nil && hold.holdDeadline <= lastTimestamps[hold.region]) {
			remaining = 0
		}
		reconciliation.timestamp, reconciliation.mayNeedFunds = lastTimestamps[hold.region], remaining > 0
		reconciliation.message = &pb.AnsweredWrite{Request: request, Answer: answer, HoldRemaining: &remaining, AdjustedHold: adjusted.AdjustedHold}
		holds[index] = &reconciliation
	}
	return holds
}
