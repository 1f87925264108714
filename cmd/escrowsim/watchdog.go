package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/testtools/sim"
)

const (
	memoryPollInterval = 200 * time.Millisecond
	// abortTimeout is the wait for an aborted run, which stops only between two events.
	abortTimeout = 20 * time.Second
)

// watchdog fails the runs that do not end or that exhaust the memory, so that a sweep names their seeds and continues.
type watchdog struct {
	// timeout is the real time that one run may take.
	timeout time.Duration
	// memoryLimit bounds the live heap in bytes. All runs share the heap, so the oldest one fails.
	memoryLimit uint64

	mutex sync.Mutex
	// runningSeeds is in the order of their start.
	runningSeeds []uint64
}

// runSeed is sim.Run within the limits. It ends the process with all stacks if the run is stuck in one event.
func (w *watchdog) runSeed(options sim.Options) sim.Result {
	w.addSeed(options.Seed)
	defer w.removeSeed(options.Seed)
	abort, results := make(chan error, 1), make(chan sim.Result, 1)
	options.Abort = abort
	go func() { results <- sim.Run(options) }()

	var cause error
	for timeout, polls := time.After(w.timeout), time.Tick(memoryPollInterval); cause == nil; {
		select {
		case result := <-results:
			return result
		case <-timeout:
			cause = fmt.Errorf("the run has not ended within --timeout %v", w.timeout)
		case <-polls:
			cause = w.checkMemory(options.Seed)
		}
	}
	abort <- cause
	select {
	case result := <-results:
		return result
	case <-time.After(abortTimeout):
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d FAILED: %v, and has not stopped within %v", options.Seed, cause, abortTimeout))
	}
}

func (w *watchdog) addSeed(seed uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningSeeds = append(w.runningSeeds, seed)
}

func (w *watchdog) removeSeed(seed uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningSeeds = slices.DeleteFunc(w.runningSeeds, func(running uint64) bool { return running == seed })
}

// checkMemory returns an error if seed is the oldest run and the live heap exceeds memoryLimit.
func (w *watchdog) checkMemory(seed uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningSeeds[0] != seed || readLiveHeapSize() <= w.memoryLimit {
		return nil
	}
	runtime.GC() // The last collection may have counted a run that has ended.
	if size := readLiveHeapSize(); size > w.memoryLimit {
		return fmt.Errorf("the runs of seeds %v use %d MiB, and --memory allows %d MiB", w.runningSeeds, size>>20, w.memoryLimit>>20)
	}
	return nil
}

func readLiveHeapSize() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
