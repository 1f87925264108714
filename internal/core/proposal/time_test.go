package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
)

func TestLaggingTimeIsProposedFromVersion4(t *testing.T) {
	for _, clusterVersion := range []version.Number{version.Negotiated, version.V4} {
		f := shardtest.NewFixture(t, 2, 1)
		f.Turn.ClusterVersion = clusterVersion
		f.Proposer.OpenCommand()
		f.Proposer.Flush(0)
		timeCommand := f.Entries[0][len(ledger.AppendClock(nil, 0)):]
		require.Equal(t, clusterVersion, ledger.GetCommandVersion(timeCommand))
	}
}
