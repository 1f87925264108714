package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// A shortfall extends the attempt beyond the caller's deadline. The wait for a second region must still end before that.
func TestDurableShortfallOfACutOffRegionIsReportedAsNotReplicated(t *testing.T) {
	r := startClockRun(t, 2)
	r.setBlockedCount(regionUS, 1)
	r.runFor(2 * time.Second)
	failure := r.executeDurableWrite(regionUS, `create_transaction {id: "us.t" legs {from: "us.payer" to: "us.shop" amount: 1000000 up_to: true}}`).GetError()
	require.Equal(t, pb.ErrorCause_not_replicated, failure.GetDetails().GetCause(), "%v", failure)
}
