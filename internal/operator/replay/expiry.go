package replay

import (
	"fmt"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// unclosedHolds has, by account and in the order of their deadlines, the holds whose expiry a restore may have lost.
//
// No record has the expiries, and a replayed hold stays open until it is reconciled. So it can keep money that it had released,
// and that a later write had spent. Without a hold_deadline in its answer, only that proves the expiry, since a hold whose
// timestamp lagged is postponed.
type unclosedHolds map[string][]*holdHistory

// listUnclosedHolds returns the holds that may have expired before a void or final capture closed them.
func listUnclosedHolds(histories []*holdHistory) unclosedHolds {
	holds := unclosedHolds{}
	for _, history := range histories {
		if !slices.ContainsFunc(history.followUps, func(write *Write) bool { return write.closesHold() && !history.mayFollowExpiry(write) }) {
			holds[history.hold.Account] = append(holds[history.hold.Account], history)
		}
	}
	return holds
}

// listDue returns the holds of the account of debit whose deadline is not after its timestamp.
func (h unclosedHolds) listDue(debit *Write) []*holdHistory {
	holds := h[debit.Account]
	return holds[:sort.Search(len(holds), func(index int) bool { return holds[index].getDeadline() > debit.timestamp })]
}

// sendWithExpiries is sendBatches, but ends a batch with each debit that follows the deadline of a hold. If that debit is
// unfunded, it expires those holds and sends it again, before a later write can take its money.
func (r *replayer) sendWithExpiries(writes []*Write) (results []*pb.ReplayResult, _ error) {
	for index, write := range writes {
		hasDueHolds := write.mayNeedFunds && slices.ContainsFunc(listParts(write), func(part *Write) bool { return len(r.holds.listDue(part)) > 0 })
		if index < len(writes)-1 && !hasDueHolds {
			continue
		}
		sent, err := r.sendBatches(writes[len(results) : index+1]...)
		if err != nil {
			return nil, err
		}
		results = append(results, sent...)
		if results[index].GetOutcome() != pb.ReplayOutcome_unfunded || !hasDueHolds {
			continue
		}
		for _, part := range listParts(write) {
			if err := r.expireDue(part); err != nil {
				return nil, err
			}
		}
		if sent, err = r.sendBatches(write); err != nil {
			return nil, err
		}
		results[index] = sent[0]
	}
	return results, nil
}

// expireDue expires and removes the holds of listDue, except those that have yet to be replayed.
func (r *replayer) expireDue(debit *Write) error {
	due := r.holds.listDue(debit)
	var remaining []*holdHistory
	for _, hold := range due {
		results, err := r.sendBatches(newExpiry(hold))
		if err != nil {
			return err
		}
		if results[0].GetOutcome() == pb.ReplayOutcome_unfunded {
			remaining = append(remaining, hold)
		}
	}
	r.holds[debit.Account] = slices.Replace(r.holds[debit.Account], 0, len(due), remaining...)
	return nil
}

// newExpiry returns a void of hold that was refused with hold_expired. Its replay expires the hold, if that is open and the
// ledger has no later adjustment of its deadline than the record.
func newExpiry(history *holdHistory) *Write {
	hold, start := history.hold, history.deadlineWrite.timestamp
	owner, _ := ids.Split(hold.ID)
	void := &pb.VoidHoldRequest{AccountId: hold.Account, HoldId: hold.ID, Id: fmt.Sprintf("%s.%s%x-%x", owner, postings.InferredExpiryPrefix, xxhash.Sum64String(hold.ID), start)}
	return &Write{region: hold.region, message: &pb.AnsweredWrite{
		Request: &pb.Operation{Request: &pb.Operation_VoidHold{VoidHold: void}},
		Answer:  &pb.WriteResponse{Status: pb.Status_refused, Reason: pb.Reason_hold_expired, Timestamp: start},
	}}
}
