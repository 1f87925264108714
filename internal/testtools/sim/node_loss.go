package sim

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/recreation"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

const (
	nodeLossFault = "node_loss"
	// nodeLossSeedInterval selects the seeds that re-create replicas, unless the run has at most one other kind of fault.
	nodeLossSeedInterval = 5
	// shortRecreationDelay is below the duration of many faults, so nodes also return during and after a copy.
	shortRecreationDelay = 1500 * time.Millisecond
)

func getAmpleResources() replica.Resources {
	return replica.Resources{AvailableMemory: 1 << 40, AvailableDisk: 1 << 40}
}

// sampleUtilization takes every node as saturated during the load, and as idle otherwise.
func (s *simulation) sampleUtilization() float64 {
	if s.client != nil && s.client.isLoading {
		return 1
	}
	return 0
}

// selectRecreationDelay must precede startCluster.
func (s *simulation) selectRecreationDelay() {
	if faults := s.options.Faults; slices.Contains(faults, nodeLossFault) && (len(faults) <= 2 || s.options.Seed%nodeLossSeedInterval == 0) {
		s.recreationDelay = shortRecreationDelay
	} else if s.options.SlowShare > 0 {
		s.recreationDelay = recreation.DefaultDelay
	}
}

// loseNode destroys a node for good, or stops its whole zone for a while. Its region may be cut off meanwhile.
func (i *injector) loseNode() {
	s, target := i.s, i.drawDamageableNode()
	home := s.regions[target.id.Region()]
	if !slices.Contains(home.servers, target) {
		return
	}
	if s.random.drawChance(0.3) {
		i.raiseCounts(s.listRegionLinks(target.id.Region()), s.recreationDelay+i.drawDuration(), getBlockedCount)
	}
	// The operator of Options.ChangeMembership waits for every active node.
	if zone := s.listZoneServers(target); len(zone) == 1 || s.recreationDelay == 0 || s.options.ChangeMembership || s.random.drawChance(0.2) {
		i.stopNodes(zone, (*node).cutPower)
	} else {
		target.destroyMachine()
	}
}

// listZoneServers returns the servers in the region and zone of member.
func (s *simulation) listZoneServers(member *node) []*node {
	return slices.DeleteFunc(slices.Clone(s.regions[member.id.Region()].servers), func(other *node) bool {
		return s.cluster.GetNode(other.id).Zone != s.cluster.GetNode(member.id).Zone
	})
}

func (n *node) destroyMachine() {
	n.s.logger.Info("destroy", "node", n.name)
	n.s.counters["sim_destroyed_nodes"]++
	n.killProcess()
	n.replaceDisk(memfs.New())
	n.markAbsent()
	n.s.operator.resendSettings(n)
}

func (n *node) markAbsent() {
	home := n.s.regions[n.id.Region()]
	isSelf := func(other *node) bool { return other == n }
	n.isAbsent, home.servers, home.gateways = true, slices.DeleteFunc(slices.Clone(home.servers), isSelf), slices.DeleteFunc(slices.Clone(home.gateways), isSelf)
}

// findMissingReplica describes a group of the region that is placed on a destroyed node or is being re-created, or returns "".
func (s *simulation) findMissingReplica(home *region) string {
	for index, group := range s.cluster.GetGroups(home.nodes[0].id.Region()) {
		if group.IsRecreating || slices.ContainsFunc(home.nodes, func(target *node) bool {
			_, isMember := group.FindMember(target.name)
			return isMember && target.isAbsent
		}) {
			return s.cluster.GetGroupTable(home.nodes[0].id.Region()).GetGroupName(index) + " has not been re-created"
		}
	}
	return ""
}
