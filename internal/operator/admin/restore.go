package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage"
)

// Restore rebuilds the disks of some regions, whose nodes must be stopped.
type Restore struct {
	// Peers is a session with the other regions. It is nil if all regions are restored.
	Peers *Operator
	// Endpoints is used to check that the nodes are stopped. It may be nil if all regions are restored.
	Endpoints *client.Endpoints
	// Cluster is the newest configuration. Run replaces it with the one that fences the old disks.
	Cluster *config.Cluster
	Regions []int
	// Sources holds backups and salvaged disks.
	Sources []*backup.Archive
	// ReadObject is nil to ignore the restore points in the object stores, and replay the whole history.
	ReadObject backup.ObjectReader
	// OutputDirectory must not exist. It receives a data directory per node, cluster.json and report.json.
	OutputDirectory string
	Logger          *log.Logger
}

// RestoreReport is the content of report.json.
type RestoreReport struct {
	Regions  []*backup.RegionReport `json:"regions"`
	Warnings []string               `json:"warnings"`
}

// Run gathers the longest copy of every stream, writes the disks, and fences the regions. A fence cannot be undone, so it
// follows a complete rebuild.
func (r *Restore) Run(ctx context.Context) (_ *RestoreReport, err error) {
	if r.Peers == nil && len(r.Sources) == 0 {
		return nil, errors.New("no region survives, so at least one backup or salvaged disk is needed")
	}
	name, err := r.findRunningNode(ctx)
	if err == nil && name != "" {
		err = fmt.Errorf("node %s is running, and could confirm payments that the restore would lose; stop every node of its region", name)
	}
	if err != nil {
		return nil, err
	}
	if err := r.checkInputs(ctx); err != nil {
		return nil, err
	}
	if err := os.Mkdir(r.OutputDirectory, 0o700); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(r.OutputDirectory))
		}
	}()
	report, err := r.rebuildAndFence(ctx)
	if err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(report, "", "  ")
	if err == nil {
		err = config.WriteFile(filepath.Join(r.OutputDirectory, "report.json"), append(content, '\n'))
	}
	if err != nil {
		return nil, err
	}
	return report, r.Cluster.Save(filepath.Join(r.OutputDirectory, "cluster.json"))
}

func (r *Restore) listPeers() (peers []int) {
	for region := range r.Cluster.Regions {
		if !slices.Contains(r.Regions, region) {
			peers = append(peers, region)
		}
	}
	return peers
}

func (r *Restore) rebuildAndFence(ctx context.Context) (_ *RestoreReport, err error) {
	stopTime := time.Now()
	// A closed region and replays need version.V4. checkInputs has found that the surviving nodes support it.
	r.Cluster = r.Cluster.Clone()
	r.Cluster.ClusterVersion = max(r.Cluster.GetClusterVersion(), version.V4)
	merged, err := backup.Open(filepath.Join(r.OutputDirectory, ".streams"), r.Cluster, true)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, merged.Close(), os.RemoveAll(merged.Directory)) }()
	gatherer := &backup.Gatherer{Archive: merged, Peers: restorePeers{ctx, r.Peers}, PeerRegions: r.listPeers(), Sources: r.Sources}
	if merged.WorkerCount = runtime.GOMAXPROCS(0); r.ReadObject != nil {
		count, err := gatherer.LoadRestorePoints(r.Cluster, r.Regions, r.ReadObject)
		if err != nil {
			return nil, fmt.Errorf("%w; if that store is lost, pass --full-history", err)
		}
		r.Logger.Printf("%d of %d shards start from a restore point", count, len(r.Regions)*r.Cluster.ShardCount)
	}
	r.Logger.Printf("Gathering the history from %d regions and %d archives", len(gatherer.PeerRegions), len(r.Sources))
	if _, err := gatherer.GatherStreams(); err != nil {
		return nil, err
	}
	next := gatherer.NewFence(r.Cluster, r.Regions, stopTime)
	if err := next.Validate(); err != nil {
		return nil, err
	}
	r.Cluster = next
	report, err := r.rebuildRegions(gatherer)
	if err != nil && r.ReadObject != nil {
		return nil, fmt.Errorf("%w; --full-history restores without the object stores", err)
	} else if err != nil || r.Peers == nil {
		return report, err
	}

	r.Logger.Printf("Fencing the old disks with configuration version %d", next.Version)
	if err := r.Peers.Apply(ctx, next); err != nil {
		return nil, err
	}
	rebuiltEnds := r.listStreamEnds(merged)
	if err := r.Peers.waitUntil(ctx, gatherer.GatherStreams); err != nil || slices.Equal(rebuiltEnds, r.listStreamEnds(merged)) {
		return report, err
	}
	r.Logger.Printf("The other regions received more records before the fence")
	return r.rebuildRegions(gatherer)
}

// listStreamEnds returns the ends of the restored regions' streams.
func (r *Restore) listStreamEnds(merged *backup.Archive) (ends []stream.Cursor) {
	for _, shard := range merged.Shards {
		for _, region := range r.Regions {
			ends = append(ends, shard.Streams[region].End)
		}
	}
	return ends
}

func (r *Restore) rebuildRegions(gatherer *backup.Gatherer) (*RestoreReport, error) {
	// A nil slice would be encoded as null.
	report, scratchDirectory := &RestoreReport{Warnings: append([]string{}, gatherer.Warnings...)}, filepath.Join(r.OutputDirectory, ".scratch")
	for _, region := range r.Regions {
		r.Logger.Printf("Rebuilding %s, with %d bytes of history", r.Cluster.Regions[region].Name, gatherer.Archive.GetSize())
		regionReport, err := r.rebuildRegion(gatherer, region, scratchDirectory)
		if err := errors.Join(err, os.RemoveAll(scratchDirectory)); err != nil {
			return nil, err
		}
		report.Regions = append(report.Regions, regionReport)
	}
	return report, nil
}

// rebuildRegion replaces the data directories of an earlier call.
func (r *Restore) rebuildRegion(gatherer *backup.Gatherer, region int, scratchDirectory string) (_ *backup.RegionReport, err error) {
	var disks []*storage.OSFS
	defer func() {
		for _, disk := range disks {
			err = errors.Join(err, disk.Close())
		}
	}()
	openDirectory := func(path string) (storage.FS, error) {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
		disk, err := storage.NewOSFS(path)
		if err == nil {
			disks = append(disks, disk)
		}
		return disk, err
	}
	scratch, err := openDirectory(scratchDirectory)
	if err != nil {
		return nil, err
	}
	resumeTimestamp := gatherer.GetResumeTimestamp(r.Cluster, region)
	return gatherer.Archive.Rebuild(r.Cluster, region, resumeTimestamp, time.Now(), scratch, func(node config.NodeID) (storage.FS, error) {
		return openDirectory(filepath.Join(r.OutputDirectory, r.Cluster.GetNode(node).Name))
	})
}
