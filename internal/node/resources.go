package node

import (
	"cmp"
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/replica"
)

const (
	resourceInterval = 2 * time.Second
	// A re-created replica must leave 1/reserveDivisor of the memory and of the file system free.
	reserveDivisor = 10
	// statBlockSize is the unit of Stat_t.Blocks.
	statBlockSize = 512
)

// watchResources returns a function that returns the latest measurement. A stalled disk can block one, so none runs on
// the event loop.
func watchResources(ctx context.Context, dataDirectory string, memorySize int) func() replica.Resources {
	var latest atomic.Pointer[replica.Resources]
	latest.Store(new(replica.Resources))
	go func() {
		for ticks := time.Tick(resourceInterval); ; {
			latest.Store(new(measureResources(dataDirectory, uint64(memorySize))))
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	}()
	return func() replica.Resources { return *latest.Load() }
}

// measureResources reports no available disk space if dataDirectory cannot be read.
func measureResources(dataDirectory string, memorySize uint64) replica.Resources {
	counters := map[string]uint64{}
	addProcessCounters(counters, nil)
	usedMemory := min(memorySize, cmp.Or(counters["resident_bytes"], counters["heap_bytes"]))
	resources := replica.Resources{AvailableMemory: subtractReserve(memorySize-usedMemory, memorySize), ShardDiskSizes: map[int]uint64{}}
	var fileSystem syscall.Statfs_t
	entries, err := os.ReadDir(dataDirectory)
	if err != nil || syscall.Statfs(dataDirectory, &fileSystem) != nil {
		return resources
	}
	resources.AvailableDisk = subtractReserve(fileSystem.Bavail, fileSystem.Blocks) * uint64(fileSystem.Bsize)
	for _, entry := range entries {
		shard, _, isShardFile := checkpoint.ParseFileName(entry.Name())
		if info, err := entry.Info(); isShardFile && err == nil {
			resources.ShardDiskSizes[shard] += uint64(info.Sys().(*syscall.Stat_t).Blocks) * statBlockSize
		}
	}
	return resources
}

func subtractReserve(freeSize, totalSize uint64) uint64 {
	return freeSize - min(freeSize, totalSize/reserveDivisor)
}
