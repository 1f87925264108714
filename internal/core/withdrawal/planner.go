package withdrawal

import (
	"cmp"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/lateness"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// At most one in gatewaysPerWithdrawal of the reporting gateways has a lease, so at least three remain.
	gatewaysPerWithdrawal = 4
	// minLostShare doubles a gateway's late payments.
	minLostShare = 0.1
	// The remaining gateways may need startUtilization of their CPU time when a withdrawal starts, and maxUtilization while it lasts.
	startUtilization, maxUtilization = 0.8, 0.9
	// A gateway takes over the withdrawal of another if it loses replacementFactor times as much.
	replacementFactor = 1.5
	// A withdrawal lasts twice as long as the last one if it starts within backoffResetPeriodCount of that one's end.
	minBackoffPeriodCount, maxBackoffPeriodCount, backoffResetPeriodCount = 120, 1920, 480
)

// Planner selects the withdrawn gateways during one term of the coordinator's leader.
type Planner struct {
	period       time.Duration
	nextPlanTime time.Duration
	gateways     []*gatewayState
	medianShare  float64
}

type gatewayState struct {
	node        config.NodeID
	report      *wire.GatewayReport
	receiveTime time.Duration
	// lostShare is that of report. A withdrawn machine looks healthy because it is idle, so until backoffEnd it does not fall.
	lostShare           float64
	isSelected          bool
	backoff, backoffEnd time.Duration
	// leaseEnd is no earlier than the end of the gateway's last lease.
	leaseEnd time.Duration
}

// NewPlanner returns the Planner of a leader that was elected before now. It waits for the leases of earlier leaders to expire.
func NewPlanner(period, now time.Duration) *Planner {
	return &Planner{period: period, nextPlanTime: now + leasePeriodCount*period}
}

// ReceiveReport returns the lease for node, or nil. The caller must confirm its quorum before it sends the lease.
func (p *Planner) ReceiveReport(now time.Duration, node config.NodeID, report *wire.GatewayReport) *wire.WithdrawalLease {
	if report.IsIdle { // Clients may not know such a gateway, so it is no spare capacity.
		return nil
	}
	index := slices.IndexFunc(p.gateways, func(state *gatewayState) bool { return state.node == node })
	if index < 0 {
		index, p.gateways = len(p.gateways), append(p.gateways, &gatewayState{node: node})
	}
	state := p.gateways[index]
	if state.report, state.receiveTime = report, now; now >= p.nextPlanTime {
		p.nextPlanTime = now + reportPeriodCount*p.period
		p.selectGateways(now)
	}
	if !state.isSelected {
		return nil
	}
	state.leaseEnd = now + leasePeriodCount*p.period
	return &wire.WithdrawalLease{Nonce: report.Nonce, ReportTime: report.SendTime, LostShare: float32(state.lostShare), MedianShare: float32(p.medianShare)}
}

// selectGateways sets isSelected, for the slowest gateways first.
func (p *Planner) selectGateways(now time.Duration) {
	var reporting []*gatewayState
	var shares []float64
	// A gateway occupies a slot while it is selected, and until its lease has expired.
	occupiedCount, work, capacity := 0, 0.0, 0.0
	for _, state := range p.gateways {
		isReporting := now-state.receiveTime < GetReportTimeout(p.period)
		if state.isSelected = state.isSelected && isReporting && now < state.backoffEnd; state.isSelected || now < state.leaseEnd {
			occupiedCount++
		}
		if !state.isSelected {
			state.lostShare = 0
		}
		if state.lostShare = max(state.lostShare, float64(state.report.LostShare)); isReporting {
			reporting, shares = append(reporting, state), append(shares, state.lostShare)
			work, capacity = work+float64(state.report.WorkShare), capacity+1-state.lostShare
		}
	}
	slices.Sort(shares)
	slices.SortStableFunc(reporting, func(a, b *gatewayState) int { return cmp.Compare(b.getPriority(), a.getPriority()) })
	p.medianShare = shares[len(shares)/2]
	limit, selectedCount := len(reporting)/gatewaysPerWithdrawal, 0
	for _, state := range reporting {
		utilization := startUtilization
		if state.isSelected {
			utilization = maxUtilization
		}
		isSlow := state.lostShare >= minLostShare && lateness.IsClearlyWorse(state.lostShare, p.medianShare)
		if !isSlow || selectedCount >= limit || work > utilization*(capacity-(1-state.lostShare)) {
			state.isSelected = false
			continue
		}
		selectedCount, capacity = selectedCount+1, capacity-(1-state.lostShare)
		if hasSlot := state.isSelected || now < state.leaseEnd; hasSlot {
			p.startWithdrawal(now, state)
		} else if occupiedCount < limit {
			occupiedCount++
			p.startWithdrawal(now, state)
		}
	}
}

func (s *gatewayState) getPriority() float64 {
	if s.isSelected {
		return replacementFactor * s.lostShare
	}
	return s.lostShare
}

// startWithdrawal continues a backoff that has not ended.
func (p *Planner) startWithdrawal(now time.Duration, state *gatewayState) {
	if state.isSelected = true; now < state.backoffEnd {
		return
	}
	if now-state.backoffEnd > backoffResetPeriodCount*p.period {
		state.backoff = 0
	}
	state.backoff = min(max(2*state.backoff, minBackoffPeriodCount*p.period), maxBackoffPeriodCount*p.period)
	state.backoffEnd = now + state.backoff
}
