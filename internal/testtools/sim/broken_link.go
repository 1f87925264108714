package sim

import (
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	// brokenLinkSeedInterval selects the seeds that end with requireProgressWithBrokenLink, and as many with checkAnswersInLongOutage.
	brokenLinkSeedInterval = 4
	brokenLinkDuration     = 30 * time.Second
	// rerouteTimeout is the time from a link's failure after which every request must succeed.
	rerouteTimeout        = 3 * time.Second
	progressCheckInterval = 2 * time.Second
)

// breakLinks blocks the links from first to each of others, and unless isOneWay those back.
func (s *simulation) breakLinks(first *node, others []*node, isOneWay bool) {
	s.logger.Info("broken links", "from", first.name, "to", listNames(others), "one_way", isOneWay)
	for _, other := range others {
		if s.network.links[first.index][other.index].blocked++; !isOneWay {
			s.network.links[other.index][first.index].blocked++
		}
	}
}

// listRemoteNodes returns the nodes of all regions but that of target.
func (s *simulation) listRemoteNodes(target *node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool { return other.id.Region() == target.id.Region() })
}

// requireProgressWithBrokenLink breaks the link between two servers of a region, or one server's links to the other regions, for good.
// It must be the last phase, since the checker does not know its accounts.
func (s *simulation) requireProgressWithBrokenLink() {
	home := drawElement(s.random, s.regions...)
	order := s.random.Perm(len(home.servers))
	first := home.servers[order[0]]
	s.breakLinks(first, drawElement(s.random, []*node{home.servers[order[1]]}, s.listRemoteNodes(first)), s.random.drawChance(0.3))
	s.counters["sim_broken_link_phases"]++
	s.requireProgress(brokenLinkDuration)
}

// requireProgress requires that, from rerouteTimeout on and for duration, each region can spend and read the rights of each other.
func (s *simulation) requireProgress(duration time.Duration) {
	s.runFor(rerouteTimeout)
	for round, endTime := 0, s.now+duration; s.now < endTime; round++ {
		owner, spender := round%len(s.regions), (round+1+round/len(s.regions))%len(s.regions)
		accountID := fmt.Sprintf("%s.progress-%d", s.cluster.Regions[owner].Name, round)
		s.requireSuccess(owner, &pb.Operation{Request: &pb.Operation_CreateAccount{
			CreateAccount: &pb.CreateAccountRequest{Id: accountID, Currency: "USD", OpeningBalance: 1000},
		}})
		s.requireSuccess(spender, &pb.Operation{Request: &pb.Operation_Withdraw{
			Withdraw: &pb.WithdrawRequest{AccountId: accountID, Id: s.cluster.Regions[spender].Name + ".progress", Amount: 1000},
		}})
		s.requireSuccess(owner, &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: accountID}}})
		s.runFor(progressCheckInterval)
	}
}

// requireSuccess allows the attempts of an ordinary client, since a drawn scenario may be slow.
func (s *simulation) requireSuccess(region int, operation *pb.Operation) {
	var result *pb.Result
	for attempt := 0; attempt < maxAttemptCount && (result == nil || result.GetError() != nil); attempt++ {
		result = blockingCluster{s}.Execute(region, []*pb.Operation{operation})[0]
	}
	if result.GetError() != nil || result.GetWrite().GetReason() != pb.Reason_none {
		failRun("region %s, which must make progress, answers {%v} with {%v}", s.cluster.Regions[region].Name, operation, result)
	}
}
