package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// remoteBuilder implements backup.Builder with the RestoreWorker of each node.
type remoteBuilder struct {
	ctx     context.Context
	job     restoreJob
	workers map[config.NodeID]*workerClient
}

// maxListedErrors bounds the errors that a call to all workers reports.
const maxListedErrors = 10

// callWorkers calls all workers concurrently, and returns their responses in the order of restoreJob.Nodes.
func (m workerMethod[Request, Response]) callWorkers(b *remoteBuilder, request Request) ([]Response, error) {
	body, err := encodeGob(request)
	if err != nil {
		return nil, err
	}
	responses, failures := make([]Response, len(b.job.Nodes)), make([]error, len(b.job.Nodes))
	var calls sync.WaitGroup
	for index, id := range b.job.Nodes {
		calls.Go(func() { failures[index] = b.workers[id].postRequest(b.ctx, string(m), body, &responses[index]) })
	}
	calls.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > maxListedErrors {
		failures = append(failures[:maxListedErrors], fmt.Errorf("%d more nodes have failed", len(failures)-maxListedErrors))
	}
	return responses, errors.Join(failures...)
}

func runStep[Request any](b *remoteBuilder, method workerMethod[Request, empty], request Request) error {
	_, err := method.callWorkers(b, request)
	return err
}

func (b *remoteBuilder) LoadRestorePoints(regions []int) ([]backup.FoundPoint, error) {
	points, err := loadRestorePointsMethod.callWorkers(b, regions)
	return slices.Concat(points...), err
}

func (b *remoteBuilder) GatherStreams(continued cut.Vector) ([]backup.GatheredShard, error) {
	shards, err := gatherStreamsMethod.callWorkers(b, continued)
	return slices.Concat(shards...), err
}

func (b *remoteBuilder) SetFence(fence *config.Cluster) error {
	return runStep(b, setFenceMethod, encodedCluster{fence})
}

func (b *remoteBuilder) ReplayShards(plan backup.RegionPlan) error {
	return runStep(b, replayShardsMethod, plan)
}

func (b *remoteBuilder) RunRound(round int) ([]rebuild.ConflictError, error) {
	conflicts, err := runRoundMethod.callWorkers(b, round)
	return slices.Concat(conflicts...), err
}

func (b *remoteBuilder) LimitTails(limits []backup.TailLimit) ([]backup.GatheredShard, error) {
	shards, err := limitTailsMethod.callWorkers(b, limits)
	return slices.Concat(shards...), err
}

func (b *remoteBuilder) FinishShards() ([]backup.BuiltShard, error) {
	shards, err := finishShardsMethod.callWorkers(b, empty{})
	return slices.Concat(shards...), err
}

func (b *remoteBuilder) WriteDisks(shards []backup.BuiltShard) error {
	shards = slices.Clone(shards)
	for index := range shards {
		shards[index].Repairs = nil // There can be millions, and only the report needs them.
	}
	return runStep(b, writeDisksMethod, shards)
}

// checkSkippedNodes returns an error unless skippedNames are nodes of the restored regions, removed or not, that leave every group a majority.
func (r *Restore) checkSkippedNodes(skippedNames []string) error {
	for _, name := range skippedNames {
		hasNode := func(region int) bool {
			return slices.ContainsFunc(r.Cluster.Regions[region].Nodes, func(node config.Node) bool { return node.Name == name })
		}
		if !slices.ContainsFunc(r.Regions, hasNode) {
			return fmt.Errorf("--skip-node is %q, expected a node of a restored region", name)
		}
	}
	isSkipped := func(id config.NodeID) bool { return slices.Contains(skippedNames, r.Cluster.GetNode(id).Name) }
	for _, region := range r.Regions {
		for index, group := range r.Cluster.PlaceGroups(region) {
			if present := slices.DeleteFunc(slices.Clone(group[:config.ReplicaCount]), isSkipped); len(present) <= config.ReplicaCount/2 {
				return fmt.Errorf("--skip-node leaves %d replicas of group %d of %s, expected a majority; give a skipped node a new host",
					len(present), index, r.Cluster.Regions[region].Name)
			}
		}
	}
	return nil
}

// listWorkerNodes returns the nodes of the restored regions, except gateways and skippedNames.
func (r *Restore) listWorkerNodes(skippedNames []string) (nodes []config.NodeID) {
	for id, node := range r.Cluster.IterateNodes() {
		if slices.Contains(r.Regions, id.Region()) && !node.Gateway && !slices.Contains(skippedNames, node.Name) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// assignBuilders gives each shard to that of its replicas in region, among nodes, which has the fewest shards so far.
func assignBuilders(cluster *config.Cluster, region int, nodes []config.NodeID) (builders []config.NodeID) {
	shardCounts := map[config.NodeID]int{}
	placement := cluster.PlaceGroups(region)
	for shard := range cluster.ShardCount {
		group := placement[shard%(len(placement)-1)] // A committed split may lack its children.
		replicas := slices.DeleteFunc(slices.Clone(group[:config.ReplicaCount]), func(id config.NodeID) bool { return !slices.Contains(nodes, id) })
		builder := slices.MinFunc(replicas, func(a, b config.NodeID) int { return cmp.Compare(shardCounts[a], shardCounts[b]) })
		builders, shardCounts[builder] = append(builders, builder), shardCounts[builder]+1
	}
	return builders
}

// connectToWorkers merges the configurations of the workers into r.Cluster, until they name no further node. The region may have changed its
// membership while it was cut off.
func (r *Restore) connectToWorkers(ctx context.Context, skippedNames []string) (*remoteBuilder, error) {
	for {
		nodes := r.listWorkerNodes(skippedNames)
		builder := &remoteBuilder{ctx: ctx, job: restoreJob{
			ID: rand.Text(), Cluster: encodedCluster{r.Cluster}, Endpoints: r.Endpoints, Regions: r.Regions, PeerRegions: r.listPeers(),
			Nodes: nodes, UsesRestorePoints: r.ReadObject != nil,
		}}
		workers, err := builder.job.newClients("")
		if builder.workers = workers; err != nil {
			return nil, err
		}
		configurations, err := checkMethod.callWorkers(builder, empty{})
		for _, stored := range configurations {
			if stored.Cluster != nil && r.Cluster.CheckSameCluster(stored.Cluster) == nil {
				r.Cluster = r.Cluster.MergeNodeConfiguration(stored.Cluster)
			}
		}
		if r.Cluster.ComputeDigest() != builder.job.Cluster.ComputeDigest() {
			continue
		}
		if err := cmp.Or(r.checkSkippedNodes(skippedNames), err); err != nil {
			return nil, err
		}
		// The regions of one restore must get the same streams, so one node gathers a shard and builds it for each of them.
		builder.job.Builders = assignBuilders(r.Cluster, r.Regions[0], nodes)
		return builder, nil
	}
}

// StartWorkers makes Run build on the nodes. It waits for the RestoreWorker of each node except skippedNames, has them salvage their disks, and
// adds their configurations to r.Cluster. r.Endpoints needs the certificate of the authority.
func (r *Restore) StartWorkers(ctx context.Context, skippedNames []string) error {
	var builder *remoteBuilder
	err := (&Operator{logger: r.Logger}).waitUntil(ctx, func() (unmetCondition string, err error) {
		if builder, err = r.connectToWorkers(ctx, skippedNames); errors.Is(err, errNoAnswer) {
			return err.Error() + "\nStart it, or pass --skip-node", nil
		}
		return "", err
	})
	if err != nil {
		return err
	}
	r.Logger.Printf("Salvaging the disks of %d nodes", len(builder.job.Nodes))
	inventories, err := startMethod.callWorkers(builder, builder.job)
	if err != nil {
		return err
	}
	var sources []remoteSource
	for _, inventory := range inventories {
		r.Warnings = append(r.Warnings, inventory.Warnings...)
		r.Cluster, sources = r.Cluster.MergeStoredCredentials(inventory.Configuration.Cluster), append(sources, inventory.Sources...)
	}
	r.workers, r.remoteSourceCount = builder, len(sources)
	return runStep(builder, setSourcesMethod, sources)
}

// InstallDisks follows StartWorkers and Run. Each worker installs r.Cluster and its new disk, and exits.
func (r *Restore) InstallDisks() error {
	if err := runStep(r.workers, installMethod, encodedCluster{r.Cluster}); err != nil {
		return fmt.Errorf("%w\nstart each such node with the restored cluster.json and an empty data directory, "+
			"or repeat the restore if two of them share a group", err)
	}
	return nil
}
