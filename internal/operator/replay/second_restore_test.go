package replay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// The summary leaves a gap in the hold's sequence numbers, which the second restore's reconstructed captures must not close.
func TestSecondRestoreReconstructsTheReplayedCapturesOfAReleasedHold(t *testing.T) {
	steps := []*pb.Operation{newHold(300)}
	for index := range 6 {
		steps = append(steps, newCapture(fmt.Sprint("step-", index), 1<<index, keepOpen))
	}
	for _, loss := range listHoldLosses(len(steps)) {
		if loss.summaryEnd == 0 {
			continue
		}
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			t.Parallel()
			f, reference := newLedgerFixture(t), newLedgerFixture(t)
			f.loseSteps(steps, loss)
			f.ApplyCut(ledgertest.US)
			payerLength := f.GetStreamLengths()[0]
			require.Empty(t, f.replayRecord())
			f.RestoreRegion(ledgertest.StreamLengths{payerLength, ledgertest.WholeStream})
			require.Empty(t, f.replayRecord())
			reference.openAccounts()
			reference.runSteps(steps...)
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}
