package credit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestLeadersOfManyShardsAlternateByWallClock(t *testing.T) {
	const shardCount, period = 60, 45 * time.Millisecond
	wallTime, random := 1000*time.Hour, rand.New(rand.NewPCG(1, 1))
	// getDelay returns the time until the next round from one shard to another, on a node with a random uptime.
	getDelay := func(from, to int) time.Duration {
		context := shardtest.NewFixture(t, 1, shardCount).Turn
		context.Now = time.Duration(random.Int64N(int64(time.Hour)))
		context.WallTime.UpdateTime(context.Cluster, int64(wallTime), context.Now)
		state, err := ledger.Open(ledger.Options{
			RegionCount: 1, ShardCount: shardCount, Shard: from, FS: memfs.New(), Scheduler: new(memfs.Scheduler),
		}, nil, nil)
		require.NoError(t, err)
		return NewBarrier(NewEnvironment(context), nil, state, nil).getDueTime(to) - context.Now
	}
	delays := map[time.Duration]bool{}
	for peer := 1; peer < shardCount; peer++ {
		delay := getDelay(0, peer)
		require.LessOrEqual(t, delay, period)
		require.Equal(t, period/2, (delay - getDelay(peer, 0)).Abs(), "shard %d", peer)
		delays[delay] = true
	}
	require.Len(t, delays, shardCount-1, "each source has its own phase")
}
