package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// The SDK resends a batch whose response it has not received.
func TestReplayCountsNoLostWriteAsSkippedAfterAResend(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	deposit := f.confirmWrite(formatUnitDeposit("us.lost"))
	expectedBalance := f.readAccount("us.a").Balance
	f.loseAndRestore()
	require.NotEqual(t, expectedBalance, f.readAccount("us.a").Balance)
	report := f.replayWithReport([]*replayedWrite{deposit}, func(batch []*pb.AnsweredWrite) []*pb.ReplayResult {
		f.loss.replayBatch(batch)
		return f.loss.replayBatch(batch)
	})
	require.Empty(t, report.Problems)
	require.Equal(t, expectedBalance, f.readAccount("us.a").Balance)
	knownbugs.ExpectFailure(t, "replay-counts-resent-write-as-skipped", func(t require.TestingT) {
		require.Zero(t, report.Counts[pb.ReplayOutcome_skipped.String()])
	})
}
