package node

import (
	"context"
	"math"
	"os"
	"sync"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
)

const (
	diskSampleInterval = 10 * time.Second
	// maxDiskSampleCount makes the forecast follow the growth of the last hour.
	maxDiskSampleCount = int(time.Hour/diskSampleInterval) + 1
)

// diskUsage reports the size of a node's shards, and forecasts when they will fill the disk.
type diskUsage struct {
	mutex sync.Mutex
	// usedSizes has a sample per diskSampleInterval, the oldest first.
	usedSizes     []uint64
	availableSize uint64
}

// watchDiskUsage takes samples until ctx ends. A status request must not wait for a stalled disk.
func watchDiskUsage(ctx context.Context, dataDirectory string) *diskUsage {
	u := new(diskUsage)
	go func() {
		for ctx.Err() == nil {
			u.sampleDirectory(dataDirectory)
			time.Sleep(diskSampleInterval)
		}
	}()
	return u
}

// sampleDirectory counts allocated blocks, since history logs can be sparse. It omits the write-ahead log, which is bounded.
func (u *diskUsage) sampleDirectory(path string) {
	var fileSystem syscall.Statfs_t
	entries, err := os.ReadDir(path)
	if err != nil || syscall.Statfs(path, &fileSystem) != nil {
		return
	}
	var blockCount int64
	for _, entry := range entries {
		if _, _, isShardFile := checkpoint.ParseFileName(entry.Name()); !isShardFile {
			continue
		}
		if info, err := entry.Info(); err == nil {
			blockCount += info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	const blockSize = 512
	u.addSample(uint64(blockCount)*blockSize, fileSystem.Bavail*uint64(fileSystem.Bsize))
}

func (u *diskUsage) addSample(usedSize, availableSize uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.usedSizes = append(u.usedSizes[max(0, len(u.usedSizes)+1-maxDiskSampleCount):], usedSize)
	u.availableSize = availableSize
}

// addCounters sets disk_seconds_left to math.MaxUint32 if the files have not grown, or localHistory bounds them.
func (u *diskUsage) addCounters(counters map[string]uint64, localHistory uint64) {
	counters["local_history_bytes"] = localHistory
	u.mutex.Lock()
	defer u.mutex.Unlock()
	last := len(u.usedSizes) - 1
	if last < 0 {
		return
	}
	counters["disk_used_bytes"], counters["disk_available_bytes"] = u.usedSizes[last], u.availableSize
	counters["disk_seconds_left"] = math.MaxUint32
	if localHistory == 0 && u.usedSizes[last] > u.usedSizes[0] {
		bytesPerSecond := float64(u.usedSizes[last]-u.usedSizes[0]) / (float64(last) * diskSampleInterval.Seconds())
		counters["disk_seconds_left"] = uint64(min(float64(u.availableSize)/bytesPerSecond, math.MaxUint32))
	}
}
