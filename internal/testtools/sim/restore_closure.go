package sim

import (
	"strconv"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
)

const closureChainLength = 4

// closureWorkload closes a chain of accounts, each into the next, and spends what has been forwarded. No record has those transfers, so
// the replay of its debits depends on their repetition.
type closureWorkload struct {
	loss       *regionLoss
	accountIDs []string
	// closedCount accounts are closed, and the next one has all the money. The first frozenCount are frozen too, and get no more.
	closedCount, frozenCount int
}

// openAccounts leaves the workload empty in a third of the seeds, whose rounds then follow each other without its waits.
func (w *closureWorkload) openAccounts() {
	l := w.loss
	if l.s.cluster.GetClusterVersion() < version.V6 || l.s.options.Seed%3 == 0 {
		return
	}
	for range closureChainLength {
		opening := l.newOpening(l.region)
		request := opening.operation.GetCreateAccount()
		request.OpeningBalance, request.RightsRegions, opening.balanceChanges = 0, []string{l.s.cluster.Regions[l.region].Name}, nil
		l.runWrites([]*replayedWrite{opening})
		w.accountIDs = append(w.accountIDs, opening.id)
	}
}

// runSteps deposits to the open account or a closed one, may close the former, pays out of the open one, and may freeze the first.
func (w *closureWorkload) runSteps() {
	if len(w.accountIDs) == 0 {
		return
	}
	l, random := w.loss, w.loss.s.random
	deposit, amount := l.newWrite(drawElement(random, w.accountIDs[w.frozenCount:w.closedCount+1]...)), 2+random.Int64N(300)
	deposit.operation.Request = &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: deposit.accountID, Id: deposit.id, Amount: amount}}
	deposit.balanceChanges[w.getOpenAccountID()] = amount
	l.runWrites([]*replayedWrite{deposit})
	if w.closedCount < closureChainLength-1 && random.drawChance(0.5) {
		closure := l.newWrite(w.getOpenAccountID())
		w.closedCount++
		closure.addPayee(w.getOpenAccountID(), l.balances[closure.accountID])
		closure.operation.Request = &pb.Operation_CloseAccount{
			CloseAccount: &pb.CloseAccountRequest{AccountId: closure.accountID, Id: closure.id, Successor: w.getOpenAccountID()},
		}
		l.runWrites([]*replayedWrite{closure})
		l.s.counters["sim_restore_closures"]++
	}
	w.waitUntilForwarded()
	debit, balance := l.newWrite(w.getOpenAccountID()), l.balances[w.getOpenAccountID()]
	debit.addPayee(l.accountIDs[0], drawElement(random, balance, (balance+1)/2))
	debit.operation.Request = &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: debit.accountID, Id: debit.id, Payees: debit.payees}}
	l.runWrites([]*replayedWrite{debit})
	if w.frozenCount == 0 && w.closedCount > 0 && random.drawChance(0.3) {
		freeze := l.newWrite(w.accountIDs[0])
		freeze.operation.Request = &pb.Operation_FreezeAccount{FreezeAccount: &pb.FreezeRequest{AccountId: freeze.accountID, Id: freeze.id}}
		l.runWrites([]*replayedWrite{freeze})
		w.frozenCount++
	}
}

func (w *closureWorkload) getOpenAccountID() string { return w.accountIDs[w.closedCount] }

func (w *closureWorkload) waitUntilForwarded() {
	if len(w.accountIDs) == 0 {
		return
	}
	l, s := w.loss, w.loss.s
	expected := strconv.FormatInt(l.balances[w.getOpenAccountID()], 10)
	for deadline := s.now + convergenceLimit; ; s.runFor(statusPollInterval) {
		if account := l.requireAccount(l.region, w.getOpenAccountID()); account.Balance == expected {
			return
		} else if s.now > deadline {
			failRun("the last successor of %q is {%v} after %v, expected a balance of %s", w.accountIDs[:w.closedCount], account, convergenceLimit, expected)
		}
	}
}
