package replay

import "slices"

// UnprovenForwarding is money that the replay has forwarded from an account before the freeze FreezeID, which still holds. A shard forwards
// some time after the credit, so the freeze may have kept Amount in the lost region. No record shows whether it has.
type UnprovenForwarding struct {
	Region    string `json:"region"`
	Account   string `json:"account_id"`
	Successor string `json:"successor"`
	Amount    int64  `json:"amount,string"`
	FreezeID  string `json:"freeze_id"`
}

// listUnprovenForwardings returns the scheduled transfers of the frozen accounts, summed by closure. It omits those without which the successor
// could not have paid its debits.
func (p *forwardingPlan) listUnprovenForwardings() (unproven []UnprovenForwarding) {
	// surpluses is what each account has after the plan, apart from the debits that are still unfunded.
	surpluses := p.sumMissingTransfers()
	for _, route := range p.routes {
		freeze, successor := p.findPresentFreeze(route.account), p.snapshot.accounts[route.closure.successorID]
		if freeze == nil {
			continue
		}
		surplus := surpluses[successor.id]
		for _, funds := range successor.funds {
			surplus = addAmounts(surplus, funds)
		}
		var amount int64
		for index, transfer := range slices.Backward(route.scheduledTransfers) {
			remaining := transfer.amount - p.network.getFlow(route.cancellations[index])
			// A closed successor can have passed the money on, so its surplus proves nothing.
			if len(successor.restrictions) == 0 && addAmounts(amount, remaining) > surplus {
				break
			}
			amount = addAmounts(amount, remaining)
		}
		if amount > 0 {
			unproven = append(unproven, UnprovenForwarding{route.regionName, route.account.id, successor.id, amount, freeze.id})
		}
	}
	return unproven
}

// findPresentFreeze returns the first freeze of account that is not lifted, or nil. It omits one after the restore, which no lost region had.
func (p *forwardingPlan) findPresentFreeze(account *accountHistory) *restriction {
	for _, next := range account.restrictions {
		isLifted := slices.ContainsFunc(account.restrictions, func(other *restriction) bool { return slices.Contains(other.liftedIDs, next.id) })
		if next.isFreeze && !isLifted && slices.ContainsFunc(p.snapshot.histories, func(history *lostHistory) bool { return next.timestamp <= history.getRestoreTimestamp() }) {
			return next
		}
	}
	return nil
}
