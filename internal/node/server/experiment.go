package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

var (
	experimentCount  atomic.Int64
	experimentReport atomic.Pointer[string]
)

var startExperiment = sync.OnceFunc(func() {
	experimentReport.Store(new(""))
	go func() {
		proc, _ := procfs.NewDefaultFS()
		var previous procfs.CPUStat
		var rate, busy, stolen float64
		last := time.Now()
		for range time.Tick(500 * time.Millisecond) {
			statistics, _ := proc.Stat()
			c, p, seconds := statistics.CPUTotal, previous, time.Since(last).Seconds()
			previous, last = c, time.Now()
			if p.Idle == 0 {
				continue
			}
			const gain = 0.2
			rate += gain * (float64(experimentCount.Swap(0))/seconds - rate)
			busy += gain * ((c.User+c.System+c.Nice+c.IRQ+c.SoftIRQ-p.User-p.System-p.Nice-p.IRQ-p.SoftIRQ)/seconds - busy)
			stolen += gain * ((c.Steal-p.Steal)/seconds - stolen)
			experimentReport.Store(new(fmt.Sprintf("%.1f %.4f %.4f", rate, busy, stolen)))
		}
	}()
})
