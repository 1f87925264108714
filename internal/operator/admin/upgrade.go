package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// RaiseClusterVersion makes the cluster version at least target. It fails unless every node runs and supports target. Unless
// acceptUnreplayed is set, it also fails with ErrUnreplayed if target would restrict a shard of an open region.
func (o *Operator) RaiseClusterVersion(ctx context.Context, target version.Number, acceptUnreplayed bool) error {
	statuses := map[string]*pb.NodeStatus{}
	for region := range o.Cluster.Regions {
		maps.Copy(statuses, o.FetchStatuses(ctx, region))
	}
	if err := checkVersionSupport(o.Cluster, statuses, target); err != nil || o.Cluster.GetClusterVersion() >= target {
		return err
	}
	if groups := listOpenUnreplayedGroups(o.Cluster, statuses); len(groups) > 0 && o.Cluster.GetClusterVersion() < version.V5 && !acceptUnreplayed {
		return fmt.Errorf("%w on %s", ErrUnreplayed, strings.Join(groups, ", "))
	}
	next := o.Cluster.Clone()
	next.Version, next.ClusterVersion = next.Version+1, target
	return o.Apply(ctx, next)
}

// listOpenUnreplayedGroups names the shards with unreplayed payments in the regions that accept writes.
func listOpenUnreplayedGroups(cluster *config.Cluster, statuses map[string]*pb.NodeStatus) (groups []string) {
	for id, node := range cluster.IterateNodes() {
		for _, replica := range statuses[node.Name].GetReplicas() {
			if replica.GetUnreplayedPaymentCount() > 0 && !cluster.IsClosed(id.Region()) {
				groups = append(groups, fmt.Sprintf("%s of region %s", replica.GetGroup(), cluster.Regions[id.Region()].Name))
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// checkVersionSupport returns an error that names the nodes not known to support target. A witness has no API, so the
// wire version of another node's connection stands for it. A gateway that does not answer is ignored, since it stores nothing.
func checkVersionSupport(cluster *config.Cluster, statuses map[string]*pb.NodeStatus, target version.Number) error {
	outdated, unreachable := listUnsupportedNodes(cluster, statuses, target, nil)
	if len(outdated)+len(unreachable) > 0 {
		return fmt.Errorf("every node must support cluster version %d: upgrade the outdated nodes %v, and start, remove or replace the unreachable ones %v",
			target, outdated, unreachable)
	}
	return nil
}

func listUnsupportedNodes(cluster *config.Cluster, statuses map[string]*pb.NodeStatus, target version.Number, ignoredRegions []int,
) (outdated, unreachable []string) {
	maxVersions := map[string]version.Number{}
	for name, status := range statuses {
		maxVersions[name] = max(status.GetVersion().GetMaxVersion(), version.Initial)
		for witness, wireVersion := range status.GetVersion().GetWitnessWireVersions() {
			maxVersions[witness] = max(maxVersions[witness], wireVersion)
		}
	}
	for id, node := range cluster.IterateNodes() {
		if slices.Contains(ignoredRegions, id.Region()) {
			continue
		}
		if maxVersion, found := maxVersions[node.Name]; !found && !node.Gateway {
			unreachable = append(unreachable, node.Name)
		} else if found && maxVersion < target {
			outdated = append(outdated, node.Name)
		}
	}
	return outdated, unreachable
}
