package admin

import (
	"context"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
)

// SetNodeState does nothing if the node has the state already.
func (o *Operator) SetNodeState(ctx context.Context, id config.NodeID, state config.NodeState) error {
	if o.Cluster.GetNode(id).State == state {
		return nil
	}
	next := o.Cluster.NewRegionSuccessor(id.Region())
	next.GetNode(id).State = state
	if err := next.Validate(); err != nil {
		return fmt.Errorf("without %s: %w", next.GetNode(id).Name, err)
	}
	return o.Apply(ctx, next)
}

// PlanStep returns the next configuration of a rebalance and its new moves, or nil at the end. The region must pass a
// HealthCheck with AllowsDraining under cluster, whose SilentNodes are silentNodes.
func PlanStep(cluster *config.Cluster, region, moveLimit int, silentNodes ...string) (*config.Cluster, []config.Move) {
	next := cluster.NewRegionSuccessor(region)
	finished := next.Regions[region].FinishMoves(silentNodes...)
	moves := next.PlanMoves(region, moveLimit, silentNodes...)
	if len(moves) == 0 && (len(silentNodes) > 0 || !next.BalanceLeaders(region)) && !finished {
		return nil, nil
	}
	return next, moves
}

// Rebalance empties the region's draining nodes and evens out replicas and leaders, moveLimit replicas at a time.
// The region is healthy when it returns.
func (o *Operator) Rebalance(ctx context.Context, region, moveLimit int) error {
	return o.moveReplicas(ctx, region, moveLimit, false)
}

// waitForStep returns the result of PlanStep once the region is ready for it. If the remaining steps need a silent node, it keeps waiting.
func (o *Operator) waitForStep(ctx context.Context, check *HealthCheck, moveLimit int) (next *config.Cluster, moves []config.Move, err error) {
	err = o.waitUntil(ctx, func() (string, error) {
		if unmetCondition, err := o.runCheck(ctx, check); err != nil || unmetCondition != "" {
			return unmetCondition, err
		}
		next, moves = PlanStep(o.Cluster, check.Region, moveLimit, check.SilentNodes...)
		if next == nil && len(check.SilentNodes) > 0 && slices.ContainsFunc(o.Cluster.GetGroups(check.Region), func(group config.Group) bool {
			return group.HasTargetOn(check.SilentNodes) || o.Cluster.Regions[check.Region].HasDrainingTarget(group)
		}) {
			name := check.SilentNodes[0]
			return fmt.Sprintf("%s does not answer; start it, or drain it too: %v", name, check.statusErrors[name]), nil
		}
		return "", nil
	})
	return next, moves, err
}

// moveReplicas is Rebalance. With allowsSilence, a node that does not answer delays only the moves that need it, and the end only
// if it has replicas.
func (o *Operator) moveReplicas(ctx context.Context, region, moveLimit int, allowsSilence bool) error {
	if moveLimit < 1 {
		return fmt.Errorf("the number of concurrent moves is %d, expected 1 or more", moveLimit)
	}
	if err := o.CheckNoPendingSplit(region); err != nil {
		return err
	}
	for moveCount, totalCount := 0, countMoves(o.Cluster, region, moveLimit); ; {
		check := &HealthCheck{Cluster: o.Cluster, Region: region, AllowsDraining: true, AllowsSilence: allowsSilence}
		next, moves, err := o.waitForStep(ctx, check, moveLimit)
		if err != nil {
			return err
		}
		if next == nil {
			return o.waitForCheck(ctx, &HealthCheck{Cluster: o.Cluster, Region: region, AllowsSilence: allowsSilence})
		}
		for _, move := range moves {
			moveCount++
			o.logger.Printf("[%d/%d] Moving %s from %s to %s", moveCount, totalCount, next.GetGroupTable(region).GetGroupName(move.Group), move.From, move.To)
		}
		if err := o.Apply(ctx, next); err != nil {
			return err
		}
	}
}

func countMoves(cluster *config.Cluster, region, moveLimit int) (count int) {
	for cluster != nil {
		var moves []config.Move
		cluster, moves = PlanStep(cluster, region, moveLimit)
		count += len(moves)
	}
	return count
}

// DrainNode moves every replica off a node, or the clients off a gateway. The node may be down.
func (o *Operator) DrainNode(ctx context.Context, id config.NodeID, moveLimit int) error {
	if err := o.CheckNoPendingSplit(id.Region()); err != nil && !o.Cluster.IsGateway(id) {
		return err
	}
	if err := o.SetNodeState(ctx, id, config.NodeDraining); err != nil {
		return err
	}
	if node := o.Cluster.GetNode(id); node.Gateway {
		return o.waitForClientsToLeave(ctx, node.Name)
	}
	return o.moveReplicas(ctx, id.Region(), moveLimit, true)
}

// RemoveNode drains a node, and then leaves a tombstone in its entry. Its peers then reject its certificate. For a tombstone, it
// repeats what follows the commit.
func (o *Operator) RemoveNode(ctx context.Context, id config.NodeID, moveLimit int) error {
	if node := o.Cluster.GetNode(id); node.State == config.NodeRemoved {
		return o.repeatRemoval(ctx, id)
	}
	if err := o.DrainNode(ctx, id, moveLimit); err != nil {
		return err
	}
	return o.SetNodeState(ctx, id, config.NodeRemoved)
}

func (o *Operator) repeatRemoval(ctx context.Context, id config.NodeID) error {
	node, region := o.Cluster.GetNode(id), id.Region()
	if !node.Witness {
		// The node exits when it receives the configuration, and may be down already.
		o.addresses[node.Name] = node.GRPCAddress
		o.updateConfigurations(ctx, []string{node.Name}, func(running *config.Cluster) *config.Cluster {
			return buildMembershipRequest(running, o.Cluster, region)
		})
		delete(o.addresses, node.Name)
	}
	if node.Gateway {
		return nil
	}
	return o.waitForCheck(ctx, &HealthCheck{Cluster: o.Cluster, Region: region, AllowsSilence: true})
}

// WaitForNode waits until a serving node answers, or until one is connected to a witness, which has no API.
// A gateway must also be ready.
func (o *Operator) WaitForNode(ctx context.Context, region int, name string) error {
	if id, found := o.Cluster.FindNode(name); found && o.Cluster.IsGateway(id) {
		return o.WaitForGateway(ctx, id)
	}
	return o.waitUntil(ctx, func() (string, error) {
		statuses, statusErrors := o.fetchStatusesAndErrors(ctx, region)
		if statusErrors[name] != nil {
			return fmt.Sprintf("%s does not answer: %v", name, statusErrors[name]), nil
		}
		for answeringName, status := range statuses {
			if answeringName == name || status.GetVersion().GetWitnessWireVersions()[name] != 0 {
				return "", nil
			}
		}
		return "no node is connected to the witness " + name, nil
	})
}

// RestartNodes calls restart for each node of the region in turn, each time once the region is healthy.
func (o *Operator) RestartNodes(ctx context.Context, region int, restart func(name string) error) error {
	nodes := slices.DeleteFunc(slices.Clone(o.Cluster.Regions[region].Nodes),
		func(node config.Node) bool { return node.State == config.NodeRemoved })
	for index, node := range nodes {
		if err := o.waitForCheck(ctx, &HealthCheck{Cluster: o.Cluster, Region: region, StoppingNode: node.Name}); err != nil {
			return err
		}
		o.logger.Printf("[%d/%d] Restarting %s", index+1, len(nodes), node.Name)
		if err := restart(node.Name); err != nil {
			return fmt.Errorf("restart %s: %w", node.Name, err)
		}
		if node.Gateway {
			if err := o.WaitForNode(ctx, region, node.Name); err != nil {
				return err
			}
		}
	}
	return o.WaitUntilHealthy(ctx, region)
}
