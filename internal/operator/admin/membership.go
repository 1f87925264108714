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
// HealthCheck with AllowsDraining under cluster.
func PlanStep(cluster *config.Cluster, region, moveLimit int) (*config.Cluster, []config.Move) {
	next := cluster.NewRegionSuccessor(region)
	finished := next.Regions[region].FinishMoves()
	moves := next.PlanMoves(region, moveLimit)
	if len(moves) == 0 && !next.BalanceLeaders(region) && !finished {
		return nil, nil
	}
	return next, moves
}

// Rebalance empties the region's draining nodes and evens out replicas and leaders, moveLimit replicas at a time.
// The region is healthy when it returns.
func (o *Operator) Rebalance(ctx context.Context, region, moveLimit int) error {
	if moveLimit < 1 {
		return fmt.Errorf("the number of concurrent moves is %d, expected 1 or more", moveLimit)
	}
	for moveCount, totalCount := 0, countMoves(o.Cluster, region, moveLimit); ; {
		if err := o.waitForCheck(ctx, &HealthCheck{Cluster: o.Cluster, Region: region, AllowsDraining: true}); err != nil {
			return err
		}
		next, moves := PlanStep(o.Cluster, region, moveLimit)
		if next == nil {
			return o.WaitUntilHealthy(ctx, region)
		}
		for _, move := range moves {
			moveCount++
			o.logger.Printf("[%d/%d] Moving %s from %s to %s", moveCount, totalCount, next.GetGroupName(move.Group), move.From, move.To)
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

// DrainNode moves every replica off a node, which may be down.
func (o *Operator) DrainNode(ctx context.Context, id config.NodeID, moveLimit int) error {
	if err := o.SetNodeState(ctx, id, config.NodeDraining); err != nil {
		return err
	}
	return o.Rebalance(ctx, id.Region(), moveLimit)
}

// RemoveNode drains a node, and then leaves a tombstone in its entry. Its peers then reject its certificate.
func (o *Operator) RemoveNode(ctx context.Context, id config.NodeID, moveLimit int) error {
	if err := o.DrainNode(ctx, id, moveLimit); err != nil {
		return err
	}
	return o.SetNodeState(ctx, id, config.NodeRemoved)
}

// RestartNodes calls restart for each node of the region in turn, each time once the region is healthy.
func (o *Operator) RestartNodes(ctx context.Context, region int, restart func(name string) error) error {
	nodes := slices.DeleteFunc(slices.Clone(o.Cluster.Regions[region].Nodes),
		func(node config.Node) bool { return node.State == config.NodeRemoved })
	for index, node := range nodes {
		if err := o.WaitUntilHealthy(ctx, region); err != nil {
			return err
		}
		o.logger.Printf("[%d/%d] Restarting %s", index+1, len(nodes), node.Name)
		if err := restart(node.Name); err != nil {
			return fmt.Errorf("restart %s: %w", node.Name, err)
		}
	}
	return o.WaitUntilHealthy(ctx, region)
}
