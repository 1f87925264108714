package replay

import (
	"cmp"
	"slices"
)

// edgeRank orders the ways to cover a deficit, from the one that assumes least.
type edgeRank int

const (
	// rankRetention keeps money in its account.
	rankRetention edgeRank = iota
	// rankPresentClosure forwards what the opening would forward too.
	rankPresentClosure
	// rankEarlierState forwards past a freeze or closure that the lost region may not have applied, or omits a transfer that depends on one.
	rankEarlierState
	// rankLaterClosure is rankPresentClosure for a closure that the lost region cannot have used.
	rankLaterClosure
	// rankCancellation omits any other scheduled transfer, which a freeze or closure may have overtaken.
	rankCancellation
	// rankEarlierRun keeps a transfer of an earlier run, whose money is spent.
	rankEarlierRun
	edgeRankCount
)

// InferredForwarding is a forwarding transfer that the replay has made although the timestamps do not show it, because DeficitAccount
// lacked Amount. It is wrong if the record lacks a credit of DeficitAccount, which only the operator can tell.
type InferredForwarding struct {
	Region         string `json:"region"`
	Account        string `json:"account_id"`
	Successor      string `json:"successor"`
	Amount         int64  `json:"amount,string"`
	DeficitAccount string `json:"deficit_account_id"`
}

// forwardingPlan has what each closed account forwards under each closure: the forwardingSchedule, changed only as far as a maximum flow
// needs to cover the deficits. The lost transfers are a feasible flow, so a complete record leaves none.
//
// An account has one node for each of its deadlines, which holds the money that it had by then. So no credit follows a closure that its
// region is known to have stopped using.
type forwardingPlan struct {
	snapshot *closureSnapshot
	network  flowNetwork
	// deadlines are ascending, and end with endOfTime. Their nodes are consecutive from firstNodes.
	deadlines    map[string][]uint64
	firstNodes   map[string]int
	nodeAccounts []string
	routes       []*forwardingRoute
}

// forwardingRoute is a closure whose successor exists.
type forwardingRoute struct {
	account *accountHistory
	closure *restriction
	// lastUse is the latest result of findLastUse, and regionName the region that has it.
	lastUse    uint64
	regionName string
	// isPresent means that the closure holds now, without a freeze.
	isPresent       bool
	scheduledAmount int64
	// scheduledTransfers make up scheduledAmount, in the order of cancellations.
	scheduledTransfers []scheduledTransfer
	// edges add to scheduledAmount, and cancellations subtract from it.
	edges, cancellations []int
}

// accountPair is a payer and a payee.
type accountPair struct{ payerID, payeeID string }

// netAmounts has the sum of the transfers between two accounts, under the pair whose payer has the lower ID.
type netAmounts map[accountPair]int64

func (n netAmounts) addTransfer(payerID, payeeID string, amount int64) {
	if payerID > payeeID {
		payerID, payeeID, amount = payeeID, payerID, -amount
	}
	n[accountPair{payerID, payeeID}] = addAmounts(n[accountPair{payerID, payeeID}], amount)
}

func (n netAmounts) getAmount(payerID, payeeID string) int64 {
	return n[accountPair{payerID, payeeID}] - n[accountPair{payeeID, payerID}]
}

// planForwarding covers the debts. pendingCredits are as for buildSchedule.
func planForwarding(snapshot *closureSnapshot, pendingCredits map[string][]accountCredit) *forwardingPlan {
	p := &forwardingPlan{snapshot: snapshot, deadlines: map[string][]uint64{}, firstNodes: map[string]int{}}
	p.listRoutes()
	p.addNodes()
	p.addSchedule(buildSchedule(snapshot, pendingCredits))
	p.addRouteEdges()
	p.network.coverDeficits()
	return p
}

// coverDebits also covers the given sums by account, as far as that leaves the earlier deficits covered.
func (p *forwardingPlan) coverDebits(amounts map[string]int64) {
	for accountID, amount := range amounts {
		if p.snapshot.accounts[accountID] != nil {
			p.addExcess(p.findNode(accountID, endOfTime), -amount)
		}
	}
	p.network.coverDeficits()
}

func (p *forwardingPlan) listRoutes() {
	for _, accountID := range p.snapshot.accountIDs {
		account := p.snapshot.accounts[accountID]
		present := findState(listStates(account.restrictions, func(*restriction) bool { return true }), endOfTime)
		for _, closure := range account.restrictions {
			if !p.snapshot.hasSuccessor(account, closure) {
				continue
			}
			route := &forwardingRoute{account: account, closure: closure, regionName: p.snapshot.histories[0].name, isPresent: closure == present.closure && !present.isFrozen}
			for _, history := range p.snapshot.histories {
				if lastUse := history.findLastUse(account, closure); lastUse > route.lastUse {
					route.lastUse, route.regionName = lastUse, history.name
				}
			}
			p.routes = append(p.routes, route)
		}
	}
}

// findSourceDeadline returns the deadline of the account's money that can reach the successor by deadline, or 0.
func (r *forwardingRoute) findSourceDeadline(deadline uint64) uint64 {
	if deadline < r.closure.timestamp {
		return 0
	}
	return min(deadline, r.lastUse)
}

// addNodes gives each account the deadlines of its closures, and those of its successors.
func (p *forwardingPlan) addNodes() {
	incomingRoutes := map[string][]*forwardingRoute{}
	for _, route := range p.routes {
		incomingRoutes[route.closure.successorID] = append(incomingRoutes[route.closure.successorID], route)
	}
	var addDeadline func(accountID string, deadline uint64)
	addDeadline = func(accountID string, deadline uint64) {
		if index, found := slices.BinarySearch(p.deadlines[accountID], deadline); !found && deadline != 0 {
			p.deadlines[accountID] = slices.Insert(p.deadlines[accountID], index, deadline)
			for _, route := range incomingRoutes[accountID] {
				addDeadline(route.account.id, route.findSourceDeadline(deadline))
			}
		}
	}
	for _, accountID := range p.snapshot.accountIDs {
		addDeadline(accountID, endOfTime)
	}
	for _, accountID := range p.snapshot.accountIDs {
		p.firstNodes[accountID] = len(p.nodeAccounts)
		for index := range p.deadlines[accountID] {
			node := p.network.addNode()
			if p.nodeAccounts = append(p.nodeAccounts, accountID); index > 0 {
				p.network.addEdge(node-1, node, unlimitedCapacity, rankRetention)
			}
		}
	}
}

// findNode returns that of the money which an account gets at timestamp.
func (p *forwardingPlan) findNode(accountID string, timestamp uint64) int {
	index, _ := slices.BinarySearch(p.deadlines[accountID], timestamp)
	return p.firstNodes[accountID] + index
}

func (p *forwardingPlan) addExcess(node int, amount int64) {
	p.network.excesses[node] = addAmounts(p.network.excesses[node], amount)
}

func (p *forwardingPlan) addSchedule(schedule forwardingSchedule) {
	for _, next := range schedule.supplies {
		p.addExcess(p.findNode(next.accountID, next.timestamp), next.amount)
	}
	routes := map[*restriction]*forwardingRoute{}
	for _, route := range p.routes {
		routes[route.closure] = route
	}
	for _, transfer := range schedule.transfers {
		route := routes[transfer.closure]
		source, target := p.findNode(transfer.accountID, transfer.timestamp), p.findNode(transfer.closure.successorID, transfer.timestamp)
		p.addExcess(source, -transfer.amount)
		p.addExcess(target, transfer.amount)
		route.scheduledAmount = addAmounts(route.scheduledAmount, transfer.amount)
		route.scheduledTransfers = append(route.scheduledTransfers, transfer)
		rank := rankCancellation
		if transfer.isUncertain {
			rank = rankEarlierState
		}
		route.cancellations = append(route.cancellations, p.network.addEdge(target, source, transfer.amount, rank))
	}
}

func (p *forwardingPlan) addRouteEdges() {
	unscheduled := netAmounts{}
	for _, transfer := range p.snapshot.transfers {
		unscheduled.addTransfer(transfer.payerID, transfer.payeeID, transfer.amount)
	}
	for _, route := range p.routes {
		unscheduled.addTransfer(route.account.id, route.closure.successorID, -route.scheduledAmount)
	}
	for _, route := range p.routes {
		accountID, successorID := route.account.id, route.closure.successorID
		addEdge := func(sourceDeadline, deadline uint64, capacity int64, rank edgeRank) {
			route.edges = append(route.edges, p.network.addEdge(p.findNode(accountID, sourceDeadline), p.findNode(successorID, deadline), capacity, rank))
		}
		rank := rankEarlierState
		if route.isPresent {
			addEdge(endOfTime, endOfTime, unlimitedCapacity, rankLaterClosure)
			rank = rankPresentClosure
		}
		for _, deadline := range p.deadlines[successorID] {
			if sourceDeadline := route.findSourceDeadline(deadline); sourceDeadline != 0 {
				addEdge(sourceDeadline, deadline, unlimitedCapacity, rank)
			}
		}
		if amount := unscheduled.getAmount(accountID, successorID); amount > 0 {
			addEdge(endOfTime, endOfTime, amount, rankEarlierRun)
			unscheduled.addTransfer(accountID, successorID, -amount)
		}
	}
}

// getDeviation returns what route carries beyond its scheduledAmount.
func (p *forwardingPlan) getDeviation(route *forwardingRoute) (amount int64) {
	for _, index := range route.edges {
		amount = addAmounts(amount, p.network.getFlow(index))
	}
	for _, index := range route.cancellations {
		amount = addAmounts(amount, -p.network.getFlow(index))
	}
	return amount
}

// plannedTransfer forwards under closure, or reverses what an earlier run has forwarded under it.
type plannedTransfer struct {
	accountPair
	amount  int64
	closure *restriction
}

// listMissingTransfers returns those that lead from the transfers of the earlier runs to the plan. Each follows those that fund it, except in a cycle.
func (p *forwardingPlan) listMissingTransfers() (transfers []plannedTransfer) {
	byPayee := map[string][]plannedTransfer{}
	missing, closures := netAmounts{}, map[accountPair]*restriction{}
	for _, route := range p.routes {
		pair, amount := accountPair{route.account.id, route.closure.successorID}, addAmounts(route.scheduledAmount, p.getDeviation(route))
		if missing.addTransfer(pair.payerID, pair.payeeID, amount); amount > 0 || closures[pair] == nil {
			closures[pair] = route.closure
		}
	}
	for _, transfer := range p.snapshot.transfers {
		missing.addTransfer(transfer.payerID, transfer.payeeID, -transfer.amount)
	}
	for pair, amount := range missing {
		if amount < 0 {
			pair, amount = accountPair{pair.payeeID, pair.payerID}, -amount
		}
		if closure := cmp.Or(closures[pair], closures[accountPair{pair.payeeID, pair.payerID}]); amount > 0 && closure != nil {
			byPayee[pair.payeeID] = append(byPayee[pair.payeeID], plannedTransfer{pair, amount, closure})
		}
	}
	var addTransfersTo func(payeeID string)
	addTransfersTo = func(payeeID string) {
		incoming := byPayee[payeeID]
		delete(byPayee, payeeID)
		slices.SortFunc(incoming, func(a, b plannedTransfer) int { return cmp.Compare(a.payerID, b.payerID) })
		for _, transfer := range incoming {
			addTransfersTo(transfer.payerID)
			transfers = append(transfers, transfer)
		}
	}
	for _, accountID := range p.snapshot.accountIDs {
		addTransfersTo(accountID)
	}
	return transfers
}

// sumMissingTransfers returns what listMissingTransfers adds to each account.
func (p *forwardingPlan) sumMissingTransfers() map[string]int64 {
	sums := map[string]int64{}
	for _, transfer := range p.listMissingTransfers() {
		sums[transfer.payerID] = addAmounts(sums[transfer.payerID], -transfer.amount)
		sums[transfer.payeeID] = addAmounts(sums[transfer.payeeID], transfer.amount)
	}
	return sums
}

// listInferredForwardings returns the routes that carry more than is scheduled. It omits one for money that the opening would forward too.
func (p *forwardingPlan) listInferredForwardings() (inferred []InferredForwarding) {
	hasCancellation, sinks := map[*accountHistory]bool{}, p.network.findNearestSinks()
	for _, route := range p.routes {
		hasCancellation[route.account] = hasCancellation[route.account] || p.getDeviation(route) < 0
	}
	for _, route := range p.routes {
		if amount := p.getDeviation(route); amount > 0 && (!route.isPresent || hasCancellation[route.account]) {
			index := slices.MaxFunc(route.edges, func(a, b int) int { return cmp.Compare(p.network.getFlow(a), p.network.getFlow(b)) })
			inferred = append(inferred, InferredForwarding{
				route.regionName, route.account.id, route.closure.successorID, amount, p.nodeAccounts[sinks[p.network.edges[index].target]],
			})
		}
	}
	return inferred
}
