package sim

import (
	"fmt"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	spareNodeCount   = 2
	operatorInterval = 60 * time.Millisecond
	// rebalanceTimeout bounds the wait for the last membership change after the heal.
	rebalanceTimeout = time.Minute
)

// regionOperator changes the membership of one region during the load, with the health check and the planner of
// `escrowdb cluster`. Unlike that command, it also drains nodes and undoes drains in the middle of a move, and
// makes concurrent changes.
type regionOperator struct {
	s      *simulation
	region int
	check  *admin.HealthCheck
	// proposal is the change that the coordinator has yet to decide, or nil.
	proposal *config.Cluster
	// unmetCondition is why the last change is not complete, or "".
	unmetCondition string
}

// addSpareNodes creates the machines that an operator may add. It must precede newNetwork.
func (s *simulation) addSpareNodes(region, count int) {
	home := s.regions[region]
	for range count {
		spare := &node{
			s: s, id: config.NewNodeID(region, len(home.nodes)), index: len(s.nodes), disk: memfs.New(), isAbsent: true,
			name: fmt.Sprintf("%s-spare-%d", s.scenario.cluster.Regions[region].Name, len(s.nodes)),
		}
		s.nodes, home.nodes = append(s.nodes, spare), append(home.nodes, spare)
	}
}

func (o *regionOperator) runStep() {
	s := o.s
	defer s.scheduleAfter(operatorInterval, o.runStep)
	if o.proposal != nil && s.cluster.Regions[o.region].Version < o.proposal.Regions[o.region].Version {
		s.proposeMembership(s.drawServer(o.region), o.proposal)
		return
	}
	if o.proposal = nil; o.mayStartChange() && (o.isInitial() || s.random.drawChance(0.06)) {
		o.applyCluster(o.drawNodeChange())
		return
	}
	if o.check == nil || o.check.Cluster.Regions[o.region].Version != s.cluster.Regions[o.region].Version {
		o.check = &admin.HealthCheck{Cluster: s.cluster, Region: o.region, AllowsDraining: true}
	}
	if o.unmetCondition = o.check.FindUnmetCondition(s.collectStatuses(o.region)); o.unmetCondition != "" {
		return
	}
	next, moves := admin.PlanStep(s.cluster, o.region, 1+s.random.IntN(3))
	if s.counters["sim_moves"] += uint64(len(moves)); next != nil {
		o.applyCluster(next)
	} else if target := s.drawEntryNode(o.region); s.cluster.GetNode(target.id).State == config.NodeDraining && s.random.drawChance(0.1) {
		next := s.cluster.NewRegionSuccessor(o.region)
		next.GetNode(target.id).State = config.NodeRemoved
		o.applyCluster(next)
	}
}

func (o *regionOperator) mayStartChange() bool {
	return o.s.client.isLoading && !o.s.operator.isAwaitingRecovery
}

// isInitial reports whether no spare node has been added.
func (o *regionOperator) isInitial() bool {
	return len(o.s.cluster.Regions[o.region].Nodes) == len(o.s.regions[o.region].nodes)-spareNodeCount
}

// drawNodeChange returns a configuration that adds a spare node, drains a node, or undoes a drain. It may be invalid.
func (o *regionOperator) drawNodeChange() *config.Cluster {
	s, home, next := o.s, o.s.regions[o.region], o.s.cluster.NewRegionSuccessor(o.region)
	settings := &next.Regions[o.region]
	if index := len(settings.Nodes); index < len(home.nodes) && (o.isInitial() || s.random.drawChance(0.5)) {
		added := home.nodes[index]
		settings.Nodes = append(settings.Nodes, newNodeSettings(added.id, added.name, fmt.Sprintf("zone-%d", 1+s.random.IntN(4)), false))
		if o.isInitial() {
			// The first change replaces a node, so that every run moves a replica.
			old := next.GetNode(s.cluster.PlaceGroups(o.region)[0][s.random.IntN(config.ReplicaCount)])
			old.State, settings.Nodes[index].Zone = config.NodeDraining, old.Zone
		} else if len(home.gateways) > 0 {
			settings.Nodes[index].Gateway = s.random.drawChance(0.5)
		}
	} else if target := next.GetNode(s.drawEntryNode(o.region).id); target.State == "" {
		target.State = config.NodeDraining
	} else {
		target.State = ""
	}
	return next
}

// applyCluster ignores an invalid configuration.
func (o *regionOperator) applyCluster(next *config.Cluster) {
	s := o.s
	if next.Validate() != nil {
		return
	}
	if _, err := s.cluster.CheckRequest(next, o.region); err != nil {
		failRun("the operator built an invalid successor: %w", err)
	}
	o.proposal, o.unmetCondition = next, "the configuration has just changed"
	s.proposeMembership(s.drawServer(o.region), next)
	if concurrent := o.drawNodeChange(); o.mayStartChange() && s.random.drawChance(0.3) && concurrent.Validate() == nil {
		s.counters["sim_concurrent_changes"]++
		s.proposeMembership(s.drawServer(o.region), concurrent)
	}
}

// followMembership starts the nodes that cluster has added. The process of a removed node keeps running until it learns
// of its removal, if it ever does.
func (s *simulation) followMembership(region int, cluster *config.Cluster) {
	home := s.regions[region]
	for index, settings := range cluster.Regions[region].Nodes {
		if target := home.nodes[index]; target.cluster == nil {
			if target.cluster, target.isAbsent = cluster, false; settings.Gateway {
				home.gateways = append(home.gateways, target)
			} else {
				home.servers = append(home.servers, target)
			}
			s.scheduleAfter(0, target.startProcess)
		} else if settings.State == config.NodeRemoved && !target.isAbsent {
			target.markAbsent()
			s.counters["sim_removed_nodes"]++
		}
	}
}

func (s *simulation) collectStatuses(region int) map[string]*pb.NodeStatus {
	statuses := map[string]*pb.NodeStatus{}
	for _, target := range s.regions[region].servers {
		if target.process != nil && target.pausedUntil <= s.now {
			target.process.host.Submit(&wire.Request{Operation: wire.Operation_STATUS}, 0, func(_ int, response *wire.Response) {
				statuses[target.name] = response.Status
			})
		}
	}
	return statuses
}

// newNodeSettings gives the node addresses only so that its configuration is valid.
func newNodeSettings(id config.NodeID, name, zone string, isWitness bool) config.Node {
	settings := config.Node{Name: name, Zone: zone, Witness: isWitness, PeerAddress: fmt.Sprintf("node-%d.invalid:1", id)}
	if !isWitness {
		settings.HTTPAddress, settings.GRPCAddress = fmt.Sprintf("node-%d.invalid:2", id), fmt.Sprintf("node-%d.invalid:3", id)
	}
	return settings
}
