package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// summarizeReplay replays the record after a restore, runs laterSteps, and restores us with only summaries of both.
func (f *ledgerFixture) summarizeReplay(laterSteps ...*pb.Operation) {
	f.replayRecord()
	f.runSteps(laterSteps...)
	f.GrantRights(ledgertest.US, ledgertest.Payer, 1)
	f.RestoreFromNetChanges(f.SendAsNetChanges(), 0)
	f.addLostPeriod()
}

func TestReplayThatASecondRestoreSummarizesIsRecorded(t *testing.T) {
	f, steps := newLedgerFixture(t), []*pb.Operation{newHold(300)}
	for index := range 1000 {
		steps = append(steps, newDeposit(ledgertest.Payer, fmt.Sprint("deposit-", index), 5), newCapture(fmt.Sprint("refused-", index), 400, 0))
	}
	f.loseSteps(steps, holdLoss{})
	f.addLostPeriod()
	f.Replicate()
	f.summarizeReplay()
	require.Empty(t, f.replayRecord())
	require.False(t, f.isRestricted())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 6000, 300)
}

// The first record lacks a deposit, and the second one that of another account with the same ID and amount.
func TestSummarizedPaymentOfAnotherAccountProvesNoReplay(t *testing.T) {
	const name = "interest-of-the-first-month-of-the-year"
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{newDeposit(ledgertest.Payer, name, 5)}, holdLoss{})
	f.addLostPeriod()
	f.Replicate()
	record := f.record
	f.dropLines(name)
	f.summarizeReplay(newDeposit(ledgertest.NearPayee, name, 5))
	laterLines := f.record[len(f.record)-2:]
	f.record = record
	require.Equal(t, []string{"ambiguous us." + name}, f.replayRecord())
	f.record = slices.Concat(record, laterLines)
	require.Empty(t, f.replayRecord())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1005, 0)
	f.RequireBalance(ledgertest.US, ledgertest.NearPayee, 5, 0)
}

// A second restore summarizes the replay of a record that lacks some deposits, a later capture, and a later deposit that may have no answer.
func TestPaymentsAndHoldsSurviveTheSummaryOfTheirReplay(t *testing.T) {
	for seed := range uint64(*holdSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), drawHoldSteps(random)
			for index := range 4 {
				steps = slices.Insert(steps, random.IntN(len(steps)+1), newDeposit(ledgertest.Payer, fmt.Sprint("deposit-", index), 1<<index))
			}
			losses := listHoldLosses(len(steps))
			loss := losses[random.IntN(len(losses))]
			t.Logf("steps %v, loss %+v", steps, loss)
			f.loseSteps(steps, loss)
			record := f.record
			f.addLostPeriod()
			for _, step := range steps[loss.lossStart:] {
				if step.GetDeposit() != nil && random.IntN(3) == 0 {
					f.dropLines(step.GetDeposit().Id[len("us."):])
				}
			}
			if loss.summaryEnd > 0 || random.IntN(2) == 0 {
				f.Replicate()
			}
			later := newDeposit(ledgertest.NearPayee, "a-later-deposit-whose-record-has-room-for-the-digest", 9)
			laterCapture := newCapture("later-capture", 1, keepOpen)
			f.summarizeReplay(laterCapture, later)
			laterLines := f.record[len(f.record)-4:]
			if random.IntN(2) == 0 {
				f.record = slices.Concat(record, laterLines[:3])
				require.Contains(t, f.replayRecord(), "unanswered "+later.GetDeposit().Id)
			}
			f.record = slices.Concat(record, laterLines)
			if problems := f.replayRecord(); len(problems) > 0 {
				require.True(t, loss.keepsCredits || loss.losesPayee, "problems %v, although no write has survived in part", problems)
				return
			}
			require.False(t, f.isRestricted())
			lengths := f.GetStreamLengths()
			require.Empty(t, f.replayRecord())
			require.Equal(t, lengths, f.GetStreamLengths(), "stream lengths after a further replay")
			reference.openAccounts()
			reference.runSteps(append(steps, laterCapture, later)...)
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}
