package config

import "slices"

// Move is the relocation of one replica.
type Move struct {
	Group    int
	From, To string
}

// PlanMoves modifies a result of NewRegionSuccessor: it starts at most limit moves, each in another group, and returns them.
// It first empties draining nodes, and then evens out the shard replicas. A replica moves only for one of these
// reasons, and the coordinator only for the first. A group that is still moving gets a move only to leave a draining
// node, which redirects a move whose target has failed. With silentNodes, it only empties draining nodes, and neither
// changes a group with a target replica on a silent node nor moves a replica to one. Nothing moves while a split is pending.
func (c *Cluster) PlanMoves(regionIndex, limit int, silentNodes ...string) (moves []Move) {
	region := &c.Regions[regionIndex]
	for len(moves) < limit && !c.HasChildGroups(regionIndex) {
		move, found := region.findBestMove(len(region.Groups)-1, moves, silentNodes)
		if !found {
			break
		}
		region.Groups[move.Group].StartMove(move.From, move.To, region.Version)
		moves = append(moves, move)
	}
	return moves
}

// StartMove replaces the target replica on node from with one on node to: its departing replica, or else a new one.
func (g *Group) StartMove(from, to string, joinVersion uint64) {
	target := Replica{Node: to, JoinVersion: joinVersion}
	if index := indexReplica(g.Departing, to); index >= 0 {
		target = g.Departing[index]
		g.Departing = slices.Delete(g.Departing, index, index+1)
	}
	index := indexReplica(g.Replicas, from)
	g.Departing, g.Replicas[index] = append(g.Departing, g.Replicas[index]), target
}

// FinishMove deletes the departing replicas. The group must have committed its target membership.
func (g *Group) FinishMove() { g.Departing, g.IsRecreating = nil, false }

// CanMove reports whether Nodes[to] is another active node, in a zone that the other target replicas of group do not use.
// indexes is the result of IndexNodesByName.
func (r *Region) CanMove(group Group, moved Replica, to int, indexes map[string]int) bool {
	target := &r.Nodes[to]
	sharesZone := func(other Replica) bool { return other != moved && r.Nodes[indexes[other.Node]].Zone == target.Zone }
	return target.acceptsReplicas() && target.Name != moved.Node && !slices.ContainsFunc(group.Replicas, sharesZone)
}

func (r *Region) findBestMove(shardCount int, planned []Move, silentNodes []string) (best Move, found bool) {
	indexes, loads := r.IndexNodesByName(), make([]int, len(r.Nodes))
	for _, group := range r.Groups[:shardCount] {
		for _, replica := range group.Replicas {
			loads[indexes[replica.Node]]++
		}
	}
	// The gain of a move is the difference in load, which must exceed 1 for the move to improve the balance.
	bestGain, drainingBonus := 1, 2*len(r.Groups)
	for groupIndex, group := range r.Groups {
		if slices.ContainsFunc(planned, func(move Move) bool { return move.Group == groupIndex }) || group.HasTargetOn(silentNodes) {
			continue
		}
		for _, replica := range group.Replicas {
			from := indexes[replica.Node]
			load := loads[from]
			if r.Nodes[from].State == NodeDraining {
				load += drainingBonus
			} else if groupIndex == shardCount || len(group.Departing) > 0 || len(silentNodes) > 0 {
				continue
			}
			for to, target := range r.Nodes {
				if load-loads[to] > bestGain && r.CanMove(group, replica, to, indexes) && !slices.Contains(silentNodes, target.Name) {
					best, bestGain, found = Move{Group: groupIndex, From: replica.Node, To: target.Name}, load-loads[to], true
				}
			}
		}
	}
	return best, found
}

// HasDrainingTarget reports whether a target replica of group is on a draining node. That node may have failed, so
// the group may never reach its target.
func (r *Region) HasDrainingTarget(group Group) bool {
	return slices.ContainsFunc(r.Nodes, func(node Node) bool {
		return node.State == NodeDraining && indexReplica(group.Replicas, node.Name) >= 0
	})
}

// HasTargetOn reports whether a target replica of the group is on one of nodes.
func (g *Group) HasTargetOn(nodes []string) bool {
	return slices.ContainsFunc(g.Replicas, func(replica Replica) bool { return slices.Contains(nodes, replica.Node) })
}

// FinishMoves deletes the departing replicas of each group without a draining or silent target, and reports whether there were
// any. Those groups must have committed their target membership.
func (r *Region) FinishMoves(silentNodes ...string) (finished bool) {
	for index, group := range r.Groups {
		if len(group.Departing) > 0 && !r.HasDrainingTarget(group) && !group.HasTargetOn(silentNodes) {
			r.Groups[index].FinishMove()
			finished = true
		}
	}
	return finished
}

// BalanceLeaders modifies a result of NewRegionSuccessor: it changes the preferred leaders of a region's groups if that
// spreads them more evenly, and reports whether it did.
func (c *Cluster) BalanceLeaders(regionIndex int) bool {
	isChanged := c.balanceShardLeaders(regionIndex)
	return c.separateCoordinatorLeader(regionIndex) || isChanged
}

// separateCoordinatorLeader prefers a replica of the coordinator whose node leads no shard, if there is one.
func (c *Cluster) separateCoordinatorLeader(regionIndex int) (isChanged bool) {
	groups := c.Regions[regionIndex].Groups
	replicas := groups[len(groups)-1].Replicas
	index := slices.IndexFunc(replicas, func(replica Replica) bool {
		return !slices.ContainsFunc(groups[:len(groups)-1], func(shard Group) bool { return shard.Replicas[0].Node == replica.Node })
	})
	if index > 0 {
		replicas[0], replicas[index] = replicas[index], replicas[0]
	}
	return index > 0
}

func (c *Cluster) balanceShardLeaders(regionIndex int) (isChanged bool) {
	region, placement := &c.Regions[regionIndex], c.PlaceGroups(regionIndex)[:c.GetGroupTable(regionIndex).ShardGroupCount]
	for index := range placement {
		placement[index] = placement[index][:ReplicaCount]
	}
	sumSquaredLoads := func(placement [][]NodeID) (sum int) {
		loads := make([]int, len(region.Nodes))
		for _, nodes := range placement {
			sum += 2*loads[nodes[0].Index()] + 1
			loads[nodes[0].Index()]++
		}
		return sum
	}
	previousSum, balanced := sumSquaredLoads(placement), make([][]NodeID, len(placement))
	for index, nodes := range placement {
		balanced[index] = slices.Clone(nodes)
	}
	if chooseLeaders(balanced, len(region.Nodes)); sumSquaredLoads(balanced) < previousSum {
		placement, isChanged = balanced, true
	}
	if !region.spreadLeadersOverZones(placement, c.PlaceGroups(regionIndex)[len(placement)][0]) && !isChanged {
		return false
	}
	for group, nodes := range placement {
		replicas := region.Groups[group].Replicas
		index := indexReplica(replicas, c.GetNode(nodes[0]).Name)
		replicas[0], replicas[index] = replicas[index], replicas[0]
	}
	return true
}
