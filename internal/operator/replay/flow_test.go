package replay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

// The uncovered deficit must equal that of the set of nodes which lacks most, given the capacity of the edges into it.
func TestFlowLeavesOnlyTheDeficitOfAMinimumCut(t *testing.T) {
	const nodeCount = 7
	for seed := range uint64(2000) {
		random, network := rand.New(rand.NewPCG(seed, 0)), new(flowNetwork)
		for range nodeCount {
			node := network.addNode()
			network.excesses[node] = random.Int64N(41) - 20
		}
		for range random.IntN(16) {
			network.addEdge(random.IntN(nodeCount), random.IntN(nodeCount), random.Int64N(25), edgeRank(random.IntN(int(edgeRankCount))))
		}
		var expected, actual int64
		for mask := range 1 << nodeCount {
			var deficit int64
			for node, excess := range network.excesses {
				deficit -= excess * int64(mask>>node&1)
			}
			for index, edge := range network.edges {
				deficit -= edge.residual * int64(mask>>edge.target&^(mask>>network.edges[index^1].target)&1)
			}
			expected = max(expected, deficit)
		}
		network.coverDeficits()
		for _, excess := range network.excesses {
			actual -= min(0, excess)
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

// newLateClosureSnapshot has the given funds. Each account of successorIDs has a closure that us had applied, and one of eu for each further successor.
func newLateClosureSnapshot(funds map[string]int64, successorIDs map[string][]string) *closureSnapshot {
	periods := []config.LostPeriod{{AppliedUntil: 10, After: 10, Until: 100}}
	snapshot := &closureSnapshot{histories: []*lostHistory{{0, "us", periods, nil, 90, []int{0}}}, accounts: map[string]*accountHistory{}}
	for accountID, amount := range funds {
		account := &accountHistory{id: accountID, currency: "USD", funds: regionAmounts{amount}}
		if amount > 0 {
			account.credits = []accountCredit{{0, 80, amount}}
		}
		for index, successorID := range successorIDs[accountID] {
			account.restrictions = append(account.restrictions, &restriction{id: fmt.Sprint("eu.", index), region: 1, timestamp: uint64(10 + index), successorID: successorID})
		}
		snapshot.accounts[accountID], snapshot.accountIDs = account, append(snapshot.accountIDs, accountID)
	}
	slices.Sort(snapshot.accountIDs)
	return snapshot
}

// Only us.a can fund us.y, so a greedy assignment of it to us.x would leave a debt.
func TestPlanCoversDeficitsThatCompeteForAnAccount(t *testing.T) {
	for _, amount := range []int64{70, math.MaxInt64} {
		plan := planForwarding(newLateClosureSnapshot(map[string]int64{"us.a": amount, "us.b": amount, "us.x": -amount, "us.y": -amount, "us.z": 0},
			map[string][]string{"us.a": {"us.x", "us.y", "us.z"}, "us.b": {"us.x", "us.z"}}), nil)
		require.Equal(t, []InferredForwarding{{"us", "us.a", "us.y", amount, "us.y"}, {"us", "us.b", "us.x", amount, "us.x"}}, plan.listInferredForwardings())
	}
}

// A search of all predecessors for each of them would exceed the test's timeout.
func TestPlanCoversADeficitFromManyPredecessors(t *testing.T) {
	const count = 100_000
	funds, successorIDs := map[string]int64{"us.first": -count, "us.second": 0}, map[string][]string{}
	for number := range count {
		accountID := fmt.Sprint("us.closed-", number)
		funds[accountID], successorIDs[accountID] = 1, []string{"us.first", "us.second"}
	}
	require.EqualValues(t, count, planForwarding(newLateClosureSnapshot(funds, successorIDs), nil).sumMissingTransfers()["us.first"])
}
