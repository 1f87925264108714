package replay

import (
	"cmp"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// unfundedDebit is what the replay of a write will have changed by the last debit of its account.
type unfundedDebit struct {
	*Write
	// spent leaves the account's shares, so it excludes what a hold has reserved already. released is the part of a hold or adjustment that returns to them.
	spent, released int64
	credits         []*pb.Payee
}

// listUnfundedDebits keeps the order of unfunded. Only the first line of a write has spent and credits.
func listUnfundedDebits(unfunded []*Write, histories map[writeKey]*holdHistory, lastDebits map[string]*Write, isAnswered map[writeKey]bool) (debits []unfundedDebit) {
	isSeen, isUnfunded, isReserveCounted := map[writeKey]bool{}, map[writeKey]bool{}, map[writeKey]bool{}
	for _, write := range unfunded {
		isUnfunded[write.getKey()] = true
	}
	for _, write := range unfunded {
		if !write.mayNeedFunds {
			continue
		}
		debit, request, key := unfundedDebit{Write: write}, write.message.Request, write.getKey()
		refund := request.GetRefund()
		switch history := cmp.Or(histories[key], histories[write.getFollowedHold()]); {
		case history == nil && write.getFollowedHold().id != "": // The record lacks its hold.
		case refund != nil && !isAnswered[writeKey{account: refund.Payer, id: refund.PaymentId}]: // The record lacks its payment.
		case write.operation == wire.Operation_CAPTURE && history.lacksRaise():
		case write.operation == wire.Operation_CAPTURE:
			if debit.spent, debit.credits = write.capturedAmount, write.payees; len(debit.credits) == 0 {
				debit.credits = []*pb.Payee{{To: history.hold.payees[0].To, Amount: write.capturedAmount}}
			}
		case write.isPayment():
			debit.spent, debit.credits = request.GetWithdraw().GetAmount(), write.payees
			for _, payee := range write.payees {
				debit.spent = money.AddSaturating(debit.spent, payee.Amount)
			}
		case history != nil:
			settlement := history.computeSettlement(0)
			if key = history.hold.getKey(); settlement.State == pb.HoldState_open && !history.isOverdue && history.getDeadline() > lastDebits[write.Account].timestamp {
				debit.spent = max(0, history.getAmount()-settlement.Captured)
			}
			debit.released = max(0, cmp.Or(request.GetCreateHold().GetAmount(), request.GetAdjustHold().GetAmount())-debit.spent-settlement.Captured)
		}
		if isSeen[key] {
			debit.spent, debit.credits = 0, nil
		}
		if hold := write.getFollowedHold(); histories[hold] != nil && !isReserveCounted[hold] {
			// A capture that its hold would cover lacks money only if a restore has released that.
			if reserved := histories[hold].computeReserved(isUnfunded); write.capturedAmount == 0 || write.capturedAmount > reserved {
				debit.spent -= reserved
			}
			isReserveCounted[hold] = true
		}
		isSeen[key], debits = true, append(debits, debit)
	}
	return debits
}

// lacksRaise reports whether the confirmed captures without allow_excess exceed the hold's total in the record.
func (h *holdHistory) lacksRaise() bool {
	var captured int64
	for _, write := range h.followUps {
		if write.message.Answer.Status == pb.Status_confirmed && !write.message.Request.GetCaptureHold().GetAllowExcess() {
			captured = money.AddSaturating(captured, write.capturedAmount)
		}
	}
	return captured > h.getAmount()
}

// computeReserved returns what the hold has taken from the shares, and not paid out, without its unfunded writes.
func (h *holdHistory) computeReserved(isUnfunded map[writeKey]bool) int64 {
	if isUnfunded[h.hold.getKey()] {
		return 0
	}
	amount, captured := h.hold.message.Request.GetCreateHold().GetAmount(), int64(0)
	for _, write := range h.followUps {
		switch {
		case isUnfunded[write.getKey()] || write.message.Answer.Status != pb.Status_confirmed:
		case write.closesHold():
			return 0
		default:
			amount, captured = cmp.Or(write.message.Request.GetAdjustHold().GetAmount(), amount), money.AddSaturating(captured, write.capturedAmount)
		}
	}
	return max(0, amount-captured)
}

// setReturningAmounts sets that of each debit to what it releases, plus the later credits of its account, plus what the forwarding will bring. It omits
// the credits from an account that cannot pay all its debits, as when the record lacks its funding, since an advance for them might never be repaid.
func (r *replayer) setReturningAmounts(debits []unfundedDebit) error {
	byPayer := map[string][]unfundedDebit{}
	var payeeIDs []string
	for _, debit := range debits {
		byPayer[debit.Account] = append(byPayer[debit.Account], debit)
		for _, payee := range debit.credits {
			payeeIDs = append(payeeIDs, payee.To)
		}
	}
	if len(byPayer) == 0 {
		return nil
	}
	funds, err := r.fetchFunds(slices.Sorted(maps.Keys(byPayer)))
	if err != nil {
		return err
	}
	snapshot, err := r.fetchClosureSnapshot(payeeIDs)
	if err != nil {
		return err
	}
	var inflows map[string]int64
	isInsolvent, credits := map[string]bool{}, map[string]int64{}
	for insolventCount := -1; insolventCount < len(isInsolvent); {
		insolventCount, inflows = len(isInsolvent), planInflows(snapshot, debits, isInsolvent)
		addInsolventPayers(isInsolvent, byPayer, funds, inflows)
	}
	for _, debit := range slices.Backward(debits) {
		amount := money.AddSaturating(debit.released, max(0, inflows[debit.Account]))
		if debit.setReturningAmount(amount); isInsolvent[debit.Account] {
			continue
		}
		debit.setReturningAmount(money.AddSaturating(amount, credits[debit.Account]))
		for _, payee := range debit.credits {
			credits[payee.To] = money.AddSaturating(credits[payee.To], payee.Amount)
		}
	}
	return nil
}

// planInflows returns what the forwarding would add to each account after debits. The advances that exist come first.
func planInflows(snapshot *closureSnapshot, debits []unfundedDebit, isInsolvent map[string]bool) map[string]int64 {
	credits, spent := map[string][]accountCredit{}, map[string]int64{}
	for _, debit := range debits {
		spent[debit.Account] = addAmounts(spent[debit.Account], debit.spent)
		for _, payee := range debit.credits {
			if !isInsolvent[debit.Account] {
				credits[payee.To] = append(credits[payee.To], accountCredit{debit.region, debit.timestamp, payee.Amount})
			}
		}
	}
	plan := planForwarding(snapshot, credits)
	plan.coverDebits(spent)
	return plan.sumMissingTransfers()
}

// addInsolventPayers adds the accounts that are unknown, or whose funds and inflows, with the credits from the solvent payers, do not cover their debits.
func addInsolventPayers(isInsolvent map[string]bool, byPayer map[string][]unfundedDebit, funds, inflows map[string]int64) {
	sums := map[string]money.Sum{}
	addCredits := func(payerID string, sign int64) (payeeIDs []string) {
		for _, debit := range byPayer[payerID] {
			for _, payee := range debit.credits {
				sums[payee.To], payeeIDs = sums[payee.To].AddAmount(sign*payee.Amount), append(payeeIDs, payee.To)
			}
		}
		return payeeIDs
	}
	for payerID, debits := range byPayer {
		if !isInsolvent[payerID] {
			addCredits(payerID, 1)
		}
		sums[payerID] = sums[payerID].AddAmount(funds[payerID]).AddAmount(inflows[payerID])
		for _, debit := range debits {
			sums[payerID] = sums[payerID].AddAmount(-debit.spent)
		}
	}
	for pending := slices.Collect(maps.Keys(byPayer)); len(pending) > 0; pending = pending[1:] {
		accountID := pending[0]
		if _, exists := funds[accountID]; !isInsolvent[accountID] && (!exists || sums[accountID].Clamp() < 0) {
			isInsolvent[accountID], pending = true, append(pending, addCredits(accountID, -1)...)
		}
	}
}
