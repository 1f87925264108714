package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

// restoreVersion is the cluster version that the replay after a restore needs.
const restoreVersion = version.V7

// Restore rebuilds the disks of some regions, whose nodes must be stopped.
type Restore struct {
	// Peers is a session with the other regions. It is nil if all regions are restored.
	Peers *Operator
	// Endpoints is used to check that the nodes are stopped. It may be nil if all regions are restored.
	Endpoints *client.Endpoints
	// Cluster is the newest configuration. Run replaces it with the one that fences the old disks.
	Cluster *config.Cluster
	// Regions are rebuilt. DownRegions are only fenced, and need a restore of their own later.
	Regions, DownRegions []int
	// Sources holds backups and salvaged disks.
	Sources []*backup.Archive
	// ReadObject is nil to ignore the restore points in the object stores, and replay the whole history.
	ReadObject backup.ObjectReader
	// OutputDirectory must not exist. It receives cluster.json, report.json and, without StartWorkers, a data directory per node.
	OutputDirectory string
	Logger          *log.Logger

	// Planner has the options AcceptsFailedChecks and Answers. Run sets the rest.
	Planner backup.Planner
	// Warnings says what the salvages have lost. The report repeats it.
	Warnings []string

	// workers is nil without StartWorkers.
	workers           *remoteBuilder
	remoteSourceCount int
}

// RestoreReport is the content of report.json.
type RestoreReport struct {
	Regions  []*backup.RegionReport `json:"regions"`
	Warnings []string               `json:"warnings"`
}

// Run gathers the longest copy of every stream, writes the disks, and fences the regions. A fence cannot be undone, so it
// follows a complete rebuild.
func (r *Restore) Run(ctx context.Context) (_ *RestoreReport, err error) {
	if r.Peers == nil && len(r.Sources)+r.remoteSourceCount == 0 {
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
	if err := r.checkPeersHearNothing(ctx); err != nil {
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
	for _, region := range r.Cluster.ListMemberRegions() {
		if !slices.Contains(r.Regions, region) && !slices.Contains(r.DownRegions, region) {
			peers = append(peers, region)
		}
	}
	return peers
}

func (r *Restore) rebuildAndFence(ctx context.Context) (_ *RestoreReport, err error) {
	stopTime := time.Now()
	// checkInputs has found that the surviving nodes support restoreVersion.
	r.Cluster = r.Cluster.Clone()
	r.Cluster.ClusterVersion = max(r.Cluster.GetClusterVersion(), restoreVersion)
	if r.workers != nil {
		return r.runBuilder(ctx, r.workers, stopTime)
	}
	local, err := openWorkspace(r.OutputDirectory, r.Cluster, func(config.NodeID) bool { return true })
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	local.Peers, local.PeerRegions, local.Sources, local.ReadObject = restorePeers{ctx, r.Peers}, r.listPeers(), r.Sources, r.ReadObject
	return r.runBuilder(ctx, local, stopTime)
}

// formatLostStoreAdvice says how to restore without the store of one region, and keep the restore points of the others.
func (r *Restore) formatLostStoreAdvice() string {
	if len(r.Regions) == 1 {
		return "pass --full-history"
	}
	return fmt.Sprintf("give its region an empty one with the directory %s/REGION/confirmed-by-operator, or in S3 with the object %[1]s/REGION/probe. "+
		"That keeps the writes that only the other regions' stores have", r.Cluster.ID)
}

func (r *Restore) runBuilder(ctx context.Context, builder backup.Builder, stopTime time.Time) (*RestoreReport, error) {
	planner := &r.Planner
	planner.Builder, planner.Regions, planner.DownRegions, planner.PeerRegions = builder, r.Regions, r.DownRegions, r.listPeers()
	if r.ReadObject != nil {
		count, err := planner.LoadRestorePoints(r.Cluster.ShardCount)
		if errors.Is(err, history.ErrRegionAdded) {
			return nil, fmt.Errorf("%w; pass a cluster.json from after that addition as --config", err)
		} else if err != nil {
			return nil, fmt.Errorf("%w; the restoring machines need the store of every restored region. Only if that store is lost, %s", err, r.formatLostStoreAdvice())
		}
		r.Logger.Printf("%d of %d shards start from a restore point", count, len(r.Regions)*r.Cluster.ShardCount)
	}
	r.Logger.Printf("Gathering the history from %d regions and %d backups or disks", len(planner.PeerRegions), len(r.Sources)+r.remoteSourceCount)
	if _, err := planner.GatherStreams(); r.ReadObject != nil && errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w; if the store has lost that object, --full-history restores without the stores and the writes that only they have", err)
	} else if err != nil {
		return nil, err
	}
	next, err := planner.NewFence(r.Cluster, stopTime)
	if err != nil {
		return nil, err
	}
	r.Cluster = next
	report, err := r.rebuildRegions(planner)
	if planner.RecordKeptOffsets(next); err != nil && r.ReadObject != nil && !errors.Is(err, errNoAnswer) && !errors.Is(err, backup.ErrCheckFailed) {
		return nil, fmt.Errorf("%w; --full-history restores without the object stores", err)
	} else if err != nil || r.Peers == nil {
		return report, err
	}

	r.Logger.Printf("Fencing the old disks with configuration version %d", next.Version)
	if err := r.Peers.applyFence(ctx, next, planner.PeerRegions); err != nil {
		return nil, err
	}
	rebuiltBounds := planner.ListStreamBounds()
	err = r.Peers.waitUntil(ctx, func() (string, error) {
		unmetCondition, err := planner.GatherStreams()
		return unmetCondition, cmp.Or(r.Peers.checkNoCommitSince(ctx, next), err)
	})
	if err != nil || slices.Equal(rebuiltBounds, planner.ListStreamBounds()) {
		return report, err
	}
	r.Logger.Printf("The other regions received more records before the fence")
	return r.rebuildRegions(planner)
}

// rebuildRegions replaces the disks of an earlier call.
func (r *Restore) rebuildRegions(planner *backup.Planner) (*RestoreReport, error) {
	reports, err := planner.RebuildRegions(r.Cluster, r.Regions, func(region int) time.Time {
		r.Logger.Printf("Rebuilding %s, with %d bytes of history", r.Cluster.Regions[region].Name, planner.Gathered.GetSize())
		return time.Now()
	})
	switch {
	case errors.Is(err, backup.ErrInconsistent):
		return nil, fmt.Errorf("%w; repeat the restore without the backup or disk that has those records", err)
	case errors.Is(err, backup.ErrCheckFailed):
		return nil, fmt.Errorf("%w; try other backups and disks, or pass --accept-failed-checks if none helps", err)
	case err != nil:
		return nil, err
	}
	// A nil slice would be encoded as null.
	return &RestoreReport{Regions: reports, Warnings: append([]string{}, slices.Concat(r.Warnings, planner.Warnings)...)}, nil
}
