package replay

import (
	"cmp"
	"maps"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// A restored region has the freezes and closures that other regions have made since its history ends, before any of its lost writes. It
// had forwarded the credits that precede such a pb.LateRestriction without it, so the replay does that too, at its timestamp.

// fetchLateRestrictions sets r.lateRestrictions. It omits an account that the record does not credit before the restriction, and one that it
// debits afterwards, since the region then had not applied any closure.
func (r *replayer) fetchLateRestrictions() error {
	r.lateRestrictions = map[int][]*pb.LateRestriction{}
	for _, region := range r.regions {
		byAccount, err := r.listLateRestrictions(region)
		if err != nil {
			return err
		}
		maps.DeleteFunc(byAccount, func(_ string, restriction *pb.LateRestriction) bool { return restriction.Timestamp == 0 })
		if len(byAccount) > 0 {
			r.lateRestrictions[region] = r.selectLateRestrictions(region, byAccount)
		}
	}
	return nil
}

// listLateRestrictions returns those of all shards of region, by account.
func (r *replayer) listLateRestrictions(region int) (map[string]*pb.LateRestriction, error) {
	byAccount := map[string]*pb.LateRestriction{}
	for shard := 0; shard < r.cluster.ShardCount && r.cluster.IsClosed(region); shard++ {
		result, err := r.callShard(region, shard, &pb.AnsweredWrite{ShareForwarding: &pb.ShareForwarding{ListsLateRestrictions: true}})
		if err != nil {
			return nil, err
		}
		for _, restriction := range result.GetLateRestrictions().GetRestrictions() {
			byAccount[restriction.AccountId] = restriction
		}
	}
	return byAccount, nil
}

// forwardAccount reports whether the request for restriction has moved any money.
func (r *replayer) forwardAccount(region int, restriction *pb.LateRestriction) (hasForwarded bool, _ error) {
	message := &pb.AnsweredWrite{ShareForwarding: &pb.ShareForwarding{LateRestriction: restriction}}
	result, err := r.callShard(region, ids.GetShard(restriction.AccountId, r.cluster.ShardCount), message)
	return result.GetForwardedCount() > 0, err
}

func (r *replayer) selectLateRestrictions(region int, byAccount map[string]*pb.LateRestriction) (selected []*pb.LateRestriction) {
	isNamed := map[string]bool{}
	for _, write := range r.answered {
		for _, part := range listParts(write) {
			if restriction := byAccount[part.Account]; restriction != nil && write.region == region && write.isDebit && write.timestamp >= restriction.Timestamp {
				delete(byAccount, part.Account)
			}
			for _, payee := range append([]*pb.Payee{{To: part.Account}}, part.payees...) {
				if restriction := byAccount[payee.To]; write.region == region && write.timestamp < restriction.GetTimestamp() {
					isNamed[payee.To] = true
				}
			}
		}
	}
	for accountID, restriction := range byAccount {
		if isNamed[accountID] {
			selected = append(selected, restriction)
		}
	}
	slices.SortFunc(selected, func(a, b *pb.LateRestriction) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.AccountId, b.AccountId))
	})
	return selected
}

// followsLateRestriction reports whether forwardBefore has work up to timestamp.
func (r *replayer) followsLateRestriction(region int, timestamp uint64) bool {
	pending := r.lateRestrictions[region]
	return len(pending) > 0 && pending[0].Timestamp <= timestamp
}

// forwardBefore forwards the accounts of the late restrictions of region up to timestamp, and removes those.
func (r *replayer) forwardBefore(region int, timestamp uint64) (hasForwarded bool, _ error) {
	for ; r.followsLateRestriction(region, timestamp); r.lateRestrictions[region] = r.lateRestrictions[region][1:] {
		restriction := r.lateRestrictions[region][0]
		if r.mayNeedShare(restriction.AccountId) {
			continue
		}
		isForwarded, err := r.forwardAccount(region, restriction)
		if err != nil {
			return false, err
		}
		hasForwarded = hasForwarded || isForwarded
	}
	return hasForwarded, nil
}

// sendAnswered is sendWrites for r.answered. It also forwards for the late restrictions that follow the last write of their region.
func (r *replayer) sendAnswered() ([]Problem, error) {
	if err := r.fetchLateRestrictions(); err != nil {
		return nil, err
	}
	problems, err := r.sendWrites(r.answered, r.counts)
	for _, region := range r.regions {
		hasForwarded := false
		if err == nil {
			hasForwarded, err = r.forwardBefore(region, math.MaxUint64)
		}
		if hasForwarded {
			problems, err = r.resendUnfunded(problems)
		}
	}
	return problems, err
}
