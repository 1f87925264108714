package outbox

import (
	"cmp"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxBatchInterval leaves a payment that misses one round the time for the next.
	maxBatchInterval = 8 * time.Millisecond
	// A gateway is busy for spacingPeriod after two batches that are at most busyBatchGap apart.
	busyBatchGap = 4 * maxBatchInterval
	// A batch that misses its round raises its gateway's lead by lateStepCount times leadStep, and any other lowers it by leadStep.
	// So one batch in lateStepCount+1 misses its round.
	leadStep, lateStepCount = 10 * time.Microsecond, 19
	// offsetStep is the most by which one envelope raises batchTimer.clockOffset.
	offsetStep = 20 * time.Microsecond
)

// batchSource is a node's state for a gateway that sends it calls.
//
// While gateways are busy, a leader starts its rounds on a grid, and tells each gateway when to send so that its batch arrives
// just before a round. A payment then waits for one timer instead of two. The batches also arrive together, and their replies
// leave together at the commit, which costs a machine far less than the same packets apart (journal/gateway-batches.md).
type batchSource struct {
	arrivalTime, busyUntil time.Duration
	// lead is how long before a round the gateway is told to send. It covers the round trip and the gateway's delays.
	lead time.Duration
}

// batchTimer is a gateway's state for a node that it sends calls to.
type batchTimer struct {
	// grid has the times at which to send. It is inactive unless the node's last envelope had a schedule.
	grid turn.Grid
	// clockOffset is the least recent difference between an envelope's arrival and its send_time, so a delayed one shifts no batch.
	clockOffset time.Duration
}

// isGatewayLink reports whether exactly one of this node and node, in the same region, is a gateway. Such a link has no proxy.
func (o *Outbox) isGatewayLink(node config.NodeID) bool {
	return !o.isRemote(node) && o.turn.IsGateway(node) != o.turn.IsGateway(o.turn.Node)
}

// observeBatch takes the calls of an envelope from gateway.
func (o *Outbox) observeBatch(gateway *peer, calls []*wire.Call) {
	source, now := &gateway.batchSource, o.turn.Now
	if grid := o.turn.RoundGrid; !grid.IsActive() {
		source.lead = cmp.Or(source.lead, o.turn.Tuning.RoundInterval)
	} else if o.flushTime >= grid.GetNearest(now) {
		source.lead = min(source.lead+turn.GetVariant().LateStepCount*leadStep, grid.Interval*3/4)
	} else {
		source.lead = max(source.lead-leadStep, leadStep)
	}
	if source.arrivalTime != 0 && now-source.arrivalTime <= busyBatchGap {
		if source.busyUntil = now + spacingPeriod; !slices.Contains(o.busyGateways, gateway) {
			o.busyGateways = append(o.busyGateways, gateway)
			o.updateRoundGrid()
		}
	}
	source.arrivalTime = now
	// No commit will answer a batch without writes, so its one envelope need not wait.
	if !hasWrite(calls) {
		gateway.live.lastSendTime = 0
	}
}

// updateRoundGrid adapts the interval to the number of busy gateways.
func (o *Outbox) updateRoundGrid() {
	o.busyGateways = slices.DeleteFunc(o.busyGateways, func(gateway *peer) bool { return gateway.batchSource.busyUntil <= o.turn.Now })
	grid := turn.Grid{Origin: o.turn.Now}
	if o.turn.RoundGrid.IsActive() {
		grid.Origin = o.turn.RoundGrid.GetPrevious(o.turn.Now)
	}
	if count := len(o.busyGateways); count > 0 {
		grid.Interval = max(o.turn.GetRoundInterval(), min(time.Duration(count)*o.turn.Tuning.SpacingPerPeer, maxBatchInterval))
		grid.Interval = cmp.Or(turn.GetVariant().Interval, grid.Interval)
	}
	o.turn.RoundGrid = grid
}

// newBatchSchedule returns the schedule for an envelope to gateway, or nil if it may send at once.
func (o *Outbox) newBatchSchedule(gateway *peer) *wire.BatchSchedule {
	grid := o.turn.RoundGrid
	if !grid.IsActive() {
		return nil
	}
	return &wire.BatchSchedule{
		SendTime: int64(o.turn.Now), Interval: uint32(grid.Interval),
		Delay: uint32(grid.GetNext(o.turn.Now+gateway.batchSource.lead) - gateway.batchSource.lead - o.turn.Now),
	}
}

// adoptBatchSchedule takes the schedule, or nil, of an envelope that this gateway has received from target.
func (o *Outbox) adoptBatchSchedule(target *peer, schedule *wire.BatchSchedule) {
	timer := &target.batchTimer
	if schedule == nil {
		*timer = batchTimer{}
		return
	}
	offset := o.turn.Now - time.Duration(schedule.SendTime)
	if timer.grid.IsActive() {
		offset = min(offset, timer.clockOffset+offsetStep)
	}
	timer.clockOffset = offset
	timer.grid = turn.Grid{Origin: time.Duration(schedule.SendTime+int64(schedule.Delay)) + offset, Interval: time.Duration(schedule.Interval)}
}

// getGatewaySendTime is getSendTime for the live lane of a gateway link.
func (o *Outbox) getGatewaySendTime(lane *outboxLane) time.Duration {
	if lane.writeTime <= lane.lastSendTime && hasWrite(lane.envelope.Calls) {
		lane.writeTime = o.turn.Now
	}
	switch grid := lane.peer.batchTimer.grid; {
	case grid.IsActive() && lane.openTime-lane.lastSendTime >= spacingPeriod:
		return 0
	case grid.IsActive() && turn.GetVariant().IsUnaligned:
		return lane.lastSendTime + grid.Interval
	case grid.IsActive() && turn.GetVariant().DefersReads && !hasWrite(lane.envelope.Calls):
		return grid.GetNext(max(lane.openTime+grid.Interval, lane.lastSendTime+grid.Interval/2))
	case grid.IsActive() && turn.GetVariant().DefersReads:
		return grid.GetNext(max(lane.writeTime, lane.lastSendTime+grid.Interval/2))
	case grid.IsActive():
		return grid.GetNext(max(lane.openTime, lane.lastSendTime+grid.Interval/2))
	case o.turn.IsGateway(o.turn.Node):
		return lane.lastSendTime + o.turn.Tuning.RoundInterval
	case lane.content == urgentContent:
		return 0
	default:
		return lane.lastSendTime + max(o.turn.RoundGrid.Interval*3/2, o.turn.Tuning.RoundInterval)
	}
}

func hasWrite(calls []*wire.Call) bool {
	return slices.ContainsFunc(calls, func(call *wire.Call) bool { return call.Request != nil && call.Request.IsWrite() })
}
