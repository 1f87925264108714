package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// delayedAckTimeout is how long Linux waits for a message that can carry its acknowledgement of another.
const delayedAckTimeout = 40 * time.Millisecond

// packetCounter counts each node's packets in both directions: its messages, and the bare acknowledgements that TCP would add.
type packetCounter struct {
	counts map[*node]int
	// ackDeadlines has the unacknowledged links, by sender and receiver.
	ackDeadlines map[[2]*node]time.Duration
}

func (c *packetCounter) observeMessage(sent message) {
	now, forward, reverse := sent.from.s.now, [2]*node{sent.from, sent.to}, [2]*node{sent.to, sent.from}
	packetCount := 1
	for _, direction := range [...][2]*node{forward, reverse} {
		if deadline, isPending := c.ackDeadlines[direction]; isPending && deadline <= now {
			packetCount++
			delete(c.ackDeadlines, direction)
		}
	}
	delete(c.ackDeadlines, reverse)
	if _, isPending := c.ackDeadlines[forward]; !isPending {
		c.ackDeadlines[forward] = now + delayedAckTimeout
	}
	c.counts[sent.from] += packetCount
	c.counts[sent.to] += packetCount
}

// measurePacketRates calls run, and returns the highest packets per second of a node of us, by the roles of its replicas.
func (r *scriptedRun) measurePacketRates(duration time.Duration, run func(time.Duration)) map[string]int {
	counter := packetCounter{map[*node]int{}, map[[2]*node]time.Duration{}}
	r.network.observe = counter.observeMessage
	run(duration)
	r.network.observe = nil
	rates := map[string]int{}
	for _, target := range slices.Concat(r.regions[regionUS].servers, r.regions[regionUS].gateways) {
		var roles []string
		for _, replica := range target.getStatus().Replicas {
			group, _, _ := strings.Cut(replica.Group, "-")
			roles = append(roles, group+" "+replica.Role)
		}
		role := strings.Join(roles, ", ")
		if target.isGateway() {
			role = "gateway"
		}
		rates[role] = max(rates[role], int(float64(counter.counts[target])/duration.Seconds()))
	}
	return rates
}

// The budgets are up to a tenth above the figures in journal/fixed-cost.md and gateway-routes.md. They omit the packets of clients.
func TestPacketRatesStayWithinTheirBudgets(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		shardCount               int
		idleBudgets, peakBudgets map[string]int
	}{
		"4 shards":  {4, map[string]int{"gateway": 26, "shard follower": 220, "shard leader": 365}, map[string]int{"shard follower": 500, "shard leader": 870}},
		"32 shards": {32, map[string]int{"gateway": 33, "shard follower": 255, "shard leader": 420}, map[string]int{"shard follower": 560, "shard leader": 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			if test.shardCount > 4 {
				skipUnlessLongTestsFit(t)
			}
			t.Parallel()
			spec, err := workload.Load("peak")
			require.NoError(t, err)
			run := startScriptedRun(t, Options{
				Seed: 1, Workload: spec, AccountCount: 2000, Rate: float64(1000 * test.shardCount), RegionCount: 3, NodeCount: 3 * test.shardCount,
				ShardCount: test.shardCount, GatewayCount: 1, IsSingleCore: true, RouteToLeaders: true,
			}, func(*scenario) {})
			run.network.observe = nil
			run.runFor(6 * time.Second) // The preferred leaders take over, and the payee tables poll less.
			idleRates := run.measurePacketRates(4*time.Second, run.runFor)
			run.loadStart = run.now
			run.runLoad(500 * time.Millisecond)
			peakRates := run.measurePacketRates(time.Second, run.runLoad)
			t.Logf("packets per second: idle %v, at peak %v", idleRates, peakRates)
			for _, phase := range [...]struct{ rates, budgets map[string]int }{{idleRates, test.idleBudgets}, {peakRates, test.peakBudgets}} {
				for _, role := range slices.Sorted(maps.Keys(phase.budgets)) {
					require.Positive(t, phase.rates[role], role)
					require.LessOrEqual(t, phase.rates[role], phase.budgets[role], role)
				}
			}
		})
	}
}
