package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	// longOutageDuration exceeds the timeouts of the failure detector and of the agreed time, which the drawn faults do not.
	longOutageDuration = 12 * time.Second
	outageHoldTimeout  = 3 * time.Second
)

// checkAnswersInLongOutage leaves a region without a majority, or cuts it off and stops it, while a hold of it expires. No covered
// debit may be refused while a node answers, and no capture may be confirmed afterwards. It must be the last phase, since the checker does
// not know its accounts.
func (s *simulation) checkAnswersInLongOutage() {
	order := s.random.Perm(len(s.regions))
	owner, home, prefix := order[0], s.regions[order[0]], s.cluster.Regions[order[0]].Name
	accountID := prefix + ".outage"
	s.counters["sim_long_outage_phases"]++
	for _, id := range []string{accountID, accountID + "-payee"} {
		s.requireSuccess(owner, &pb.Operation{Request: &pb.Operation_CreateAccount{
			CreateAccount: &pb.CreateAccountRequest{Id: id, Currency: "USD", OpeningBalance: 1000, RightsRegions: []string{prefix}},
		}})
	}
	s.runFor(rerouteTimeout)
	s.requireSuccess(owner, &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
		AccountId: accountID, Id: prefix + ".hold", To: accountID + "-payee", Amount: 1, Timeout: durationpb.New(outageHoldTimeout),
	}}})

	if s.random.drawChance(0.5) {
		s.restartInIsolation(home)
	} else {
		endTime := s.now + longOutageDuration
		for _, index := range s.random.Perm(len(home.servers))[1:] {
			home.servers[index].pausedUntil = endTime
		}
		s.runFor(longOutageDuration / 2)
		spender := order[len(order)-1]
		s.requireOutcome(spender, &pb.Operation{Request: &pb.Operation_Withdraw{
			Withdraw: &pb.WithdrawRequest{AccountId: accountID, Id: s.cluster.Regions[spender].Name + ".outage", Amount: 500},
		}}, pb.Status_confirmed)
		s.runFor(max(0, endTime-s.now))
	}
	if len(s.clockMonitor.steppedNodes) == 0 {
		s.requireOutcome(owner, &pb.Operation{Request: &pb.Operation_CaptureHold{
			CaptureHold: &pb.CaptureHoldRequest{AccountId: accountID, HoldId: prefix + ".hold", Id: prefix + ".capture", Amount: 1},
		}}, pb.Status_refused)
	}
}

func (s *simulation) restartInIsolation(home *region) {
	for _, target := range home.nodes {
		s.breakLinks(target, s.listRemoteNodes(target), false)
		target.killProcess()
	}
	s.runFor(longOutageDuration)
	for _, target := range home.nodes {
		target.startProcess()
	}
	s.runFor(restartServiceTime)
}

// requireOutcome accepts the expected status, or an error.
func (s *simulation) requireOutcome(region int, operation *pb.Operation, expected pb.Status) {
	if result := (blockingCluster{s}).Execute(region, []*pb.Operation{operation})[0]; result.GetError() == nil && result.GetWrite().GetStatus() != expected {
		failRun("in or after a long outage, region %s answers {%v} with {%v}", s.cluster.Regions[region].Name, operation, result)
	}
}
