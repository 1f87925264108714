package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// workerSession is the state of a RestoreWorker for one job.
type workerSession struct {
	*workspace
	job    *restoreJob
	mux    *http.ServeMux
	cancel context.CancelFunc
	// localSources has those of the worker, and then salvaged.
	localSources, salvaged []*backup.Archive
}

func openSession(ctx context.Context, worker *RestoreWorker, job *restoreJob) (*workerSession, error) {
	cluster := job.Cluster.Cluster
	workers, err := job.newClients(cluster.Regions[worker.Node.Region()].Name)
	if err != nil {
		return nil, err
	}
	s := &workerSession{job: job, mux: http.NewServeMux()}
	if s.workspace, err = openWorkspace(worker.getWorkDirectory(), cluster, func(node config.NodeID) bool { return node == worker.Node }); err != nil {
		return nil, err
	}
	ctx, s.cancel = context.WithCancel(ctx)
	remote, peers := remoteReader{ctx, job, workers}, newOperator(job.Endpoints, nil, worker.Logger)
	peers.adoptCluster(cluster)
	s.Archive.LocalShards = slices.DeleteFunc(s.Archive.LocalShards, func(shard int) bool { return job.Builders[shard] != worker.Node })
	s.Peers, s.PeerRegions, s.RemoteShards, s.ReadObject = restorePeers{ctx, peers}, job.PeerRegions, remote, worker.NewObjectReader(ctx, cluster)

	setSourcesMethod.registerHandler(s.mux, func(sources []remoteSource) (empty, error) {
		s.Sources = remote.openSources(sources)
		return empty{}, nil
	})
	setFenceMethod.registerHandler(s.mux, func(fence encodedCluster) (empty, error) {
		peers.adoptCluster(fence.Cluster)
		return empty{}, s.SetFence(fence.Cluster)
	})
	loadRestorePointsMethod.registerHandler(s.mux, s.LoadRestorePoints)
	gatherStreamsMethod.registerHandler(s.mux, s.GatherStreams)
	replayShardsMethod.registerHandler(s.mux, func(plan backup.RegionPlan) (empty, error) { return empty{}, s.ReplayShards(plan) })
	runRoundMethod.registerHandler(s.mux, s.RunRound)
	limitTailsMethod.registerHandler(s.mux, s.LimitTails)
	finishShardsMethod.registerHandler(s.mux, func(empty) ([]backup.BuiltShard, error) { return s.FinishShards() })
	writeDisksMethod.registerHandler(s.mux, func(shards []backup.BuiltShard) (empty, error) { return empty{}, s.WriteDisks(shards) })
	installMethod.registerHandler(s.mux, func(fence encodedCluster) (empty, error) { return empty{}, worker.installDisk(fence.Cluster) })
	readSourceMethod.registerHandler(s.mux, func(chunk sourceRange) ([]byte, error) {
		return s.localSources[chunk.Index].ReadChunk(chunk.ChunkRange)
	})
	readMessageMethod.registerHandler(s.mux, s.ReadMessage)
	readFileMethod.registerHandler(s.mux, s.ReadFile)
	return s, nil
}

// Close must follow the end of all calls.
func (s *workerSession) Close() (err error) {
	s.cancel()
	for _, source := range s.salvaged {
		err = errors.Join(err, source.Close())
	}
	return errors.Join(err, s.workspace.Close())
}

// remoteReader reads from the other workers of a job. It implements backup.ShardReader.
type remoteReader struct {
	ctx     context.Context
	job     *restoreJob
	workers map[config.NodeID]*workerClient
}

func (r remoteReader) ReadMessage(key backup.MessageKey) (rebuild.Message, error) {
	return readMessageMethod.callWorker(r.ctx, r.workers[r.job.Builders[key.Sender]], key)
}

func (r remoteReader) ReadFile(file backup.FileRange) ([]byte, error) {
	return readFileMethod.callWorker(r.ctx, r.workers[r.job.Builders[file.Shard]], file)
}

func (r remoteReader) openSources(sources []remoteSource) (archives []*backup.Archive) {
	for _, source := range sources {
		archives = append(archives, backup.NewRemoteArchive(source.Name, source.Manifest, func(chunk backup.ChunkRange) ([]byte, error) {
			return readSourceMethod.callWorker(r.ctx, r.workers[source.Node], sourceRange{source.Index, chunk})
		}))
	}
	return archives
}
