package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

func (f *ledgerFixture) isRestricted() bool {
	return f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.HasUnreplayedWrites()
}

// dropLines removes all lines of the write with name from the record.
func (f *ledgerFixture) dropLines(name string) {
	f.record = slices.DeleteFunc(slices.Clone(f.record), func(line string) bool { return strings.Contains(line, `"us.`+name+`"`) })
}

// addLostPeriod adds a restore after all writes of the record to the command's configuration.
func (f *ledgerFixture) addLostPeriod() {
	period := config.LostPeriod{After: f.GetReplica(ledgertest.EU, ledgertest.Payer).History.GetCut().Vector[ledgertest.US]}
	for _, write := range parseLines(f.T.(*testing.T), f.record...) {
		period.Until = max(period.Until, write.timestamp)
	}
	f.lostPeriods = append(f.lostPeriods, period)
}

// A leader answers with an unknown outcome if the digest may hide the name.
func TestSummarizedRefusalThatTheRecordLacksIsNotDecidedAnew(t *testing.T) {
	f, capture := newLedgerFixture(t), newCapture("refused", 400, 0)
	f.loseSteps([]*pb.Operation{newHold(300), capture, newAdjustment("raise", 400, 0)}, holdLoss{summaryEnd: 3, lossStart: 3})
	f.record = slices.DeleteFunc(f.record, func(line string) bool { return strings.Contains(line, `"us.refused"`) })
	require.Empty(t, f.replayRecord())
	isPaid := !f.mayHideName("refused") && f.executeOperation(capture).Status == pb.Status_confirmed
	require.False(t, isPaid)
}

// The record lacks a void and some refusals. With 500 of those, the hold's bucket in the digest has other names too.
func TestHoldStaysClosedIfTheRecordLacksItsVoidAndOtherWrites(t *testing.T) {
	captureAfterReplay := func(refusalCount int) pb.Reason {
		f, steps := newLedgerFixture(t), []*pb.Operation{newHold(300)}
		for index := range refusalCount {
			steps = append(steps, newCapture(fmt.Sprint("missing-", index), 400, 0))
		}
		steps = append(steps, newVoid("missing-void", false))
		f.loseSteps(steps, holdLoss{summaryStart: 1, summaryEnd: len(steps), lossStart: len(steps)})
		f.record = slices.DeleteFunc(f.record, func(line string) bool { return strings.Contains(line, `"us.missing-`) })
		f.replayRecord()
		return f.executeOperation(newCapture("late", 300, 0)).Reason
	}
	require.Equal(t, pb.Reason_hold_closed, captureAfterReplay(1))
	reason := captureAfterReplay(500)
	require.Equal(t, pb.Reason_hold_closed, reason)
}

func TestManyUnansweredRefusalsRestrictNoShard(t *testing.T) {
	const refusalCount = 150
	f, steps := newLedgerFixture(t), []*pb.Operation{newHold(300)}
	for index := range refusalCount {
		steps = append(steps, newCapture(fmt.Sprint("refused-", index), 400, 0))
	}
	f.loseSteps(steps, holdLoss{summaryStart: 1, summaryEnd: len(steps), lossStart: len(steps)})
	f.record = f.record[:len(f.record)-2*refusalCount]
	for index := range 2000 {
		f.addLine(newDeposit(ledgertest.Payer, fmt.Sprint("outage-", index), 1), nil)
	}
	for _, step := range steps[2:] {
		f.addLine(step, nil)
	}
	f.replayRecord()
	require.True(t, f.mayHideName("refused-0"))
	f.addLine(steps[1], nil)
	require.NotContains(t, f.replayRecord(), "ambiguous us.hold")
	require.False(t, f.isRestricted())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 300)
}

// The confirmed captures need the unanswered adjustment, whose retry an exhausted or expired hold would refuse.
func TestHoldIsAmbiguousIfItsCapturesDependOnAnUnansweredAdjustment(t *testing.T) {
	for _, followUps := range [][]*pb.Operation{
		{newAdjustment("change", 500, 0), newCapture("a", 300, keepOpen)},
		{newAdjustment("change", 500, 0), newCapture("a", 400, keepOpen)},
		{newAdjustment("change", 500, 0), newCapture("a", 400, 0)},
		{newAdjustment("change", 300, time.Hour), nil, newCapture("a", 100, keepOpen)},
	} {
		f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), append([]*pb.Operation{newHold(300)}, followUps...)
		f.loseSteps(steps, holdLoss{summaryEnd: len(steps), lossStart: len(steps)})
		record := slices.Clone(f.record)
		f.dropAnswer("change")
		require.Contains(t, f.replayRecord(), "unanswered us.change")
		require.True(t, f.mayHideName("change"), "after %v", followUps)
		f.record = record
		require.Empty(t, f.replayRecord())
		reference.openAccounts()
		reference.runSteps(steps...)
		require.Equal(t, reference.probeHold(), f.probeHold())
	}
}

// A first record lacks some of the summarized writes that are no payments, and has some refusals without their answers. A second restore
// loses any part of its replay, or summarizes it.
func TestShardIsRestrictedExactlyWhileTheRecordLacksASummarizedWrite(t *testing.T) {
	for seed := range uint64(*holdSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), drawHoldSteps(random)
			for index := range 1 + random.IntN(6) {
				steps = slices.Insert(steps, 1+random.IntN(len(steps)), newCapture(fmt.Sprint("a-refusal-whose-record-has-room-for-the-digest-", index), 5000, 0))
			}
			losses := slices.DeleteFunc(listHoldLosses(len(steps)), func(loss holdLoss) bool {
				return !slices.ContainsFunc(steps[loss.summaryStart:loss.summaryEnd], func(step *pb.Operation) bool { return step.GetCaptureHold().GetAmount() == 5000 })
			})
			loss := losses[random.IntN(len(losses))]
			f.loseSteps(steps, loss)
			f.addLostPeriod()
			reference.openAccounts()
			var missingNames []string
			lacksFollowUp := false
			for index, step := range steps {
				isRefused, isSummarized := reference.runSteps(step).GetStatus() == pb.Status_refused, index >= loss.summaryStart && index < loss.summaryEnd
				name := strings.TrimPrefix(step.GetCaptureHold().GetId()+step.GetAdjustHold().GetId()+step.GetVoidHold().GetId(), "us.")
				switch draw := random.IntN(4); {
				case name == "" || !isSummarized:
				case draw == 0 && (isRefused || step.GetCaptureHold() == nil):
					missingNames, lacksFollowUp = append(missingNames, name), lacksFollowUp || !isRefused
				case draw == 1 && isRefused:
					f.dropAnswer(name)
				}
			}
			t.Logf("steps %v, loss %+v, missing %v", steps, loss, missingNames)
			record := f.record
			for _, name := range missingNames {
				f.dropLines(name)
			}
			replayAndCheck := func() {
				f.replayRecord()
				require.Equal(t, len(missingNames) > 0, f.isRestricted())
				for _, name := range missingNames {
					require.True(t, f.mayHideName(name), name)
				}
				require.True(t, !lacksFollowUp || f.mayHideName("hold"))
			}
			f.Replicate()
			f.ApplyCut(ledgertest.US)
			lengths := f.GetStreamLengths()
			replayAndCheck()
			if random.IntN(2) == 0 {
				for shard, length := range lengths {
					lengths[shard] = f.drawStreamLength(random, shard, length)
				}
				f.RestoreRegion(lengths)
				f.addLostPeriod()
				replayAndCheck()
			}
			f.record, missingNames, lacksFollowUp = record, nil, false
			replayAndCheck()
			f.RestoreRegion(f.GetStreamLengths())
			require.False(t, f.isRestricted(), "after a restore that loses nothing")
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}

// No payment is involved, so only the digests can tell whether the second summary has writes without a line.
func TestSummarizedReplayOfHoldsAndRefusalsRestrictsNoShard(t *testing.T) {
	steps := []*pb.Operation{newHold(300), newCapture("refused", 400, 0), newAdjustment("raise", 350, time.Hour), newCapture("refused-again", 400, 0)}
	for _, loss := range listHoldLosses(len(steps)) {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			f, reference := newLedgerFixture(t), newLedgerFixture(t)
			f.loseSteps(steps, loss)
			f.addLostPeriod()
			f.Replicate()
			require.Empty(t, f.replayRecord())
			f.GrantRights(ledgertest.US, ledgertest.Payer, 1)
			f.RestoreFromNetChanges(f.SendAsNetChanges(), 0)
			f.addLostPeriod()
			require.Empty(t, f.replayRecord())
			require.False(t, f.isRestricted())
			reference.openAccounts()
			reference.runSteps(steps...)
			require.Equal(t, reference.probeHold(), f.probeHold())
		})
	}
}

func TestUnansweredLineDoesNotStandForARefusalOnAnotherAccount(t *testing.T) {
	f, refusal := newLedgerFixture(t), newCapture("order", 400, 0)
	steps := []*pb.Operation{newHold(300), refusal, newAdjustment("a-raise-whose-record-has-room-for-the-digest", 400, 0)}
	f.loseSteps(steps, holdLoss{summaryEnd: len(steps), lossStart: len(steps)})
	f.dropLines("order")
	f.addLine(newDeposit(ledgertest.NearPayee, "order", 1), nil)
	require.Contains(t, f.replayRecord(), "unanswered us.order")
	require.True(t, f.mayHideName("order"))
	f.addLine(refusal, nil)
	f.replayRecord()
	require.False(t, f.isRestricted())
}

func TestUnansweredLineDoesNotStandForAVoidOnAnotherAccount(t *testing.T) {
	f, otherVoid := newLedgerFixture(t), newVoid("a-void-whose-record-has-room-for-the-digest", false)
	f.loseSteps([]*pb.Operation{newHold(300), otherVoid}, holdLoss{summaryStart: 1, summaryEnd: 2, lossStart: 2})
	f.dropLines("a-void-whose-record-has-room-for-the-digest")
	require.True(t, f.isRestricted())
	otherVoid.GetVoidHold().AccountId = ledgertest.NearPayee
	f.addLine(otherVoid, nil)
	f.replayRecord()
	require.Equal(t, pb.Reason_hold_closed, f.executeOperation(newCapture("late", 300, 0)).Reason)
	require.True(t, f.isRestricted())
	otherVoid.GetVoidHold().AccountId = ledgertest.Payer
	f.addLine(otherVoid, nil)
	f.replayRecord()
	require.False(t, f.isRestricted())
}
