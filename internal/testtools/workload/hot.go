package workload

import (
	"math"
	"time"
)

// hotGroupState generates the payments of one HotAccount group.
type hotGroupState struct {
	firstIndex                           int
	accounts                             []hotAccountState
	payee, creditPayer                   selector
	regions, topUpRegions, creditRegions []float64
}

// hotAccountState models the balance that an account would have if every covered debit and every credit were
// confirmed at its scheduled time. Top-ups follow this model rather than the answers, so that a schedule depends only
// on the seed.
type hotAccountState struct {
	balance int64
	// pendingTopUp is the amount of the top-up that is scheduled at topUpAt, or 0.
	pendingTopUp int64
	topUpAt      time.Duration
	// regions holds the weights of drift period number driftPeriod.
	regions     []float64
	driftPeriod int64
}

func (w *Workload) newHotGroupState(hotIndex int) hotGroupState {
	hot, group := &w.spec.HotAccounts[hotIndex], w.groups[len(w.spec.Populations)+hotIndex]
	state := hotGroupState{
		firstIndex: group.firstIndex, accounts: make([]hotAccountState, group.count),
		payee:         w.newSelector(hot.Payee),
		regions:       resolveWeights(hot.Regions, w.options.Regions),
		topUpRegions:  resolveWeights(hot.TopUp.Regions, w.options.Regions),
		creditRegions: resolveWeights(hot.Credits.Regions, w.options.Regions),
	}
	if hot.Credits.Share > 0 {
		state.creditPayer = w.newSelector(hot.Credits.Payer)
	}
	for index := range state.accounts {
		state.accounts[index].balance = int64(group.balance.First)
	}
	return state
}

func (g *Generator) generateHotPayment(hotIndex int, at time.Duration) {
	hot, group := &g.workload.spec.HotAccounts[hotIndex], &g.hotGroups[hotIndex]
	offset := g.random.drawIndex(len(group.accounts))
	accountIndex, account := group.firstIndex+offset, &group.accounts[offset]
	debitClass := len(g.classes) + 2*hotIndex
	if account.pendingTopUp > 0 && at >= account.topUpAt {
		account.addCredit(account.pendingTopUp)
		account.pendingTopUp = 0
	}

	credit := Operation{At: at, Kind: Deposit, Class: debitClass + 1, Account: accountIndex}
	if g.random.drawBool(hot.Credits.Share) {
		credit.Amount, credit.Region = hot.Credits.Amount.drawAmount(&g.random), g.random.drawWeightedIndex(group.creditRegions)
		if hot.Credits.Payer != (Selection{}) {
			credit.Kind, credit.Account, credit.Payee = Transfer, group.creditPayer.drawAccount(&g.random), accountIndex
		}
		account.addCredit(credit.Amount)
		g.scheduleHotPayment(credit, Reads{}, hot.Retries)
		return
	}

	debit := Operation{At: at, Kind: Withdrawal, Class: debitClass, Account: accountIndex, Amount: hot.Amount.drawAmount(&g.random)}
	if hot.Payee != (Selection{}) {
		debit.Kind, debit.Payee = Transfer, group.payee.drawAccount(&g.random)
	}
	debit.Region = g.random.drawWeightedIndex(g.getDriftedWeights(hotIndex, offset, at))
	g.scheduleHotPayment(debit, Reads{}, hot.Retries)
	if debit.Amount <= account.balance {
		account.balance -= debit.Amount
	} else if account.pendingTopUp == 0 && hot.TopUp.Demand > 0 {
		account.pendingTopUp, account.topUpAt = g.workload.getDemand(hotIndex, hot.TopUp.Demand), at+hot.TopUp.Delay
		credit.At, credit.Amount, credit.Region = account.topUpAt, account.pendingTopUp, g.random.drawWeightedIndex(group.topUpRegions)
		g.scheduleHotPayment(credit, Reads{}, Retries{})
	}
}

// addCredit saturates instead of overflowing.
func (a *hotAccountState) addCredit(amount int64) {
	a.balance = min(a.balance, math.MaxInt64-amount) + amount
}

// getDriftedWeights returns the regional weights of a hot account's debits at the given time.
func (g *Generator) getDriftedWeights(hotIndex, offset int, at time.Duration) []float64 {
	drift, group := g.workload.spec.HotAccounts[hotIndex].Drift, &g.hotGroups[hotIndex]
	if drift.Period == 0 {
		return group.regions
	}
	account, period := &group.accounts[offset], int64(at/drift.Period)
	if account.regions == nil || account.driftPeriod != period {
		random := deriveSource(deriveSource(g.workload.driftSeed, uint64(group.firstIndex+offset)), uint64(period))
		account.regions, account.driftPeriod = account.regions[:0], period
		for _, weight := range group.regions {
			account.regions = append(account.regions, weight*math.Exp(drift.Sigma*random.drawNormal()))
		}
	}
	return account.regions
}

func (g *Generator) scheduleHotPayment(payment Operation, reads Reads, retries Retries) {
	isInPart := g.part.hasRegion(g.workload, payment.Region) && g.sequence%uint64(g.part.Count) == uint64(g.part.Index)
	g.schedulePayment(payment, reads, retries, isInPart)
}
