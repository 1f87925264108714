package proposal_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
)

func TestClusterVersionGatesNewKindsAndCommands(t *testing.T) {
	f := shardtest.NewFixture(t, 2, 1)
	f.Turn.ClusterVersion = version.Latest - 1
	require.ErrorContains(t, f.Proposer.AddWrite(&ledger.Write{Posting: postings.Posting{Kind: math.MaxUint8}}), "escrowdb cluster upgrade")
	newRole := postings.Posting{Kind: postings.KindDeposit, Role: postings.RoleUnreserved + 1}
	require.ErrorContains(t, f.Proposer.AddWrite(&ledger.Write{Posting: newRole}), "escrowdb cluster upgrade")
	require.Zero(t, f.Proposer.CountEntries())

	open := f.Proposer.OpenCommand()
	open.Entry = append(open.Entry, math.MaxUint8)
	open = f.Proposer.OpenCommand()
	open.Entry = ledger.AppendClock(open.Entry, 0)
	f.Proposer.Flush(0)
	require.ErrorIs(t, f.Turn.Err, postings.ErrInvariant)
	require.Empty(t, f.Entries, "the command must not reach another replica")
}
