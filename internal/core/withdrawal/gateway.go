// Package withdrawal takes a region's slowest gateways out of their clients' load balancing. A withdrawn gateway fails its health
// checks, and still serves every request. journal/slow-gateways.md has the reasons for the values.
//
// Each gateway reports to the leader of the coordinator, whose Planner answers the reports of a few with a lease.
// A lease runs from the time at which its report was sent, and the leader confirms its quorum before it answers. So the leases
// of all earlier leaders have expired one lease duration after an election, and a gateway that hears nothing is ready.
package withdrawal

import (
	"time"

	"woodhaven.example/escrowdb/internal/wire"
)

// All durations are multiples of turn.Tuning.LatenessPeriod.
const (
	reportPeriodCount, reportTimeoutPeriodCount, leasePeriodCount = 2, 6, 8
	// The stolen share is a mean over windowPeriodCount periods. It counts only if half of them have minStolenShare, so no single burst does.
	windowPeriodCount, minStolenShare = 24, 0.05
	// The work share is a mean over fewer periods, so that an overload soon ends the withdrawals.
	workPeriodCount = 8
)

// GetReportTimeout returns the silence after which a gateway counts as lost.
func GetReportTimeout(period time.Duration) time.Duration { return reportTimeoutPeriodCount * period }

// Sample describes a gateway's machine in one period.
type Sample struct {
	// Utilization is the busy fraction of the CPU. It includes StolenShare, which the machine's host has taken.
	Utilization, StolenShare float64
	// StallShare is the fraction of its time that the process keeps losing in stalls, or 0.
	StallShare float64
	// RequestCount is the number of clients' requests since the process started.
	RequestCount uint64
}

// Gateway measures one gateway, and holds its lease.
type Gateway struct {
	period time.Duration
	// nonce keeps the answer to an earlier process, whose clock had another origin, from starting a lease.
	nonce uint64
	// window holds the last samples, the oldest first.
	window                 [windowPeriodCount]Sample
	nextReportTime         time.Duration
	reportedRequestCount   uint64
	leaseEnd               time.Duration
	lostShare, medianShare float64
}

// NewGateway returns a Gateway without a lease. nonce must be random.
func NewGateway(period time.Duration, nonce uint64) *Gateway {
	return &Gateway{period: period, nonce: nonce}
}

// ObservePeriod returns the report that is due, or nil.
func (g *Gateway) ObservePeriod(now time.Duration, sample Sample) *wire.GatewayReport {
	copy(g.window[:], g.window[1:])
	g.window[windowPeriodCount-1] = sample
	if now < g.nextReportTime {
		return nil
	}
	isIdle := sample.RequestCount == g.reportedRequestCount && now >= g.leaseEnd
	g.nextReportTime, g.reportedRequestCount = now+reportPeriodCount*g.period, sample.RequestCount
	stolenShare, stolenCount, workShare := 0.0, 0, 0.0
	for index, past := range g.window {
		if stolenShare += past.StolenShare / windowPeriodCount; past.StolenShare >= minStolenShare {
			stolenCount++
		}
		if index >= windowPeriodCount-workPeriodCount {
			workShare += max(0, min(past.Utilization, 1)-past.StolenShare) / workPeriodCount
		}
	}
	if 2*stolenCount < windowPeriodCount {
		stolenShare = 0
	}
	return &wire.GatewayReport{
		Nonce: g.nonce, SendTime: int64(now), LostShare: float32(max(stolenShare, sample.StallShare)), WorkShare: float32(workShare), IsIdle: isIdle,
	}
}

// ReceiveLease takes the answer to a report.
func (g *Gateway) ReceiveLease(lease *wire.WithdrawalLease) {
	if leaseEnd := time.Duration(lease.ReportTime) + leasePeriodCount*g.period; lease.Nonce == g.nonce && leaseEnd > g.leaseEnd {
		g.leaseEnd, g.lostShare, g.medianShare = leaseEnd, float64(lease.LostShare), float64(lease.MedianShare)
	}
}

// IsWithdrawn reports whether the gateway has a lease.
func (g *Gateway) IsWithdrawn(now time.Duration) bool { return now < g.leaseEnd }

// GetCause returns the lost shares of this gateway and of the region's median gateway, as of the last lease.
func (g *Gateway) GetCause() (lostShare, medianShare float64) { return g.lostShare, g.medianShare }
