package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// A lost hold of 1000 precedes a reconstructed transfer of 600. After the opening, the other 400 move to eu.
func TestLateReplayBorrowsWhatNoReconstructedDebitHasTaken(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	execute := func(region int, format string, arguments ...any) *pb.AnsweredWrite {
		line := &pb.AnsweredWrite{Request: new(pb.Operation)}
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), line.Request))
		line.Answer = blockingCluster{f.simulation}.Execute(region, []*pb.Operation{line.Request})[0].GetWrite()
		require.Equal(t, pb.Status_confirmed, line.Answer.GetStatus(), format)
		return line
	}
	const hold, void = `create_hold {account_id: %q id: %q to: %q amount: %d}`, `void_hold {account_id: %q hold_id: %q id: "%[2]s-void"}`
	f.loss.changeIsolation(1)
	record := []*pb.AnsweredWrite{execute(regionUS, hold, ledgertest.Payer, "us.hold", ledgertest.FarPayee, 1000), execute(regionUS, void, ledgertest.Payer, "us.hold")}
	execute(regionUS, `transfer {account_id: %q id: "us.bill" to: %q amount: 600}`, ledgertest.Payer, ledgertest.FarPayee)
	f.runFor(time.Second)
	leader, followers := f.findReplicas(ids.GetShard(ledgertest.Payer, f.cluster.ShardCount))
	sources := f.loseDisks(append(followers, leader)...)
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, sources)
	f.waitUntilRecovered()
	f.openRegion(regionUS)
	f.runFor(time.Second)
	execute(regionEU, `set_rights_regions {account_id: %q id: "eu.home" rights_regions: "eu"}`, ledgertest.Payer)
	f.runFor(5 * time.Second)
	require.Equal(t, "400", f.loss.requireAccount(regionUS, ledgertest.Payer).Rights["eu"])
	for _, result := range f.loss.replayBatch(record) {
		require.Equal(t, pb.ReplayOutcome_applied, result.Outcome, result.Message)
	}
	f.requireBalances("400", "600")
}
