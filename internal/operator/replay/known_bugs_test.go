package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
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

func TestReplayThatASecondRestoreSummarizesIsRecorded(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{newDeposit(ledgertest.Payer, "deposit", 5)}, holdLoss{})
	f.Replicate()
	require.Empty(t, f.replayRecord())
	f.RestoreFromNetChanges(f.SendAsNetChanges(), 0)
	problems := f.replayRecord()
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1005, 0)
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

func TestUnansweredPaymentInASummaryLeavesOtherHoldsOpen(t *testing.T) {
	f, deposit := newLedgerFixture(t), newDeposit(ledgertest.NearPayee, "deposit", 5)
	answer := f.loseSteps([]*pb.Operation{newHold(300), deposit}, holdLoss{summaryStart: 1, summaryEnd: 2, lossStart: 2})
	f.record = f.record[:len(f.record)-1]
	problems := f.replayRecord()
	knownbugs.ExpectFailure(t, "k06-replay-is-not-exact", func(t require.TestingT) { require.Equal(t, []string{"unanswered us.deposit"}, problems) })

	// The workaround: the account's summary shows that the deposit was executed.
	until := f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.FindSummarizedPeriod(answer.Timestamp).Until
	f.addLine(deposit, &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: until})
	require.Empty(t, f.replayRecord())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 300)
}

func TestSummarizedIDFromAFastClockIsNotTakenForNew(t *testing.T) {
	const lead = cut.Timestamp(time.Hour)
	f := newLedgerFixture(t)
	name := ledgertest.MintName(f.Now+lead, 1)
	f.loseSteps([]*pb.Operation{newDeposit(ledgertest.Payer, name, 5)}, holdLoss{summaryEnd: 1, lossStart: 1})
	restores, parsed := &f.GetReplica(ledgertest.US, ledgertest.Payer).Restores, postings.NewName([]byte(name))
	require.True(t, restores.MayBeUnreplayed(&parsed, f.Now))
	knownbugs.ExpectFailure(t, "k01-accept-unreplayed-pays-twice", func(t require.TestingT) { require.True(t, restores.MayBeUnreplayed(&parsed, f.Now+lead)) })
}
