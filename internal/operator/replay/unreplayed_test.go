package replay

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// dropAnswer removes the answer to the write with name from the record.
func (f *ledgerFixture) dropAnswer(name string) {
	f.record = slices.DeleteFunc(f.record, func(line string) bool {
		write, err := parseLine(testCluster, []byte(line))
		require.NoError(f.T, err)
		return write.ID == "us."+name && write.message.Answer != nil
	})
}

func (f *ledgerFixture) mayHideName(name string) bool {
	return f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.MayHideName(new(postings.NewName([]byte(name))), 0)
}

// Each history of TestHoldTable gets an unrelated deposit at the start of its summary.
func TestUnansweredPaymentInASummaryAffectsNoOtherHold(t *testing.T) {
	for _, historyName := range slices.Sorted(maps.Keys(holdHistories)) {
		history := append([]*pb.Operation{newHold(300)}, holdHistories[historyName]...)
		for _, loss := range listHoldLosses(len(history)) {
			if loss.summaryEnd == 0 {
				continue
			}
			steps := slices.Insert(slices.Clone(history), loss.summaryStart, newDeposit(ledgertest.NearPayee, "unanswered-deposit-of-a-crashed-client", 5))
			loss.summaryEnd, loss.lossStart = loss.summaryEnd+1, loss.lossStart+1
			t.Run(fmt.Sprintf("%s/%v", historyName, loss), func(t *testing.T) {
				t.Parallel()
				f, reference := newLedgerFixture(t), newLedgerFixture(t)
				f.loseSteps(steps, loss)
				f.dropAnswer("unanswered-deposit-of-a-crashed-client")
				reference.openAccounts()
				reference.runSteps(steps...)
				for range 2 {
					require.Equal(t, []string{"unanswered us.unanswered-deposit-of-a-crashed-client"}, f.replayRecord())
					require.True(t, f.mayHideName("unanswered-deposit-of-a-crashed-client"))
					require.False(t, slices.ContainsFunc([]string{"hold", "a", "b", "refused"}, f.mayHideName))
				}
				require.Equal(t, reference.probeHold(), f.probeHold())
			})
		}
	}
}

func TestHoldStaysReleasedWhileItsSummarizedFollowUpIsUnreplayed(t *testing.T) {
	for _, followUp := range []*pb.Operation{newCapture("hidden", 100, keepOpen), newVoid("hidden", false), newAdjustment("hidden", 100, 0)} {
		f := newLedgerFixture(t)
		f.loseSteps([]*pb.Operation{newHold(300), newDeposit(ledgertest.NearPayee, "deposit", 5), followUp}, holdLoss{summaryStart: 1, summaryEnd: 3, lossStart: 3})
		f.dropAnswer("deposit")
		f.dropAnswer("hidden")
		require.Contains(t, f.replayRecord(), "ambiguous us.hold")
		require.Zero(t, f.GetReplica(ledgertest.US, ledgertest.Payer).Holds.CountOpenHolds())
	}
}

func TestSummaryOfAnEarlierVersionKeepsHoldsReleasedUntilItsLastPayment(t *testing.T) {
	f, deposit := &ledgerFixture{Cluster: ledgertest.NewClusterAtVersion(t, version.V4)}, newDeposit(ledgertest.NearPayee, "deposit", 5)
	answer := f.loseSteps([]*pb.Operation{newHold(300), deposit}, holdLoss{summaryStart: 1, summaryEnd: 2, lossStart: 2})
	f.dropAnswer("deposit")
	require.Equal(t, []string{"ambiguous us.hold", "unanswered us.deposit"}, f.replayRecord())

	// The account's summary shows that the deposit was executed.
	until := f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.FindSummarizedPeriod(answer.Timestamp).Until
	f.addLine(deposit, &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: until})
	require.Empty(t, f.replayRecord())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 300)
}

// The period has too many names for the digest to tell them apart, so only their times prove an ID new.
func TestSummarizedIDFromAFastClockIsNotTakenForNew(t *testing.T) {
	f := newLedgerFixture(t)
	mintName := func(lead time.Duration, index int) string {
		return ledgertest.MintName(f.Now+cut.Timestamp(lead), uint64(index))
	}
	var names []string
	var steps []*pb.Operation
	for index := range 1500 {
		names = append(names, mintName([]time.Duration{0, 10 * time.Minute, 1000 * time.Hour}[index%3], index))
		steps = append(steps, newDeposit(ledgertest.Payer, names[index], 5))
	}
	f.loseSteps(steps, holdLoss{summaryEnd: len(steps), lossStart: len(steps)})
	for _, name := range names {
		require.True(t, f.mayHideName(name), name)
	}
	for _, lead := range []time.Duration{11 * time.Minute, 999 * time.Hour, 1001 * time.Hour} {
		require.False(t, f.mayHideName(mintName(lead, 0)), "lead %v", lead)
	}
}

// The command's own refusal that expires the hold is dated inside the summarized period.
func TestInferredExpiryLeavesTheNameDigestUnchanged(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{
		newHold(300), newDeposit(ledgertest.NearPayee, "unanswered", 5), nil, newDeposit(ledgertest.Payer, "funding", 1000), newWithdrawal("cash", 1900),
	}, holdLoss{summaryEnd: 3, lossStart: 3})
	f.dropAnswer("unanswered")
	f.dropAnswer("funding")
	require.Contains(t, f.replayRecord(), "unfunded us.cash")
	for index := range 2000 {
		require.False(t, f.mayHideName(fmt.Sprint("new-", index)))
	}
}

// restoreWithLateCapture summarizes the second of two captures, and replays a record that lacks the first. It returns the whole record.
func (f *ledgerFixture) restoreWithLateCapture() (wholeRecord []string) {
	f.loseSteps([]*pb.Operation{newHold(300), newCapture("a", 100, keepOpen), newCapture("b", 100, keepOpen)}, holdLoss{summaryStart: 2, summaryEnd: 3, lossStart: 3})
	wholeRecord = slices.Clone(f.record)
	f.record = slices.DeleteFunc(f.record, func(line string) bool { return strings.Contains(line, `"us.a"`) })
	require.Empty(f.T, f.replayRecord())
	return wholeRecord
}

func TestCompleteReplayCorrectsAHoldThatAnIncompleteOneHasRestated(t *testing.T) {
	for _, between := range [][]*pb.Operation{{}, {nil}, {newVoid("cancel", false)}, {newCapture("c", 50, keepOpen)}} {
		f, reference := newLedgerFixture(t), newLedgerFixture(t)
		f.record = f.restoreWithLateCapture()
		f.runSteps(between...)
		require.Empty(t, f.replayRecord())
		lengths := f.GetStreamLengths()
		require.Empty(t, f.replayRecord())
		require.Equal(t, lengths, f.GetStreamLengths())
		reference.openAccounts()
		reference.runSteps(append([]*pb.Operation{newHold(300), newCapture("a", 100, keepOpen), newCapture("b", 100, keepOpen)}, between...)...)
		require.Equal(t, reference.probeHold(), f.probeHold(), "after %v", between)
	}
}

func TestRequestThatWasRejectedForItsSizeIsDropped(t *testing.T) {
	request := fmt.Sprintf(`{"deposit": {"account_id": "us.a", "id": "us.large", "amount": "1", "reference": %q}}`, strings.Repeat("x", 1<<20))
	f := newLedgerFixture(t)
	f.record = []string{`{"request": ` + request + `, "answer": null}`, `{"request": ` + request + `, "answer": {"code": 3, "message": "too large"}}`}
	require.Empty(t, f.replayRecord())
}

func TestHoldStaysClosedIfTheRecordLacksItsSummarizedVoid(t *testing.T) {
	for _, historyName := range []string{"open", "partly captured", "exhausted", "extended", "expired"} {
		steps := slices.Concat([]*pb.Operation{newHold(300)}, holdHistories[historyName], []*pb.Operation{newVoid("cancel", false)})
		for summaryStart := range steps {
			t.Run(fmt.Sprintf("%s/%d", historyName, summaryStart), func(t *testing.T) {
				f, reference := newLedgerFixture(t), newLedgerFixture(t)
				f.loseSteps(steps, holdLoss{summaryStart: summaryStart, summaryEnd: len(steps), lossStart: len(steps)})
				record := f.record
				f.record = record[:len(record)-2]
				for range 2 {
					require.Equal(t, []string{"ambiguous us.hold"}, f.replayRecord())
				}
				require.Equal(t, pb.Reason_hold_closed, f.executeOperation(newCapture("late", 1, allowExcess)).Reason)
				f.record = record
				require.Empty(t, f.replayRecord())
				reference.openAccounts()
				reference.runSteps(steps...)
				require.Equal(t, reference.probeHold(), f.probeHold())
			})
		}
	}
}

// The digest has names without their accounts.
func TestUnansweredHoldOfAnotherAccountLeavesNoHoldReleased(t *testing.T) {
	f, otherHold := newLedgerFixture(t), newHold(5)
	otherHold.GetCreateHold().AccountId = ledgertest.NearPayee
	f.loseSteps([]*pb.Operation{newDeposit(ledgertest.NearPayee, "deposit", 5), newHold(300), otherHold}, holdLoss{summaryStart: 2, summaryEnd: 3, lossStart: 3})
	f.record = f.record[:len(f.record)-1]
	require.Equal(t, []string{"unanswered us.hold"}, f.replayRecord())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 300)
}
