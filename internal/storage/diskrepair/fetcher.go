package diskrepair

import (
	"log/slog"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// FetcherOptions configures a Fetcher.
type FetcherOptions struct {
	FS        storage.FS
	Scheduler storage.Scheduler
	Logger    *slog.Logger
	Counters  map[string]uint64
	// SendRequest sends request to the other replicas of its shard.
	SendRequest func(request *wire.BlockRange)
}

// Fetcher overwrites damaged ranges of history logs with the blocks of the first peer that has them.
type Fetcher struct {
	options FetcherOptions
	// pending is in order of detection.
	pending []*damagedRange
}

// damagedRange is the part of a DamageError that is not repaired yet.
type damagedRange struct {
	shard      int
	name       string
	start, end int64
	// initialStart is start at the detection. A truncated file is reported again while it grows.
	initialStart int64

	detectionTime time.Duration
	requestTimer  timing.Timer
	isWriting     bool
}

// NewFetcher returns an idle Fetcher.
func NewFetcher(options FetcherOptions) *Fetcher { return &Fetcher{options: options} }

// AddDamage starts the repair of a history log of shard. It returns false if that is already in progress.
func (f *Fetcher) AddDamage(shard int, damage *storage.DamageError, now time.Duration) bool {
	if slices.ContainsFunc(f.pending, func(r *damagedRange) bool {
		return r.name == damage.Name && r.initialStart <= damage.Start && damage.End <= r.end
	}) {
		return false
	}
	added := &damagedRange{shard: shard, name: damage.Name, start: damage.Start, end: damage.End, initialStart: damage.Start, detectionTime: now}
	if f.pending = append(f.pending, added); added.start == added.end {
		f.writeBlocks(added, nil) // The file is missing, and was empty.
	}
	return true
}

// GetOldestDamage returns the file and the detection time of the oldest pending repair of shard.
func (f *Fetcher) GetOldestDamage(shard int) (name string, detectionTime time.Duration, found bool) {
	for _, r := range f.pending {
		if r.shard == shard {
			return r.name, r.detectionTime, true
		}
	}
	return "", 0, false
}

// CountPending returns the number of ranges that are not repaired yet.
func (f *Fetcher) CountPending() int { return len(f.pending) }

// CancelShard abandons the repairs of shard. A write that is already on LaneHistory still runs.
func (f *Fetcher) CancelShard(shard int) {
	f.pending = slices.DeleteFunc(f.pending, func(r *damagedRange) bool { return r.shard == shard })
}

// HandleTick sends the requests that are due.
func (f *Fetcher) HandleTick(now time.Duration) {
	for _, r := range f.pending {
		if !r.isWriting && r.requestTimer.TryFire(now, timing.LocalResendInterval) {
			f.options.SendRequest(&wire.BlockRange{Shard: uint32(r.shard), FileName: r.name, Start: r.start, End: r.end})
		}
	}
}

// GetReplyEnd returns the offset up to which one reply answers request.
func GetReplyEnd(request *wire.BlockRange) int64 { return min(request.End, request.Start+chunkSize) }

// ReceiveReply writes the blocks of reply if they are intact, and the next ones of a pending repair.
func (f *Fetcher) ReceiveReply(reply *wire.BlockRange) {
	index := slices.IndexFunc(f.pending, func(r *damagedRange) bool {
		return !r.isWriting && r.name == reply.FileName && r.start == reply.Start && int64(len(reply.Blocks)) <= r.end-r.start
	})
	if index < 0 || len(reply.Blocks) == 0 {
		return
	}
	if err := storage.VerifyLogBlocks(reply.FileName, reply.Start, reply.Blocks); err != nil {
		f.options.Logger.Warn("a peer sent invalid blocks", "error", err)
		return
	}
	f.writeBlocks(f.pending[index], slices.Clone(reply.Blocks))
}

func (f *Fetcher) writeBlocks(r *damagedRange, blocks []byte) {
	r.isWriting = true
	f.options.Scheduler.Schedule(storage.LaneHistory, func() error {
		return storage.ReplaceLogBlocks(f.options.FS, r.name, r.start, blocks)
	}, func() {
		f.options.Counters["repaired_bytes"] += uint64(len(blocks))
		r.start, r.isWriting, r.requestTimer = r.start+int64(len(blocks)), false, timing.Timer{}
		if r.start == r.end {
			f.pending = slices.DeleteFunc(f.pending, func(other *damagedRange) bool { return other == r })
			f.options.Counters["history_repairs"]++
			f.options.Logger.Info("repaired history from a peer", "file", r.name, "end_offset", r.end)
		}
	})
}
