package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// The record starts after the hold, and at any point before the first write that has not survived with its ID.
func TestReplayListsAReleasedHoldThatTheRecordLacks(t *testing.T) {
	for seed := range uint64(*holdSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), append(drawHoldSteps(random), newCapture("late", 7, keepOpen|allowExcess))
			losses := slices.DeleteFunc(listHoldLosses(len(steps)), func(loss holdLoss) bool { return loss.summaryStart == 0 })
			loss := losses[random.IntN(len(losses))]
			t.Logf("steps %v, loss %+v", steps, loss)
			isConfirmed := f.loseSteps(steps, loss).Status == pb.Status_confirmed
			reference.openAccounts()
			reference.runSteps(steps...)
			record := f.record
			f.record = slices.DeleteFunc(slices.Clone(record), func(line string) bool { return strings.Contains(line, `"createHold"`) })
			require.Len(t, f.record, len(record)-2)
			problems := f.replayRecord()
			if isReleased := f.GetReplica(ledgertest.US, ledgertest.Payer).Index.IsReleased(new(f.findHold(ledgertest.US))); isConfirmed {
				require.Equal(t, isReleased, len(problems) > 0, "problems %v", problems)
			}
			if len(problems) == 0 && isConfirmed {
				require.Equal(t, reference.describeHold(), f.describeHold(), "after a replay that lists nothing")
			}
			f.record = record
			require.Empty(t, f.replayRecord())
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}
