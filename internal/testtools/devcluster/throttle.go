package devcluster

import (
	"context"
	"sync"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// throttlePeriod is that of Linux's CPU quotas.
const throttlePeriod = 100 * time.Millisecond

// maxSlowPercent leaves a node the time to answer a signal or a status request.
const maxSlowPercent = 95

func (c *Cluster) slowDownNode(arguments []string) error {
	percent, err := parsePercent(arguments[1], maxSlowPercent)
	if err != nil {
		return err
	}
	return newNodeAction(func(target *process) error { return target.throttle(percent) }).apply(c, arguments)
}

// throttle stops the node for percent of every throttlePeriod, until it exits or is sent another signal.
func (p *process) throttle(percent float64) error {
	if err := p.resume(); err != nil || percent == 0 {
		return err
	}
	handle, stopTime := p.current.Load().handle, time.Duration(percent/100*float64(throttlePeriod))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		// A signal fails only once the node has exited.
		for handle.Signal(syscall.SIGSTOP) == nil {
			timing.WaitFor(ctx, stopTime)
			if handle.Signal(syscall.SIGCONT) != nil || !timing.WaitFor(ctx, throttlePeriod-stopTime) {
				return
			}
		}
	})
	p.stopThrottle = func() { cancel(); running.Wait() }
	return nil
}
