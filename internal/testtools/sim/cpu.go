package sim

import (
	"time"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// The CPU time of a one-core virtual machine with a tunnelled network (journal/small-machines.md, journal/client-pace.md).
const (
	packetCost = 150 * time.Microsecond
	syncCost   = 400 * time.Microsecond
	// These apply to each byte to or from a peer. entryByteCost is added for Raft entries, and stands for making and applying them.
	messageByteCost, entryByteCost = 12 * time.Nanosecond, 60 * time.Nanosecond
	// These apply to one operation at the node that the client sent it to, apart from its packets.
	streamOperationCost = 5 * time.Microsecond
	unaryOperationCost  = 100 * time.Microsecond
	// maxSlowdown is the ratio of the slowest machine's costs to those above.
	maxSlowdown = 1.4
	// The machine's host freezes it for the rest of each quotaPeriod in which it has run for quota.
	quotaPeriod, quota = 100 * time.Millisecond, 80 * time.Millisecond
	// With 200 machines, the network tunnel of each takes stealSliceCount slices of CPU time within the same stealWindow of every
	// stealPeriod (journal/many-shards.md).
	stealPeriod, stealWindow    = 2 * time.Second, 400 * time.Millisecond
	stealSlice, stealSliceCount = 3 * time.Millisecond, 35
)

// processor is the one core of a machine. It runs work in the order of arrival. A nil processor is infinitely fast.
type processor struct {
	slowdown float64
	// startTime exempts the first half of the warm-up, in which caches are empty and rights are not placed.
	startTime time.Duration
	// busyUntil is when the accepted work ends, and totalTime its sum.
	busyUntil, totalTime time.Duration
	// periodTime is the work in the quota period that ends at periodEnd.
	periodEnd, periodTime time.Duration
	// utilization is the busy fraction before sampleTime, when totalTime was sampledTotal.
	utilization              float64
	sampleTime, sampledTotal time.Duration
	// stolenTime is the sum of a gateway's stalls. It counts as utilization, by which clients compare gateways.
	stolenTime time.Duration
	// freezes lists the times from the end of a quota to the end of its period, in order.
	freezes []timeRange
}

type timeRange struct{ start, end time.Duration }

func drawProcessor(random source, startTime time.Duration) *processor {
	return &processor{
		startTime: startTime, sampleTime: startTime, utilization: 1,
		slowdown: 1 + random.Float64()*(maxSlowdown-1), periodEnd: random.drawUniform(quotaPeriod),
	}
}

// addWork returns the time from now until work of the given cost has ended.
func (p *processor) addWork(now, cost time.Duration) time.Duration {
	if p == nil || now < p.startTime {
		return 0
	}
	start := max(now, p.busyUntil)
	if p.periodTime >= quota && start < p.periodEnd {
		p.freezes, start = append(p.freezes, timeRange{start, p.periodEnd}), p.periodEnd
	}
	if start >= p.periodEnd {
		p.periodEnd, p.periodTime = start+quotaPeriod-(start-p.periodEnd)%quotaPeriod, 0
	}
	cost = time.Duration(float64(cost) * p.slowdown)
	p.busyUntil, p.periodTime, p.totalTime = start+cost, p.periodTime+cost, p.totalTime+cost
	return p.busyUntil - now
}

// getFreezeEnd returns now unless the quota has frozen the machine.
func (p *processor) getFreezeEnd(now time.Duration) time.Duration {
	for ; p != nil && len(p.freezes) > 0 && p.freezes[0].start <= now; p.freezes = p.freezes[1:] {
		if now < p.freezes[0].end {
			return p.freezes[0].end
		}
	}
	return now
}

func (p *processor) getBusyShare(now time.Duration) float64 {
	if p == nil || now <= p.startTime {
		return 0
	}
	return float64(p.totalTime) / float64(now-p.startTime)
}

// sampleUtilization implements replica.Options.SampleUtilization. As in production, its result is one period old. The time that
// startTime exempts counts as loaded, since no machine goes from free to saturated with the same clients.
func (n *node) sampleUtilization() float64 {
	p := n.processor
	if p == nil || n.s.now < p.startTime {
		return n.s.sampleUtilization()
	}
	previous := p.utilization
	if elapsed := n.s.now - p.sampleTime; elapsed >= quotaPeriod {
		total := p.totalTime + p.stolenTime
		p.utilization, p.sampleTime, p.sampledTotal = float64(total-p.sampledTotal)/float64(elapsed), n.s.now, total
	}
	return previous
}

// runAfterWork calls run once the node has done work of the given cost, which is at once without a processor.
func (n *node) runAfterWork(cost time.Duration, run func()) {
	if n.processor == nil {
		run()
	} else {
		n.s.scheduleAfter(n.processor.addWork(n.s.now, cost), run)
	}
}

// runAfterMessage is runAfterWork for sending or receiving payload. A leader that sends committed entries has made and applied them before.
func (n *node) runAfterMessage(payload []byte, isSender bool, run func()) {
	cost := packetCost + time.Duration(len(payload))*messageByteCost
	if envelope := new(wire.Envelope); n.processor != nil && envelope.UnmarshalVTUnsafe(payload) == nil {
		for _, message := range envelope.RaftMessages {
			if count := len(message.Entries); !isSender || count == 0 || message.Entries[count-1].Index > message.Commit {
				cost += time.Duration(message.SizeVT()) * entryByteCost
			}
		}
	}
	n.runAfterWork(cost, run)
}

// chargeDiskTask returns what the CPU adds to the duration of a disk operation.
func (n *node) chargeDiskTask(lane storage.Lane) time.Duration {
	if lane != storage.LaneWAL {
		return 0
	}
	return max(0, n.processor.addWork(n.s.now, syncCost)-syncCost)
}

func (s *simulation) setProcessors(isCharged bool) {
	for _, machine := range s.nodes {
		if machine.processor = nil; isCharged {
			machine.processor = drawProcessor(s.random, s.now+s.options.WarmUp/2)
		}
	}
	if isCharged && s.options.StealsCPU {
		s.scheduleAfter(s.options.WarmUp, s.stealCPU)
	}
	if isCharged && s.options.SlowShare > 0 {
		s.scheduleAfter(s.options.WarmUp/2, s.startSlowMachines)
	}
	if isCharged && s.options.RouteToLeaders {
		s.followLeaders()
	}
}

// stealCPU starts a stealWindow, and repeats until the load ends.
func (s *simulation) stealCPU() {
	if !s.client.isLoading {
		return
	}
	for _, machine := range s.nodes {
		core := machine.processor
		for range stealSliceCount {
			s.scheduleAfter(s.random.drawUniform(stealWindow), func() { core.addWork(s.now, time.Duration(float64(stealSlice)/core.slowdown)) })
		}
	}
	s.scheduleAfter(stealPeriod, s.stealCPU)
}
