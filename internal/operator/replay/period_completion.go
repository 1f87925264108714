package replay

import (
	"context"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// completePeriods ends the restriction of each summarized period of which the record provably has a line of every write.
//
// A replay removes its write from the period's digest. What remains after the last payment are the writes that have no line, and those
// whose lines do not place them in the period, above all the unanswered ones. Only the command can tell the two apart.
func completePeriods(ctx context.Context, cluster *config.Cluster, answered, unanswered []*Write, send SendFunc) error {
	histories := map[writeKey]*holdHistory{}
	for _, history := range listHoldHistories(answered) {
		histories[history.hold.getKey()] = history
	}
	for _, writes := range groupUnplacedWrites(cluster, answered, unanswered) {
		region := writes[0].region
		lookup := &Write{message: &pb.AnsweredWrite{Request: writes[0].message.Request, ListsPeriodDigests: true}}
		results, err := sendBatches(ctx, region, []*Write{lookup}, send)
		if err != nil {
			return newRegionError(cluster, region, err)
		}
		for _, period := range results[0].GetPeriodDigests().GetDigests() {
			reader := codec.NewReader(period.Names)
			digest := postings.ReadNameDigest(&reader)
			if err = reader.Err(); err == nil && digest.IsSubsetOf(listCandidateNames(cluster, writes, histories, period, digest)) {
				_, err = sendBatches(ctx, region, []*Write{newPeriodCompletion(cluster, writes[0], period)}, send)
			}
			if err != nil {
				return newRegionError(cluster, region, err)
			}
		}
	}
	return nil
}

// groupUnplacedWrites returns, for each shard of each region, one line of each write that its replay may have left in a digest.
func groupUnplacedWrites(cluster *config.Cluster, answered, unanswered []*Write) (groups [][]*Write) {
	groups = make([][]*Write, len(cluster.Regions)*cluster.ShardCount)
	isSeen := map[writeKey]bool{}
	for _, write := range slices.Concat(unanswered, answered) {
		if !isSeen[write.getKey()] && (write.message.Answer.GetTimestamp() == 0 || len(cluster.Regions[write.region].Restore.LostPeriods) > 1) {
			index := write.region*cluster.ShardCount + ids.GetShard(write.Account, cluster.ShardCount)
			groups[index] = append(groups[index], write)
		}
		isSeen[write.getKey()] = true
	}
	return slices.DeleteFunc(groups, func(group []*Write) bool { return group == nil })
}

// listCandidateNames returns the names that writes may have left in the digest of period.
func listCandidateNames(
	cluster *config.Cluster, writes []*Write, histories map[writeKey]*holdHistory, period *pb.PeriodDigest, digest *postings.NameDigest,
) (names []postings.Name) {
	convertID := func(id string) postings.Name {
		_, name := ids.Split(id)
		return postings.NewName([]byte(name))
	}
	for _, write := range writes {
		name, hold := convertID(write.ID), write.getFollowedHold()
		if !mayRemainInPeriod(cluster, write, period) || !digest.MayContain(&name) {
			continue
		}
		// Only a confirmed follow-up leaves the name of its hold.
		if names = append(names, name); hold.id != "" && !histories[hold].dependsOn(write) {
			names = append(names, convertID(hold.id))
		}
	}
	return names
}

// mayRemainInPeriod reports whether period may include write under another timestamp than that of its answer. It may have the replay after
// an earlier restore. If it precedes that restore itself, it may have the unanswered first attempt of a write that was retried later.
func mayRemainInPeriod(cluster *config.Cluster, write *Write, period *pb.PeriodDigest) bool {
	timestamp, lostPeriods := write.message.Answer.GetTimestamp(), cluster.Regions[write.region].Restore.LostPeriods
	isOutside := timestamp <= period.After || timestamp > period.Until
	return timestamp == 0 || (isOutside && min(timestamp, period.Until) <= lostPeriods[len(lostPeriods)-2].Until)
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
func newPeriodCompletion(cluster *config.Cluster, write *Write, period *pb.PeriodDigest) *Write {
	region := &cluster.Regions[write.region]
	id := fmt.Sprintf("%s.%s%x-%x", region.Name, postings.PeriodCompletionPrefix, period.Until, region.Restore.GetID())
	return &Write{message: &pb.AnsweredWrite{
		Request: &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: write.Account, Id: id, Amount: 1}}},
		Answer:  &pb.WriteResponse{Status: pb.Status_refused, Reason: pb.Reason_insufficient_funds, Timestamp: period.Until},
	}}
}
