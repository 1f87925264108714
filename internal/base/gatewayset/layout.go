// Package gatewayset divides the shards among sets of gateways, so that a leader exchanges batches with few gateways, and a gateway
// with few leaders. It has no clock and no sockets, so the SDK and the simulator's clients both choose their gateways with it.
// docs/sdk.md states the rule, and journal/gateway-sets.md the reasons.
package gatewayset

const (
	// minSetSize lets a set absorb the clients of a slow gateway. Larger sets cost the leaders more packets and the gateways fewer
	// (journal/gateway-sets.md).
	minSetSize = 6
	// maxSetCount bounds a client's streams, of which it has two per set.
	maxSetCount = 8
)

// Layout lays the shards, and the gateways in the order of their names, side by side on one line, each with an equal length. A set is
// a range of shards, and has the gateways that overlap it. So all gateways have equal loads, and one that is added or removed moves
// only those at the sets' boundaries.
type Layout struct{ GatewayCount, ShardCount int }

// CountSets returns the number of sets, which is at least 1.
func (l Layout) CountSets() int {
	if l.GatewayCount == 0 || l.ShardCount == 0 {
		return 1
	}
	minShardCount := divideRoundingUp(minSetSize*l.ShardCount, l.GatewayCount)
	return min(max(l.ShardCount/minShardCount, 1), maxSetCount)
}

// GetSet returns the index of the set that serves shard.
func (l Layout) GetSet(shard int) int { return shard * l.CountSets() / max(l.ShardCount, 1) }

// GetOverlap returns the fraction of the gateway with the given index that belongs to set, to which its share of the set's clients
// is proportional. For a gateway outside the set, it is the negated number of gateway lengths between the two.
func (l Layout) GetOverlap(set, gateway int) float64 {
	getStart := func(set int) int { return divideRoundingUp(set*l.ShardCount, l.CountSets()) * l.GatewayCount }
	return float64(min(getStart(set+1), (gateway+1)*l.ShardCount)-max(getStart(set), gateway*l.ShardCount)) / float64(l.ShardCount)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
