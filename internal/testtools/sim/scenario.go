package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// smallSegmentSize keeps the pre-written logs of a thousand nodes in memory.
const smallSegmentSize = 1 << 20

// scenario is everything about a run that is fixed before it starts, except for the traffic and the faults.
type scenario struct {
	cluster  *config.Cluster
	topology *topology.Topology
	tuning   turn.Tuning
	duration time.Duration

	tickInterval time.Duration
	// The three delays are upper bounds. batchDelay is the wait of an input for its node's event loop.
	batchDelay, localDelay, diskDelay time.Duration
	// byteCost is the CPU time that a node needs for each byte from a peer. It is 0 except in tests of overload.
	byteCost time.Duration
}

func drawScenario(random source, options Options) scenario {
	if options.Workload != nil {
		s := scenario{
			topology: topology.NewDefault(), duration: cmp.Or(options.Duration, 10*time.Second),
			tickInterval: timing.TickInterval, batchDelay: 200 * time.Microsecond,
			localDelay: time.Millisecond, diskDelay: time.Millisecond,
		}
		s.topology.Regions = s.topology.Regions[:cmp.Or(options.RegionCount, len(s.topology.Regions))]
		s.cluster = newCluster(s.topology.Regions, cmp.Or(options.ShardCount, 4),
			func() int { return cmp.Or(options.NodeCount, config.ReplicaCount) })
		if options.IsSingleCore {
			s.tuning = turn.NewSingleCoreTuning()
		}
		if options.NodeCount > config.ReplicaCount {
			s.tuning.SegmentSize = smallSegmentSize
		}
		return s
	}
	s := scenario{
		topology:     drawTopology(random),
		tuning:       drawTuning(random),
		duration:     cmp.Or(options.Duration, 1500*time.Millisecond+random.drawUniform(4*time.Second)),
		tickInterval: timing.TickInterval * drawElement[time.Duration](random, 1, 2, 4, 4, 4, 4, 4, 4),
		batchDelay:   drawLogUniform(random, 2*time.Millisecond, 12*time.Millisecond),
		localDelay:   drawLogUniform(random, 200*time.Microsecond, 4*time.Millisecond),
		diskDelay:    drawLogUniform(random, 500*time.Microsecond, 8*time.Millisecond),
	}
	// With the shortest interval the drawn delays often exceed a hub's timeout, so that the leaders of a region use different hubs.
	s.tuning.PulseInterval = [...]time.Duration{0, 30, 15, 8}[options.Seed%4] * time.Millisecond
	// Half the drawn regions are too small to need a hub.
	if options.Seed%5 != 0 {
		s.tuning.MaxDirectNodeCount = 1
	}
	// The drawn traffic is light, so some seeds defer appends for longer than production does.
	s.tuning.MaxAppendDeferral = [...]time.Duration{0, 20, 60, 0}[options.Seed/3%4] * time.Millisecond
	// The drawn accounts fit any real memory. With these sizes, payee tables have a slice of them, or none.
	s.tuning.MemorySize = [...]int{0, 0, 0, 2 << 10, 12 << 10, 20 << 10, 32 << 10}[options.Seed/2%7]
	// A longer wait would merge ticks into one turn.
	s.batchDelay = min(s.batchDelay, s.tickInterval)
	s.cluster = newCluster(s.topology.Regions, drawLogUniform(random, 1, 6), func() int { return drawElement(random, 3, 3, 3, 4, 5, 6) })
	return s
}

func drawTopology(random source) *topology.Topology {
	regions := topology.NewDefault().Regions[:drawElement(random, 2, 3, 3, 3, 4, 5)]
	drawn := &topology.Topology{Regions: regions}
	for index, first := range regions {
		for _, second := range regions[index+1:] {
			drawn.Links = append(drawn.Links, topology.Link{
				Between:         []string{first, second},
				RoundTripMillis: float64(drawLogUniform(random, 5, 250)), JitterMillis: float64(random.IntN(10)),
			})
		}
	}
	return drawn
}

// drawTuning mostly draws tiny limits, so that a short run reaches compaction, images, merges and snapshot transfer.
func drawTuning(random source) turn.Tuning {
	tuning := turn.Tuning{
		CutInterval: drawElement(random, 0, 50*time.Millisecond, 80*time.Millisecond, 80*time.Millisecond),
		SegmentSize: drawLogUniform[int64](random, 4, 16) << 14,
	}
	if random.drawChance(0.9) {
		tuning.CheckpointBytes = drawLogUniform(random, 8<<10, 512<<10)
		tuning.ImageArrivals = drawLogUniform[uint64](random, 500, 20_000)
		tuning.NetChangeThreshold = drawLogUniform[uint64](random, 64, 8<<10)
		tuning.NetChangeAge, tuning.ScrubInterval = time.Nanosecond, 10*time.Millisecond
		tuning.NetChangeBatchSize = drawLogUniform(random, 1<<10, 32<<10)
		tuning.MemtableEntries = drawLogUniform(random, 100, 5000)
	}
	return tuning
}

// newCluster adds a witness to each region of exactly three nodes.
func newCluster(regionNames []string, shardCount int, drawNodeCount func() int) *config.Cluster {
	cluster := &config.Cluster{ID: "simulation", ClusterVersion: version.Latest, ShardCount: shardCount}
	for _, name := range regionNames {
		region, nodeCount := config.Region{Name: name}, drawNodeCount()
		for index := range max(nodeCount, config.ReplicaCount+1) {
			region.Nodes = append(region.Nodes, newNodeSettings(config.NewNodeID(len(cluster.Regions), index),
				fmt.Sprintf("%s-%d", name, index+1), fmt.Sprintf("zone-%d", index%config.ReplicaCount+1), index == nodeCount))
		}
		cluster.Regions = append(cluster.Regions, region)
	}
	return cluster
}

// String describes the scenario in one line.
func (s scenario) String() string {
	var nodeCounts []int
	for _, region := range s.cluster.Regions {
		nodeCounts = append(nodeCounts, len(slices.DeleteFunc(slices.Clone(region.Nodes),
			func(node config.Node) bool { return node.Witness || node.Gateway })))
	}
	return fmt.Sprintf("nodes %v, shards %d, duration %v, tick %v, batch %v, local %v, disk %v, tuning %+v, links %v",
		nodeCounts, s.cluster.ShardCount, s.duration, s.tickInterval, s.batchDelay, s.localDelay, s.diskDelay, s.tuning, s.topology.Links)
}
