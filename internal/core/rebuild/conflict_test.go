package rebuild_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

// newRebuilders returns the rebuilders of us after a replay of streams, with the floor at the start.
func newRebuilders(t *testing.T, streams ...[]byte) (rebuilders []*rebuild.Rebuilder) {
	for shard, target := range NewCluster(t).Replicas[US] {
		rebuilders = append(rebuilders, &rebuild.Rebuilder{Ledger: target.Ledger, ShardCount: ShardCount, Cluster: &config.Cluster{Regions: []config.Region{{Name: "us"}}}, NamePrefix: "restore-1"})
		require.NoError(t, rebuilders[shard].ReplayRecords(US, streams[shard]))
	}
	return rebuilders
}

// runRounds returns the first error of the repair.
func runRounds(rebuilders []*rebuild.Rebuilder) error {
	inboxes := make([][]rebuild.Message, len(rebuilders))
	for round := range rebuild.RoundCount {
		nextInboxes := make([][]rebuild.Message, len(rebuilders))
		for shard, rebuilder := range rebuilders {
			outbox, err := rebuilder.RunRound(round, inboxes[shard])
			if err != nil {
				return err
			}
			for receiver, message := range outbox {
				nextInboxes[receiver] = append(nextInboxes[receiver], message)
			}
		}
		inboxes = nextInboxes
	}
	return nil
}

// Shard 0 has the log of a deposed leader, and shard 1 the committed one.
func TestStreamOfADeposedLeaderIsAConflict(t *testing.T) {
	transfer := NewTransfer(Payer, "bill", FarPayee, 300)
	refused := NewTransfer(Payer, "bill", FarPayee, 5000)
	refused.Refusal = pb.Reason_insufficient_funds
	execute := func(delay uint64, write ledger.Write) func(c *Cluster) {
		return func(c *Cluster) { c.Now += delay; c.ApplyWrites(US, write) }
	}
	applyCut := func(c *Cluster) { c.Now += 5000; c.ApplyCut(US) }
	for name, testCase := range map[string]struct {
		overwritten, committed func(c *Cluster)
		isCreditMissing        bool
	}{
		"attempt and retry":      {execute(0, transfer), execute(1000, transfer), false},
		"refusal and retry":      {execute(0, refused), execute(1000, transfer), false},
		"attempt and cut":        {execute(0, transfer), applyCut, true},
		"later write and credit": {execute(1000, NewWrite(postings.KindDeposit, Payer, "deposit", 1, nil)), execute(0, transfer), false},
		"later cut and credit":   {applyCut, execute(0, transfer), false},
	} {
		deposed, successor := NewOpenedCluster(t), NewOpenedCluster(t)
		lastTimestamp := deposed.Replicas[US][0].GetClock()
		testCase.overwritten(deposed)
		testCase.committed(successor)
		var conflict *rebuild.ConflictError
		require.ErrorAs(t, runRounds(newRebuilders(t, deposed.ReadStream(US, 0), successor.ReadStream(US, 1))), &conflict, name)
		require.Zero(t, conflict.DebitShard, name)
		require.Equal(t, testCase.isCreditMissing, conflict.IsCreditMissing, name)
		require.Greater(t, conflict.Timestamp, lastTimestamp, name)
		require.LessOrEqual(t, conflict.Timestamp, deposed.Replicas[US][0].GetClock(), name)
	}
}
