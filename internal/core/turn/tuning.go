package turn

import (
	"cmp"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// Tuning holds sizes and intervals. A zero field means the default.
type Tuning struct {
	// CutInterval is the least time between two cuts.
	CutInterval time.Duration
	// CutSize is about the most bytes of one origin's staged records that a cut applies on a shard.
	CutSize uint64
	// RoundInterval is the least time between two Raft rounds of a shard.
	RoundInterval time.Duration
	// LoadedRoundInterval, if set, is what RoundInterval grows to with the load. The node then also paces its clients. It is
	// off by default because each payment waits longer. Set it where packets saturate a node (journal/client-pace.md).
	LoadedRoundInterval time.Duration
	// PulseInterval is the least time between two pulses of a hub.
	PulseInterval time.Duration
	// DirectInterval is the least time between a leader's rounds and credits without a hub, which take a message to every other one.
	DirectInterval time.Duration
	// MaxDirectNodeCount is the number of nodes for replicas up to which a region uses no hub.
	MaxDirectNodeCount int
	// MaxAppendDeferral, if set, is how long a saturated leader gathers rounds for the follower that its commits do not wait for. That
	// saves it a third of its Raft packets. It is off by default, since a commit waits a round trip longer whenever the other follower stalls.
	// Set it where packets saturate a leader (journal/fixed-cost.md).
	MaxAppendDeferral time.Duration
	// SpacingPerPeer, times the number of nodes in the region that a node is busy with, is the least time between two
	// of its messages to one of them.
	SpacingPerPeer time.Duration
	// MinCutInterval is the lower bound of the default CutInterval, which grows with the shard count.
	MinCutInterval time.Duration
	// RemoteSpacing is the least time between two messages to a node of another region.
	RemoteSpacing time.Duration
	// LatenessPeriod is the unit of time in which a node measures whether its machine is slow.
	LatenessPeriod time.Duration
	// EnvelopeSize is the size above which an envelope is split. Each part adds less than 128 bytes to it.
	EnvelopeSize int
	// NetChangeThreshold is the lag, in bytes of one origin's stream on one shard, from which a returning peer is sent a net
	// change before the records.
	NetChangeThreshold uint64
	// NetChangeAge is the age that the oldest record of such a lag must have too.
	NetChangeAge time.Duration
	// NetChangeBatchSize is the volume that one step sums, sends or stages of a net change. One carries
	// as many postings verbatim, or up to four times as many if there are fewer than four shards.
	NetChangeBatchSize int
	// CheckpointBytes is the volume of a group's entries between two checkpoints.
	CheckpointBytes int
	// ImageArrivals is the least number of a shard's postings between two account images.
	ImageArrivals uint64
	// MaxBlockingReplay is the most accounts and postings that a starting node loads for a shard before it runs. A larger shard loads in
	// steps, between which it votes and stores entries, so its group needs only one loaded replica (journal/region-restart.md).
	MaxBlockingReplay uint64
	// MemtableEntries is the size of the idempotency index's memtable.
	MemtableEntries int
	// SegmentSize is the size of a write-ahead log file.
	SegmentSize int64
	// LocalHistory is the size of the history logs that a node with an archive keeps. With 0 it keeps all.
	LocalHistory uint64
	// ScrubInterval is the least time between two reads of the scrub, which have at most 256 KiB.
	ScrubInterval time.Duration
	// BackgroundShare is the fraction of its time that a node under load gives to background work.
	BackgroundShare float64
	// ArrivalLimit lowers the number of postings that a shard's leader takes for the capacity of its history.
	ArrivalLimit uint64
	// MemorySize is the number of bytes that the node may use. It limits the payee table.
	MemorySize int
	// RightsPolicy overrides the policy of the cluster file.
	RightsPolicy config.RightsPolicy
}

// NewSingleCoreTuning returns the pacing for a machine with one core, on which the kernel's work for each message
// competes with the node (journal/small-machines.md).
func NewSingleCoreTuning() Tuning {
	return Tuning{
		RoundInterval: 3 * time.Millisecond, LoadedRoundInterval: 6 * time.Millisecond,
		SpacingPerPeer: 600 * time.Microsecond, RemoteSpacing: 30 * time.Millisecond,
		MinCutInterval: 50 * time.Millisecond, BackgroundShare: 0.05, MaxAppendDeferral: 20 * time.Millisecond,
	}
}

const pulseIntervalPerShard = 750 * time.Microsecond

// ApplyDefaults returns t with its zero fields set.
func (t Tuning) ApplyDefaults(shardCount int) Tuning {
	t.RoundInterval = cmp.Or(t.RoundInterval, time.Millisecond)
	t.SpacingPerPeer = cmp.Or(t.SpacingPerPeer, 300*time.Microsecond)
	// A pulse costs the hub two packets per shard, and every shard a Raft round and a part for each other shard.
	t.PulseInterval = cmp.Or(t.PulseInterval, max(t.RoundInterval*8/3, time.Duration(shardCount)*pulseIntervalPerShard))
	t.DirectInterval = cmp.Or(t.DirectInterval, max(t.PulseInterval, time.Duration(5*shardCount)*t.SpacingPerPeer))
	t.CutInterval = cmp.Or(t.CutInterval, max(cmp.Or(t.MinCutInterval, 20*time.Millisecond), time.Duration(4*shardCount)*t.SpacingPerPeer))
	t.MaxDirectNodeCount = cmp.Or(t.MaxDirectNodeCount, config.ReplicaCount)
	t.RemoteSpacing = cmp.Or(t.RemoteSpacing, 5*time.Millisecond)
	t.LatenessPeriod = cmp.Or(t.LatenessPeriod, 250*time.Millisecond)
	t.EnvelopeSize = cmp.Or(t.EnvelopeSize, 4<<20)
	t.NetChangeThreshold = cmp.Or(t.NetChangeThreshold, 512<<10)
	t.CutSize = cmp.Or(t.CutSize, 2<<20)
	t.NetChangeAge = cmp.Or(t.NetChangeAge, 3*time.Second)
	t.NetChangeBatchSize = cmp.Or(t.NetChangeBatchSize, 64<<10)
	t.CheckpointBytes = cmp.Or(t.CheckpointBytes, 8<<20)
	t.ImageArrivals = cmp.Or(t.ImageArrivals, 4<<20)
	t.MaxBlockingReplay = cmp.Or(t.MaxBlockingReplay, 6<<20)
	t.ScrubInterval = cmp.Or(t.ScrubInterval, 100*time.Millisecond)
	t.MemorySize = cmp.Or(t.MemorySize, 4<<30)
	t.BackgroundShare = cmp.Or(t.BackgroundShare, 0.2)
	return t
}

// Pacing is the node's Tuning, and the load to which its intervals adapt.
type Pacing struct {
	Tuning Tuning
	// Load is from 0, for an idle node, to 1, for one that must save packets. It stays 0 without Tuning.LoadedRoundInterval.
	Load float64
	// Saturation is from 0 to 1, for a node whose CPU has no time to spare. It stays 0 without Tuning.LoadedRoundInterval.
	Saturation float64
	// BatchInterval is the least time between two batches of calls that the node asks of each gateway, or 0 while none is busy.
	BatchInterval time.Duration
}

// MustSavePackets reports whether the node is short of CPU time. One that does not measure that assumes it.
func (p *Pacing) MustSavePackets() bool { return p.Saturation > 0 || p.Tuning.LoadedRoundInterval == 0 }

// gatewayLoadWeight scales Load while gateways are busy. Their batches have waited already, and unlike one client's they have no
// common phase that the rounds could take on.
const gatewayLoadWeight = 1.0 / 3

// maxRoundLoad allows rounds of 7 ms on one core, which still leave a client's longest batch on time.
const maxRoundLoad = 4.0 / 3

// GetRoundInterval returns the least time between two Raft rounds of a shard at the current Load and Saturation.
func (p *Pacing) GetRoundInterval() time.Duration {
	load := p.Load
	if p.BatchInterval > 0 {
		load *= gatewayLoadWeight
	}
	// Near saturation, a queue would delay the payments more than a longer round does.
	load = min(load+p.Saturation*p.Saturation, maxRoundLoad)
	return p.Tuning.RoundInterval + time.Duration(load*float64(p.Tuning.LoadedRoundInterval-p.Tuning.RoundInterval))
}
