package replay

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// getFollowedHold returns the key of the hold that a capture or void names. Its id is empty for any other write.
func (w *Write) getFollowedHold() writeKey {
	request := w.message.Request
	return writeKey{account: w.Account, id: cmp.Or(request.GetCaptureHold().GetHoldId(), request.GetVoidHold().GetHoldId())}
}

// listReconciliations returns a replay with hold_remaining for each of the holds that is not among problems.
// answered lists the writes that have been replayed. The ledger then expires the hold if it is overdue, and reopens it if only
// the restore has closed it. A hold_remaining of 0 reopens nothing.
func (h unclosedHolds) listReconciliations(answered []*Write, problems []Problem) []*Write {
	captured, staysClosed, isSeen := map[writeKey]int64{}, map[writeKey]bool{}, map[writeKey]bool{}
	for _, problem := range problems {
		// A capture or void with an unknown outcome may be in effect.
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
		case answer.Reason == pb.Reason_hold_expired:
			staysClosed[hold] = true
		case answer.Status == pb.Status_confirmed && hold.id != "":
			captured[hold] += write.message.Request.GetCaptureHold().GetAmount()
		case isUnclosed[write]:
			holds = append(holds, write)
		}
		isSeen[write.getKey()] = true
	}
	// The expiries come first, since they may fund the others.
	slices.SortStableFunc(holds, func(a, b *Write) int { return cmp.Compare(a.holdDeadline, b.holdDeadline) })
	for index, hold := range holds {
		request, answer, reconciliation := hold.message.Request, hold.message.Answer, *hold
		remaining := max(0, request.GetCreateHold().Amount-captured[hold.getKey()])
		// If the timestamp of a hold may have lagged, nothing tells whether it had expired by the end of the record.
		if staysClosed[hold.getKey()] || (answer.HoldDeadline == nil && hold.holdDeadline <= lastTimestamps[hold.region]) {
			remaining = 0
		}
		reconciliation.timestamp, reconciliation.mayNeedFunds = lastTimestamps[hold.region], remaining > 0
		reconciliation.message = &pb.AnsweredWrite{Request: request, Answer: answer, HoldRemaining: &remaining}
		holds[index] = &reconciliation
	}
	return holds
}
