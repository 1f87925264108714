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
	// bytesPerSlowRound of the shard add a round, which is about a fifth of the time to copy them. So a large shard is not copied for a
	// slowdown that ends sooner.
	bytesPerSlowRound = 256 << 20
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

// planSlowGroups starts at most one move per group. The shards get the spares first.
func (p *planner) planSlowGroups(groups []groupState) {
	for group := range groups {
		slow, state := p.listSlowReplicas(group), &groups[group]
		state.finishRound(len(slow) > config.ReplicaCount/2)
		if state.slowRoundCount >= minSlowRoundCount<<state.recentMoveCount && p.canMoveForSpeed(group) && p.moveSlowReplica(group, slow, state) {
			state.slowRoundCount, state.recentMoveCount = 0, state.recentMoveCount+1
			p.plan.SlowMoveCount++
		}
	}
}

// canMoveForSpeed requires that the group is complete, and that most nodes of the other shards are not slow too, as in an overload.
// It leaves one of the region's copies to dead nodes.
func (p *planner) canMoveForSpeed(group int) bool {
	placement, nodeCount, slowCount := p.region.Groups[group], 0, 0
	for index, load := range p.computeLoads() {
		if _, isMember := placement.FindMember(p.region.Nodes[index].Name); load.shardCount > 0 && !isMember {
			if nodeCount++; lateness.IsHarmful(p.nodes[index].report.GetLateness()) {
				slowCount++
			}
		}
	}
	return 3*slowCount <= 2*nodeCount && len(placement.Departing) == 0 && p.isPlaced(group) &&
		CountRecreatingGroups(p.region.Groups[:p.groupTable.ShardGroupCount]) < maxCopyCount-1
}

func (p *planner) moveSlowReplica(group int, slow []config.Replica, state *groupState) (hasMoved bool) {
	leaderIndex, source := p.findLeader(group)
	if source == nil || uint64(state.slowRoundCount) < minSlowRoundCount+source.DiskSize/bytesPerSlowRound {
		return false
	}
	loads := p.computeLoads()
	for _, moved := range slow {
		for index, node := range p.region.Nodes {
			spare := &p.nodes[index]
			if loads[index].shardCount == 0 && spare.report != nil && p.region.CanMove(p.region.Groups[group], moved, index, p.nodeIndexes) &&
				!spare.report.Lateness.GetIsSlow() && lateness.IsClearlyWorse(p.getState(moved).getLateShare(), spare.getLateShare()) && spare.hasRoom(source) {
				p.startRecreation(group, moved, node.Name, leaderIndex, fmt.Sprintf("moves from the slow node %s to %s", moved.Node, node.Name))
				return true
			}
		}
	}
	return false
}
