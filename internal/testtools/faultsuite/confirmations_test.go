//go:build faultsuite

package faultsuite

import (
	"iter"
	"slices"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/bench"
)

const confirmationChunkLength = 4096

// shardSet has one bit per shard.
type shardSet uint8

func getShardSet(accountID string) shardSet {
	if accountID == "" {
		return 0
	}
	return 1 << ids.GetShard(accountID, shardCount)
}

// confirmation is a bench.Confirmation without pointers.
type confirmation struct {
	scheduledAt, answeredAt  time.Duration
	region                   uint8
	accountShard, payeeShard shardSet
	isCrossRegion            bool
}

// confirmationLog records confirmations on the goroutine that sends the load, so any time that it takes counts as the
// cluster's latency. Its chunks are therefore never copied, nor scanned by the garbage collector (journal/failover.md).
type confirmationLog struct {
	epoch   time.Time
	regions []string

	mutex  sync.Mutex
	chunks [][]confirmation
}

// ObserveConfirmation implements bench.Observer.
func (l *confirmationLog) ObserveConfirmation(observed bench.Confirmation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1]) == confirmationChunkLength {
		l.chunks = append(l.chunks, make([]confirmation, 0, confirmationChunkLength))
	}
	chunk := &l.chunks[len(l.chunks)-1]
	*chunk = append(*chunk, confirmation{
		scheduledAt: observed.ScheduledAt.Sub(l.epoch), answeredAt: observed.AnsweredAt.Sub(l.epoch),
		accountShard: getShardSet(observed.AccountID), payeeShard: getShardSet(observed.PayeeID),
		region: uint8(slices.Index(l.regions, observed.Region)), isCrossRegion: observed.CrossRegion,
	})
}

// iterateConfirmations yields the confirmed payments of region that were scheduled from start on, with their times
// relative to start.
func (l *confirmationLog) iterateConfirmations(region string, start time.Time) iter.Seq[confirmation] {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	chunks, offset := slices.Clone(l.chunks), start.Sub(l.epoch)
	return func(yield func(confirmation) bool) {
		for _, chunk := range chunks {
			for _, next := range chunk {
				next.scheduledAt, next.answeredAt = next.scheduledAt-offset, next.answeredAt-offset
				if l.regions[next.region] == region && next.scheduledAt >= 0 && !yield(next) {
					return
				}
			}
		}
	}
}
