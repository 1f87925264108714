package replay

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newOpening(accountID string, balance int64) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Id: accountID, Currency: "USD", OpeningBalance: balance}}}
}

func newDeposit(accountID, name string, amount int64) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: accountID, Id: "us." + name, Amount: amount}}}
}

func newWithdrawal(name string, amount int64) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: ledgertest.Payer, Id: "us." + name, Amount: amount}}}
}

func newTransfer(payerID, name, payeeID string, amount int64) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: payerID, Id: "us." + name, To: payeeID, Amount: amount}}}
}

// newHold returns the hold that all follow-ups of these tests name.
func newHold(amount int64) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
		AccountId: ledgertest.Payer, Id: "us.hold", To: ledgertest.FarPayee, Amount: amount, Timeout: durationpb.New(ledgertest.HoldTimeout),
	}}}
}

func newAdjustment(name string, amount int64, timeout time.Duration) *pb.Operation {
	request := &pb.AdjustHoldRequest{AccountId: ledgertest.Payer, HoldId: "us.hold", Id: "us." + name, Amount: amount}
	if timeout != 0 {
		request.Timeout = durationpb.New(timeout)
	}
	return &pb.Operation{Request: &pb.Operation_AdjustHold{AdjustHold: request}}
}

func newCapture(name string, amount int64, options postings.HoldOptions) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_CaptureHold{CaptureHold: &pb.CaptureHoldRequest{
		AccountId: ledgertest.Payer, HoldId: "us.hold", Id: "us." + name, Amount: amount,
		KeepOpen: options&postings.KeepOpen != 0, AllowExcess: options&postings.AllowExcess != 0,
	}}}
}

func newSplitCapture(name string, amount int64, options postings.HoldOptions) *pb.Operation {
	operation := newCapture(name, 0, options)
	operation.GetCaptureHold().Payees = []*pb.Payee{{To: ledgertest.FarPayee, Amount: amount - 3}, {To: ledgertest.NearPayee, Amount: 3}}
	return operation
}

func newVoid(name string, allowMissing bool) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_VoidHold{VoidHold: &pb.VoidHoldRequest{
		AccountId: ledgertest.Payer, HoldId: "us.hold", Id: "us." + name, AllowMissing: allowMissing,
	}}}
}

const (
	keepOpen    = postings.KeepOpen
	allowExcess = postings.AllowExcess
	// expiryDelay passes the deadline of the hold, but not that of an extension.
	expiryDelay = 2 * ledgertest.HoldTimeout
)

// holdHistories lists what follows a hold of 300. nil stands for expiryDelay.
var holdHistories = map[string][]*pb.Operation{
	"open":                       {},
	"partly captured":            {newCapture("a", 100, keepOpen), newSplitCapture("b", 50, keepOpen)},
	"exhausted":                  {newCapture("a", 100, keepOpen), newCapture("b", 200, keepOpen)},
	"exhausted with an excess":   {newCapture("a", 300, keepOpen), newCapture("b", 50, keepOpen|allowExcess)},
	"exhausted by an adjustment": {newCapture("a", 100, keepOpen), newAdjustment("b", 100, 0)},
	"exhausted and voided":       {newCapture("a", 300, keepOpen), newVoid("b", false)},
	"raised":                     {newAdjustment("a", 400, 0), newCapture("b", 350, keepOpen|allowExcess)},
	"extended":                   {newAdjustment("a", 400, time.Hour), nil, newCapture("b", 350, keepOpen)},
	"shortened":                  {newAdjustment("a", 300, time.Hour), newAdjustment("b", 200, time.Second), nil},
	"expired":                    {newCapture("a", 100, keepOpen|allowExcess), nil, newCapture("refused", 1, 0)},
	"captured after its expiry":  {newCapture("a", 100, keepOpen), nil, newCapture("b", 60, keepOpen|allowExcess)},
	"ended after its expiry":     {nil, newSplitCapture("a", 60, allowExcess)},
	"voided":                     {newCapture("a", 100, keepOpen), newVoid("b", false)},
	"voided after its expiry":    {nil, newVoid("a", false)},
	"captured":                   {newCapture("a", 100, keepOpen), newCapture("b", 150, 0)},
	"captured with an excess":    {newCapture("a", 350, allowExcess)},
}

// unansweredFollowUps come last. Each is sent during the outage, or before the loss.
var unansweredFollowUps = map[string]*pb.Operation{
	"none":           nil,
	"capture":        newCapture("unanswered", 20, keepOpen),
	"final capture":  newCapture("unanswered", 20, 0),
	"excess capture": newCapture("unanswered", 320, allowExcess),
	"extension":      newAdjustment("unanswered", 390, 2*time.Hour),
	"void":           newVoid("unanswered", true),
}

// holdLoss says which steps of a history survive. Those from summaryStart to summaryEnd do so as a summary, and those from lossStart are lost.
type holdLoss struct {
	summaryStart, summaryEnd, lossStart int
	// keepsCredits means that the payee's shard loses nothing, and losesPayee that it loses all, with the payee's opening.
	keepsCredits, losesPayee bool
}

func listHoldLosses(stepCount int) (losses []holdLoss) {
	for lossStart := range stepCount + 1 {
		losses = append(losses, holdLoss{lossStart: lossStart}, holdLoss{lossStart: lossStart, losesPayee: true})
		for summaryEnd := range lossStart + 1 {
			for summaryStart := range summaryEnd {
				losses = append(losses, holdLoss{summaryStart: summaryStart, summaryEnd: summaryEnd, lossStart: lossStart})
			}
		}
	}
	for _, loss := range losses {
		if loss.keepsCredits = true; !loss.losesPayee && loss.lossStart < stepCount {
			losses = append(losses, loss)
		}
	}
	return losses
}

// keepsEffect reports whether the last step, a write that has the given answer, is in effect after the restore.
func (l holdLoss) keepsEffect(stepCount int, write *pb.Operation, answer *pb.WriteResponse) bool {
	isPayment := write.GetCaptureHold() != nil && answer.Status == pb.Status_confirmed
	if l.lossStart < stepCount {
		return l.keepsCredits && isPayment
	}
	return l.summaryEnd < stepCount || isPayment
}

func (f *ledgerFixture) openPayer() {
	f.recordOperations(newOpening(ledgertest.Payer, 1000), newOpening(ledgertest.NearPayee, 0))
}

func (f *ledgerFixture) openAccounts() {
	f.openPayer()
	f.recordOperations(newOpening(ledgertest.FarPayee, 0))
}

func (f *ledgerFixture) runSteps(steps ...*pb.Operation) (lastAnswer *pb.WriteResponse) {
	for _, step := range steps {
		if step == nil {
			f.advanceTime(expiryDelay)
		} else {
			lastAnswer = f.recordOperations(step)
		}
	}
	return lastAnswer
}

// loseSteps opens the accounts, runs steps, and restores us with loss.
func (f *ledgerFixture) loseSteps(steps []*pb.Operation, loss holdLoss) (lastAnswer *pb.WriteResponse) {
	runRange := func(start, end int) {
		if answer := f.runSteps(steps[start:end]...); answer != nil {
			lastAnswer = answer
		}
	}
	f.openPayer()
	payeeLength := f.GetStreamLengths()[1]
	f.recordOperations(newOpening(ledgertest.FarPayee, 0))
	runRange(0, loss.summaryStart)
	var summaryEnds ledgertest.StreamLengths
	if loss.summaryEnd > 0 {
		f.Replicate()
		runRange(loss.summaryStart, loss.summaryEnd)
		f.GrantRights(ledgertest.US, ledgertest.Payer, 1)
		f.ApplyCut(ledgertest.US)
		summaryEnds = f.GetStreamLengths()
	}
	runRange(loss.summaryEnd, loss.lossStart)
	var netChanges [ledgertest.ShardCount]*netchange.NetChange
	if loss.summaryEnd > 0 {
		netChanges = f.SendAsNetChangesUntil(summaryEnds)
	}
	lengths := f.GetStreamLengths()
	if runRange(loss.lossStart, len(steps)); loss.keepsCredits {
		lengths[1] = f.GetStreamLengths()[1]
	} else if loss.losesPayee {
		lengths[1] = payeeLength
	}
	f.RestoreFromNetChangesUntil(netChanges, 0, lengths)
	return lastAnswer
}

// probeHold returns the state of the hold before and after each of some further follow-ups, and their outcomes.
func (f *ledgerFixture) probeHold() []string {
	observations := f.describeHold()
	for _, probe := range []*pb.Operation{
		newCapture("next", 1, keepOpen), newCapture("next-excess", 330, keepOpen|allowExcess), newVoid("next-void", false), newCapture("last", 1, allowExcess),
	} {
		observations = append(append(observations, f.executeOperation(probe).Reason.String()), f.describeHold()...)
	}
	return observations
}

// holdCase is one cell of the table.
type holdCase struct {
	history    []*pb.Operation
	unanswered *pb.Operation
	// isSentBeforeLoss makes unanswered the last step.
	isSentBeforeLoss bool
	loss             holdLoss
	// outage is the time from the restore to the replay.
	outage time.Duration
}

func (c holdCase) listSteps() []*pb.Operation {
	steps := append([]*pb.Operation{newHold(300)}, c.history...)
	if c.isSentBeforeLoss {
		return append(steps, c.unanswered)
	}
	return steps
}

func (c holdCase) compareWithReference(t *testing.T) {
	f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), c.listSteps()
	lastAnswer := f.loseSteps(steps, c.loss)
	var expectedProblems []string
	if c.unanswered != nil {
		expectedProblems = []string{"unanswered us.unanswered"}
	}
	if c.isSentBeforeLoss {
		if f.record = f.record[:len(f.record)-1]; !c.loss.keepsEffect(len(steps), c.unanswered, lastAnswer) {
			steps = steps[:len(steps)-1]
		} else if c.loss.summaryEnd == len(steps) {
			// Nothing can tell that the summary's unreplayed payment is this capture.
			require.Subset(t, []string{"ambiguous us.hold", "unanswered us.unanswered"}, f.replayRecord())
			require.EqualValues(t, 1, f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.CountUnreplayedPayments())
			require.Zero(t, f.GetReplica(ledgertest.US, ledgertest.Payer).Holds.CountOpenHolds())
			return
		}
	} else if c.unanswered != nil {
		f.addLine(c.unanswered, nil)
	}
	reference.openAccounts()
	reference.runSteps(steps...)
	reference.advanceTime(c.outage)
	f.advanceTime(c.outage)
	require.Equal(t, expectedProblems, f.replayRecord())
	require.Equal(t, reference.describeHold(), f.describeHold(), "after the replay")

	require.Empty(t, f.RestoreRegion(f.GetStreamLengths()), "repairs of a second restore, which loses nothing")
	lengths := f.GetStreamLengths()
	require.Equal(t, expectedProblems, f.replayRecord())
	require.Equal(t, lengths, f.GetStreamLengths(), "stream lengths after a second replay")
	if c.unanswered != nil {
		require.Equal(t, reference.executeOperation(c.unanswered).Reason, f.executeOperation(c.unanswered).Reason, "answer to the retry")
	}
	require.Equal(t, reference.probeHold(), f.probeHold())
}

var runsWholeTable = flag.Bool("whole-table", false, "run every cell of TestHoldTable, which takes minutes on one core")

const tableStride = 31

// After a restore and a replay, a hold reads the same as without the loss, and answers the next follow-ups in the same way.
// Without -whole-table, it runs every tableStride-th cell that has an unanswered follow-up.
func TestHoldTable(t *testing.T) {
	for historyName, history := range holdHistories {
		t.Run(historyName, func(t *testing.T) {
			t.Parallel()
			cellIndex := len(historyName)
			for _, unansweredName := range slices.Sorted(maps.Keys(unansweredFollowUps)) {
				unanswered := unansweredFollowUps[unansweredName]
				for _, isSentBeforeLoss := range slices.Compact([]bool{false, unanswered != nil}) {
					c := holdCase{history: history, unanswered: unanswered, isSentBeforeLoss: isSentBeforeLoss}
					for _, c.loss = range listHoldLosses(len(c.listSteps())) {
						for _, c.outage = range []time.Duration{0, expiryDelay} {
							if cellIndex++; unanswered == nil || *runsWholeTable || cellIndex%tableStride == 0 {
								t.Run(fmt.Sprintf("%s/sent=%t/%v/%v", unansweredName, isSentBeforeLoss, c.loss, c.outage), c.compareWithReference)
							}
						}
					}
				}
			}
		})
	}
}

func TestVoidAfterAnExpiryLeavesNoWriteUnfunded(t *testing.T) {
	for _, allowMissing := range []bool{false, true} {
		f := newLedgerFixture(t)
		f.loseSteps([]*pb.Operation{
			newHold(1000), nil, newTransfer(ledgertest.Payer, "order", ledgertest.FarPayee, 1000), newTransfer(ledgertest.FarPayee, "return", ledgertest.Payer, 1000),
			newVoid("reversal", allowMissing), newWithdrawal("cash", 1000),
		}, holdLoss{})
		require.Empty(t, f.replayRecord())
		f.RequireBalance(ledgertest.US, ledgertest.Payer, 0, 0)
	}
}

func TestUnfundedDebitDoesNotExpireAnExtendedHold(t *testing.T) {
	for _, keepsNullLine := range []bool{false, true} {
		f := newLedgerFixture(t)
		f.openAccounts()
		f.recordOperations(newHold(1000))
		extension := newAdjustment("extension", 1000, time.Hour)
		if f.executeOperation(extension); keepsNullLine {
			f.addLine(extension, nil)
		}
		f.advanceTime(expiryDelay)
		lengths := f.GetStreamLengths()
		f.executeOperation(newDeposit(ledgertest.Payer, "unrecorded", 500))
		f.recordOperations(newWithdrawal("cash", 500))
		f.RestoreRegion(lengths)
		require.Contains(t, f.replayRecord(), "unfunded us.cash")
		f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 1000)
	}
}

// The record has no line for the follow-ups, which survive.
func TestLedgerOverrulesARecordThatLacksFollowUps(t *testing.T) {
	for _, isSummarized := range []bool{false, true} {
		f, reference := newLedgerFixture(t), newLedgerFixture(t)
		steps, loss := []*pb.Operation{newHold(300), newAdjustment("a", 400, time.Hour), newCapture("b", 100, keepOpen)}, holdLoss{lossStart: 3}
		if isSummarized {
			steps, loss = append(steps, newDeposit(ledgertest.Payer, "summarized", 1)), holdLoss{summaryStart: 3, summaryEnd: 4, lossStart: 4}
		}
		f.loseSteps(steps, loss)
		f.record = slices.DeleteFunc(f.record, func(line string) bool { return strings.Contains(line, `"us.a"`) || strings.Contains(line, `"us.b"`) })
		f.advanceTime(expiryDelay)
		require.Empty(t, f.replayRecord())
		reference.openAccounts()
		reference.runSteps(append(steps, nil)...)
		require.Equal(t, reference.probeHold(), f.probeHold())
	}
}

func TestRetryOfAReplayedHoldHasItsFirstDeadline(t *testing.T) {
	for _, loss := range listHoldLosses(2) {
		f, steps := newLedgerFixture(t), []*pb.Operation{newHold(300), newAdjustment("a", 400, time.Second)}
		f.loseSteps(steps, loss)
		f.advanceTime(expiryDelay)
		require.Empty(t, f.replayRecord())
		answered := slices.DeleteFunc(parseLines(t, f.record...), func(write *Write) bool { return write.holdDeadline == 0 })
		for index, step := range steps {
			require.Equal(t, answered[index].message.Answer.GetHoldDeadline(), f.executeOperation(step).GetHoldDeadline(), "%v after %v", step, loss)
		}
	}
}

// No record has the hold, so its client sends it again.
func TestRepeatedHoldIgnoresTheFollowUpsOfItsSummarizedPredecessor(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{newHold(300), nil}, holdLoss{summaryEnd: 1, lossStart: 2})
	f.recordOperations(newHold(300))
	require.Equal(t, pb.Status_confirmed, f.executeOperation(newCapture("a", 100, 0)).Status)
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 900, 0)
}

// The first run lacks the follow-up's answer, and reopens the hold without it. If it lacks the request too, the hold stays released.
func TestSummarizedFollowUpTakesEffectInALaterRun(t *testing.T) {
	for _, followUp := range []*pb.Operation{newVoid("late", false), newAdjustment("late", 400, time.Hour), newAdjustment("late", 200, 0)} {
		for _, outage := range []time.Duration{0, expiryDelay} {
			for missingLineCount, expectedProblem := range map[int]string{1: "unanswered us.late", 2: "ambiguous us.hold"} {
				f, reference, steps := newLedgerFixture(t), newLedgerFixture(t), []*pb.Operation{newHold(300), followUp}
				f.loseSteps(steps, holdLoss{summaryStart: 1, summaryEnd: 2, lossStart: 2})
				f.advanceTime(outage)
				record := f.record
				f.record = record[:len(record)-missingLineCount]
				require.Equal(t, []string{expectedProblem}, f.replayRecord())
				f.record = record
				require.Empty(t, f.replayRecord())
				reference.openAccounts()
				reference.runSteps(steps...)
				reference.advanceTime(outage)
				require.Equal(t, reference.probeHold(), f.probeHold(), "%v after %v", followUp, outage)
			}
		}
	}
}
