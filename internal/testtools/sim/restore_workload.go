package sim

import (
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// replayedWrite is a write of a restoreWorkload.
type replayedWrite struct {
	operation     *pb.Operation
	id, accountID string
	// payees is that of a transfer, hold or capture.
	payees []*pb.Payee
	// balanceChanges is the write's effect, by account ID.
	balanceChanges map[string]int64
	// answer is that from before the restore.
	answer     *pb.WriteResponse
	answerTime time.Duration
	// hold is that of an adjustment, capture or void.
	hold *replayedWrite
	// remaining and captured are what the confirmed follow-ups have left and taken of a confirmed hold.
	remaining, captured int64
	// extension is the last confirmed adjustment of a hold that has a timeout.
	extension *replayedWrite
}

// restoreWorkload draws rounds of writes in one region, on accounts of its own. A write depends only on the confirmed
// writes of earlier rounds. An account spends only its opening balance and its deposits, so no replay lacks funds in the end.
type restoreWorkload struct {
	s      *simulation
	region int
	// budgets is, by account ID, what the account may still spend.
	budgets    map[string]int64
	accountIDs []string
	// followed holds the holds, transfers and captures that may get a follow-up.
	followed                   []*replayedWrite
	openingCount, plainIDCount int
}

func (w *restoreWorkload) newOpening(owner int) *replayedWrite {
	w.openingCount++
	request := &pb.CreateAccountRequest{
		Id: fmt.Sprintf("%s.repeat-%d", w.s.cluster.Regions[owner].Name, w.openingCount), Currency: "USD", OpeningBalance: w.s.random.Int64N(3000),
	}
	if w.s.random.drawChance(0.3) {
		request.RightsRegions = w.s.drawRightsRegions()
	}
	return &replayedWrite{
		operation: &pb.Operation{Request: &pb.Operation_CreateAccount{CreateAccount: request}}, id: request.Id, accountID: request.Id,
		balanceChanges: map[string]int64{request.Id: request.OpeningBalance},
	}
}

func (w *restoreWorkload) drawRound() (round []*replayedWrite) {
	random := w.s.random
	for range 1 + random.IntN(3) {
		round = append(round, w.newOpening(w.getPrefixRegion()))
	}
	for _, accountID := range w.accountIDs {
		if round = append(round, w.drawPayment(accountID)); random.drawChance(0.08) {
			round = append(round, w.drawRightsChange(accountID))
		}
	}
	for _, parent := range w.followed {
		if random.drawChance(0.4) {
			round = append(round, w.drawFollowUp(parent))
		}
	}
	return slices.DeleteFunc(round, func(write *replayedWrite) bool { return write == nil })
}

// getPrefixRegion returns the region in the prefix of the IDs, which for a successor is the retired one.
func (w *restoreWorkload) getPrefixRegion() int {
	if o := w.s.operator.retirement; o != nil && w.s.getServingRegion(o.region) == w.region {
		return o.region
	}
	return w.region
}

func (w *restoreWorkload) newWrite(accountID string) *replayedWrite {
	write := &replayedWrite{operation: new(pb.Operation), id: w.s.mintOrderedID(w.getPrefixRegion()), accountID: accountID, balanceChanges: map[string]int64{}}
	if w.s.random.drawChance(0.5) {
		w.plainIDCount++
		write.id = fmt.Sprintf("%s.plain-%d", w.s.cluster.Regions[w.getPrefixRegion()].Name, w.plainIDCount)
	}
	return write
}

func (w *replayedWrite) addPayee(payeeID string, amount int64) {
	w.payees = append(w.payees, &pb.Payee{To: payeeID, Amount: amount})
	w.balanceChanges[w.accountID] -= amount
	w.balanceChanges[payeeID] += amount
}

// spendBudget returns write, or nil if its account may not spend amount.
func (w *restoreWorkload) spendBudget(write *replayedWrite, amount int64) *replayedWrite {
	if w.budgets[write.accountID] < amount {
		return nil
	}
	w.budgets[write.accountID] -= amount
	return write
}

func (w *restoreWorkload) drawPayment(accountID string) *replayedWrite {
	random, write := w.s.random, w.newWrite(accountID)
	others := slices.DeleteFunc(slices.Clone(w.accountIDs), func(other string) bool { return other == accountID })
	if random.drawChance(0.05) {
		return w.newEarlyVoid(accountID, drawElement(random, others...))
	}
	if random.drawChance(0.25) {
		return w.drawTransaction(write)
	}
	switch amount := 1 + random.Int64N(300); random.IntN(5) {
	case 0:
		write.operation.Request = &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: accountID, Id: write.id, Amount: 5 * amount}}
		write.balanceChanges[accountID] = 5 * amount
		return write
	case 1, 2:
		// A short timeout passes during the restore.
		write.setHold(drawElement(random, others...), amount, drawElement(random, time.Hour, time.Hour, 2*time.Second))
		return w.spendBudget(write, amount)
	default:
		for _, index := range random.Perm(len(others))[:min(len(others), 1+random.IntN(3))] {
			write.addPayee(others[index], 1+random.Int64N(amount))
		}
		write.operation.Request = &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: accountID, Id: write.id, Payees: write.payees}}
		return w.spendBudget(write, -write.balanceChanges[accountID])
	}
}

func (w *restoreWorkload) newRefund(parent *replayedWrite, payeeID string, amount int64) *replayedWrite {
	write := w.newWrite(payeeID)
	write.addPayee(parent.accountID, amount)
	write.operation.Request = &pb.Operation_Refund{
		Refund: &pb.RefundRequest{AccountId: payeeID, Id: write.id, Payer: parent.accountID, PaymentId: parent.id, Amount: amount},
	}
	return write
}

func (w *restoreWorkload) drawFollowUp(parent *replayedWrite) *replayedWrite {
	if parent.operation.GetCreateHold() != nil {
		return w.spendBudget(w.drawHoldChange(parent, 1+w.s.random.Int64N(200), w.accountIDs))
	}
	payee := drawElement(w.s.random, parent.payees...)
	amount := drawElement(w.s.random, payee.Amount, 1+payee.Amount/3, 1+payee.Amount/4)
	return w.spendBudget(w.newRefund(parent, payee.To, amount), amount)
}

func (w *replayedWrite) isFunding() bool {
	return w.operation.GetCreateAccount() != nil || w.operation.GetDeposit() != nil
}

func (w *restoreWorkload) recordConfirmation(write *replayedWrite) {
	if write.operation.GetCreateAccount() != nil {
		w.accountIDs = append(w.accountIDs, write.accountID)
	}
	if write.isFunding() {
		w.budgets[write.accountID] += write.balanceChanges[write.accountID]
	} else if len(write.payees) > 0 && write.operation.GetRefund() == nil {
		w.followed = append(w.followed, write)
	}
}
