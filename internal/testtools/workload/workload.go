package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"
)

const minRate = 0.001

// Options binds a Spec to a cluster and a run.
type Options struct {
	// Regions names the cluster's regions. Accounts and operations refer to them by index.
	Regions []string
	Seed    uint64
	// AccountSeed, unless it is 0, replaces Seed for the homes and opening balances, so that other traffic can use the same accounts.
	AccountSeed uint64
	// AccountCount and Rate override the Spec unless they are 0.
	AccountCount int
	Rate         float64
	// AccountPrefix starts the name of every account.
	AccountPrefix string
}

// Account is a generated account.
type Account struct {
	ID string
	// Home indexes Options.Regions. That region owns the ID.
	Home           int
	OpeningBalance int64
}

// Workload derives every account from the seed and the account's index, so its size does not depend on the account
// count. It is immutable and safe for concurrent use.
type Workload struct {
	spec    *Spec
	options Options
	// groups holds the Spec's populations and then its hot account groups, in ascending index ranges.
	groups []accountGroup
	// hotRates holds the payments per second of each hot account group. The classes divide classRate.
	hotRates  []float64
	classRate float64

	homeSeed, balanceSeed, travelSeed, driftSeed, trafficSeed source
}

type accountGroup struct {
	firstIndex, count int
	balance           Distribution
	homes             []float64
	travel            Travel
}

// New validates spec and options and returns their workload. The caller must not change spec afterwards.
func New(spec *Spec, options Options) (*Workload, error) {
	options.AccountCount = cmp.Or(options.AccountCount, spec.AccountCount)
	options.Rate = cmp.Or(options.Rate, spec.Rate)
	overridden := *spec
	overridden.AccountCount, overridden.Rate = options.AccountCount, options.Rate
	if err := overridden.Validate(); err != nil {
		return nil, err
	}
	if len(options.Regions) == 0 {
		return nil, errors.New("regions is empty, expected at least one region name")
	}
	seed, accountSeed := source(options.Seed), source(cmp.Or(options.AccountSeed, options.Seed))
	w := &Workload{
		spec: spec, options: options, classRate: options.Rate,
		homeSeed: deriveSource(accountSeed, homeDomain), balanceSeed: deriveSource(accountSeed, balanceDomain),
		travelSeed: deriveSource(seed, travelDomain), driftSeed: deriveSource(seed, driftDomain),
		trafficSeed: deriveSource(seed, trafficDomain),
	}
	counts, err := divideAccounts(spec, options.AccountCount)
	if err != nil {
		return nil, err
	}
	for index, population := range spec.Populations {
		w.appendGroup(counts[index], population.Balance, population.Homes, population.Travel)
	}
	for index, hot := range spec.HotAccounts {
		rate := min(hot.RateShare*options.Rate, cmp.Or(hot.MaxRate, math.Inf(1)))
		w.hotRates = append(w.hotRates, rate)
		w.classRate = max(w.classRate-rate, 0)
		balance := Distribution{Shape: Constant, First: float64(w.getDemand(index, hot.OpeningDemand))}
		w.appendGroup(max(hot.Count, 1), balance, hot.Homes, Travel{})
	}
	for _, class := range spec.Classes {
		for index, population := range spec.Populations {
			if neededCount := class.countNeededAccounts(population.Name); counts[index] < neededCount {
				return nil, fmt.Errorf("accounts is %d, which leaves %d in population %q, but class %q needs %d",
					options.AccountCount, counts[index], population.Name, class.Name, neededCount)
			}
		}
	}
	return w, nil
}

// divideAccounts returns the size of each population, which is at least 1.
func divideAccounts(spec *Spec, accountCount int) ([]int, error) {
	counts, remainingCount := make([]int, len(spec.Populations)), accountCount
	for _, hot := range spec.HotAccounts {
		remainingCount -= max(hot.Count, 1)
	}
	var weightSum float64
	for index, population := range spec.Populations {
		counts[index] = max(population.Count, 1)
		remainingCount -= counts[index]
		weightSum += population.Weight
	}
	if remainingCount < 0 || (weightSum == 0 && remainingCount > 0) {
		return nil, fmt.Errorf("accounts is %d, but the populations and hot accounts need %d",
			accountCount, accountCount-remainingCount)
	}
	var cumulativeWeight float64
	assignedCount := 0
	for index, population := range spec.Populations {
		if population.Weight > 0 {
			cumulativeWeight += population.Weight
			cumulativeCount := int(math.Round(cumulativeWeight / weightSum * float64(remainingCount)))
			counts[index] += cumulativeCount - assignedCount
			assignedCount = cumulativeCount
		}
	}
	return counts, nil
}

func (w *Workload) appendGroup(count int, balance Distribution, homes Weights, travel Travel) {
	group := accountGroup{count: count, balance: balance, homes: resolveWeights(homes, w.options.Regions), travel: travel}
	if len(w.groups) > 0 {
		previous := w.groups[len(w.groups)-1]
		group.firstIndex = previous.firstIndex + previous.count
	}
	w.groups = append(w.groups, group)
}

// getDemand returns the mean debit volume over duration of one account of spec.HotAccounts[hotIndex].
func (w *Workload) getDemand(hotIndex int, duration time.Duration) int64 {
	if duration == 0 {
		return 0
	}
	hot := &w.spec.HotAccounts[hotIndex]
	debitRate := w.hotRates[hotIndex] * (1 - hot.Credits.Share) / float64(max(hot.Count, 1))
	return clampAmount(debitRate * hot.Amount.getMean() * duration.Seconds())
}

// GetSpec returns the workload file. The caller must not change it.
func (w *Workload) GetSpec() *Spec { return w.spec }

// GetOptions returns the options, with the Spec's defaults filled in.
func (w *Workload) GetOptions() Options { return w.options }

// ListClassNames returns the names that Operation.Class indexes: the classes, and then for each hot account group
// one name for its debits and one for its credits and top-ups, and then for each class of holds one name each
// for its captures, voids and refunds, and last the spends of each class that has them.
func (w *Workload) ListClassNames() []string {
	var names []string
	for _, class := range w.spec.Classes {
		names = append(names, class.Name)
	}
	for _, hot := range w.spec.HotAccounts {
		names = append(names, hot.Name, hot.Name+"/credit")
	}
	return slices.Concat(names, w.spec.listFollowUpClassNames(), w.spec.listSpendClassNames())
}

func (w *Workload) findGroup(accountIndex int) *accountGroup {
	return &w.groups[sort.Search(len(w.groups), func(index int) bool { return w.groups[index].firstIndex > accountIndex })-1]
}

// GetAccount returns the account with the given index, from 0 to below the account count.
func (w *Workload) GetAccount(index int) Account {
	random := deriveSource(w.balanceSeed, uint64(index))
	return Account{ID: w.GetAccountID(index), Home: w.GetHome(index), OpeningBalance: w.findGroup(index).balance.drawAmount(&random)}
}

// GetAccountID returns `<home region>.<prefix><index in base 36>`.
func (w *Workload) GetAccountID(index int) string {
	id := append(make([]byte, 0, 64), w.options.Regions[w.GetHome(index)]...)
	id = append(append(id, '.'), w.options.AccountPrefix...)
	return string(strconv.AppendInt(id, int64(index), 36))
}

// GetHome returns the index of the account's home region.
func (w *Workload) GetHome(index int) int {
	random := deriveSource(w.homeSeed, uint64(index))
	return random.drawWeightedIndex(w.findGroup(index).homes)
}

// getLocation returns the region where the account's customer is at the given time. Each customer's time is divided
// into periods of travel.stay, at a random phase, and each period is spent in one region.
func (w *Workload) getLocation(index int, at time.Duration) int {
	home, travel := w.GetHome(index), w.findGroup(index).travel
	if travel.Share == 0 {
		return home
	}
	customerRandom := deriveSource(w.travelSeed, uint64(index))
	phase := time.Duration(customerRandom.drawIndex(int(travel.Stay)))
	random := deriveSource(customerRandom, uint64((at+phase)/travel.Stay))
	if !random.drawBool(travel.Share) {
		return home
	}
	return random.drawOtherIndex(len(w.options.Regions), home)
}
