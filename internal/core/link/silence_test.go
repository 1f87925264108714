package link

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// newProbingTable returns the links of region at the time 10 s. Its probes show each other region silent at the time age ago.
func newProbingTable(region int, age time.Duration) *Table {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa")
	context := turn.NewContext(cluster, config.NewNodeID(region, 0), turn.Tuning{}, nil, slog.New(slog.DiscardHandler))
	context.ClusterVersion, context.GetProbeSilence = version.V7, func(int) (time.Duration, bool) { return age, true }
	table := NewTable(NewEnvironment(context), outbox.New(outbox.NewEnvironment(context), nil), &context.Lifecycles, 0, 1)
	context.Now = 10 * time.Second
	return table
}

func TestShortWaitCoversTheSlowProbesOfAThirdRegion(t *testing.T) {
	const us, eu, sa = 0, 1, 2
	for age, expectedWait := range map[time.Duration]time.Duration{300 * time.Millisecond: probedTimeout, 700 * time.Millisecond: 770 * time.Millisecond} {
		table := newProbingTable(us, 200*time.Millisecond)
		newProbingTable(eu, age).Tick(func(region int, status *wire.LinkStatus) {
			if status.Cursors = make([]*wire.Cursor, len(table.peers)); region == us {
				_, isAccepted := table.ReceiveStatus(eu, status)
				require.True(t, isAccepted)
			}
		})
		table.pollProbes(sa)
		require.True(t, table.hasWaitedFor(sa, table.turn.Now-expectedWait))
		require.False(t, table.hasWaitedFor(sa, table.turn.Now-expectedWait+time.Millisecond))
	}
}
