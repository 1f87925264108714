package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	onTimeLimit = 30 * time.Millisecond
	// drainTimeout is the time after the load at which the remaining payments count as unknown.
	drainTimeout = 3 * time.Second
)

type report struct {
	ConfirmedCount            int     `json:"confirmed_count"`
	RefusedCount              int     `json:"justified_refusal_count"`
	UnknownCount              int     `json:"unknown_count"`
	ConfirmedPerSecond        float64 `json:"confirmed_per_second"`
	OnTimeShare               float64 `json:"on_time_share"`
	P50Ms                     float64 `json:"p50_ms"`
	P99Ms                     float64 `json:"p99_ms"`
	CPUMicrosecondsPerPayment float64 `json:"cpu_us_per_payment"`
}

// load sends each operation from its region to an application server beside the primary. The delay between them is a
// sleep, so that it occupies no database connection.
type load struct {
	options
	database *ledger
	traffic  *workload.Workload
	layout   *topology.Topology
	start    time.Time

	mutex                                 sync.Mutex
	counts                                report
	onTimeCount, confirmedDuringLoadCount int
	latencyMicroseconds                   *hdrhistogram.Histogram
}

func newLoad(database *ledger, traffic *workload.Workload, layout *topology.Topology, o options) *load {
	return &load{
		options: o, database: database, traffic: traffic, layout: layout,
		latencyMicroseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 3),
	}
}

// applyLoad returns the first error other than the drain timeout.
func (l *load) applyLoad(ctx context.Context) error {
	generator, err := l.traffic.NewGenerator(workload.Part{})
	if err != nil {
		return err
	}
	l.start = time.Now()
	failureCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	ctx, cancel := context.WithDeadline(failureCtx, l.start.Add(l.duration+drainTimeout))
	defer cancel()
	isClosedLoop, slots := l.traffic.GetSpec().ClosedLoop, make(chan struct{}, l.concurrency)
	var operations sync.WaitGroup
	for ctx.Err() == nil {
		operation := generator.GenerateOperation()
		if isClosedLoop {
			slots <- struct{}{}
			operation.At = time.Since(l.start)
		}
		if operation.At >= l.duration {
			break
		}
		time.Sleep(operation.At - time.Since(l.start))
		operations.Go(func() {
			if err := l.executeOperation(ctx, operation); err != nil && time.Since(l.start) < l.duration+drainTimeout {
				fail(err)
			}
			if isClosedLoop {
				<-slots
			}
		})
	}
	operations.Wait()
	return context.Cause(failureCtx)
}

func (l *load) executeOperation(ctx context.Context, operation workload.Operation) error {
	delay := l.layout.GetLink(operation.Region, primaryRegion).GetOneWayDelay()
	time.Sleep(delay)
	accountID := l.traffic.GetAccountID(operation.Account)
	var payeeID *string
	change := -operation.Amount
	switch operation.Kind {
	case workload.Read:
		return l.database.readBalance(ctx, accountID)
	case workload.Deposit:
		change = operation.Amount
	case workload.Transfer:
		payeeID = new(l.traffic.GetAccountID(operation.Payee))
	case workload.Withdrawal:
	default:
		return fmt.Errorf("operation kind is %q, expected a transfer, deposit, withdrawal or read", operation.Kind)
	}
	// The ID is time-ordered and as long as the SDK's.
	paymentID := fmt.Sprintf("%s.%022d", l.layout.Regions[operation.Owner], operation.Sequence)
	confirmed, err := l.database.executePayment(ctx, accountID, paymentID, payeeID, change)
	time.Sleep(delay)
	if !operation.IsRetry {
		l.recordPayment(operation.At, confirmed, err == nil)
	}
	return err
}

func (l *load) recordPayment(scheduledAt time.Duration, confirmed, answered bool) {
	elapsed := time.Since(l.start)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !answered {
		l.counts.UnknownCount++
		return
	}
	_ = l.latencyMicroseconds.RecordValue(min(elapsed-scheduledAt, time.Hour).Microseconds()) // The value is in range.
	if !confirmed {
		l.counts.RefusedCount++
		return
	}
	l.counts.ConfirmedCount++
	if elapsed-scheduledAt <= onTimeLimit {
		l.onTimeCount++
	}
	if elapsed < l.duration {
		l.confirmedDuringLoadCount++
	}
}

func (l *load) buildReport(cpuTime time.Duration) *report {
	result := l.counts
	result.ConfirmedPerSecond = float64(l.confirmedDuringLoadCount) / l.duration.Seconds()
	result.OnTimeShare = float64(l.onTimeCount) / float64(max(result.ConfirmedCount+result.UnknownCount, 1))
	result.P50Ms = float64(l.latencyMicroseconds.ValueAtPercentile(50)) / 1000
	result.P99Ms = float64(l.latencyMicroseconds.ValueAtPercentile(99)) / 1000
	result.CPUMicrosecondsPerPayment = float64(cpuTime.Microseconds()) / float64(max(result.ConfirmedCount+result.RefusedCount, 1))
	return &result
}
