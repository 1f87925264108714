package recreation

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/lateness"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxCopyCount is the number of shards that a region re-creates at a time.
const maxCopyCount = 4

// Plan is the result of a round.
type Plan struct {
	// Next is the configuration to propose, or nil. Changes describes how it differs.
	Next    *config.Cluster
	Changes []string
	// UnmetConditions says why replicas are not re-created.
	UnmetConditions []string
	// MissingCount is the number of target replicas on dead nodes, before Next.
	MissingCount int
	// SlowMoveCount is the number of Changes that leave a slow node.
	SlowMoveCount int
}

// planner builds one Plan.
type planner struct {
	plan        Plan
	cluster     *config.Cluster
	regionIndex int
	groupTable  config.GroupTable
	// region is that of plan.Next once that exists.
	region      *config.Region
	nodes       []nodeState
	nodeIndexes map[string]int
}

func newPlanner(cluster *config.Cluster, regionIndex int, nodes []nodeState) *planner {
	region := &cluster.Regions[regionIndex]
	return &planner{
		cluster: cluster, regionIndex: regionIndex, groupTable: cluster.GetGroupTable(regionIndex), region: region,
		nodes: nodes, nodeIndexes: region.IndexNodesByName(),
	}
}

func (p *planner) buildPlan(groups []groupState) *Plan {
	if len(p.region.Groups) == 0 {
		p.region = new(*p.region)
		p.region.Groups = p.cluster.GetGroups(p.regionIndex)
	}
	p.exemptZoneOutages()
	// The coordinator, which is the last group, goes first: every other change depends on its majority.
	for group := p.groupTable.CountGroups() - 1; group >= 0; group-- {
		p.planGroup(group)
	}
	p.planSlowGroups(groups)
	return &p.plan
}

// exemptZoneOutages restarts the delay in each zone in which several nodes, and more than half, are silent. So the last
// nodes to return from an outage are not dead at its end. A silent node without replicas, such as a replaced one, is ignored.
func (p *planner) exemptZoneOutages() {
	nodeCounts, silentCounts, loads := map[string]int{}, map[string]int{}, p.computeLoads()
	for index, node := range p.region.Nodes {
		if isSilent := p.nodes[index].isSilent(); node.CanHostReplicas() && (!isSilent || loads[index].groupCount > 0) {
			if nodeCounts[node.Zone]++; isSilent {
				silentCounts[node.Zone]++
			}
		}
	}
	for index, node := range p.region.Nodes {
		if silentCount := silentCounts[node.Zone]; silentCount > 1 && 2*silentCount > nodeCounts[node.Zone] {
			p.nodes[index].unansweredCount = min(p.nodes[index].unansweredCount, silentPollCount)
			p.addUnmetCondition("most nodes of zone %s are down, so its replicas are not re-created", node.Zone)
		}
	}
}

func (p *planner) addUnmetCondition(format string, arguments ...any) {
	if unmetCondition := fmt.Sprintf(format, arguments...); !slices.Contains(p.plan.UnmetConditions, unmetCondition) {
		p.plan.UnmetConditions = append(p.plan.UnmetConditions, unmetCondition)
	}
}

func (p *planner) getState(replica config.Replica) *nodeState {
	return &p.nodes[p.nodeIndexes[replica.Node]]
}

// editGroup records a change, and returns the group in plan.Next.
func (p *planner) editGroup(group int, description string) *config.Group {
	if p.plan.Next == nil {
		p.plan.Next = p.cluster.NewRegionSuccessor(p.regionIndex)
		p.region = &p.plan.Next.Regions[p.regionIndex]
	}
	p.plan.Changes = append(p.plan.Changes, p.groupTable.GetGroupName(group)+" "+description)
	return &p.region.Groups[group]
}

// planGroup makes at most one change.
func (p *planner) planGroup(group int) {
	placement := p.region.Groups[group]
	dead := slices.DeleteFunc(slices.Clone(placement.Replicas), func(replica config.Replica) bool { return !p.getState(replica).isDead() })
	p.plan.MissingCount += len(dead)
	switch {
	case len(dead) > 0:
		p.replaceReplica(group, dead[0])
	case !placement.IsRecreating:
	case p.isPlaced(group):
		p.editGroup(group, "has three voters again").FinishMove()
	default:
		p.cancelRedundantCopy(group)
	}
}

// isPlaced reports whether every target replica has applied the target membership. The leader's report alone could come from
// a deposed leader, and deleting a departing replica that still votes would lose a copy.
func (p *planner) isPlaced(group int) bool {
	return !slices.ContainsFunc(p.region.Groups[group].Replicas, func(replica config.Replica) bool {
		state := p.getState(replica)
		reported := state.findReplica(p.groupTable.GetGroupNumber(group))
		return !reported.GetIsPlaced() || !reported.IsVoter || state.report.MembershipVersion != p.cluster.Regions[p.regionIndex].Version
	})
}

// cancelRedundantCopy moves a group back to a node that has returned with its replica, unless the new replica votes already. A slow
// node counts as returned once it has recovered, or the new one is slow too.
func (p *planner) cancelRedundantCopy(group int) {
	placement := p.region.Groups[group]
	for _, returned := range placement.Departing {
		for _, created := range placement.Replicas {
			isStillSlower := p.getState(returned).report.GetLateness().GetIsSlow() && !lateness.IsHarmful(p.getState(created).report.GetLateness())
			if created.JoinVersion > returned.JoinVersion && !isStillSlower && p.getState(returned).findReplica(p.groupTable.GetGroupNumber(group)).GetIsVoter() &&
				!p.getState(created).findReplica(p.groupTable.GetGroupNumber(group)).GetIsVoter() && p.region.CanMove(placement, created, p.nodeIndexes[returned.Node], p.nodeIndexes) {
				edited := p.editGroup(group, fmt.Sprintf("returns from %s to %s", created.Node, returned.Node))
				edited.StartMove(created.Node, returned.Node, p.region.Version)
				return
			}
		}
	}
}

// findLeader returns the index in the group's members of one that reports that it leads, and that report, or -1 and nil.
func (p *planner) findLeader(group int) (int, *wire.ReplicaReport) {
	for index, member := range p.region.Groups[group].ListMembers() {
		if reported := p.getState(member).findReplica(p.groupTable.GetGroupNumber(group)); reported.GetIsLeader() {
			return index, reported
		}
	}
	return -1, nil
}

func (p *planner) replaceReplica(group int, dead config.Replica) {
	leaderIndex, source := p.findLeader(group)
	if source == nil {
		p.addUnmetCondition("%s is dead, and %s cannot be re-created: it has no leader", dead.Node, p.groupTable.GetGroupName(group))
		return
	}
	target := p.selectTarget(group, dead, source)
	if target == "" || p.groupTable.IsShardGroup(group) && !p.region.Groups[group].IsRecreating &&
		CountRecreatingGroups(p.region.Groups[:p.groupTable.ShardGroupCount]) >= maxCopyCount {
		return
	}
	p.startRecreation(group, dead, target, leaderIndex, fmt.Sprintf("moves from %s to %s", dead.Node, target))
}

func (p *planner) startRecreation(group int, moved config.Replica, target string, leaderIndex int, description string) {
	edited := p.editGroup(group, description)
	isPreferred := edited.Replicas[0] == moved
	edited.StartMove(moved.Node, target, p.region.Version)
	// The elected leader becomes the preferred one, which saves a handover to the new replica.
	if edited.IsRecreating = true; isPreferred && leaderIndex < config.ReplicaCount {
		edited.Replicas[0], edited.Replicas[leaderIndex] = edited.Replicas[leaderIndex], edited.Replicas[0]
	}
}

// CountRecreatingGroups returns the number of groups whose re-creation has started and not finished.
func CountRecreatingGroups(groups []config.Group) (count int) {
	for _, group := range groups {
		if group.IsRecreating {
			count++
		}
	}
	return count
}

// nodeLoad counts the target replicas of a node.
type nodeLoad struct {
	ledShardCount, shardCount, groupCount int
	// isReceiving means that the node may be copying a shard, so its report does not show what will remain available.
	isReceiving bool
}

func (l nodeLoad) isLess(other nodeLoad) bool {
	return slices.Compare([]int{l.ledShardCount, l.shardCount, l.groupCount}, []int{other.ledShardCount, other.shardCount, other.groupCount}) < 0
}

func (p *planner) computeLoads() []nodeLoad {
	loads := make([]nodeLoad, len(p.nodes))
	for group, placement := range p.region.Groups {
		for _, replica := range placement.Replicas {
			load, reported := &loads[p.nodeIndexes[replica.Node]], p.getState(replica).findReplica(p.groupTable.GetGroupNumber(group))
			if load.groupCount++; !p.groupTable.IsShardGroup(group) {
				continue
			}
			if load.shardCount++; reported.GetIsLeader() {
				load.ledShardCount++
			}
			load.isReceiving = load.isReceiving || !reported.GetIsVoter()
		}
	}
	return loads
}

// selectTarget returns the least loaded node that has room for a copy of source, or "". It records an unmet condition unless a
// node may have room once its current copy has ended.
func (p *planner) selectTarget(group int, dead config.Replica, source *wire.ReplicaReport) string {
	loads, bestIndex, hasCandidate, mustWait := p.computeLoads(), -1, false, false
	for index := range p.region.Nodes {
		state := &p.nodes[index]
		if state.report == nil || !p.region.CanMove(p.region.Groups[group], dead, index, p.nodeIndexes) {
			continue
		}
		hasCandidate = true
		switch {
		case !state.hasRoom(source):
		case loads[index].isReceiving && p.groupTable.IsShardGroup(group):
			mustWait = true
		case bestIndex < 0 || loads[index].isLess(loads[bestIndex]):
			bestIndex = index
		}
	}
	switch {
	case bestIndex >= 0:
		return p.region.Nodes[bestIndex].Name
	case !hasCandidate:
		p.addUnmetCondition("%s is dead, and its replicas cannot be re-created: no active node runs in a zone that their groups lack", dead.Node)
	case !mustWait:
		p.addUnmetCondition("%s is dead, and %s cannot be re-created: no eligible node has enough memory and disk",
			dead.Node, p.groupTable.GetGroupName(group))
	}
	return ""
}
