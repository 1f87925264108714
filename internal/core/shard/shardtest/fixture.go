// Package shardtest runs the parts of a shard's leader without Raft, a disk or a network.
package shardtest

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/walltime"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// RegionNames lists the regions of a Fixture, which is in the first.
var RegionNames = []string{"us", "eu", "ap"}

// Fixture is the surroundings of the leader of shard 0. Its node leads every group, and entries commit when a test says so.
type Fixture struct {
	Turn     *turn.Context
	Outbox   *outbox.Outbox
	Ledger   *ledger.Ledger
	Links    *link.Table
	Proposer *proposal.Proposer

	// Entries are proposed and not applied.
	Entries [][]byte
}

// NewFixture returns a Fixture with an empty ledger, one second after the start of its node.
func NewFixture(t *testing.T, regionCount, shardCount int) *Fixture {
	cluster := configtest.NewCluster(shardCount, config.ReplicaCount, config.ReplicaCount, RegionNames[:regionCount]...)
	f := &Fixture{Turn: turn.NewContext(cluster, 0, turn.Tuning{}, rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))}
	f.Turn.Now = time.Second
	for group := range f.Turn.Leaders {
		f.Turn.Leaders[group].Term = 1
	}
	var err error
	f.Ledger, err = ledger.Open(ledger.Options{
		RegionCount: regionCount, ShardCount: shardCount, FS: memfs.New(), Scheduler: new(memfs.Scheduler), ImageArrivals: 50,
	}, nil, nil)
	require.NoError(t, err)
	f.Outbox = outbox.New(outbox.NewEnvironment(f.Turn), nil)
	f.Links = link.NewTable(link.NewEnvironment(f.Turn), f.Outbox, f.Ledger.History.GetLifecycles(), 0, 1)
	f.Proposer = proposal.New(proposal.NewEnvironment(f.Turn), f.Ledger, f, new(walltime.ShardClock))
	return f
}

// Propose implements proposal.Log.
func (f *Fixture) Propose(entry []byte) bool {
	f.Entries = append(f.Entries, entry)
	return true
}

// CanStartReads implements proposal.Log. A Fixture has no Raft reads.
func (f *Fixture) CanStartReads() bool { return false }

// StartReads implements proposal.Log.
func (f *Fixture) StartReads() {}
