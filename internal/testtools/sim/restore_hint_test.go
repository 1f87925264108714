package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// A hint is no Operation, so the record has only the deposit after it.
func TestLostHintIsBackAfterTheReplay(t *testing.T) {
	t.Parallel()
	f, request := startReplayFixture(t), new(wire.Request)
	require.NoError(t, f.regions[regionUS].converter.ConvertPlacementHint(&pb.PlacementHint{AccountId: "us.a", Region: "eu", DurationSeconds: 900}, request))
	require.NoError(t, server.ConvertError(f.callNode(f.drawServer(regionUS), request)))
	require.Len(t, f.readAccount("us.a").PlacementHints, 1)
	deposit := f.confirmWrite(formatUnitDeposit("us.later"))
	f.loseAndRestore()
	require.Empty(t, f.replayLines(deposit))
	account := f.readAccount("us.a")
	require.Equal(t, "9001", account.Balance)
	knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Len(t, account.PlacementHints, 1) })
}
