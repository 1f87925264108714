package sim

import (
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
)

func (w *replayedWrite) setTransaction(list ...*pb.Leg) {
	w.operation.Request = &pb.Operation_CreateTransaction{CreateTransaction: &pb.CreateTransactionRequest{Id: w.id, Legs: list}}
}

// limitToLocalShare follows the advice of the error for a leg with up_to whose rights are unreachable, since the region may stay cut off.
func (w *replayedWrite) limitToLocalShare(result *pb.Result) {
	if strings.Contains(result.GetError().GetMessage(), "set local_only to move only this region's share") {
		w.operation.GetCreateTransaction().LocalOnly = true
	}
}

// applyTransactionAnswer sets the effect of a confirmed transaction, and the payees of its first payer, which may refund it.
func (w *replayedWrite) applyTransactionAnswer() {
	list := w.answer.GetTransaction().GetLegs()
	if len(list) == 0 {
		return
	}
	clear(w.balanceChanges)
	for _, leg := range list {
		w.balanceChanges[leg.From] -= leg.Amount
		w.balanceChanges[leg.To] += leg.Amount
	}
	w.payees, _ = legs.ListPayees(list, w.accountID)
}

// drawTransaction returns write with legs that the budgets of their payers cover, or nil.
func (w *restoreWorkload) drawTransaction(write *replayedWrite) *replayedWrite {
	var list []*pb.Leg
	for payerID := write.accountID; len(list) < 4; payerID = drawElement(w.s.random, w.accountIDs...) {
		leg := &pb.Leg{From: payerID, To: drawElement(w.s.random, w.accountIDs...), Amount: 1 + w.s.random.Int64N(200), UpTo: w.s.random.drawChance(0.2)}
		if leg.From == leg.To || w.budgets[payerID] < leg.Amount {
			break
		}
		w.budgets[payerID] -= leg.Amount
		list = append(list, leg)
	}
	if len(list) == 0 || w.s.cluster.GetClusterVersion() < version.V6 {
		return nil
	}
	write.setTransaction(list...)
	return write
}

// runOverdraft pays a little more than amount, of which another account pays what the account of write lacks. With isReversed, the
// two swap their roles, so that the first leg may move nothing.
func (w *tightWorkload) runOverdraft(write *replayedWrite, amount int64, isReversed bool) {
	random, firstID, secondID := w.loss.s.random, write.accountID, w.drawPayee(write.accountID)
	w.lastAccountID = w.accountIDs[slices.IndexFunc(w.accountIDs, func(id string) bool { return id != firstID && id != secondID })]
	if isReversed {
		firstID, secondID, write.accountID = secondID, firstID, secondID
	} else if random.drawChance(0.7) {
		w.runDeposit(w.loss.region, secondID)
		w.lastAccountID = w.accountIDs[slices.IndexFunc(w.accountIDs, func(id string) bool { return id != firstID && id != secondID })]
	}
	write.setTransaction(
		&pb.Leg{From: firstID, To: w.lastAccountID, Amount: amount + random.Int64N(3), UpTo: true},
		&pb.Leg{From: secondID, To: w.lastAccountID, RemainderOf: new(uint32(0))},
	)
	write.operation.GetCreateTransaction().LocalOnly = random.drawChance(0.7)
	w.runWrite(write)
}

// checkWholeTransactions requires that a restore without summaries has kept all legs of each transaction or none, before any replay.
func (l *regionLoss) checkWholeTransactions() {
	if len(l.report.SummarizedPeriods) > 0 {
		return
	}
	changes := map[[2]string]int64{}
	for _, accountID := range slices.Concat(l.accountIDs, l.tight.accountIDs) {
		// A closed region answers only for the accounts that have survived.
		for range 3 {
			page, err := blockingCluster{l.s}.ListEntries(l.region, &pb.ListEntriesRequest{AccountId: accountID, PageSize: server.MaxPageSize})
			for _, entry := range page.GetEntries() {
				changes[[2]string{entry.PaymentId, accountID}] += entry.Amount
			}
			if err == nil {
				break
			}
		}
	}
	for _, write := range slices.Concat(l.rounds...) {
		if write.answer.Transaction == nil || write.answer.Status != pb.Status_confirmed {
			continue
		}
		isWhole, isAbsent := true, true
		for accountID, expected := range write.balanceChanges {
			actual := changes[[2]string{write.id, accountID}]
			isWhole, isAbsent = isWhole && actual == expected, isAbsent && actual == 0
		}
		if l.s.counters["sim_restore_transactions"]++; !isWhole && (!isAbsent || !l.mayBeLost(write)) {
			failRun("a restore has kept only a part of the transaction {%v}", write.getAnsweredWrite())
		}
	}
}
