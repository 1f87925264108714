package rights

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestOpeningSharesSumToBalance(t *testing.T) {
	for _, name := range config.ListRightsPolicies() {
		for count := 1; count <= config.MaxRegions; count++ {
			for _, balance := range []int64{0, 1, 7, 20_001, 1 << 40, math.MaxInt64} {
				shares := New(name, Options{Region: count - 1, RegionCount: count}).SplitOpening(0, balance, postings.RegionList{})
				require.GreaterOrEqual(t, slices.Min(shares[:]), int64(0))
				for _, share := range shares[:count] {
					balance -= share
				}
				require.Zero(t, balance, "policy %s, %d regions", name, count)
			}
		}
	}
}

func TestOpeningSharesStayInRightsRegions(t *testing.T) {
	for _, name := range config.ListRightsPolicies() {
		m := newModel(name)
		shares := m.shares[m.openAccount(0, 1_000_001, 3, 1)]
		require.EqualValues(t, 1_000_001, shares[3]+shares[1], name)
		require.Greater(t, shares[3], shares[1], name)
	}
}

func TestSmallCreditLeavesAnUnlistedRegionAtOnce(t *testing.T) {
	m := newModel(config.RightsDemand)
	account := m.openAccount(0, 1_000_000, 1)
	m.advanceTo(time.Millisecond * 10)
	m.post(account, 0, 1)
	m.advanceTo(m.now + 2*ordinaryReviewDelay)
	require.Equal(t, Amounts{1: 1_000_001}, *m.shares[account])
}

func TestUnlistedRegionKeepsTheAmountOfASpentHint(t *testing.T) {
	m := newModel(config.RightsDemand)
	account := m.openAccount(0, 1000, 0)
	placement := m.placements[account]
	placement.Hints = []accounts.Hint{{Region: 2, Amount: 300, SpentAmount: 100}}
	m.placements[account] = placement
	m.advanceTo(2 * scanInterval)
	require.Equal(t, Amounts{0: 800, 2: 200}, *m.shares[account])

	placement.Hints[0].SpentAmount = 300
	m.post(account, 2, 500)
	m.advanceTo(4 * scanInterval)
	require.Equal(t, Amounts{0: 1200, 2: 300}, *m.shares[account])
}

func TestBorrowCoversShortfallWithinShares(t *testing.T) {
	view := View{Shares: Amounts{500, 30, 0, 100, 60}}
	for _, name := range config.ListRightsPolicies() {
		for shortfall := int64(1); shortfall <= 190; shortfall++ {
			var total int64
			for donor, amount := range newModel(name).policies[0].PlanBorrow(0, &view, shortfall) {
				require.LessOrEqual(t, amount, view.Shares[donor])
				require.False(t, donor == 0 && amount > 0)
				total += amount
			}
			require.GreaterOrEqual(t, total, shortfall)
		}
	}
}

func TestDemandPolicyBorrowsLeast(t *testing.T) {
	for _, name := range []string{"retail", "hot", "../../testtools/sim/testdata/rights/travel.yaml", "../../testtools/sim/testdata/rights/read_first.yaml"} {
		options := workload.Options{Seed: 1, AccountCount: 5000, Rate: 1000}
		best := newModel(config.RightsDemand).runWorkload(t, name, options, 20*time.Second)
		for _, baseline := range config.ListRightsPolicies()[1:] {
			require.GreaterOrEqual(t, best+0.001, newModel(baseline).runWorkload(t, name, options, 20*time.Second), "%s on %s",
				baseline, name)
		}
	}
}

func TestUnusualDebitsDoNotEmptyReserves(t *testing.T) {
	m := newModel(config.RightsDemand)
	for range 100 {
		account := m.openAccount(0, 150_000)
		m.post(account, 2, -150_000)
		for region := range regionCount {
			m.post(account, region, -1)
		}
	}
	require.Greater(t, m.shares[m.openAccount(0, 150_000)][1], int64(5000))
}

func TestFirstDebitsOfABusyAccountLeaveRightsInEveryRegion(t *testing.T) {
	const balance = 1_000_000
	m := newModel(config.RightsDemand)
	account := m.openAccount(0, balance)
	for range busyScore - awayDebitScore {
		m.post(account, 0, -10)
	}
	m.post(account, 2, -1)
	m.advanceTo(time.Second)
	require.NotNil(t, m.policies[0].(*demandPolicy).busy.find(account))
	require.Greater(t, m.shares[account][0], int64(balance/2))
	require.Greater(t, slices.Min(m.shares[account][:regionCount]), int64(balance/50))

	for index := range 100 {
		m.post(account, 2, -1)
		m.advanceTo(time.Duration(2+index) * time.Second)
	}
	require.Greater(t, m.shares[account][2], int64(balance*3/4))
	require.Greater(t, slices.Min(m.shares[account][:regionCount]), int64(balance/100))
}

func TestLargeDebitEndsLazyReviews(t *testing.T) {
	const balance = 1 << 40
	m := newModel(config.RightsDemand)
	account := m.openAccount(0, balance)
	for step := range 200 {
		m.post(account, 0, -10)
		m.advanceTo(time.Duration(step) * busyReviewDelay)
	}
	m.post(account, 0, -10)
	m.advanceTo(m.now + 10*time.Millisecond)
	policy := m.policies[0].(*demandPolicy)
	require.Nil(t, policy.busyReviews.findEntry(account))
	require.NotNil(t, policy.lazyReviews.findEntry(account))

	m.post(account, 2, -m.shares[account][2])
	m.advanceTo(m.now + 2*busyReviewDelay)
	require.Greater(t, m.shares[account][2], int64(balance/100))
}

func TestCreditReturnsHomeLazily(t *testing.T) {
	m := newModel(config.RightsDemand)
	account := m.openAccount(0, 0)
	m.post(account, 3, 10_000)
	m.advanceTo(returnDelay - time.Second)
	require.Equal(t, Amounts{3: 10_000}, *m.shares[account])
	m.advanceTo(returnDelay + time.Second)
	require.Equal(t, Amounts{0: 10_000}, *m.shares[account])
}

func TestTransferCreditReturnsHomeAtOnceUnlessPayeesSpendItInPlace(t *testing.T) {
	m := newModel(config.RightsDemand)
	m.postsTransferCredits = true
	creditAccount := func() postings.AccountKey {
		account := m.openAccount(0, 0)
		m.post(account, 3, 10_000)
		m.advanceTo(m.now + 50*time.Millisecond)
		return account
	}
	account := creditAccount()
	require.Equal(t, Amounts{0: 10_000}, *m.shares[account])
	m.post(account, 3, -10_000)
	require.Equal(t, Amounts{3: 10_000}, *m.shares[creditAccount()])
}

func TestLargeSurplusReturnsLate(t *testing.T) {
	m := newModel(config.RightsDemand)
	account := m.openAccount(0, 100_000_000)
	m.post(account, 3, 100_000_000)
	m.advanceTo(lateReturnDelay)
	require.Zero(t, m.grantCount)
	m.advanceTo(lateReturnDelay + 2*returnDelay)
	require.Greater(t, m.shares[account][0], int64(100_000_000))
}

func TestExceedanceTableFollowsDistribution(t *testing.T) {
	model := newAmountModel()
	shape := math.Pi / math.Sqrt(3) / priorLogDeviation
	for share := 1.0; share < 1<<63; share *= 1.07 {
		require.InEpsilon(t, 1/(1+math.Pow(share/priorMedianAmount, shape)), model.getExceedance(share), 0.01)
	}
	require.Less(t, model.getExceedance(1<<68), 1e-9)
	for range 8 * maxSampleWeight {
		model.add(100_000)
	}
	require.InDelta(t, 0.5, model.getExceedance(100_000), 0.01)
}

func TestStateIsBounded(t *testing.T) {
	m := newModel(config.RightsDemand)
	policy := m.policies[0].(*demandPolicy)
	for range maxQueuedAccounts + 100 {
		account := m.openAccount(1, 1000)
		for range busyScore {
			policy.ObserveActivity(ledger.Activity{Account: account, Change: -1})
		}
	}
	policy.processActivities()
	require.Len(t, policy.busy.expiries.listAccounts(), maxBusyAccounts)
	require.Equal(t, maxQueuedAccounts, policy.ordinaryReviews.countEntries())
	m.advanceTo(2 * time.Minute)
	require.Zero(t, policy.busy.expiries.countEntries())
	require.Zero(t, policy.busy.chains)
	require.Zero(t, policy.busy.hasChain)
}

func TestEstimatorIsPreciseAndFollowsChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var estimator rateEstimator
	var now time.Duration
	// Each debit has a mean amount of 1.
	runLoad := func(rate float64, duration time.Duration) float64 {
		for end := now + duration; now < end; {
			for elapsed := random.ExpFloat64() / rate; elapsed < busyReviewDelay.Seconds(); elapsed += random.ExpFloat64() / rate {
				estimator.addDebit(random.ExpFloat64())
			}
			now += busyReviewDelay
			estimator.advanceTime(cut.Timestamp(now))
		}
		estimate, _ := estimator.getRate()
		return estimate
	}
	require.InEpsilon(t, 200, runLoad(200, time.Minute), 0.04)
	require.InEpsilon(t, 2000, runLoad(2000, 500*time.Millisecond), 0.3)
	require.InEpsilon(t, 100, runLoad(100, 3*time.Second), 0.5)
}

func BenchmarkObserveOrdinaryDebit(b *testing.B) {
	shard := modelShard{model: newModel(config.RightsShortfall)}
	policy := New(config.RightsDemand, Options{Shard: shard, RegionCount: regionCount})
	for account := postings.AccountKey(0); b.Loop(); account += config.MaxRegions {
		policy.ObserveActivity(ledger.Activity{Account: account, Change: -2500, Share: 1_000_000})
	}
}
