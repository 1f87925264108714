package admin

import (
	"context"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// HealthCheck decides from successive statuses whether a region is healthy: every active node is ready and has intact files, and every
// group has exactly its target replicas as voters, each past an index that the leader reported during the check. They can all lead, hear
// each other, and have equal states.
// Any one node of a healthy region may stop. Gateways do not count.
type HealthCheck struct {
	Cluster *config.Cluster
	Region  int
	// AllowsDraining exempts the groups that have yet to leave a draining node, and the differences and silences that such a node can cause.
	AllowsDraining bool
	// AllowsSilence exempts the active nodes that do not answer, and SilentNodes then lists them. Their groups are exempt only with AllowsDraining.
	AllowsSilence bool
	SilentNodes   []string
	// StoppingNode, if set, must not have the only replica of a group that has warmed up.
	StoppingNode string

	targetIndexes map[int]uint64
	// statusErrors holds the errors of the latest GetStatus calls, by node name.
	statusErrors map[string]error
}

// FindUnmetCondition returns why the region is not healthy, or "". statuses lacks the nodes that did not answer.
func (c *HealthCheck) FindUnmetCondition(statuses map[string]*pb.NodeStatus) string {
	region, silentPeerCondition := &c.Cluster.Regions[c.Region], ""
	c.SilentNodes = nil
	for _, node := range region.Nodes {
		switch status := statuses[node.Name]; {
		case !node.CanHostReplicas() || node.State != "":
		case status == nil && c.AllowsSilence:
			c.SilentNodes = append(c.SilentNodes, node.Name)
		case status == nil:
			if err := c.statusErrors[node.Name]; err != nil {
				return fmt.Sprintf("%s does not answer: %v", node.Name, err)
			}
			return node.Name + " does not answer"
		case status.GetMembershipVersion() < region.Version || !status.GetReady():
			return fmt.Sprintf("%s is not ready with membership version %d; alarms: %q", node.Name, region.Version, status.GetAlarms())
		case status.GetCounters()["pending_repairs"] > 0:
			return fmt.Sprintf("%s is still repairing damaged files: pending_repairs is %d", node.Name, status.GetCounters()["pending_repairs"])
		case c.AllowsDraining:
		case status.GetCounters()["replica_mismatches"] > 0:
			return fmt.Sprintf("%s has a replica that differs from another; alarms: %q", node.Name, status.GetAlarms())
		case status.GetCounters()["silent_peers"] > 0:
			silentPeerCondition = fmt.Sprintf("%s receives no messages from %d of its Raft peers", node.Name, status.GetCounters()["silent_peers"])
		}
	}
	if c.targetIndexes == nil {
		c.targetIndexes = map[int]uint64{}
	}
	var unmetConditions []string
	for index, group := range c.Cluster.GetGroups(c.Region) {
		isChild := index >= c.Cluster.CountRegionShards(c.Region) && c.Cluster.GetGroupTable(c.Region).IsShardGroup(index)
		if isChild && c.Cluster.GetSplitState(c.Region) != config.SplitCommitted {
			continue // It has no accounts yet.
		}
		if isExempt := c.AllowsDraining && (region.HasDrainingTarget(group) || group.HasTargetOn(c.SilentNodes)); !isExempt {
			if unmetCondition := c.findUnmetGroupCondition(index, group, statuses); unmetCondition != "" {
				unmetConditions = append(unmetConditions, c.Cluster.GetGroupTable(c.Region).GetGroupName(index)+" "+unmetCondition)
			}
		}
	}
	if len(unmetConditions) > 1 {
		return fmt.Sprintf("%s (and %d more groups)", unmetConditions[0], len(unmetConditions)-1)
	}
	return append(unmetConditions, silentPeerCondition)[0]
}

func (c *HealthCheck) findUnmetGroupCondition(index int, group config.Group, statuses map[string]*pb.NodeStatus) string {
	var leader *pb.ReplicaStatus
	var replicas []*pb.ReplicaStatus
	name := c.Cluster.GetGroupTable(c.Region).GetGroupName(index)
	for _, target := range group.Replicas {
		hosted := statuses[target.Node].GetReplicas()
		position := slices.IndexFunc(hosted, func(replica *pb.ReplicaStatus) bool { return replica.GetGroup() == name })
		if position < 0 {
			return "has no replica on " + target.Node
		}
		if replicas = append(replicas, hosted[position]); hosted[position].GetRole() == "leader" {
			leader = hosted[position]
		} else if role := hosted[position].GetRole(); role != "follower" {
			return fmt.Sprintf("has the role %s on %s", role, target.Node)
		}
	}
	warmReplicas := slices.DeleteFunc(slices.Clone(group.Replicas), func(target config.Replica) bool {
		return statuses[target.Node].GetCounters()["warming_replicas"] > 0
	})
	if c.Cluster.GetGroupTable(c.Region).IsShardGroup(index) && len(warmReplicas) == 1 && warmReplicas[0].Node == c.StoppingNode {
		return "has no replica besides that on " + c.StoppingNode + " that has filled its caches"
	}
	if !leader.GetPlaced() {
		return "has no leader that has committed the target membership"
	}
	if c.targetIndexes[index] == 0 {
		c.targetIndexes[index] = leader.GetAppliedIndex()
	}
	for position, replica := range replicas {
		if applied := replica.GetAppliedIndex(); applied < c.targetIndexes[index] {
			return fmt.Sprintf("is at index %d of %d on %s", applied, c.targetIndexes[index], group.Replicas[position].Node)
		}
	}
	return ""
}

// WaitUntilHealthy waits until any one node of the region may stop.
func (o *Operator) WaitUntilHealthy(ctx context.Context, region int) error {
	return o.waitForCheck(ctx, &HealthCheck{Cluster: o.Cluster, Region: region})
}

func (o *Operator) waitForCheck(ctx context.Context, check *HealthCheck) error {
	return o.waitUntil(ctx, func() (string, error) { return o.runCheck(ctx, check) })
}

// runCheck returns the unmet condition of check under the current statuses.
func (o *Operator) runCheck(ctx context.Context, check *HealthCheck) (string, error) {
	statuses, statusErrors := o.fetchStatusesAndErrors(ctx, check.Region)
	check.statusErrors = statusErrors
	// The coordinator changes the placement by itself while it re-creates replicas.
	for _, status := range statuses {
		if status.GetMembershipVersion() > check.Cluster.Regions[check.Region].Version {
			if err := o.fetchConfigurations(ctx); err != nil {
				return "", err
			}
			check.Cluster, check.targetIndexes = o.Cluster, nil
		}
	}
	return check.FindUnmetCondition(statuses), nil
}

// FetchStatuses returns the statuses of the region's nodes that answer, by name.
func (o *Operator) FetchStatuses(ctx context.Context, region int) map[string]*pb.NodeStatus {
	statuses, _ := o.fetchStatusesAndErrors(ctx, region)
	return statuses
}

// fetchStatusesAndErrors returns either a status or an error for each serving node of the region, by name.
func (o *Operator) fetchStatusesAndErrors(ctx context.Context, region int) (map[string]*pb.NodeStatus, map[string]error) {
	return o.fetchNodeStatuses(ctx, o.listServingNodes(region))
}

func (o *Operator) fetchNodeStatuses(ctx context.Context, names []string) (map[string]*pb.NodeStatus, map[string]error) {
	statuses, statusErrors := map[string]*pb.NodeStatus{}, map[string]error{}
	for name, answer := range callNodes(ctx, o, names, func(ctx context.Context, node pb.LedgerClient) (*pb.NodeStatus, error) {
		return node.GetStatus(ctx, &pb.GetStatusRequest{})
	}) {
		if answer.err == nil && answer.result.GetName() != name {
			answer.err = fmt.Errorf("the node at that address is %q; list each node's own address in the endpoints file", answer.result.GetName())
		}
		if answer.err == nil {
			statuses[name] = answer.result
		} else {
			statusErrors[name] = fmt.Errorf("get status from %s: %w", o.addresses[name], answer.err)
		}
	}
	return statuses, statusErrors
}

func (o *Operator) listServingNodes(region int) (names []string) {
	for _, node := range o.Cluster.Regions[region].Nodes {
		if node.IsServing() {
			names = append(names, node.Name)
		}
	}
	return names
}
