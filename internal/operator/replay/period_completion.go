package replay

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// completePeriods ends the restriction of each summarized period of which the record provably has a line of every write.
//
// A replay removes its write from the period's digest. What remains after the last payment are the writes that have no line, and those
// whose lines do not place them in the period, above all the unanswered ones. Only the command can tell the two apart.
func (r *replayer) completePeriods(problems []Problem) ([]Problem, error) {
	cluster, histories := r.cluster, indexHoldHistories(r.answered)
	// The replay of any other write has removed it from its digest.
	unplaced := slices.DeleteFunc(slices.Concat(r.unanswered, r.answered), func(write *Write) bool {
		return write.message.Answer.GetTimestamp() != 0 && len(cluster.Regions[write.region].Restore.LostPeriods) <= 1
	})
	for _, writes := range groupByShard(cluster, unplaced) {
		periods, err := r.fetchPeriods(writes[0])
		if err != nil {
			return nil, err
		}
		if len(periods) == 0 {
			continue
		}
		keys, err := r.fetchAccountKeys(writes)
		if err != nil {
			return nil, err
		}
		// Among many candidates, the search succeeds only if nearly none or nearly all of them are in the digest.
		likelyWrites := slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool {
			return write.message.Answer.GetTimestamp() != 0 && (!write.isReposted || write.isPayment())
		})
		for _, period := range periods {
			if period.UnreplayedPaymentCount > 0 || (!period.digest.IsSubsetOf(listCandidateNames(cluster, likelyWrites, histories, keys, period)) &&
				!period.digest.IsSubsetOf(listCandidateNames(cluster, writes, histories, keys, period))) {
				continue
			}
			if _, err = r.sendBatches(newPeriodCompletion(cluster, writes[0], period)); err != nil {
				return nil, err
			}
		}
	}
	return problems, nil
}

// summarizedPeriod is a pb.PeriodDigest with its decoded names.
type summarizedPeriod struct {
	*pb.PeriodDigest
	digest *postings.NameDigest
}

// fetchPeriods returns the periods of the shard of write that have unreplayed writes, and a digest of them.
func (r *replayer) fetchPeriods(write *Write) (periods []summarizedPeriod, _ error) {
	results, err := r.sendBatches(&Write{region: write.region, message: &pb.AnsweredWrite{Request: write.message.Request, ListsPeriodDigests: new(true)}})
	if err != nil {
		return nil, err
	}
	for _, period := range results[0].GetPeriodDigests().GetDigests() {
		reader := codec.NewReader(period.Names)
		if periods = append(periods, summarizedPeriod{period, postings.ReadNameDigest(&reader)}); reader.Err() != nil {
			return nil, fmt.Errorf("decode the digest of a summarized period: %w", reader.Err())
		}
	}
	return periods, nil
}

// hasKeyScopedName reports whether w may have left a postings.NewKeyScopedName in a digest.
func (w *Write) hasKeyScopedName() bool {
	return w.message.Answer.GetStatus() != pb.Status_refused &&
		(w.operation == wire.Operation_HOLD || w.operation == wire.Operation_ADJUST_HOLD || w.operation == wire.Operation_VOID || w.transaction != nil)
}

// fetchAccountKeys returns, by ID, the keys of the existing accounts of those writes of one shard that satisfy hasKeyScopedName.
func (r *replayer) fetchAccountKeys(writes []*Write) (map[string]postings.AccountKey, error) {
	var firstWrites []*Write
	isListed, keys := map[string]bool{}, map[string]postings.AccountKey{}
	for _, write := range writes {
		if write.hasKeyScopedName() && !isListed[write.Account] {
			firstWrites, isListed[write.Account] = append(firstWrites, write), true
		}
	}
	results, err := r.lookUpWrites(firstWrites)
	for write, result := range results {
		if result.AccountKey != nil {
			keys[write.Account] = postings.AccountKey(*result.AccountKey)
		}
	}
	return keys, err
}

func convertToName(cluster *config.Cluster, id string) *postings.Name {
	return new(postings.NewName([]byte(postings.GetStoredName(cluster, id))))
}

// groupByShard returns the first line of each of writes, for each shard of each region that has one.
func groupByShard(cluster *config.Cluster, writes []*Write) [][]*Write {
	groups, isSeen := make([][]*Write, len(cluster.Regions)*cluster.ShardCount), map[writeKey]bool{}
	for _, write := range writes {
		if index := write.region*cluster.ShardCount + ids.GetShard(write.Account, cluster.ShardCount); !isSeen[write.getKey()] {
			groups[index], isSeen[write.getKey()] = append(groups[index], write), true
		}
	}
	return slices.DeleteFunc(groups, func(group []*Write) bool { return group == nil })
}

// listCandidateNames returns the names that writes may have left in the digest of period.
func listCandidateNames(
	cluster *config.Cluster, writes []*Write, histories map[writeKey]*holdHistory, keys map[string]postings.AccountKey, period summarizedPeriod,
) (names []postings.Name) {
	for _, write := range writes {
		name, hold := convertToName(cluster, write.ID), write.getFollowedHold()
		if !mayRemainInPeriod(cluster, write, period) || !period.digest.MayContain(name) {
			continue
		}
		// A write that was confirmed after the period may be the retry of a refusal whose answer was lost.
		mayBeRefusal := write.message.Answer.GetStatus() != pb.Status_confirmed || write.message.Answer.GetTimestamp() > period.Until
		if scopedName := postings.NewAccountScopedName([]byte(write.Account), name); mayBeRefusal && period.digest.MayContain(&scopedName) {
			names = append(names, scopedName)
		}
		if key, exists := keys[write.Account]; exists && write.hasKeyScopedName() {
			if scopedName := postings.NewKeyScopedName(key, name); period.digest.MayContain(&scopedName) {
				names = append(names, scopedName)
			}
		}
		// Only a confirmed follow-up leaves the name of its hold.
		if names = append(names, *name); hold.id != "" && write.message.Answer.GetStatus() != pb.Status_refused && !histories[hold].dependsOn(write) {
			names = append(names, *convertToName(cluster, hold.id))
		}
	}
	return names
}

// mayRemainInPeriod reports whether period may include write under another timestamp than that of its answer. It may have the replay after
// an earlier restore. If it precedes that restore itself, it may have the unanswered first attempt of a write that was retried later.
func mayRemainInPeriod(cluster *config.Cluster, write *Write, period summarizedPeriod) bool {
	timestamp, lostPeriods := write.message.Answer.GetTimestamp(), cluster.Regions[write.region].Restore.LostPeriods
	if timestamp == 0 || len(lostPeriods) <= 1 {
		return timestamp == 0
	}
	earlier := lostPeriods[:len(lostPeriods)-1]
	// A period that includes an earlier one has the name of a refusal twice if it also includes its replay.
	mayHaveReplay := timestamp <= period.After || timestamp > period.Until || write.message.Answer.GetStatus() == pb.Status_refused
	// The ledger records no confirmed write of an earlier lost period by its timestamp, since that restore may have lost it.
	return (mayHaveReplay && min(timestamp, period.Until) <= earlier[len(earlier)-1].Until) ||
		slices.ContainsFunc(earlier, func(lost config.LostPeriod) bool { return lost.After < timestamp && timestamp <= lost.Until })
}

// dependsOn reports whether write is an unanswered adjustment that may have raised or extended the hold for its confirmed follow-ups.
// Without it, those leave the hold exhausted or expired, which would refuse its retry. h may be nil.
func (h *holdHistory) dependsOn(write *Write) bool {
	request := write.message.Request.GetAdjustHold()
	if h == nil || request == nil || write.message.Answer != nil {
		return false
	}
	settlement, amount := h.computeSettlement(0), h.getAmount()
	isExhausted := settlement.Captured > amount || (settlement.Captured == amount && !slices.ContainsFunc(h.followUps, (*Write).closesHold))
	return (request.Amount > amount && isExhausted) || (request.Timeout != nil && slices.ContainsFunc(h.followUps, func(followUp *Write) bool {
		return followUp.message.Answer.Status == pb.Status_confirmed && followUp.timestamp >= h.getDeadline() && !h.mayFollowExpiry(followUp)
	}))
}

// newPeriodCompletion returns a refusal on the account of write, whose replay discards the digest of period on that account's shard.
func newPeriodCompletion(cluster *config.Cluster, write *Write, period summarizedPeriod) *Write {
	region := &cluster.Regions[write.region]
	id := fmt.Sprintf("%s.%s%x-%x", region.Name, postings.PeriodCompletionPrefix, period.Until, region.Restore.GetID())
	return &Write{region: write.region, message: &pb.AnsweredWrite{
		Request: &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: write.Account, Id: id, Amount: 1}}},
		Answer:  &pb.WriteResponse{Status: pb.Status_refused, Reason: pb.Reason_insufficient_funds, Timestamp: period.Until},
	}}
}
