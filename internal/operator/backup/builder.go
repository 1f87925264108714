package backup

import (
	"cmp"
	"errors"
	"fmt"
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

// RegionPlan is what the shards of a region must agree on before their replay.
type RegionPlan struct {
	Region  int
	Purpose ReplayPurpose
	// Floor, PeerFloors, Coverage and HoldFloor are those of rebuild.Rebuilder.
	Floor                cut.Cut
	PeerFloors, Coverage cut.Vector
	HoldFloor            cut.Timestamp
	// Later writes are dated after ResumeTimestamp. It is 0 if no peer can confirm the end of the lost period.
	ResumeTimestamp cut.Timestamp
	RestoreTime     time.Time
}

// BuiltShard describes a shard whose files are complete.
type BuiltShard struct {
	Shard             int
	Checkpoint        replica.Checkpoint
	Files             []FileRange
	LastCut           cut.Cut
	Repairs           []rebuild.Repair
	SummarizedPeriods []rebuild.SummarizedPeriod
	UncommittedWrites []rebuild.TailPosting
	// Shares has the region's share of each account of the shard that UncommittedWrites or Repairs change.
	Shares map[string]int64
	Check  rebuild.ShardCheck
}

// FileRange is a part of a file of a BuiltShard. Deleted history is a hole before Start.
type FileRange struct {
	Shard      int
	Name       string
	Start, End int64
}

// MessageKey names the message of a round of the repair between two shards.
type MessageKey struct{ Round, Sender, Receiver int }

// ShardReader reads the results of a step that all builders have finished. Calls may be concurrent, also with the next step.
type ShardReader interface {
	ReadMessage(key MessageKey) (rebuild.Message, error)
	ReadFile(file FileRange) ([]byte, error)
}

// LocalBuilder implements Builder and ShardReader for the shards of Archive.LocalShards.
type LocalBuilder struct {
	Gatherer
	// Cluster must not record the restore before SetFence.
	Cluster *config.Cluster
	// ReadObject is needed only by LoadRestorePoints.
	ReadObject ObjectReader
	// RemoteShards reads from the builders of the other shards, if there are any.
	RemoteShards ShardReader
	// OpenScratch returns an empty directory in which to build the shards.
	OpenScratch func() (storage.FS, error)
	// OpenDisk returns an empty directory for node, or nil if this builder does not write that disk.
	OpenDisk func(node config.NodeID) (storage.FS, error)

	plan    RegionPlan
	scratch storage.FS
	// replays is indexed by shard.
	replays []shardReplay
	// extensions is indexed by shard and region, and outlasts a replay.
	extensions [][config.MaxRegions]regionExtension
}

// shardReplay is the part of a rebuild that one goroutine can work on.
type shardReplay struct {
	rebuild.Rebuilder
	options   ledger.Options
	scheduler storage.InlineScheduler
	outboxes  [rebuild.RoundCount][]rebuild.Message
}

// LoadRestorePoints implements Builder.
func (b *LocalBuilder) LoadRestorePoints(regions []int) ([]FoundPoint, error) {
	return b.StartAtRestorePoints(b.Cluster, regions, b.ReadObject)
}

// GatherStreams implements Builder.
func (b *LocalBuilder) GatherStreams(continued cut.Vector) ([]GatheredShard, error) {
	if b.shards == nil {
		if err := b.loadLineages(b.Cluster); err != nil {
			return nil, err
		}
	}
	for origin := range b.lineages {
		b.lineages[origin].observeTimestamp(continued[origin], config.MaxRestoreCount)
	}
	shareResumptions(b.lineages)
	return b.Gatherer.GatherStreams()
}

// SetFence implements Builder.
func (b *LocalBuilder) SetFence(fence *config.Cluster) error {
	b.Cluster = fence
	return nil
}

// ReplayShards implements Builder.
func (b *LocalBuilder) ReplayShards(plan RegionPlan) (err error) {
	b.plan, b.replays = plan, make([]shardReplay, b.Cluster.ShardCount)
	if b.extensions == nil {
		b.extensions = make([][config.MaxRegions]regionExtension, b.Cluster.ShardCount)
	}
	if b.scratch, err = b.OpenScratch(); err != nil {
		return err
	}
	return b.Archive.forEachShard(b.replayShard)
}

// replayShard opens a ledger at the shard's restore point, if it has one, and replays the later history.
func (b *LocalBuilder) replayShard(shard int) error {
	replay, point := &b.replays[shard], b.Archive.getRestorePoint(shard, b.plan.Region)
	settings, options := b.Cluster.Regions[b.plan.Region], ledger.NewOptions(b.Cluster, b.plan.Region, shard)
	if options.FS, options.Scheduler, options.ImageArrivals = b.scratch, &replay.scheduler, 1; point != nil {
		options.Archive = point.GetArchive()
	}
	replay.options = options
	opened, err := ledger.Open(options, nil, nil)
	if err == nil && point != nil {
		err = point.CopyTo(opened, &replay.scheduler)
	}
	if err == nil && b.Cluster.GetClusterVersion() >= version.V6 {
		err = opened.RaiseLayout(options.GetLayout())
	}
	if err != nil {
		return err
	}
	replay.Rebuilder = rebuild.Rebuilder{
		Ledger: opened, ShardCount: options.ShardCount, Floor: b.plan.Floor, PeerFloors: b.plan.PeerFloors, HoldFloor: b.plan.HoldFloor,
		Cluster: b.Cluster, RunFileSteps: replay.scheduler.RunAll, NamePrefix: fmt.Sprintf("restore-%d", settings.Restore.Count),
		CommittedTimestamp: b.describeShard(shard).Committed[b.plan.Region].GetLastTimestamp(b.plan.Region),
	}
	opened.Restores.EnableReplay(b.plan.RestoreTime)
	for _, start := range b.shards[shard].ReplacementStarts {
		if start.Origin == b.plan.Region && start.DigestPosting != nil {
			replay.DigestPostings = append(replay.DigestPostings, start.DigestPosting)
		}
	}
	b.prepareExtendedReplay(shard)
	if err = opened.Files.FinishCatchUp(&replay.scheduler); err == nil && point != nil {
		err = replay.Resume(point)
	}
	for step := 1; err == nil && step <= options.RegionCount; step++ {
		var prefix history.StreamSummary
		origin := (options.Region + step) % options.RegionCount
		if point != nil {
			prefix = point.GetStreamSummary(origin)
		}
		err = b.Archive.visitRecordsAfter(shard, origin, prefix, func(records []byte) error {
			return errors.Join(replay.ReplayRecords(origin, records), replay.scheduler.RunAll())
		})
		if err == nil {
			err = b.finishStream(shard, origin)
		}
	}
	opened.Restores.DatePeriods(&settings.Restore)
	return err
}

func (b *LocalBuilder) getReader(shard int) ShardReader {
	if slices.Contains(b.Archive.LocalShards, shard) {
		return b
	}
	return b.RemoteShards
}

// RunRound implements Builder.
func (b *LocalBuilder) RunRound(round int) ([]rebuild.ConflictError, error) {
	conflicts, err := mapShards(b.Archive, func(shard int) (_ []rebuild.ConflictError, err error) {
		replay, inbox := &b.replays[shard], make([]rebuild.Message, len(b.replays))
		// Every shard has read the messages before those of the previous round.
		clear(replay.outboxes[:max(0, round-1)])
		for sender := 0; round > 0 && sender < len(inbox); sender++ {
			if inbox[sender], err = b.getReader(sender).ReadMessage(MessageKey{Round: round - 1, Sender: sender, Receiver: shard}); err != nil {
				return nil, err
			}
		}
		replay.outboxes[round], err = replay.RunRound(round, inbox)
		if conflict := (*rebuild.ConflictError)(nil); errors.As(err, &conflict) {
			return []rebuild.ConflictError{*conflict}, nil
		}
		if err == nil && round == rebuild.ClosingRound {
			err = b.recordExtension(shard)
		}
		return nil, err
	})
	return slices.Concat(conflicts...), err
}

// ReadMessage implements ShardReader.
func (b *LocalBuilder) ReadMessage(key MessageKey) (rebuild.Message, error) {
	return b.replays[key.Sender].outboxes[key.Round][key.Receiver], nil
}

// FinishShards implements Builder.
func (b *LocalBuilder) FinishShards() ([]BuiltShard, error) {
	return mapShards(b.Archive, b.finishShard)
}

func (b *LocalBuilder) finishShard(shard int) (BuiltShard, error) {
	replay := &b.replays[shard]
	built := BuiltShard{Shard: shard, LastCut: replay.GetLastCut(), Repairs: replay.Repairs}
	built.SummarizedPeriods, built.UncommittedWrites, built.Shares = replay.SummarizedPeriods, replay.UncommittedWrites, readTailShares(&replay.Rebuilder)
	replay.Ledger.RaiseClock(b.plan.ResumeTimestamp)
	if err := cmp.Or(replay.scheduler.RunAll(), replay.Ledger.Files.FinishImage(&replay.scheduler)); err != nil {
		return built, err
	}
	built.Checkpoint.State = replay.Ledger.EncodeState()
	replay.Ledger.Files.SyncFiles(func(files []byte, release func()) {
		built.Checkpoint.Files = files
		release()
	})
	err := replay.scheduler.RunAll()
	if err != nil {
		return built, err
	}
	// The checks read what a node will: the files, and not the state that produced them.
	replay.Ledger = nil
	reopened, err := ledger.Open(replay.options, built.Checkpoint.State, built.Checkpoint.Files)
	if err == nil {
		built.Check, err = rebuild.CheckShard(reopened)
	}
	if err != nil {
		return built, fmt.Errorf("reopen and check shard %d: %w", shard, err)
	}
	built.Files, err = b.listFiles(reopened)
	return built, err
}

func (b *LocalBuilder) listFiles(shard *ledger.Ledger) (files []FileRange, _ error) {
	names, err := b.scratch.List()
	for _, name := range names {
		if index, _, isShardFile := checkpoint.ParseFileName(name); !isShardFile || index != shard.GetShard() {
			continue
		}
		info, err := b.scratch.Stat(name)
		if err != nil {
			return nil, err
		}
		file := FileRange{Shard: shard.GetShard(), Name: name, End: info.Size}
		if log := shard.History.FindHistoryLog(name); log != nil {
			file.Start = log.GetFileStart()
		}
		files = append(files, file)
	}
	return files, err
}

// ReadFile implements ShardReader.
func (b *LocalBuilder) ReadFile(file FileRange) ([]byte, error) {
	input, err := b.scratch.Open(file.Name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, file.End-file.Start)
	_, err = input.ReadAt(data, file.Start)
	return data, errors.Join(err, input.Close())
}

// WriteDisks implements Builder.
func (b *LocalBuilder) WriteDisks(shards []BuiltShard) error {
	for id, node := range b.Cluster.IterateNodes() {
		if id.Region() != b.plan.Region || node.Gateway {
			continue
		}
		if err := b.writeDisk(id, shards); err != nil {
			return fmt.Errorf("write the disk of %s: %w", node.Name, err)
		}
	}
	return nil
}

func (b *LocalBuilder) writeDisk(node config.NodeID, shards []BuiltShard) error {
	disk, err := b.OpenDisk(node)
	if err != nil || disk == nil {
		return err
	}
	var checkpoints []replica.Checkpoint
	placement := b.Cluster.PlaceGroups(node.Region())
	for _, shard := range shards {
		if checkpoints = append(checkpoints, shard.Checkpoint); !slices.Contains(placement[shard.Shard][:config.ReplicaCount], node) {
			continue
		}
		for _, file := range shard.Files {
			if err := copyFile(disk, b.getReader(shard.Shard), file); err != nil {
				return err
			}
		}
	}
	if err := disk.SyncDirectory(); err != nil {
		return err
	}
	coordinatorState := &wire.CoordinatorState{Cuts: []*wire.Cut{shards[0].LastCut.Encode(len(b.Cluster.Regions))}}
	return replica.FormatWithCheckpoints(disk, b.Cluster, node, append(checkpoints, replica.Checkpoint{State: wire.Marshal(coordinatorState)}))
}

func copyFile(target storage.FS, source ShardReader, file FileRange) error {
	output, err := target.Create(file.Name)
	if err != nil {
		return err
	}
	for chunk := file; err == nil && chunk.Start < file.End; chunk.Start = chunk.End {
		var data []byte
		chunk.End = min(chunk.Start+chunkSize, file.End)
		if data, err = source.ReadFile(chunk); err == nil {
			_, err = output.WriteAt(data, chunk.Start)
		}
	}
	return errors.Join(err, output.Sync(), output.Close())
}
