//go:build conformance

package conformance

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// testLocalOutcome ends two_regions writes before any result, which a relay withholds.
func (a *apiTest) testLocalOutcome(t *testing.T) {
	account, recordPath := a.openAccount(t, "local-outcome", 0), filepath.Join(t.TempDir(), "record.jsonl")
	withholding := startRelay(t, a.endpoints.Regions["us"].Nodes[0], func(message proto.Message) {
		if batch, isBatch := message.(*pb.OperationBatch); isBatch {
			batch.Operations = slices.DeleteFunc(batch.Operations, func(operation *pb.Operation) bool { return operation.GetDurability() == pb.Durability_two_regions })
		}
	})
	remote := a.us.driver.openClient(t, Command{Endpoints: a.saveNodes(t, withholding.endpoint), Record: recordPath})
	defer remote.closeClient(t)
	remote.getBalance(t, account)
	for _, limited := range []remoteClient{remote.withTimeout(2 * time.Second), remote.withCancellation(2 * time.Second)} {
		id := limited.requireError(t, "unknown_outcome", "Deposit", &pb.DepositRequest{AccountId: account, Amount: 1, Durability: pb.Durability_two_regions}).ID
		waitUntil(t, "the record has the local outcome of "+id, func() bool {
			return slices.ContainsFunc(readRecord(t, recordPath), func(line *pb.AnsweredWrite) bool { return line.Answer.GetId() == id })
		})
	}
	require.Equal(t, "2", remote.getBalance(t, account))
}
