package replay

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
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
