package replay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
)

// No record tells when a lost region applied a freeze or a further closure of a closed account. But a confirmed debit that lacks money which
// only the state before it can have brought shows that the region had forwarded that amount. So the replay forwards that much, and no more.

// InferredForwarding is a forwarding transfer that the replay has made past a freeze or a later closure of Account, because DeficitAccount
// lacked Amount. It is wrong if the record lacks a credit of DeficitAccount, which only the operator can tell.
type InferredForwarding struct {
	Region         string `json:"region"`
	Account        string `json:"account_id"`
	Successor      string `json:"successor"`
	Amount         int64  `json:"amount,string"`
	DeficitAccount string `json:"deficit_account_id"`
}

// forwardingRoute leads from an account with a late restriction, through successorID, to an account with a deficit.
type forwardingRoute struct {
	region                int
	source                *pb.LateRestriction
	successorID, targetID string
	hopCount              int
}

// forwardDeficits moves the money that the unfunded writes of problems and the advances lack one step along its shortest route.
// restrictions has the results of listLateRestrictions by region.
func (r *replayer) forwardDeficits(problems []Problem, isUnfunded map[string]bool, restrictions map[int]map[string]*pb.LateRestriction) (hasForwarded bool, _ error) {
	deficits, err := r.fetchDeficits(problems)
	if err != nil || len(deficits) == 0 {
		return false, err
	}
	var routes []forwardingRoute
	for _, region := range r.regions {
		search := routeSearch{r, region, deficits, isUnfunded, maps.Clone(restrictions[region])}
		for _, accountID := range slices.Sorted(maps.Keys(restrictions[region])) {
			if source := restrictions[region][accountID]; source.KeptAmount > 0 && !isUnfunded[accountID] {
				if routes, err = search.appendRoutes(routes, source); err != nil {
					return false, err
				}
			}
		}
	}
	// Money that is on its way counts first, and then that of the accounts with the fewest other uses.
	slices.SortStableFunc(routes, func(a, b forwardingRoute) int {
		return cmp.Or(cmp.Compare(a.hopCount, b.hopCount), cmp.Compare(len(a.source.SuccessorIds), len(b.source.SuccessorIds)))
	})
	isCredited := map[string]bool{}
	for _, route := range routes {
		amount := min(route.source.KeptAmount, deficits[route.targetID])
		if amount == 0 {
			continue
		}
		if isCredited[route.source.AccountId] {
			break // Its KeptAmount is outdated, so it would forward more than amount. The next call lists it again.
		}
		isForwarded, err := r.forwardAlongRoute(route, amount)
		if err != nil {
			return false, err
		}
		if isForwarded {
			isCredited[route.successorID] = true
			route.source.KeptAmount, deficits[route.targetID], hasForwarded = route.source.KeptAmount-amount, deficits[route.targetID]-amount, true
		}
	}
	return hasForwarded, nil
}

// forwardAlongRoute moves amount to the successor of route, and adds that to r.inferredForwardings, also if the outcome is unknown.
func (r *replayer) forwardAlongRoute(route forwardingRoute, amount int64) (isForwarded bool, err error) {
	request := &pb.LateRestriction{AccountId: route.source.AccountId, KeptAmount: route.source.KeptAmount - amount, SuccessorIds: []string{route.successorID}}
	if isForwarded, err = r.forwardAccount(route.region, request); !isForwarded && err == nil {
		// An attempt whose response was lost may have forwarded it.
		var current *pb.LateRestriction
		current, err = r.fetchClosedAccount(route.region, request.AccountId)
		isForwarded = current != nil && current.KeptAmount <= request.KeptAmount
	}
	if isForwarded || err != nil {
		r.inferredForwardings = append(r.inferredForwardings,
			InferredForwarding{r.cluster.Regions[route.region].Name, request.AccountId, route.successorID, amount, route.targetID})
	}
	return isForwarded, err
}

// fetchClosedAccount returns the share and the possible successors of an account in region, or nil if it has no such successor.
func (r *replayer) fetchClosedAccount(region int, accountID string) (*pb.LateRestriction, error) {
	message := &pb.AnsweredWrite{ShareForwarding: &pb.ShareForwarding{ListsLateRestrictions: true, OnlyAccountId: accountID}}
	result, err := r.callShard(region, ids.GetShard(accountID, r.cluster.ShardCount), message)
	if restrictions := result.GetLateRestrictions().GetRestrictions(); len(restrictions) > 0 {
		return restrictions[0], err
	}
	return nil, err
}

// addInferredForwardings adds those of a failed run to its error, since a further run does not list them.
func (r *replayer) addInferredForwardings(err error) error {
	for _, forwarding := range r.inferredForwardings {
		err = fmt.Errorf("%w\nregion %s may have forwarded %d from %s to %s past a freeze or closure, since %s lacked it; a further run does not list that",
			err, forwarding.Region, forwarding.Amount, forwarding.Account, forwarding.Successor, forwarding.DeficitAccount)
	}
	return err
}

// fetchDeficits returns what each account would lack, if anything, after all unfunded writes of problems and the repayment of its advances.
func (r *replayer) fetchDeficits(problems []Problem) (map[string]int64, error) {
	funds, err := r.fetchFunds(nil)
	if err != nil {
		return nil, err
	}
	histories, lastDebits, isAnswered := r.indexAnswered()
	spent, credited := map[string]int64{}, map[string]int64{}
	for _, debit := range listUnfundedDebits(listParts(r.listUnfunded(problems)...), histories, lastDebits, isAnswered) {
		spent[debit.Account] = money.AddSaturating(spent[debit.Account], debit.spent)
		for _, payee := range debit.credits {
			credited[payee.To] = money.AddSaturating(credited[payee.To], payee.Amount)
		}
	}
	payerFunds, err := r.fetchFunds(slices.Sorted(maps.Keys(spent)))
	maps.Copy(funds, payerFunds)
	deficits := map[string]int64{}
	for accountID, amount := range funds {
		if deficit := money.NewSum(spent[accountID]).AddAmount(-credited[accountID]).AddAmount(-amount).Clamp(); deficit > 0 {
			deficits[accountID] = deficit
		}
	}
	return deficits, err
}

// routeSearch follows the possible successors in one region.
type routeSearch struct {
	replayer   *replayer
	region     int
	deficits   map[string]int64
	isUnfunded map[string]bool
	// accounts caches the results of fetchSuccessors. That of an open account is nil.
	accounts map[string]*pb.LateRestriction
}

// appendRoutes searches breadth first. It passes no account with an unfunded write, which would forward nothing.
func (s *routeSearch) appendRoutes(routes []forwardingRoute, source *pb.LateRestriction) ([]forwardingRoute, error) {
	isVisited := map[string]bool{source.AccountId: true}
	for pending := []forwardingRoute{{region: s.region, source: source, targetID: source.AccountId}}; len(pending) > 0; pending = pending[1:] {
		route := pending[0]
		if s.deficits[route.targetID] > 0 && route.hopCount > 0 {
			routes = append(routes, route)
		}
		if s.isUnfunded[route.targetID] {
			continue
		}
		successorIDs, err := s.fetchSuccessors(route.targetID)
		if err != nil {
			return nil, err
		}
		for _, successorID := range successorIDs {
			if !isVisited[successorID] {
				isVisited[successorID] = true
				pending = append(pending, forwardingRoute{s.region, source, cmp.Or(route.successorID, successorID), successorID, route.hopCount + 1})
			}
		}
	}
	return routes, nil
}

func (s *routeSearch) fetchSuccessors(accountID string) ([]string, error) {
	if _, isCached := s.accounts[accountID]; !isCached {
		account, err := s.replayer.fetchClosedAccount(s.region, accountID)
		if err != nil {
			return nil, err
		}
		s.accounts[accountID] = account
	}
	return s.accounts[accountID].GetSuccessorIds(), nil
}
