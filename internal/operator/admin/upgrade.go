package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// RaiseClusterVersion makes the cluster version at least target. It fails unless every node runs and supports target.
func (o *Operator) RaiseClusterVersion(ctx context.Context, target version.Number) error {
	statuses := map[string]*pb.NodeStatus{}
	for region := range o.Cluster.Regions {
		if o.Cluster.HasRunningNodes(region) {
			maps.Copy(statuses, o.FetchStatuses(ctx, region))
		}
	}
	if err := checkVersionSupport(o.Cluster, statuses, target); err != nil || o.Cluster.GetClusterVersion() >= target {
		return err
	}
	next := o.Cluster.Clone()
	next.Version, next.ClusterVersion = next.Version+1, target
	return o.Apply(ctx, next)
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
		maxVersions[name] = status.GetVersion().GetMaxVersion()
		for witness, wireVersion := range status.GetVersion().GetWitnessWireVersions() {
			maxVersions[witness] = max(maxVersions[witness], wireVersion)
		}
	}
	for id, node := range cluster.IterateRunningRegionNodes() {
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
