package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// keepsTimeInReplay reports whether a replay of change has its original time, and so may follow a page whose final_time is later.
func keepsTimeInReplay(change *pb.Payment) bool {
	return change.GetKind() == pb.PaymentKind_rights_change || change.GetKind() == pb.PaymentKind_closure
}

// CheckFeedPage returns an error unless page may follow a page of partition whose final_time was finalTime.
func CheckFeedPage(partition Partition, finalTime time.Time, page *pb.ListChangesResponse) error {
	if page.GetFinalTime().AsTime().Before(finalTime) || page.GetPartition() != partition.String() {
		return fmt.Errorf("a page of partition %q with final_time %v follows one of partition %q with %v", page.GetPartition(), page.GetFinalTime().AsTime(), partition, finalTime)
	}
	for _, change := range page.GetChanges() {
		if !partition.hasAccount(change.GetAccountId()) || !change.GetTime().AsTime().After(finalTime) && (page.GetRestoreCount() == 0 || !keepsTimeInReplay(change)) {
			return fmt.Errorf("{%v} follows a page of partition %q with final_time %v", change, partition, finalTime)
		}
	}
	return nil
}

// CheckLocalOrder returns an error unless the feed of a region that was never restored has its own writes on each account in the order of their times.
func CheckLocalOrder(regionName string, changes []*pb.Payment) error {
	lastChanges := map[string]*pb.Payment{}
	for _, change := range changes {
		if !strings.HasPrefix(change.GetId(), regionName+".") || change.GetKind() == pb.PaymentKind_duplicate {
			continue
		}
		if last := lastChanges[change.GetAccountId()]; change.GetTime().AsTime().Before(last.GetTime().AsTime()) {
			return fmt.Errorf("{%v} follows the later {%v}", change, last)
		}
		lastChanges[change.GetAccountId()] = change
	}
	return nil
}

// FeedPart is a partition of the feed of the same region, from its start to its end.
type FeedPart struct {
	Partition Partition
	Changes   []*pb.Payment
}

// checkOrder requires that each account of the partition has its changes in the order of the whole feed.
func (p *FeedPart) checkOrder(changes []*pb.Payment) error {
	remainders := map[string][]*pb.Payment{}
	for _, change := range changes {
		if p.Partition.hasAccount(change.GetAccountId()) {
			remainders[change.GetAccountId()] = append(remainders[change.GetAccountId()], change)
		}
	}
	for _, change := range p.Changes {
		expected := remainders[change.GetAccountId()]
		if len(expected) == 0 || !proto.Equal(expected[0], change) {
			return fmt.Errorf("partition %q of the feed has {%v}, where the whole feed has %v", p.Partition, change, expected[:min(1, len(expected))])
		}
		if remainders[change.GetAccountId()] = expected[1:]; len(expected) == 1 {
			delete(remainders, change.GetAccountId())
		}
	}
	if len(remainders) > 0 {
		return fmt.Errorf("partition %q of the feed lacks {%v}", p.Partition, remainders[slices.Min(slices.Collect(maps.Keys(remainders)))][0])
	}
	return nil
}

// CompareRewoundFeed returns an error unless a consumer that has rewound has the same changes up to finalTime as one that has read the
// present feed from its start.
func CompareRewoundFeed(rewound, reread []*pb.Payment, finalTime time.Time) error {
	remainder := map[string]*pb.Payment{}
	isCompared := func(change *pb.Payment) bool {
		return !change.GetTime().AsTime().After(finalTime) && !keepsTimeInReplay(change)
	}
	for _, change := range reread {
		if isCompared(change) {
			remainder[change.GetChangeId()] = change
		}
	}
	for _, change := range rewound {
		expected := remainder[change.GetChangeId()]
		if expected.GetKind() == pb.PaymentKind_duplicate {
			// Of three copies, it may be either earlier one. CheckRepeats verifies it in each region.
			expected = proto.CloneOf(expected)
			expected.RelatedId = change.GetRelatedId()
		}
		if isCompared(change) && !proto.Equal(expected, change) {
			return fmt.Errorf("after a rewind, a consumer has {%v}, and the feed has {%v}, or has it only once", change, expected)
		}
		delete(remainder, change.GetChangeId())
	}
	if len(remainder) > 0 {
		return fmt.Errorf("after a rewind, a consumer lacks %d changes, such as {%v}", len(remainder), remainder[slices.Min(slices.Collect(maps.Keys(remainder)))])
	}
	return nil
}
