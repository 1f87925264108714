// Package balancing divides a region's clients among its gateways, so that each leader exchanges batches with few of them, and a slow
// machine gets few requests or none. journal/gateway-routes.md has the measurements.
//
// Each gateway reports its cost and its requests to the leader of the coordinator, whose Planner answers with the weights of all. It also sends
// them to the other nodes. From those, any node's Advisor gives a client one gateway per shard.
// Every gateway serves every request, so no answer depends on any of this.
package balancing

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// lostShareFactor is how much more lost time counts than work. Work delays a payment by a fraction of a millisecond, and a stall makes it late.
	lostShareFactor = 2.5
	// A difference of one scale between two costs makes the weights differ by a factor of e. The mean work over the scale is the gain of the
	// control loop, so the scale grows with a high load.
	minCostScale, maxLoopGain = 0.08, 7
	// smoothingPeriodCount is the time constant of a cost, in units of turn.Tuning.LatenessPeriod. Clients follow a change within about six
	// periods, and a shorter time constant would make the weights oscillate.
	smoothingPeriodCount = 32
	// initialCost makes a gateway that starts under load take on its clients gradually, although it is idle.
	initialCost = 0.8
	// The median gateway has medianWeight. maxWeight keeps an idle gateway from getting more clients than it can serve.
	minWeight, medianWeight, maxWeight = 1, 1000, 2000
	// ratePeriodCount is the time constant of a shard's rate. baseShardRate is added to it, so that the noise of a low rate moves no clients.
	ratePeriodCount, baseShardRate = 8, 500
)

// CostMeter measures how much a further request would be delayed on one gateway.
type CostMeter struct{ excess float64 }

// ObservePeriod takes the fractions of one period in which the gateway's machine has worked, and which it has lost to its host or to stalls.
func (m *CostMeter) ObservePeriod(workShare, lostShare float64) {
	m.excess += (workShare + lostShareFactor*lostShare - m.GetCost()) / smoothingPeriodCount
}

// GetCost returns the smoothed cost.
func (m *CostMeter) GetCost() float64 { return initialCost + m.excess }

// RateMeter measures one gateway's requests per second for each shard.
type RateMeter struct {
	counts []int
	rates  []float32
}

// CountRequest starts anew if shardCount has changed.
func (m *RateMeter) CountRequest(accountID string, shardCount int) {
	if len(m.counts) != shardCount {
		m.counts, m.rates = make([]int, shardCount), make([]float32, shardCount)
	}
	m.counts[ids.GetShard(accountID, shardCount)]++
}

// FinishPeriod returns the smoothed rates, by the shards' ranges.
func (m *RateMeter) FinishPeriod(period time.Duration) []float32 {
	for shard, count := range m.counts {
		m.rates[shard] += (float32(float64(count)/period.Seconds()) - m.rates[shard]) / ratePeriodCount
	}
	clear(m.counts)
	return slices.Clone(m.rates)
}

// Planner turns the gateways' reports into weights, during one term of the coordinator's leader.
type Planner struct {
	reportTimeout, startTime time.Duration
	// reports is indexed like the region's nodes.
	reports []receivedReport
}

type receivedReport struct {
	*wire.GatewayReport
	expiryTime time.Duration
}

// NewPlanner returns a Planner that gives no weight to a gateway that has been silent for reportTimeout.
func NewPlanner(reportTimeout, now time.Duration) *Planner {
	return &Planner{reportTimeout: reportTimeout, startTime: now}
}

// ReceiveReport returns nil until every gateway has had the time to report.
func (p *Planner) ReceiveReport(now time.Duration, gateway config.NodeID, report *wire.GatewayReport, shardCount int) *wire.GatewayWeights {
	p.reports = append(p.reports, make([]receivedReport, max(0, gateway.Index()+1-len(p.reports)))...)
	if p.reports[gateway.Index()] = (receivedReport{report, now + p.reportTimeout}); now < p.startTime+p.reportTimeout {
		return nil
	}
	weights := &wire.GatewayWeights{Gateways: make([]uint32, len(p.reports)), Shards: slices.Repeat([]uint32{baseShardRate}, shardCount)}
	var costs []float64
	totalWork := 0.0
	for _, received := range p.reports {
		if now >= received.expiryTime {
			continue
		}
		if costs, totalWork = append(costs, float64(received.Cost)), totalWork+float64(received.WorkShare); len(received.ShardRates) == shardCount {
			for shard, rate := range received.ShardRates {
				weights.Shards[shard] += uint32(rate)
			}
		}
	}
	slices.Sort(costs)
	medianCost, scale := costs[(len(costs)-1)/2], max(minCostScale, totalWork/float64(len(costs))/maxLoopGain)
	for index, received := range p.reports {
		if now < received.expiryTime {
			weights.Gateways[index] = uint32(min(max(medianWeight*math.Exp((medianCost-float64(received.Cost))/scale), minWeight), maxWeight))
		}
	}
	return weights
}
