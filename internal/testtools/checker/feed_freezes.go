package checker

import (
	"cmp"
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// listFreezeIDs returns the sorted IDs of the freezes that an account's freezes and unfreezes leave in effect.
func (c *FeedConsumer) listFreezeIDs(changes []*pb.Payment) (freezeIDs []string) {
	// liftsEarlier reports whether a change with ordered_by_time ends the earlier freezes that have it too.
	liftsEarlier := func(change *pb.Payment) bool {
		return change.GetKind() == pb.PaymentKind_unfreeze || slices.ContainsFunc(changes, func(other *pb.Payment) bool {
			return other.GetRelatedId() == "" && slices.Contains(other.GetLiftedFreezeIds(), change.GetId())
		})
	}
	for _, freeze := range changes {
		if freeze.GetKind() == pb.PaymentKind_freeze && !slices.ContainsFunc(changes, func(other *pb.Payment) bool {
			return slices.Contains(other.GetLiftedFreezeIds(), freeze.GetId()) ||
				(freeze.GetOrderedByTime() && other.GetOrderedByTime() && c.compareChanges(other, freeze) > 0 && liftsEarlier(other))
		}) {
			freezeIDs = append(freezeIDs, freeze.GetId())
		}
	}
	slices.Sort(freezeIDs)
	return freezeIDs
}

func (c *FeedConsumer) compareChanges(a, b *pb.Payment) int {
	getOwner := func(change *pb.Payment) int {
		region, _, _ := strings.Cut(change.GetId(), ".")
		return slices.Index(c.regions, region)
	}
	return cmp.Or(a.GetTime().AsTime().Compare(b.GetTime().AsTime()), cmp.Compare(getOwner(a), getOwner(b)))
}

func getSortedFreezeIDs(account *pb.Account) (freezeIDs []string) {
	for _, freeze := range account.GetFreezes() {
		freezeIDs = append(freezeIDs, freeze.GetId())
	}
	slices.Sort(freezeIDs)
	return freezeIDs
}
