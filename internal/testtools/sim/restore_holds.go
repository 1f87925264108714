package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func (w *replayedWrite) setHold(payeeID string, amount int64, timeout time.Duration) {
	w.payees = []*pb.Payee{{To: payeeID, Amount: amount}}
	w.operation.Request = &pb.Operation_CreateHold{
		CreateHold: &pb.CreateHoldRequest{AccountId: w.accountID, Id: w.id, To: payeeID, Amount: amount, Timeout: durationpb.New(timeout)},
	}
}

// getDeadlineWrite returns the write that has set the deadline of the hold w.
func (w *replayedWrite) getDeadlineWrite() *replayedWrite { return cmp.Or(w.extension, w) }

func (w *replayedWrite) getHoldTimeout() time.Duration {
	operation := w.getDeadlineWrite().operation
	return cmp.Or(operation.GetCreateHold().GetTimeout(), operation.GetAdjustHold().GetTimeout()).AsDuration()
}

func (w *replayedWrite) setCapture(hold *replayedWrite, amount int64, keepOpen bool) {
	w.addPayee(hold.payees[0].To, amount)
	w.hold, w.operation.Request = hold, &pb.Operation_CaptureHold{CaptureHold: &pb.CaptureHoldRequest{
		AccountId: w.accountID, HoldId: hold.id, Id: w.id, Amount: amount, KeepOpen: keepOpen,
	}}
}

func (w *replayedWrite) setVoid(hold *replayedWrite, allowMissing bool) {
	w.hold, w.operation.Request = hold, &pb.Operation_VoidHold{
		VoidHold: &pb.VoidHoldRequest{AccountId: w.accountID, HoldId: hold.id, Id: w.id, AllowMissing: allowMissing},
	}
}

// updateHold applies the confirmed write w to the hold that it makes or follows.
func (w *replayedWrite) updateHold() {
	switch capture, adjustment := w.operation.GetCaptureHold(), w.operation.GetAdjustHold(); {
	case w.hold == nil:
		w.remaining = w.operation.GetCreateHold().GetAmount()
	case adjustment != nil:
		if w.hold.remaining = adjustment.Amount - w.hold.captured; adjustment.Timeout != nil {
			w.hold.extension = w
		}
	case capture.GetKeepOpen():
		w.hold.remaining, w.hold.captured = max(0, w.hold.remaining-capture.Amount), w.hold.captured+capture.Amount
	default:
		w.hold.remaining = 0
	}
}

// drawHoldChange returns an adjustment, capture or void of hold, and what that spends beyond the hold: 0 or spare.
// A capture may pay a fee to one of accountIDs.
func (w *restoreWorkload) drawHoldChange(hold *replayedWrite, spare int64, accountIDs []string) (write *replayedWrite, cost int64) {
	random, holdAmount := w.s.random, hold.payees[0].Amount
	write, cost = w.newWrite(hold.accountID), drawElement(random, 0, spare)
	switch draw := random.IntN(100); {
	case draw < 10:
		write.setVoid(hold, random.drawChance(0.5))
		return write, 0
	case draw < 40:
		request := &pb.AdjustHoldRequest{AccountId: write.accountID, HoldId: hold.id, Id: write.id, Amount: hold.captured + hold.remaining + cost}
		if cost == 0 {
			request.Amount = max(1, request.Amount-drawElement(random, 0, hold.remaining/2, hold.remaining/2, hold.remaining))
		}
		if random.drawChance(0.6) {
			request.Timeout = durationpb.New(drawElement(random, time.Hour, time.Hour, expiringHoldTimeout))
		}
		write.hold, write.operation.Request = hold, &pb.Operation_AdjustHold{AdjustHold: request}
	case draw < 60:
		write.setCapture(hold, max(1, cost+drawElement(random, hold.remaining, hold.remaining/2)), random.drawChance(0.4))
		write.operation.GetCaptureHold().AllowExcess = true
	default:
		write.setCapture(hold, drawElement(random, max(1, hold.remaining), 1+holdAmount/3, 1+holdAmount/4), random.drawChance(0.6))
		cost = 0
	}
	if capture := write.operation.GetCaptureHold(); capture.GetAmount() > 1 && random.drawChance(0.35) {
		feePayeeID, payee, fee := drawElement(random, accountIDs...), write.payees[0], 1+random.Int64N(capture.Amount-1)
		if feePayeeID != write.accountID && feePayeeID != payee.To {
			write.payees, write.balanceChanges = nil, map[string]int64{}
			write.addPayee(payee.To, payee.Amount-fee)
			write.addPayee(feePayeeID, fee)
			capture.Payees = write.payees
		}
	}
	return write, cost
}

// newEarlyVoid returns a void whose hold has not been sent.
func (w *restoreWorkload) newEarlyVoid(accountID, payeeID string) *replayedWrite {
	hold, void := w.newWrite(accountID), w.newWrite(accountID)
	hold.setHold(payeeID, 1, time.Hour)
	void.setVoid(hold, true)
	return void
}

// sendLateHolds sends each hold whose void has come first with the given probability, and requires its refusal.
func (l *regionLoss) sendLateHolds(probability float64) {
	var holds []*replayedWrite
	for _, write := range slices.Concat(l.rounds...) {
		if write.hold != nil && write.hold.answer == nil && write.answer.Status == pb.Status_confirmed && l.s.random.drawChance(probability) {
			holds = append(holds, write.hold)
		}
	}
	l.runWrites(holds)
	for _, hold := range holds {
		if l.s.counters["sim_restore_late_holds"]++; hold.answer.Reason != pb.Reason_hold_closed {
			failRun("{%v} followed its void, and returned {%v}", hold.operation, hold.answer)
		}
	}
}

// voidOverdueHold takes the retryable result of a write that follows hold. An isolated region without an agreed time decides no capture or adjustment of
// a hold that is overdue by its clock, so the client voids the hold. The run fails if the hold is not overdue at clockOffset.
func (l *regionLoss) voidOverdueHold(hold *replayedWrite, result *pb.Result, clockOffset time.Duration) {
	message := result.GetError().GetMessage()
	if l.isolationTime == 0 || l.lossTime != 0 || !strings.Contains(message, noAgreedTimeText) {
		return
	}
	deadline := time.Unix(0, int64(hold.getDeadlineWrite().answer.Timestamp)).Sub(epoch) + hold.getHoldTimeout()
	l.s.checkOverdue(deadline, clockOffset, message)
	l.s.counters["sim_restore_overdue_holds_voided"]++
	void := l.newWrite(hold.accountID)
	void.setVoid(hold, false)
	l.runWrites([]*replayedWrite{void})
}

// checkHoldTotals requires the total and the captured amount of each hold that is open in a run without the loss.
func (l *regionLoss) checkHoldTotals() {
	for _, hold := range slices.Concat(l.rounds...) {
		if hold.remaining == 0 || hold.getHoldTimeout() <= expiringHoldTimeout {
			continue
		}
		var actual *pb.Hold
		for deadline := l.s.now + recoveryTimeout; actual == nil && l.s.now < deadline; {
			request := l.s.newRequest("")
			requireValid(l.s.regions[l.region].converter.ConvertGetHold(&pb.GetHoldRequest{AccountId: hold.accountID, HoldId: hold.id}, request))
			if actual = l.s.callNode(l.s.drawEntryNode(l.region), request).GetHold(); actual == nil {
				l.s.runFor(statusPollInterval)
			}
		}
		if actual.GetRemaining() != hold.remaining || actual.GetCaptured() != hold.captured || actual.GetAmount() != hold.captured+hold.remaining {
			failRun("after a restore and a replay, a hold is {%v}, expected %d captured and %d remaining", actual, hold.captured, hold.remaining)
		}
	}
}
