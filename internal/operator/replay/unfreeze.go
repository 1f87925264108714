package replay

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// repeatUnfreezes lifts each freeze that the ledger has after its unfreeze: that has survived in another region, and the freeze has not.
func (r *replayer) repeatUnfreezes(problems []Problem) ([]Problem, error) {
	var pairs, repeats []*Write
	freezes := map[writeKey]*Write{}
	for _, write := range r.answered {
		if write.message.Request.GetFreezeAccount() != nil {
			freezes[write.getKey()] = write
		}
		for _, freezeID := range write.message.Answer.LiftedFreezeIds {
			if freeze := freezes[writeKey{account: write.Account, id: freezeID}]; freeze != nil && freeze.region != write.region {
				pairs = append(pairs, freeze, write)
			}
		}
	}
	results, err := r.lookUpWrites(pairs)
	if err != nil {
		return nil, err
	}
	for index := 0; index < len(pairs); index += 2 {
		freeze, unfreeze := pairs[index], pairs[index+1]
		freezeTime, unfreezeTime := results[freeze].GetAnswer().GetTimestamp(), results[unfreeze].GetAnswer().GetTimestamp()
		if unfreezeTime != 0 && freezeTime > unfreezeTime {
			// The region of the freeze needs no cut to find it.
			id, repeat := fmt.Sprintf("%s.restore-unfreeze-%x", r.cluster.Regions[freeze.region].Name, freezeTime), *unfreeze
			repeat.region, repeat.message = freeze.region, &pb.AnsweredWrite{
				Request: &pb.Operation{Request: &pb.Operation_UnfreezeAccount{UnfreezeAccount: &pb.UnfreezeRequest{AccountId: freeze.Account, Id: id, FreezeId: &freeze.ID}}},
				Answer:  &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: unfreezeTime, LiftedFreezeIds: []string{freeze.ID}},
			}
			repeats = append(repeats, &repeat)
		}
	}
	remaining, err := r.sendWrites(repeats, map[string]int{})
	return append(problems, remaining...), err
}
