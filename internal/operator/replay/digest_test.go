package replay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// summarizeTwice runs prepare and then restore, which summarizes its writes. It restores us again from the net changes of a peer that
// has had nothing since prepare, and so stand for the summaries too.
func summarizeTwice(t *testing.T, prepare, restore func(f *ledgerFixture)) *ledgerFixture {
	f, lagging := newLedgerFixture(t), newLedgerFixture(t)
	prepare(f)
	prepare(lagging)
	restore(f)
	f.addLostPeriod()
	f.Replicas[ledgertest.EU] = lagging.Replicas[ledgertest.EU]
	f.RestoreFromNetChanges(f.SendAsNetChanges(), 0)
	f.addLostPeriod()
	return f
}

func TestVoidAndRefusalInASummaryOfASummaryNeedTheirLines(t *testing.T) {
	for _, isReplayedBetween := range []bool{false, true} {
		f := summarizeTwice(t, func(f *ledgerFixture) {
			f.openAccounts()
			f.runSteps(newHold(300))
			f.Replicate()
		}, func(f *ledgerFixture) {
			f.runSteps(newCapture("a-refusal-whose-record-has-room-for-the-digest", 400, 0), newVoid("cancel", false))
			if f.RestoreFromNetChanges(f.SendAsNetChanges(), 0); isReplayedBetween {
				require.Empty(t, f.replayRecord())
			}
		})
		record := f.record
		f.dropLines("cancel")
		f.replayRecord()
		require.True(t, f.mayHideName("cancel"))
		f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 0)
		f.record = record
		require.Empty(t, f.replayRecord())
		require.False(t, f.isRestricted())
	}
}

func TestRepaymentInASummaryOfASummaryIsNotRepeated(t *testing.T) {
	f := summarizeTwice(t, func(f *ledgerFixture) {
		f.loseFunding()
		f.Replicate()
	}, func(f *ledgerFixture) {
		require.Empty(t, f.replayRecord())
		f.RestoreFromNetChanges(f.SendAsNetChanges(), 0)
	})
	require.Zero(t, f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.CountDebtors())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 300, 0)
}

// A deposit with a short name is about as long as its summary, which leaves the replacement no room for the digest.
func TestVoidAndRefusalAmongShortRecordsNeedTheirLines(t *testing.T) {
	for index, step := range []*pb.Operation{newVoid("zz", false), newCapture("zz", 5000, 0)} {
		for restoreCount := 1; restoreCount <= 2; restoreCount++ {
			t.Run(fmt.Sprint(index, restoreCount), func(t *testing.T) {
				f, steps := newLedgerFixture(t), []*pb.Operation{step}
				f.openAccounts()
				for index := range 30 {
					accountID := ledgertest.FindIDOnShard(fmt.Sprint("us.", index, "-"), 0)
					f.runSteps(newOpening(accountID, 0))
					steps = append(steps, newDeposit(accountID, fmt.Sprint(index), 1))
				}
				f.runSteps(newHold(300))
				f.Replicate()
				f.runSteps(steps...)
				netChanges, record := f.SendAsNetChangesUntil(f.GetStreamLengths()), f.record
				if f.RebuildFromNetChanges(netChanges, 0, f.GetStreamLengths()); restoreCount == 2 {
					f.RestoreRegion(f.GetStreamLengths())
				}
				f.dropLines("zz")
				f.replayRecord()
				require.True(t, f.mayHideName("zz"))
				require.False(t, f.mayHideName("new"))
				f.record = record
				require.Empty(t, f.replayRecord())
				require.False(t, f.isRestricted())

				// The peer has the replay, and still lacks the replacement.
				f.RestoreFromNetChanges(netChanges, 0)
				require.False(t, f.isRestricted())
				f.DescribeAccounts()
			})
		}
	}
}
