package replay

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ids"
)

// expireDueHolds expires each of holds whose deadline precedes an unfunded write of its account, and returns the others.
//
// No record has the expiries, and a replayed hold gets its whole timeout again. So it can keep money that it had released,
// and that a later write had spent. The deadline alone proves no expiry, since a hold whose timestamp lagged is postponed.
func expireDueHolds(ctx context.Context, holds []*Write, undecided []Problem, send SendFunc) (remaining []*Write, _ error) {
	lastUnfundedTimestamps, expiriesByRegion := map[string]uint64{}, map[int][]*Write{}
	for _, problem := range undecided {
		if problem.Outcome == pb.ReplayOutcome_unfunded.String() {
			lastUnfundedTimestamps[problem.Account] = max(lastUnfundedTimestamps[problem.Account], problem.timestamp)
		}
	}
	for _, hold := range holds {
		if hold.holdDeadline > lastUnfundedTimestamps[hold.Account] {
			remaining = append(remaining, hold)
		} else {
			expiriesByRegion[hold.region] = append(expiriesByRegion[hold.region], newExpiry(hold))
		}
	}
	for region, expiries := range expiriesByRegion {
		if _, err := sendBatches(ctx, region, expiries, send); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// newExpiry returns a void of hold that was refused with hold_expired. Its replay expires the hold, if that is open.
func newExpiry(hold *Write) *Write {
	owner, _ := ids.Split(hold.ID)
	void := &pb.VoidHoldRequest{AccountId: hold.Account, HoldId: hold.ID, Id: fmt.Sprintf("%s.restore-expiry-%x", owner, xxhash.Sum64String(hold.ID))}
	return &Write{message: &pb.AnsweredWrite{
		Request: &pb.Operation{Request: &pb.Operation_VoidHold{VoidHold: void}},
		Answer:  &pb.WriteResponse{Status: pb.Status_refused, Reason: pb.Reason_hold_expired},
	}}
}
