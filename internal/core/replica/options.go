// Package replica is the host of a node's deterministic core: its disk, start-up, configuration and replicas. It has no
// goroutine, socket or clock of its own. One driver runs it on real machines, another in the simulator.
package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

var (
	// ErrDiskUnusable means that the disk is damaged or older than what the node has acknowledged. The driver must
	// set its files aside and start again on an empty one.
	ErrDiskUnusable = errors.New("disk is unusable")
	// ErrWrongDisk means that the disk belongs to another node, cluster or layout.
	ErrWrongDisk = errors.New("wrong data directory")
	// ErrRemoved means that the configuration has removed the node.
	ErrRemoved = errors.New("the node has been removed from the cluster")
	// ErrAlreadyFormatted is Format's error for a disk that is not empty.
	ErrAlreadyFormatted = errors.New("data directory is already initialized")
)

// Clock tells the time. No safety property depends on it.
type Clock interface {
	// Elapsed is monotonic.
	Elapsed() time.Duration
	// WallTime is in Unix nanoseconds.
	WallTime() int64
}

// Options configures a Host.
type Options struct {
	Cluster   *config.Cluster
	Node      config.NodeID
	FS        storage.FS
	Scheduler storage.Scheduler
	Network   outbox.Network
	Clock     Clock
	Random    *rand.Rand
	Logger    *slog.Logger
	Tuning    turn.Tuning
	// Archive is the region's object store. Without one, no history is deleted.
	Archive archive.Store
	// Pacer, if set, is kept informed of the state by which it advises the node's clients.
	Pacer *pace.Pacer
	// OnCluster, if set, is called with each configuration that the Host switches to, which may come from a peer.
	OnCluster func(cluster *config.Cluster)
	// RecreationDelay is how long a node must be silent before this one, as the coordinator's leader, re-creates its replicas.
	// With 0 it never does.
	RecreationDelay time.Duration
	// GetResources must not block. Without it, the node receives no re-created shard.
	GetResources func() Resources
	// SampleUtilization returns the busy fraction of the CPU before its previous call, and must not block. Without it, backfill
	// gets no idle time.
	SampleUtilization func() float64
	// GetStolenShare, which may be nil, returns the part of that fraction which the machine's host has taken.
	GetStolenShare func() float64
	// ReadCPUTime returns what the process has used, and is called at every tick. Without it, the node's own work counts as a stall.
	ReadCPUTime func() time.Duration
	// OnStall, if set, is called at a tick that is overdue by duration because the process did not run.
	OnStall func(duration time.Duration)
	// GetProbeSilence sets that of turn.Context.
	GetProbeSilence turn.ProbeSilenceFunc
	// SkipWitnessCheck is the operator's word that the disk is current, for a node that can reach no witness.
	SkipWitnessCheck bool
}
