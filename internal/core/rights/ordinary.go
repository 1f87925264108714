package rights

import (
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// The priors describe card payments in cents. They decide the splits until a leader has observed some debits.
const (
	priorMedianAmount = 2500
	priorLogDeviation = 1.3
	priorAwayRate     = 0.04
	priorRepeatRate   = 0.2
	// A prior counts for priorWeight samples, so that a burst of unusual debits cannot decide the splits of all later
	// openings, or for weakPriorWeight where samples are rare. maxSampleWeight is the memory of an average.
	priorWeight     = 256
	weakPriorWeight = 16
	maxSampleWeight = 4096
	minLogDeviation = 0.5
	// maxSampleDeviations clips outliers.
	maxSampleDeviations = 2.5
)

// average is a running mean that starts at a prior and slowly forgets.
type average struct{ value, weight float64 }

func (a *average) add(sample float64) {
	a.weight = min(a.weight+1, maxSampleWeight)
	a.value += (sample - a.value) / a.weight
}

func (a *average) addEvent(happened bool) {
	if happened {
		a.add(1)
	} else {
		a.add(0)
	}
}

// amountModel is a log-logistic distribution of the debits of ordinary accounts in one currency. Its tail is a power
// law, so the best split of a large balance is a fixed proportion, whatever the scale of the amounts.
type amountModel struct {
	logMean, logVariance average
	// exceedances tabulates the distribution from 1 to 2^64. Its index is the exponent and the first mantissa bits of a
	// float64. It lacks the last newSampleCount samples.
	exceedances    [64<<tableMantissaBits + 1]float32
	newSampleCount int
}

const (
	tableMantissaBits = 3
	tableShift        = 52 - tableMantissaBits
	// float64One is math.Float64bits(1).
	float64One = 1023 << 52
	// The table is rebuilt once the samples that it lacks have 1/tableRebuildDivisor of the weight.
	tableRebuildDivisor = 8
)

func newAmountModel() *amountModel {
	m := &amountModel{
		logMean: average{math.Log(priorMedianAmount), priorWeight}, logVariance: average{priorLogDeviation * priorLogDeviation, priorWeight},
	}
	m.rebuildTable()
	return m
}

func (m *amountModel) rebuildTable() {
	shape := math.Pi / math.Sqrt(3*max(m.logVariance.value, minLogDeviation*minLogDeviation))
	for index := range m.exceedances {
		share := math.Float64frombits(float64One + uint64(index)<<tableShift)
		m.exceedances[index] = float32(1 / (1 + math.Exp(shape*(math.Log(share)-m.logMean.value))))
	}
	m.newSampleCount = 0
}

func (m *amountModel) add(amount int64) {
	limit := maxSampleDeviations * math.Sqrt(max(m.logVariance.value, minLogDeviation*minLogDeviation))
	difference := min(max(math.Log(float64(amount))-m.logMean.value, -limit), limit)
	m.logMean.add(m.logMean.value + difference)
	m.logVariance.add(difference * difference)
	if m.newSampleCount++; m.newSampleCount*tableRebuildDivisor >= int(m.logMean.weight) {
		m.rebuildTable()
	}
}

// getExceedance returns the probability that a debit exceeds share.
func (m *amountModel) getExceedance(share float64) float64 {
	if share < 1 {
		return 1
	}
	position := int64(min(math.Float64bits(share)-float64One, 64<<52-1))
	low, high := m.exceedances[position>>tableShift], m.exceedances[position>>tableShift+1]
	return float64(low) + float64(high-low)*float64(position&(1<<tableShift-1))/(1<<tableShift)
}

const (
	visitSampleBits = 10
	// visitLifetime is how long a sampled visit waits for the account's next debit.
	visitLifetime = 24 * time.Hour
)

// travelModel estimates where the next debit of an ordinary account arrives.
type travelModel struct {
	// awayRate is the share of debits away from home. repeatRate is the share of those that the account's
	// next debit follows in the same region.
	awayRate, repeatRate average
	// visits is a sample of accounts whose latest debit was away from home.
	visits [1 << visitSampleBits]visit
}

type visit struct {
	account    postings.AccountKey
	region     int32
	expiryTime time.Duration
}

func (m *travelModel) observeDebit(account postings.AccountKey, region int, isAway bool, now time.Duration) {
	slot := &m.visits[hashAccount(account, visitSampleBits)]
	if slot.account == account && now < slot.expiryTime {
		m.repeatRate.addEvent(int(slot.region) == region)
		slot.expiryTime = 0
	}
	if isAway && now >= slot.expiryTime {
		*slot = visit{account, int32(region), now + visitLifetime}
	}
}

// forecast describes the next debit of one ordinary account.
type forecast struct {
	amounts *amountModel
	// probabilities is 0 for the regions that cannot be reached.
	probabilities vector
	// visited is the region of the latest debit, which may be home.
	home, visited int
	regionCount   int
}

// getForecast assumes that the next debit stays in a visited region other than home with the probability stayRate.
func (m *travelModel) getForecast(amounts *amountModel, home, visited int, stayRate float64, reachable []bool) forecast {
	f := forecast{amounts: amounts, home: home, visited: visited, regionCount: len(reachable)}
	awayRate := m.awayRate.value
	if visited == home {
		// Debits away from home come in runs, and only the first of a run follows a debit at home.
		awayRate = min(awayRate, max(awayRate*(1-m.repeatRate.value)/max(1-awayRate, 0.01), minAwayRate))
	}
	for region, isReachable := range reachable {
		if isReachable && region != home {
			f.probabilities[region] = max(awayRate, minAwayRate) / float64(len(reachable)-1)
		}
	}
	f.probabilities[home] = 1 - awayRate
	if visited != home {
		f.probabilities.scale(1 - stayRate)
		f.probabilities[visited] += stayRate
	}
	return f
}

// outageRate is the probability with which a forecast expects the next debit in a failover region. It is far above the share of the time that
// a region is down, since a refusal costs more than a borrow.
const outageRate = 0.05

// expectOutage gives the failover region of the account's home, if it has one that may keep rights, the role of the visited region.
func (f *forecast) expectOutage(failoverRegions []int) {
	if f.visited != f.home || f.home >= len(failoverRegions) {
		return
	}
	if failover := failoverRegions[f.home]; failover != f.home && f.probabilities[failover] > 0 {
		f.probabilities.scale(1 - outageRate)
		f.probabilities[failover], f.visited = f.probabilities[failover]+outageRate, failover
	}
}

// minAwayRate keeps a reserve for travel in large balances, however rare travel has been.
const minAwayRate = 0.005

// getMissRate returns the probability that the next debit exceeds the share of its region.
func (f *forecast) getMissRate(shares *vector) (rate float64) {
	for region, probability := range f.probabilities[:f.regionCount] {
		if probability > 0 {
			rate += probability * f.amounts.getExceedance(shares[region])
		}
	}
	return rate
}

// The candidates of findBestSplit: the part of the balance in all reserves, and the visited region's part of the rest.
var (
	reserveFractions = []float64{0, 0.1, 0.2, 0.28, 0.36, 0.44, 0.52, 0.64}
	visitedFractions = []float64{0, 0.1, 0.2, 0.35, 0.5, 0.65, 0.8, 1}
)

// findBestSplit returns the split of balance with the lowest miss rate. The miss rate is not convex, because a share
// far below the typical debit is useless, so it compares a grid of candidates.
func (f *forecast) findBestSplit(balance float64) (best vector) {
	var reserveCount, reserveProbability, visitedProbability float64
	for region, probability := range f.probabilities[:f.regionCount] {
		if probability > 0 && region != f.home && region != f.visited {
			reserveCount, reserveProbability = reserveCount+1, reserveProbability+probability
		}
	}
	reserveCandidates, visitedCandidates := reserveFractions, visitedFractions[:1]
	if reserveCount == 0 {
		reserveCandidates = reserveFractions[:1]
	}
	if f.visited != f.home {
		visitedCandidates, visitedProbability = visitedFractions, f.probabilities[f.visited]
	}
	lowestRate := math.Inf(1)
	var bestReserve, bestVisited float64
	for _, reserveFraction := range reserveCandidates {
		reserve, remainder := balance*reserveFraction/max(reserveCount, 1), balance*(1-reserveFraction)
		reserveRate := reserveProbability * f.amounts.getExceedance(reserve)
		for _, visitedFraction := range visitedCandidates {
			rate := reserveRate + visitedProbability*f.amounts.getExceedance(remainder*visitedFraction) +
				f.probabilities[f.home]*f.amounts.getExceedance(remainder*(1-visitedFraction))
			if rate < lowestRate {
				lowestRate, bestReserve, bestVisited = rate, reserve, remainder*visitedFraction
			}
		}
	}
	for region, probability := range f.probabilities[:f.regionCount] {
		if probability > 0 {
			best[region] = bestReserve
		}
	}
	best[f.visited] = bestVisited
	best[f.home] = balance - bestReserve*reserveCount - bestVisited
	return best
}
