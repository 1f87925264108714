package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
)

var testRegions = []string{"us", "eu", "sa", "ap", "af"}

const customFile = `
name: custom
accounts: 1000
rate: 1000
populations:
  - {name: travellers, weight: 1, balance: 500, travel: {share: 0.25, stay: 10s}}
classes:
  - name: spend
    kind: withdrawal
    weight: 1
    payer: {population: travellers, zipf: 0.8}
    amount: uniform(1, 3)
    reads: {before_share: 1, delay: 50ms}
    retries: {share: 0.5, max_delay: 1s, other_region_share: 1}
hot_accounts:
  - name: pool
    count: 3
    rate_share: 0.5
    amount: 10
    regions: {eu: 1, ap: 1}
    credits: {share: 0.5, amount: 10, regions: {us: 1}}
    top_up: {demand: 1s, regions: {us: 1}}
`

func newTestWorkload(t testing.TB, nameOrText string, options Options) *Workload {
	t.Helper()
	data, found := readBuiltin(nameOrText)
	if !found {
		data = []byte(nameOrText)
	}
	spec, err := Parse(data)
	require.NoError(t, err)
	options.Regions = testRegions
	workload, err := New(spec, options)
	require.NoError(t, err)
	return workload
}

func generateUntil(t *testing.T, workload *Workload, part Part, end time.Duration) []Operation {
	t.Helper()
	generator, err := workload.NewGenerator(part)
	require.NoError(t, err)
	var operations []Operation
	for operation := generator.GenerateOperation(); operation.At < end; operation = generator.GenerateOperation() {
		operations = append(operations, operation)
	}
	require.True(t, slices.IsSortedFunc(operations, func(a, b Operation) int { return int(a.At - b.At) }))
	return operations
}

func TestPartsPartitionTheOperationsOfASeed(t *testing.T) {
	for _, name := range append(ListBuiltins(), customFile) {
		options := Options{Seed: 1, Rate: 200}
		expected := generateUntil(t, newTestWorkload(t, name, options), Part{}, 30*time.Second)
		remaining := map[Operation]bool{}
		for _, operation := range expected {
			remaining[operation] = true
		}
		for index := range 3 {
			for _, operation := range generateUntil(t, newTestWorkload(t, name, options), Part{Index: index, Count: 3}, 30*time.Second) {
				require.True(t, remaining[operation], "%s: %+v", name, operation)
				delete(remaining, operation)
			}
		}
		require.Empty(t, remaining, name)
		options.Seed++
		require.NotEqual(t, expected[0], generateUntil(t, newTestWorkload(t, name, options), Part{}, time.Second)[0])
	}
}

func TestPeakMatchesItsDefinition(t *testing.T) {
	workload := newTestWorkload(t, "peak", Options{Seed: 2, Rate: 100_000, AccountCount: 40_000_000})
	counts := map[string]float64{}
	for _, operation := range generateUntil(t, workload, Part{}, 2*time.Second) {
		class := workload.ListClassNames()[operation.Class]
		switch {
		case operation.Kind == Read:
			counts["read"]++
		case operation.IsRetry:
			counts["retry"]++
		default:
			counts[class]++
			if class != "hot" && operation.Region != workload.GetHome(operation.Account) {
				counts["away"]++
			}
		}
	}
	const retailCount = 2 * 97_000
	for name, expected := range map[string]float64{
		"hot": 2 * 3000, "purchase": 0.75 * retailCount, "peer_transfer": 0.15 * retailCount, "deposit": 0.07 * retailCount,
		"withdrawal": 0.03 * retailCount, "away": 0.04 * retailCount, "read": 0.95 * retailCount, "retry": 0.95 * 0.005 * retailCount,
	} {
		require.InDelta(t, expected, counts[name], 5*math.Sqrt(expected), name)
	}

	var balances []int64
	homeCounts := make([]float64, len(testRegions))
	for index := range 100_000 {
		account := workload.GetAccount(index * 391)
		require.True(t, strings.HasPrefix(account.ID, testRegions[account.Home]+"."))
		balances = append(balances, account.OpeningBalance)
		homeCounts[account.Home]++
	}
	slices.Sort(balances)
	require.InEpsilon(t, 150_000, balances[50_000], 0.04)
	require.InEpsilon(t, 150_000*math.Exp(1.6), balances[84_134], 0.04)
	require.InEpsilonSlice(t, []float64{30_000, 30_000, 12_000, 20_000, 8_000}, homeCounts, 0.05)
}

func TestHotAccountDriftsAndIsToppedUp(t *testing.T) {
	var topUpSeconds []float64
	var regionCounts [6][5]float64
	for _, operation := range generateUntil(t, newTestWorkload(t, "hot", Options{Seed: 3}), Part{}, time.Minute) {
		regionCounts[operation.At/(10*time.Second)][operation.Region]++
		if operation.Kind == Deposit {
			topUpSeconds = append(topUpSeconds, operation.At.Seconds())
		}
	}
	require.Len(t, topUpSeconds, 2)
	require.InDeltaSlice(t, []float64{27, 54}, topUpSeconds, 0.6)
	var distance float64
	for region := range testRegions {
		distance += math.Abs(regionCounts[0][region] - regionCounts[1][region])
	}
	require.Greater(t, distance, 3000.0)
}

func TestCustomTrafficFollowsItsFile(t *testing.T) {
	workload := newTestWorkload(t, customFile, Options{Seed: 4})
	readTimes, payments := map[uint64]time.Duration{}, map[uint64]Operation{}
	for _, operation := range generateUntil(t, workload, Part{}, 10*time.Second) {
		switch class := workload.ListClassNames()[operation.Class]; {
		case operation.Kind == Read:
			readTimes[operation.Sequence] = operation.At
		case operation.IsRetry:
			original := payments[operation.Sequence]
			require.NotEqual(t, original.Region, operation.Region)
			operation.At, operation.Region, operation.IsRetry, operation.HasRetry = original.At, original.Region, false, true
			require.Equal(t, original, operation)
		case class == "spend":
			require.Equal(t, readTimes[operation.Sequence]+50*time.Millisecond, operation.At)
			payments[operation.Sequence] = operation
		case class == "pool":
			require.Contains(t, []string{"eu", "ap"}, testRegions[operation.Region])
		default:
			require.Equal(t, "us", testRegions[operation.Region])
		}
	}
	awayCount, stayedCount := 0, 0
	for index := range 997 {
		if location := workload.getLocation(index, 0); location != workload.GetHome(index) {
			awayCount++
			if location == workload.getLocation(index, time.Second) {
				stayedCount++
			}
		}
	}
	require.InDelta(t, 250, awayCount, 50)
	require.InDelta(t, 0.9*float64(awayCount), stayedCount, 20)
}

func TestZipfMatchesItsProbabilities(t *testing.T) {
	const rankCount, drawCount = 20, 200_000
	for _, exponent := range []float64{0, 0.5, 1, 2} {
		ranks, random := newZipf(rankCount, exponent), source(5)
		var counts [rankCount]float64
		for range drawCount {
			counts[ranks.drawRank(&random)]++
		}
		var weightSum float64
		for rank := range rankCount {
			weightSum += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			expected := drawCount * math.Pow(float64(rank+1), -exponent) / weightSum
			require.InDelta(t, expected, count, 4*math.Sqrt(expected), "exponent %v, rank %d", exponent, rank)
		}
	}
}

func TestWeightsResolveOnAnyRegions(t *testing.T) {
	weights := Weights{"us": 5, "eu": 3, "ap": 1}
	require.Equal(t, []float64{5, 3, 1, 5}, resolveWeights(weights, []string{"a", "b", "c", "d"}))
	require.Equal(t, []float64{5, 3}, resolveWeights(weights, []string{"a", "eu"}))
	require.Equal(t, []float64{0, 5}, resolveWeights(Weights{"us": 5}, []string{"a", "us"}))
	require.Equal(t, []float64{1}, resolveWeights(Weights{"us": 0, "eu": 1}, []string{"us"}))
	require.Equal(t, []float64{1, 1}, resolveWeights(nil, []string{"a", "b"}))
}

func TestErrorsNameTheFieldAndValue(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"rate: 1000", "rtae: 1000", "field rtae not found"},
		{"rate: 1000", "rate: .nan", "rate is NaN"},
		{"rate: 1000", "rate: 1\nrate: 2", `"rate" already defined`},
		{"rate: 1000", "extends: other", `extends is "other"`},
		{"rate: 1000", "rate: 1\n---", "after its first YAML document"},
		{"rate: 1000", strings.Repeat("#", MaxFileSize), "exceeds the limit"},
		{"kind: withdrawal", "kind: read", `classes[0].kind is "read"`},
		{"population: travellers", "population: other", `classes[0].payer.population is "other"`},
		{"uniform(1, 3)", "uniform(3, 1)", "classes[0].amount maximum is 1"},
		{"uniform(1, 3)", "1.5", `distribution is "1.5"`},
		{"uniform(1, 3)", "{shape: 1}", "cannot unmarshal"},
		{"uniform(1, 3)", "0", "classes[0].amount is 0"},
		{"stay: 10s", "stay: -1s", "populations[0].travel.stay is -1s"},
		{"name: pool", "name: spend", `hot_accounts[0].name is "spend"`},
	} {
		_, err := Parse([]byte(strings.Replace(customFile, test.old, test.new, 1)))
		require.ErrorContains(t, err, test.expected)
	}
	spec, err := Load("circular")
	require.NoError(t, err)
	_, err = New(spec, Options{Regions: testRegions, AccountCount: 1})
	require.ErrorContains(t, err, "accounts is 1")
	_, err = Load("missing")
	require.ErrorContains(t, err, "bulk, card, circular, clearing, dry-payer, hot, merchant, payday, payee, payroll, peak, retail")
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(customFile))
	f.Add([]byte(`{"extends": "hot", "accounts": 3}`))
	for _, name := range ListBuiltins() {
		data, _ := readBuiltin(name)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		spec, err := Parse(data)
		if err != nil {
			return
		}
		workload, err := New(spec, Options{Regions: testRegions[:1+len(data)%5]})
		if err != nil {
			return
		}
		generator, err := workload.NewGenerator(Part{})
		require.NoError(t, err)
		for range 20 {
			operation := generator.GenerateOperation()
			require.Less(t, max(operation.Account, operation.Payee), spec.AccountCount)
			require.GreaterOrEqual(t, workload.GetAccount(operation.Account).OpeningBalance, int64(0))
			require.Equal(t, operation.Kind.IsPayment(), operation.Amount > 0)
			require.False(t, operation.Kind == Transfer && operation.Account == operation.Payee)
		}
	})
}

func BenchmarkGenerateOperation(b *testing.B) {
	for _, name := range []string{"bulk", "peak"} {
		b.Run(name, func(b *testing.B) {
			generator, err := newTestWorkload(b, name, Options{Rate: 60_000, AccountCount: 40_000_000}).NewGenerator(Part{})
			require.NoError(b, err)
			for b.Loop() {
				generator.GenerateOperation()
			}
		})
	}
}

func TestPartSendsToItsShareOfTheShards(t *testing.T) {
	workload := newTestWorkload(t, "retail", Options{Seed: 1})
	operations := generateUntil(t, workload, Part{Index: 1, Count: 3}, time.Second)
	require.NotEmpty(t, operations)
	for _, operation := range operations {
		require.Equal(t, 1, ids.GetShard(workload.GetAccountID(operation.Account), 60)/20)
	}
}
