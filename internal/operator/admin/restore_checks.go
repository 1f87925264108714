package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// CheckPreconditions changes nothing. It accepts running nodes of a region that does not serve, which Run does not.
func (r *Restore) CheckPreconditions(ctx context.Context) error {
	if _, err := r.findRunningNode(ctx); err != nil {
		return err
	}
	return r.checkInputs(ctx)
}

// checkSources returns an error if a restore of regions from cluster must not use one of sources.
func checkSources(sources []*backup.Archive, cluster *config.Cluster, regions []int) error {
	hasSurvivor := slices.ContainsFunc(cluster.ListMemberRegions(), func(region int) bool { return !slices.Contains(regions, region) })
	for _, source := range sources {
		if err := checkLifecycles(source, cluster); err != nil && !hasSurvivor {
			return err
		}
		// A restore of all regions may return to a backup from before the fence.
		if stored, err := config.Load(source.GetConfigPath()); err == nil && (source.Cut == nil || hasSurvivor) {
			for _, region := range regions {
				if region < len(stored.Regions) && stored.Regions[region].Restore.Version < cluster.Regions[region].Restore.DownVersion {
					return fmt.Errorf("archive %s predates the fence of %s, so its records may depend on lost ones; omit it",
						source.Directory, cluster.Regions[region].Name)
				}
			}
		}
		// Damage in an unencrypted archive would pass for a diverged copy. In an encrypted one, it fails the read that needs it.
		if source.KeySHA256 != "" {
			continue
		}
		if err := source.Verify(); err != nil {
			return err
		}
	}
	return nil
}

// checkLifecycles returns an error if the configuration of source has a finished retirement that cluster lacks. A restore point can hide the
// inherited IDs that would show that.
func checkLifecycles(source *backup.Archive, cluster *config.Cluster) error {
	stored, err := config.Load(source.GetConfigPath())
	for region := 0; err == nil && stored.GetHistoryID() == cluster.GetHistoryID() && region < min(len(stored.Regions), len(cluster.Regions)); region++ {
		known, later := cluster.Regions[region].Lifecycle, stored.Regions[region].Lifecycle
		if stored.IsRetired(region) && !cluster.IsRetired(region) && known.Merge(later) == later {
			return fmt.Errorf("%s has region %s as retired: %w", source.GetConfigPath(), cluster.Regions[region].Name, rebuild.ErrRetirementUnknown)
		}
	}
	return nil
}

func (r *Restore) checkInputs(ctx context.Context) error {
	if _, err := os.Lstat(r.OutputDirectory); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("the output directory is %s, expected one that does not exist", r.OutputDirectory), err)
	}
	if err := checkSources(r.Sources, r.Cluster, r.Regions); err != nil {
		return err
	}
	for _, peer := range r.listPeers() {
		err := r.Peers.waitUntil(ctx, func() (string, error) {
			for _, status := range r.Peers.FetchStatuses(ctx, peer) {
				if status.GetReady() {
					return "", nil
				}
			}
			return fmt.Sprintf("region %s is not ready, and may hold records that the restore must not reuse; if it stays down, pass --fence %[1]s",
				r.Cluster.Regions[peer].Name), nil
		})
		if err != nil {
			return err
		}
	}
	if r.Cluster.GetClusterVersion() >= restoreVersion {
		return nil
	}
	statuses := map[string]*pb.NodeStatus{}
	for _, peer := range r.listPeers() {
		maps.Copy(statuses, r.Peers.FetchStatuses(ctx, peer))
	}
	return r.checkPeerVersions(statuses)
}

// checkPeerVersions ignores the nodes that are down. If one returns with an earlier release, the others refuse it until it is upgraded.
func (r *Restore) checkPeerVersions(statuses map[string]*pb.NodeStatus) error {
	if outdated, _ := listUnsupportedNodes(r.Cluster, statuses, restoreVersion, slices.Concat(r.Regions, r.DownRegions)); len(outdated) > 0 {
		return fmt.Errorf("a restore raises the cluster version from %d to %d: upgrade the outdated nodes %v",
			r.Cluster.GetClusterVersion(), restoreVersion, outdated)
	}
	return nil
}

// silenceTimeout exceeds the time in which a peer notices that all nodes of a region have stopped.
const silenceTimeout = 12 * time.Second

// checkPeersHearNothing returns an error if a peer stays in contact with a region to be fenced. This machine may just lack a route to it.
func (r *Restore) checkPeersHearNothing(ctx context.Context) error {
	if r.Peers == nil {
		return nil
	}
	fenced, deadline := slices.Concat(r.Regions, r.DownRegions), time.Now().Add(silenceTimeout)
	// A new leader assumes a link at first, so each node has to report the silence only once.
	hasReportedSilence := map[[2]string]bool{}
	return r.Peers.waitUntil(ctx, func() (unmetCondition string, _ error) {
		for _, peer := range r.listPeers() {
			for name, status := range r.Peers.FetchStatuses(ctx, peer) {
				for _, other := range status.GetPeers() {
					key := [2]string{name, other.GetRegion()}
					hasReportedSilence[key] = hasReportedSilence[key] || other.GetLink() == link.Unreachable.String()
					if region, _ := r.Cluster.FindRegion(other.GetRegion()); slices.Contains(fenced, region) && !hasReportedSilence[key] {
						unmetCondition = fmt.Sprintf("%s still hears from region %s", name, other.GetRegion())
					}
				}
			}
		}
		if unmetCondition != "" && time.Now().After(deadline) {
			return "", fmt.Errorf("%s, which could confirm payments that the restore would lose; stop every node of that region", unmetCondition)
		}
		return unmetCondition, nil
	})
}

// findRunningNode returns a node of the restored regions that answers, or "". It fails if one of them is healthy.
func (r *Restore) findRunningNode(ctx context.Context) (runningName string, err error) {
	if r.Endpoints == nil {
		return "", nil
	}
	session := &Operator{endpoints: r.Endpoints, addresses: map[string]string{}}
	for _, region := range slices.Concat(r.Regions, r.DownRegions) {
		for _, node := range r.Cluster.Regions[region].Nodes {
			if node.IsServing() {
				session.addresses[node.Name] = node.GRPCAddress
			}
		}
		for _, node := range r.Endpoints.Regions[r.Cluster.Regions[region].Name].Nodes {
			session.addresses[node.Name] = node.GRPC
		}
	}
	// A node can be ready although a group has just lost its majority, so each shard must also serve a linearizable read.
	answers := callNodes(ctx, session, session.listNodeNames(), func(ctx context.Context, node pb.LedgerClient) (*pb.NodeStatus, error) {
		status, err := node.GetStatus(ctx, &pb.GetStatusRequest{})
		for shard := uint32(0); err == nil && status.GetReady() && shard < status.GetShardCount(); shard++ {
			_, err = node.ReadStream(ctx, &pb.ReadStreamRequest{Shard: shard, ShardCount: status.GetShardCount(), Offset: math.MaxUint64})
		}
		return status, err
	})
	for _, name := range session.listNodeNames() {
		if status := answers[name].result; status.GetReady() && answers[name].err == nil {
			return "", fmt.Errorf("region %s is healthy, since %s serves every shard; to restore it anyway, stop its nodes first",
				status.GetRegion(), name)
		} else if id, found := r.Cluster.FindNode(name); found && r.Cluster.IsGateway(id) {
			continue // It confirms nothing by itself, and follows the restore once a restored node reaches it.
		} else if status != nil || isRejection(answers[name].err) {
			runningName = name
		}
	}
	return runningName, nil
}
