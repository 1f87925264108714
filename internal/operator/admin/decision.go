package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// errDecisionSuperseded means that the deciding region has committed a later membership than the one from which a decision was planned.
var errDecisionSuperseded = errors.New("another command, a restore or a replica's move has changed the cluster meanwhile; check `escrowdb status`, and repeat the command")

// ApplyDecision is ApplyDurably for the start, the commit or the abort of a split, an addition or a retirement: next takes effect only if
// no other has since o.Cluster was read. See config.Decision.
//
// On success, o.Cluster has no other change than next. With errDecisionSuperseded, it has been read again. Below version.V7, nothing orders next.
func (o *Operator) ApplyDecision(ctx context.Context, next *config.Cluster) error {
	if o.Cluster.GetClusterVersion() < version.V7 {
		return o.ApplyDurably(ctx, next)
	}
	previous, region, id := o.Cluster, o.Cluster.GetDecidingRegion(), rand.Uint64()
	decided, name := previous.NewDecisionSuccessor(next, id), previous.Regions[region].Name
	if err := decided.Validate(); err != nil {
		return err
	}
	// A call can fail after its membership has been committed.
	if err := o.commitMembership(ctx, decided, region); err != nil {
		switch fetchErr := o.fetchConfigurations(ctx); {
		case o.Cluster.GetDecision().ID == id:
		case fetchErr == nil && pb.FindErrorDetails(err).GetCause() == pb.ErrorCause_concurrent_change:
			return errDecisionSuperseded
		default:
			return fmt.Errorf("region %s orders this change, and has not confirmed it, so it may or may not take effect; check `escrowdb status`, "+
				"and repeat the command: %w", name, err)
		}
	}
	o.adoptCluster(previous.Merge(decided))
	// A restore of the deciding region may have lost the decision, and made room for another.
	var isRestored atomic.Bool
	err := o.applyDurably(ctx, o.Cluster, func(running *config.Cluster) *config.Cluster {
		if region < len(running.Regions) && running.Regions[region].Restore.Version > decided.Regions[region].Restore.Version {
			isRestored.Store(true)
			return running
		}
		return running.MergeSettings(decided).Clone()
	})
	if isRestored.Load() {
		return fmt.Errorf("region %s has been restored since it confirmed this change, which may or may not have taken effect; check `escrowdb status`", name)
	}
	if err != nil {
		return fmt.Errorf("region %s has committed this change, so it takes effect, but not every node has confirmed it; repeat the command: %w", name, err)
	}
	return nil
}

// applyAbort applies the decision that planAbort returns, unless that is nil, and reports whether it did. It plans again after another decision.
func (o *Operator) applyAbort(ctx context.Context, planAbort func() *config.Cluster) (isApplied bool, _ error) {
	err := o.waitUntil(ctx, func() (string, error) {
		next := planAbort()
		if next == nil {
			return "", nil
		}
		err := o.ApplyDecision(ctx, next)
		if errors.Is(err, errDecisionSuperseded) {
			return "the cluster has changed before the abort", nil
		}
		isApplied = err == nil
		return "", err
	})
	return isApplied, err
}

// applyFence applies fence, the configuration of a restore beside peerRegions. A node rejects a commit that has not seen fence only when it is
// requested, so one may still be on its way to the coordinator. A decision without an effect takes the membership version that it needs.
func (o *Operator) applyFence(ctx context.Context, fence *config.Cluster, peerRegions []int) error {
	if err := o.Apply(ctx, fence); err != nil {
		return err
	}
	if err := o.fetchConfigurations(ctx); err != nil {
		return err
	}
	_, err := o.applyAbort(ctx, func() *config.Cluster {
		_, isUncommitted := o.Cluster.FindUncommittedRegion()
		if !slices.Contains(peerRegions, o.Cluster.GetDecidingRegion()) || !isUncommitted && o.Cluster.CheckNoPendingChange(-1) == nil {
			return nil
		}
		return o.Cluster.NewSuccessor()
	})
	return err
}

// checkNoCommitSince returns an error if a split, an addition or a retirement has been committed that fence, the applied configuration of a restore,
// lacks. The disks were built without it. After applyFence, no commit that has not seen fence can follow.
func (o *Operator) checkNoCommitSince(ctx context.Context, fence *config.Cluster) error {
	if err := o.fetchConfigurations(ctx); err != nil {
		return err
	}
	isCommitted := o.Cluster.ShardCount > fence.ShardCount || len(o.Cluster.ListCommittedRegions()) > len(fence.ListCommittedRegions())
	for index, region := range fence.Regions {
		isCommitted = isCommitted || o.Cluster.Regions[index].Lifecycle.State.IsStopped() && !region.Lifecycle.State.IsStopped()
	}
	if isCommitted {
		return errors.New("another command has committed a split, an addition or a retirement during the restore; end that command, and repeat the restore")
	}
	return nil
}
