package replication

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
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

func TestNetChangeThatWouldStallItsReceiverIsAbandoned(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount, batchSize, openingCount, annotationSize int
		isAbandoned                                         bool
	}{
		"one shard":                 {1, 16, 64, 1, false},
		"one shard, above limit":    {1, 16, 65, 1, true},
		"eight shards":              {8, 16, 16, 1, false},
		"four shards, above limit":  {4, 16, 17, 1, true},
		"above the reserved memory": {1, 64 << 10, 66 << 10, 1000, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := shardtest.NewFixture(t, 2, 1)
			f.Turn.ShardCount, f.Turn.Tuning.NetChangeBatchSize = test.shardCount, test.batchSize
			annotation := make([]byte, test.annotationSize)
			for counter := range test.openingCount {
				require.NoError(t, f.Ledger.Apply(ledger.AppendWrite(nil, &ledger.Write{Posting: postings.Posting{
					Kind: postings.KindOpening, AccountID: fmt.Appendf(nil, "us.%d", counter), Annotation: annotation,
					Detail: postings.AppendOpeningDetail(nil, ledgertest.USD, nil),
				}})))
			}
			sums, netChange := NewReadySums(NewEnvironment(f.Turn), f.Ledger), new(summedRange)
			for range 2 { // The first step sums, and the second checks the limit.
				require.NoError(t, sums.tryMoveRange(netChange, 0, 0, new(math.MaxInt)))
			}
			require.Equal(t, test.isAbandoned, netChange.isAbandoned)
		})
	}
}
