package workload

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"
)

const (
	maxWeight       = 1e9
	roundingError   = 1e-9
	maxSigma        = 5
	maxZipfExponent = 5
	maxPeriod       = 365 * 24 * time.Hour
)

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

// validator collects one error per invalid field.
type validator struct {
	spec   *Spec
	errors []error
}

// Validate returns an error that names every invalid field and its value.
func (s *Spec) Validate() error {
	v := &validator{spec: s}
	v.checkCondition(s.Name != "", "name is required")
	v.checkCondition(currencyPattern.MatchString(s.Currency), "currency is %q, expected three upper-case letters", s.Currency)
	checkRange(v, "accounts", s.AccountCount, 1, MaxAccountCount)
	checkRange(v, "rate", s.Rate, minRate, MaxRate)
	v.checkCondition(len(s.Populations) > 0, "populations is required")

	populationNames, classNames := map[string]bool{}, map[string]bool{}
	for index, population := range s.Populations {
		field := fmt.Sprintf("populations[%d]", index)
		v.checkName(field, population.Name, populationNames)
		v.checkPopulation(field, population)
	}
	for index, class := range s.Classes {
		field := fmt.Sprintf("classes[%d]", index)
		v.checkName(field, class.Name, classNames)
		v.checkClass(field, class)
	}
	var hotShare float64
	for index, hot := range s.HotAccounts {
		field := fmt.Sprintf("hot_accounts[%d]", index)
		v.checkName(field, hot.Name, classNames)
		v.checkHotAccount(field, hot)
		hotShare += hot.RateShare
	}
	v.checkCondition(hotShare <= 1+roundingError, "the rate_share values of hot_accounts sum to %v, expected at most 1", hotShare)
	v.checkCondition(len(s.Classes) > 0 || hotShare >= 1-roundingError,
		"classes is required unless the rate_share values of hot_accounts sum to 1")
	return errors.Join(v.errors...)
}

func (v *validator) checkCondition(valid bool, format string, arguments ...any) {
	if !valid {
		v.errors = append(v.errors, fmt.Errorf(format, arguments...))
	}
}

// checkRange also rejects NaN.
func checkRange[T int | float64 | time.Duration](v *validator, field string, value, low, high T) {
	v.checkCondition(value >= low && value <= high, "%s is %v, expected %v to %v", field, value, low, high)
}

func (v *validator) checkShare(field string, share float64) { checkRange(v, field, share, 0, 1) }

func (v *validator) checkName(field, name string, usedNames map[string]bool) {
	v.checkCondition(name != "", "%s.name is required", field)
	v.checkCondition(!usedNames[name], "%s.name is %q, which is already used", field, name)
	usedNames[name] = true
}

func (v *validator) checkWeights(field string, weights Weights) {
	var sum float64
	for _, region := range slices.Sorted(maps.Keys(weights)) {
		checkRange(v, field+"."+region, weights[region], 0, maxWeight)
		sum += weights[region]
	}
	v.checkCondition(len(weights) == 0 || sum > 0, "%s sums to %v, expected a positive weight", field, sum)
}

func (v *validator) checkSelection(field string, selection Selection, required bool) {
	if !required {
		v.checkCondition(selection == Selection{}, "%s is set to population %q, but does not apply", field, selection.Population)
		return
	}
	v.checkCondition(v.spec.findPopulation(selection.Population) >= 0,
		"%s.population is %q, expected the name of a population", field, selection.Population)
	checkRange(v, field+".zipf", selection.Zipf, 0, maxZipfExponent)
}

func (v *validator) checkDistribution(field string, distribution Distribution, minimum float64) {
	switch distribution.Shape {
	case Constant:
		checkRange(v, field, distribution.First, minimum, MaxAmount)
	case Uniform:
		checkRange(v, field+" minimum", distribution.First, minimum, MaxAmount)
		checkRange(v, field+" maximum", distribution.Second, distribution.First, MaxAmount)
	case Lognormal:
		checkRange(v, field+" median", distribution.First, 1, MaxAmount)
		checkRange(v, field+" sigma", distribution.Second, 0, maxSigma)
	default:
		v.checkCondition(false, "%s is required", field)
	}
}

func (v *validator) checkPopulation(field string, population Population) {
	checkRange(v, field+".count", population.Count, 0, MaxAccountCount)
	checkRange(v, field+".weight", population.Weight, 0, maxWeight)
	v.checkCondition((population.Count > 0) != (population.Weight > 0),
		"%s has count %d and weight %v, expected exactly one of them", field, population.Count, population.Weight)
	v.checkDistribution(field+".balance", population.Balance, 0)
	v.checkWeights(field+".homes", population.Homes)
	if population.Travel != (Travel{}) {
		v.checkShare(field+".travel.share", population.Travel.Share)
		checkRange(v, field+".travel.stay", population.Travel.Stay, time.Millisecond, maxPeriod)
	}
}

func (v *validator) checkClass(field string, class Class) {
	v.checkCondition(class.Kind.IsPayment() && !class.Kind.IsFollowUp(),
		"%s.kind is %q, expected transfer, deposit, withdrawal, hold or transaction", field, class.Kind)
	v.checkOnConfirmation(field+".on_confirmation", class)
	v.checkSettlement(field+".settlement", class)
	v.checkCondition(class.Weight > 0 && class.Weight <= maxWeight,
		"%s.weight is %v, expected above 0 and at most %v", field, class.Weight, maxWeight)
	v.checkSelection(field+".payer", class.Payer, class.Kind != Deposit)
	v.checkSelection(field+".payee", class.Payee, class.Kind != Withdrawal)
	v.checkSelection(field+".second_payer", class.SecondPayer, class.Kind == Transaction)
	v.checkDistribution(field+".amount", class.Amount, 1)
	v.checkShare(field+".away_share", class.AwayShare)
	v.checkWeights(field+".regions", class.Regions)
	v.checkCondition(class.Regions == nil || class.AwayShare == 0,
		"%s has both regions and away_share %v, expected at most one of them", field, class.AwayShare)
	v.checkCondition(!class.AtPayeeHome || (class.Kind == Transfer || class.Kind == Hold) && class.Regions == nil && class.AwayShare == 0,
		"%s.at_payee_home is set, but applies only to a transfer or hold without regions and away_share", field)
	v.checkShare(field+".reads.before_share", class.Reads.BeforeShare)
	v.checkShare(field+".reads.after_share", class.Reads.AfterShare)
	v.checkShare(field+".reads.other_region_share", class.Reads.OtherRegionShare)
	checkRange(v, field+".reads.delay", class.Reads.Delay, 0, MaxDelay)
	v.checkRetries(field+".retries", class.Retries)
}

func (v *validator) checkRetries(field string, retries Retries) {
	v.checkShare(field+".share", retries.Share)
	v.checkShare(field+".other_region_share", retries.OtherRegionShare)
	checkRange(v, field+".max_delay", retries.MaxDelay, 0, MaxDelay)
}

func (v *validator) checkHotAccount(field string, hot HotAccount) {
	checkRange(v, field+".count", hot.Count, 0, MaxHotAccountCount)
	v.checkWeights(field+".homes", hot.Homes)
	checkRange(v, field+".read_rate", hot.ReadRate, 0, MaxRate/float64(max(hot.Count, 1)))
	checkRange(v, field+".rate_share", hot.RateShare, 1e-6, 1)
	if hot.MaxRate != 0 {
		checkRange(v, field+".max_rate", hot.MaxRate, minRate, MaxRate)
	}
	v.checkSelection(field+".payee", hot.Payee, hot.Payee != Selection{})
	v.checkDistribution(field+".amount", hot.Amount, 1)
	v.checkWeights(field+".regions", hot.Regions)
	if hot.Drift != (Drift{}) {
		checkRange(v, field+".drift.period", hot.Drift.Period, time.Millisecond, maxPeriod)
		checkRange(v, field+".drift.sigma", hot.Drift.Sigma, 0, maxSigma)
	}
	checkRange(v, field+".opening_demand", hot.OpeningDemand, 0, maxPeriod)
	checkRange(v, field+".top_up.demand", hot.TopUp.Demand, 0, maxPeriod)
	checkRange(v, field+".top_up.delay", hot.TopUp.Delay, 0, maxPeriod)
	v.checkWeights(field+".top_up.regions", hot.TopUp.Regions)
	v.checkShare(field+".credits.share", hot.Credits.Share)
	if hot.Credits.Share > 0 {
		v.checkSelection(field+".credits.payer", hot.Credits.Payer, hot.Credits.Payer != Selection{})
		v.checkDistribution(field+".credits.amount", hot.Credits.Amount, 1)
	}
	v.checkWeights(field+".credits.regions", hot.Credits.Regions)
	v.checkRetries(field+".retries", hot.Retries)
}

// findPopulation returns the index of the population with the given name, or -1.
func (s *Spec) findPopulation(name string) int {
	return slices.IndexFunc(s.Populations, func(population Population) bool { return population.Name == name })
}
