package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
)

// Every replica asks for every peer and origin at each tick of a partition. A read of the stream allocates.
func TestStartOfBacklogIsReadOnce(t *testing.T) {
	const peer, origin = 1, 0
	scenario := &shardtest.Scenario{T: t, Fixture: shardtest.NewFixture(t, 2, 1)}
	scenario.Turn.Tuning.NetChangeAge = time.Minute
	state, sums := scenario.Ledger, NewReadySums(NewEnvironment(scenario.Turn), scenario.Ledger)
	scenario.OpenAccount(state, "us.first", []int64{1, 0})
	secondOffset := state.History.GetStreamEnd(origin).Offset
	require.False(t, sums.isOld(peer, origin, 0))

	scenario.Turn.Now += time.Minute + time.Second
	require.NoError(t, state.Apply(ledger.AppendClock(nil, scenario.GetWallTime())))
	require.Zero(t, testing.AllocsPerRun(10, func() { sums.isOld(peer, origin, 0) }))
	require.True(t, sums.isOld(peer, origin, 0))

	require.True(t, sums.isOld(peer, origin, secondOffset), "a record that cannot be read")
	scenario.OpenAccount(state, "us.second", []int64{1, 0})
	require.False(t, sums.isOld(peer, origin, secondOffset))
}
