package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// convergenceLimit is the promised time from the heal to equal balances.
	convergenceLimit = 5 * time.Second
	// recoveryTimeout bounds the wait for every group to have three voters and a leader.
	recoveryTimeout     = 30 * time.Second
	statusPollInterval  = 50 * time.Millisecond
	leaderRotationCount = 2
	sampledAccountCount = 150
	historyAccountCount = 8
	balanceReadCount    = 10_000
)

// findDefect returns why a region has not recovered, or "" if every replica is one of three voters and knows its leader.
func (s *simulation) findDefect(home *region) string {
	for _, target := range home.nodes {
		if !target.isAbsent && (target.process == nil || target.pausedUntil > s.now) {
			return target.name + " is not running"
		}
	}
	for _, target := range slices.Clone(home.servers) {
		status := s.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus()
		isRecovered := status.GetReady()
		for _, replica := range status.GetReplicas() {
			isVoter := replica.GetRole() == "leader" || replica.GetRole() == "follower"
			isRecovered = isRecovered && isVoter && replica.GetVoterCount() == config.ReplicaCount
		}
		if !isRecovered {
			return fmt.Sprintf("%s is not ready: %v", target.name, status.GetReplicas())
		}
	}
	return cmp.Or(s.findMissingReplica(home), s.findGatewayDefect(home))
}

func (s *simulation) waitUntilRecovered() {
	deadline := s.now + recoveryTimeout
	for _, region := range s.listMemberRegions() {
		home := s.regions[region]
		for defect := s.findDefect(home); defect != "" && !s.cluster.IsRetired(region); defect = s.findDefect(home) {
			if s.now > deadline {
				failRun("no recovery within %v: %s", recoveryTimeout, defect)
			}
			s.runFor(statusPollInterval)
		}
	}
}

func (s *simulation) waitForConvergence() *pb.Audit {
	audit := s.checker.WaitForConvergence(blockingCluster{s}, checker.VerifyOptions{})
	if audit == nil {
		failRun("the regions did not converge")
	}
	return audit
}

// resolveOutcomes retries the writes without a final answer, and returns the audit after them.
func (s *simulation) resolveOutcomes() *pb.Audit {
	if !s.checker.ResolveUnknownOutcomes(blockingCluster{s}, checker.VerifyOptions{}) {
		failRun("writes have no final answer")
	}
	return s.waitForConvergence()
}

// requireTimelyConvergence runs at the heal. If a majority of the clocks was ahead, holds expire only once the true time
// reaches their dates. If one did, the limit for the history counts from that new posting, which changes no balance.
//
// A transaction that borrows can be decided seconds after its call has timed out, and no audits are equal before that. The limit then applies
// to the balances and the history of all earlier postings, and again from that decision.
func (s *simulation) requireTimelyConvergence() {
	startTime, newestDate := s.now, time.Duration(0)
	requireWithinLimit := func(subject string, endTime time.Duration) {
		if elapsed := endTime - startTime; elapsed > convergenceLimit {
			failRun("the %s converged after %v, the limit is %v", subject, elapsed, convergenceLimit)
		}
	}
	for _, target := range s.nodes {
		if target.process != nil {
			newestDate = max(newestDate, time.Unix(0, int64(target.process.host.GetNewestTimestamp())).Sub(epoch))
		}
	}
	s.client.waitForCalls()
	answerTime, isReplicatedInTime := s.now, false
	s.watchPostings(startTime+convergenceLimit, true, func(laggingShard string) { isReplicatedInTime = laggingShard == "" })
	hasDatesAhead := newestDate > startTime+maxTimeError
	if hasDatesAhead {
		s.checker.WaitForEqualBalances(blockingCluster{s}, checker.VerifyOptions{})
		requireWithinLimit("balances", s.now)
	}
	s.waitForConvergence()
	s.logger.Info("converged")
	endTime := s.now
	if hasDatesAhead && endTime-startTime > convergenceLimit {
		startTime = max(startTime, min(newestDate, s.findLastLateExpiry(endTime)))
		s.counters["sim_late_expiries"]++
	}
	if isReplicatedInTime && endTime-startTime > convergenceLimit {
		startTime = max(startTime, s.findLastTransaction(answerTime, endTime))
		s.counters["sim_late_transactions"]++
	}
	requireWithinLimit("regions", endTime)
}

// verifyCluster runs after the heal.
func (s *simulation) verifyCluster() {
	s.verifyHoldStates()
	// Regions of different shard counts exchange no postings, so the time to converge starts at the end of the split.
	s.counters["sim_split_milliseconds_after_heal"] += uint64(s.operator.split.waitUntilFinished().Milliseconds())
	s.operator.split.verifyHistories()
	s.operator.retirement.waitUntilFinished()
	s.requireTimelyConvergence()
	s.client.repeats.verifyMessages()
	expected := s.resolveOutcomes()
	if len(s.client.feedReaders) > 0 && s.client.feedReaders[0].recordForwardings() {
		expected = s.waitForConvergence()
	}
	s.operator.waitUntilIdle()
	for range leaderRotationCount {
		s.waitUntilRecovered()
		s.compareAuditsAfterHandover(expected)
	}
	s.waitUntilRecovered()
	s.logger.Info("final verification")
	for _, feed := range s.client.feedReaders {
		feed.verifyFeed()
		feed.verifyPlacements()
	}
	s.checker.Verify(blockingCluster{s}, checker.VerifyOptions{
		Seed: s.options.Seed, SampleCount: sampledAccountCount, HistoryCount: historyAccountCount, BalanceCount: balanceReadCount,
	})
	for _, feed := range s.client.feedReaders {
		feed.verifyRebuiltAccounts()
	}
	s.operator.retirement.verifyRetirement()
}

// compareAuditsAfterHandover stops a leading node in each region, so that other replicas answer the audit.
// A replica that has diverged from its group is otherwise invisible.
func (s *simulation) compareAuditsAfterHandover(expected *pb.Audit) {
	var stopping []*node
	stoppedCount := 0
	for _, home := range s.regions {
		for _, index := range s.random.Perm(len(home.servers)) {
			if target := home.servers[index]; target.process != nil && target.process.host.IsLeading() {
				s.logger.Info("handover", "node", target.name)
				stopping = append(stopping, target)
				target.stopGracefully(func() { stoppedCount++ })
				break
			}
		}
	}
	s.runUntil(time.Hour, func() bool { return stoppedCount == len(stopping) })
	for _, target := range stopping {
		target.startProcess()
	}
	if actual := s.waitForConvergence(); !proto.Equal(expected, actual) {
		failRun("the audit changed with the leaders from {%v} to {%v}", expected, actual)
	}
}
