package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
)

// ErrUnreplayed means that a region has summarized payments that no replay has recorded, or other summarized writes that no record has.
var ErrUnreplayed = errors.New("summarized payments remain unreplayed")

// UnreplayedRisk is the consequence of opening a region despite ErrUnreplayed.
const UnreplayedRisk = "Until they are replayed, their shards accept only payments whose IDs are provably new (see \"Summarized periods\" in docs/backup.md), " +
	"and the holds that they may have captured stay released"

// OpenRegions lets the named regions accept writes after a restore. Unless acceptUnreplayed is set, it opens none if one
// has unreplayed writes.
func (o *Operator) OpenRegions(ctx context.Context, names []string, acceptUnreplayed bool) error {
	var regions, closed, restricted []int
	for _, name := range names {
		region, err := o.FindRegion(name)
		if regions = append(regions, region); err != nil {
			return err
		}
		if !o.Cluster.IsClosed(region) {
			continue
		}
		closed = append(closed, region)
		if err := o.checkReplayed(ctx, region); acceptUnreplayed && errors.Is(err, ErrUnreplayed) {
			// A leader of an earlier release would execute a retry of one again.
			if err := version.Require(o.Cluster.GetClusterVersion(), version.V5, "--accept-unreplayed"); err != nil {
				return err
			}
			o.logger.Printf("Accepted: %v. %s.", err, UnreplayedRisk)
			restricted = append(restricted, region)
		} else if err != nil {
			return err
		}
	}
	if err := o.repayAdvances(ctx, closed); err != nil {
		return err
	}
	next := o.Cluster
	for _, region := range closed {
		if slices.Contains(restricted, region) {
			next = next.NewRestrictedSuccessor(region)
		} else {
			next = next.NewOpenSuccessor(region)
		}
	}
	// This also completes an interrupted call.
	if err := o.Apply(ctx, next); err != nil {
		return err
	}
	for index, region := range regions {
		if err := o.waitUntil(ctx, func() (string, error) { return o.findClosedNode(ctx, region), nil }); err != nil {
			return err
		}
		o.logger.Printf("Region %s is open.", names[index])
	}
	return nil
}

// findClosedNode returns an unmet condition unless some nodes of region answer, and all of those are open.
func (o *Operator) findClosedNode(ctx context.Context, region int) (unmetCondition string) {
	statuses := o.FetchStatuses(ctx, region)
	for name, status := range statuses {
		if status.GetClosed() {
			return name + " is still closed"
		}
	}
	if len(statuses) == 0 {
		return fmt.Sprintf("no node of region %s answers", o.Cluster.Regions[region].Name)
	}
	return ""
}

// checkReplayed asks each shard's leader. A count only falls, so an outdated one cannot open the region early.
func (o *Operator) checkReplayed(ctx context.Context, region int) error {
	var unreplayed []string
	err := o.waitUntil(ctx, func() (string, error) {
		leaders := map[string]*pb.ReplicaStatus{}
		for _, status := range o.FetchStatuses(ctx, region) {
			for _, replica := range status.GetReplicas() {
				// A node with a fenced disk is not closed.
				if status.GetClosed() && replica.GetRole() == "leader" {
					leaders[replica.GetGroup()] = replica
				}
			}
		}
		unreplayed = nil
		for shard := range o.Cluster.ShardCount {
			group := o.Cluster.GetGroupName(shard)
			if leader, found := leaders[group]; !found {
				return fmt.Sprintf("%s of region %s has no leader", group, o.Cluster.Regions[region].Name), nil
			} else if count := leader.GetUnreplayedPaymentCount(); count > 0 {
				unreplayed = append(unreplayed, fmt.Sprintf("%d on %s", count, group))
			} else if leader.GetHasUnreplayedWrites() {
				unreplayed = append(unreplayed, fmt.Sprintf("holds, adjustments, voids or refusals on %s", group))
			}
		}
		return "", nil
	})
	if err == nil && len(unreplayed) > 0 {
		err = fmt.Errorf("%w in region %s: %s", ErrUnreplayed, o.Cluster.Regions[region].Name, strings.Join(unreplayed, ", "))
	}
	return err
}
