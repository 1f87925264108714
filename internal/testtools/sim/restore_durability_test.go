package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/wire"
)

// eu has the restore's summaries, but not the replay that stores the ID. In the transaction, only the second payer's part is summarized.
func TestDurableRetryOfARecordedWriteWaitsForItsRecord(t *testing.T) {
	t.Parallel()
	for name, format := range map[string]string{
		"transfer":    `transfer {account_id: %[2]q id: "us.wire" to: %[1]q amount: 7 local_only: true}`,
		"transaction": `create_transaction {id: "us.wire" legs {from: %[1]q to: %[2]q amount: 3} legs {from: %[2]q to: %[1]q amount: 5} local_only: true}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startPartialSummaryFixture(t)
			write := f.confirmWrite(fmt.Sprintf(format, ledgertest.Payer, ledgertest.FarPayee))
			record := append(f.depositBacklog(), write)
			f.summarizeAndRestore()
			f.runFor(5 * time.Second)
			f.loss.changeIsolation(1)
			require.Empty(t, f.replayLines(record...))
			f.openRegion(regionUS)

			write.operation.SetDurability(pb.Durability_two_regions)
			converter := f.regions[regionUS].converter
			retryWrite := func() (*wire.Request, *wire.Response) {
				request := new(wire.Request)
				require.NoError(t, converter.ConvertOperation(write.operation, request))
				return request, f.callNode(f.drawServer(regionUS), request)
			}
			_, response := retryWrite()
			require.Equal(t, pb.ErrorCause_not_replicated, response.GetDetails().GetCause(), "%v", response)

			f.loss.changeIsolation(-1)
			f.runFor(2 * time.Second)
			answer := converter.RenderWrite(retryWrite())
			require.Equal(t, []string{"us", "eu"}, answer.ReplicatedRegions)
			require.Equal(t, write.answer.Timestamp, answer.Timestamp)
		})
	}
}
