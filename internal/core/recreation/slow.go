package recreation

import (
	"cmp"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/lateness"
)

// A commit is on time if the leader and one follower are. A group with two slow replicas therefore moves one to a healthy spare
// (journal/slow-machines.md).
const (
	// minSlowRoundCount is the number of consecutive rounds for which it must have had them. Each recent move doubles that.
	minSlowRoundCount = 2
	// A move stops counting as recent after recentRoundCount rounds.
	recentRoundCount = 5 * roundsPerDelay
)

// groupState is what the Monitor remembers of a group between rounds.
type groupState struct {
	slowRoundCount, recentMoveCount int
	// ageRoundCount is the number of rounds since recentMoveCount last fell.
	ageRoundCount int
}

func (g *groupState) finishRound(isSlow bool) {
	if g.slowRoundCount++; !isSlow {
		g.slowRoundCount = 0
	}
	if g.ageRoundCount++; g.recentMoveCount == 0 || g.ageRoundCount >= recentRoundCount {
		g.ageRoundCount, g.recentMoveCount = 0, max(0, g.recentMoveCount-1)
	}
}

func (n *nodeState) getLateShare() float64 { return float64(n.report.GetLateness().GetLateShare()) }

// listSlowReplicas returns the target replicas of group that another machine would improve, the slowest first.
func (p *planner) listSlowReplicas(group int) []config.Replica {
	slow := slices.DeleteFunc(slices.Clone(p.region.Groups[group].Replicas), func(replica config.Replica) bool {
		return !p.getState(replica).report.GetNeedsReplacement()
	})
	slices.SortStableFunc(slow, func(first, second config.Replica) int {
		return cmp.Compare(p.getState(second).getLateShare(), p.getState(first).getLateShare())
	})
	return slow
}

// planSlowGroups is an experiment: each shard gets one spare as a permanent learner, which it exchanges with the slow voter of that
// zone. The learner is listed as departing, so a dead node's re-creation or an operator's move deletes it.
func (p *planner) planSlowGroups(groups []groupState) {
	for group := range p.cluster.ShardCount {
		slow, state, placement := p.listSlowReplicas(group), &groups[group], p.region.Groups[group]
		state.finishRound(len(slow) > config.ReplicaCount/2)
		if len(placement.Departing) == 0 {
			p.addStandby(group)
			continue
		}
		standby := placement.Departing[0]
		if report := p.getState(standby).report; report == nil || report.Lateness.GetIsSlow() || state.slowRoundCount < minSlowRoundCount || !p.isPlaced(group) {
			continue
		}
		for _, moved := range slow {
			if p.region.CanMove(placement, moved, p.nodeIndexes[standby.Node], p.nodeIndexes) &&
				lateness.IsClearlyWorse(p.getState(moved).getLateShare(), p.getState(standby).getLateShare()) {
				p.editGroup(group, fmt.Sprintf("promotes %s in place of %s", standby.Node, moved.Node)).StartMove(moved.Node, standby.Node, 0)
				p.plan.SlowMoveCount++
				break
			}
		}
	}
}

func (p *planner) addStandby(group int) {
	for index, node := range p.region.Nodes {
		if p.nodes[index].report != nil && !slices.ContainsFunc(p.region.Groups[:p.cluster.ShardCount], func(other config.Group) bool {
			_, isMember := other.FindMember(node.Name)
			return isMember
		}) {
			edited := p.editGroup(group, "gets a learner on "+node.Name)
			edited.Departing = append(edited.Departing, config.Replica{Node: node.Name, JoinVersion: p.region.Version})
			return
		}
	}
}
