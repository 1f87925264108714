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

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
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
	for _, source := range sources {
		// A restore of all regions may return to a backup from before the fence.
		if stored, err := config.Load(source.GetConfigPath()); err == nil && (source.Cut == nil || len(regions) < len(cluster.Regions)) {
			for _, region := range regions {
				if stored.Regions[region].Restore.Version < cluster.Regions[region].Restore.DownVersion {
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
	if r.Cluster.GetClusterVersion() >= version.V4 {
		return nil
	}
	statuses := map[string]*pb.NodeStatus{}
	for _, peer := range r.listPeers() {
		maps.Copy(statuses, r.Peers.FetchStatuses(ctx, peer))
	}
	if err := checkVersionSupport(r.Cluster, statuses, version.V4, r.Regions...); err != nil {
		return fmt.Errorf("a restore raises the cluster version from %d: %w", r.Cluster.GetClusterVersion(), err)
	}
	return nil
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
			_, err = node.ReadStream(ctx, &pb.ReadStreamRequest{Shard: shard, Offset: math.MaxUint64})
		}
		return status, err
	})
	for _, name := range session.listNodeNames() {
		if status := answers[name].result; status.GetReady() && answers[name].err == nil {
			return "", fmt.Errorf("region %s is healthy, since %s serves every shard; to restore it anyway, stop its nodes first",
				status.GetRegion(), name)
		} else if status != nil {
			runningName = name
		}
	}
	return runningName, nil
}
