package sim

import (
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/admin"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	spareNodeCount   = 2
	operatorInterval = 60 * time.Millisecond
	// rebalanceTimeout bounds the wait for the last membership change after the heal.
	rebalanceTimeout = time.Minute
)

// operator changes the membership of one region during the load, with the health check and the planner of
// `escrowdb cluster`. Unlike that command, it also drains nodes and undoes drains in the middle of a move.
type operator struct {
	s      *simulation
	region int
	check  *admin.HealthCheck
	// obstacle is why the last change is not complete, or "".
	obstacle string
}

// addSpareNodes creates the machines that an operator may add. It must precede newNetwork.
func (s *simulation) addSpareNodes(region int) {
	home := s.regions[region]
	for range spareNodeCount {
		spare := &node{
			s: s, id: config.NewNodeID(region, len(home.nodes)), name: fmt.Sprintf("spare-%d", len(s.nodes)), index: len(s.nodes),
			disk: memfs.New(), isAbsent: true,
		}
		s.nodes, home.nodes = append(s.nodes, spare), append(home.nodes, spare)
	}
}

func (o *operator) runStep() {
	s := o.s
	defer s.scheduleAfter(operatorInterval, o.runStep)
	// A change goes to one node, which may crash before it has spread or stored it, so it is repeated.
	if target := s.drawServer(o.region).process; target != nil {
		cluster := s.cluster
		target.enqueueInput(func() { target.host.SetCluster(cluster) })
	}
	if s.client.isLoading && (s.cluster.Version == 0 || s.random.drawChance(0.06)) {
		o.changeNode()
		return
	}
	if o.check == nil || o.check.Cluster != s.cluster {
		o.check = &admin.HealthCheck{Cluster: s.cluster, Region: o.region, AllowsDraining: true}
	}
	if o.obstacle = o.check.FindObstacle(o.collectStatuses()); o.obstacle != "" {
		return
	}
	next, moves := admin.PlanStep(s.cluster, o.region, 1+s.random.IntN(3))
	if s.counters["sim_moves"] += uint64(len(moves)); next != nil {
		o.applyCluster(next)
	} else if target := s.drawServer(o.region); s.cluster.GetNode(target.id).State == config.NodeDraining && s.random.drawChance(0.1) {
		// The process keeps running until it learns of its removal, if it ever does.
		next, home := s.cluster.NewSuccessor(), s.regions[o.region]
		next.GetNode(target.id).State, target.isAbsent = config.NodeRemoved, true
		home.servers = slices.DeleteFunc(home.servers, func(server *node) bool { return server == target })
		s.counters["sim_removed_nodes"]++
		o.applyCluster(next)
	}
}

// changeNode adds a spare node, drains a node, or undoes a drain.
func (o *operator) changeNode() {
	s, home, next := o.s, o.s.regions[o.region], o.s.cluster.NewSuccessor()
	settings := &next.Regions[o.region]
	if index := len(settings.Nodes); index < len(home.nodes) && (s.cluster.Version == 0 || s.random.drawChance(0.5)) {
		added := home.nodes[index]
		settings.Nodes = append(settings.Nodes, newNodeSettings(added.id, added.name, fmt.Sprintf("zone-%d", 1+s.random.IntN(4)), false))
		if s.cluster.Version == 0 {
			// The first change replaces a node, so that every run moves a replica.
			old := next.GetNode(s.cluster.PlaceGroups(o.region)[0][0])
			old.State, settings.Nodes[index].Zone = config.NodeDraining, old.Zone
		}
		o.applyCluster(next)
		added.cluster, added.isAbsent, home.servers = next, false, append(home.servers, added)
		added.startProcess()
		return
	}
	target := next.GetNode(s.drawServer(o.region).id)
	if target.State == "" {
		target.State = config.NodeDraining
	} else {
		target.State = ""
	}
	if next.Validate() == nil {
		o.applyCluster(next)
	}
}

func (o *operator) applyCluster(next *config.Cluster) {
	if err := o.s.cluster.CheckSuccessor(next); err != nil {
		failRun("the operator built an invalid successor: %w", err)
	}
	o.s.logger.Info("configuration", "version", next.Version, "groups", fmt.Sprint(next.Regions[o.region].Groups))
	o.s.cluster, o.obstacle = next, "the configuration has just changed"
}

func (o *operator) collectStatuses() map[string]*pb.NodeStatus {
	statuses := map[string]*pb.NodeStatus{}
	for _, target := range o.s.regions[o.region].servers {
		if target.process != nil && target.pausedUntil <= o.s.now {
			target.process.host.Submit(&wire.Request{Operation: wire.Operation_STATUS}, 0, func(_ int, response *wire.Response) {
				statuses[target.name] = response.Status
			})
		}
	}
	return statuses
}

// waitUntilIdle does nothing in a run without membership changes.
func (o *operator) waitUntilIdle() {
	if o == nil {
		return
	}
	o.s.runUntil(rebalanceTimeout, func() bool { return o.obstacle == "" })
	if o.obstacle != "" {
		failRun("the membership change did not finish within %v: %s", rebalanceTimeout, o.obstacle)
	}
}

// storeCluster writes the node's configuration file, which may fail or be cut short by a crash.
func (n *node) storeCluster(cluster *config.Cluster) {
	if n.s.random.drawChance(0.7) {
		n.cluster = cluster
	}
}

// newNodeSettings gives the node addresses only so that its configuration is valid.
func newNodeSettings(id config.NodeID, name, zone string, isWitness bool) config.Node {
	settings := config.Node{Name: name, Zone: zone, Witness: isWitness, PeerAddress: fmt.Sprintf("node-%d.invalid:1", id)}
	if !isWitness {
		settings.HTTPAddress, settings.GRPCAddress = fmt.Sprintf("node-%d.invalid:2", id), fmt.Sprintf("node-%d.invalid:3", id)
	}
	return settings
}
