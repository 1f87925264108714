package hub

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
)

const (
	// maxTimeoutDoublings limits how far the timeout grows in an overload, to which the repeated messages would add.
	maxTimeoutDoublings = 6
	// searchFactor is the number of candidates that a search probes at once, per candidate that has stayed silent in it.
	searchFactor = 7
	// The penalties of a candidate. Each outweighs those before it together.
	leaderPenalty, slowPenalty, suspectPenalty = 1, 2, 4
)

// selector chooses a node's hub. All nodes rank the candidates alike, so they choose the same one unless their views differ.
type selector struct {
	turn     Environment
	lateness LatenessTable
	// suspects lists the hubs that have acknowledged nothing since they timed out, in the order in which they are probed.
	suspects   []config.NodeID
	probeTimer timing.Timer
	// silentCount is the number of nodes that have become suspects since the last acknowledgement of any.
	silentCount int
	// doublingCount is that of the timeout. It falls by one for each timing.ReplyTimeout after timeoutTime.
	doublingCount int
	timeoutTime   time.Duration
}

func (s *selector) countDoublings() int {
	return max(0, s.doublingCount-int((s.turn.Now-s.timeoutTime)/timing.ReplyTimeout))
}

// getTimeout returns how long a hub may take to acknowledge an answer.
func (s *selector) getTimeout() time.Duration {
	return 2 * s.turn.getPulseTimeout() << s.countDoublings()
}

func (s *selector) recordTimeout(hub config.NodeID) {
	s.doublingCount, s.timeoutTime = min(s.countDoublings()+1, maxTimeoutDoublings), s.turn.Now
	if !slices.Contains(s.suspects, hub) {
		s.suspects, s.silentCount = append(s.suspects, hub), s.silentCount+1
	}
	s.turn.Counters["hub_timeouts"]++
}

// widenSearch follows a timeout. From the second in a row on, it returns the next candidates that lead no shard, which the caller probes
// together. They are suspects until they acknowledge. Their number grows with the timeouts, since probing all would add to an overload.
func (s *selector) widenSearch() (probed []config.NodeID) {
	for s.silentCount > 1 && len(probed) < searchFactor*s.silentCount {
		next := s.selectHub()
		if next == s.turn.Node || s.computePenalty(next) > 0 {
			break
		}
		probed, s.suspects = append(probed, next), append(s.suspects, next)
	}
	s.silentCount += len(probed)
	return probed
}

func (s *selector) observeAcknowledgement(hub config.NodeID) {
	s.silentCount = 0
	s.suspects = slices.DeleteFunc(s.suspects, func(suspect config.NodeID) bool { return suspect == hub })
}

// takeDueProbe returns the suspect that is to be sent an empty answer now.
func (s *selector) takeDueProbe() (suspect config.NodeID, isDue bool) {
	if len(s.suspects) == 0 || !s.probeTimer.TryFire(s.turn.Now, timing.LocalResendInterval) {
		return 0, false
	}
	if suspect, s.suspects = s.suspects[0], s.suspects[1:]; !s.turn.Cluster.GetNodeOrTombstone(suspect).CanHostReplicas() {
		return 0, false
	}
	s.suspects = append(s.suspects, suspect)
	return suspect, true
}

// selectHub returns the first candidate with the least penalty. The coordinator's leader comes first, since reports and cuts then need
// no further pulse. Its other replicas follow, and then the other nodes. This node is never a suspect, so it is the last resort.
func (s *selector) selectHub() config.NodeID {
	selected, leastPenalty := s.turn.Node, math.MaxInt
	compareCandidate := func(node config.NodeID) {
		if leastPenalty > 0 && s.turn.Cluster.GetNodeOrTombstone(node).CanHostReplicas() {
			if penalty := s.computePenalty(node); penalty < leastPenalty {
				selected, leastPenalty = node, penalty
			}
		}
	}
	coordinator := s.turn.GetCoordinatorGroup()
	if leader := s.turn.Leaders[coordinator]; leader.Term != 0 {
		compareCandidate(leader.Node)
	}
	for _, node := range s.turn.Placement[s.turn.Region][coordinator] {
		compareCandidate(node)
	}
	for index := range s.turn.Cluster.Regions[s.turn.Region].Nodes {
		compareCandidate(config.NewNodeID(s.turn.Region, index))
	}
	return selected
}

func (s *selector) computePenalty(node config.NodeID) (penalty int) {
	if slices.ContainsFunc(s.turn.Leaders[:s.turn.ShardCount], func(leader turn.Leader) bool { return leader.Term != 0 && leader.Node == node }) {
		penalty += leaderPenalty
	}
	if s.lateness.GetLateness(node).GetIsSlow() {
		penalty += slowPenalty
	}
	if slices.Contains(s.suspects, node) {
		penalty += suspectPenalty
	}
	return penalty
}
