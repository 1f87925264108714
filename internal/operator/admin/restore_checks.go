package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
)

// CheckPreconditions changes nothing. It accepts running nodes of a region that does not serve, which Run does not.
func (r *Restore) CheckPreconditions(ctx context.Context) error {
	if _, err := r.findRunningNode(ctx); err != nil {
		return err
	}
	return r.checkInputs(ctx)
}

func (r *Restore) checkInputs(ctx context.Context) error {
	if _, err := os.Lstat(r.OutputDirectory); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("the output directory is %s, expected one that does not exist", r.OutputDirectory), err)
	}
	for _, source := range r.Sources {
		// Damage in an unencrypted archive would pass for a diverged copy. In an encrypted one, it fails the read that needs it.
		if source.KeySHA256 != "" {
			continue
		}
		if err := source.Verify(); err != nil {
			return err
		}
	}
	for _, peer := range r.listPeers() {
		err := r.Peers.waitUntil(ctx, func() (string, error) {
			for _, status := range r.Peers.FetchStatuses(ctx, peer) {
				if status.GetReady() {
					return "", nil
				}
			}
			return fmt.Sprintf("region %s is not ready, and may hold records that the restore must not reuse; if it stays down, restore it too",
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
	for _, region := range r.Regions {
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
