package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// Only confirmed deposits are unreplayed, and none of them can be on an account that did not exist.
func TestRestrictedRegionTakesAnyIDOnAnAccountFromAfterTheRestore(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	var deposits []*pb.Operation
	for index := range 1200 {
		deposits = append(deposits, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: "us.a", Id: fmt.Sprint("us.old-", index), Amount: 1}}})
	}
	blockingCluster{f.simulation}.Execute(regionUS, deposits)
	f.summarizeAndRestore()
	f.openRegion(regionUS)
	f.runFor(5 * time.Second)
	accountID, shards := "us.new", f.cluster.GetShardMap()
	for shards.GetShard(accountID) != shards.GetShard("us.a") {
		accountID += "x"
	}
	f.confirmWrite(fmt.Sprintf(`create_account {id: %q currency: "USD"}`, accountID))
	var failures []*pb.OperationError
	for index := range 5 {
		if _, result := f.executeWrite(fmt.Sprintf(`deposit {account_id: %q id: "us.rrn-%d" amount: 1}`, accountID, index)); result.GetError() != nil {
			require.Contains(t, result.GetError().GetMessage(), "kept only as summaries")
			failures = append(failures, result.GetError())
		}
	}
	knownbugs.ExpectFailure(t, "restricted-region-blocks-new-account", func(t require.TestingT) { require.Empty(t, failures) })
}
