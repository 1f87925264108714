package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

func TestReplayedWriteKeepsItsTimestamp(t *testing.T) {
	f, deposit := newLedgerFixture(t), newDeposit(ledgertest.Payer, "deposit", 5)
	first := f.loseSteps([]*pb.Operation{deposit}, holdLoss{})
	require.Empty(t, f.replayRecord())
	retry := f.executeOperation(deposit)
	knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Equal(t, first.Timestamp, retry.Timestamp) })
}

func TestSummarizedCompletionOfAPartialWriteIsRecorded(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{newHold(300), newSplitCapture("split", 50, keepOpen)}, holdLoss{lossStart: 1, keepsCredits: true})
	f.addLostPeriod()
	f.Replicate()
	f.summarizeReplay()
	problems := f.replayRecord()
	require.Equal(t, "950", new(f.GetAccount(ledgertest.US, ledgertest.Payer)).GetBalance().String())
	knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Empty(t, problems) })
}

func TestReplayedHoldWithoutAnAnswerDeadlineExpiresOnTime(t *testing.T) {
	f := newLedgerFixture(t)
	answer := f.loseSteps([]*pb.Operation{newHold(300)}, holdLoss{})
	answer.HoldDeadline, f.record = nil, f.record[:len(f.record)-1]
	f.addLine(newHold(300), answer)
	f.advanceTime(expiryDelay)
	require.Empty(t, f.replayRecord())
	reason := f.executeOperation(newCapture("late", 300, 0)).Reason
	knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Equal(t, pb.Reason_hold_expired, reason) })
}

func TestHoldStaysClosedIfASummaryWithoutADigestHasItsVoid(t *testing.T) {
	f := &ledgerFixture{Cluster: ledgertest.NewClusterAtVersion(t, version.V4)}
	f.loseSteps([]*pb.Operation{newHold(300), newVoid("cancel", false)}, holdLoss{summaryStart: 1, summaryEnd: 2, lossStart: 2})
	f.dropLines("cancel")
	f.replayRecord()
	reason := f.executeOperation(newCapture("late", 300, 0)).Reason
	knownbugs.ExpectFailure(t, "unreplayed-void-reopens-hold", func(t require.TestingT) { require.Equal(t, pb.Reason_hold_closed, reason) })
}

// No record has the expiry, so the replayed void precedes it.
func TestReplayedVoidOfAnExpiredHoldReleasesNothing(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{newHold(300), nil, newVoid("cancel", false)}, holdLoss{})
	require.Empty(t, f.replayRecord())
	var void postings.Record
	found, err := f.GetReplica(ledgertest.US, ledgertest.Payer).Index.FindPayment([]byte(ledgertest.Payer), ledgertest.US, []byte("cancel"), &void)
	require.NoError(t, err)
	require.True(t, found)
	knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Zero(t, void.GetProgress().Released) })
}

func TestRepaymentInASummaryWithoutADigestIsNotRepeated(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseFunding()
	f.Replicate()
	require.Empty(t, f.replayRecord())
	netChanges := f.SendAsNetChanges()
	netChanges[0].Totals.Names = nil
	f.RestoreFromNetChanges(netChanges, 0)
	balance := new(f.GetAccount(ledgertest.US, ledgertest.Payer)).GetBalance().String()
	knownbugs.ExpectFailure(t, "summarized-repayment-charged-twice", func(t require.TestingT) { require.Equal(t, "300", balance) })
}
