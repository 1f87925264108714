package sim

import (
	"cmp"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// Usage is the work of a node that costs system calls. Client requests are not counted.
type Usage struct {
	// Messages and Bytes count what the node sent to and received from other nodes.
	Messages float64 `json:"messages"`
	Bytes    float64 `json:"bytes"`
	// Syncs counts the syncs of the write-ahead log.
	Syncs float64 `json:"syncs"`
	// CPUSeconds is 0 without Options.ChargesCPU. Unlike the others, it includes client requests.
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
}

func (u Usage) addScaled(other Usage, factor float64) Usage {
	return Usage{
		u.Messages + factor*other.Messages, u.Bytes + factor*other.Bytes, u.Syncs + factor*other.Syncs, u.CPUSeconds + factor*other.CPUSeconds,
	}
}

// UsageReport describes the load of a run without faults. Nodes are ranked by their messages.
type UsageReport struct {
	// These six are per simulated second.
	BusiestNode        Usage `json:"busiest_node"`
	BusiestCoordinator Usage `json:"busiest_coordinator"`
	BusiestFollower    Usage `json:"busiest_follower"`
	MedianShardLeader  Usage `json:"median_shard_leader"`
	MedianFollower     Usage `json:"median_follower"`
	MedianNode         Usage `json:"median_node"`
	// PerPayment is the sum over all nodes, so it counts each message twice.
	PerPayment Usage `json:"per_payment"`
}

// usageMeter measures the nodes from startUsageMeter to buildReport. No node may restart in between.
type usageMeter struct {
	s         *simulation
	startTime time.Duration
	// usages is indexed like simulation.nodes.
	usages []Usage
}

func startUsageMeter(s *simulation) *usageMeter {
	m := &usageMeter{s: s, startTime: s.now, usages: make([]Usage, len(s.nodes))}
	for index, target := range s.nodes {
		m.usages[index].Syncs = -float64(target.getStatus().GetCounters()["syncs"])
	}
	s.network.observe = func(sent message) {
		for _, index := range [...]int{sent.from.index, sent.to.index} {
			m.usages[index].Messages++
			m.usages[index].Bytes += float64(len(sent.payload))
		}
	}
	return m
}

// getStatus asks the Host directly, without an event.
func (n *node) getStatus() (status *pb.NodeStatus) {
	n.process.host.Submit(&wire.Request{Operation: wire.Operation_STATUS}, 0,
		func(_ int, response *wire.Response) { status = response.Status })
	return status
}

func (m *usageMeter) buildReport() *UsageReport {
	s := m.s
	s.network.observe = nil
	var all, coordinators, shardLeaders, followers []Usage
	var perPayment Usage
	for index, target := range s.nodes {
		status, usage := target.getStatus(), m.usages[index]
		usage.Syncs += float64(status.GetCounters()["syncs"])
		usage.CPUSeconds = target.processor.getBusyShare(s.now) * (s.now - m.startTime).Seconds()
		perPayment = perPayment.addScaled(usage, 1/float64(max(len(s.client.payments), 1)))
		perSecond := Usage{}.addScaled(usage, 1/(s.now-m.startTime).Seconds())
		all = append(all, perSecond)
		if slices.Contains(status.GetShardLeaders(), target.name) {
			shardLeaders = append(shardLeaders, perSecond)
		} else if !s.cluster.IsGateway(target.id) {
			followers = append(followers, perSecond)
		}
		if slices.ContainsFunc(status.GetReplicas(), func(replica *pb.ReplicaStatus) bool {
			return replica.Role == "leader" && replica.Group == "coordinator"
		}) {
			coordinators = append(coordinators, perSecond)
		}
	}
	return &UsageReport{
		BusiestNode: selectQuantile(all, 1), BusiestCoordinator: selectQuantile(coordinators, 1), BusiestFollower: selectQuantile(followers, 1),
		MedianShardLeader: selectQuantile(shardLeaders, 0.5), MedianFollower: selectQuantile(followers, 0.5), MedianNode: selectQuantile(all, 0.5),
		PerPayment: perPayment,
	}
}

func selectQuantile(usages []Usage, quantile float64) Usage {
	if len(usages) == 0 {
		return Usage{}
	}
	slices.SortStableFunc(usages, func(a, b Usage) int { return cmp.Compare(a.Messages, b.Messages) })
	return usages[int(quantile*float64(len(usages)-1))]
}
