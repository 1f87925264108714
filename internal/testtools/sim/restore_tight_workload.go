package sim

import (
	"slices"
	"strconv"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
)

const (
	tightAccountCount = 3
	// tightStepCount is the number of tight writes after each round.
	tightStepCount = 4
	// expiringHoldTimeout passes before the loss or during the restore, but not during a replay.
	expiringHoldTimeout = 3 * time.Second
)

// tightWorkload draws one write at a time, on accounts of its own. Most debits spend all that their account has, and so
// depend on every earlier credit, grant, void and expiry.
type tightWorkload struct {
	loss       *regionLoss
	accountIDs []string
	holds      []*replayedWrite
	// lastAccountID is the account that the last write funded.
	lastAccountID string
	// expiryWaitCount bounds the length of a run.
	expiryWaitCount int
}

func (w *tightWorkload) runWrite(write *replayedWrite) (isConfirmed bool) {
	w.loss.runWrites([]*replayedWrite{write})
	return write.answer.Status == pb.Status_confirmed
}

func (w *tightWorkload) openAccounts() {
	for range tightAccountCount {
		opening := w.loss.newOpening(w.loss.region)
		opening.operation.GetCreateAccount().OpeningBalance, opening.balanceChanges = 0, nil
		w.runWrite(opening)
		w.accountIDs = append(w.accountIDs, opening.id)
	}
}

// runDeposit deposits in region, which then has the rights.
func (w *tightWorkload) runDeposit(region int, accountID string) {
	write, amount := w.loss.newWrite(accountID), 1+w.loss.s.random.Int64N(300)
	if region != w.loss.region {
		write.id = w.loss.s.mintOrderedID(region)
	}
	write.operation.Request = &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: accountID, Id: write.id, Amount: amount}}
	write.balanceChanges[accountID], w.lastAccountID = amount, accountID
	w.runWrite(write)
}

// runBorrowingDebit needs the links to the other regions.
func (w *tightWorkload) runBorrowingDebit() {
	s := w.loss.s
	accountID := drawElement(s.random, w.accountIDs...)
	w.runDeposit((w.loss.region+1)%len(s.regions), accountID)
	available, _ := strconv.ParseInt(w.loss.requireAccount(w.loss.region, accountID).Available, 10, 64)
	w.runDebit(accountID, available)
}

func (w *tightWorkload) runSteps(count int) {
	random := w.loss.s.random
	for range count {
		openHolds := slices.DeleteFunc(slices.Clone(w.holds), func(hold *replayedWrite) bool { return hold.remaining == 0 })
		if len(openHolds) > 0 && random.drawChance(0.35) {
			w.runFollowUp(drawElement(random, openHolds...))
		} else {
			w.spendShare(drawElement(random, w.lastAccountID, w.lastAccountID, drawElement(random, w.accountIDs...)))
		}
	}
}

func (w *tightWorkload) readShare(accountID string) int64 {
	share, _ := strconv.ParseInt(w.loss.requireAccount(w.loss.region, accountID).Rights[w.loss.s.cluster.Regions[w.loss.region].Name], 10, 64)
	return share
}

func (w *tightWorkload) spendShare(accountID string) {
	if share := w.readShare(accountID); share == 0 {
		w.runDeposit(w.loss.region, accountID)
	} else {
		w.runDebit(accountID, drawElement(w.loss.s.random, share, share, share, (share+1)/2))
	}
}

func (w *tightWorkload) drawPayee(payerID string) string {
	return drawElement(w.loss.s.random, slices.DeleteFunc(slices.Clone(w.accountIDs), func(other string) bool { return other == payerID })...)
}

func (w *tightWorkload) runDebit(accountID string, amount int64) {
	random, write := w.loss.s.random, w.loss.newWrite(accountID)
	if random.drawChance(0.25) && w.loss.s.cluster.GetClusterVersion() >= version.V6 {
		w.runOverdraft(write, amount, random.drawChance(0.4))
		return
	}
	switch random.IntN(8) {
	case 0:
		write.operation.Request = &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: accountID, Id: write.id, Amount: amount}}
		write.balanceChanges[accountID] = -amount
		w.runWrite(write)
	case 1, 2, 3:
		write.setHold(w.drawPayee(accountID), amount, drawElement(random, time.Hour, expiringHoldTimeout))
		if w.runWrite(write) {
			w.holds = append(w.holds, write)
		}
	default:
		w.runTransfer(write, amount)
	}
}

func (w *tightWorkload) runTransfer(write *replayedWrite, amount int64) {
	w.lastAccountID = w.drawPayee(write.accountID)
	write.addPayee(w.lastAccountID, amount)
	write.operation.Request = &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: write.accountID, Id: write.id, Payees: write.payees}}
	w.runWrite(write)
}

// runLastTransfer returns at the confirmation of a transfer, whose credit may still be pending.
func (w *tightWorkload) runLastTransfer() {
	w.runDeposit(w.loss.region, w.lastAccountID)
	w.runTransfer(w.loss.newWrite(w.lastAccountID), 1)
}

// runFollowUp adjusts, captures or voids hold, or waits for its expiry, spends what that released, and may then capture it late.
func (w *tightWorkload) runFollowUp(hold *replayedWrite) {
	s := w.loss.s
	if w.lastAccountID = hold.accountID; hold.getHoldTimeout() != expiringHoldTimeout || w.expiryWaitCount == 2 || s.random.drawChance(0.3) {
		write, _ := w.loss.drawHoldChange(hold, w.readShare(hold.accountID), w.accountIDs)
		w.runWrite(write)
		return
	}
	w.expiryWaitCount++
	s.runFor(max(0, hold.getDeadlineWrite().answerTime+expiringHoldTimeout+200*time.Millisecond-s.now))
	if w.holds = slices.DeleteFunc(w.holds, func(other *replayedWrite) bool { return other == hold }); s.random.drawChance(0.8) {
		s.counters["sim_restore_spent_expiries"]++
		w.spendShare(hold.accountID)
	}
	if s.random.drawChance(0.5) {
		w.runDeposit(w.loss.region, hold.accountID)
		capture := w.loss.newWrite(hold.accountID)
		capture.setCapture(hold, max(1, w.readShare(hold.accountID)), s.random.drawChance(0.3))
		if capture.operation.GetCaptureHold().AllowExcess = true; w.runWrite(capture) {
			s.counters["sim_restore_late_captures"]++
		}
	}
}
