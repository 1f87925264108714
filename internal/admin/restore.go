package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"

	"woodhaven.example/escrowdb/internal/backup"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/storage"
)

// Restore rebuilds the disks of some regions, whose nodes should be stopped.
type Restore struct {
	// Peers is a session with the other regions. It is nil if all regions are restored.
	Peers *Operator
	// Cluster is the newest configuration. Run replaces it with the one that fences the old disks.
	Cluster *config.Cluster
	Regions []int
	// Sources holds backups and salvaged disks.
	Sources []*backup.Archive
	// OutputDirectory must not exist. It receives a data directory per node, cluster.json and report.json.
	OutputDirectory string
	Logger          *log.Logger
}

// RestoreReport is the content of report.json.
type RestoreReport struct {
	Regions  []*backup.RegionReport `json:"regions"`
	Warnings []string               `json:"warnings"`
}

// Run fences the regions, gathers the longest copy of every stream, and writes the disks.
func (r *Restore) Run(ctx context.Context) (_ *RestoreReport, err error) {
	if r.Peers == nil && len(r.Sources) == 0 {
		return nil, errors.New("no region survives, so at least one backup or salvaged disk is needed")
	}
	for _, source := range r.Sources {
		if err := source.Verify(); err != nil {
			return nil, err
		}
	}
	if err := os.Mkdir(r.OutputDirectory, 0o700); err != nil {
		return nil, err
	}
	scratchDirectory := filepath.Join(r.OutputDirectory, ".scratch")
	defer func() { err = errors.Join(err, os.RemoveAll(scratchDirectory)) }()
	merged, err := backup.Open(filepath.Join(scratchDirectory, ".streams"), r.Cluster, true)
	if err != nil {
		return nil, err
	}
	defer merged.Close()
	if err := r.fenceRegions(ctx); err != nil {
		return nil, err
	}
	warnings, err := r.gatherStreams(ctx, merged)
	if err != nil {
		return nil, err
	}
	// A nil slice would be encoded as null.
	report := &RestoreReport{Warnings: append([]string{}, warnings...)}
	for _, region := range r.Regions {
		r.Logger.Printf("Rebuilding %s from %d bytes of history", r.Cluster.Regions[region].Name, merged.GetSize())
		regionReport, err := r.rebuildRegion(merged, region, filepath.Join(scratchDirectory, r.Cluster.Regions[region].Name))
		if err != nil {
			return nil, err
		}
		report.Regions = append(report.Regions, regionReport)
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

// fenceRegions first checks that every shard of every peer answers, since a fence cannot be undone.
func (r *Restore) fenceRegions(ctx context.Context) error {
	next := r.Cluster.NewSuccessor()
	for _, region := range r.Regions {
		next.MarkRestored(region)
	}
	if err := next.Validate(); err != nil {
		return err
	}
	if r.Cluster = next; r.Peers == nil {
		return nil
	}
	for _, peer := range r.listPeers() {
		err := r.Peers.waitUntil(ctx, func() (string, error) {
			for _, status := range r.Peers.FetchStatuses(ctx, peer) {
				if status.GetReady() {
					return "", nil
				}
			}
			return fmt.Sprintf("region %s is not ready, and may hold records that the restore must not reuse", next.Regions[peer].Name), nil
		})
		if err != nil {
			return err
		}
	}
	r.Logger.Printf("Fencing the old disks with configuration version %d", next.Version)
	return r.Peers.Apply(ctx, next)
}

func (r *Restore) gatherStreams(ctx context.Context, merged *backup.Archive) (warnings []string, err error) {
	if r.Peers == nil && len(r.Sources) == 1 && r.Sources[0].Cut != nil {
		return nil, merged.TrimFrom(r.Sources[0])
	}
	// Each peer may have adopted a different part of a lost stream, so all are asked, and they come before the archives.
	type streamKey struct{ shard, origin int }
	endOffsets := map[streamKey]uint64{}
	err = merged.ForEachStream(func(shard, origin int) error {
		for _, peer := range r.listPeers() {
			if peer == origin || slices.Contains(r.Regions, origin) {
				endOffset, err := r.Peers.fetchStream(ctx, merged, peer, shard, origin)
				if err != nil {
					return err
				}
				endOffsets[streamKey{shard, origin}] = max(endOffsets[streamKey{shard, origin}], endOffset)
			}
		}
		if r.Peers != nil && origin == len(r.Cluster.Regions)-1 {
			r.Logger.Printf("[%d/%d] Fetched %d bytes from the other regions", shard+1, len(merged.Shards), merged.GetSize())
		}
		return nil
	})
	if err == nil {
		warnings, err = merged.Merge(r.Sources)
	}
	if err != nil {
		return nil, err
	}
	return warnings, merged.ForEachStream(func(shard, origin int) error {
		if length, endOffset := merged.Shards[shard].Streams[origin].End.Offset, endOffsets[streamKey{shard, origin}]; length < endOffset {
			return fmt.Errorf("shard %d: a peer has received origin %s up to offset %d as a net change, but the history after offset %d is in no source",
				shard, r.Cluster.Regions[origin].Name, endOffset, length)
		}
		return nil
	})
}

func (r *Restore) rebuildRegion(merged *backup.Archive, region int, scratchDirectory string) (_ *backup.RegionReport, err error) {
	var disks []*storage.OSFS
	defer func() {
		for _, disk := range disks {
			err = errors.Join(err, disk.Close())
		}
	}()
	openDirectory := func(path string) (storage.FS, error) {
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
	return merged.Rebuild(r.Cluster, region, scratch, func(node config.NodeID) (storage.FS, error) {
		return openDirectory(filepath.Join(r.OutputDirectory, r.Cluster.GetNode(node).Name))
	})
}
