package backup

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/replica"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// RegionReport says what a rebuilt region may have lost, and what was added to it.
type RegionReport struct {
	Region string `json:"region"`
	// CompleteUntil is the time up to which every write of the region survives.
	CompleteUntil time.Time `json:"complete_until"`
	// ShardsCompleteUntil is, by shard, the time up to which the writes that it decided survive. Later ones are lost,
	// unless Repairs lists them.
	ShardsCompleteUntil []time.Time     `json:"shards_complete_until"`
	Repairs             []ledger.Repair `json:"repairs"`
	// SummarizedPeriods precede CompleteUntil.
	SummarizedPeriods []SummarizedPeriod `json:"summarized_periods"`
}

// SummarizedPeriod is a period whose writes on one shard are in effect, but have no IDs until they are replayed.
type SummarizedPeriod struct {
	Shard int       `json:"shard"`
	After time.Time `json:"after"`
	Until time.Time `json:"until"`
}

// Rebuild writes the disk of every node of a region, whose restore cluster must already record. It builds the shards
// in scratch, which must be empty, and copies them to the empty disks that openDisk returns. Later writes are dated after
// resumeTimestamp. restoreTime is the present.
func (a *Archive) Rebuild(cluster *config.Cluster, region int, resumeTimestamp cut.Timestamp, restoreTime time.Time, scratch storage.FS,
	openDisk func(node config.NodeID) (storage.FS, error),
) (*RegionReport, error) {
	report, checkpoints, err := a.buildShards(cluster, region, resumeTimestamp, restoreTime, scratch)
	if err != nil {
		return nil, fmt.Errorf("rebuild region %s: %w", cluster.Regions[region].Name, err)
	}
	placement := cluster.PlaceGroups(region)
	for id, node := range cluster.IterateNodes() {
		if id.Region() != region {
			continue
		}
		disk, err := openDisk(id)
		for shard := range cluster.ShardCount {
			if err == nil && slices.Contains(placement[shard][:config.ReplicaCount], id) {
				err = copyFiles(disk, scratch, fmt.Sprintf("%s%d.", ledger.FilePrefix, shard))
			}
		}
		if err == nil {
			err = replica.FormatWithCheckpoints(disk, cluster, id, checkpoints)
		}
		if err != nil {
			return nil, fmt.Errorf("write the disk of %s: %w", node.Name, err)
		}
	}
	return report, nil
}

func (a *Archive) buildShards(cluster *config.Cluster, region int, resumeTimestamp cut.Timestamp, restoreTime time.Time, scratch storage.FS,
) (*RegionReport, []replica.Checkpoint, error) {
	scheduler, settings := new(storage.InlineScheduler), cluster.Regions[region]
	rebuilder := &ledger.Rebuilder{
		Floor: a.GetOldestMarker(region), RegionName: settings.Name, NamePrefix: fmt.Sprintf("restore-%d", settings.Restore.Count),
	}
	report := &RegionReport{Region: settings.Name, CompleteUntil: convertTimestamp(rebuilder.Floor.Vector[region])}
	for shard := range a.Shards {
		opened, err := ledger.Open(ledger.Options{
			Region: region, RegionCount: len(cluster.Regions), Shard: shard, ShardCount: len(a.Shards), FS: scratch, Scheduler: scheduler,
		}, nil, nil)
		if err == nil && cluster.GetClusterVersion() >= version.V4 {
			opened.EnableReplay(restoreTime)
		}
		rebuilder.Shards = append(rebuilder.Shards, opened)
		for step := 1; err == nil && step <= len(cluster.Regions); step++ {
			origin := (region + step) % len(cluster.Regions)
			err = a.VisitRecords(shard, origin, func(records []byte) error {
				return errors.Join(rebuilder.ReplayRecords(shard, origin, records), scheduler.RunAll())
			})
		}
		if err != nil {
			return nil, nil, err
		}
		own := a.Shards[shard].Streams[region]
		report.ShardsCompleteUntil = append(report.ShardsCompleteUntil, convertTimestamp(max(own.Latest, own.Marker.Vector[region])))
	}
	repairs, err := rebuilder.Repair()
	if err != nil {
		return nil, nil, err
	}
	// A nil slice would be encoded as null.
	report.Repairs, report.SummarizedPeriods = append([]ledger.Repair{}, repairs...), []SummarizedPeriod{}
	for _, period := range rebuilder.SummarizedPeriods {
		report.SummarizedPeriods = append(report.SummarizedPeriods,
			SummarizedPeriod{Shard: period.Shard, After: convertTimestamp(period.After), Until: convertTimestamp(period.Until)})
	}

	rebuilder.RaiseClocks(resumeTimestamp)
	checkpoints := make([]replica.Checkpoint, len(a.Shards)+1)
	for shard, built := range rebuilder.Shards {
		checkpoints[shard].State = built.EncodeState()
		built.SyncFiles(func(files []byte, release func()) {
			checkpoints[shard].Files = files
			release()
		})
	}
	checkpoints[len(a.Shards)].State = wire.Marshal(&wire.CoordinatorState{
		Cuts: []*wire.Cut{rebuilder.GetLastCut().Encode(len(cluster.Regions))},
	})
	return report, checkpoints, scheduler.RunAll()
}

func convertTimestamp(timestamp cut.Timestamp) time.Time { return time.Unix(0, int64(timestamp)).UTC() }

func copyFiles(target, source storage.FS, prefix string) error {
	names, err := source.List()
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, prefix) {
			err = copyFile(target, source, name)
		}
	}
	return errors.Join(err, target.SyncDirectory())
}

func copyFile(target, source storage.FS, name string) (err error) {
	input, err := source.Open(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close()) }()
	size, err := input.Size()
	if err != nil {
		return err
	}
	output, err := target.Create(name)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(io.NewOffsetWriter(output, 0), io.NewSectionReader(input, 0, size), make([]byte, chunkSize))
	return errors.Join(err, output.Sync(), output.Close())
}
