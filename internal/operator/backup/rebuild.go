package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// RegionReport says what a rebuilt region may have lost, and what was added to it.
type RegionReport struct {
	Region string `json:"region"`
	// CompleteUntil is the time up to which every write of the region survives.
	CompleteUntil time.Time `json:"complete_until"`
	// ShardsCompleteUntil is, by shard, the time up to which the writes that it decided survive. Later ones are lost,
	// unless Repairs lists them.
	ShardsCompleteUntil []time.Time      `json:"shards_complete_until"`
	Repairs             []rebuild.Repair `json:"repairs"`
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
	shards := make([]builtShard, len(a.Shards))
	report, checkpoints, err := a.buildShards(cluster, region, resumeTimestamp, restoreTime, scratch, shards)
	if err != nil {
		return nil, fmt.Errorf("rebuild region %s: %w", cluster.Regions[region].Name, err)
	}
	placement := cluster.PlaceGroups(region)
	for id, node := range cluster.IterateNodes() {
		if id.Region() != region {
			continue
		}
		disk, err := openDisk(id)
		if err == nil {
			err = a.forEachShard(func(shard int) error {
				if !slices.Contains(placement[shard][:config.ReplicaCount], id) {
					return nil
				}
				return copyFiles(disk, scratch, shards[shard].ledger)
			})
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

// builtShard is the part of a rebuild that one goroutine can work on.
type builtShard struct {
	ledger    *ledger.Ledger
	scheduler storage.InlineScheduler
	rebuilder rebuild.Rebuilder
}

// replayShard opens built.ledger at its restore point, if it has one, and replays the later history.
func (a *Archive) replayShard(built *builtShard, options ledger.Options, enableReplay func(opened *ledger.Ledger)) (err error) {
	shard, point := options.Shard, a.getRestorePoint(options.Shard, options.Region)
	if options.Scheduler = &built.scheduler; point != nil {
		options.Archive = point.GetArchive()
	}
	if built.ledger, err = ledger.Open(options, nil, nil); err == nil && point != nil {
		err = point.CopyTo(built.ledger, &built.scheduler)
	}
	if err != nil {
		return err
	}
	built.rebuilder.Shards[shard] = built.ledger
	enableReplay(built.ledger)
	if err = built.ledger.Files.FinishCatchUp(&built.scheduler); err == nil && point != nil {
		err = built.rebuilder.Resume(shard, point)
	}
	for step := 1; err == nil && step <= options.RegionCount; step++ {
		var prefix history.StreamSummary
		origin := (options.Region + step) % options.RegionCount
		if point != nil {
			prefix = point.GetStreamSummary(origin)
		}
		err = a.visitRecordsAfter(shard, origin, prefix, func(records []byte) error {
			return errors.Join(built.rebuilder.ReplayRecords(shard, origin, records), built.scheduler.RunAll())
		})
	}
	return err
}

func (a *Archive) buildShards(cluster *config.Cluster, region int, resumeTimestamp cut.Timestamp, restoreTime time.Time, scratch storage.FS,
	shards []builtShard,
) (*RegionReport, []replica.Checkpoint, error) {
	settings := cluster.Regions[region]
	rebuilder := &rebuild.Rebuilder{
		Shards: make([]*ledger.Ledger, len(shards)), Floor: a.GetOldestMarker(region),
		RegionName: settings.Name, NamePrefix: fmt.Sprintf("restore-%d", settings.Restore.Count),
	}
	err := a.forEachShard(func(shard int) error {
		options := newLedgerOptions(cluster, region, shard)
		options.FS, options.ImageArrivals, shards[shard].rebuilder = scratch, 1, *rebuilder
		return a.replayShard(&shards[shard], options, func(opened *ledger.Ledger) {
			if cluster.GetClusterVersion() >= version.V4 {
				opened.Restores.EnableReplay(restoreTime)
			}
		})
	})
	if err != nil {
		return nil, nil, err
	}
	report := &RegionReport{Region: settings.Name, CompleteUntil: convertTimestamp(rebuilder.Floor.Vector[region])}
	for shard := range shards {
		rebuilder.Merge(&shards[shard].rebuilder)
		own := a.Shards[shard].Streams[region]
		report.ShardsCompleteUntil = append(report.ShardsCompleteUntil, convertTimestamp(max(own.Latest, own.Marker.Vector[region])))
	}
	repairs, err := rebuilder.Repair()
	if err != nil {
		return nil, nil, err
	}
	// A nil slice would be encoded as null.
	report.Repairs, report.SummarizedPeriods = append([]rebuild.Repair{}, repairs...), []SummarizedPeriod{}
	for _, period := range rebuilder.SummarizedPeriods {
		report.SummarizedPeriods = append(report.SummarizedPeriods,
			SummarizedPeriod{Shard: period.Shard, After: convertTimestamp(period.After), Until: convertTimestamp(period.Until)})
	}

	rebuilder.RaiseClocks(resumeTimestamp)
	checkpoints := make([]replica.Checkpoint, len(a.Shards)+1)
	err = a.forEachShard(func(shard int) error {
		built := &shards[shard]
		if err := cmp.Or(built.scheduler.RunAll(), built.ledger.Files.FinishImage(&built.scheduler)); err != nil {
			return err
		}
		checkpoints[shard].State = built.ledger.EncodeState()
		built.ledger.Files.SyncFiles(func(files []byte, release func()) {
			checkpoints[shard].Files = files
			release()
		})
		return built.scheduler.RunAll()
	})
	checkpoints[len(a.Shards)].State = wire.Marshal(&wire.CoordinatorState{
		Cuts: []*wire.Cut{rebuilder.GetLastCut().Encode(len(cluster.Regions))},
	})
	return report, checkpoints, err
}

func convertTimestamp(timestamp cut.Timestamp) time.Time { return time.Unix(0, int64(timestamp)).UTC() }

// copyFiles leaves a hole in place of deleted history.
func copyFiles(target, source storage.FS, shard *ledger.Ledger) error {
	names, err := source.List()
	for _, name := range names {
		if index, _, isShardFile := checkpoint.ParseFileName(name); err == nil && isShardFile && index == shard.GetShard() {
			var start int64
			if log := shard.History.FindHistoryLog(name); log != nil {
				start = log.GetFileStart()
			}
			err = copyFile(target, source, name, start)
		}
	}
	return errors.Join(err, target.SyncDirectory())
}

func copyFile(target, source storage.FS, name string, start int64) (err error) {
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
	_, err = io.CopyBuffer(io.NewOffsetWriter(output, start), io.NewSectionReader(input, start, max(0, size-start)), make([]byte, chunkSize))
	return errors.Join(err, output.Sync(), output.Close())
}
