package node

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/replica"
)

const (
	resourceSampleInterval = 2 * time.Second
	// maxDiskSampleCount makes the forecast follow the growth of the last hour.
	maxDiskSampleCount = int(time.Hour/resourceSampleInterval) + 1
	// A re-created replica must leave 1/reserveDivisor of the memory and of the file system free.
	reserveDivisor = 10
	// statBlockSize is the unit of Stat_t.Blocks.
	statBlockSize = 512
)

// resourceMonitor samples the memory and the data directory on its own goroutine, so that neither the event loop nor a status
// request waits for a stalled disk.
type resourceMonitor struct {
	memorySize uint64

	mutex     sync.Mutex
	resources replica.Resources
	// usedSizes has the size of the shards' files per resourceSampleInterval, the oldest first.
	usedSizes     []uint64
	availableSize uint64
	// quarantineNames lists the quarantined disks. Each raises an alarm until the operator deletes it.
	quarantineNames []string
}

// watchResources takes samples until ctx ends.
func (m *resourceMonitor) watchResources(ctx context.Context, dataDirectory string, logger *slog.Logger) {
	sampleAndLog := func() {
		// Only this goroutine changes quarantineNames.
		previous := m.quarantineNames
		m.takeSample(dataDirectory)
		for _, name := range m.quarantineNames {
			if !slices.Contains(previous, name) {
				logger.Error("alarm", "cause", describeQuarantine(name))
			}
		}
	}
	sampleAndLog()
	timing.RunPeriodically(ctx, resourceSampleInterval, sampleAndLog)
}

// takeSample counts allocated blocks, since history logs can be sparse. It omits the write-ahead log, which is bounded. If dataDirectory
// cannot be read, no disk space is available for a replica.
func (m *resourceMonitor) takeSample(dataDirectory string) {
	counters := map[string]uint64{}
	addProcessCounters(counters, nil)
	usedMemory := min(m.memorySize, cmp.Or(counters["resident_bytes"], counters["heap_bytes"]))
	resources := replica.Resources{AvailableMemory: subtractReserve(m.memorySize-usedMemory, m.memorySize), ShardDiskSizes: map[int]uint64{}}

	var fileSystem syscall.Statfs_t
	entries, err := os.ReadDir(dataDirectory)
	isReadable := err == nil && syscall.Statfs(dataDirectory, &fileSystem) == nil
	var usedSize uint64
	var quarantineNames []string
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), quarantinePrefix) {
			quarantineNames = append(quarantineNames, entry.Name())
		}
		shard, _, isShardFile := checkpoint.ParseFileName(entry.Name())
		if info, err := entry.Info(); isShardFile && err == nil {
			size := uint64(info.Sys().(*syscall.Stat_t).Blocks) * statBlockSize
			resources.ShardDiskSizes[shard] += size
			usedSize += size
		}
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.resources = resources; isReadable {
		m.resources.AvailableDisk = computeAvailableDisk(&fileSystem)
		m.quarantineNames = quarantineNames
		m.addDiskSampleLocked(usedSize, fileSystem.Bavail*uint64(fileSystem.Bsize))
	}
}

// computeAvailableDisk takes the reserve from the size that df's percentage refers to. That omits the free blocks that the node may not use,
// which a quota or a thin volume can make most of the file system.
func computeAvailableDisk(fileSystem *syscall.Statfs_t) uint64 {
	return subtractReserve(fileSystem.Bavail, fileSystem.Blocks-fileSystem.Bfree+fileSystem.Bavail) * uint64(fileSystem.Bsize)
}

func subtractReserve(freeSize, totalSize uint64) uint64 {
	return freeSize - min(freeSize, totalSize/reserveDivisor)
}

func (m *resourceMonitor) addDiskSampleLocked(usedSize, availableSize uint64) {
	m.usedSizes = append(m.usedSizes[max(0, len(m.usedSizes)+1-maxDiskSampleCount):], usedSize)
	m.availableSize = availableSize
}

func (m *resourceMonitor) getResources() replica.Resources {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.resources
}

// findGrowthBaselineLocked returns a used size, and the number of samples since. With an archive, the size falls at each deletion, so only
// growth beyond the peak of the older half of the samples counts, and beyond a localHistory that fits the disk.
func (m *resourceMonitor) findGrowthBaselineLocked(localHistory uint64) (usedSize uint64, sampleCount int) {
	last := len(m.usedSizes) - 1
	if localHistory == 0 {
		return m.usedSizes[0], last
	}
	if usedSize = slices.Max(m.usedSizes[:last/2+1]); localHistory <= m.usedSizes[last]+m.availableSize {
		usedSize = max(usedSize, localHistory)
	}
	return usedSize, last - last/2
}

// describeDisk sets disk_seconds_left to math.MaxUint32 if the files have not grown.
func (m *resourceMonitor) describeDisk(status *pb.NodeStatus, localHistory uint64) {
	counters := status.Counters
	counters["local_history_bytes"] = localHistory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	last := len(m.usedSizes) - 1
	if last < 0 {
		return
	}
	counters["disk_used_bytes"], counters["disk_available_bytes"] = m.usedSizes[last], m.availableSize
	counters["disk_seconds_left"] = math.MaxUint32
	if baseline, sampleCount := m.findGrowthBaselineLocked(localHistory); m.usedSizes[last] > baseline {
		bytesPerSecond := float64(m.usedSizes[last]-baseline) / (float64(sampleCount) * resourceSampleInterval.Seconds())
		counters["disk_seconds_left"] = uint64(min(float64(m.availableSize)/bytesPerSecond, math.MaxUint32))
	}
	counters["quarantined_disks"] = uint64(len(m.quarantineNames))
	for _, name := range m.quarantineNames {
		status.Alarms = append(status.Alarms, describeQuarantine(name))
	}
}

func describeQuarantine(name string) string {
	return "the disk was unusable, and its files are in " + name
}
