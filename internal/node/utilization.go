package node

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// minUtilizationPeriod is 15 ticks of the kernel's CPU accounting. The host has two callers, whose calls may be close together.
const minUtilizationPeriod = 150 * time.Millisecond

// watchUtilization returns replica.Options.SampleUtilization and GetStolenShare. Each call of the first starts the measurement that
// the next one returns, since reading /proc/stat would delay the event loop.
func watchUtilization(ctx context.Context, stages *stageTimes) (sampleUtilization, getStolenShare func() float64) {
	var latestBits, stolenBits atomic.Uint64
	requests := make(chan struct{}, 1)
	go func() {
		proc, err := procfs.NewDefaultFS()
		ownsMachine := err == nil
		readCounters := func() map[string]uint64 {
			counters := map[string]uint64{
				"cpu_microseconds": uint64(readCPUTime().Microseconds()), "stage_turn_microseconds": stages.turn.nanoseconds.Load() / 1000,
			}
			if ownsMachine {
				addMachineCPUCounters(counters, proc)
			}
			if counters["machine_cpus"] > uint64(runtime.NumCPU()) { // The process is pinned, and the other cores are not its own.
				ownsMachine, counters["machine_cpu_microseconds"], counters["machine_stolen_microseconds"] = false, 0, 0
			}
			return counters
		}
		previous, previousTime := readCounters(), time.Now()
		for {
			select {
			case <-ctx.Done():
				return
			case <-requests:
			}
			now := time.Now()
			if now.Sub(previousTime) < minUtilizationPeriod {
				continue
			}
			counters := readCounters()
			latestBits.Store(math.Float64bits(computeUtilization(previous, counters, now.Sub(previousTime))))
			stolenBits.Store(math.Float64bits(computeStolenShare(previous, counters, now.Sub(previousTime))))
			previous, previousTime = counters, now
		}
	}()
	return func() float64 {
		select {
		case requests <- struct{}{}:
		default:
		}
		return math.Float64frombits(latestBits.Load())
	}, func() float64 { return math.Float64frombits(stolenBits.Load()) }
}

// computeStolenShare returns the fraction of the machine's CPU time that its host has taken. It is 0 without the counters in start.
func computeStolenShare(start, end map[string]uint64, duration time.Duration) float64 {
	const name = "machine_stolen_microseconds"
	if start["machine_cpus"] == 0 {
		return 0
	}
	return min(max((float64(end[name])-float64(start[name]))/float64(max(1, duration.Microseconds()))/float64(start["machine_cpus"]), 0), 1)
}

// computeUtilization returns the highest busy fraction of the event loop, of the cores that the process may use, and of the machine.
func computeUtilization(start, end map[string]uint64, duration time.Duration) float64 {
	getShare := func(name string) float64 {
		return (float64(end[name]) - float64(start[name])) / float64(max(1, duration.Microseconds()))
	}
	return max(getShare("stage_turn_microseconds"), getShare("cpu_microseconds")/float64(runtime.GOMAXPROCS(0)),
		(getShare("machine_cpu_microseconds")+getShare("machine_stolen_microseconds"))/float64(max(1, end["machine_cpus"])))
}
