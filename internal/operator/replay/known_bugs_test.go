package replay

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/node/server"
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

// The record lacks a surviving capture. The summary has the later ones, of which a settlement lists at most server.MaxFollowUpIDs.
func TestHoldWithManyFollowUpsKeepsASurvivingCaptureThatTheRecordLacks(t *testing.T) {
	replayCaptures := func(summarizedCount int) int64 {
		f, steps := newLedgerFixture(t), []*pb.Operation{newHold(900), newCapture("surviving", 100, keepOpen)}
		for index := range summarizedCount {
			steps = append(steps, newCapture(fmt.Sprint("step-", index), 1, keepOpen))
		}
		f.loseSteps(steps, holdLoss{summaryStart: 2, summaryEnd: len(steps), lossStart: len(steps)})
		f.record = slices.DeleteFunc(f.record, func(line string) bool { return strings.Contains(line, `"us.surviving"`) })
		require.Empty(t, f.replayRecord())
		return new(f.findHold(ledgertest.US)).GetCaptured()
	}
	require.EqualValues(t, 100+server.MaxFollowUpIDs, replayCaptures(server.MaxFollowUpIDs))
	captured := replayCaptures(server.MaxFollowUpIDs + 1)
	knownbugs.ExpectFailure(t, "restated-hold-forgets-capture", func(t require.TestingT) { require.EqualValues(t, 100+server.MaxFollowUpIDs+1, captured) })
}
