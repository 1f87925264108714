package replay

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

// getSentKey is getKey for the ID that the client has sent.
func (w *Write) getSentKey() writeKey {
	key := w.getKey()
	key.id = cmp.Or(w.sentID, w.ID)
	return key
}

// expandUnansweredFollowUps replaces each follow-up with match_any_region that isAnswered lacks with one write for each prefix that regions
// decide, since it has got that of its hold or payment. Any other write is decided under its own ID, or not at all.
func expandUnansweredFollowUps(cluster *config.Cluster, regions []int, writes []*Write, isAnswered map[writeKey]bool) (expanded []*Write, _ error) {
	for _, write := range writes {
		isFollowUp := write.message != nil && (write.operation == wire.Operation_REFUND || write.getFollowedHold().id != "")
		if !isFollowUp || isAnswered[write.getKey()] || !write.message.Request.GetMatchAnyRegion() {
			expanded = append(expanded, write)
			continue
		}
		for _, region := range cluster.ListCommittedRegions() {
			variant, err := newWrite(cluster, &pb.AnsweredWrite{Request: write.message.Request.CloneWithPrefix(region.Name)})
			if err != nil {
				return nil, err
			}
			if variant.File, variant.Line, variant.sentID, variant.attempt = write.File, write.Line, write.sentID, write.attempt; slices.Contains(regions, variant.region) {
				expanded = append(expanded, variant)
			}
		}
	}
	return expanded, nil
}

// restoreMatches replays the match record of each ID of the replayed regions that was answered with another, so that its retry gets the same
// answer. It follows the writes, since a write that was decided under such an ID takes precedence. The lines are counted with their writes.
func (r *replayer) restoreMatches(writes []*Write) (problems []Problem, _ error) {
	var matches []*Write
	isListed := map[writeKey]bool{}
	for _, write := range writes {
		if write.matchedRequest == nil || isListed[write.getSentKey()] {
			continue
		}
		isListed[write.getSentKey()] = true
		prefix, _ := ids.Split(write.sentID)
		region, _ := r.cluster.FindRegion(prefix)
		if region = new(r.cluster.GetLifecycles()).GetDecider(region); slices.Contains(r.regions, region) {
			message := &pb.AnsweredWrite{Request: proto.CloneOf(write.matchedRequest), Answer: write.message.Answer, RestoresMatch: new(true)}
			message.Request.SetMatchAnyRegion()
			matches = append(matches, &Write{File: write.File, Line: write.Line, Account: write.Account, ID: write.sentID, region: region, message: message})
		}
	}
	results, err := r.sendOnce(matches, false)
	if err != nil {
		return nil, err
	}
	for _, match := range matches {
		if outcome := results[match].GetOutcome(); outcome != pb.ReplayOutcome_recorded && outcome != pb.ReplayOutcome_skipped {
			problems = append(problems, Problem{match, outcome.String(), results[match].GetMessage()})
		}
	}
	return problems, nil
}
