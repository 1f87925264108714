package sim

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// restorePeers implements backup.Peers.
type restorePeers struct{ s *simulation }

func (p restorePeers) readStream(region int, request *pb.ReadStreamRequest) *pb.ReadStreamResponse {
	for deadline := p.s.now + recoveryTimeout; p.s.now < deadline; p.s.runFor(statusPollInterval) {
		response := p.s.callNode(p.s.drawServer(region), &wire.Request{Operation: wire.Operation_READ_STREAM, Stream: request})
		if response.GetStream() != nil {
			return response.GetStream()
		}
	}
	failRun("region %d did not answer {%v} within %v", region, request, recoveryTimeout)
	return nil
}

func (p restorePeers) ReadChunk(region int, request *pb.ReadStreamRequest) ([]byte, error) {
	return p.readStream(region, request).GetData(), nil
}

// FetchStream copies a stream up to its end at the first answer.
func (p restorePeers) FetchStream(archive *backup.Archive, from backup.StreamCopy) (backup.StreamEnd, error) {
	end := backup.StreamEnd{Offset: math.MaxUint64}
	err := archive.Extend(from.Shard, from.Origin, func(offset uint64) ([]byte, error) {
		if offset >= end.Offset {
			return nil, nil
		}
		response := p.readStream(from.Region, from.NewRequest(offset))
		end.Offset, end.HasStagedNetChange = min(end.Offset, response.GetEndOffset()), end.HasStagedNetChange || response.GetHasStagedNetChange()
		end.IsNetted = response.GetIsNetted()
		return response.GetData()[:min(uint64(len(response.GetData())), end.Offset-offset)], nil
	})
	return end, err
}

func requireRestoreStep(err error) {
	if err != nil {
		failRun("restore: %w", err)
	}
}

// getObjectReader returns nil if the regions have no object stores.
func (s *simulation) getObjectReader() backup.ObjectReader {
	if s.regions[0].store == nil {
		return nil
	}
	return func(region int, name string, offset, length int) ([]byte, error) {
		object, exists := s.regions[region].store.objects[name]
		if !exists {
			return nil, os.ErrNotExist
		}
		return object[min(offset, len(object)):min(offset+length, len(object))], nil
	}
}

// newRestorePlanner returns the planner of a restore of the lost regions, which has loaded their restore points. It gathers into merged.
func (s *simulation) newRestorePlanner(merged *backup.Archive, sources []*backup.Archive, lost []int, down ...int) *backup.Planner {
	planner := &backup.Planner{Regions: lost, DownRegions: down}
	for _, region := range s.listMemberRegions() {
		if !slices.Contains(planner.ListFencedRegions(), region) {
			planner.PeerRegions = append(planner.PeerRegions, region)
		}
	}
	planner.Builder = &backup.LocalBuilder{
		Gatherer: backup.Gatherer{Archive: merged, Peers: restorePeers{s}, PeerRegions: planner.PeerRegions, Sources: sources},
		Cluster:  s.cluster, ReadObject: s.getObjectReader(), OpenDisk: s.openRestoredDisk,
		OpenScratch: func() (storage.FS, error) { return memfs.New(), nil },
	}
	if s.getObjectReader() != nil {
		count, err := planner.LoadRestorePoints(s.cluster.ShardCount)
		requireRestoreStep(err)
		s.counters["sim_restore_points_used"] += uint64(count)
	}
	return planner
}

// openRestoredDisk also schedules the start of the node.
func (s *simulation) openRestoredDisk(id config.NodeID) (storage.FS, error) {
	target := s.regions[id.Region()].nodes[id.Index()]
	target.replaceDisk(memfs.New())
	target.cluster = s.cluster
	s.scheduleAfter(s.random.drawUniform(100*time.Millisecond), target.startProcess)
	return target.disk, nil
}

// openArchive returns an empty archive on the real file system.
func (s *simulation) openArchive() (archive *backup.Archive, remove func()) {
	return openArchive(s.cluster)
}

func openArchive(cluster *config.Cluster) (archive *backup.Archive, remove func()) {
	directory, err := os.MkdirTemp("", "escrowsim-")
	requireRestoreStep(err)
	archive, err = backup.Open(filepath.Join(directory, "archive"), cluster, true)
	requireRestoreStep(err)
	return archive, func() { _, _ = archive.Close(), os.RemoveAll(directory) }
}

// restoreRegion fences a region whose nodes are stopped, rebuilds it from its peers and sources, and starts it.
func (s *simulation) restoreRegion(lost int, sources []*backup.Archive) (*backup.RegionReport, []string) {
	return s.restoreWithAnswers(lost, sources, nil)
}

// restoreWithAnswers is restoreRegion with lines as the content of --record.
func (s *simulation) restoreWithAnswers(lost int, sources []*backup.Archive, lines []*pb.AnsweredWrite) (*backup.RegionReport, []string) {
	merged, remove := s.openArchive()
	defer remove()
	planner := s.newRestorePlanner(merged, sources, []int{lost})
	var record bytes.Buffer
	for _, message := range lines {
		line, err := protojson.Marshal(message)
		requireValid(err)
		record.Write(append(line, '\n'))
	}
	writes, err := replay.Parse(s.cluster, "record", &record)
	requireRestoreStep(err)
	planner.Record = replay.ListRecordedWrites(writes)
	s.gatherAndFence(planner)
	return s.rebuildRegion(planner, lost), planner.Warnings
}

// gatherAndFence gathers all that survives of the regions that planner fences.
func (s *simulation) gatherAndFence(planner *backup.Planner) {
	s.cluster = s.cluster.Clone()
	s.cluster.ClusterVersion = max(s.cluster.GetClusterVersion(), version.V7)
	stopTime := epoch.Add(s.now + s.operator.clockError)
	_, err := planner.GatherStreams()
	requireRestoreStep(err)
	next, err := planner.NewFence(s.cluster, stopTime)
	requireRestoreStep(err)
	s.cluster = next
	for _, peer := range s.nodes {
		if running := peer.process; running != nil && !peer.isGateway() {
			running.enqueueInput(func() { running.host.SetCluster(next); peer.cluster = next })
		}
	}
	for deadline := s.now + recoveryTimeout; ; {
		s.runFor(10 * statusPollInterval)
		unmetCondition, err := planner.GatherStreams()
		if requireRestoreStep(err); unmetCondition == "" {
			return
		}
		if s.counters["sim_restore_waits"]++; s.now > deadline {
			failRun("restore: %v after the fence, %s", recoveryTimeout, unmetCondition)
		}
	}
}

func (s *simulation) rebuildRegion(planner *backup.Planner, region int) *backup.RegionReport {
	s.clockMonitor.forgetListedExtensions()
	reports, err := planner.RebuildRegions(s.cluster, []int{region}, func(int) time.Time { return epoch.Add(s.now) })
	requireRestoreStep(err)
	for _, gateway := range s.regions[region].gateways {
		gateway.startProcess() // Its file lacks the restore.
	}
	return reports[0]
}
