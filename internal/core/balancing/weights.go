// Package balancing divides a region's clients among its gateways, so that each leader exchanges batches with few of them, and a slow
// machine gets few requests or none. journal/gateway-routes.md has the measurements.
//
// Each gateway reports its cost to the leader of the coordinator, whose Planner answers with the weights of all. From those, any
// gateway's Advisor gives a client one gateway per shard. Every gateway serves every request, so no answer depends on any of this.
package balancing

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	// lostShareFactor is how much more lost time counts than work. Work delays a payment by a fraction of a millisecond, and a stall makes it late.
	lostShareFactor = 2.5
	// A difference of costScale between two costs makes the weights differ by a factor of e.
	costScale = 0.08
	// smoothingPeriodCount is the time constant of a cost, in units of turn.Tuning.LatenessPeriod. Clients follow a change within about six
	// periods, and a shorter time constant would make the weights oscillate.
	smoothingPeriodCount = 32
	// initialCost makes a gateway that starts under load take on its clients gradually, although it is idle.
	initialCost = 0.8
	// The median gateway has medianWeight. maxWeight keeps an idle gateway from getting more clients than it can serve.
	minWeight, medianWeight, maxWeight = 1, 1000, 2000
)

// CostMeter measures how much a further request would be delayed on one gateway.
type CostMeter struct{ excess float64 }

// ObservePeriod takes the fractions of one period in which the gateway's machine has worked, and which it has lost to its host or to stalls.
func (m *CostMeter) ObservePeriod(workShare, lostShare float64) {
	m.excess += (workShare + lostShareFactor*lostShare - m.GetCost()) / smoothingPeriodCount
}

// GetCost returns the smoothed cost.
func (m *CostMeter) GetCost() float64 { return initialCost + m.excess }

// Planner turns the gateways' costs into weights, during one term of the coordinator's leader.
type Planner struct {
	reportTimeout, startTime time.Duration
	// reports is indexed like the region's nodes.
	reports []costReport
}

type costReport struct {
	cost       float64
	expiryTime time.Duration
}

// NewPlanner returns a Planner that gives no weight to a gateway that has been silent for reportTimeout.
func NewPlanner(reportTimeout, now time.Duration) *Planner {
	return &Planner{reportTimeout: reportTimeout, startTime: now}
}

// ReceiveCost returns the weights of the region's nodes by their index, or nil until every gateway has had the time to report.
func (p *Planner) ReceiveCost(now time.Duration, gateway config.NodeID, cost float64) []uint32 {
	p.reports = append(p.reports, make([]costReport, max(0, gateway.Index()+1-len(p.reports)))...)
	if p.reports[gateway.Index()] = (costReport{cost, now + p.reportTimeout}); now < p.startTime+p.reportTimeout {
		return nil
	}
	var costs []float64
	for _, report := range p.reports {
		if now < report.expiryTime {
			costs = append(costs, report.cost)
		}
	}
	slices.Sort(costs)
	medianCost, weights := costs[(len(costs)-1)/2], make([]uint32, len(p.reports))
	for index, report := range p.reports {
		if now < report.expiryTime {
			weights[index] = uint32(min(max(medianWeight*math.Exp((medianCost-report.cost)/costScale), minWeight), maxWeight))
		}
	}
	return weights
}
