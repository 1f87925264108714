package shard

import (
	"math"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

func (l *Leader) getStoredName(id string) string {
	return l.turn.GetStoredName(id, l.ledger.History.GetLifecycles())
}

// getRelatedName returns the stored name of the hold or original payment that operation refers to.
func (l *Leader) getRelatedName(operation *call.Operation) string {
	return l.getStoredName(operation.Terms.GetRelatedId())
}

// getAnswerName returns the stored name of the write or the payment that operation names, which is that of an opening if it has no PaymentId.
func (l *Leader) getAnswerName(operation *call.Operation) string {
	if operation.PaymentId != "" {
		return l.getStoredName(operation.PaymentId)
	}
	prefix, _ := ids.Split(operation.Account)
	return l.getStoredName(prefix + ".")
}

// answerInheritedOpening reports whether it has taken over the retry of an opening that a retired region has decided. The ledger would
// take it for a conflict, since an opening stores no name.
func (l *Leader) answerInheritedOpening(operation *call.Operation) bool {
	return operation.Operation == wire.Operation_OPEN && l.turn.GetPrefixRegion(operation.Account) != l.turn.Region && l.replyFromHistory(operation)
}

// rejectForRetirement answers a write whose outcome is ledger.Retiring.
func (l *Leader) rejectForRetirement(operation *call.Operation) {
	l.turn.Counters["retirement_rejections"]++
	regions := l.turn.Cluster.Regions
	name, successor := regions[l.turn.Region].Name, regions[l.ledger.History.GetLifecycles()[l.turn.Region].Successor].Name
	if l.ledger.HasStoppedWrites() {
		l.reply(operation, call.NewStoppedFailure(name, successor))
	} else {
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "region %s is being retired, and creates no hold; use an ID with the prefix %s for a "+
			"new hold, or retry this one once %[2]s has taken over", name, successor)
	}
}

// isSealed reports whether the region answers request no more, since its successor may have decided later writes with its IDs.
func (s *Replica) isSealed(request *wire.Request) bool {
	state := s.History.GetLifecycles()[s.turn.Region].State
	return (state == config.RegionSealed || state == config.RegionRetired) && request.GetOperation() != wire.Operation_READ_STREAM
}

func (s *Replica) rejectAsSealed(from call.Caller, received *wire.Call) {
	regions := s.turn.Cluster.Regions
	failure := call.NewStoppedFailure(regions[s.turn.Region].Name, regions[s.History.GetLifecycles()[s.turn.Region].Successor].Name)
	s.services.Outbox.SendReply(from.Node, received.Id, failure)
}

// commitLifecycle runs at every tick. Any other entry would commit a new lifecycle too, but a sealed region has none.
func (l *Leader) commitLifecycle() {
	if l.proposer.CountEntries() == 0 && l.ledger.History.LacksLifecycles(&l.turn.Lifecycles) {
		l.proposer.OpenCommand()
	}
}

// GetRetirementStatus returns nil unless a region is being retired.
func (s *Replica) GetRetirementStatus() *pb.RetirementStatus {
	region, isRetiring := s.turn.Cluster.FindRetiringRegion()
	if !isRetiring || s.leader == nil {
		return nil
	}
	lifecycle := s.History.GetLifecycles()[region]
	status := &pb.RetirementStatus{
		LifecycleVersion: lifecycle.Version, LifecycleState: lifecycle.State.String(), LatestTimestamp: s.History.GetLatest(s.turn.Region),
		UnmirroredSegmentCount: uint64(s.archiving.CountUnmirroredSegments()),
	}
	for origin := range s.turn.RegionCount {
		status.HistoryFloors = append(status.HistoryFloors, s.History.GetHistoryFloor(origin))
	}
	if region == s.turn.Region {
		status.OpenHoldCount = uint64(s.CountOwnHolds(math.MaxInt))
		s.leader.placer.FillDrainStatus(status)
	} else if int(lifecycle.Successor) == s.turn.Region {
		s.archiving.FillFilterCheckStatus(status)
	}
	return status
}
